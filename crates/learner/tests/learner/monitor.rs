use std::collections::BTreeSet;

use wulan_learner::{EpochProgress, Monitor, MonitorOutput};
use wulan_types::*;

use crate::fixture::*;

const NOBODY: [ReplicaId; 0] = [];
/// The mempool's value at a round trip of 20 ms.
const WITHHOLDING_ALLOWANCE_US: Micros = 155 * MILLISECOND;
const STEP_US: Micros = 5 * MILLISECOND;

/// One replica's monitor, fed a proposal every 5 ms.
struct Watch {
    monitor: Monitor,
    configuration: EpochConfiguration,
    started_at: Micros,
    now: Micros,
    round_trip_us: Micros,
    /// The links to this many members have 100 ms more.
    distant_count: usize,
    cpu_permille: u16,
    outputs: Vec<(Micros, MonitorOutput)>,
}

impl Watch {
    fn new(protocol: ProtocolKind) -> Self {
        let mut fixture =
            Fixture::new(Policy::Fixed(protocol), Network::Uniform { round_trip_ms: 20 });
        Self {
            monitor: Monitor::new(30, REPLICA_COUNT),
            configuration: fixture.run_epochs(1).remove(0),
            started_at: 0,
            now: 0,
            round_trip_us: 20 * MILLISECOND,
            distant_count: 0,
            cpu_permille: 300,
            outputs: Vec::new(),
        }
    }

    fn run_step(&mut self, leader: ReplicaId, get_lane_delay_ms: &dyn Fn(ReplicaId) -> Micros) {
        self.now += STEP_US;
        let link = LinkMeasurement {
            is_connected: true,
            round_trip_us: self.round_trip_us,
            ..Default::default()
        };
        let (mut links, cpu_permille) = (vec![link; REPLICA_COUNT], self.cpu_permille);
        links[..self.distant_count].iter_mut().for_each(|link| link.round_trip_us += 100_000);
        self.monitor.set_environment(&Environment {
            links,
            cpu_permille,
            ..Environment::default()
        });
        let epoch = self.configuration.epoch;
        self.record_observation(Observation::Proposal { epoch, slot: 1, leader });
        let lanes = 0..REPLICA_COUNT as ReplicaId;
        let mut waits: Vec<_> = lanes.map(|lane| get_lane_delay_ms(lane) * MILLISECOND).collect();
        waits.sort_by_key(|&wait| std::cmp::Reverse(wait));
        let is_stable = self.configuration.protocol.get_leadership() == Leadership::Stable;
        self.record_observation(Observation::ProposalTiming(ProposalTiming {
            leader: if is_stable { leader } else { NO_LEADER },
            proposed_at: self.now,
            longest_wait_us: waits[0],
            unexplained_wait_us: waits[10].max(waits[0].saturating_sub(WITHHOLDING_ALLOWANCE_US)),
        }));
        let progress = EpochProgress {
            configuration: &self.configuration,
            started_at: self.started_at,
            executed_slot: 0,
            leader,
            backlog_request_count: 0,
        };
        let outputs = self.monitor.poll(self.now, &progress);
        self.outputs.extend(outputs.into_iter().map(|output| (self.now, output)));
    }

    fn record_observation(&mut self, observation: Observation) {
        self.monitor.record_observation(self.now, observation);
    }

    fn run_for(&mut self, duration_ms: Micros, get_lane_delay_ms: impl Fn(ReplicaId) -> Micros) {
        (0..duration_ms * MILLISECOND / STEP_US).for_each(|_| self.run_step(0, &get_lane_delay_ms));
    }

    fn start_epoch(&mut self) {
        (self.configuration.epoch, self.started_at) = (self.configuration.epoch + 1, self.now);
    }

    fn list_accused(&self) -> Vec<ReplicaId> {
        let accused = self.outputs.iter().filter_map(|(_, output)| match output {
            MonitorOutput::Complaint { leader, .. } => Some(*leader),
            _ => None,
        });
        accused.collect()
    }

    fn list_reports(&self) -> Vec<(Micros, &Report)> {
        let reports = self.outputs.iter().filter_map(|(time, output)| match output {
            MonitorOutput::Report(report) => Some((*time, report)),
            _ => None,
        });
        reports.collect()
    }
}

#[test]
fn slow_leader_causes_one_complaint_for_each_epoch() {
    let mut watch = Watch::new(ProtocolKind::Pbft);
    watch.run_for(1_000, |_| 15);
    assert_eq!(watch.list_accused(), NOBODY);
    watch.run_for(350, |_| 80);
    assert_eq!(watch.list_accused(), [0]);
    watch.run_for(1_000, |_| 80);
    watch.start_epoch();
    watch.run_for(350, |_| 80);
    assert_eq!(watch.list_accused(), [0, 0]);
}

