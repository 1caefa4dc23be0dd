//! What `leaderless` saves, and what its faults and hand-overs cost. The round trip is 100 ms.

use wulan_lab::scenario::{FaultKind, Rate};
use wulan_lab::simulation::{DisruptionKind, Plan, RunOutcome, run_plan};
use wulan_types::ProtocolKind::{Leaderless, Pbft, Zyzzyva};
use wulan_types::{MILLISECOND, Micros, Policy, SECOND};

use crate::support::{add_disruption, create_fault, create_plan, run_checked};

const DELAY_MS: f64 = 50.0;
/// Covers one interval, the jitter and the syncs.
const MARGIN_MS: f64 = 20.0;

fn create_wide_area_plan(replica_count: usize, policy: Policy, duration: Micros) -> Plan {
    let mut plan = create_plan(replica_count, policy, duration);
    let phase = &mut plan.scenario.phases[0];
    (phase.rtt_ms, phase.rate) = (2.0 * DELAY_MS, Rate::Constant(200.0));
    plan.parameters.epoch_duration_us = SECOND;
    plan
}

/// Returns the highest p99 of any of `seconds`.
fn find_worst_p99(outcome: &RunOutcome, seconds: impl IntoIterator<Item = usize>) -> f64 {
    let get_p99 = |second: usize| outcome.summary.seconds[second].p99_ms.unwrap();
    seconds.into_iter().map(get_p99).fold(0.0, f64::max)
}

#[test]
fn requests_save_one_delay_across_epochs_whatever_the_clocks_show() {
    let mut plan = create_wide_area_plan(7, Policy::Fixed(Leaderless), 8 * SECOND);
    for replica in 0..7 {
        let offset_us = (i64::from(replica) - 3) * 30 * MILLISECOND as i64;
        add_disruption(&mut plan, 0..8 * SECOND, DisruptionKind::ClockSkew { replica, offset_us });
    }
    let outcome = run_checked(&plan);
    let p99_ms = find_worst_p99(&outcome, 2..8);
    assert!(p99_ms < 2.0 * DELAY_MS + MARGIN_MS, "{p99_ms}");
    plan.parameters.policy = Policy::Fixed(Zyzzyva);
    let control_ms = find_worst_p99(&run_checked(&plan), [5]);
    assert!(
        outcome.summary.epochs.len() > 6 && p99_ms < control_ms - DELAY_MS,
        "{p99_ms}, control: {control_ms}"
    );
    assert!(outcome.chain.iter().all(|block| block.header.protocol == Leaderless));
    assert!(outcome.summary.epochs.iter().all(|epoch| epoch.protocol == Leaderless));
}

#[test]
fn switches_to_and_from_a_leader_are_no_slower_than_the_adjacent_seconds() {
    let mut plan = create_wide_area_plan(4, Policy::Rotate, 100 * SECOND);
    plan.parameters.epoch_duration_us = 3 * SECOND;
    let outcome = run_checked(&plan);
    for pair in [[Leaderless, Zyzzyva], [Zyzzyva, Leaderless]] {
        let mut windows = outcome.summary.epochs.windows(2);
        let epochs = windows.find(|epochs| [epochs[0].protocol, epochs[1].protocol] == pair);
        let second = (epochs.unwrap()[1].start_s - 0.25) as usize;
        let p99_ms = find_worst_p99(&outcome, second..second + 2);
        let control_ms = find_worst_p99(&outcome, [second - 1, second + 2]);
        assert!(p99_ms < 1.03 * control_ms, "{pair:?}: {p99_ms}, control: {control_ms}");
        // Under partial replication, `zyzzyva` needs one tick of 1 ms more even without a switch.
        let p99_ms = find_worst_p99(&outcome, second - 1..second + 3);
        assert!(p99_ms < 4.0 * DELAY_MS + MARGIN_MS + 1.0, "{pair:?}: {p99_ms}");
    }
}

#[test]
fn faulty_lane_is_dropped_within_three_epochs_and_no_leader_is_barred() {
    for kind in [FaultKind::SlowVotes, FaultKind::Equivocate, FaultKind::Mute] {
        let mut plan = create_wide_area_plan(7, Policy::Fixed(Leaderless), 10 * SECOND);
        plan.parameters.lane_closure_us = 10 * SECOND;
        add_disruption(&mut plan, 3 * SECOND..10 * SECOND, create_fault(kind, &[6]));
        let outcome = run_checked(&plan);
        let epochs = &outcome.summary.epochs;
        let later_epochs = epochs.iter().filter(|epoch| (3.0..10.0).contains(&epoch.start_s));
        let inactive: Vec<_> = later_epochs.map(|epoch| &epoch.inactive_lanes[..]).collect();
        assert!(inactive[2..].iter().all(|lanes| lanes == &[6]), "{kind:?}: {inactive:?}");
        let records = outcome.chain.iter().filter_map(|block| block.decision.get_record());
        let mut reasons = records.flat_map(|record| &record.decision.reasons);
        assert!(!reasons.any(|reason| matches!(
            reason,
            wulan_types::Reason::LeaderFailed { .. } | wulan_types::Reason::ViewLost { .. }
        )));
    }
}

