//! The learner and its monitor in whole clusters.

use wulan_lab::scenario::Scenario;
use wulan_lab::simulation::{Plan, RunOutcome};
use wulan_lab::summary::EpochSummary;
use wulan_types::{Policy, ProtocolKind, Replication};

use crate::support::run_checked;

const LEADERLESS: Policy = Policy::Fixed(ProtocolKind::Leaderless);
/// Site b lies between the others, so it is the best place for the leader. Replica 0 leads first.
const SITES: &str = r#"
[sites]
a = [0, 1, 2]
b = [3, 4, 5]
c = [6]

[[phase]]
name = "sites"
duration_s = 8
rate = 300
rtt_ms = 4
link = [
  { between = ["a", "b"], rtt_ms = 40 },
  { between = ["b", "c"], rtt_ms = 60 },
  { between = ["a", "c"], rtt_ms = 100 },
]
"#;

fn run_phases(policy: Policy, phases: &str) -> RunOutcome {
    let header = "name = 'test'\nseed = 1\nreplicas = 7\nterminals = 28\naccounts = 100\nrequest_bytes = 200\n";
    let scenario = Scenario::parse_toml(&format!("{header}{phases}")).unwrap();
    run_checked(&Plan::from_scenario(scenario, policy, 0))
}

fn run_with_false_reports(policy: Policy, colluders: &[u16], strategy: &str) -> RunOutcome {
    let fault = format!(
        "{{ kind = 'lie_metrics', replicas = {colluders:?}, strategy = '{strategy}', at_s = 1 }}"
    );
    run_phases(policy, &format!("{SITES}fault = [{fault}]"))
}

/// Returns the highest p99 of a second after the first three.
fn get_settled_p99_ms(outcome: &RunOutcome) -> f64 {
    outcome.summary.seconds[3..8].iter().map(|second| second.p99_ms.unwrap()).fold(0.0, f64::max)
}

fn count_switches(outcome: &RunOutcome) -> usize {
    let actions =
        outcome.summary.epochs.iter().map(|epoch| (epoch.protocol, epoch.tip_mode, epoch.leader));
    actions.clone().zip(actions.skip(1)).filter(|(previous, next)| previous != next).count()
}

#[test]
fn fixed_and_learned_policies_move_the_leader_to_the_central_site() {
    for policy in [Policy::Learned, Policy::Fixed(ProtocolKind::Zyzzyva)] {
        let outcome = run_phases(policy, SITES);
        assert!((3..=5).contains(&outcome.statuses[0].leader), "{policy}");
        assert_eq!(count_switches(&outcome), 1, "{policy}");
        // With the leader at site a, site c needs two round trips of 100 ms.
        assert!(get_settled_p99_ms(&outcome) < 180.0, "{policy}");
    }
}

#[test]
fn no_strategy_of_f_colluders_steers_the_learner() {
    for policy in [Policy::Learned, Policy::Fixed(ProtocolKind::Zyzzyva), LEADERLESS] {
        let honest = run_phases(policy, SITES);
        let honest_ms = get_settled_p99_ms(&honest);
        for strategy in ["force_worst", "thrash", "freeze", "extreme"] {
            let outcome = run_with_false_reports(policy, &[1, 5], strategy);
            let p99_ms = get_settled_p99_ms(&outcome);
            assert!(p99_ms < 1.05 * honest_ms, "{policy}, {strategy}: {p99_ms} > {honest_ms} ms");
            assert_eq!(count_switches(&outcome), count_switches(&honest), "{policy}, {strategy}");
        }
    }
}

#[test]
fn majority_of_colluders_does_steer_it() {
    let honest_ms = get_settled_p99_ms(&run_phases(LEADERLESS, SITES));
    let outcome = run_with_false_reports(LEADERLESS, &[1, 2, 4, 5], "force_worst");
    assert!(get_settled_p99_ms(&outcome) > 1.15 * honest_ms);
    assert!(count_switches(&run_with_false_reports(Policy::Learned, &[1, 2, 4, 5], "thrash")) > 1);
}

#[test]
fn idle_periods_and_jumps_of_the_round_trip_raise_no_alarm() {
    let phases = r#"phase = [
  { name = "idle", duration_s = 2, rate = 1, rtt_ms = 5 },
  { name = "near", duration_s = 1, rate = 300, rtt_ms = 5 },
  { name = "far", duration_s = 4, rate = 300, rtt_ms = 200 },
  { name = "near_again", duration_s = 2, rate = 300, rtt_ms = 5 },
]"#;
    for protocol in ProtocolKind::ALL {
        let outcome = run_phases(Policy::Fixed(protocol), phases);
        assert_eq!(outcome.coverage.counts["alarms"], 0, "{protocol}");
    }
}

