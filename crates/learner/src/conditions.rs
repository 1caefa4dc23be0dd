//! What a quorum of reports establishes about the cluster.

use wulan_types::{
    AgreedConditions, DecisionInput, ReplicaId, Report, SECOND, get_fault_bound, get_quorum,
};

use crate::links::Links;
use crate::reports::{MAX_DELAY_US, ReportTable};
use crate::statistics::{compute_median, select_rank};

/// A lane without a batch for less time than this may just be idle.
const MIN_SILENCE_US: u64 = SECOND / 3;
/// The least gain for a switch, with all reports.
const MARGIN_PERCENT: i64 = 5;
/// The margin grows by this much as the share of missing reports goes from none to all.
const MISSING_REPORTS_MARGIN_PERCENT: i64 = 30;
/// Gains below this are noise, whatever their share.
const MIN_MARGIN_US: i64 = 1_000;
const SATURATED_PERMILLE: u32 = 850;
const SATURATED_QUEUE_US: u32 = 15_000;
/// A lower rate explains no busy CPU on any supported machine.
const MIN_SATURATING_REQUESTS_PER_S: u32 = 10_000;

pub(crate) struct Conditions {
    pub report_count: usize,
    pub links: Links,
    /// Each member's round trip to a quorum, by the upper bounds.
    pub quorum_round_trips_us: Vec<u32>,
    /// The median of `quorum_round_trips_us`.
    pub round_trip_us: u32,
    /// The same by the lower bounds. The true value lies between the two.
    pub least_round_trip_us: u32,
    /// Whether each member is much farther from a quorum than some correct member is. Lower bounds
    /// decide, so that faulty members cannot make a correct member look remote.
    pub is_remote: Vec<bool>,
    pub loss_ppm: u32,
    pub cpu_permille: u32,
    pub egress_permille: u32,
    pub egress_queue_us: u32,
    pub sync_us: u32,
    /// The median of the reported median latencies.
    pub latency_us: u32,
    pub tail_latency_us: u32,
    /// The median of [`compute_wait`].
    pub wait_us: u32,
    /// From the log, not from reports.
    pub requests_per_s: u32,
    /// Whether each member has executed batches and reaches a quorum.
    pub is_live: Vec<bool>,
    /// Lanes that f + 1 members had to fetch regularly.
    pub fetched_lanes: Vec<ReplicaId>,
}

/// Returns the median of one field over all reports.
pub(crate) fn compute_field_median(table: &ReportTable, get_field: impl Fn(&Report) -> u32) -> u32 {
    compute_median(table.iterate_reports().map(|(_, report)| get_field(report)))
}

/// Returns a reporter's reward: its tail latency, or the time that its backlog needs to drain if
/// that is longer. The backlog shows an overload before the late receipts do.
pub(crate) fn compute_wait(report: &Report, requests_per_s: u32) -> u32 {
    let backlog_us =
        u64::from(report.backlog_request_count) * SECOND / u64::from(requests_per_s.max(1_000));
    backlog_us.clamp(report.tail_latency_us.into(), MAX_DELAY_US.into()) as u32
}

