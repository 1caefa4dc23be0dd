//! Ledger time under wrong clocks, stalls and long outages.

use std::ops::Range;

use wulan_lab::scenario::{FaultKind, Rate};
use wulan_lab::simulation::{
    DisruptionKind, NEVER, Plan, RunOutcome, Traffic, run_plan, run_scripted_plan,
};
use wulan_replica::{PeerMessage, Problem};
use wulan_types::{Micros, Policy, ProtocolKind, SECOND};

use crate::support::{add_disruption, create_fault, create_partition, create_plan, run_scripted};

const DAY: Micros = 86_400 * SECOND;
const YEAR: Micros = 365 * DAY;

/// Plans one phase for each pair of a duration and a rate.
fn create_phased_plan(replica_count: usize, phases: &[(Micros, f64)]) -> Plan {
    let mut plan = create_plan(replica_count, Policy::Fixed(ProtocolKind::Pbft), SECOND);
    let template = plan.scenario.phases.remove(0);
    for (index, &(duration, rate)) in phases.iter().enumerate() {
        let mut phase = template.clone();
        phase.name = format!("phase-{index}");
        (phase.duration_s, phase.rate) = ((duration / SECOND) as f64, Rate::Constant(rate));
        plan.scenario.phases.push(phase);
    }
    plan
}

fn shift_clocks(plan: &mut Plan, replica_count: u16, interval: Range<Micros>, offset: Micros) {
    for replica in 0..replica_count {
        let kind = DisruptionKind::ClockSkew { replica, offset_us: offset as i64 };
        add_disruption(plan, interval.clone(), kind);
    }
}

/// Returns the ledger time between the first block that has one and the last.
fn measure_ledger_duration(outcome: &RunOutcome) -> Micros {
    let mut times = outcome.chain.iter().map(|block| block.header.ledger_time);
    times.next_back().unwrap() - times.find(|&time| time > 0).unwrap()
}

/// Runs `plan`, and asserts that ledger time kept to the true time and that the last phase settled.
fn run_and_check_recovery(plan: &Plan) -> RunOutcome {
    run_and_check_recovery_from(plan, 0)
}

/// Does the same for a plan in which ledger time cannot start before `first_time_at`.
fn run_and_check_recovery_from(plan: &Plan, first_time_at: Micros) -> RunOutcome {
    let outcome = run_plan(plan, false);
    assert!(outcome.summary.check.passed, "{:?}", outcome.summary.check.violations);
    let last_phase = outcome.summary.phases.last().unwrap();
    assert!(last_phase.offered > 0 && last_phase.saved == last_phase.offered, "{last_phase:?}");
    let true_duration = outcome.started_at
        + plan.scenario.get_duration()
        + outcome.recovery_time
        + outcome.confirmation_time;
    assert!(measure_ledger_duration(&outcome).abs_diff(true_duration - first_time_at) < 2 * SECOND);
    outcome
}

#[test]
fn short_jump_of_most_clocks_only_delays_requests() {
    for (replica_count, jumped_count) in [(4, 3), (4, 4), (31, 16)] {
        let mut plan = create_phased_plan(replica_count, &[(5 * SECOND, 50.0)]);
        shift_clocks(&mut plan, jumped_count, SECOND..4 * SECOND, YEAR);
        run_and_check_recovery(&plan);
    }
}

#[test]
fn restart_of_every_replica_during_a_jump_does_not_confirm_it() {
    let mut plan = create_phased_plan(4, &[(5 * SECOND, 50.0), (SECOND, 50.0)]);
    shift_clocks(&mut plan, 4, SECOND..5 * SECOND, YEAR);
    let power_loss = DisruptionKind::PowerLoss { replicas: vec![0, 1, 2, 3] };
    add_disruption(&mut plan, 2 * SECOND..3 * SECOND, power_loss);
    run_and_check_recovery(&plan);
}

