//! The rates of transfers: a guaranteed share, and beyond it what payments leave.

use wulan_types::{Environment, MILLISECOND, Micros};

/// A rate falls linearly between these loads, from all of it to its guaranteed share.
const FULL_RATE_PERMILLE: u16 = 400;
const MIN_RATE_PERMILLE: u16 = 750;
/// A replica whose batches wait this long for its links is saturated, whatever it measures.
const SATURATED_QUEUE_DELAY: Micros = 10 * MILLISECOND;
const SATURATED_PERMILLE: u16 = 1_000;
/// The samples in the moving average, so that a short peak slows no transfer.
const SMOOTHING_FACTOR: u16 = 8;
/// By how much the load of a busy member exceeds that of the median one.
const BUSY_MARGIN_PERMILLE: u16 = 80;

/// A third lets f returning members fetch compact forms faster than a saturated cluster adds them.
pub(crate) const SERVED_RATE_DIVISOR: u64 = 3;
pub(crate) const BACKGROUND_RATE_DIVISOR: u64 = 8;

/// Returns the moving average `load_permille` of the scarcest resource after one more sample.
pub(crate) fn update_load(load_permille: u16, environment: &Environment) -> u16 {
    let sample = match environment.egress_queue_us {
        SATURATED_QUEUE_DELAY.. => SATURATED_PERMILLE,
        _ => environment.cpu_permille.max(environment.egress_permille).min(SATURATED_PERMILLE),
    };
    ((SMOOTHING_FACTOR - 1) * load_permille + sample) / SMOOTHING_FACTOR
}

/// Returns the part of `full_rate` that `load_permille` leaves, at least one in `max_divisor`.
pub(crate) fn compute_spare_rate(full_rate: u64, max_divisor: u64, load_permille: u16) -> u64 {
    let (min_rate, range) = (full_rate / max_divisor, MIN_RATE_PERMILLE - FULL_RATE_PERMILLE);
    let excess = load_permille.saturating_sub(FULL_RATE_PERMILLE).min(range);
    (full_rate - (full_rate - min_rate) / u64::from(range) * u64::from(excess)).max(1)
}

pub(crate) fn is_busy(load_permille: u16, median_permille: u16) -> bool {
    load_permille > FULL_RATE_PERMILLE.max(median_permille.saturating_add(BUSY_MARGIN_PERMILLE))
}
