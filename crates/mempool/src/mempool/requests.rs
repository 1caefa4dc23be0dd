//! The mempool's interface for requests and controls.

use wulan_types::{BankId, Control, Digest, Micros, Refusal, ReplicaId, Request};

use super::Mempool;
use crate::AdmissionState;
use crate::ingress::QueueId;

impl Mempool {
    /// Queues a verified request of a terminal of `bank`, for the own lane or for another.
    pub fn submit_request(
        &mut self,
        now: Micros,
        bank: BankId,
        request: Request,
    ) -> Result<(), Refusal> {
        self.context.set_time(now);
        let queue_id = QueueId { bank, is_administration: false };
        self.ingress.submit_request(&self.context, queue_id, request)
    }

    /// Does the same for an administrative request of the admin key of `bank`.
    pub fn submit_administration(
        &mut self,
        now: Micros,
        bank: BankId,
        request: Request,
    ) -> Result<(), Refusal> {
        self.context.set_time(now);
        let queue_id = QueueId { bank, is_administration: true };
        self.ingress.submit_request(&self.context, queue_id, request)
    }

    /// Queues a control for the own lane. It waits while the lane is off or closed.
    pub fn submit_control(&mut self, now: Micros, control: Control) {
        self.context.set_time(now);
        self.ingress.submit_control(control);
    }

    /// Queues the valid requests of an [`crate::Output::VerifyForward`] for the own lane.
    pub fn handle_forward_verified(
        &mut self,
        now: Micros,
        from: ReplicaId,
        requests: Vec<Request>,
    ) {
        self.context.set_time(now);
        if self.context.is_peer(from) {
            self.ingress.queue_forward(from, requests);
        }
    }

    /// Returns what the driver must refuse, and the digests of the submitted requests that have
    /// found no lane in time. Those created before `min_created_at` have expired.
    ///
    /// Call it after [`Self::poll`].
    pub fn update_admission(&mut self, min_created_at: Micros) -> (AdmissionState, Vec<Digest>) {
        self.ingress.update_admission(&self.context, min_created_at)
    }

    /// Seals a batch soon, unless the latest own batch is younger than `min_age`.
    pub fn request_heartbeat(&mut self, now: Micros, min_age: Micros) {
        self.ingress.request_heartbeat(now, min_age);
    }

    /// Returns whether requests wait for the next own batch.
    pub fn has_queued_requests(&self) -> bool {
        self.ingress.get_queued_count() > 0
    }

    /// Returns whether half of the lanes have queued in the last few seconds. No f members can claim that.
    pub fn has_recently_queued(&self) -> bool {
        self.ingress.has_recently_queued(self.context.now)
    }

    /// Returns each acked pending batch with requests once, when it is sure to spread.
    pub fn take_spreading_batches(&mut self) -> Vec<std::sync::Arc<wulan_types::Batch>> {
        self.spreading_cursor.take_batches(&self.lanes, self.context.keyring.own_id)
    }
}