/// The jump outlasts its hold, and its correction is a jump too.
#[test]
fn long_jump_is_not_followed_while_terminals_disagree() {
    let mut plan = create_phased_plan(4, &[(71 * SECOND, 1.0), (SECOND, 50.0)]);
    shift_clocks(&mut plan, 4, SECOND..71 * SECOND, 3_600 * SECOND);
    run_and_check_recovery(&plan);
}

#[test]
fn largest_unconfirmed_step_expires_requests_for_half_a_minute() {
    let mut plan = create_phased_plan(4, &[(32 * SECOND, 1.0), (30 * SECOND, 1.0)]);
    shift_clocks(&mut plan, 4, SECOND..2 * SECOND, 59 * SECOND);
    run_and_check_recovery(&plan);
}

#[test]
fn payments_resume_after_an_outage_of_two_days() {
    let mut plan = create_phased_plan(4, &[(SECOND, 50.0), (2 * DAY, 0.0), (SECOND, 50.0)]);
    let outage = 2 * SECOND..2 * DAY + SECOND;
    add_disruption(&mut plan, outage, create_fault(FaultKind::Crash, &[0, 1, 2, 3]));
    let outcome = run_and_check_recovery(&plan);
    let midpoint_time = outcome.chain.last().unwrap().header.ledger_time - DAY;
    let list_blocks =
        || outcome.chain.iter().filter(|block| block.header.ledger_time > midpoint_time);
    let entries = list_blocks().flat_map(|block| &block.entries);
    let created_at = entries
        .map(|entry| entry.id.created_at)
        .filter(|&time| time > midpoint_time)
        .min()
        .unwrap();
    let first_block = list_blocks().find(|block| !block.entries.is_empty()).unwrap();
    // The hold lasts 13.6 s. A terminal then waits for up to half of its request's age to retry.
    let (pause, recovery_time) =
        (first_block.header.ledger_time - created_at, outcome.recovery_time);
    assert!(pause < 15 * SECOND, "the first entry follows after {pause} us");
    assert!(
        recovery_time < pause * 3 / 2 + SECOND,
        "{recovery_time} us after a pause of {pause} us"
    );
}

#[test]
fn request_that_waits_out_a_stall_is_not_back_dated() {
    let mut plan = create_phased_plan(4, &[(4 * SECOND, 0.0), (SECOND, 50.0), (40 * SECOND, 0.0)]);
    plan.scenario.workload.retry_fraction = 0.0;
    add_disruption(&mut plan, SECOND..45 * SECOND, create_fault(FaultKind::Crash, &[2, 3]));
    add_disruption(&mut plan, SECOND..46 * SECOND, create_fault(FaultKind::Crash, &[3]));
    // The first cuts after the stall lack the lane of the replica that ends it.
    let partition = create_partition(&[2], &[0, 1], Traffic::Batches);
    add_disruption(&mut plan, SECOND..46 * SECOND, partition);
    let outcome = run_plan(&plan, false);
    assert!(outcome.summary.check.passed, "{:?}", outcome.summary.check.violations);
    let phase = &outcome.summary.phases[1];
    assert!(phase.offered > 0);
    // Every request of that phase was over 30 s old when the stall ended.
    let recent_time = outcome.chain.last().unwrap().header.ledger_time - 10 * SECOND;
    let mut entries = outcome.chain.iter().flat_map(|block| &block.entries);
    assert!(entries.all(|entry| !entry.is_execution() || entry.id.created_at > recent_time));
}

fn add_outage_with_late_lanes(plan: &mut Plan, ends_at: Micros) {
    add_disruption(plan, SECOND..ends_at, create_fault(FaultKind::Crash, &[0, 1, 2, 3]));
    // The first cuts after the outage lack two lanes, which hold the median in the past.
    for (lane, others) in [(2, [0, 1, 3]), (3, [0, 1, 2])] {
        let partition = create_partition(&[lane], &others, Traffic::Batches);
        add_disruption(plan, SECOND..ends_at + SECOND / 2, partition);
    }
}

