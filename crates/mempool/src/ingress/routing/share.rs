//! The *share*: the load that the own lane takes from its terminals before they are forwarded.
//!
//! A *load* is a cost for each second: `NANOS_PER_SECOND` is a lane at its rate limits.

use wulan_types::{
    LinkLoad, MILLISECOND, Micros, NANOS_PER_SECOND, Nanos, RateLimiter, Replication,
};

use crate::context::Context;
use crate::rate::{Penalty, RateMeter};

const SHARE_BURST: Micros = 50 * MILLISECOND;
const MAX_SHARE: u64 = NANOS_PER_SECOND / 10 * 9;
/// The own lane keeps this fraction of the fair egress, so that its delay is still measured.
const MIN_SHARE_DIVISOR: u64 = 16;
/// Serving a request takes about as many packets as sending it to this many peers: the request,
/// the receipt, the forward, and the acks of terminals that use TCP.
const TERMINAL_COPY_COUNT: u64 = 6;
/// The egress of a usual request's shard form, with its packets, as a share of the full form's.
const SHARD_EGRESS_PERCENT: u64 = 45;

/// Returns the egress of a request in the own lane, in multiples of its size.
fn count_copies(context: &Context) -> u64 {
    let peer_count = context.get_replica_count() as u64 - 1;
    match context.replication.get_mode() {
        Replication::Full => peer_count,
        // The shards of a small committee are hardly shorter than the request.
        _ => (peer_count * SHARD_EGRESS_PERCENT).div_ceil(100).max(peer_count.min(5)),
    }
}

/// An *egress* is a load times its number of copies.
fn compute_initial_egress(context: &Context) -> u64 {
    context.limits.compute_payload_cost(context.config.min_egress_bytes_per_s as usize, 0)
}

/// Whose batches queue on their way to the peers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Congestion {
    None,
    OwnLane,
    /// This says nothing about the own host, so the learned egress is only suspended.
    Cluster,
}

pub struct LaneShare {
    /// The egress that this host has shown to sustain without delaying its requests.
    learned_egress: u64,
    /// Suspends its fast growth after a queue, in case the link load misses the bottleneck.
    growth_penalty: Penalty,
    /// Scales the share. It changes slowly, so that lanes do not overload each other in turn.
    scale_percent: u64,
    share: u64,
    spare_percent: u8,
    offered_load: RateMeter,
    forwarded_load: RateMeter,
    share_limiter: RateLimiter,
    /// The spare load that a lane reports as 100%.
    max_spare_load: u64,
}

impl LaneShare {
    pub fn new(context: &Context) -> Self {
        let mut share = Self {
            learned_egress: compute_initial_egress(context),
            growth_penalty: Penalty::default(),
            scale_percent: 100,
            share: MAX_SHARE,
            spare_percent: 0,
            offered_load: RateMeter::default(),
            forwarded_load: RateMeter::default(),
            share_limiter: RateLimiter::new(SHARE_BURST),
            max_spare_load: 1,
        };
        share.update_share(context, 0, Congestion::None, false);
        share
    }

    /// Lets this replica send little more than one whose lane has `mean_load`, or the learned egress
    /// if that is more. Its terminals count too, so the largest bank's lane carries the least.
    pub fn update_share(
        &mut self,
        context: &Context,
        mean_load: u64,
        congestion: Congestion,
        are_forwards_faster: bool,
    ) {
        let copy_count = count_copies(context);
        let compute_egress = |load: u64| load * (copy_count + TERMINAL_COPY_COUNT);
        let offered = self.offered_load.get_rate(context.now);
        let initial_egress = compute_initial_egress(context);
        let fair_egress =
            compute_egress(mean_load).saturating_mul(context.config.egress_share_percent) / 100;
        let min_egress = fair_egress.max(initial_egress / 4) / MIN_SHARE_DIVISOR;
        self.learn_egress(context, compute_egress(offered), min_egress, congestion);
        let learned_egress =
            if congestion == Congestion::Cluster { 0 } else { self.learned_egress };
        self.scale_percent = match are_forwards_faster {
            true => self.scale_percent.saturating_sub(2),
            false => (self.scale_percent + 2).min(100),
        };
        let compute_share = |egress: u64| {
            let lane_egress = egress.max(fair_egress).saturating_sub(offered * TERMINAL_COPY_COUNT);
            (lane_egress / copy_count).min(MAX_SHARE) * self.scale_percent / 100
        };
        self.share = compute_share(learned_egress).max(min_egress / copy_count).clamp(1, MAX_SHARE);
        // What a large bank has learned beyond the initial egress is for its own terminals.
        let unused =
            (compute_share(learned_egress.min(initial_egress)) / 4 * 5).saturating_sub(offered);
        let spare = unused.saturating_sub(self.forwarded_load.get_rate(context.now));
        self.max_spare_load =
            ((fair_egress.max(initial_egress) / copy_count).min(MAX_SHARE) / 4 * 5).max(1);
        self.spare_percent =
            (100 * spare / self.max_spare_load).clamp((unused > 0).into(), 100) as u8;
    }

