//! Decides how much of the own terminals' load the own lane carries.
//!
//! A *load* is a cost for each second: `NANOS_PER_SECOND` is a lane at its rate limits.

use wulan_types::{MILLISECOND, Micros, NANOS_PER_SECOND, Nanos, RateLimiter, Replication};

use crate::context::Context;
use crate::rate::RateMeter;

const SHARE_BURST: Micros = 50 * MILLISECOND;
const MAX_SHARE: u64 = NANOS_PER_SECOND / 10 * 9;
/// The own lane keeps this fraction of the fair share, so that its delay is still measured.
const MIN_SHARE_DIVISOR: u64 = 16;
/// Serving a request takes about as many packets as sending it to this many peers: the request,
/// the receipt, the forward, and the acks of terminals that use TCP.
const TERMINAL_COPY_COUNT: u64 = 6;
/// How many compact copies of a usual request have the size of a full one.
const COMPACT_COPIES_PER_COPY: usize = 10;

/// Returns the egress of a request in the own lane, in multiples of its size.
fn count_copies(context: &Context) -> u64 {
    let replica_count = context.get_replica_count();
    let holder_count = match context.replication.get_mode() {
        Replication::Full => replica_count,
        Replication::Partial | Replication::Coded => context.keyring.committee.get_holder_count(),
    };
    (holder_count - 1 + (replica_count - holder_count).div_ceil(COMPACT_COPIES_PER_COPY)) as u64
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LaneState {
    /// The share may rise to `min_egress_bytes_per_s`, which saves the hop of a forward.
    Normal,
    /// The lane queues or the egress is nearly full, so the share falls to the fair one.
    Queueing,
    /// Few other lanes queue, so the share falls further.
    Slow,
    /// The lane is ordered a round trip late, which is slower than a forward.
    Inactive,
}

pub struct LaneShare {
    /// Limits the share above the fair one. It falls fast while own batches queue, and rises slowly.
    max_share: u64,
    /// Scales the share. It changes slowly, so that lanes do not overload each other in turn.
    scale_permille: u64,
    share: u64,
    offered: RateMeter,
    throttle: RateLimiter,
    has_spare_egress: bool,
}

impl LaneShare {
    pub fn new(context: &Context) -> Self {
        let mut share = Self {
            max_share: MAX_SHARE,
            scale_permille: 1_000,
            share: MAX_SHARE,
            offered: RateMeter::default(),
            throttle: RateLimiter::new(SHARE_BURST),
            has_spare_egress: true,
        };
        share.update_share(context, 0, LaneState::Normal);
        share
    }

    /// Sets the share so that this replica sends little more than one whose lane has `mean_load`.
    /// Its terminals count too, so the largest bank's lane carries the least.
    pub fn update_share(&mut self, context: &Context, mean_load: u64, state: LaneState) {
        let (config, copy_count) = (&context.config, count_copies(context));
        let convert_terminal_load = |load: u64| load * TERMINAL_COPY_COUNT / copy_count;
        let min_bytes_per_s = (config.min_egress_bytes_per_s / copy_count) as usize;
        let mean_egress = mean_load + convert_terminal_load(mean_load);
        let fair_share = mean_egress.saturating_mul(config.egress_share_percent) / 100;
        let offered = self.offered.get_rate(context.now);
        let min_egress = context.limits.compute_payload_cost(min_bytes_per_s, 0);
        let min_share = fair_share.max(min_egress / 4) / MIN_SHARE_DIVISOR;
        let max_share = match state {
            LaneState::Normal | LaneState::Inactive => {
                self.max_share + self.max_share.max(fair_share) / 256
            }
            LaneState::Queueing | LaneState::Slow if offered <= min_share => self.max_share,
            LaneState::Queueing | LaneState::Slow => self.max_share.min(offered) / 8 * 7,
        };
        self.max_share = max_share.max(min_share).min(MAX_SHARE);
        self.scale_permille = match state {
            LaneState::Normal | LaneState::Queueing => (self.scale_permille + 20).min(1_000),
            LaneState::Slow => self.scale_permille.saturating_sub(20),
            LaneState::Inactive => 0,
        };
        let terminal_load = convert_terminal_load(offered);
        let unscaled = min_egress
            .saturating_sub(terminal_load)
            .min(self.max_share)
            .max(fair_share.saturating_sub(terminal_load));
        let share = unscaled * self.scale_permille / 1_000;
        self.share = share.max(min_share).clamp(1, MAX_SHARE);
        self.has_spare_egress = offered / 2 <= unscaled.max(min_share);
    }

    /// Returns false if the lane is light on purpose, so that other replicas must not fill it.
    pub fn has_spare_egress(&self) -> bool {
        self.has_spare_egress
    }

    /// Charges a request's `cost` to the share, and returns false if it exceeds it.
    pub fn admit_cost(&mut self, now: Micros, cost: Nanos) -> bool {
        self.offered.add_amount(now, cost);
        self.throttle.admit_cost(now, cost.saturating_mul(NANOS_PER_SECOND) / self.share)
    }
}
