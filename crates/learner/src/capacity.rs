//! Learns the loads up to which full and coded replication are the fastest modes.
//!
//! The log gives the *load*, which is the bytes of requests that the cluster orders each second,
//! and the *work*, which is the part of them that one replica receives. The reports give the
//! utilisation that this work caused. Under full replication the work equals the load.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{
    DecisionInput, EpochConfiguration, Micros, Reason, Replication, SECOND, get_data_shard_count,
    get_fault_bound,
};

use crate::arm::Arm;
use crate::features::CPU_PRESSURE_PERMILLE;
use crate::model::Model;
use crate::statistics::compute_median;

/// The size of a transfer in a compact batch.
const COMPACT_REQUEST_BYTES: u64 = 101;
/// The size of a transfer without its remittance, and of its shard record without shard and path.
const TRANSFER_BYTES: u64 = 170;
const SHARD_RECORD_BYTES: u64 = 154;
const PATH_NODE_BYTES: u64 = 16;
/// The work of 150,000 transfers a second under partial replication, for which a cluster is sized.
const INITIAL_LIMIT: u64 = 70_000_000;
/// The median member's link utilisation at the limit. The busiest member has up to twice as much.
const TARGET_PERMILLE: u64 = 450;
/// A utilisation above the target, and up to this, is accepted while the latency shows no queueing.
const MAX_PERMILLE: u64 = 620;
/// Full replication resumes below this share of the limit, and below this utilisation.
const RETURN_PERCENT: u64 = 85;
const RETURN_PERMILLE: u64 = 300;
/// Coded replication costs no message delay. On hosts with this much jitter it
/// is faster from this load on.
const NOISY_JITTER_US: u32 = 2_000;
const NOISY_LIMIT: u64 = 15_000_000;
/// A measurement raises the limit to at most this multiple of its work.
const MAX_EXTRAPOLATION_FACTOR: u64 = 4;
/// Reports lag the log, so they match it only if the work changed by less than this.
const STEADY_PERCENT: u64 = 30;
/// From this utilisation on, a resource is saturated.
const SATURATED_PERMILLE: u32 = 850;
/// Links with this standing queue are saturated, whatever utilisation they report.
const SATURATED_QUEUE_US: u32 = 15_000;
/// Less work explains neither a busy CPU nor a high latency on any supported machine.
const MIN_OVERLOAD_WORK: u64 = 10_000_000;
/// An overload in this many consecutive epochs caps the limit at this share of its work.
const OVERLOAD_EPOCH_COUNT: u8 = 2;
const CEILING_PERCENT: u64 = 80;
/// Above a lowered bound, that bound rises by one part in this many in each epoch, so an
/// outdated one ends. A failed return to full replication then costs about 0.2% of the epochs.
const RECOVERY_EPOCHS: u64 = 4_096;
/// The rate of a shorter epoch is too noisy.
const MIN_DURATION_US: Micros = 100_000;
/// Keeps every product below within `u64`.
const MAX_BYTES_PER_S: u64 = 1 << 40;
/// A tail latency this far above the model's shows queueing.
const QUEUEING_US: u32 = 25_000;
/// A median latency this far above one and a half times the model's tail shows an overload.
const OVERLOAD_US: u32 = 80_000;

/// How far the reported latency exceeds the model's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Queueing {
    None,
    Moderate,
    Overload,
}