#[test]
fn distant_lane_with_late_rounds_is_dropped_and_still_ordered() {
    let mut plan = create_wide_area_plan(7, Policy::Fixed(Leaderless), 6 * SECOND);
    plan.scenario.sites = toml::from_str("near = [0, 1, 2, 3, 4, 5]\nfar = [6]").unwrap();
    let link = toml::from_str("between = ['near', 'far']\nrtt_ms = 260").unwrap();
    plan.scenario.phases[0].links.push(link);
    add_disruption(&mut plan, 0..6 * SECOND, create_fault(FaultKind::SlowRounds, &[6]));
    let outcome = run_checked(&plan);
    let mut blocks =
        outcome.chain.iter().filter(|block| block.get_ordering_protocol() == Leaderless);
    assert!(blocks.any(|block| {
        outcome.summary.epochs[block.header.epoch as usize].inactive_lanes == [6]
            && block.batches.iter().any(|id| id.lane == 6)
    }));
}

#[test]
fn distant_lanes_stay_active_across_epochs() {
    let mut plan = create_wide_area_plan(7, Policy::Fixed(Leaderless), 6 * SECOND);
    plan.parameters.epoch_duration_us = SECOND / 2;
    plan.scenario.sites = toml::from_str("near = [0, 1, 2, 3, 4]\nfar = [5, 6]").unwrap();
    let phase = &mut plan.scenario.phases[0];
    phase.rtt_ms = 10.0;
    phase.links.push(toml::from_str("between = ['near', 'far']\nrtt_ms = 200").unwrap());
    let outcome = run_checked(&plan);
    let epochs = outcome.summary.epochs.iter().filter(|epoch| (3.0..6.0).contains(&epoch.start_s));
    let inactive: Vec<_> = epochs.map(|epoch| &epoch.inactive_lanes[..]).collect();
    assert!(inactive.len() > 2 && inactive.iter().all(|lanes| lanes.is_empty()), "{inactive:?}");
    let p99_ms = find_worst_p99(&outcome, 3..6);
    assert!(p99_ms < 200.0 + 2.0 * MARGIN_MS, "{p99_ms}");
}

#[test]
fn onset_of_a_fault_adds_less_than_one_delay_to_a_leaders_latency_and_ends_the_epoch() {
    for kind in [FaultKind::SlowVotes, FaultKind::Mute] {
        let [outcome, control] = [Leaderless, Zyzzyva].map(|protocol| {
            let mut plan = create_wide_area_plan(7, Policy::Fixed(protocol), 12 * SECOND);
            plan.parameters.epoch_duration_us = 4 * SECOND;
            plan.scenario.workload.bank_zipf = 1.0;
            add_disruption(&mut plan, 5 * SECOND..12 * SECOND, create_fault(kind, &[6]));
            run_checked(&plan).summary
        });
        let dropping_epoch = outcome.epochs.iter().find(|epoch| epoch.inactive_lanes == [6]);
        assert!((5.0..6.0).contains(&dropping_epoch.unwrap().start_s), "{dropping_epoch:?}");
        let [p99_ms, control_ms] = [outcome, control].map(|run| run.phases[0].p99_ms.unwrap());
        assert!(p99_ms < control_ms + DELAY_MS, "{kind:?}: {p99_ms}, control: {control_ms}");
    }
}

#[test]
fn jump_of_the_round_trip_ends_the_epoch_within_a_second() {
    let mut plan = create_plan(7, Policy::Fixed(Zyzzyva), 5 * SECOND);
    plan.parameters.epoch_duration_us = 4 * SECOND;
    let mut phase = plan.scenario.phases[0].clone();
    (phase.name, phase.rtt_ms) = ("far".into(), 200.0);
    plan.scenario.phases.push(phase);
    let epochs = run_checked(&plan).summary.epochs;
    let epoch = epochs
        .iter()
        .find(|epoch| epoch.conditions.is_some_and(|known| known.round_trip_us > 180_000));
    // An epoch starts with its first certificate, three delays after the decision.
    assert!(epoch.unwrap().start_s < 6.0 + 0.3, "{epochs:?}");
}

/// The requests alone take about half of each uplink of 4 Mbit/s.
fn check_settlement_on_narrow_links(policy: Policy) {
    let mut plan = create_plan(4, policy, 6 * SECOND);
    let phase = &mut plan.scenario.phases[0];
    (phase.rate, phase.bandwidth_mbit) = (Rate::Constant(320.0), Some(4.0));
    (plan.scenario.request_bytes, plan.parameters.epoch_duration_us) = (1_024, SECOND / 2);
    let phase = &run_plan(&plan, false).summary.phases[0];
    assert_eq!(phase.saved, phase.offered, "requests starve on narrow links");
}

#[test]
fn pbft_settles_every_request_on_narrow_links() {
    check_settlement_on_narrow_links(Policy::Fixed(Pbft));
}

#[test]
fn leaderless_settles_every_request_on_narrow_links() {
    check_settlement_on_narrow_links(Policy::Fixed(Leaderless));
}
