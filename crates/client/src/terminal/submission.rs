//! One request or query in flight, and the rule that ends it without a receipt.

use wulan_types::{
    Absence, ClientMessage, Committee, Micros, QueryKind, Refusal, ReplicaId, ReplicaSet,
    RequestId, Signed, Threshold,
};

use super::Completion;

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum AttemptState {
    Waiting,
    /// The replica is unreachable, is not ready, or answered wrongly.
    Failed,
    Refused(Refusal),
    Absent(Box<Signed<Absence>>),
}

/// The latest transmission to one replica.
pub(super) struct Attempt {
    pub(super) replica: ReplicaId,
    pub(super) sent_at: Micros,
    /// Whether the replica may decline it.
    pub(super) is_hedge: bool,
    pub(super) state: AttemptState,
}

/// How the first replica of a submission is chosen.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Routing {
    Entry,
    Fixed(ReplicaId),
}

pub(super) struct Submission {
    pub(super) routing: Routing,
    pub(super) message: ClientMessage,
    pub(super) attempts: Vec<Attempt>,
    /// The replicas that have declined its bundle, and so were sent it alone.
    pub(super) declining_replicas: ReplicaSet,
    /// Until this time, a short overload defers the request instead of refusing it.
    pub(super) deferrable_until: Micros,
    /// The time of the first of `attempts`.
    pub(super) submitted_at: Micros,
    pub(super) retry_at: Micros,
    pub(super) expires_at: Micros,
}

impl Submission {
    pub(super) fn is_request(&self) -> bool {
        matches!(self.message, ClientMessage::Request(_))
    }

    /// Returns whether this is a request whose replica the terminal chooses.
    pub(super) fn is_entry_request(&self) -> bool {
        self.is_request() && self.routing == Routing::Entry
    }

    /// Returns whether this is a query that only one replica can answer.
    pub(super) fn is_pinned(&self) -> bool {
        !self.is_request() && matches!(self.routing, Routing::Fixed(_))
    }

    pub(super) fn get_last_send_time(&self) -> Micros {
        self.attempts.last().map_or(self.submitted_at, |attempt| attempt.sent_at)
    }

    pub(super) fn find_attempt(&self, replica: ReplicaId) -> Option<&Attempt> {
        self.attempts.iter().find(|attempt| attempt.replica == replica)
    }

    pub(super) fn list_waiting(&self) -> impl Iterator<Item = &Attempt> {
        self.attempts.iter().filter(|attempt| attempt.state == AttemptState::Waiting)
    }

    /// Ends the attempt at `replica`. Returns false if none was waiting.
    pub(super) fn end_attempt(&mut self, replica: ReplicaId, state: AttemptState) -> bool {
        self.attempts
            .iter_mut()
            .find(|attempt| attempt.replica == replica && attempt.state == AttemptState::Waiting)
            .map(|attempt| attempt.state = state)
            .is_some()
    }

    /// Returns the id that this submission looks up, if it is a lookup.
    pub(super) fn get_lookup_id(&self) -> Option<RequestId> {
        match &self.message {
            ClientMessage::Query(signed) => match signed.query.kind {
                QueryKind::Lookup { id } => Some(id),
                _ => None,
            },
            ClientMessage::Request(_) => None,
        }
    }

    /// Returns the completion that the refusals and absences so far justify. `accepts_busy` says
    /// that one `Busy` suffices.
    pub(super) fn find_completion(
        &self,
        committee: &Committee,
        accepts_busy: bool,
    ) -> Option<Completion> {
        let mut absences = Vec::new();
        let mut refusals = Vec::new();
        for attempt in &self.attempts {
            match &attempt.state {
                AttemptState::Absent(absence) => absences.push(Signed::clone(absence)),
                AttemptState::Refused(reason) => refusals.push(*reason),
                AttemptState::Waiting | AttemptState::Failed => {}
            }
        }
        if absences.len() >= committee.get_threshold(Threshold::Refusal) {
            // A key may have been retired since its absence arrived.
            absences.retain(|absence| committee.verify_signed(absence));
        }
        if absences.len() >= committee.get_threshold(Threshold::Refusal) {
            return Some(Completion::Absent(absences));
        }
        let count_reason = |reason: &Refusal| refusals.iter().filter(|&own| own == reason).count();
        let reason = refusals.iter().copied().max_by_key(count_reason)?;
        let is_waiting = self.list_waiting().next().is_some();
        let is_refused = if self.attempts.len() == committee.get_size() && !is_waiting {
            refusals.len() + absences.len() >= committee.get_threshold(Threshold::Refusal)
        } else if reason == Refusal::Busy {
            // A replica that has not answered has probably accepted the request.
            !is_waiting
                && (refusals.len() >= committee.get_threshold(Threshold::Refusal) || accepts_busy)
        } else if reason == Refusal::TooOld && !self.is_request() {
            // Any replica that has not been asked may hold the blocks or the payloads.
            false
        } else {
            // After one absence, further replicas may complete the proof.
            absences.is_empty()
                && count_reason(&reason) >= committee.get_threshold(Threshold::Refusal)
        };
        if self.is_request() || reason.is_transient() {
            return is_refused.then_some(Completion::Refused(reason));
        }
        let transient_reason = refusals.iter().copied().find(|reason| reason.is_transient());
        // A replica that is busy or undecided may yet answer.
        let is_premature = count_reason(&reason) < committee.get_threshold(Threshold::Refusal)
            || (reason == Refusal::TooOld && transient_reason.is_some());
        is_refused.then(|| match reason {
            _ if is_premature => Completion::Refused(transient_reason.unwrap_or(Refusal::NotReady)),
            Refusal::TooOld => {
                self.find_partial_denial(committee).unwrap_or(Completion::Refused(reason))
            }
            _ => Completion::Refused(reason),
        })
    }

    /// Returns [`Completion::PartlyDenied`], if it applies.
    pub(super) fn find_partial_denial(&self, committee: &Committee) -> Option<Completion> {
        let is_denial = |own: &&Attempt| own.state == AttemptState::Refused(Refusal::TooOld);
        let denial_count = self.attempts.iter().filter(is_denial).count();
        let is_absent = |&id: &ReplicaId| match self.find_attempt(id).map(|own| &own.state) {
            Some(AttemptState::Refused(reason)) => reason.is_transient(),
            Some(AttemptState::Absent(_)) => false,
            Some(AttemptState::Waiting | AttemptState::Failed) | None => true,
        };
        let absent_replicas: ReplicaSet = committee.get_ids().filter(is_absent).collect();
        (!self.is_request()
            && denial_count >= committee.get_threshold(Threshold::Refusal)
            && absent_replicas.get_count() > 0)
            .then_some(Completion::PartlyDenied { absent_replicas })
    }
}
