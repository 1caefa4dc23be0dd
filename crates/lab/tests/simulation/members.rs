//! Members that leave the committee and enter it under load.

use wulan_lab::scenario::{FaultKind, Rate};
use wulan_lab::simulation::ChangeKind::{Admission, NewNode, Removal, Rotation};
use wulan_lab::simulation::{DisruptionKind, NEVER, RunOutcome, Traffic};
use wulan_replica::PeerMessage;
use wulan_types::*;

use crate::key_changes::{add_changes, count_changes};
use crate::support::*;

#[track_caller]
fn assert_members(outcome: &RunOutcome, expected: &[ReplicaId]) {
    for status in &outcome.statuses {
        assert_eq!(Vec::from_iter(status.members.iter().map(|member| member.bank.0)), expected);
    }
}

/// Every remaining member gets another index, twice.
#[test]
fn leader_leaves_and_returns_under_every_protocol_and_replication_mode() {
    for (protocol, replication) in
        ProtocolKind::ALL.into_iter().zip(Replication::ALL.into_iter().cycle())
    {
        let mut plan = create_plan(5, Policy::FixedWith(protocol, replication), 3 * SECOND);
        plan.scenario.request_bytes = 1_024;
        add_changes(&mut plan, &[(300, 0, Removal), (800, 0, Admission), (2_400, 1, Removal)]);
        assert_members(&run_checked(&plan), &[0, 2, 3, 4]);
    }
}

#[test]
fn crashed_members_are_removed_and_the_rest_tolerate_another_fault() {
    let mut plan = create_plan(7, Policy::Learned, 3 * SECOND);
    add_disruption(&mut plan, 1..NEVER, create_fault(FaultKind::Crash, &[1, 4]));
    add_changes(&mut plan, &[(300, 1, Removal), (300, 4, Removal), (1_200, 6, Rotation)]);
    add_disruption(&mut plan, 2_500 * MILLISECOND..NEVER, create_fault(FaultKind::Crash, &[0]));
    assert_members(&run_checked(&plan), &[0, 2, 3, 5, 6]);
}

#[test]
fn candidate_takes_no_seat_before_it_has_caught_up() {
    let mut plan = create_plan(5, Policy::Fixed(ProtocolKind::Pbft), 4 * SECOND);
    plan.parameters.snapshot_interval_us = 200 * MILLISECOND;
    add_disruption(&mut plan, 700 * MILLISECOND..3 * SECOND, create_fault(FaultKind::Wipe, &[2]));
    add_changes(&mut plan, &[(300, 2, Removal), (800, 2, Admission)]);
    let outcome = run_scripted(&plan, |transit| {
        let is_member = transit.keys.committee.find_node(2).is_some();
        assert!(!is_member || !(SECOND..3 * SECOND).contains(&transit.time));
    });
    assert_members(&outcome, &[0, 1, 2, 3, 4]);
}

#[test]
fn power_loss_of_all_replicas_at_any_moment_of_a_removal_loses_nothing() {
    for delay_ms in (0..160).step_by(10) {
        let mut plan = create_plan(5, Policy::Rotate, SECOND);
        plan.parameters.snapshot_interval_us = 100 * MILLISECOND;
        let (start, replicas) = ((300 + delay_ms) * MILLISECOND, (0..5).collect());
        add_disruption(
            &mut plan,
            start..start + 50 * MILLISECOND,
            DisruptionKind::PowerLoss { replicas },
        );
        add_changes(&mut plan, &[(300, 1, Removal), (300, 1, Admission)]);
        assert_eq!(count_changes(&run_checked(&plan)), 2);
    }
}

/// Replica 4 returns to a committee in which no member has its former index.
#[test]
fn returning_replica_follows_several_committees_by_blocks_or_by_a_snapshot() {
    for fault in [FaultKind::Crash, FaultKind::Wipe] {
        for snapshot_interval_us in [15 * SECOND, 200 * MILLISECOND] {
            let mut plan = create_plan(
                7,
                Policy::FixedWith(ProtocolKind::Pbft, Replication::Coded),
                4 * SECOND,
            );
            (plan.parameters.snapshot_interval_us, plan.scenario.request_bytes) =
                (snapshot_interval_us, 1_024);
            add_disruption(&mut plan, 1..3_500 * MILLISECOND, create_fault(fault, &[4]));
            add_changes(
                &mut plan,
                &[(300, 0, Removal), (600, 1, Removal), (900, 1, Admission), (2_400, 2, Removal)],
            );
            assert_members(&run_checked(&plan), &[1, 3, 4, 5, 6]);
        }
    }
}

