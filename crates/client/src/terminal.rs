//! One terminal's ids, retries and reply matching, without I/O.

mod bundler;
mod interface;
mod key_changes;
mod redirect;
mod replies;
mod router;
pub(crate) mod signing;
mod submission;
mod window;

use std::collections::BTreeMap;
use std::sync::Arc;

use wulan_types::{
    BlockCertificate, ClientMessage, ClientSigner, Digest, Micros, QueryKind, Refusal, ReplicaId,
    Request, Signable,
};

use self::bundler::Bundler;
pub use self::bundler::{BundlePolicy, RequestGroup};
pub use self::interface::{Completion, ConnectionFailure, Output, Ticket};
use self::key_changes::KeyTracker;
use self::router::Router;
pub(crate) use self::signing::SigningResult;
use self::submission::{Routing, Submission};
use self::window::{MAX_BACKPRESSURE_DELAY, RequestWindow};
use crate::Cluster;

/// The state machine of one terminal. All terminals of a [`Cluster`] use one monotonic clock, and
/// every `replica` argument is a member.
pub struct Terminal {
    cluster: Arc<Cluster>,
    signer: Arc<dyn ClientSigner>,
    public_key: wulan_types::PublicKey,
    router: Router,
    bundler: Bundler,
    submissions: BTreeMap<Ticket, Box<Submission>>,
    window: RequestWindow,
    /// The certificate of the last full receipt on each connection.
    certificates: BTreeMap<ReplicaId, BlockCertificate>,
    key_tracker: KeyTracker,
    last_created_at: Micros,
    /// How often `last_created_at` has followed the clock backwards.
    clock_step_count: u64,
    submission_count: u64,
}

impl Terminal {
    /// Creates a terminal that prefers `home_replica`.
    pub fn new(
        cluster: Arc<Cluster>,
        signer: Arc<dyn ClientSigner>,
        home_replica: ReplicaId,
    ) -> Self {
        Self {
            router: Router::new(
                cluster.get_committee().get_size(),
                &signer.get_verifying_key(),
                home_replica,
            ),
            cluster,
            public_key: signer.get_verifying_key(),
            signer,
            bundler: Bundler::default(),
            submissions: BTreeMap::new(),
            window: RequestWindow::default(),
            certificates: BTreeMap::new(),
            key_tracker: KeyTracker::default(),
            last_created_at: 0,
            clock_step_count: 0,
            submission_count: 0,
        }
    }

    /// Returns whether the next request ends as `Busy` without being sent, and then counts it.
    pub fn claim_local_refusal(&mut self, now: Micros) -> bool {
        self.window.claim_local_refusal(now, self.cluster.lock_selector().latency.get_threshold())
    }

    /// Submits `request` to `replica`, or by default to the entry replica. In a sustained
    /// overload the request may complete as `Busy` without being sent.
    pub fn submit_request(
        &mut self,
        now: Micros,
        request: Request,
        replica: Option<ReplicaId>,
        timeout: Micros,
    ) -> Ticket {
        let digest = request.digest;
        if self.claim_local_refusal(now) {
            let (ticket, completion) =
                (self.create_ticket(digest), Completion::Refused(Refusal::Busy));
            self.router.outputs.push(Output::Complete { ticket, completion });
            return ticket;
        }
        let routing = replica.map_or(Routing::Entry, Routing::Fixed);
        self.start_submission(now, digest, ClientMessage::Request(request), routing, timeout)
    }

    /// Signs and submits a query.
    pub fn submit_query(
        &mut self,
        now: Micros,
        unix_time: Micros,
        kind: QueryKind,
        timeout: Micros,
    ) -> Ticket {
        self.submit_query_to(now, unix_time, kind, None, timeout)
    }

    /// Like [`Self::submit_query`]. With `replica`, its refusal or failure ends the submission.
    pub fn submit_query_to(
        &mut self,
        now: Micros,
        unix_time: Micros,
        kind: QueryKind,
        replica: Option<ReplicaId>,
        timeout: Micros,
    ) -> Ticket {
        let signed = self.sign_query(unix_time, kind);
        self.submit_signed_query(now, signed, replica, timeout)
    }

    pub(crate) fn submit_signed_query(
        &mut self,
        now: Micros,
        signed: SigningResult,
        replica: Option<ReplicaId>,
        timeout: Micros,
    ) -> Ticket {
        let routing = replica.map_or(Routing::Entry, Routing::Fixed);
        let signed = match signed {
            Ok(signed) => signed,
            Err(error) => {
                let ticket = self.create_ticket(Digest::default());
                self.complete_submission(ticket, Completion::SignerFailure(error));
                return ticket;
            }
        };
        let digest = signed.query.compute_digest(self.get_cluster_id());
        self.start_submission(now, digest, ClientMessage::Query(signed), routing, timeout)
    }

