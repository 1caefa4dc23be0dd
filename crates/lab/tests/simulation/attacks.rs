//! The scenarios of `scenarios/attacks/`, at seven members, one rate and five seconds.

use std::path::{Path, PathBuf};

use wulan_lab::records::Answer;
use wulan_lab::scenario::{AckAudience, Fault, FaultKind, FaultTargets, Phase, Rate, Scenario};
use wulan_lab::simulation::{DisruptionKind, NEVER, Plan, RunOutcome, run_plan};
use wulan_types::*;

use crate::retention::{WAIVED, create_retention_plan};
use crate::support::*;

const LIARS: [ReplicaId; 2] = [0, 3];
const CONTROL_NAME: &str = "ten-mute.toml";
/// Certification takes one and a half round trips more than an optimistic proposal.
const MAX_EXTRA_DELAY_MS: f64 = 75.0;
const POLICY: Policy = Policy::FixedWith(ProtocolKind::Zyzzyva, Replication::Coded);

fn get_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/attacks")
}

/// Keeps the faults of the third phase, for an onset and a measured phase.
fn run_attack(name: &str, policy: Policy) -> RunOutcome {
    let mut scenario = Scenario::read_file(&get_directory().join(name)).unwrap();
    (scenario.replicas, scenario.terminals, scenario.accounts) = (7, 70, 1_000);
    let mut attack = scenario.phases.swap_remove(2);
    (attack.rate, attack.loss_percent) = (Rate::Constant(200.0), 0.0);
    for (index, fault) in attack.faults.iter_mut().enumerate() {
        let is_turn = fault.for_s.is_some();
        let liars = if is_turn { vec![LIARS[index % 2]] } else { LIARS.into() };
        (fault.replicas, fault.at_s) = (FaultTargets::List(liars), fault.at_s / 20.0);
        fault.for_s = fault.for_s.map(|duration_s| duration_s / 20.0);
    }
    scenario.phases = Vec::from(
        [("warm_up", 0.5), ("onset", 2.5), ("attack", 2.0)].map(|(name, duration_s)| Phase {
            name: name.into(),
            duration_s,
            ..attack.clone()
        }),
    );
    scenario.phases[0].faults.clear();
    let mut plan = Plan::from_scenario(scenario, policy, 0);
    plan.noise.tick_us = MILLISECOND;
    // The fetch quota limits decoding as it does at 31 members and 60,000 requests a second.
    plan.config.mempool.fetch_bytes_per_s = 200_000;
    let outcome = run_plan(&plan, false);
    assert!(outcome.summary.check.passed, "{name}: {:?}", outcome.summary.check.violations);
    outcome
}

/// Returns the 90th percentile of the correct banks' transfers after the onset. Terminals that have
/// hedged to a liar return to their home replicas only seconds later.
fn compute_correct_p90_ms(outcome: &RunOutcome) -> f64 {
    let first_due_at = outcome.requests.iter().map(|request| request.due_at).min().unwrap();
    let requests = outcome.requests.iter().filter(|request| {
        let transfer = request.operation.get_transfer();
        (3 * SECOND..5 * SECOND).contains(&(request.due_at - first_due_at))
            && transfer.is_some_and(|(from, ..)| !LIARS.contains(&from.bank.0))
    });
    let mut latencies = Vec::from_iter(requests.map(|request| match request.answer {
        Answer::Receipt { .. } => request.answered_at - request.due_at,
        _ => Micros::MAX,
    }));
    latencies.sort_unstable();
    assert!(latencies.len() > 100, "only {} transfers", latencies.len());
    assert!(latencies.last() < Some(&Micros::MAX), "a correct bank's transfer has no receipt");
    (latencies[latencies.len() * 9 / 10] / MILLISECOND) as f64
}

/// Returns a description of the outcome if it breaks a bound.
fn find_failure(name: &str, policy: Policy, control_ms: f64) -> Option<String> {
    let outcome = run_attack(name, policy);
    let records = outcome.chain.iter().filter_map(|block| block.decision.get_record());
    let blamed =
        Vec::from_iter(records.flat_map(|record| &record.decision.reasons).filter_map(|reason| {
            match *reason {
                Reason::LeaderFailed { leader, .. } => Some(leader),
                Reason::ShardsWithheld { lane, .. } => Some(lane),
                _ => None,
            }
        }));
    let phases = &outcome.summary.phases;
    let (p90_ms, view_changes) = (compute_correct_p90_ms(&outcome), phases[2].view_changes);
    let gap_ms = phases[1].longest_gap_ms;
    let text = format!(
        "{name}, {policy}: p90_ms {p90_ms}, control_ms {control_ms}, gap_ms {gap_ms}, view_changes {view_changes}, blamed {blamed:?}"
    );
    println!("{text}");
    let is_bounded =
        p90_ms <= control_ms + MAX_EXTRA_DELAY_MS && gap_ms <= 1_000.0 && view_changes == 0;
    (!is_bounded || blamed.iter().any(|member| !LIARS.contains(member))).then_some(text)
}

#[test]
fn no_attack_slows_the_correct_banks_much_more_than_mute_members_do() {
    let control_ms = compute_correct_p90_ms(&run_attack(CONTROL_NAME, POLICY));
    let entries = std::fs::read_dir(get_directory()).unwrap();
    let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let attacks = names.filter(|name| name != CONTROL_NAME && name != "burst.toml");
    let failures =
        Vec::from_iter(attacks.filter_map(|name| find_failure(&name, POLICY, control_ms)));
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn withheld_batches_and_acks_slow_no_protocol() {
    let mut failures = Vec::new();
    for protocol in ProtocolKind::ALL {
        let policy = Policy::FixedWith(protocol, Replication::Coded);
        let control_ms = compute_correct_p90_ms(&run_attack(CONTROL_NAME, policy));
        failures.extend(find_failure("acks-to-leader.toml", policy, control_ms));
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

/// The liars never heal, so the run passes only if the correct members rebuild all their shards alone.
#[test]
fn shards_outlast_a_power_loss_and_pruning_during_an_attack() {
    for audience in [None, Some(AckAudience::Leader)] {
        let retention = RetentionPolicy { duration_s: Some(3), waives_archives: false, ..WAIVED };
        let mut plan = create_retention_plan(7, 9, Some(retention));
        plan.storage.has_archives = true;
        for kind in [FaultKind::Mute, FaultKind::WithholdData] {
            add_disruption(&mut plan, 0..NEVER, create_fault(kind, &LIARS));
        }
        if audience.is_some() {
            let fault = Fault::new(FaultKind::WithholdAcks, FaultTargets::List(LIARS.into()));
            add_disruption(&mut plan, 0..NEVER, Fault { audience, ..fault }.into());
        }
        let power_loss = DisruptionKind::PowerLoss { replicas: (0..7).collect() };
        add_disruption(&mut plan, 3 * SECOND..3 * SECOND + 100 * MILLISECOND, power_loss);
        let statuses = run_checked(&plan).statuses;
        for history in [1, 2, 4, 5, 6].map(|member| &statuses[member].history) {
            assert!(history.watermark > 1, "{history:?}");
        }
    }
}
