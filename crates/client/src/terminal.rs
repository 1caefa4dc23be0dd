//! One terminal's ids, retries and reply matching, without I/O.

mod router;
mod submission;

use std::collections::BTreeMap;
use std::sync::Arc;

use wulan_types::{
    Absence, BlockCertificate, ClientMessage, DecodeError, Digest, Micros, Operation, QueryAnswer,
    QueryKind, Receipt, Refusal, ReplicaId, Request, ServerMessage, Signable, Signed, SignedQuery,
    Signer,
};

use self::router::Router;
use self::submission::{AttemptState, Submission};
use crate::{Cluster, Resolution};

/// Names one submission. The same bytes may be submitted several times at once.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    digest: Digest,
    number: u64,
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
}

impl From<Completion> for Resolution {
    fn from(completion: Completion) -> Self {
        match completion {
            Completion::Receipt(receipt) => Self::Saved(receipt),
            Completion::Refused(reason) => Self::Refused(reason),
            Completion::Absent(_) | Completion::Answer(_) | Completion::Timeout => Self::Unknown,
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

/// A request that was also sent to the suspected home replica.
struct Probe {
    digest: Digest,
    sent_at: Micros,
}

/// The state machine of one terminal. All terminals of a [`Cluster`] use one monotonic clock, and
/// every `replica` argument is a member.
pub struct Terminal {
    signer: Arc<dyn Signer>,
    router: Router,
    submissions: BTreeMap<Ticket, Box<Submission>>,
    /// The certificate of the last full receipt on each connection.
    certificates: BTreeMap<ReplicaId, BlockCertificate>,
    probe: Option<Probe>,
    last_created_at: Micros,
    submission_count: u64,
}

impl Terminal {
    /// Creates a terminal that prefers `home_replica`.
    pub fn new(cluster: Arc<Cluster>, signer: Arc<dyn Signer>, home_replica: ReplicaId) -> Self {
        Self {
            router: Router::new(cluster, &signer.get_public_key(), home_replica),
            signer,
            submissions: BTreeMap::new(),
            certificates: BTreeMap::new(),
            probe: None,
            last_created_at: 0,
            submission_count: 0,
        }
    }

    /// Returns a creation time at or after `unix_time` that no earlier request of this terminal has.
    pub fn allocate_creation_time(&mut self, unix_time: Micros) -> Micros {
        self.last_created_at = unix_time.max(self.last_created_at + 1);
        self.last_created_at
    }

    /// Signs a request under a new id.
    pub fn sign_request(
        &mut self,
        unix_time: Micros,
        operation: Operation,
        remittance: &[u8],
    ) -> Result<Request, DecodeError> {
        let created_at = self.allocate_creation_time(unix_time);
        Request::sign(&*self.signer, self.get_cluster_id(), created_at, operation, remittance)
    }

    /// Submits `request` to `replica`, or by default to the first replica that is not suspected.
    pub fn submit_request(
        &mut self,
        now: Micros,
        request: Request,
        replica: Option<ReplicaId>,
        timeout: Micros,
    ) -> Ticket {
        let digest = request.digest;
        let message = ClientMessage::Request(request);
        let entry_replica = replica.unwrap_or_else(|| self.router.select_entry_replica(now));
        let home_replica = self.router.home_replica;
        if replica.is_none()
            && entry_replica != home_replica
            && self.router.cluster.health.lock_replica(home_replica).claim_probe(now)
        {
            self.probe = Some(Probe { digest, sent_at: now });
            let message = message.clone();
            self.router.outputs.push(Output::Send { replica: home_replica, message });
        }
        self.start_submission(now, digest, message, entry_replica, timeout)
    }

    /// Signs and submits a query.
    pub fn submit_query(
        &mut self,
        now: Micros,
        unix_time: Micros,
        kind: QueryKind,
        timeout: Micros,
    ) -> Ticket {
        let created_at = self.allocate_creation_time(unix_time);
        let signed = SignedQuery::sign(&*self.signer, self.get_cluster_id(), created_at, kind);
        let digest = signed.query.compute_digest(self.get_cluster_id());
        let replica = self.router.select_entry_replica(now);
        self.start_submission(now, digest, ClientMessage::Query(signed), replica, timeout)
    }

    fn start_submission(
        &mut self,
        now: Micros,
        digest: Digest,
        message: ClientMessage,
        replica: ReplicaId,
        timeout: Micros,
    ) -> Ticket {
        self.submission_count += 1;
        let ticket = Ticket { digest, number: self.submission_count };
        let mut submission = Box::new(Submission {
            message,
            attempts: Vec::with_capacity(1),
            submitted_at: now,
            retry_at: now,
            latest_retry_at: now,
            expires_at: now.saturating_add(timeout),
            retry_count: 0,
        });
        self.router.start_round(now, &mut submission, replica);
        self.submissions.insert(ticket, submission);
        ticket
    }

    /// Returns when to call [`Self::handle_timer`], or `None` if the submission has ended.
    pub fn get_deadline(&self, ticket: Ticket) -> Option<Micros> {
        let submission = self.submissions.get(&ticket)?;
        Some(submission.retry_at.min(submission.expires_at))
    }

    /// Retries or ends the submission if its deadline has passed.
    pub fn handle_timer(&mut self, now: Micros, ticket: Ticket) {
        let Some(submission) = self.submissions.get_mut(&ticket) else { return };
        if now >= submission.expires_at {
            self.complete_submission(ticket, Completion::Timeout);
        } else if now >= submission.retry_at {
            self.router.retry_submission(now, submission);
        }
    }

    /// Forgets a submission without a completion.
    pub fn cancel_submission(&mut self, ticket: Ticket) {
        self.submissions.remove(&ticket);
    }

    /// Returns whether the connection to `replica` is awaited or would carry the next request.
    pub fn needs_connection(&self, now: Micros, replica: ReplicaId) -> bool {
        let is_awaited = |submission: &Submission| {
            submission.list_waiting().any(|attempt| attempt.replica == replica)
        };
        self.submissions.values().any(|submission| is_awaited(submission))
            || self.router.select_entry_replica(now) == replica
    }

    /// Moves the submissions that waited for `replica` to other replicas.
    pub fn handle_disconnected(
        &mut self,
        now: Micros,
        replica: ReplicaId,
        failure: ConnectionFailure,
    ) {
        let health = &self.router.cluster.health;
        match failure {
            ConnectionFailure::Closed => {}
            ConnectionFailure::Unreachable => health.lock_replica(replica).record_failure(now),
            ConnectionFailure::Malformed => health.lock_replica(replica).record_invalid_answer(now),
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
        self.router.cluster.health.lock_replica(replica).record_reply();
        let is_valid = match message {
            ServerMessage::Receipt(receipt) => self.handle_receipt(now, replica, receipt),
            ServerMessage::ShortReceipt { .. } => false,
            ServerMessage::Refusal { digest, reason } => {
                self.handle_refusal(now, replica, digest, reason);
                true
            }
            ServerMessage::Answer { digest, answer } => self
                .list_tickets(digest, replica)
                .pop()
                .is_none_or(|ticket| self.handle_answer(now, replica, ticket, answer)),
        };
        if !is_valid {
            self.router.cluster.health.lock_replica(replica).record_invalid_answer(now);
            self.fail_attempts(now, replica);
        }
    }

    /// Removes and returns the outputs, in order.
    pub fn drain_outputs(&mut self) -> impl Iterator<Item = Output> {
        self.router.outputs.drain(..)
    }

    fn get_cluster_id(&self) -> &Digest {
        &self.router.cluster.get_committee().cluster_id
    }

    /// Lists the submissions of `digest` that were sent to `replica`.
    fn list_tickets(&self, digest: Digest, replica: ReplicaId) -> Vec<Ticket> {
        self.submissions
            .range(Ticket { digest, number: 0 }..=Ticket { digest, number: u64::MAX })
            .filter(|(_, submission)| submission.find_attempt(replica).is_some())
            .map(|(ticket, _)| *ticket)
            .collect()
    }

    /// Returns false if the receipt is invalid.
    fn handle_receipt(&mut self, now: Micros, replica: ReplicaId, receipt: Box<Receipt>) -> bool {
        if !self.router.cluster.verify_receipt(&receipt) {
            return false;
        }
        let digest = receipt.proof.entry.request_digest;
        let is_home = replica == self.router.home_replica;
        if let Some(probe) = self.probe.take_if(|probe| is_home && probe.digest == digest) {
            self.router.record_probe_receipt(now, probe.sent_at);
        }
        let tickets = self.list_tickets(digest, replica);
        let receipts = std::iter::repeat_n(receipt, tickets.len());
        for (ticket, receipt) in tickets.into_iter().zip(receipts) {
            self.router.record_receipt(now, &self.submissions[&ticket], replica);
            self.complete_submission(ticket, Completion::Receipt(receipt));
        }
        true
    }

    fn handle_refusal(&mut self, now: Micros, replica: ReplicaId, digest: Digest, reason: Refusal) {
        let health = &self.router.cluster.health;
        let mut state = AttemptState::Refused(reason);
        if reason == Refusal::NotReady {
            health.lock_replica(replica).record_failure(now);
            state = AttemptState::Failed;
        } else if reason == Refusal::Busy {
            health.record_busy(now, replica);
        }
        for ticket in self.list_tickets(digest, replica) {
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
        let cluster = &self.router.cluster;
        let ClientMessage::Query(signed) = &self.submissions[&ticket].message else { return false };
        let completion = match (&signed.query.kind, answer) {
            (QueryKind::Lookup { id }, QueryAnswer::Receipt(receipt))
                if receipt.proof.entry.id == *id
                    && receipt.proof.entry.is_execution()
                    && cluster.verify_receipt(&receipt) =>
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
            (QueryKind::Statement { .. } | QueryKind::Feed { .. }, page @ QueryAnswer::Page(_)) => {
                Completion::Answer(Box::new(page))
            }
            (QueryKind::Reference { bank, reference }, QueryAnswer::Receipt(receipt))
                if receipt.proof.entry.is_settlement_of(*bank, reference)
                    && cluster.verify_receipt(&receipt) =>
            {
                Completion::Receipt(receipt)
            }
            (QueryKind::Reference { .. }, unused @ QueryAnswer::UnusedReference { .. }) => {
                Completion::Answer(Box::new(unused))
            }
            (
                QueryKind::ReferenceStatuses { transfers },
                QueryAnswer::ReferenceStatuses { height, window_us, statuses },
            ) if statuses.len() == transfers.len() => {
                Completion::Answer(Box::new(QueryAnswer::ReferenceStatuses {
                    height,
                    window_us,
                    statuses,
                }))
            }
            (QueryKind::Receipts { positions }, QueryAnswer::Receipts(answer))
                if cluster.verifier.verify_answer(&answer, positions) =>
            {
                Completion::Answer(Box::new(QueryAnswer::Receipts(answer)))
            }
            (QueryKind::NetPositions { .. }, positions @ QueryAnswer::NetPositions { .. }) => {
                Completion::Answer(Box::new(positions))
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
        let is_lookup_answer = submission.get_lookup_id().is_some()
            && matches!(state, AttemptState::Absent(_) | AttemptState::Refused(Refusal::Undecided));
        if !submission.end_attempt(replica, state) {
            return;
        }
        if let Some(completion) = submission.find_completion(now, &self.router.cluster) {
            return self.complete_submission(ticket, completion);
        }
        // A negative result of a lookup needs f + 1 answers, so those are requested in parallel.
        let weak_quorum = self.router.cluster.get_committee().get_weak_quorum();
        let parallel_count = weak_quorum.saturating_sub(submission.attempts.len());
        let is_waiting = submission.list_waiting().next().is_some();
        let count = usize::from(!is_waiting).max(if is_lookup_answer { parallel_count } else { 0 });
        (0..count).for_each(|_| self.router.fail_over(now, submission));
    }

    fn complete_submission(&mut self, ticket: Ticket, completion: Completion) {
        self.submissions.remove(&ticket);
        self.router.outputs.push(Output::Complete { ticket, completion });
    }
}
