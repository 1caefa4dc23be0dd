//! The token bucket that pays for every copy of a message that another replica may still answer.

use wulan_types::{Micros, SECOND};

/// Time adds one token in each microsecond, so this is the minimum rate of one copy in 2 s.
const COPY_COST: u64 = 2 * SECOND;
/// Each submission pays for 5% of a copy.
const SUBMISSION_CREDIT: u64 = COPY_COST / 20;
const BURST_COPY_COUNT: u64 = 4;

pub(super) struct RetryBudget {
    full_at: Micros,
    /// The further copies that only a search may use.
    reserve_count: u64,
}

impl RetryBudget {
    pub fn new(reserve_count: usize) -> Self {
        Self { full_at: 0, reserve_count: reserve_count as u64 }
    }

    pub fn record_submission(&mut self) {
        self.full_at = self.full_at.saturating_sub(SUBMISSION_CREDIT);
    }

    pub fn claim_copy(&mut self, now: Micros, may_use_reserve: bool) -> bool {
        let capacity = BURST_COPY_COUNT + if may_use_reserve { self.reserve_count } else { 0 };
        let full_at = self.full_at.max(now) + COPY_COST;
        let is_allowed = full_at <= now + capacity * COPY_COST;
        if is_allowed {
            self.full_at = full_at;
        }
        is_allowed
    }

    /// Returns the tokens of a copy that proved necessary.
    pub fn refund_copy(&mut self) {
        self.full_at = self.full_at.saturating_sub(COPY_COST);
    }
}
