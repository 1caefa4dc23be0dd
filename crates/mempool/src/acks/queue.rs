//! Coalesces acks into one message for all lanes.

use wulan_types::{BatchId, MILLISECOND, Micros, ReplicaId};

use crate::DeliveryTag;

/// How long a delivery, or the ack of an empty batch, waits for a message that is sent anyway.
pub const DEFERRED_ACK_DELAY: Micros = 20 * MILLISECOND;
/// How often the latest ack of every lane is repeated, in case a message was lost.
pub const REFRESH_INTERVAL: Micros = 250 * MILLISECOND;

/// The most deliveries of one sender in one message. The latest one also frees earlier batches.
pub const MAX_DELIVERIES: usize = 16;

#[derive(Default)]
pub struct AckQueue {
    acks: Vec<BatchId>,
    deliveries: Vec<(ReplicaId, DeliveryTag)>,
    send_at: Option<Micros>,
    sent_at: Micros,
    refresh_at: Micros,
}

impl AckQueue {
    /// Queues an ack that leaves `interval` after the previous message, or is deferred.
    pub fn push_ack(&mut self, now: Micros, id: BatchId, interval: Option<Micros>) {
        self.acks.push(id);
        self.schedule_message(
            interval.map_or(now + DEFERRED_ACK_DELAY, |interval| self.sent_at + interval),
        );
    }

    pub fn push_delivery(&mut self, now: Micros, sender: ReplicaId, tag: DeliveryTag) {
        if self.deliveries.iter().filter(|entry| entry.0 == sender).count() < MAX_DELIVERIES {
            self.deliveries.push((sender, tag));
        } else if let Some(latest) = self.deliveries.iter_mut().rfind(|entry| entry.0 == sender) {
            latest.1 = tag;
        }
        self.schedule_message(now + DEFERRED_ACK_DELAY);
    }

    /// Makes the next message due by `time`.
    pub fn schedule_message(&mut self, time: Micros) {
        self.send_at = Some(self.send_at.map_or(time, |send_at| send_at.min(time)));
    }

    pub fn is_empty(&self) -> bool {
        self.send_at.is_none()
    }

    pub fn get_deadline(&self) -> Micros {
        self.send_at.unwrap_or(Micros::MAX).min(self.refresh_at)
    }

    pub fn take_deliveries(&mut self) -> Vec<(ReplicaId, DeliveryTag)> {
        std::mem::take(&mut self.deliveries)
    }

    /// Returns the queued acks, and whether the message must also repeat earlier ones.
    pub fn take_acks(&mut self, now: Micros) -> (Vec<BatchId>, bool) {
        // Refreshing early with a message that is sent anyway saves a packet.
        let is_refresh = now + REFRESH_INTERVAL / 4 >= self.refresh_at;
        if is_refresh {
            self.refresh_at = now + REFRESH_INTERVAL;
        }
        self.sent_at = now;
        self.send_at = None;
        (std::mem::take(&mut self.acks), is_refresh)
    }
}
