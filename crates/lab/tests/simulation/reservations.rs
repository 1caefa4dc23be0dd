//! Two-phase payments across switches and recoveries. The checker's model judges each entry.

use wulan_lab::scenario::{FaultKind, Rate};
use wulan_lab::simulation::{DisruptionKind, Plan};
use wulan_types::{MILLISECOND, Outcome, Policy, ProtocolKind, Rejection, SECOND};

use crate::support::*;

fn create_two_phase_plan(policy: Policy, duration_s: u64, timeout_s: f64) -> Plan {
    let mut plan = create_plan(4, policy, duration_s * SECOND);
    let mix = &mut plan.scenario.workload;
    (mix.two_phase_fraction, mix.acceptance_timeout_s) = (0.8, Some(timeout_s));
    (mix.two_phase_decline_fraction, mix.two_phase_timeout_fraction) = (0.2, 0.2);
    mix.reference_reuse_fraction = 0.3;
    plan
}

/// Replica 3 fetches a snapshot with open reservations, and then the blocks with their resolutions.
#[test]
fn reservations_end_once_across_switches_a_wipe_and_a_power_loss() {
    let mut plan = create_two_phase_plan(Policy::Rotate, 5, 1.0);
    plan.parameters.snapshot_interval_us = 300 * MILLISECOND;
    plan.reads_statements = true;
    add_disruption(&mut plan, SECOND..2 * SECOND, create_fault(FaultKind::Wipe, &[3]));
    add_disruption(
        &mut plan,
        3 * SECOND..3 * SECOND + 1,
        DisruptionKind::PowerLoss { replicas: vec![0, 1, 2] },
    );
    add_disruption(&mut plan, 4 * SECOND..5 * SECOND, create_fault(FaultKind::Crash, &[0]));
    let outcome = run_checked(&plan);
    assert!(outcome.coverage.counts["snapshot_jumps"] > 0);
    let (mut open_count, mut outcomes_after_switch) = (0, Vec::new());
    for block in &outcome.chain {
        for entry in &block.entries {
            open_count += usize::from(matches!(entry.outcome, Outcome::Reserved { .. }));
            let Some(resolution) = entry.operation.get_resolution() else { continue };
            open_count -= 1;
            let first_header = &outcome.chain[resolution.reservation.height as usize - 1].header;
            outcomes_after_switch
                .extend((first_header.protocol != block.header.protocol).then_some(entry.outcome));
        }
    }
    assert_eq!(open_count, 0);
    for expected in [
        Outcome::Settled,
        Outcome::Rejected(Rejection::Declined),
        Outcome::Rejected(Rejection::TimedOut),
    ] {
        assert!(outcomes_after_switch.contains(&expected), "{expected:?}");
    }
}

#[test]
fn an_idle_cluster_orders_a_block_when_a_reservation_is_due() {
    let mut plan = create_two_phase_plan(Policy::Fixed(ProtocolKind::Pbft), 1, 10.0);
    plan.config.idle_timeout_us = 2 * SECOND;
    let mut pause = plan.scenario.phases[0].clone();
    (pause.name, pause.duration_s, pause.rate) = ("pause".into(), 15.0, Rate::Constant(0.0));
    plan.scenario.phases.push(pause);
    let (chain, mut timeout_count) = (run_checked(&plan).chain, 0);
    for block in &chain {
        for entry in
            block.entries.iter().filter(|own| own.outcome == Outcome::Rejected(Rejection::TimedOut))
        {
            let Some(resolution) = entry.operation.get_resolution() else { continue };
            let reserved_at = chain[resolution.reservation.height as usize - 1].header.ledger_time;
            assert!(block.header.ledger_time < reserved_at + 11 * SECOND, "{:?}", block.header);
            timeout_count += 1;
        }
    }
    assert!(timeout_count > 0);
}
