//! How requests, forwards and controls enter the mempool.

use std::collections::BTreeSet;

use wulan_types::{
    BankAction, BankId, ConsortiumAction, Control, Digest, Micros, Operation, Refusal, ReplicaId,
    Request,
};

use super::Mempool;
use crate::routing::QueueId;
use crate::routing::has_valid_size;
use crate::{AdmissionState, LaneStatus, Message, Output};

/// Returns whether `operation` can free space for the history, or stop what fills it.
fn limits_history(operation: &Operation) -> bool {
    use BankAction::{RevokeTerminal, SetFrozen};
    use ConsortiumAction::{ExcludeHistory, SetRetention, SetSuspended};
    match operation {
        Operation::Consortium(own) => matches!(
            own.proposal.action,
            SetRetention(_) | ExcludeHistory(_) | SetSuspended { is_suspended: true, .. }
        ),
        _ => matches!(
            operation.get_bank_action(),
            Some(RevokeTerminal { .. } | SetFrozen { is_frozen: true, .. })
        ),
    }
}

impl Mempool {
    /// Sets whether the own lane has used up its quota of the history.
    pub fn set_over_quota(&mut self, is_over_quota: bool) {
        self.producer.is_over_quota = is_over_quota;
    }

    /// Sets the banks that have used up theirs.
    pub fn set_refused_banks(&mut self, banks: BTreeSet<BankId>) {
        self.refused_banks = banks;
    }

    pub fn get_refused_banks(&self) -> &BTreeSet<BankId> {
        &self.refused_banks
    }

    /// Queues a verified request of a terminal of `bank`, for the own lane or for another.
    pub fn submit_request(
        &mut self,
        now: Micros,
        bank: BankId,
        request: Request,
    ) -> Result<(), Refusal> {
        self.queue_request(now, QueueId { bank, is_administration: false }, request)
    }

    /// Does the same for an administrative request of the admin key of `bank`.
    pub fn submit_administration(
        &mut self,
        now: Micros,
        bank: BankId,
        request: Request,
    ) -> Result<(), Refusal> {
        self.queue_request(now, QueueId { bank, is_administration: true }, request)
    }

    fn queue_request(&mut self, now: Micros, id: QueueId, request: Request) -> Result<(), Refusal> {
        let bank = id.bank;
        self.context.set_time(now);
        if !self.producer.is_producing() {
            return Err(Refusal::NotReady);
        }
        if self.producer.lacks_space(&self.context) || self.refused_banks.contains(&bank) {
            // A terminal's request would be rejected, after taking the turn of its own revocation.
            let is_exempt = id.is_administration
                && limits_history(&request.operation)
                && request.get_remittance().is_empty();
            return (is_exempt && self.producer.push_exempt_request(&self.context, bank, request))
                .then_some(())
                .ok_or(Refusal::Busy);
        }
        self.router.submit_request(&self.context, id, request)
    }

    /// Returns what the driver must refuse, and the digests of the submitted requests that have
    /// found no lane in time. Those created before `min_created_at` have expired.
    ///
    /// Call it after [`Self::poll`].
    pub fn update_admission(&mut self, min_created_at: Micros) -> (AdmissionState, Vec<Digest>) {
        self.router.update_admission(&self.context, min_created_at)
    }

    /// Sets whether this replica certifies blocks late. It then sheds terminals and forwards.
    pub fn set_lagging(&mut self, is_lagging: bool) {
        self.router.set_lagging(is_lagging);
    }

    /// Returns whether half of the lanes have queued in the last few seconds. No f members can claim that.
    pub fn has_recently_queued(&self) -> bool {
        self.router.has_recently_queued(self.context.now)
    }

    /// Returns whether `request` is in an acked pending batch, so that a retry only has to wait.
    /// A false result is no proof of absence.
    pub fn holds_request(&self, request: &Request) -> bool {
        self.request_index.borrow_mut().contains_request(
            &self.lanes,
            self.context.keyring.own_id,
            request,
        )
    }

    /// Queues a control for the own lane. It waits while the lane is off or closed.
    pub fn submit_control(&mut self, now: Micros, control: Control) {
        self.context.set_time(now);
        self.producer.push_control(control);
    }

    pub(super) fn handle_forward(
        &mut self,
        from: ReplicaId,
        sequence_number: u64,
        requests: Vec<Request>,
    ) {
        if !has_valid_size(&requests) {
            return;
        }
        let own_lane = &self.lanes[self.get_own_index()];
        if self.router.admit_forward(&self.context, &self.producer, own_lane, from, &requests) {
            self.context.outputs.push(Output::VerifyForward { from, requests });
        } else {
            self.context.send_message(from, Message::Decline { sequence_number });
        }
    }

    /// Queues the valid requests of an [`Output::VerifyForward`] for the own lane.
    pub fn handle_forward_verified(
        &mut self,
        now: Micros,
        from: ReplicaId,
        requests: Vec<Request>,
    ) {
        self.context.set_time(now);
        if self.context.is_peer(from) {
            self.router.queue_forward(&mut self.producer, from, requests);
        }
    }

    pub(super) fn get_lane_status(&self) -> LaneStatus {
        self.router.get_lane_status(&self.context, &self.producer, self.get_own_lane())
    }

    pub(super) fn route_requests(&mut self) {
        let own_lane = &self.lanes[self.get_own_index()];
        self.router.route_requests(&mut self.context, &mut self.producer, own_lane);
    }
}