#[test]
fn one_lane_must_be_later_than_a_fetch_explains() {
    let mut watch = Watch::new(ProtocolKind::Pbft);
    watch.run_for(2_000, |lane| if lane < 10 { 80 } else { 0 });
    assert_eq!(watch.list_accused(), NOBODY);
    watch.run_for(350, |lane| if lane == 4 { 210 } else { 0 });
    assert_eq!(watch.list_accused(), [0]);
}

#[test]
fn delay_that_a_lane_could_explain_is_reported_without_a_complaint() {
    for (delay_ms, expected) in [(25, None), (40, Some(0))] {
        let mut watch = Watch::new(ProtocolKind::Pbft);
        watch.run_for(500, |lane| if lane == 4 { delay_ms } else { 0 });
        assert_eq!(watch.list_reports()[0].1.leader_delay.map(|delay| delay.leader), expected);
        assert_eq!(watch.list_accused(), NOBODY);
    }
}

#[test]
fn reported_excess_is_clipped_unless_the_leader_has_exceeded_the_limit() {
    for (late_lane_count, expected) in [(10, false), (11, true)] {
        let mut watch = Watch::new(ProtocolKind::Pbft);
        watch.run_for(1_000, |lane| if lane < late_lane_count { 150 } else { 0 });
        watch.start_epoch();
        watch.run_for(500, |_| 40);
        let excess_us = watch.list_reports()[1].1.leader_delay.unwrap().excess_us;
        assert_eq!(excess_us > 50 * MILLISECOND, expected, "excess_us is {excess_us}");
    }
}

#[test]
fn short_epochs_and_terms_hide_no_delay() {
    let mut watch = Watch::new(ProtocolKind::Pbft);
    for _ in 0..8 {
        watch.run_for(100, |_| 80);
        watch.start_epoch();
        (0..20).for_each(|_| watch.run_step(1, &|_| 0));
    }
    assert_eq!(watch.list_accused(), [0]);
}

#[test]
fn leader_of_repeated_fallbacks_is_reported_without_a_complaint() {
    let mut watch = Watch::new(ProtocolKind::Pbft);
    for _ in 0..4 {
        watch.run_step(NO_LEADER, &|_| 0);
        watch.now += 200 * MILLISECOND;
        watch.run_step(0, &|_| 200);
        watch.start_epoch();
    }
    assert!(watch.list_reports().iter().any(|(_, report)| report.leader_delay.is_some()));
    assert_eq!(watch.list_accused(), NOBODY);
}

#[test]
fn stalls_that_withheld_shards_end_in_a_view_change_cause_no_complaint() {
    let mut watch = Watch::new(ProtocolKind::Pbft);
    for lane in 1..=10 {
        watch.now += 500 * MILLISECOND;
        watch.record_observation(Observation::WithheldTip { epoch: 1, lane });
        watch.run_step(0, &|_| 500);
    }
    assert_eq!(watch.list_accused(), NOBODY);
}

#[test]
fn lost_view_draws_a_complaint_only_if_the_leader_is_at_fault() {
    let mut watch = Watch::new(ProtocolKind::Pbft);
    for (replaced_leader, is_leader_at_fault) in [(0, false), (1, true)] {
        let epoch = watch.configuration.epoch;
        watch.record_observation(Observation::ViewChange {
            epoch,
            replaced_leader,
            is_leader_at_fault,
        });
        watch.run_step(2, &|_| 0);
    }
    assert_eq!(watch.list_accused(), [1]);
}

/// A leader can lose its view after the decision block has made it the next epoch's leader.
#[test]
fn view_lost_in_the_previous_epoch_draws_a_complaint() {
    let mut watch = Watch::new(ProtocolKind::Pbft);
    watch.run_step(0, &|_| 0);
    watch.record_observation(Observation::ViewChange {
        epoch: watch.configuration.epoch - 1,
        replaced_leader: 0,
        is_leader_at_fault: true,
    });
    watch.run_step(2, &|_| 0);
    assert_eq!(watch.list_accused(), [0]);
}

#[test]
fn stall_jump_and_overload_cause_no_complaint() {
    let mut watch = Watch::new(ProtocolKind::Prime);
    watch.run_for(1_000, |_| 10);
    watch.run_for(50, |_| 300);
    watch.run_for(1_000, |_| 10);
    // The estimate follows the jump with a lag.
    for _ in 0..40 {
        watch.run_for(25, |_| 100);
        watch.round_trip_us += (200 * MILLISECOND - watch.round_trip_us) / 8;
    }
    (watch.round_trip_us, watch.cpu_permille) = (20 * MILLISECOND, 1_000);
    watch.run_for(2_000, |_| 100);
    assert_eq!(watch.list_accused(), NOBODY);
}

