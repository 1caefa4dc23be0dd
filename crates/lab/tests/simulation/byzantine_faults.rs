//! Each lie has its intended effect, and the cluster still saves every request.

use wulan_lab::scenario::FaultKind;
use wulan_lab::simulation::{NEVER, RunOutcome, run_plan};
use wulan_replica::PeerMessage;
use wulan_types::{Policy, ProtocolKind, ReplicaId, SECOND};

use crate::support::{add_disruption, create_fault, create_plan, run_checked, run_scripted};

const PBFT: Policy = Policy::Fixed(ProtocolKind::Pbft);

fn run_with_byzantine_replicas(
    policy: Policy,
    kinds: &[FaultKind],
    byzantine_ids: &[ReplicaId],
) -> RunOutcome {
    let mut plan = create_plan(4, policy, 2 * SECOND);
    kinds
        .iter()
        .for_each(|&kind| add_disruption(&mut plan, 0..NEVER, create_fault(kind, byzantine_ids)));
    run_checked(&plan)
}

/// Returns the replica that leads at the start, and one that does not.
fn find_leader_and_backup(policy: Policy) -> (ReplicaId, ReplicaId) {
    let leader = run_checked(&create_plan(4, policy, SECOND / 10)).statuses[0].leader;
    (leader, (leader + 2) % 4)
}

fn get_median_ms(outcome: &RunOutcome) -> f64 {
    outcome.summary.phases[0].p50_ms.unwrap()
}

#[test]
fn byzantine_replica_without_faults_is_a_correct_replica() {
    let mut plan = create_plan(4, Policy::Rotate, SECOND);
    let expected = run_checked(&plan).chain;
    add_disruption(&mut plan, 100 * SECOND..NEVER, create_fault(FaultKind::Mute, &[0, 1, 2, 3]));
    assert_eq!(run_checked(&plan).chain, expected);
}

#[test]
fn slow_and_censoring_leaders_are_replaced() {
    let (leader, _) = find_leader_and_backup(PBFT);
    for kind in [FaultKind::SlowLeader, FaultKind::SlowLanes, FaultKind::Censor] {
        let outcome = run_with_byzantine_replicas(PBFT, &[kind], &[leader]);
        assert!(outcome.summary.phases[0].p999_ms.unwrap() > 150.0, "{kind} had no effect");
        let later_epochs = &outcome.summary.epochs[2..];
        assert!(
            later_epochs.iter().any(|epoch| epoch.leader != Some(leader)),
            "{kind} went unnoticed"
        );
    }
}

#[test]
fn late_votes_cost_the_fast_path_only() {
    let policy = Policy::WaitingZyzzyva;
    let (_, backup) = find_leader_and_backup(policy);
    let baseline_ms = get_median_ms(&run_with_byzantine_replicas(policy, &[], &[]));
    for kind in [FaultKind::Mute, FaultKind::SlowVotes, FaultKind::SlowFastPath] {
        let median_ms = get_median_ms(&run_with_byzantine_replicas(policy, &[kind], &[backup]));
        assert!(
            (baseline_ms + 3.0..2.0 * baseline_ms).contains(&median_ms),
            "{kind}: {median_ms} ms, {baseline_ms} ms without"
        );
    }
    let unaffected = run_with_byzantine_replicas(PBFT, &[FaultKind::SlowFastPath], &[backup]);
    assert_eq!(unaffected.chain[..100], run_with_byzantine_replicas(PBFT, &[], &[]).chain[..100]);
}

#[test]
fn equivocation_is_ordered_as_evidence_in_every_protocol() {
    for policy in ProtocolKind::ALL.map(Policy::Fixed) {
        let (byzantine_id, witness) = find_leader_and_backup(policy);
        let outcome =
            run_with_byzantine_replicas(policy, &[FaultKind::Equivocate], &[byzantine_id]);
        let members = &outcome.statuses[usize::from(witness)].members;
        for (id, member) in (0..).zip(members) {
            assert_eq!(member.offence_count > 0, id == byzantine_id, "member {id} under {policy}");
        }
    }
}

#[test]
fn other_byzantine_faults_change_the_run_but_lose_no_request() {
    use FaultKind::{Corrupt, Flood, WithholdData, WrongReplies};
    let baseline = run_with_byzantine_replicas(Policy::Rotate, &[], &[]);
    for kind in [Corrupt, Flood, WithholdData, WrongReplies] {
        let outcome = run_with_byzantine_replicas(Policy::Rotate, &[kind], &[1]);
        assert_ne!(outcome.chain[..50], baseline.chain[..50], "{kind}");
    }
}

#[test]
fn more_than_f_permanent_faults_fail_the_check() {
    let (leader, backup) = find_leader_and_backup(PBFT);
    // A fork shows in the votes or in the executed blocks, whichever come first.
    let fork: &[&str] = &["was chosen before", "another replica executed"];
    for (kind, expected) in [(FaultKind::Equivocate, fork), (FaultKind::Crash, &["stall"])] {
        let mut plan = create_plan(4, PBFT, 2 * SECOND);
        add_disruption(&mut plan, 0..NEVER, create_fault(kind, &[leader, backup]));
        let violations = run_plan(&plan, false).summary.check.violations;
        let is_reported = expected.iter().any(|text| violations.concat().contains(text));
        assert!(is_reported, "{kind}: {violations:?}");
    }
}

#[test]
fn leader_cannot_hide_censorship_in_short_epochs() {
    let (leader, _) = find_leader_and_backup(PBFT);
    let mut plan = create_plan(4, PBFT, SECOND);
    plan.parameters.epoch_duration_us = SECOND / 100;
    add_disruption(&mut plan, 0..NEVER, create_fault(FaultKind::Censor, &[leader]));
    assert!(run_checked(&plan).recovery_time < 3 * SECOND);
}

#[test]
fn ten_of_31_colluders_get_no_invalid_signature_executed_and_cause_no_fork() {
    let mut plan = create_plan(31, Policy::Rotate, SECOND / 2);
    plan.noise.tick_us *= 2;
    let byzantine_ids: Vec<_> = (0..30).step_by(3).collect();
    for kind in [FaultKind::Corrupt, FaultKind::Equivocate, FaultKind::WrongReplies] {
        add_disruption(&mut plan, 0..SECOND / 2, create_fault(kind, &byzantine_ids));
    }
    assert!(run_checked(&plan).coverage.counts["evidence_records"] > 0);
}

#[test]
fn correct_lanes_carry_no_forwards_that_cannot_execute() {
    let mut plan = create_plan(4, PBFT, 2 * SECOND);
    add_disruption(&mut plan, 0..NEVER, create_fault(FaultKind::FloodValid, &[1]));
    // Only the flood has requests above the workload's 200 bytes.
    let mut flood_counts = [0; 4];
    run_scripted(&plan, |transit| {
        if let PeerMessage::Batch(batch) = &transit.message {
            let flood =
                batch.list_full_requests().filter(|request| request.get_bytes().len() > 900);
            flood_counts[usize::from(batch.id.lane)] += flood.count();
        }
    });
    assert_eq!(flood_counts.map(|count| count > 0), [false, true, false, false]);
}
