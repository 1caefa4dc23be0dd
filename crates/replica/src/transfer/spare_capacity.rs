//! The rates of transfers: a guaranteed share, and beyond it what payments leave.

use std::collections::BTreeMap;

use wulan_types::{Environment, MILLISECOND, Micros, RateLimiter};

/// A rate is its guaranteed share from this load on, and doubles with each step below it.
const MIN_RATE_PERMILLE: u16 = 750;
const DOUBLING_PERMILLE: u64 = 150;
/// A replica whose batches wait this long for its links is saturated, whatever it measures.
const SATURATED_QUEUE_DELAY: Micros = 10 * MILLISECOND;
const SATURATED_PERMILLE: u16 = 1_000;
/// The samples in the moving average, so that a short peak slows no transfer.
const SMOOTHING_FACTOR: u16 = 8;
/// The load of a busy member exceeds the minimum, and that of the median member by the margin.
const MIN_BUSY_PERMILLE: u16 = 400;
const BUSY_MARGIN_PERMILLE: u16 = 80;

/// Returns the moving average `load_permille` of the scarcest resource after one more sample.
pub(crate) fn update_load(load_permille: u16, environment: &Environment) -> u16 {
    let sample = match environment.egress_queue_us {
        SATURATED_QUEUE_DELAY.. => SATURATED_PERMILLE,
        _ => environment.cpu_permille.max(environment.egress_permille).min(SATURATED_PERMILLE),
    };
    ((SMOOTHING_FACTOR - 1) * load_permille + sample) / SMOOTHING_FACTOR
}

/// Returns the rate that `load_permille` leaves, which is at least `min_rate`.
pub(crate) fn compute_spare_rate(min_rate: u64, load_permille: u16) -> u64 {
    let spare_permille = u64::from(MIN_RATE_PERMILLE.saturating_sub(load_permille));
    let factor = (DOUBLING_PERMILLE + spare_permille % DOUBLING_PERMILLE)
        << (spare_permille / DOUBLING_PERMILLE);
    min_rate.saturating_mul(factor) / DOUBLING_PERMILLE
}

pub(crate) fn is_busy(load_permille: u16, median_permille: u16) -> bool {
    load_permille > MIN_BUSY_PERMILLE.max(median_permille.saturating_add(BUSY_MARGIN_PERMILLE))
}

/// One limiter for each user of a rate that the active users share evenly.
pub(super) struct SharedLimiter<K>(BTreeMap<K, RateLimiter>);

impl<K> Default for SharedLimiter<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord> SharedLimiter<K> {
    /// Returns for how long the charges of `user` have yet to drain.
    pub fn get_backlog(&self, now: Micros, user: K) -> Micros {
        self.0.get(&user).map_or(0, |limiter| limiter.get_drained_at().saturating_sub(now))
    }

    /// Charges `user` the `compute_cost` of the number of active users, itself included.
    pub fn charge_user(&mut self, now: Micros, user: K, compute_cost: impl Fn(u64) -> u64) {
        let others =
            self.0.iter().filter(|(other, limiter)| **other != user && limiter.is_busy(now));
        let cost = compute_cost(1 + others.count() as u64);
        self.0.entry(user).or_default().charge_full_cost(now, cost);
    }
}
