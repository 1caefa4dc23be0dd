//! Predicts the utilisation of the links and the CPU under each replication mode, and its queueing.
//!
//! The log gives the work: the bytes that a replica must receive each second. The reports give the
//! utilisation that this work caused. Utilisation is taken to be linear in the work.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{
    DecisionInput, Epoch, EpochConfiguration, Micros, Replication, Report, SECOND, get_fault_bound,
    get_quorum,
};

use crate::reports::ReportTable;
use crate::statistics::compute_median;

/// The size of a transfer in a compact batch.
const COMPACT_REQUEST_BYTES: u64 = 101;
/// The queueing delay at half utilisation.
const QUEUE_UNIT_US: u64 = 15_000;
/// From this utilisation on, a resource is saturated.
const SATURATED_PERMILLE: u64 = 900;
/// Links with this standing queue are saturated, whatever utilisation they report.
const SATURATED_QUEUE_US: u64 = 15_000;
/// A surge is a load of this multiple of the measured one, over at least this much ledger time.
const SURGE_PERCENT: u64 = 150;
const MIN_SURGE_DURATION_US: Micros = 150_000;
/// Below this predicted utilisation, a surge can wait for the next regular decision.
const MIN_SURGE_PERMILLE: u64 = 400;
/// From this work on, full replication is not assumed to carry a load far above the measured one.
const MAX_UNMEASURED_WORK: u64 = 25_000_000;
/// No supported machine needs more CPU for its work, so any further use is that of other tenants.
const MIN_WORK_PER_CPU_PERMILLE: u64 = 20_000;
/// A mode is also judged at this multiple of the load, since a burst outruns any switch.
const BURST_FACTOR: u64 = 2;
/// With fewer requests in an epoch, their rate is too noisy to show a surge.
const MIN_SURGE_REQUEST_COUNT: u64 = 400;
/// A measurement is extrapolated to at most this multiple of its work.
pub(crate) const MAX_WORK_PERCENT: u64 = 400;
/// Keeps every product below within `u64`.
const MAX_BYTES_PER_S: u64 = 1 << 40;

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
struct Resource {
    permille: u64,
    /// The utilisation without any work, such as that of votes and of other tenants.
    idle_permille: u64,
    /// An earlier measurement of the work and its utilisation.
    reference: Option<(u64, u64)>,
}

impl Resource {
    /// Two measurements at sufficiently different work give `idle_permille`.
    fn record_utilisation(&mut self, work: u64, permille: u64) {
        self.permille = permille;
        if permille >= SATURATED_PERMILLE {
            return;
        }
        let point = (work, permille);
        let reference = *self.reference.get_or_insert(point);
        let ((low_work, low_permille), (high_work, high_permille)) =
            (point.min(reference), point.max(reference));
        if high_work * 10 > low_work * 13 {
            let increase = high_permille.saturating_sub(low_permille);
            // A much higher utilisation at less work means that the capacity has changed.
            self.idle_permille = match low_permille > high_permille + 100 {
                true => 0,
                false => low_permille.saturating_sub(increase * low_work / (high_work - low_work)),
            };
        } else if high_work * 10 > low_work * 11 {
            return;
        }
        self.reference = Some(point);
    }

    /// Returns the utilisation at `work_percent` of the measured work.
    fn predict_utilisation(&self, work_percent: u64) -> u64 {
        let idle_permille = self.idle_permille.min(self.permille);
        idle_permille + (self.permille - idle_permille) * work_percent / 100
    }
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Capacity {
    links: Resource,
    cpu: Resource,
    has_link_queue: bool,
    /// The running mode, and the first epoch of its run.
    term: (Replication, Epoch),
    /// By mode: the bytes that a replica receives each second.
    works: [u64; 2],
    /// The work that caused the reported utilisation.
    measured_work: u64,
}

/// Returns the delay of an M/M/1 queue, continued linearly from saturation on.
fn compute_queue_delay(permille: u64) -> u64 {
    QUEUE_UNIT_US * permille / (1_000 - permille.min(SATURATED_PERMILLE))
        + QUEUE_UNIT_US * permille.saturating_sub(SATURATED_PERMILLE) / 10
}

/// Returns the bytes that a replica receives under each mode, in permille of the requests' size.
fn compute_shares(input: &DecisionInput, replica_count: usize) -> [u64; 2] {
    let holder_permille =
        (1_000 * (get_fault_bound(replica_count) + 2) / (replica_count - 1)) as u64;
    let request_bytes = input.request_bytes / input.request_count.max(1);
    let compact_permille = (1_000 - holder_permille) * COMPACT_REQUEST_BYTES
        / request_bytes.max(COMPACT_REQUEST_BYTES);
    [1_000, holder_permille + compact_permille]
}

fn compute_bytes_per_s(input: &DecisionInput, duration_us: Micros) -> u64 {
    (input.request_bytes.saturating_mul(SECOND) / duration_us.max(1)).min(MAX_BYTES_PER_S)
}

impl Capacity {
    pub fn new() -> Self {
        Self {
            links: Resource::default(),
            // The CPU has other users, so only a measured slope attributes any of it to the load.
            cpu: Resource { idle_permille: 1_000, ..Resource::default() },
            measured_work: 0,
            has_link_queue: false,
            term: (Replication::Full, 0),
            works: [0; 2],
        }
    }

