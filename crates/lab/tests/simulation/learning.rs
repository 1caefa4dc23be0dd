//! The learner and its monitor in whole clusters.

use wulan_lab::scenario::Scenario;
use wulan_lab::simulation::{Plan, RunOutcome};
use wulan_types::{Policy, ProtocolKind};

use crate::support::run_checked;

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

fn run_with_false_reports(liars: &[u16], strategy: &str) -> RunOutcome {
    let fault = format!(
        "{{ kind = 'lie_metrics', replicas = {liars:?}, strategy = '{strategy}', at_s = 1 }}"
    );
    run_phases(Policy::Learned, &format!("{SITES}fault = [{fault}]"))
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
fn no_strategy_of_f_liars_steers_the_learner() {
    let honest_ms = get_settled_p99_ms(&run_phases(Policy::Learned, SITES));
    for strategy in ["force_worst", "thrash", "freeze", "extreme"] {
        let outcome = run_with_false_reports(&[1, 5], strategy);
        let p99_ms = get_settled_p99_ms(&outcome);
        assert!(p99_ms < 1.05 * honest_ms, "{strategy}: {p99_ms} ms, {honest_ms} ms without lies");
        assert_eq!(count_switches(&outcome), 1, "{strategy}");
    }
}

#[test]
fn majority_of_liars_does_steer_it() {
    let honest_ms = get_settled_p99_ms(&run_phases(Policy::Learned, SITES));
    assert!(
        get_settled_p99_ms(&run_with_false_reports(&[1, 2, 4, 5], "force_worst"))
            > 1.15 * honest_ms
    );
    assert!(count_switches(&run_with_false_reports(&[1, 2, 4, 5], "thrash")) > 1);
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