    fn create_ticket(&mut self, digest: Digest) -> Ticket {
        self.submission_count += 1;
        Ticket { digest, number: self.submission_count }
    }

    fn start_submission(
        &mut self,
        now: Micros,
        digest: Digest,
        message: ClientMessage,
        routing: Routing,
        timeout: Micros,
    ) -> Ticket {
        let ticket = self.create_ticket(digest);
        let mut submission = Box::new(Submission {
            routing,
            message,
            attempts: Vec::with_capacity(1),
            declining_replicas: Default::default(),
            deferrable_until: now + MAX_BACKPRESSURE_DELAY.min(timeout / 2),
            submitted_at: now,
            retry_at: self.window.get_poll_time(now),
            expires_at: now.saturating_add(timeout),
        });
        if submission.is_entry_request() {
            self.window.defer_request(now, ticket, submission.deferrable_until);
        } else {
            self.router.start_submission(now, &mut self.cluster.lock_selector(), &mut submission);
        }
        self.submissions.insert(ticket, submission);
        self.release_requests(now);
        ticket
    }

    /// Sends the requests that the window allows. In a sustained overload it refuses the others.
    fn release_requests(&mut self, now: Micros) {
        if !self.window.has_deferred_requests() {
            return;
        }
        let mut selector = self.cluster.lock_selector();
        while let Some(ticket) = self.window.release_request(now, selector.latency.get_threshold())
            && let Some(submission) = self.submissions.get_mut(&ticket)
        {
            submission.submitted_at = now;
            self.router.start_submission(now, &mut selector, submission);
        }
        drop(selector);
        while let Some(ticket) = self.window.pop_refused_request(now) {
            self.complete_submission(ticket, Completion::Refused(Refusal::Busy));
        }
    }

    /// Returns when to call [`Self::handle_timer`], or `None` if the submission has ended.
    pub fn get_deadline(&self, ticket: Ticket) -> Option<Micros> {
        let submission = self.submissions.get(&ticket)?;
        let retry_at = if submission.is_pinned() { Micros::MAX } else { submission.retry_at };
        Some(retry_at.min(submission.expires_at))
    }

    /// Retries or ends the submission if its deadline has passed.
    pub fn handle_timer(&mut self, now: Micros, ticket: Ticket) {
        let Some(submission) = self.submissions.get_mut(&ticket) else { return };
        if now >= submission.expires_at {
            let denial = submission.find_partial_denial(&self.cluster.get_committee());
            self.complete_submission(ticket, denial.unwrap_or(Completion::Timeout));
        } else if submission.attempts.is_empty() {
            submission.retry_at = self.window.get_poll_time(now);
        } else if now >= submission.retry_at && !submission.is_pinned() {
            self.router.retry_submission(now, &mut self.cluster.lock_selector(), submission);
        }
        self.release_requests(now);
    }

    /// Forgets a submission without a completion.
    pub fn cancel_submission(&mut self, ticket: Ticket) {
        self.window.remove_request(ticket);
        self.submissions.remove(&ticket);
    }

    /// Returns the replicas that take over from the home replica. A driver calls this every few
    /// seconds and connects to them, so that a hedge, a redirect or a failover needs no handshake.
    pub fn select_standby_replicas(&mut self, now: Micros) -> Vec<ReplicaId> {
        self.router.reserve_standbys(now, &self.cluster.lock_selector())
    }

    /// Returns whether the connection to `replica` is awaited or leads to a standby.
    pub fn needs_connection(&self, now: Micros, replica: ReplicaId) -> bool {
        let is_awaited = |submission: &Submission| {
            submission.list_waiting().any(|attempt| attempt.replica == replica)
        };
        self.submissions.values().any(|submission| is_awaited(submission))
            || self.router.list_standbys(now, &self.cluster.lock_selector()).contains(&replica)
    }

    /// Removes and returns the outputs, in order.
    pub fn drain_outputs(&mut self) -> impl Iterator<Item = Output> {
        self.hold_requests();
        self.router.outputs.drain(..)
    }

    fn record_invalid_answer(&self, now: Micros, replica: ReplicaId) {
        self.cluster.lock_selector().get_breaker_mut(replica).record_invalid_answer(now);
    }

    fn get_cluster_id(&self) -> &Digest {
        self.cluster.get_id()
    }

    fn complete_submission(&mut self, ticket: Ticket, completion: Completion) {
        self.cancel_submission(ticket);
        self.router.outputs.push(Output::Complete { ticket, completion });
    }
}