#[test]
fn request_after_an_outage_of_all_replicas_is_not_back_dated() {
    let mut plan = create_phased_plan(4, &[(9 * SECOND, 0.0), (3 * SECOND, 200.0)]);
    add_outage_with_late_lanes(&mut plan, 9 * SECOND);
    for block in run_and_check_recovery(&plan).chain {
        for entry in &block.entries {
            let lag_us = entry.id.created_at.saturating_sub(block.header.ledger_time);
            assert!(lag_us < SECOND, "block {} is {lag_us} us behind", block.header.height);
        }
    }
}

#[test]
fn no_request_executes_before_the_hold_that_follows_a_long_outage() {
    let phases = [(2 * SECOND, 0.0), (SECOND, 50.0), (67 * SECOND, 0.0), (SECOND, 50.0)];
    let mut plan = create_phased_plan(4, &phases);
    // The terminals then still retry after the outage.
    plan.parameters.validity_after_us = 100 * SECOND;
    add_outage_with_late_lanes(&mut plan, 66 * SECOND);
    let chain = run_and_check_recovery(&plan).chain;
    let recent_time = chain.last().unwrap().header.ledger_time - 30 * SECOND;
    assert!(
        chain
            .iter()
            .all(|block| block.entries.is_empty() || block.header.ledger_time > recent_time)
    );
}

#[test]
fn first_ledger_time_is_correct_with_fewer_than_half_of_the_clocks_wrong() {
    for (replica_count, wrong_count) in [(4, 1), (7, 3)] {
        for offset in [YEAR, YEAR.wrapping_neg()] {
            run_and_check_recovery(&create_wrong_start_plan(replica_count, wrong_count, offset));
        }
    }
}

#[test]
fn payments_resume_after_most_clocks_were_ahead_at_the_first_start() {
    for (replica_count, wrong_count) in [(4, 3), (7, 4), (7, 6)] {
        let plan = create_wrong_start_plan(replica_count, wrong_count, 3_600 * SECOND);
        run_and_check_recovery_from(&plan, 3 * SECOND);
    }
}

#[test]
fn payments_resume_after_all_clocks_were_ahead_at_the_first_start() {
    for replica_count in [4, 7] {
        let plan = create_wrong_start_plan(replica_count, replica_count as u16, 3_600 * SECOND);
        run_and_check_recovery_from(&plan, 3 * SECOND);
    }
}

#[test]
fn new_cluster_without_terminals_becomes_idle_and_stays_ready() {
    let mut plan = create_phased_plan(4, &[(200 * SECOND, 0.0), (SECOND, 50.0)]);
    plan.skips_startup = true;
    let mut heights = Vec::new();
    let outcome = run_scripted(&plan, |transit| {
        if (100 * SECOND..199 * SECOND).contains(&transit.time) {
            let status = (transit.get_status)(0).unwrap();
            assert_eq!((status.problem, status.ledger_time), (None, 0), "at {}", transit.time);
            heights.push(status.certified_height);
        }
    });
    let block_count = heights.last().unwrap() - heights[0];
    assert!(block_count < 40, "block_count: {block_count}");
    let latency_ms = outcome.summary.phases[1].p999_ms.unwrap();
    assert!(latency_ms < 1_500.0, "{latency_ms} ms");
}

#[test]
fn first_request_is_not_back_dated_under_version_5_with_a_member_down() {
    let mut plan = create_phased_plan(4, &[(110 * SECOND, 0.0), (SECOND, 50.0)]);
    (plan.skips_startup, plan.parameters.rules_version) = (true, Some(5));
    add_disruption(&mut plan, 0..NEVER, create_fault(FaultKind::Crash, &[3]));
    let chain = run_scripted(&plan, |_| {}).chain;
    let first_block = chain.iter().find(|block| block.header.ledger_time > 0).unwrap();
    let first_entry = chain.iter().find_map(|block| block.entries.first()).unwrap();
    let lag_us = first_entry.id.created_at.saturating_sub(first_block.header.ledger_time);
    assert!(lag_us <= SECOND, "lag_us: {lag_us}");
}

