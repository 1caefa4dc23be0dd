//! Routing requests to the own lane or to another.

use wulan_types::{Control, MAX_BATCH_BYTES, Micros, Refusal, ReplicaId, Request};

use super::Mempool;
use crate::config::compute_request_weight;
use crate::forwarder::QUOTA_DIVISOR;
use crate::{Message, Output};

/// How many of every 256 requests a congested replica refuses.
const SHED_PER_256: u8 = 8;

impl Mempool {
    /// Queues a verified request for the own lane or, above the lane's share, for another.
    pub fn submit_request(&mut self, now: Micros, request: Request) -> Result<(), Refusal> {
        self.context.set_time(now);
        // Requests that come back from other lanes end in the own queue, so it bounds them too.
        let is_backlogged = !self.producer.is_queue_short(&self.context, 1);
        // A few refusals move terminals to other replicas. Refusing all would move too many.
        let is_shed = self.context.environment.is_congested
            && self.forwarder.is_large_bank(&self.context)
            && request.digest.0[0] < SHED_PER_256;
        if self.context.environment.is_disk_full || is_backlogged || is_shed {
            return Err(Refusal::Busy);
        }
        match self.route_request(request) {
            None => Ok(()),
            Some(_) if self.producer.is_producing => Err(Refusal::Busy),
            Some(_) => Err(Refusal::NotReady),
        }
    }

    /// Returns the request if no lane has room for it.
    fn route_request(&mut self, mut request: Request) -> Option<Request> {
        let has_room = self.producer.has_room(&self.context, self.get_own_lane());
        if !self.forwarder.admit_to_share(&self.context, &request) || !has_room {
            request = self.forwarder.forward_request(&mut self.context, request)?;
            if !has_room || !self.forwarder.admit_excess(&self.context, &request) {
                return Some(request);
            }
        }
        self.producer.push_request(request);
        None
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
        let weight: usize = requests.iter().map(compute_request_weight).sum();
        if requests.is_empty() || weight > MAX_BATCH_BYTES {
            return;
        }
        let cost =
            self.context.limits.compute_requests_cost(&requests).saturating_mul(QUOTA_DIVISOR);
        if self.producer.has_spare_room(&self.context, self.get_own_lane())
            && self.quotas[usize::from(from)].forwards.admit_cost(self.context.now, cost)
        {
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
        // If the queue has filled during verification, the sender takes the requests back.
        if self.context.is_peer(from) && self.producer.is_queue_short(&self.context, 1) {
            requests.into_iter().for_each(|request| self.producer.push_request(request));
        }
    }

    pub(super) fn record_vouched_batches(&mut self) {
        for batch in std::mem::take(&mut self.context.vouched_batches) {
            self.forwarder.record_batch(&self.context, &batch);
        }
    }

    /// Settles the outstanding forwards, and finds a lane for those that have failed.
    pub(super) fn reroute_requests(&mut self) {
        self.record_vouched_batches();
        let late = self.forwarder.take_back_requests(&self.context);
        let declined = std::mem::take(&mut self.forwarder.declined);
        let late_count = late.len();
        for (index, request) in late.into_iter().chain(declined).enumerate() {
            // These are late already, so the own lane takes them even above its share. Declined
            // ones would only be declined again elsewhere.
            let is_taken = self.producer.has_room(&self.context, self.get_own_lane())
                && (index >= late_count || self.forwarder.admit_excess(&self.context, &request));
            let unrouted = if is_taken {
                Some(request)
            } else {
                self.forwarder.forward_request(&mut self.context, request)
            };
            if let Some(request) = unrouted {
                self.producer.push_request(request);
            }
        }
        self.forwarder.flush_forward(&mut self.context);
    }
}
