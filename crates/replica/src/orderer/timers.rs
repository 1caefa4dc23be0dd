//! The replica's timers, in one table.

use wulan_types::Micros;

#[derive(Clone, Copy)]
pub(super) enum Timer {
    /// The mempool's next batch, ack, fetch or forward.
    Lanes,
    /// The next proposal, round or timeout of any live protocol instance.
    Protocols,
    /// The next request for shares or remittances.
    History,
    /// The next response that waits for its quota.
    Responses,
    /// The next `Progress` message.
    Progress,
    /// The checks of health and idleness. Its interval is also the resolution of the timeouts of
    /// the handshake, catch-up and header signatures, which every poll checks.
    Maintenance,
}

/// Every timer is due at first.
#[derive(Default)]
pub(super) struct Timers([Micros; Timer::Maintenance as usize + 1]);

impl Timers {
    /// `None` stops the timer.
    pub fn set_timer(&mut self, timer: Timer, deadline: Option<Micros>) {
        self.0[timer as usize] = deadline.unwrap_or(Micros::MAX);
    }

    pub fn is_due(&self, timer: Timer, now: Micros) -> bool {
        self.0[timer as usize] <= now
    }

    pub fn get_next_deadline(&self) -> Micros {
        self.0.into_iter().fold(Micros::MAX, Micros::min)
    }
}
