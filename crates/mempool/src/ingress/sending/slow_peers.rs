//! Finds the peers that take far longer than the others to report the delivery of own batches.
//!
//! With a bare quorum all lanes and blocks wait for the slowest member, so it is never behind, and
//! only its peers can see that it should do less. See `journal/bare-quorum.md`.

use wulan_types::{MILLISECOND, Micros, ReplicaId, ReplicaSet, SECOND, Threshold};

use crate::context::Context;
use crate::rate::{Penalty, compute_median, update_average};

/// A slow peer's delay exceeds twice the median by this, which covers a deferred report and a tick.
const SLOW_PEER_MARGIN: Micros = 50 * MILLISECOND;
/// Bounds the effect of one pause of a host.
const MAX_DELAY_SAMPLE: Micros = 500 * MILLISECOND;
/// A peer that has reported no delivery for this long has no current delay.
const SAMPLE_LIFETIME: Micros = SECOND;

#[derive(Clone, Default)]
struct PeerDelay {
    /// The mean time until a delivery is reported, beyond the round trip.
    mean_delay: Micros,
    expires_at: Micros,
    /// A peer that has shed its load is fast again, so the verdict outlasts the delay.
    penalty: Penalty,
}

pub struct SlowPeerDetector {
    delays: Vec<PeerDelay>,
    slow_peers: ReplicaSet,
}

impl SlowPeerDetector {
    pub fn new(replica_count: usize) -> Self {
        Self {
            delays: vec![PeerDelay::default(); replica_count],
            slow_peers: ReplicaSet::default(),
        }
    }

    pub fn get_slow_peers(&self) -> ReplicaSet {
        self.slow_peers
    }

    /// Records that `peer` has reported a batch that was sent `age` ago.
    pub fn record_delivery(&mut self, context: &Context, peer: ReplicaId, age: Micros) {
        let delay = &mut self.delays[usize::from(peer)];
        let sample = age.saturating_sub(context.timing.get_base_round_trip(peer));
        update_average(&mut delay.mean_delay, sample.min(MAX_DELAY_SAMPLE));
        delay.expires_at = context.now + SAMPLE_LIFETIME;
    }

    /// A peer is slow only under load, and if no quorum is fast. Otherwise it delays nobody, and sheds
    /// its load once it is behind.
    pub fn update_slow_peers(&mut self, context: &Context) {
        let is_current = |delay: &PeerDelay| context.now < delay.expires_at;
        let mean_delays =
            self.delays.iter().filter(|delay| is_current(delay)).map(|delay| delay.mean_delay);
        let max_delay = 2 * compute_median(mean_delays.clone()) + SLOW_PEER_MARGIN;
        let fast_count = 1 + mean_delays.filter(|&delay| delay <= max_delay).count();
        if (context.is_loaded() || context.is_load_high())
            && fast_count < context.get_threshold(Threshold::BatchAvailability)
        {
            (self.delays.iter_mut())
                .filter(|delay| is_current(delay) && delay.mean_delay > max_delay)
                .for_each(|delay| delay.penalty.record_failure(context.now));
        }
        let slow =
            (0..).zip(&self.delays).filter(|(_, delay)| delay.penalty.is_active(context.now));
        self.slow_peers = slow.map(|(peer, _)| peer).collect();
    }
}