fn list_switch_times(outcome: &RunOutcome, is_chosen: impl Fn(&EpochSummary) -> bool) -> Vec<f64> {
    let pairs = outcome.summary.epochs.windows(2);
    let switches = pairs.filter(|pair| is_chosen(&pair[0]) != is_chosen(&pair[1]));
    switches.map(|pair| pair[1].start_s).collect()
}

#[test]
fn slow_or_equivocating_lane_stops_delaying_leaderless_within_two_epochs() {
    for policy in [Policy::Learned, LEADERLESS] {
        for fault in ["'slow_rounds', delay_ms = 150", "'equivocate'", "'mute'", "'crash'"] {
            let outcome = run_phases(
                policy,
                &format!(
                    "[[phase]]\nname = 'stable'\nduration_s = 6\nrate = 300\nrtt_ms = 50\n\
                 fault = [{{ kind = {fault}, replicas = [5], at_s = 3 }}]"
                ),
            );
            let waits_for_lane = |epoch: &&EpochSummary| {
                epoch.protocol == ProtocolKind::Leaderless && !epoch.inactive_lanes.contains(&5)
            };
            let starts =
                outcome.summary.epochs.iter().filter(waits_for_lane).map(|epoch| epoch.start_s);
            let starts: Vec<_> = starts.filter(|start_s| (2.0..6.0).contains(start_s)).collect();
            let late_count = starts.iter().filter(|&&start_s| start_s > 3.0).count();
            assert!(starts.len() > late_count && late_count <= 1, "{policy}, {fault}: {starts:?}");
        }
    }
}

#[test]
fn members_that_delay_only_rounds_stall_the_cluster_once() {
    let phase = "[[phase]]\nname = 'attack'\nduration_s = 20\nrate = 100\nrtt_ms = 50\n\
                 fault = [{ kind = 'slow_rounds', replicas = [1, 5], delay_ms = 300 }]";
    let outcome = run_phases(Policy::Learned, phase);
    let times = list_switch_times(&outcome, |epoch| {
        epoch.protocol == ProtocolKind::Leaderless
            && [1, 5].iter().any(|lane| !epoch.inactive_lanes.contains(lane))
    });
    assert_eq!(times.len(), 2, "the rounds wait for them between {times:?}");
    let switch_times =
        list_switch_times(&outcome, |epoch| epoch.protocol == ProtocolKind::Leaderless);
    assert!(switch_times.len() <= 3, "{switch_times:?}");
}

#[test]
fn narrow_links_get_coded_replication_whatever_colluders_report() {
    for strategy in ["force_worst", "thrash", "freeze", "extreme"] {
        let fault =
            format!("{{ kind = 'lie_metrics', replicas = [1, 5], strategy = '{strategy}' }}");
        let scenario = Scenario::parse_toml(&format!(
            "name = 'test'\nseed = 1\nreplicas = 7\nterminals = 70\naccounts = 100\nrequest_bytes = 1024\nphase = [
  {{ name = 'wide', duration_s = 2, rate = 2000, rtt_ms = 20 }},
  {{ name = 'narrow', duration_s = 6, rate = 2000, rtt_ms = 20, bandwidth_mbit = 22, fault = [{fault}] }},
  {{ name = 'wide_again', duration_s = 3, rate = 2000, rtt_ms = 20 }},
]"
        ));
        let outcome = run_checked(&Plan::from_scenario(scenario.unwrap(), Policy::Learned, 0));
        let times =
            list_switch_times(&outcome, |epoch| epoch.replication == Some(Replication::Coded));
        assert!(
            matches!(times[..], [start_s, end_s] if (2.0..3.5).contains(&start_s) && (8.0..10.5).contains(&end_s)),
            "{strategy}: {times:?}"
        );
    }
}

#[test]
fn reported_tail_latency_is_what_terminals_wait() {
    let phase = "[[phase]]\nname = 'stable'\nduration_s = 8\nrate = 2000\nrtt_ms = 10";
    let outcome = run_phases(LEADERLESS, phase);
    let reported_ms =
        f64::from(outcome.summary.epochs[10].conditions.unwrap().tail_latency_us) / 1e3;
    let p99_ms = get_settled_p99_ms(&outcome);
    assert!((reported_ms - p99_ms).abs() < 1.5, "reported {reported_ms} ms, p99 is {p99_ms} ms");
}
