//! Decides when announcements leave. They follow a message with acks if one is sent in time, and never
//! change when that is.

use wulan_types::{BatchId, MILLISECOND, Micros};

/// How often all peers get the highest announcement of every lane.
pub const ANNOUNCEMENT_INTERVAL: Micros = 50 * MILLISECOND;

#[derive(Default)]
pub struct AnnouncementQueue {
    ids: Vec<BatchId>,
    send_at: Option<Micros>,
    /// From when the next message is a *round*, which goes to all peers.
    round_at: Micros,
}

impl AnnouncementQueue {
    pub fn push_announcement(&mut self, id: BatchId, due_at: Micros) {
        self.ids.push(id);
        self.send_at = Some(self.get_deadline().min(due_at));
    }

    pub fn clear_announcements(&mut self) {
        self.ids.clear();
    }

    pub fn get_deadline(&self) -> Micros {
        self.send_at.unwrap_or(Micros::MAX)
    }

    /// Returns the new announcements, and whether a round is due. If not, they schedule the next one.
    pub fn take_announcements(&mut self, now: Micros, margin: Micros) -> (Vec<BatchId>, bool) {
        let is_round = now + margin >= self.round_at;
        if is_round {
            self.round_at = now + ANNOUNCEMENT_INTERVAL;
        }
        self.send_at = self.send_at.filter(|_| !is_round).map(|_| self.round_at);
        (std::mem::take(&mut self.ids), is_round)
    }
}
