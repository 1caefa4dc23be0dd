//! How much later than the median peer each peer reports the delivery of own batches.
//!
//! The delay includes both directions of the link and the peer's core thread. It hardly depends on
//! the form that the peer receives, so a peer that is avoided is still measured.

use wulan_types::{MILLISECOND, Micros, ReplicaId};

use crate::rate::compute_median;

/// Bounds the effect of one stall.
const MAX_SAMPLE: i64 = 20 * MILLISECOND as i64;
/// The number of samples that the moving average spans.
const SAMPLE_COUNT: i64 = 48;
const MAX_LAG: Micros = 6 * MILLISECOND;
/// Smaller changes of a mean are noise.
const MIN_CHANGE: Micros = 2 * MILLISECOND;

#[derive(Clone, Default)]
struct PeerLag {
    mean: i64,
    published: Micros,
}

impl PeerLag {
    /// Returns zero for the faster half of the peers, so that none can attract all load.
    fn clamp_mean(&self) -> Micros {
        self.mean.clamp(0, MAX_LAG as i64) as Micros
    }

    fn compute_change(&self) -> Micros {
        self.clamp_mean().abs_diff(self.published)
    }
}

pub struct PeerLags {
    lags: Vec<PeerLag>,
    published_at: Micros,
}

impl PeerLags {
    pub fn new(replica_count: usize) -> Self {
        Self { lags: vec![PeerLag::default(); replica_count], published_at: 0 }
    }

    /// Adds one sample for each peer in `ages`: the age of its oldest undelivered batch.
    pub fn record_ages(&mut self, ages: &[(ReplicaId, Micros)]) {
        let median_age = compute_median(ages.iter().map(|&(_, age)| age));
        for &(peer, age) in ages {
            let sample = (age as i64 - median_age as i64).clamp(-MAX_SAMPLE, MAX_SAMPLE);
            let mean = &mut self.lags[usize::from(peer)].mean;
            *mean += (sample - *mean) / SAMPLE_COUNT;
        }
    }

    /// Updates [`Self::get_lag`] for at most one peer in each `interval`.
    pub fn publish_largest_change(&mut self, now: Micros, interval: Micros) {
        let changed = self.lags.iter_mut().filter(|lag| {
            lag.compute_change() >= MIN_CHANGE || (lag.published > 0 && lag.mean <= 0)
        });
        if now >= self.published_at + interval
            && let Some(lag) = changed.max_by_key(|lag| lag.compute_change())
        {
            (lag.published, self.published_at) = (lag.clamp_mean(), now);
        }
    }

    pub fn get_lag(&self, peer: ReplicaId) -> Micros {
        self.lags[usize::from(peer)].published
    }
}
