//! References across every kind of recovery. The checker's model judges each outcome.

use wulan_lab::scenario::FaultKind;
use wulan_lab::simulation::DisruptionKind;
use wulan_ledger::REFERENCE_PAGE_LENGTH;
use wulan_types::{MILLISECOND, Outcome, Policy, ReferenceLimits, Rejection, SECOND};

use crate::support::*;

/// Replica 3 fetches a snapshot, and must then agree with replicas 1 and 2, since 0 is down. Each
/// table fills a page during the run, which is a chunk under rules version 6.
#[test]
fn fetched_and_restarted_replicas_hold_the_earlier_references() {
    [6, wulan_types::LATEST_RULES_VERSION].into_iter().for_each(recover_references);
}

fn recover_references(version: wulan_types::RulesVersion) {
    let mut plan = create_plan(4, Policy::Rotate, 5 * SECOND);
    plan.parameters.rules_version = Some(version);
    plan.parameters.snapshot_interval_us = 300 * MILLISECOND;
    plan.parameters.synthetic_reference_count = 4 * (REFERENCE_PAGE_LENGTH as u32 - 3);
    plan.scenario.workload.reference_fraction = 1.0;
    plan.scenario.workload.reference_reuse_fraction = 0.8;
    // Only a payment without an acceptance time has the standard lifetime, whose page is nearly full.
    plan.scenario.workload.reference_terms_fraction = 0.5;
    add_disruption(&mut plan, SECOND..2 * SECOND, create_fault(FaultKind::Wipe, &[3]));
    let power_loss = DisruptionKind::PowerLoss { replicas: vec![0, 1, 2] };
    add_disruption(&mut plan, 3 * SECOND..3 * SECOND + 1, power_loss);
    add_disruption(&mut plan, 4 * SECOND..5 * SECOND, create_fault(FaultKind::Crash, &[0]));
    let outcome = run_checked(&plan);
    assert!(outcome.coverage.counts["snapshot_jumps"] > 0);
    assert!(outcome.coverage.counts["reference_conflicts"] > 0);
    let first_block = outcome.chain.iter().find(|block| !block.entries.is_empty()).unwrap();
    let start_time = first_block.header.ledger_time + SECOND;
    let is_early = |height| outcome.chain[height as usize - 1].header.ledger_time < start_time;
    let late_blocks =
        outcome.chain.iter().filter(|block| block.header.ledger_time > start_time + 3 * SECOND);
    assert!(late_blocks.flat_map(|block| &block.entries).any(
        |entry| matches!(entry.outcome, Outcome::AlreadySettled { height, .. } if is_early(height))
    ));
}

#[test]
fn payments_with_random_terms_meet_every_rule_across_a_power_loss() {
    let mut plan = create_plan(4, Policy::Rotate, 5 * SECOND);
    plan.parameters.snapshot_interval_us = 300 * MILLISECOND;
    plan.parameters.references = Some(ReferenceLimits { window_us: 2 * SECOND, capacity: 20 });
    plan.scenario.phases[0].rate = wulan_lab::scenario::Rate::Constant(300.0);
    let mix = &mut plan.scenario.workload;
    (mix.reference_fraction, mix.reference_reuse_fraction) = (1.0, 0.8);
    (mix.reference_terms_fraction, mix.reference_lifetime_s) = (0.7, Some(1.0));
    let power_loss = DisruptionKind::PowerLoss { replicas: vec![0, 1, 2, 3] };
    add_disruption(&mut plan, 2 * SECOND..2 * SECOND + 1, power_loss);
    let chain = run_checked(&plan).chain;
    for reason in [
        Rejection::PaymentExpired,
        Rejection::PaymentPostdated,
        Rejection::DeadlinePassed,
        Rejection::ContentNotComparable,
        Rejection::RecordNotRenewed,
        Rejection::ReferenceTableFull,
    ] {
        let mut entries = chain.iter().flat_map(|block| &block.entries);
        assert!(entries.any(|entry| entry.outcome == Outcome::Rejected(reason)), "{reason:?}");
    }
}
