//! Chooses the replication mode, by the delay that the load adds under each.

mod resources;
mod work;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{DecisionInput, Epoch, EpochConfiguration, Micros, Reason, Replication, SECOND};

use crate::replay::Replay;
use crate::statistics::compute_median;
use resources::{CpuCost, Limit, LinkCost, Sample};
use work::Work;
pub use work::compute_received_permille;

/// What coded replication must gain over full replication, which withstands more faults. It recovers
/// from a late batch in a round trip, so a share of that counts if it is more.
const MIN_MODE_PENALTY_US: u32 = 2_000;
const MODE_PENALTY_PERCENT: u32 = 4;
/// On shared hosts, receiving this many bytes a second adds their jitter once more.
const JITTER_WORK: u64 = 20_000_000;
/// An earlier mode resumes only if it is still the best at this share of the load.
const RETURN_PERCENT: u64 = 120;
/// Reports lag the log, so they match it only if the work changed by less than this.
const STEADY_PERCENT: u64 = 30;
/// The rate of a shorter epoch is too noisy.
const MIN_DURATION_US: Micros = 100_000;
/// Keeps every product within `u64`.
const MAX_LOAD: u64 = 1 << 34;
/// A lowered limit recovers by one permille in this many epochs.
const DECAY_EPOCHS: Epoch = 8;
/// Full replication is tried again after this many epochs without an overload of the CPU.
const CPU_OVERLOAD_EPOCHS: Epoch = 256;
/// A wait this far above the prediction and a quarter shows queueing, and twice as far an overload.
const QUEUEING_US: u32 = 20_000;

/// What the terminals' wait shows about the running mode.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Queueing {
    Unknown,
    None,
    Overload { wait_us: u32 },
}

impl Queueing {
    /// False claims about links can neither feign an overload nor hide queueing.
    pub fn from_reward(replay: &Replay, configuration: &EpochConfiguration) -> Self {
        let wait_us = replay.conditions.wait_us;
        let [least_us, highest_us] = [replay.use_lower_bounds(), *replay]
            .map(|replay| compute_median(replay.replay_configuration(configuration)));
        if wait_us > highest_us * 3 / 2 + 2 * QUEUEING_US {
            Self::Overload { wait_us }
        } else if replay.conditions.tail_latency_us > 0 && wait_us < least_us * 5 / 4 + QUEUEING_US
        {
            Self::None
        } else {
            Self::Unknown
        }
    }
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Capacity {
    replica_count: u16,
    load: u64,
    request_bytes: u64,
    work: Work,
    is_work_steady: bool,
    link_cost: LinkCost,
    cpu_cost: CpuCost,
    link_limit: Limit,
    cpu_limit: Limit,
    /// The latest load that has overloaded the CPU, and its epoch. Coding saves packets, and so
    /// CPU time, but too little for one curve of the costs to tell the modes apart.
    cpu_overload: Option<(u64, Epoch)>,
    queueing: Queueing,
    mode_penalty_us: u32,
    /// A moving average, which rises faster than it falls.
    pub host_jitter_us: u32,
}

impl Capacity {
    pub fn new(replica_count: usize) -> Self {
        Self {
            replica_count: replica_count as u16,
            load: 0,
            request_bytes: 1_024,
            work: Work::default(),
            is_work_steady: false,
            link_cost: LinkCost::new(),
            cpu_cost: CpuCost::new(),
            link_limit: Limit::LINKS,
            cpu_limit: Limit::CPU,
            cpu_overload: None,
            queueing: Queueing::Unknown,
            mode_penalty_us: MIN_MODE_PENALTY_US,
            host_jitter_us: 0,
        }
    }

    fn compute_work(&self, mode: Replication, load: u64) -> Work {
        Work::new(load, mode, self.request_bytes, self.replica_count.into())
    }

    /// Takes the load and the work from the log.
    pub fn record_load(&mut self, input: &DecisionInput) {
        if input.epoch.is_multiple_of(DECAY_EPOCHS) {
            self.link_limit.decay_to_prior();
            self.cpu_limit.decay_to_prior();
        }
        self.cpu_overload.take_if(|(_, epoch)| input.epoch >= *epoch + CPU_OVERLOAD_EPOCHS);
        self.is_work_steady = false;
        if input.duration_us < MIN_DURATION_US {
            return;
        }
        self.request_bytes =
            input.request_bytes.checked_div(input.request_count).unwrap_or(self.request_bytes);
        let [load, coded_load] = [input.request_bytes, input.coded_request_bytes]
            .map(|bytes| (bytes.saturating_mul(SECOND) / input.duration_us).min(MAX_LOAD));
        let mode_loads = [load.saturating_sub(coded_load), coded_load];
        let previous = std::mem::take(&mut self.work);
        for (mode, mode_load) in Replication::ALL.into_iter().zip(mode_loads) {
            let Work { links, cpu } = self.compute_work(mode, mode_load);
            self.work = Work { links: self.work.links + links, cpu: self.work.cpu + cpu };
        }
        let is_close = |old: u64, new| 100 * old.abs_diff(new) <= STEADY_PERCENT * old.min(new);
        self.is_work_steady =
            is_close(previous.links, self.work.links) && is_close(previous.cpu, self.work.cpu);
        // An overloaded cluster orders less than it is offered.
        let is_overloaded = matches!(self.queueing, Queueing::Overload { .. });
        self.load = if is_overloaded { load.max(self.load * 7 / 8) } else { load };
    }

