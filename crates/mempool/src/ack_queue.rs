//! Coalesces acks into one message for all lanes.

use wulan_types::{BatchId, MILLISECOND, Micros};

/// How long an ack that no request waits for may wait for company.
const DEFERRED_ACK_DELAY: Micros = 20 * MILLISECOND;
/// How often the newest ack of every lane is repeated, in case a message was lost.
const REFRESH_INTERVAL: Micros = 250 * MILLISECOND;

#[derive(Default)]
pub struct AckQueue {
    acks: Vec<BatchId>,
    first_queued_at: Micros,
    is_urgent: bool,
    sent_at: Micros,
    refresh_at: Micros,
}

impl AckQueue {
    pub fn push_ack(&mut self, now: Micros, id: BatchId, is_urgent: bool) {
        if self.acks.is_empty() {
            self.first_queued_at = now;
        }
        self.acks.push(id);
        self.is_urgent |= is_urgent;
    }

    pub fn get_deadline(&self, ack_interval: Micros) -> Micros {
        let send_at = if self.is_urgent {
            self.sent_at + ack_interval
        } else if self.acks.is_empty() {
            Micros::MAX
        } else {
            self.first_queued_at + DEFERRED_ACK_DELAY
        };
        send_at.min(self.refresh_at)
    }

    /// Returns the queued acks, and whether the message must also repeat earlier ones.
    pub fn take_acks(&mut self, now: Micros) -> (Vec<BatchId>, bool) {
        // Refreshing early with a message that is sent anyway saves a packet.
        let is_refresh = now + REFRESH_INTERVAL / 4 >= self.refresh_at;
        if is_refresh {
            self.refresh_at = now + REFRESH_INTERVAL;
        }
        self.sent_at = now;
        self.is_urgent = false;
        (std::mem::take(&mut self.acks), is_refresh)
    }
}
