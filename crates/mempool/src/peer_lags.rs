//! How much later than the median peer each peer reports the delivery of own batches.
//!
//! The delay includes both directions of the link and the peer's core thread. It hardly depends on
//! the form that the peer receives, so a peer that is avoided is still measured.

use wulan_types::{MILLISECOND, Micros, ReplicaId};

use crate::rate::compute_median;

/// Bounds the effect of one stall, and so how fast load moves between peers.
const MAX_SAMPLE: i64 = 20 * MILLISECOND as i64;
/// The number of samples that the moving average spans.
const SAMPLE_COUNT: i64 = 48;

pub struct PeerLags {
    means: Vec<i64>,
}

impl PeerLags {
    pub fn new(replica_count: usize) -> Self {
        Self { means: vec![0; replica_count] }
    }

    /// Adds one sample for each peer in `ages`: the age of its oldest undelivered batch.
    pub fn record_ages(&mut self, ages: &[(ReplicaId, Micros)]) {
        let median_age = compute_median(ages.iter().map(|&(_, age)| age));
        for &(peer, age) in ages {
            let sample = (age as i64 - median_age as i64).clamp(-MAX_SAMPLE, MAX_SAMPLE);
            let mean = &mut self.means[usize::from(peer)];
            *mean += (sample - *mean) / SAMPLE_COUNT;
        }
    }

    /// Returns zero for the faster half of the peers, so that none can attract all load.
    pub fn get_lag(&self, peer: ReplicaId) -> Micros {
        self.means[usize::from(peer)].max(0) as Micros
    }
}