/// The second lane forks while the first is closed. No request moves ledger time for the next minute.
#[test]
fn ledger_time_advances_after_two_lanes_have_forked_in_turn() {
    for replica_count in [4, 7] {
        let phases = [(2 * SECOND, 50.0), (63 * SECOND, 0.0), (SECOND, 50.0)];
        let mut plan = create_phased_plan(replica_count, &phases);
        plan.parameters.lane_closure_us = 5 * SECOND;
        for (replica, start) in [(2, 0), (3, SECOND)] {
            let fault = create_fault(FaultKind::Equivocate, &[replica]);
            add_disruption(&mut plan, start..start + SECOND / 2, fault);
        }
        let members = &run_and_check_recovery(&plan).statuses[0].members;
        assert!(members[2..4].iter().all(|own| own.offence_count > 0 && !own.is_lane_closed));
    }
}

#[test]
fn lane_reopens_before_the_first_request() {
    let mut plan = create_phased_plan(4, &[(20 * SECOND, 0.0), (SECOND, 50.0)]);
    plan.skips_startup = true;
    add_disruption(&mut plan, SECOND..3 * SECOND, create_fault(FaultKind::Equivocate, &[3]));
    let (mut problem, mut was_closed) = (None, false);
    run_scripted_plan(&plan, |transit| {
        if transit.time < 19 * SECOND {
            problem = (transit.get_status)(3).and_then(|status| status.problem);
            was_closed |= problem == Some(Problem::LaneClosed);
        }
    });
    assert_eq!((was_closed, problem), (true, None));
}

#[test]
fn new_cluster_with_a_member_down_is_ready_and_its_first_request_starts_ledger_time() {
    let mut plan = create_phased_plan(4, &[(5 * SECOND, 0.0), (SECOND, 50.0)]);
    plan.skips_startup = true;
    add_disruption(&mut plan, 0..NEVER, create_fault(FaultKind::Crash, &[3]));
    let mut status = None;
    let outcome = run_scripted(&plan, |transit| {
        if transit.time > 4 * SECOND && status.is_none() {
            status = (transit.get_status)(0);
        }
    });
    assert_eq!(status.map(|status| (status.problem, status.ledger_time)), Some((None, 0)));
    let latency_ms = outcome.summary.phases[1].p999_ms.unwrap();
    assert!(latency_ms < 500.0, "{latency_ms} ms");
}

fn create_wrong_start_plan(replica_count: usize, wrong_count: u16, offset: Micros) -> Plan {
    let mut plan = create_phased_plan(replica_count, &[(4 * SECOND, 10.0), (SECOND, 50.0)]);
    plan.skips_startup = true;
    shift_clocks(&mut plan, wrong_count, 0..3 * SECOND, offset);
    plan
}

/// The stopped lane and the queued one are half of the lanes, and votes overtake the queue.
#[test]
fn queued_lane_beside_a_stopped_member_does_not_hold_ledger_time_back() {
    check_lag_with_queued_lanes(&[2]);
}

/// Only f lanes are current.
#[test]
fn two_queued_lanes_beside_a_stopped_member_do_not_hold_ledger_time_back() {
    check_lag_with_queued_lanes(&[1, 2]);
}

fn check_lag_with_queued_lanes(queued_lanes: &[u16]) {
    let mut plan = create_phased_plan(4, &[(10 * SECOND, 50.0)]);
    add_disruption(&mut plan, 0..NEVER, create_fault(FaultKind::Crash, &[3]));
    let mut max_lag = 0;
    let outcome = run_scripted_plan(&plan, |transit| {
        if matches!(&transit.message, PeerMessage::Batch(batch) if queued_lanes.contains(&batch.id.lane))
        {
            transit.delay = Some(transit.time.min((12 * SECOND).saturating_sub(transit.time)));
        }
        if (transit.from, transit.to) == (0, 1) && transit.time < 10 * SECOND {
            let ledger_time = (transit.get_status)(0).unwrap().ledger_time;
            max_lag = max_lag.max(transit.unix_time - ledger_time);
        }
    });
    assert!(outcome.summary.check.passed, "{:?}", outcome.summary.check.violations);
    assert!(max_lag < 3 * SECOND / 2, "max_lag: {max_lag}");
}

