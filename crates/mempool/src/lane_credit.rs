//! Decides what the own lane takes from its terminals and from other replicas' forwards.
//!
//! The window limits the lane's unexecuted bytes, and the *share* its rate. A *load* is a cost for
//! each second: `NANOS_PER_SECOND` is a lane at its rate limits.

use wulan_types::{
    LinkLoad, MILLISECOND, Micros, NANOS_PER_SECOND, Nanos, RateLimiter, ReplicaId, ReplicaSet,
    Replication, Request,
};

use crate::config::compute_request_memory;
use crate::context::Context;
use crate::lane_window::LaneWindow;
use crate::rate::{Penalty, RateMeter};

const SHARE_BURST: Micros = 50 * MILLISECOND;
const PACING_BURST: Micros = 30 * MILLISECOND;
/// A receiver takes from one sender at most its lane's rate divided by this.
const QUOTA_DIVISOR: u64 = 2;
const QUOTA_BURST: Micros = 400 * MILLISECOND;
const SENDER_TIME_CONSTANT: Micros = 500 * MILLISECOND;
/// Other senders may have this multiple of the load of one that ignores declines.
const DISPLACEMENT_FACTOR: u64 = 8;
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

#[derive(Clone)]
struct ForwardSender {
    quota: RateLimiter,
    admitted_load: RateMeter<SENDER_TIME_CONSTANT>,
    declined_load: RateMeter<SENDER_TIME_CONSTANT>,
    admitted_memory: RateMeter<SENDER_TIME_CONSTANT>,
    declined_at: Micros,
}

impl ForwardSender {
    /// A correct sender shrinks its outstanding forwards at each decline. Without credit it sends
    /// nothing that could lower the ratio, so the verdict expires.
    fn ignores_declines(&self, now: Micros) -> bool {
        now < self.declined_at + SENDER_TIME_CONSTANT
            && self.declined_load.get_rate(now) > 2 * self.admitted_load.get_rate(now)
    }

    /// Returns the load that this sender's share of the lane entitles each other sender to.
    fn compute_entitlement(&self, now: Micros) -> u64 {
        let load = self.admitted_load.get_rate(now);
        if self.ignores_declines(now) {
            DISPLACEMENT_FACTOR * load
        } else if self.declined_load.get_rate(now) * 2 > load {
            // It is less than the share, so that two senders cannot raise each other's.
            load * 75 / 100
        } else {
            // Correct senders probe that much, and displacing them would overfill the lanes.
            0
        }
    }
}

pub struct LaneCredit {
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
    forwarded_memory: RateMeter<{ 500 * MILLISECOND }>,
    share_limiter: RateLimiter,
    own_pacer: RateLimiter,
    total_pacer: RateLimiter,
    senders: Vec<ForwardSender>,
}

