//! The terminals' choice of replicas, with the client port's notices.

use wulan_lab::scenario::Scenario;
use wulan_lab::simulation::{Plan, RunOutcome};
use wulan_types::{MILLISECOND, Policy, ProtocolKind};

use crate::support::run_checked;

const TERMINAL_COUNT: u64 = 100;

/// Runs 7 replicas, of which bank 0 has 39% of the load, and asserts that every request is saved.
/// A port takes 75 requests a second.
fn run_phases(phases: &[&str]) -> RunOutcome {
    let phases: String = (phases.iter().enumerate())
        .map(|(index, keys)| format!("{{ name = 'phase_{index}', {keys} }},"))
        .collect();
    let text = format!(
        "name = 'terminals'\nseed = 1\nreplicas = 7\nterminals = {TERMINAL_COUNT}\naccounts = 1000\n\
         request_bytes = 200\nworkload = {{ bank_zipf = 1.0, retry_fraction = 0.0 }}\nphase = [{phases}]"
    );
    let policy = Policy::Fixed(ProtocolKind::Pbft);
    let mut plan = Plan::from_scenario(Scenario::parse_toml(&text).unwrap(), policy, 0);
    plan.noise.tick_us = MILLISECOND;
    plan.client_port.max_packets_per_s = 150;
    let outcome = run_checked(&plan);
    for phase in &outcome.summary.phases {
        println!("p99_ms is {:?}, and bank_p99_ms is {:?}", phase.p99_ms, phase.bank_p99_ms);
        assert_eq!(phase.saved, phase.offered);
    }
    println!("{:?}", outcome.coverage.counts);
    outcome
}

fn get_percentage(outcome: &RunOutcome, name: &str) -> u64 {
    100 * outcome.coverage.counts[name] / outcome.coverage.counts["executions"]
}

#[test]
fn terminals_stay_at_home_below_the_ports_rate() {
    let outcome = run_phases(&["duration_s = 10, rate = 60, rtt_ms = 50"]);
    assert!(get_percentage(&outcome, "foreign_terminal_messages") <= 1);
}

#[test]
fn redirects_move_only_the_excess_and_cost_one_round_trip() {
    let outcome = run_phases(&[
        "duration_s = 3, rate = 150, rtt_ms = 50",
        "duration_s = 10, rate = 375, rtt_ms = 50",
    ]);
    // The excess is 17% of all requests.
    assert!((15..=30).contains(&get_percentage(&outcome, "foreign_terminal_messages")));
    assert!(get_percentage(&outcome, "terminal_messages") <= 101);
    let latencies = &outcome.summary.phases[1].bank_p99_ms;
    assert!(latencies[0].unwrap() <= latencies[6].unwrap() + 60.0);
}

#[test]
fn terminals_of_killed_replicas_move_and_return_with_few_copies() {
    let outcome = run_phases(&[
        "duration_s = 3, rate = 375, rtt_ms = 50",
        "duration_s = 5, rate = 375, rtt_ms = 50, fault = [{ kind = 'crash', replicas = [1, 4], for_s = 5 }]",
        "duration_s = 8, rate = 375, rtt_ms = 50",
    ]);
    assert!(outcome.summary.phases.iter().all(|phase| phase.worst_bank_p99_ms.unwrap() < 700.0));
    assert!(get_percentage(&outcome, "terminal_messages") <= 105);
    assert!(outcome.coverage.counts["terminal_connections"] <= 4 * TERMINAL_COUNT);
}

#[test]
fn jump_of_the_round_trip_causes_few_copies_and_no_search() {
    let outcome = run_phases(&[
        "duration_s = 4, rate = 150, rtt_ms = 5",
        "duration_s = 8, rate = 150, rtt_ms = 200",
    ]);
    let counts = &outcome.coverage.counts;
    assert!(counts["declined_hedges"] > 0);
    assert!(counts["terminal_messages"] - counts["executions"] <= 5 * TERMINAL_COUNT);
    // The home replica and two standbys each. The progress check's terminal probes the other four.
    assert_eq!(counts["terminal_connections"], 3 * TERMINAL_COUNT + 4);
}

#[test]
fn terminals_leave_a_replica_whose_disk_stalls_and_return() {
    let fault = "fault = [{ kind = 'stalled_disk', replicas = [2], delay_ms = 400 }]";
    let outcome = run_phases(&[
        "duration_s = 3, rate = 150, rtt_ms = 20",
        &format!("onset_s = 3, duration_s = 10, rate = 150, rtt_ms = 20, {fault}"),
        "duration_s = 12, rate = 150, rtt_ms = 20",
        "duration_s = 3, rate = 150, rtt_ms = 20",
    ]);
    let [healthy, _, stalled, _, recovered] = &outcome.summary.phases[..] else { panic!() };
    assert!(stalled.p99_ms.unwrap() < 2.0 * healthy.p99_ms.unwrap());
    assert!(recovered.bank_p99_ms[2].unwrap() < healthy.bank_p99_ms[2].unwrap() + 15.0);
}

#[test]
fn slow_disks_of_all_replicas_move_no_terminal() {
    let fault = "{ kind = 'slow_disk', replicas = [0, 1, 2, 3, 4, 5, 6], delay_ms = 100 }";
    let outcome =
        run_phases(&[&format!("duration_s = 10, rate = 60, rtt_ms = 5, fault = [{fault}]")]);
    assert!(outcome.summary.phases[0].p50_ms.unwrap() > 300.0);
    assert!(get_percentage(&outcome, "redirects") <= 5);
}