#[test]
fn short_stalls_cause_a_complaint_only_if_they_recur() {
    for (period_ms, expected) in [(2_000, &NOBODY[..]), (500, &[0])] {
        let mut watch = Watch::new(ProtocolKind::Pbft);
        for _ in 0..4 {
            watch.run_for(period_ms, |_| 10);
            watch.now += 300 * MILLISECOND - STEP_US;
            watch.run_for(5, |_| 300);
        }
        assert_eq!(watch.list_accused(), expected);
    }
}

#[test]
fn leader_is_not_blamed_for_a_small_share_of_the_latency() {
    for (latency_ms, expected) in [(500, &NOBODY[..]), (150, &[0])] {
        let mut watch = Watch::new(ProtocolKind::Pbft);
        watch.run_for(600, |_| 0);
        for _ in 0..200 {
            let latency_us = latency_ms * MILLISECOND;
            watch.record_observation(Observation::BatchLatency {
                epoch: 1,
                latency_us,
                request_count: 1,
            });
            watch.run_for(5, |_| 80);
        }
        assert_eq!(watch.list_accused(), expected);
    }
}

#[test]
fn overload_from_before_a_term_excuses_its_leader_although_blocks_are_rare() {
    let mut watch = Watch::new(ProtocolKind::Pbft);
    watch.run_for(2_000, |_| 0);
    watch.start_epoch();
    watch.configuration.leader_order.swap(0, 1);
    watch.run_step(1, &|_| 0);
    let observation =
        Observation::BatchLatency { epoch: 2, latency_us: 2 * SECOND, request_count: 1 };
    for _ in 0..2 {
        (0..10).for_each(|_| watch.record_observation(observation));
        (0..180).for_each(|_| watch.run_step(1, &|_| 300));
    }
    assert_eq!(watch.list_accused(), NOBODY);
}

#[test]
fn rotating_leader_is_blamed_only_for_its_own_delay_or_lost_view() {
    let mut watch = Watch::new(ProtocolKind::HotStuff2);
    for leader in (0..30).cycle().take(300) {
        watch.now += if matches!(leader, 7 | 20) { 100 * MILLISECOND } else { 0 };
        if leader == 20 {
            watch.record_observation(Observation::ViewChange {
                epoch: 1,
                replaced_leader: leader,
                is_leader_at_fault: true,
            });
            continue;
        }
        let delay_us = if leader == 7 { 100 } else { 20 } * MILLISECOND;
        watch.record_observation(Observation::RotationDelay { leader, delay_us });
        // The next leader inherits what the failed one left out.
        watch.run_step(leader, &|_| if matches!(leader, 7 | 8 | 21) { 100 } else { 10 });
    }
    assert_eq!(BTreeSet::from_iter(watch.list_accused()), [7, 20].into());
    assert_eq!(watch.list_accused().len(), 2);
}

#[test]
fn each_epoch_has_one_report_before_its_decision_or_else_at_its_end() {
    let mut watch = Watch::new(ProtocolKind::Pbft);
    for duration_ms in [500, 50, 500] {
        watch.run_for(duration_ms, |_| 0);
        watch.start_epoch();
    }
    let reports = watch.list_reports();
    assert_eq!(Vec::from_iter(reports.iter().map(|(_, report)| report.epoch)), [1, 2, 3]);
    assert!((250 * MILLISECOND..450 * MILLISECOND).contains(&reports[0].0));
}

#[test]
fn report_holds_only_latencies_of_the_running_arm_and_marks_missing_votes() {
    let mut watch = Watch::new(ProtocolKind::Pbft);
    watch.run_for(500, |_| 0);
    watch.start_epoch();
    watch.configuration.protocol = ProtocolKind::Zyzzyva;
    watch.run_for(100, |_| 0);
    for (epoch, latency_us, request_count) in [(2, 150_000, 1), (2, 50_000, 1), (2, 80_000, 0)] {
        watch.record_observation(Observation::BatchLatency { epoch, latency_us, request_count });
    }
    for voter in (0..31).filter(|&voter| voter != 9).cycle().take(300) {
        watch.record_observation(Observation::VoteLag { voter, lag_us: voter.into() });
    }
    watch.run_for(500, |_| 0);
    let report = watch.list_reports()[1].1;
    assert_eq!((report.tail_latency_us, report.latency_sample_count), (50_000, 1));
    assert_eq!(report.vote_lag_us[8..11], [8, u32::MAX, 10]);
}