impl LaneCredit {
    pub fn new(context: &Context) -> Self {
        let sender = ForwardSender {
            quota: RateLimiter::new(QUOTA_BURST),
            admitted_load: RateMeter::default(),
            declined_load: RateMeter::default(),
            admitted_memory: RateMeter::default(),
            declined_at: 0,
        };
        let mut credit = Self {
            learned_egress: compute_initial_egress(context),
            growth_penalty: Penalty::default(),
            scale_percent: 100,
            share: MAX_SHARE,
            spare_percent: 0,
            offered_load: RateMeter::default(),
            forwarded_load: RateMeter::default(),
            forwarded_memory: RateMeter::default(),
            share_limiter: RateLimiter::new(SHARE_BURST),
            own_pacer: RateLimiter::new(PACING_BURST),
            total_pacer: RateLimiter::new(3 * PACING_BURST),
            senders: vec![sender; context.get_replica_count()],
        };
        credit.update_share(context, 0, Congestion::None, false);
        credit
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
        // A meter decays exponentially only while it is updated, and a displaced sender's is not.
        for sender in &mut self.senders {
            sender.admitted_load.add_amount(context.now, 0);
            sender.admitted_memory.add_amount(context.now, 0);
            sender.declined_load.add_amount(context.now, 0);
        }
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
        let max_spare = (fair_egress.max(initial_egress) / copy_count).min(MAX_SHARE) / 4 * 5;
        self.spare_percent = (100 * spare / max_spare.max(1)).clamp((unused > 0).into(), 100) as u8;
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

    /// Charges a request's `cost` to the share, and returns false if it exceeds it.
    pub fn admit_cost(&mut self, now: Micros, cost: Nanos) -> bool {
        self.offered_load.add_amount(now, cost);
        self.share_limiter.admit_cost(now, cost.saturating_mul(NANOS_PER_SECOND) / self.share)
    }

    /// Returns when the lane may take the next request of its own terminals.
    pub fn get_ready_at(&self) -> Micros {
        self.own_pacer.get_ready_at()
    }

    /// Returns whether a lane that holds `used_memory` takes a request of its own terminals. Its
    /// forwards do not count, so they only fill what is left.
    pub fn has_own_credit(
        &self,
        context: &Context,
        window: &LaneWindow,
        used_memory: usize,
    ) -> bool {
        let forwarded_memory = window.estimate_memory(self.forwarded_memory.get_rate(context.now));
        used_memory < window.get_size() + forwarded_memory && self.own_pacer.is_ready(context.now)
    }

    /// Returns the memory size of the forwards that a lane that holds `used_memory` takes.
    pub fn get_free_bytes(
        &self,
        context: &Context,
        window: &LaneWindow,
        used_memory: usize,
    ) -> usize {
        match self.total_pacer.is_ready(context.now) {
            true => window.get_size().saturating_sub(used_memory),
            false => 0,
        }
    }

    pub fn charge_own_request(
        &mut self,
        context: &Context,
        window: &LaneWindow,
        request: &Request,
    ) {
        let cost = window.compute_pacing_cost(compute_request_memory(request));
        self.own_pacer.charge_cost(context.now, cost);
        self.total_pacer.charge_cost(context.now, cost);
    }

    /// Returns the senders that get less of the lane than a flooding one entitles them to, and the
    /// memory size that the other senders hold in it.
    pub fn find_reserve(&self, context: &Context, window: &LaneWindow) -> (ReplicaSet, usize) {
        let now = context.now;
        let entitlements = self.senders.iter().map(|sender| sender.compute_entitlement(now));
        let entitlement = entitlements.max().unwrap_or(0);
        let (mut underserved, mut other_memory_per_s) = (ReplicaSet::default(), 0);
        for (id, sender) in (0..).zip(&self.senders) {
            if sender.admitted_load.get_rate(now) < entitlement && !sender.ignores_declines(now) {
                underserved.insert(id);
            } else {
                other_memory_per_s += sender.admitted_memory.get_rate(now);
            }
        }
        (underserved, window.estimate_memory(other_memory_per_s).min(window.get_size()))
    }

    /// Charges a forward, and returns false unless the lane `has_capacity` and its sender has quota.
    pub fn admit_forward(
        &mut self,
        context: &Context,
        window: &LaneWindow,
        sender: ReplicaId,
        requests: &[Request],
        has_capacity: bool,
    ) -> bool {
        let (now, cost) = (context.now, context.limits.compute_requests_cost(requests));
        let sender = &mut self.senders[usize::from(sender)];
        let is_admitted =
            has_capacity && sender.quota.admit_cost(now, cost.saturating_mul(QUOTA_DIVISOR));
        if is_admitted {
            let memory_bytes = requests.iter().map(compute_request_memory).sum();
            self.total_pacer.charge_cost(now, window.compute_pacing_cost(memory_bytes));
            self.forwarded_memory.add_amount(now, memory_bytes as u64);
            self.forwarded_load.add_amount(now, cost);
            sender.admitted_load.add_amount(now, cost);
            sender.admitted_memory.add_amount(now, memory_bytes as u64);
        } else {
            sender.declined_load.add_amount(now, cost);
            sender.declined_at = now;
        }
        is_admitted
    }
}
