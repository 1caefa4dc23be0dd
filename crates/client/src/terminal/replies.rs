//! Verifies replicas' replies, and matches them with submissions.

use std::ops::RangeInclusive;

use wulan_types::{
    ClientMessage, Digest, Micros, Notice, QueryAnswer, QueryKind, Receipt, Refusal, ReplicaId,
    ServerMessage, Threshold,
};

use super::Terminal;
use super::interface::{Completion, ConnectionFailure, Ticket};
use super::submission::AttemptState;

pub(super) fn create_ticket_range(digest: Digest) -> RangeInclusive<Ticket> {
    Ticket { digest, number: 0 }..=Ticket { digest, number: u64::MAX }
}

impl Terminal {
    /// Moves the submissions that waited for `replica` to other replicas.
    pub fn handle_disconnected(
        &mut self,
        now: Micros,
        replica: ReplicaId,
        failure: ConnectionFailure,
    ) {
        match failure {
            ConnectionFailure::Closed => {}
            ConnectionFailure::Unreachable | ConnectionFailure::PortFull => {
                self.cluster.lock_selector().get_breaker_mut(replica).record_failure(now)
            }
            ConnectionFailure::Malformed => self.record_invalid_answer(now, replica),
        }
        self.certificates.remove(&replica);
        let state = match failure {
            ConnectionFailure::PortFull => AttemptState::Refused(Refusal::Busy),
            _ => AttemptState::Failed,
        };
        self.end_attempts(now, replica, state);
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
            ServerMessage::Notice { digest, notice: Notice::BundleDeclined } => {
                self.handle_declined_bundle(replica, digest);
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
            ServerMessage::Notice { notice: Notice::NearPeers(peers), .. } => {
                self.router.record_near_peers(replica, peers);
                true
            }
            ServerMessage::Notice { notice: Notice::Detached, .. } => true,
            ServerMessage::Answer { digest, answer } => self
                .list_tickets(digest, replica)
                .pop()
                .is_none_or(|ticket| self.handle_answer(now, replica, ticket, answer)),
        };
        if !is_valid {
            self.record_invalid_answer(now, replica);
            self.request_changes(now, replica, known_count);
            self.end_attempts(now, replica, AttemptState::Failed);
        }
        self.release_requests(now);
    }

    /// Returns whether a submission of `digest` was sent to `replica`, and has not ended.
    pub(crate) fn awaits_reply(&self, digest: Digest, replica: ReplicaId) -> bool {
        !self.list_tickets(digest, replica).is_empty()
    }

    /// Lists the submissions of `digest` that were sent to `replica`.
    pub(super) fn list_tickets(&self, digest: Digest, replica: ReplicaId) -> Vec<Ticket> {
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

    fn end_attempts(&mut self, now: Micros, replica: ReplicaId, state: AttemptState) {
        for ticket in self.submissions.keys().copied().collect::<Vec<_>>() {
            self.end_attempt(now, ticket, replica, state.clone());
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
        let completion = submission.find_completion(&self.cluster.get_committee(), accepts_busy);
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
}