    /// `needed_egress` would carry all requests of the own terminals.
    fn learn_egress(
        &mut self,
        context: &Context,
        needed_egress: u64,
        min_egress: u64,
        congestion: Congestion,
    ) {
        let (egress, initial_egress) = (self.learned_egress, compute_initial_egress(context));
        let link_load = context.environment.get_link_load();
        // Packets cost CPU time too, and a burst needs its reserve.
        let cpu_load = LinkLoad::new(context.environment.cpu_permille.into(), 0);
        let is_light = link_load.max(context.get_mean_link_load()).max(cpu_load) == LinkLoad::Light;
        let should_grow = egress < needed_egress / 2 * 3 && self.scale_percent == 100;
        let adjusted = if congestion == Congestion::OwnLane || link_load >= LinkLoad::Full {
            self.growth_penalty.record_failure(context.now);
            // A nearly empty lane is not the cause.
            if needed_egress <= min_egress { egress } else { egress.min(needed_egress) / 8 * 7 }
        } else if should_grow && is_light && !self.growth_penalty.is_active(context.now) {
            egress + egress / 24
        } else if egress < initial_egress {
            (egress + egress.max(min_egress * MIN_SHARE_DIVISOR) / 256).min(initial_egress)
        } else if link_load == LinkLoad::High {
            (egress / 8 * 7).max(initial_egress)
        } else {
            egress
        };
        self.learned_egress = adjusted.max(min_egress);
    }

    /// Reduces the share at once, because the lane is known to be ordered late.
    pub fn reset_share(&mut self) {
        self.scale_percent = 0;
    }

    /// Returns the unused part of an idle lane's share. It is zero if the own terminals need all.
    pub fn get_spare_percent(&self) -> u8 {
        self.spare_percent
    }

    /// Returns whether the next request is within the share.
    pub fn is_ready(&self, now: Micros) -> bool {
        self.share_limiter.is_ready(now)
    }

    /// Charges a request's `cost` to the share, and returns false if the request should be forwarded.
    /// One that `is_remote` has made two extra hops, so a lane that is not slow forwards others instead.
    pub fn admit_cost(&mut self, context: &Context, cost: Nanos, is_remote: bool) -> bool {
        self.offered_load.add_amount(context.now, cost);
        let is_admitted = self.is_ready(context.now)
            || (is_remote
                && self.scale_percent == 100
                && context.get_mean_link_load() < LinkLoad::Full);
        if is_admitted {
            self.share_limiter
                .charge_cost(context.now, cost.saturating_mul(NANOS_PER_SECOND) / self.share);
        }
        is_admitted
    }

    /// Returns the load above the share, in the unit of [`Self::get_spare_percent`].
    pub fn get_excess_percent(&self, now: Micros) -> u64 {
        100 * self.offered_load.get_rate(now).saturating_sub(self.share) / self.max_spare_load
    }

    /// Records the `cost` of a forward that the lane has admitted.
    pub fn record_forward(&mut self, now: Micros, cost: Nanos) {
        self.forwarded_load.add_amount(now, cost);
    }
}