#[test]
fn lasting_jump_or_failed_lane_requests_the_decision_with_a_new_report() {
    let mut watch = Watch::new(ProtocolKind::Leaderless);
    watch.run_for(1_000, |_| 0);
    watch.start_epoch();
    watch.outputs.clear();
    for (round_trip_ms, duration_ms) in [(200, 15), (20, 50), (40, 50)] {
        watch.round_trip_us = round_trip_ms * MILLISECOND;
        watch.run_for(duration_ms, |_| 0);
    }
    assert_eq!(watch.outputs, []);
    for (round_trip_ms, has_failed_lane) in [(200, false), (5, false), (5, true)] {
        let epoch = watch.configuration.epoch;
        watch.round_trip_us = round_trip_ms * MILLISECOND;
        if has_failed_lane {
            watch.record_observation(Observation::LaneFailure { epoch, lane: 3 });
        }
        watch.run_for(50, |_| 0);
        let outputs = std::mem::take(&mut watch.outputs);
        let [(_, MonitorOutput::Report(report)), (_, request)] = &outputs[..] else {
            panic!("{outputs:?}")
        };
        assert_eq!(*request, MonitorOutput::DecisionRequest { epoch });
        assert_eq!(Micros::from(report.round_trip_us[0]), watch.round_trip_us);
        assert_eq!(report.round_lag_us.get(3) == Some(&u32::MAX), has_failed_lane);
        watch.start_epoch();
    }
}

#[test]
fn reported_tail_covers_the_waits_and_refusals_of_terminals() {
    // The last request arrived before the present arm started.
    for (latency_us, is_refusing, expected_us) in
        [(80_000, false, 80_000), (80_000, true, u32::MAX), (500_000, false, 50_000)]
    {
        let mut watch = Watch::new(ProtocolKind::Pbft);
        (watch.now, watch.started_at) = (SECOND, SECOND);
        watch.run_for(100, |_| 0);
        let batch = Observation::BatchLatency { epoch: 1, latency_us: 50_000, request_count: 1 };
        watch.record_observation(batch);
        watch.record_observation(Observation::RequestLatency { latency_us, is_refusing });
        watch.run_for(400, |_| 0);
        let [(_, MonitorOutput::Report(report))] = &watch.outputs[..] else { panic!("no report") };
        assert_eq!((report.median_latency_us, report.tail_latency_us), (50_000, expected_us));
    }
}

/// Five correct members are distant, so ten others decide the round trip to a quorum.
#[test]
fn ten_members_that_change_their_links_cause_no_early_decision() {
    for (changed_count, is_requested) in [(10, false), (11, true)] {
        let mut watch = Watch { distant_count: 5, ..Watch::new(ProtocolKind::Pbft) };
        watch.run_for(1_000, |_| 0);
        watch.start_epoch();
        watch.outputs.clear();
        watch.distant_count += changed_count;
        watch.run_for(50, |_| 0);
        let request = MonitorOutput::DecisionRequest { epoch: watch.configuration.epoch };
        assert_eq!(watch.outputs.iter().any(|(_, output)| *output == request), is_requested);
    }
}

#[test]
fn leader_that_keeps_stalling_is_reported() {
    for (stall_ms, period_ms, expected) in
        [(400, 2_000, true), (400, 5_000, true), (400, 30_000, false)]
    {
        let mut watch = Watch::new(ProtocolKind::Pbft);
        for _ in 0..6 {
            watch.now += stall_ms * MILLISECOND - STEP_US;
            watch.run_for(5, |_| stall_ms);
            watch.start_epoch();
            watch.run_for(period_ms - stall_ms, |_| 10);
        }
        let reports = watch.list_reports();
        let is_reported = reports.iter().any(|(_, report)| report.leader_delay.is_some());
        assert_eq!(is_reported, expected, "period_ms: {period_ms}");
    }
}

/// B291: in each epoch, view 0 of `leaderless` stalls for 180 ms before the same leader takes over.
#[test]
fn leader_of_a_fallback_is_not_charged_for_the_view_before() {
    let mut watch = Watch::new(ProtocolKind::Pbft);
    for _ in 0..10 {
        watch.run_for(20, |_| 5);
        watch.start_epoch();
        watch.now += 180 * MILLISECOND;
        watch.record_observation(Observation::Fallback { epoch: watch.configuration.epoch });
        watch.run_for(5, |_| 180);
    }
    assert_eq!(watch.list_accused(), NOBODY);
}