impl Queueing {
    /// False claims about links can neither feign an overload nor hide moderate queueing.
    pub fn from_latency(model: &Model, configuration: &EpochConfiguration) -> Self {
        let arm = Arm::from_configuration(configuration);
        let [least_us, highest_us] = [model.use_lower_bounds(), *model].map(|model| {
            let round = model.predict_first_round(arm, &configuration.leader_order);
            compute_median(model.predict_latencies(arm, &round))
        });
        if model.conditions.latency_us > highest_us * 3 / 2 + OVERLOAD_US {
            Self::Overload
        } else if model.conditions.tail_latency_us > least_us + QUEUEING_US {
            Self::Moderate
        } else {
            Self::None
        }
    }
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Capacity {
    load: u64,
    work: u64,
    is_work_steady: bool,
    /// The work at which the links reach [`TARGET_PERMILLE`].
    link_limit: u64,
    /// The bound from overloads that neither the links nor the CPU showed.
    ceiling: u64,
    /// The load up to which every replica has the CPU time to verify every signature.
    verification_limit: u64,
    /// Under partial replication, each absent member adds to the share of all others.
    has_many_absent_members: bool,
    overload_count: u8,
    is_saturated: bool,
    /// Whether the latest reports show capacity to spare.
    has_headroom: bool,
    /// As last measured under full replication.
    are_hosts_noisy: bool,
    /// Of the epoch that is ending.
    mode: Replication,
}

/// Returns the share of a request's bytes that a replica receives on average, in permille.
pub fn compute_received_permille(
    mode: Replication,
    request_bytes: u64,
    replica_count: usize,
) -> u64 {
    let request_bytes = request_bytes.clamp(TRANSFER_BYTES, MAX_BYTES_PER_S);
    let received_bytes = match mode {
        Replication::Full => request_bytes,
        Replication::Partial => {
            let holder_count = get_fault_bound(replica_count) as u64 + 2;
            COMPACT_REQUEST_BYTES
                + (request_bytes - COMPACT_REQUEST_BYTES) * holder_count
                    / (replica_count as u64 - 1)
        }
        Replication::Coded => {
            SHARD_RECORD_BYTES
                + PATH_NODE_BYTES * u64::from(replica_count.next_power_of_two().ilog2())
                + (request_bytes - TRANSFER_BYTES) / get_data_shard_count(replica_count) as u64
        }
    };
    (1_000 * received_bytes / request_bytes).min(1_000)
}

impl Capacity {
    pub fn new() -> Self {
        Self {
            load: 0,
            work: 0,
            is_work_steady: false,
            link_limit: INITIAL_LIMIT,
            ceiling: MAX_BYTES_PER_S,
            verification_limit: MAX_BYTES_PER_S,
            has_many_absent_members: false,
            overload_count: 0,
            is_saturated: false,
            has_headroom: false,
            are_hosts_noisy: false,
            mode: Replication::Full,
        }
    }

    /// Takes the load and the work from the log.
    pub fn record_load(&mut self, input: &DecisionInput, configuration: &EpochConfiguration) {
        self.mode = configuration.replication;
        (self.is_work_steady, self.has_headroom) = (false, false);
        if input.duration_us < MIN_DURATION_US {
            return;
        }
        let compute_rate =
            |bytes: u64| (bytes.saturating_mul(SECOND) / input.duration_us).min(MAX_BYTES_PER_S);
        let request_bytes = input.request_bytes / input.request_count.max(1);
        let compute_saving = |mode, bytes| {
            let permille =
                compute_received_permille(mode, request_bytes, configuration.leader_order.len());
            compute_rate(bytes) * (1_000 - permille) / 1_000
        };
        let load = compute_rate(input.request_bytes);
        let work = load
            .saturating_sub(compute_saving(Replication::Partial, input.partial_request_bytes))
            .saturating_sub(compute_saving(Replication::Coded, input.coded_request_bytes));
        self.is_work_steady = 100 * work.abs_diff(self.work) < STEADY_PERCENT * work.min(self.work);
        (self.load, self.work) = (load, work);
    }