    /// Learns the costs from new reports, and the limits from `queueing`.
    pub fn record_reports(&mut self, replay: &Replay, queueing: Queueing, epoch: Epoch) {
        let conditions = replay.conditions;
        self.mode_penalty_us =
            MIN_MODE_PENALTY_US.max(conditions.least_round_trip_us * MODE_PENALTY_PERCENT / 100);
        let jitter_us = replay.compute_host_jitter();
        self.host_jitter_us = match self.host_jitter_us {
            0 => jitter_us,
            mean_us if jitter_us < mean_us => (7 * mean_us + jitter_us) / 8,
            mean_us => (3 * mean_us + jitter_us.min(4 * mean_us + 4_000)) / 4,
        };
        let (link_permille, cpu_permille) =
            (conditions.get_link_permille().into(), conditions.cpu_permille.into());
        let previous = std::mem::replace(&mut self.queueing, queueing);
        if !self.is_work_steady {
            // Lanes on full links fall back to coding, which itself changes the work. It was at
            // most that of full replication, so this is a lower bound of the cost.
            let work = self.compute_work(Replication::Full, self.load).links;
            if link_permille >= 1_000
                && self.link_cost.predict_permille(work) < link_permille
                && work > 0
            {
                self.link_cost.record_sample(Sample { work, permille: link_permille }, self.load);
            }
            return;
        }
        self.cpu_cost.record_sample(Sample { work: self.work.cpu, permille: cpu_permille }, epoch);
        if self.work.links > 0 {
            self.link_cost.record_sample(
                Sample { work: self.work.links, permille: link_permille },
                self.load,
            );
        }
        match (previous, queueing) {
            (Queueing::None, Queueing::None) => {
                self.link_limit.record_headroom(link_permille);
                self.cpu_limit.record_headroom(cpu_permille);
            }
            // A backlog that drains is left over from earlier trouble.
            (Queueing::Overload { wait_us: previous_us }, Queueing::Overload { wait_us })
                if wait_us >= previous_us - previous_us / 16 =>
            {
                self.record_overload(link_permille, cpu_permille);
            }
            _ => {}
        }
        if matches!(queueing, Queueing::Overload { .. }) && cpu_permille > self.cpu_limit.permille {
            self.cpu_overload = Some((self.load, epoch));
        }
    }

    /// Charges the resource that the load has brought nearer to its limit.
    fn record_overload(&mut self, link_permille: u64, cpu_permille: u64) {
        let idle_permille = self.cpu_cost.predict_permille(0);
        let resources = [
            (&mut self.link_limit, link_permille, 0),
            (&mut self.cpu_limit, cpu_permille, idle_permille),
        ];
        let bottleneck = (resources.into_iter())
            .filter(|(limit, permille, _)| limit.can_explain_overload(*permille))
            .max_by_key(|(limit, permille, idle_permille)| {
                1_000 * (permille - idle_permille)
                    / limit.permille.saturating_sub(*idle_permille).max(1)
            });
        if let Some((limit, permille, _)) = bottleneck {
            limit.record_overload(permille);
        }
    }

    fn predict_link_delay(&self, work: Work) -> u64 {
        let link_permille = self.link_cost.predict_permille(work.links);
        // Below the limit, the links are a queue whose service time varies with the hosts' jitter.
        let busy_permille = (900 * link_permille / self.link_limit.permille).min(900);
        let service_us = 3_000 + 6 * u64::from(self.host_jitter_us);
        service_us * busy_permille.pow(2) / (1_000 * (1_000 - busy_permille))
            + self.link_limit.predict_backlog_delay(link_permille)
    }

    fn predict_delay(&self, mode: Replication, load: u64) -> u64 {
        let work = self.compute_work(mode, load);
        self.predict_link_delay(work)
            + self.cpu_limit.predict_backlog_delay(self.cpu_cost.predict_permille(work.cpu))
            + u64::from(self.host_jitter_us) * work.links / JITTER_WORK
            + u64::from(self.mode_penalty_us) * u64::from(mode != Replication::Full)
    }

    /// Returns the bytes of requests that a replica has sent in a second, on average.
    pub fn get_link_work(&self) -> u64 {
        self.work.links
    }

    /// Returns the delay in the links' queues under `mode`, at the present load.
    pub fn predict_link_queueing(&self, mode: Replication) -> u64 {
        self.predict_link_delay(self.compute_work(mode, self.load))
    }

    fn is_coding_faster(&self, load: u64) -> bool {
        self.cpu_overload.is_some_and(|(limit, _)| load >= limit * 9 / 10)
            || self.predict_delay(Replication::Coded, load)
                < self.predict_delay(Replication::Full, load)
    }

    pub fn choose_mode(&self, running: Replication) -> Replication {
        let keeps_coding =
            running != Replication::Full && self.is_coding_faster(self.load * RETURN_PERCENT / 100);
        if keeps_coding || self.is_coding_faster(self.load) {
            Replication::Coded
        } else {
            Replication::Full
        }
    }

    /// Returns the load, in steps of 3%, from which coded replication is faster than full replication.
    pub fn find_full_load_limit(&self) -> u64 {
        let loads = std::iter::successors(Some(100_000), |load| Some(load + load / 32));
        loads
            .take_while(|&load| load < MAX_LOAD)
            .find(|&load| self.is_coding_faster(load))
            .unwrap_or(MAX_LOAD)
    }

    /// Sets the load at which lanes leave the mode of `next` by themselves, since a decision would
    /// be too late for a step. Returns the reason for that mode, if it is not `previous_mode`.
    pub fn publish_limits(
        &self,
        next: &mut EpochConfiguration,
        previous_mode: Replication,
        request_weight: u64,
    ) -> Option<Reason> {
        let (replication, full_load_limit) = (next.replication, self.find_full_load_limit());
        next.full_load_limit =
            (replication == Replication::Full).then_some(full_load_limit / request_weight);
        let load = self.load;
        (replication != previous_mode).then_some(Reason::ReplicationChanged {
            replication,
            load,
            full_load_limit,
        })
    }
}
