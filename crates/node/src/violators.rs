//! Members that have sent an invalid signature. A correct member verifies what it seals or
//! forwards, so this proves a fault, and ignoring the member costs no more than its crash would.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use wulan_types::{Micros, ReplicaId, SECOND};

/// How long after a violation the member's work is verified apart, and another violation counts as
/// a repetition.
const SUSPICION_DURATION: Micros = 60 * SECOND;
/// The suspension doubles with each repetition. The cap lets a repaired member return soon.
const MIN_SUSPENSION: Micros = 2 * SECOND;
const MAX_SUSPENSION: Micros = 16 * SECOND;

#[derive(Default)]
struct Record {
    suspected_until: AtomicU64,
    suspended_until: AtomicU64,
    suspension_duration: AtomicU64,
}

/// One record for each node. A race between threads can only change a suspension's duration.
pub struct Violators(Vec<Record>);

impl Violators {
    pub fn new(replica_count: usize) -> Self {
        Self((0..replica_count).map(|_| Record::default()).collect())
    }

    /// Suspends `member`, unless it is suspended already. Returns the duration of a new suspension.
    pub fn record_violation(&self, now: Micros, member: ReplicaId) -> Option<Micros> {
        let record = self.0.get(usize::from(member)).filter(|_| !self.is_suspended(now, member))?;
        let duration = if self.is_suspected(now, member) {
            (2 * record.suspension_duration.load(Relaxed)).clamp(MIN_SUSPENSION, MAX_SUSPENSION)
        } else {
            MIN_SUSPENSION
        };
        record.suspension_duration.store(duration, Relaxed);
        record.suspended_until.store(now + duration, Relaxed);
        record.suspected_until.store(now + SUSPICION_DURATION, Relaxed);
        Some(duration)
    }

    pub fn is_suspected(&self, now: Micros, member: ReplicaId) -> bool {
        let record = self.0.get(usize::from(member));
        record.is_some_and(|record| now < record.suspected_until.load(Relaxed))
    }

    /// Returns whether the link to `member` must stay closed.
    pub fn is_suspended(&self, now: Micros, member: ReplicaId) -> bool {
        let record = self.0.get(usize::from(member));
        record.is_some_and(|record| now < record.suspended_until.load(Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn suspension_doubles_up_to_its_cap_and_resets_with_the_suspicion() {
        let violators = Violators::new(4);
        let mut now = SECOND;
        for expected in [2, 4, 8, 16, 16].map(|seconds| seconds * SECOND) {
            assert_eq!(violators.record_violation(now, 1), Some(expected));
            now += expected;
            assert_eq!(violators.record_violation(now - 1, 1), None);
            assert!(violators.is_suspended(now - 1, 1) && !violators.is_suspended(now - 1, 2));
            assert!(violators.is_suspected(now, 1) && !violators.is_suspended(now, 1));
        }
        assert_eq!(violators.record_violation(now + SUSPICION_DURATION, 1), Some(MIN_SUSPENSION));
    }
}