    /// Updates the limit from new reports.
    pub fn record_utilisation(&mut self, model: &Model, queueing: Queueing) {
        let conditions = model.conditions;
        if self.mode == Replication::Full {
            self.are_hosts_noisy = model.compute_host_jitter() >= NOISY_JITTER_US;
        }
        let absent_count = conditions.is_live.iter().filter(|&&is_live| !is_live).count();
        self.has_many_absent_members = 2 * absent_count > get_fault_bound(conditions.is_live.len());
        let are_links_saturated = conditions.egress_permille >= SATURATED_PERMILLE
            || conditions.egress_queue_us >= SATURATED_QUEUE_US;
        let is_work_high = self.work >= MIN_OVERLOAD_WORK;
        let is_cpu_saturated =
            self.load >= MIN_OVERLOAD_WORK && conditions.cpu_permille >= SATURATED_PERMILLE;
        self.is_saturated = are_links_saturated || is_cpu_saturated;

        // Votes cause a part of the utilisation, so proportional scaling gives a lower bound of
        // the limit from below the target, and an upper bound from above it.
        let permille = u64::from(conditions.egress_permille);
        let estimate =
            self.work * TARGET_PERMILLE / permille.max(TARGET_PERMILLE / MAX_EXTRAPOLATION_FACTOR);
        if self.is_work_steady {
            let max_permille =
                if queueing == Queueing::None { MAX_PERMILLE } else { TARGET_PERMILLE };
            self.link_limit = match permille <= max_permille {
                true => self.link_limit.max(estimate).max(self.work * 5 / 4),
                false => self.link_limit.min(estimate),
            };
        }

        let is_overloaded = is_cpu_saturated
            || (is_work_high && queueing == Queueing::Overload && !are_links_saturated);
        self.overload_count = if is_overloaded { self.overload_count.saturating_add(1) } else { 0 };
        // An overload can lower the load that the log shows.
        self.has_headroom = !is_overloaded && !self.is_saturated && permille <= RETURN_PERMILLE;
        let load = self.load;
        let raise_bound = |bound: &mut u64| {
            *bound = (*bound + *bound / RECOVERY_EPOCHS).min((load * 5 / 4).max(*bound));
        };
        if self.mode != Replication::Full {
            raise_bound(&mut self.link_limit);
            raise_bound(&mut self.ceiling);
        }
        // Packets take CPU time too, and partial replication has more of them than coded.
        if are_links_saturated || permille > TARGET_PERMILLE {
            self.verification_limit = MAX_BYTES_PER_S;
        }
        if self.mode == Replication::Partial {
            raise_bound(&mut self.verification_limit);
        } else if self.overload_count >= OVERLOAD_EPOCH_COUNT {
            // The threads that verify saturate before all cores do. A stall also idles the links.
            let are_links_idle =
                self.is_work_steady && !are_links_saturated && permille <= RETURN_PERMILLE;
            if conditions.cpu_permille >= CPU_PRESSURE_PERMILLE && are_links_idle {
                self.verification_limit = load * CEILING_PERCENT / 100;
            } else if self.mode == Replication::Full {
                self.ceiling = load * CEILING_PERCENT / 100;
            }
        }
    }

    /// Returns the highest load for full replication.
    pub fn get_limit(&self) -> u64 {
        let limit = self.link_limit.min(self.ceiling).min(self.verification_limit);
        if self.are_hosts_noisy { limit.min(NOISY_LIMIT) } else { limit }
    }

    /// Returns the mode of the next epoch.
    pub fn choose_mode(&self) -> Replication {
        let is_far_below = |limit| 100 * self.load <= RETURN_PERCENT * limit;
        let is_full = match self.mode {
            Replication::Full => self.load <= self.get_limit(),
            _ => self.has_headroom && is_far_below(self.get_limit()),
        };
        let can_verify_all = match self.mode {
            Replication::Partial if self.verification_limit < MAX_BYTES_PER_S => {
                self.overload_count == 0 && is_far_below(self.verification_limit)
            }
            _ => self.load <= self.verification_limit,
        };
        match (is_full, can_verify_all || self.has_many_absent_members) {
            (true, _) => Replication::Full,
            (false, true) => Replication::Coded,
            (false, false) => Replication::Partial,
        }
    }

    /// Returns the reason for the mode of `next`, if it differs from the running one.
    pub fn explain_change(&self, next: Arm) -> Option<Reason> {
        (next.replication != self.mode).then_some(Reason::ReplicationChanged {
            replication: next.replication,
            load: self.load,
            full_load_limit: self.get_limit(),
        })
    }

    /// Returns whether the load saturated the links or the CPU in the latest reports.
    pub fn is_saturated(&self) -> bool {
        self.is_saturated
    }
}