impl Conditions {
    /// Returns `None` unless a quorum has reported its links.
    pub fn from_reports(table: &ReportTable, input: &DecisionInput) -> Option<Self> {
        let replica_count = table.reports.len();
        let quorum = get_quorum(replica_count);
        let report_count =
            table.iterate_reports().filter(|(_, report)| !report.round_trip_us.is_empty()).count();
        if report_count < quorum {
            return None;
        }
        let links = Links::from_reports(table);
        let [least_round_trips_us, quorum_round_trips_us] =
            [&links.lower, &links.upper].map(|delays| {
                Vec::from_iter(
                    (0..replica_count).map(|member| delays.compute_quorum_round_trip(member)),
                )
            });
        let is_short_epoch = input.duration_us < MIN_SILENCE_US;
        let is_live = (0..replica_count)
            .map(|member| {
                (is_short_epoch || input.lane_batch_counts.get(member) != Some(&0))
                    && least_round_trips_us[member] < MAX_DELAY_US / 2
            })
            .collect();
        let round_trip_us = compute_median(quorum_round_trips_us.iter().copied());
        if round_trip_us >= MAX_DELAY_US / 2 {
            return None;
        }
        let central_us = select_rank(&mut least_round_trips_us.clone(), quorum);
        let is_remote = least_round_trips_us
            .iter()
            .map(|&round_trip| round_trip > central_us * 5 / 4 + 5_000)
            .collect();
        let is_fetched = |report: &Report, lane: usize| {
            let batch_count = input.lane_batch_counts.get(lane).copied().unwrap_or(0);
            let fetch_count = report.lane_fetch_counts.get(lane).copied().unwrap_or(0);
            u32::from(fetch_count) > (batch_count / 4).max(2)
        };
        let has_witnesses = |is_witness: &dyn Fn(&Report) -> bool| {
            table.iterate_reports().filter(|(_, report)| is_witness(report)).count()
                > get_fault_bound(replica_count)
        };
        let requests_per_s = input.request_count.saturating_mul(SECOND) / input.duration_us.max(1);
        let requests_per_s = requests_per_s.try_into().unwrap_or(u32::MAX);
        Some(Self {
            report_count,
            links,
            is_remote,
            quorum_round_trips_us,
            round_trip_us,
            least_round_trip_us: compute_median(least_round_trips_us),
            loss_ppm: compute_field_median(table, |report| {
                select_rank(&mut report.loss_ppm.clone(), quorum)
            }),
            cpu_permille: compute_field_median(table, |report| report.cpu_permille.into()),
            egress_permille: compute_field_median(table, |report| report.egress_permille.into()),
            egress_queue_us: compute_field_median(table, |report| report.egress_queue_us),
            sync_us: compute_field_median(table, |report| report.sync_us),
            latency_us: compute_field_median(table, |report| report.median_latency_us),
            tail_latency_us: compute_field_median(table, |report| report.tail_latency_us),
            wait_us: compute_field_median(table, |report| compute_wait(report, requests_per_s)),
            requests_per_s,
            is_live,
            fetched_lanes: (0..replica_count)
                .filter(|&lane| has_witnesses(&|report| is_fetched(report, lane)))
                .map(|lane| lane as ReplicaId)
                .collect(),
        })
    }

    /// Returns the utilisation of the links. With a standing queue they are full, whatever they measure.
    pub fn get_link_permille(&self) -> u32 {
        if self.egress_queue_us >= SATURATED_QUEUE_US { 1_000 } else { self.egress_permille }
    }

    /// Returns whether the load has saturated the links or the CPU.
    pub fn is_saturated(&self) -> bool {
        self.get_link_permille() >= SATURATED_PERMILLE
            || (self.cpu_permille >= SATURATED_PERMILLE
                && self.requests_per_s >= MIN_SATURATING_REQUESTS_PER_S)
    }

    /// Returns the gain that justifies leaving a choice with an estimated latency of `estimate_us`.
    pub fn compute_margin(&self, estimate_us: i64) -> i64 {
        let replica_count = self.is_live.len() as i64;
        let missing_count = replica_count - self.report_count as i64;
        let percent =
            MARGIN_PERCENT + MISSING_REPORTS_MARGIN_PERCENT * missing_count / replica_count;
        // The reported latency shows how much the estimate misses.
        let latency_us = i64::from(self.tail_latency_us).clamp(estimate_us, 3 * estimate_us);
        (latency_us * percent / 100).max(MIN_MARGIN_US)
    }

    pub fn export_summary(&self, host_jitter_us: u32) -> AgreedConditions {
        AgreedConditions {
            requests_per_s: self.requests_per_s,
            round_trip_us: self.round_trip_us,
            cpu_permille: self.cpu_permille,
            egress_permille: self.egress_permille,
            egress_queue_us: self.egress_queue_us,
            tail_latency_us: self.tail_latency_us,
            host_jitter_us,
        }
    }
}