/// Against the other replicas' clocks, the terminals' are 0.9 s fast and member 3's is 1.3 s slow.
/// That member counts as healthy, and its clock is the median once member 2 is down.
#[test]
fn slow_clock_of_a_healthy_member_causes_no_refusal_while_another_member_is_down() {
    let mut plan = create_phased_plan(4, &[(4 * SECOND, 20.0), (4 * SECOND, 20.0)]);
    for (replica, offset_us) in [(0, -900_000), (1, -900_000), (2, -900_000), (3, -2_200_000)] {
        add_disruption(&mut plan, 0..12 * SECOND, DisruptionKind::ClockSkew { replica, offset_us });
    }
    add_disruption(&mut plan, SECOND..12 * SECOND, create_fault(FaultKind::Crash, &[2]));
    let summary = run_plan(&plan, false).summary;
    assert!(summary.check.passed, "{:?}", summary.check.violations);
    let phase = &summary.phases[1];
    assert!(phase.offered > 0 && phase.saved == phase.offered, "{phase:?}");
    assert!(phase.p99_ms.unwrap() > 2_000.0, "no request was ordered again: {phase:?}");
}

/// Known issue: `journal/bugs/k11-backdated-receipts.md`. All consensus messages wait for 5 s.
#[test]
#[should_panic(expected = "the receipt is dated before the stall")]
fn block_that_commits_after_a_stall_has_a_current_time() {
    let plan = create_phased_plan(4, &[(2 * SECOND, 500.0), (6 * SECOND, 0.0)]);
    let (stall, mut stall_end) = (SECOND..6 * SECOND, (0, 0));
    let outcome = run_scripted_plan(&plan, |transit| {
        if stall.contains(&transit.time) {
            let statuses = (0..4).filter_map(transit.get_status);
            stall_end =
                (statuses.map(|status| status.executed_height).max().unwrap(), transit.unix_time);
            if matches!(transit.message, PeerMessage::Consensus { .. }) {
                transit.delay = Some(stall.end - transit.time);
            }
        }
    });
    let (height, time) = stall_end;
    let mut blocks = outcome.chain.iter().filter(|block| !block.entries.is_empty());
    let header = &blocks.find(|block| block.header.height > height).unwrap().header;
    assert!(header.ledger_time + 2 * SECOND > time, "the receipt is dated before the stall");
}

/// Returns the view changes of a run with permitted clocks, in which one member hears only the leader.
fn count_view_changes_with_skewed_clocks(rules_version: u16) -> u64 {
    let mut plan = create_phased_plan(4, &[(10 * SECOND, 50.0)]);
    plan.parameters.rules_version = Some(rules_version);
    for (replica, offset_us) in (0..).zip([900_000, 900_000, -900_000, 900_000]) {
        add_disruption(&mut plan, 0..NEVER, DisruptionKind::ClockSkew { replica, offset_us });
    }
    let epochs = run_plan(&plan, false).summary.epochs;
    let leader = epochs.iter().rfind(|epoch| epoch.start_s < 1.0).unwrap().leader.unwrap();
    let isolated = [if leader == 3 { 0 } else { 3 }];
    let others = Vec::from_iter((0..4).filter(|&id| id != leader && id != isolated[0]));
    for (senders, receivers) in [(&isolated[..], &others[..]), (&others, &isolated)] {
        add_disruption(
            &mut plan,
            SECOND..10 * SECOND,
            create_partition(senders, receivers, Traffic::All),
        );
    }
    let outcome = run_plan(&plan, false);
    assert!(outcome.summary.check.passed, "{:?}", outcome.summary.check.violations);
    outcome.statuses[0].view_change_count
}

#[test]
fn permitted_clocks_and_one_faulty_member_fail_no_leader() {
    assert!(count_view_changes_with_skewed_clocks(5) > 0);
    assert_eq!(count_view_changes_with_skewed_clocks(6), 0);
}
