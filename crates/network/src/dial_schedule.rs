//! When to dial a peer whose link is down.

use std::net::SocketAddr;
use std::sync::Arc;

use crate::address::PeerAddress;
use crate::{MILLISECOND, Micros, SECOND};

const MIN_INTERVAL: Micros = 150 * MILLISECOND;
const MAX_INTERVAL: Micros = 2 * SECOND;
/// The interval is the age of the outage divided by this, which bounds what backing off adds to it.
const OUTAGE_DIVISOR: Micros = 16;

pub(crate) struct DialSchedule {
    address: Arc<PeerAddress>,
    address_revision: u64,
    outage_started_at: Option<Micros>,
    dialed_at: Option<Micros>,
    attempt_count: usize,
}

impl DialSchedule {
    pub fn new(address: Arc<PeerAddress>) -> Self {
        Self {
            address,
            address_revision: 0,
            outage_started_at: None,
            dialed_at: None,
            attempt_count: 0,
        }
    }

    /// Records that the link is up, or must not be dialed.
    pub fn reset_backoff(&mut self) {
        (self.outage_started_at, self.attempt_count) = (None, 0);
    }

    /// Returns the address to dial if an attempt is due. Call it repeatedly while the link is down.
    pub fn poll_attempt(&mut self, now: Micros) -> Option<SocketAddr> {
        let revision = self.address.get_revision();
        if std::mem::replace(&mut self.address_revision, revision) != revision {
            self.outage_started_at = None;
        }
        let outage = now - *self.outage_started_at.get_or_insert(now);
        let interval = (outage / OUTAGE_DIVISOR).clamp(MIN_INTERVAL, MAX_INTERVAL);
        if self.dialed_at.is_some_and(|time| now - time < interval) {
            return None;
        }
        let address = self.address.select_address(self.attempt_count)?;
        self.dialed_at = Some(now);
        self.attempt_count += 1;
        Some(address)
    }
}

#[test]
fn attempts_back_off_until_the_peer_makes_contact() {
    let resolver = crate::create_system_resolver();
    let address = PeerAddress::new("127.0.0.1:1", &resolver, ([127, 0, 0, 1], 2).into());
    let mut schedule = DialSchedule::new(address.clone());
    let mut count_attempts = |seconds: std::ops::Range<Micros>| {
        let times = (seconds.start * SECOND..seconds.end * SECOND).step_by(10_000);
        times.filter_map(|now| schedule.poll_attempt(now)).count()
    };
    assert_eq!(count_attempts(0..2), 14);
    assert!(count_attempts(2..40) < 50);
    assert_eq!(count_attempts(40..100), 30);
    address.record_contact();
    assert_eq!(count_attempts(100..102), 14);
}
