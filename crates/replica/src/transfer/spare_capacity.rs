//! The rates of transfers: a guaranteed share, and beyond it what payments leave.

use std::collections::BTreeMap;
use std::sync::Arc;

use wulan_types::{Batch, Environment, MILLISECOND, Micros, Payload, RateLimiter};

use crate::TransferResponse;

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

/// Splits the measured utilisation between payments and payload repair, by their recent bytes.
/// A repair that counted as load would throttle itself on idle links.
#[derive(Default)]
pub(crate) struct LoadMeter {
    payment_bytes: u64,
    repair_bytes: u64,
}

impl LoadMeter {
    pub fn record_executed(&mut self, batches: &[Arc<Batch>]) {
        self.payment_bytes +=
            batches.iter().map(|batch| batch.get_full_length() as u64).sum::<u64>();
    }

    /// Records a `response` that is sent or received.
    pub fn record_response(&mut self, response: &TransferResponse) {
        if let TransferResponse::Payloads(payloads) = response {
            self.repair_bytes +=
                payloads.iter().flatten().map(Payload::count_bytes).sum::<usize>() as u64;
        }
    }

    /// Returns the moving average `load_permille` of the scarcest resource after one more sample.
    pub fn update_load(&mut self, load_permille: u16, environment: &Environment) -> u16 {
        let mut sample = match environment.egress_queue_us {
            SATURATED_QUEUE_DELAY.. => SATURATED_PERMILLE,
            _ => environment.cpu_permille.max(environment.egress_permille).min(SATURATED_PERMILLE),
        };
        // A higher utilisation delays payments whatever its cause, so it counts in full.
        if sample < MIN_RATE_PERMILLE {
            let total_bytes = (self.payment_bytes + self.repair_bytes).max(1);
            sample -= (u64::from(sample) * self.repair_bytes / total_bytes) as u16;
        }
        for byte_count in [&mut self.payment_bytes, &mut self.repair_bytes] {
            *byte_count -= byte_count.div_ceil(SMOOTHING_FACTOR.into());
        }
        ((SMOOTHING_FACTOR - 1) * load_permille + sample) / SMOOTHING_FACTOR
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repair_counts_as_load_only_near_saturation() {
        for (payment_bytes, egress_permille, egress_queue_us, expected_permille) in [
            (0, 600, 0, 0),
            (200_000, 600, 0, 400),
            (0, 800, 0, 800),
            (0, 600, SATURATED_QUEUE_DELAY, SATURATED_PERMILLE),
        ] {
            let environment =
                Environment { egress_permille, egress_queue_us, ..Environment::default() };
            let mut meter = LoadMeter::default();
            let load_permille = (0..100).fold(0, |load_permille, _| {
                meter.payment_bytes += payment_bytes;
                meter.repair_bytes += 100_000;
                meter.update_load(load_permille, &environment)
            });
            assert!(
                load_permille.abs_diff(expected_permille) < SMOOTHING_FACTOR,
                "load_permille is {load_permille}, expected {expected_permille}"
            );
        }
    }
}
