//! One terminal's ids, retries and reply matching, without I/O.

mod key_changes;
mod redirect;
mod router;
mod submission;
mod window;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use wulan_types::{
    Absence, BlockCertificate, ClientMessage, ClientSigner, Digest, Micros, Notice, Operation,
    QueryAnswer, QueryKind, Receipt, Refusal, ReplicaId, Request, RequestId, SECOND, ServerMessage,
    Signable, Signed, SignedQuery, Threshold,
};

use self::key_changes::KeyTracker;
use self::router::Router;
use self::submission::{AttemptState, Routing, Submission};
use self::window::{MAX_BACKPRESSURE_DELAY, RequestWindow};
use crate::{Cluster, Resolution};

/// How far a creation time may be ahead of the clock. Replicas refuse a large lead as `TooEarly`.
const MAX_CLOCK_LEAD: Micros = SECOND;

pub(crate) type SigningResult = Result<SignedQuery, wulan_types::SignerError>;

/// Names one submission. The same bytes may be submitted several times at once.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    digest: Digest,
    number: u64,
}

fn create_ticket_range(digest: Digest) -> RangeInclusive<Ticket> {
    Ticket { digest, number: 0 }..=Ticket { digest, number: u64::MAX }
}

/// How a request or a query ended.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Completion {
    /// The verified receipt of the request, or of the id that was looked up.
    Receipt(Box<Receipt>),
    /// f + 1 verified absences of the id that was looked up.
    Absent(Vec<Signed<Absence>>),
    /// One replica's answer to a query other than a lookup.
    Answer(Box<QueryAnswer>),
    Refused(Refusal),
    Timeout,
    /// The query was not sent.
    SignerFailure(wulan_types::SignerError),
}

impl From<Completion> for Resolution {
    fn from(completion: Completion) -> Self {
        match completion {
            Completion::Receipt(receipt) => Self::Saved(receipt),
            Completion::Refused(reason) => Self::Refused(reason),
            Completion::Absent(_)
            | Completion::Answer(_)
            | Completion::Timeout
            | Completion::SignerFailure(_) => Self::Unknown,
        }
    }
}

/// What the driver must do.
#[derive(Debug, Clone)]
pub enum Output {
    /// Sends `message`, after connecting if necessary.
    Send {
        replica: ReplicaId,
        message: ClientMessage,
        /// The age of a late request, if `replica` may decline this copy.
        hedge_age: Option<Micros>,
    },
    Complete {
        ticket: Ticket,
        completion: Completion,
    },
}

/// Why a connection ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ConnectionFailure {
    /// It may concern this connection only.
    Closed,
    /// The replica refused the connection or failed the handshake.
    Unreachable,
    /// The replica sent bytes that do not decode.
    Malformed,
}