    /// Takes the load from `input`, and the utilisation from `table` if it `has_new_reports`.
    pub fn record_epoch(
        &mut self,
        configuration: &EpochConfiguration,
        input: &DecisionInput,
        table: &ReportTable,
        has_new_reports: bool,
    ) {
        let (mode, replica_count) = (configuration.replication, table.reports.len());
        if mode != self.term.0 {
            self.term = (mode, configuration.epoch);
        }
        // The rate of an epoch that an alarm has cut shorter is that of a backlog.
        if input.duration_us < MIN_SURGE_DURATION_US.min(configuration.max_duration_us) {
            return;
        }
        let bytes_per_s = compute_bytes_per_s(input, input.duration_us);
        self.works = compute_shares(input, replica_count).map(|share| bytes_per_s * share / 1_000);
        let reports: Vec<_> =
            table.iterate_reports().filter(|(_, report)| report.epoch >= self.term.1).collect();
        if has_new_reports && reports.len() >= get_quorum(replica_count) {
            let get_median = |get_field: fn(&Report) -> u32| {
                u64::from(compute_median(reports.iter().map(|(_, report)| get_field(report))))
            };
            let work = self.get_work(mode);
            self.measured_work = work;
            self.has_link_queue = get_median(|report| report.egress_queue_us) >= SATURATED_QUEUE_US;
            // The members that the queue holds back send less than their links could carry.
            let link_permille = match self.has_link_queue {
                true => 1_000,
                false => get_median(|report| report.egress_permille.into()),
            };
            self.links.record_utilisation(work, link_permille);
            self.cpu.record_utilisation(work, get_median(|report| report.cpu_permille.into()));
            let unexplained_permille =
                self.cpu.permille.saturating_sub(work / MIN_WORK_PER_CPU_PERMILLE);
            self.cpu.idle_permille = self.cpu.idle_permille.max(unexplained_permille);
        }
    }

    fn compute_work_percent(&self, work: u64) -> u64 {
        (100 * work / self.measured_work.max(1)).min(MAX_WORK_PERCENT)
    }

    fn is_unmeasured(&self, work: u64) -> bool {
        work >= MAX_UNMEASURED_WORK && self.compute_work_percent(work) == MAX_WORK_PERCENT
    }

    /// Returns whether the requests of `input`, ordered in `duration_us`, are a surge that could
    /// saturate a resource under full replication.
    pub fn is_surge(&self, input: &DecisionInput, duration_us: Micros) -> bool {
        let bytes_per_s = compute_bytes_per_s(input, duration_us);
        let work_percent = self.compute_work_percent(bytes_per_s);
        let is_loaded = |resource: &Resource| {
            resource.predict_utilisation(work_percent)
                >= MIN_SURGE_PERMILLE.max(resource.permille + 50)
        };
        duration_us >= MIN_SURGE_DURATION_US
            && input.request_count >= MIN_SURGE_REQUEST_COUNT
            && 100 * bytes_per_s >= SURGE_PERCENT * self.get_work(Replication::Full)
            && (self.is_unmeasured(bytes_per_s) || is_loaded(&self.links) || is_loaded(&self.cpu))
    }

    /// Returns the bytes that a replica would receive each second under `mode`.
    pub fn get_work(&self, mode: Replication) -> u64 {
        self.works[mode as usize]
    }

    /// Returns whether the load saturated the links or the CPU in the latest measurement.
    pub fn is_saturated(&self) -> bool {
        let is_saturated = |resource: &Resource| {
            resource.permille >= SATURATED_PERMILLE && resource.idle_permille < SATURATED_PERMILLE
        };
        self.has_link_queue || is_saturated(&self.links) || is_saturated(&self.cpu)
    }

    /// Returns the queueing delay at `load_factor` times the load.
    fn predict_delay(&self, mode: Replication, load_factor: u64) -> u64 {
        let work_percent = load_factor * self.compute_work_percent(self.get_work(mode));
        // Several cores share the CPU's queue, so it stays short for longer.
        let cpu_permille = self.cpu.predict_utilisation(work_percent).pow(2) / 1_000;
        let link_permille = self.links.predict_utilisation(work_percent);
        compute_queue_delay(link_permille.min(10_000))
            + compute_queue_delay(cpu_permille.min(10_000))
    }

    /// Returns the queueing delay that the load would cause under each mode.
    pub fn predict_queue_delays(&self) -> [u32; 2] {
        Replication::ALL
            .map(|mode| (self.predict_delay(mode, 1) - self.predict_delay(mode, 0)) as u32)
    }

    /// Returns how much more delay a burst would add under `mode` than under partial replication.
    pub fn predict_burst_risk(&self, mode: Replication) -> u64 {
        if mode == Replication::Full && self.is_unmeasured(self.get_work(mode)) {
            return SECOND;
        }
        let predict_increase =
            |mode| self.predict_delay(mode, BURST_FACTOR) - self.predict_delay(mode, 1);
        predict_increase(mode).saturating_sub(predict_increase(Replication::Partial))
    }
}