/// Member 0 learns of no acceptance, and loses its disk after the others have moved on.
#[test]
fn member_that_stays_in_the_old_committee_signs_nothing_that_conflicts() {
    let mut plan = create_plan(5, Policy::Fixed(ProtocolKind::Pbft), 3 * SECOND);
    add_disruption(
        &mut plan,
        1..2 * SECOND,
        create_partition(&[1, 2, 3, 4], &[0], Traffic::Acceptances),
    );
    add_disruption(
        &mut plan,
        SECOND..SECOND + 100 * MILLISECOND,
        create_fault(FaultKind::Wipe, &[0]),
    );
    add_changes(&mut plan, &[(300, 1, Removal)]);
    assert_members(&run_checked(&plan), &[0, 2, 3, 4]);
}

#[test]
fn restart_from_a_snapshot_of_a_smaller_committee_replays_the_new_lane() {
    let mut plan = create_plan(5, Policy::Fixed(ProtocolKind::Pbft), 3 * SECOND);
    let (start, replicas) = (2_500 * MILLISECOND, (0..5).collect());
    add_disruption(
        &mut plan,
        start..start + 50 * MILLISECOND,
        DisruptionKind::PowerLoss { replicas },
    );
    add_changes(&mut plan, &[(300, 4, Removal), (800, 4, Admission)]);
    let mut has_new_lane = false;
    run_scripted(&plan, |transit| {
        let is_admitted = transit.time < start && transit.keys.committee.get_change_count() == 2;
        has_new_lane |= is_admitted
            && matches!(&transit.message, PeerMessage::Batch(batch) if batch.id.lane == 4);
        transit
            .drop_if(is_admitted && matches!(transit.message, PeerMessage::SnapshotSignature(_)));
    });
    assert!(has_new_lane);
}

#[test]
fn new_bank_joins_and_new_nodes_take_all_seats_while_a_thief_keeps_the_old_keys() {
    let policy = Policy::FixedWith(ProtocolKind::Pbft, Replication::Coded);
    let mut plan = create_plan(4, policy, 6 * SECOND);
    (plan.scenario.request_bytes, plan.thief.holds_all_faulty_keys) = (1_024, true);
    plan.scenario.phases[0].rate = Rate::Constant(10.0);
    add_disruption(&mut plan, 1..NEVER, create_fault(FaultKind::Equivocate, &[0]));
    let changes = [0, 1, 2, 3, 4].map(|bank| (300, bank, NewNode(9 - bank)));
    add_changes(&mut plan, &changes);
    add_changes(&mut plan, &[(300, 1, Rotation)]);
    let outcome = run_checked(&plan);
    let status = outcome.statuses.last().unwrap();
    let nodes = Vec::from_iter(status.members.iter().map(|member| member.node_id));
    assert_eq!(nodes, [9, 8, 7, 6, 5]);
}

/// Slow jobs keep batches of the last lane waiting for their prefetch until that lane is gone.
#[test]
fn batches_of_a_removed_lane_are_not_prefetched() {
    let mut plan = create_plan(5, Policy::Fixed(ProtocolKind::Pbft), SECOND);
    plan.scenario.phases[0].rate = Rate::Constant(500.0);
    plan.scenario.workload.reference_fraction = 1.0;
    plan.parameters.synthetic_reference_count = 5 * wulan_ledger::REFERENCE_PAGE_LENGTH as u32;
    plan.noise.mean_job_us = 100 * MILLISECOND;
    plan.required_marks = vec!["prefetch_skips_removed_lane".into()];
    add_changes(&mut plan, &[(600, 4, Removal)]);
    assert_members(&run_checked(&plan), &[0, 1, 2, 3]);
}

/// It trails the members by many blocks for as long as the load lasts.
#[test]
fn candidate_behind_slow_links_becomes_ready_under_load() {
    let duration = 8 * SECOND;
    let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), duration);
    add_changes(&mut plan, &[(300, 4, NewNode(5))]);
    let mut is_admitted = false;
    run_scripted(&plan, |transit| {
        let is_member = transit.keys.committee.find_node(5).is_some();
        is_admitted |= is_member && transit.time < duration;
        if !is_member && [transit.from, transit.to].contains(&5) {
            transit.delay = Some(150 * MILLISECOND);
        }
    });
    assert!(is_admitted);
}

/// The terminals are idle during the changes, and then know only nodes that have left.
#[test]
fn terminals_learn_of_new_members_from_the_nodes_that_have_left() {
    let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), SECOND);
    plan.scenario.phases[0].rate = Rate::Constant(0.0);
    plan.operator.overlaps_changes = true;
    add_changes(&mut plan, &[0, 1, 2, 3].map(|bank| (0, bank, NewNode(4 + bank))));
    let outcome = run_checked(&plan);
    assert!(outcome.requests.iter().any(|request| request.answer.is_executed()));
}