/// The state machine of one terminal. All terminals of a [`Cluster`] use one monotonic clock, and
/// every `replica` argument is a member.
pub struct Terminal {
    cluster: Arc<Cluster>,
    signer: Arc<dyn ClientSigner>,
    router: Router,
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
            signer,
            submissions: BTreeMap::new(),
            window: RequestWindow::default(),
            certificates: BTreeMap::new(),
            key_tracker: KeyTracker::default(),
            last_created_at: 0,
            clock_step_count: 0,
            submission_count: 0,
        }
    }

    /// Returns a creation time at or after `unix_time`. Each exceeds the previous one, unless the
    /// clock was set back by more than a second.
    pub fn allocate_creation_time(&mut self, unix_time: Micros) -> Micros {
        if self.last_created_at > unix_time.saturating_add(MAX_CLOCK_LEAD) {
            self.last_created_at = 0;
            self.clock_step_count += 1;
        }
        self.last_created_at = unix_time.max(self.last_created_at + 1);
        self.last_created_at
    }

    /// Returns a new id. Once creation times can recur, the upper half of `nonce` tells them apart
    /// if it is 0.
    pub(crate) fn allocate_request_id(&mut self, unix_time: Micros, nonce: u64) -> RequestId {
        let created_at = self.allocate_creation_time(unix_time);
        let nonce = if nonce >> u32::BITS == 0 {
            nonce | self.clock_step_count << u32::BITS
        } else {
            nonce
        };
        let id = RequestId { terminal: self.signer.get_verifying_key(), created_at, nonce };
        self.key_tracker.record_creation(&id, &self.cluster);
        id
    }

    /// Signs a request under a new id.
    pub fn sign_request(
        &mut self,
        unix_time: Micros,
        operation: Operation,
        remittance: &[u8],
    ) -> Result<Request, crate::ClientError> {
        let nonce = if operation.is_idempotent() { crate::tag_idempotent_nonce(0) } else { 0 };
        self.sign_request_with_nonce(unix_time, nonce, operation, remittance)
    }

    /// Like [`crate::Client::sign_request_with_nonce`].
    pub fn sign_request_with_nonce(
        &mut self,
        unix_time: Micros,
        nonce: u64,
        operation: Operation,
        remittance: &[u8],
    ) -> Result<Request, crate::ClientError> {
        let id = self.allocate_request_id(unix_time, nonce);
        Request::create_signed(
            self.get_cluster_id(),
            Some(self.cluster.get_committee().get_shard_code()),
            id,
            operation,
            remittance,
            |digest| Ok(self.signer.request_signature(digest)?),
        )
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

    pub(crate) fn sign_query(&mut self, unix_time: Micros, kind: QueryKind) -> SigningResult {
        let created_at = self.allocate_creation_time(unix_time);
        SignedQuery::sign(&*self.signer, self.get_cluster_id(), created_at, kind)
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
            self.complete_submission(ticket, Completion::Timeout);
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

    /// Moves the submissions that waited for `replica` to other replicas.
    pub fn handle_disconnected(
        &mut self,
        now: Micros,
        replica: ReplicaId,
        failure: ConnectionFailure,
    ) {
        match failure {
            ConnectionFailure::Closed => {}
            ConnectionFailure::Unreachable => {
                self.cluster.lock_selector().get_breaker_mut(replica).record_failure(now)
            }
            ConnectionFailure::Malformed => self.record_invalid_answer(now, replica),
        }
        self.certificates.remove(&replica);
        self.fail_attempts(now, replica);
    }

    /// Handles a message from `replica`. Messages of one connection come in order.
    pub fn handle_message(&mut self, now: Micros, replica: ReplicaId, message: ServerMessage) {
        let mut certificate = self.certificates.remove(&replica);
        let message = message.expand_receipt(&mut certificate);
        self.certificates.extend(certificate.map(|certificate| (replica, certificate)));
        self.handle_expanded_message(now, replica, message);
    }

    /// Handles a message that has passed [`ServerMessage::expand_receipt`].
    pub(crate) fn handle_expanded_message(
        &mut self,
        now: Micros,
        replica: ReplicaId,
        message: ServerMessage,
    ) {
        if let ServerMessage::Answer { answer: QueryAnswer::KeyChanges(changes), .. } = &message {
            self.handle_changes(replica, changes);
        }
        let known_count = self.cluster.get_change_count();
        let is_valid = match message {
            ServerMessage::Receipt(receipt) => self.handle_receipt(now, replica, receipt),
            ServerMessage::ShortReceipt { .. } => false,
            ServerMessage::Refusal { digest, reason } => {
                self.handle_refusal(now, replica, digest, reason);
                true
            }
            ServerMessage::Notice { digest, notice: Notice::HedgeDeclined } => {
                for (_, submission) in self.submissions.range_mut(create_ticket_range(digest)) {
                    self.router.record_decline(
                        now,
                        &mut self.cluster.lock_selector(),
                        submission,
                        replica,
                    );
                }
                true
            }
            ServerMessage::Notice { notice: Notice::Redirect, .. } => {
                self.router.record_redirect(now, &self.cluster.lock_selector(), replica);
                true
            }
            ServerMessage::Notice { notice: Notice::Delayed, .. } => {
                self.cluster.lock_selector().record_delay_report(now, replica);
                true
            }
            ServerMessage::Answer { digest, answer } => self
                .list_tickets(digest, replica)
                .pop()
                .is_none_or(|ticket| self.handle_answer(now, replica, ticket, answer)),
        };
        if !is_valid {
            self.record_invalid_answer(now, replica);
            self.request_changes(now, replica, known_count);
            self.fail_attempts(now, replica);
        }
        self.release_requests(now);
    }

    /// Removes and returns the outputs, in order.
    pub fn drain_outputs(&mut self) -> impl Iterator<Item = Output> {
        self.router.outputs.drain(..)
    }

    fn record_invalid_answer(&self, now: Micros, replica: ReplicaId) {
        self.cluster.lock_selector().get_breaker_mut(replica).record_invalid_answer(now);
    }

    fn get_cluster_id(&self) -> &Digest {
        self.cluster.get_id()
    }

    /// Lists the submissions of `digest` that were sent to `replica`.
    fn list_tickets(&self, digest: Digest, replica: ReplicaId) -> Vec<Ticket> {
        self.submissions
            .range(create_ticket_range(digest))
            .filter(|(_, submission)| submission.find_attempt(replica).is_some())
            .map(|(ticket, _)| *ticket)
            .collect()
    }

    /// Returns false if the receipt is invalid.
    fn handle_receipt(&mut self, now: Micros, replica: ReplicaId, receipt: Box<Receipt>) -> bool {
        if !self.verify_receipt(&receipt) {
            return false;
        }
        let digest = receipt.proof.entry.request_digest;
        let tickets = self.list_tickets(digest, replica);
        let receipts = std::iter::repeat_n(receipt, tickets.len());
        for (ticket, receipt) in tickets.into_iter().zip(receipts) {
            self.window.record_receipt();
            self.router.record_receipt(
                now,
                &mut self.cluster.lock_selector(),
                &self.submissions[&ticket],
                replica,
            );
            self.complete_submission(ticket, Completion::Receipt(receipt));
        }
        true
    }

    fn handle_refusal(&mut self, now: Micros, replica: ReplicaId, digest: Digest, reason: Refusal) {
        let mut state = AttemptState::Refused(reason);
        if reason == Refusal::NotReady {
            self.cluster.lock_selector().get_breaker_mut(replica).record_failure(now);
            state = AttemptState::Failed;
        }
        for ticket in self.list_tickets(digest, replica) {
            // A query is refused for want of disk reads, which says nothing about requests.
            if reason == Refusal::Busy && self.submissions[&ticket].is_request() {
                self.cluster.lock_selector().record_busy(now, replica);
            }
            self.end_attempt(now, ticket, replica, state.clone());
        }
    }

    /// Returns false if the answer is invalid.
    fn handle_answer(
        &mut self,
        now: Micros,
        replica: ReplicaId,
        ticket: Ticket,
        answer: QueryAnswer,
    ) -> bool {
        let cluster = &self.cluster;
        let ClientMessage::Query(signed) = &self.submissions[&ticket].message else { return false };
        let completion = match (&signed.query.kind, answer) {
            (QueryKind::Lookup { id }, QueryAnswer::Receipt(receipt))
                if receipt.proof.entry.id == *id
                    && receipt.proof.entry.is_execution()
                    && self.verify_receipt(&receipt) =>
            {
                Completion::Receipt(receipt)
            }
            (QueryKind::Lookup { id }, QueryAnswer::Absence(absence))
                if absence.signer == replica
                    && absence.value.id == *id
                    && cluster.get_committee().verify_signed(&absence) =>
            {
                self.end_attempt(now, ticket, replica, AttemptState::Absent(Box::new(absence)));
                return true;
            }
            (QueryKind::Receipts { positions }, QueryAnswer::Receipts(answer))
                if cluster.verifier.verify_answer(&answer, positions) =>
            {
                Completion::Answer(Box::new(QueryAnswer::Receipts(answer)))
            }
            (QueryKind::KeyChanges { .. }, changes @ QueryAnswer::KeyChanges(_)) => {
                Completion::Answer(Box::new(changes))
            }
            (QueryKind::NetPositions { .. }, positions @ QueryAnswer::NetPositions { .. }) => {
                Completion::Answer(Box::new(positions))
            }
            (kind, answer) if cluster.verifier.verify_report(replica, kind, &answer) => {
                Completion::Answer(Box::new(answer))
            }
            _ => return false,
        };
        self.complete_submission(ticket, completion);
        true
    }

    fn fail_attempts(&mut self, now: Micros, replica: ReplicaId) {
        for ticket in self.submissions.keys().copied().collect::<Vec<_>>() {
            self.end_attempt(now, ticket, replica, AttemptState::Failed);
        }
    }

    /// Records a negative result, and then ends the submission or asks further replicas.
    fn end_attempt(
        &mut self,
        now: Micros,
        ticket: Ticket,
        replica: ReplicaId,
        state: AttemptState,
    ) {
        let Some(submission) = self.submissions.get_mut(&ticket) else { return };
        if submission.is_pinned() && submission.find_attempt(replica).is_some() {
            let completion = match state {
                AttemptState::Refused(reason) => Completion::Refused(reason),
                _ => Completion::Timeout,
            };
            return self.complete_submission(ticket, completion);
        }
        let is_lookup_answer = submission.get_lookup_id().is_some()
            && matches!(state, AttemptState::Absent(_) | AttemptState::Refused(Refusal::Undecided));
        let is_busy = state == AttemptState::Refused(Refusal::Busy) && submission.is_request();
        if !submission.end_attempt(replica, state) {
            return;
        }
        let selector = self.cluster.lock_selector();
        let accepts_busy = is_busy && self.router.accept_busy(now, &selector, submission);
        let completion = submission.find_completion(
            &self.cluster.get_committee(),
            self.router.get_home_replica(),
            accepts_busy,
        );
        // The request may still wait at a replica whose port is too congested to refuse it.
        if accepts_busy || (is_busy && completion.is_some()) {
            self.window.record_overload(now, selector.has_recent_service(now));
            if completion == Some(Completion::Refused(Refusal::Busy))
                && submission.is_entry_request()
                && self.window.has_backpressure(now)
            {
                submission.attempts.clear();
                submission.retry_at = self.window.get_poll_time(now);
                return self.window.defer_request(now, ticket, submission.deferrable_until);
            }
        }
        if let Some(completion) = completion {
            drop(selector);
            return self.complete_submission(ticket, completion);
        }
        // A negative result of a lookup needs f + 1 answers, so those are requested in parallel.
        let weak_quorum = self.cluster.get_committee().get_threshold(Threshold::Refusal);
        let parallel_count = weak_quorum.saturating_sub(submission.attempts.len());
        let is_waiting = submission.list_waiting().next().is_some();
        let count = usize::from(!is_waiting).max(if is_lookup_answer { parallel_count } else { 0 });
        (0..count).for_each(|_| self.router.fail_over(now, &selector, submission));
    }

    fn complete_submission(&mut self, ticket: Ticket, completion: Completion) {
        self.cancel_submission(ticket);
        self.router.outputs.push(Output::Complete { ticket, completion });
    }
}
