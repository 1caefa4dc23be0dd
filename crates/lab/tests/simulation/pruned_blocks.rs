//! Quorums that can resume only from a snapshot, because their members serve no older block.

use wulan_lab::scenario::FaultKind;
use wulan_lab::simulation::{
    ChangeKind, DisruptionKind, NEVER, Plan, PlannedChange, Traffic, Transit, run_scripted_plan,
};
use wulan_replica::{PeerMessage, TransferResponse};
use wulan_types::*;

use crate::support::*;

const DURATION: Micros = 14 * SECOND;

fn create_pruning_plan() -> Plan {
    let policy = Policy::FixedWith(ProtocolKind::Pbft, Replication::Full);
    let mut plan = create_plan(4, policy, DURATION);
    plan.parameters.snapshot_interval_us = SECOND;
    plan
}

/// Asserts that replicas 0 to 2 are ready near the end, while no replica serves a block that its
/// snapshot covers.
fn assert_quorum_resumes(plan: &Plan, mut script: impl FnMut(&mut Transit)) {
    let mut problems = None;
    let outcome = run_scripted_plan(plan, |transit| {
        let get_status = transit.get_status;
        if transit.time >= DURATION - SECOND {
            problems.get_or_insert_with(|| [0, 1, 2].map(|id| get_status(id).unwrap().problem));
            return;
        }
        if let PeerMessage::TransferResponse { response, .. } = &mut transit.message
            && let TransferResponse::Metadata(blocks) = response
            && let Some(status) = get_status(transit.from)
            && blocks[0].certificate.header.height <= status.snapshot_height
        {
            *response = TransferResponse::Unavailable;
        }
        script(transit);
    });
    assert_eq!(problems, Some([None; 3]));
    assert_eq!(outcome.summary.check.violations, [""; 0]);
}

/// Replica 3 crashes, and bank 0 then moves to new keys and an empty disk.
fn create_replacement_plan() -> Plan {
    let mut plan = create_pruning_plan();
    let start = 2_500 * MILLISECOND;
    add_disruption(&mut plan, start..NEVER, create_fault(FaultKind::Crash, &[3]));
    plan.changes.push(PlannedChange { start, bank: 0, kind: ChangeKind::Rotation });
    plan.operator.replaces_disks = true;
    plan
}

#[test]
fn key_replacement_resumes_with_unequal_round_trips() {
    assert_quorum_resumes(&create_replacement_plan(), |transit| {
        // A timeout ranks a peer last, as a long round trip does.
        if matches!(transit.message, PeerMessage::TransferResponse { .. }) && transit.from == 2 {
            transit.drop_if(transit.time < 5 * SECOND);
        }
    });
}

/// Makes replica 2 miss the second snapshot, and all later signatures until their senders know
/// `change_count` key changes.
fn drop_snapshot_signatures(transit: &mut Transit, change_count: u32) {
    let is_dropped = match &transit.message {
        _ if transit.to != 2 || transit.time < 1_500 * MILLISECOND => false,
        PeerMessage::SnapshotSignature(_) => {
            (transit.get_status)(transit.from).unwrap().confirmed_change_count < change_count
        }
        PeerMessage::TransferResponse {
            response: TransferResponse::SnapshotCertificate(offer),
            ..
        } => {
            offer.block.header.ledger_time + transit.time < transit.unix_time + 2_300 * MILLISECOND
        }
        _ => false,
    };
    transit.drop_if(is_dropped);
}

#[test]
fn key_replacement_resumes_with_unequal_snapshots() {
    assert_quorum_resumes(&create_replacement_plan(), |transit| {
        drop_snapshot_signatures(transit, 1)
    });
}

#[test]
fn snapshot_of_a_key_change_survives_lost_signatures_and_a_restart() {
    let mut plan = create_replacement_plan();
    let power_loss = DisruptionKind::PowerLoss { replicas: vec![1, 2] };
    add_disruption(&mut plan, 3_400 * MILLISECOND..4 * SECOND, power_loss);
    assert_quorum_resumes(&plan, |transit| drop_snapshot_signatures(transit, 2));
}

#[test]
fn executed_blocks_whose_certificates_are_pruned_do_not_halt_a_quorum() {
    let mut plan = create_pruning_plan();
    add_disruption(&mut plan, 0..NEVER, create_fault(FaultKind::Crash, &[3]));
    assert_quorum_resumes(&plan, |transit| {
        let has_certificate = Traffic::HeaderSignatures.contains_message(&transit.message)
            || matches!(transit.message, PeerMessage::TransferResponse { .. });
        let is_isolated = transit.to == 2 && (SECOND / 2..2 * SECOND).contains(&transit.time);
        transit.drop_if(has_certificate && is_isolated);
    });
}
