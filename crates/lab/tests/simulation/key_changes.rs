//! Changes of the members' keys and addresses under load.

use std::collections::BTreeSet;

use wulan_lab::scenario::FaultKind;
use wulan_lab::simulation::ChangeKind::{Addresses, Rotation, Theft};
use wulan_lab::simulation::{ChangeKind, NEVER, Plan, PlannedChange, RunOutcome, Traffic, Transit};
use wulan_replica::{PeerMessage, TransferRequest, TransferResponse};
use wulan_types::*;

use crate::support::*;

pub fn add_changes(plan: &mut Plan, changes: &[(Micros, ReplicaId, ChangeKind)]) {
    let convert =
        |&(start_ms, bank, kind)| PlannedChange { start: start_ms * MILLISECOND, bank, kind };
    plan.changes.extend(changes.iter().map(convert));
}

pub fn count_changes(outcome: &RunOutcome) -> usize {
    let records = outcome.chain.iter().filter_map(|block| block.decision.get_record());
    records.filter(|record| record.input.key_change.is_some()).count()
}

/// The run ends only after the victim's lane has advanced, and its closure would outlast the run.
#[test]
fn new_keys_shut_out_the_thief_and_clear_the_record_under_every_protocol() {
    for protocol in ProtocolKind::ALL {
        let mut plan = create_plan(4, Policy::Fixed(protocol), 2 * SECOND);
        plan.parameters.lane_closure_us = 3_600 * SECOND;
        add_disruption(&mut plan, 0..NEVER, create_fault(FaultKind::Equivocate, &[0]));
        add_changes(&mut plan, &[(1_000, 0, Theft)]);
        let mut has_violation = false;
        let outcome = run_scripted(&plan, |transit| {
            has_violation = has_violation
                || (transit.get_status)(1)
                    .is_some_and(|status| status.members[0].offence_count > 0);
        });
        assert_eq!((has_violation, count_changes(&outcome)), (true, 1), "{protocol}");
        let violation_counts =
            outcome.statuses.iter().map(|status| status.members[0].offence_count);
        assert_eq!(violation_counts.collect::<Vec<_>>(), [0; 4], "{protocol}");
    }
}

#[test]
fn rotation_completes_while_f_other_members_are_down() {
    for protocol in ProtocolKind::ALL {
        let mut plan = create_plan(4, Policy::Fixed(protocol), 2 * SECOND);
        add_disruption(&mut plan, 1..NEVER, create_fault(FaultKind::Crash, &[3]));
        add_changes(&mut plan, &[(1_000, 1, Rotation)]);
        assert_eq!(count_changes(&run_checked(&plan)), 1, "{protocol}");
    }
}

/// Only member 5 still has a key that the returning replica knows.
#[test]
fn returning_replica_follows_several_changes_by_blocks_or_by_a_snapshot() {
    for fault in [FaultKind::Crash, FaultKind::Wipe] {
        for snapshot_interval_us in [15 * SECOND, 200 * MILLISECOND] {
            let policy = Policy::FixedWith(ProtocolKind::Pbft, Replication::Coded);
            let mut plan = create_plan(7, policy, 5 * SECOND);
            plan.parameters.snapshot_interval_us = snapshot_interval_us;
            add_disruption(&mut plan, 1..4_500 * MILLISECOND, create_fault(fault, &[6]));
            let banks = [0, 1, 2, 3, 4, 0];
            let starts_ms = (100..).step_by(600);
            let rotations: Vec<_> =
                starts_ms.zip(banks).map(|(start_ms, bank)| (start_ms, bank, Rotation)).collect();
            add_changes(&mut plan, &rotations);
            add_changes(&mut plan, &[(0, 5, Addresses)]);
            let outcome = run_checked(&plan);
            assert_eq!((count_changes(&outcome), outcome.statuses.len()), (7, 7));
        }
    }
}

#[test]
fn power_loss_of_all_replicas_at_any_moment_of_a_change_loses_nothing() {
    for delay_ms in (0..200).step_by(10) {
        let mut plan = create_plan(4, Policy::Rotate, SECOND);
        plan.parameters.snapshot_interval_us = 100 * MILLISECOND;
        let start = (300 + delay_ms) * MILLISECOND;
        let power_loss =
            wulan_lab::simulation::DisruptionKind::PowerLoss { replicas: vec![0, 1, 2, 3] };
        add_disruption(&mut plan, start..start + 50 * MILLISECOND, power_loss);
        add_changes(&mut plan, &[(300, 2, Theft)]);
        assert_eq!(count_changes(&run_checked(&plan)), 1);
    }
}

/// With member 3 down, members 0 and 2 cannot commit the change without the old key's votes.
#[test]
fn member_that_alone_executed_its_retirement_still_votes_in_that_epoch_after_a_restart() {
    for delay_ms in (0..60).step_by(3) {
        let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), SECOND);
        let (start, end) = ((300 + delay_ms) * MILLISECOND, 500 * MILLISECOND);
        add_disruption(&mut plan, 1..NEVER, create_fault(FaultKind::Crash, &[3]));
        add_disruption(&mut plan, start..end, create_partition(&[1], &[0, 2], Traffic::All));
        add_disruption(&mut plan, 450 * MILLISECOND..end, create_fault(FaultKind::Crash, &[1]));
        add_changes(&mut plan, &[(300, 1, Rotation)]);
        assert_eq!(count_changes(&run_checked(&plan)), 1);
    }
}

/// Member 1 rotates its keys. From `start_ms` on only `committer` and member 3 commit, and only
/// `certifier` gets header signatures. Member 3 serves no block, and then crashes for good.
fn run_minority_handover(
    start_ms: Micros,
    (committer, certifier): (ReplicaId, ReplicaId),
    mut script: impl FnMut(&mut Transit),
) {
    let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), SECOND);
    let interval = start_ms * MILLISECOND..600 * MILLISECOND;
    let excluded = Vec::from_iter((0..3).filter(|&id| id != committer));
    let others = Vec::from_iter((0..4).filter(|&id| id != certifier));
    for (targets, traffic) in
        [(&excluded, Traffic::Votes(VoteKind::Commit)), (&others, Traffic::HeaderSignatures)]
    {
        add_disruption(
            &mut plan,
            interval.clone(),
            create_partition(&[0, 1, 2, 3], targets, traffic),
        );
    }
    add_disruption(&mut plan, 550 * MILLISECOND..NEVER, create_fault(FaultKind::Crash, &[3]));
    add_changes(&mut plan, &[(300, 1, Rotation)]);
    let outcome = run_scripted(&plan, |transit| {
        let is_response = matches!(transit.message, PeerMessage::TransferResponse { .. });
        transit.drop_if(is_response && transit.from == 3);
        script(transit)
    });
    assert_eq!(count_changes(&outcome), 1);
}

#[test]
fn lagging_members_reach_the_change_and_take_no_forged_ancestor() {
    let mut forgery_count = 0;
    for start_ms in (280..350).step_by(10) {
        for (genuine_count, forges_header) in [(0, false), (0, true), (1, false), (1, true)] {
            run_minority_handover(start_ms, (2, 3), |transit| {
                if let PeerMessage::TransferResponse {
                    response: TransferResponse::Metadata(blocks),
                    ..
                } = &mut transit.message
                    && transit.time < SECOND
                {
                    for block in blocks.iter_mut().skip(genuine_count) {
                        forgery_count += 1;
                        block.cut = Cut::default();
                        if forges_header {
                            block.certificate.header.cut_digest = block.cut.compute_digest();
                        }
                    }
                }
            });
        }
    }
    assert!(forgery_count > 0, "no run fetched a block");
}

#[test]
fn retired_replica_runs_until_it_can_pass_on_the_only_certificate() {
    for start_ms in (280..350).step_by(10) {
        run_minority_handover(start_ms, (1, 1), |transit| {
            let has_certificate = matches!(
                transit.message,
                PeerMessage::KeyChanges(_) | PeerMessage::TransferResponse { .. }
            );
            transit.drop_if(has_certificate && transit.time < 4 * SECOND);
        });
    }
}

#[test]
fn rotation_outlasts_the_loss_of_the_only_certificate() {
    for start_ms in (280..350).step_by(10) {
        run_minority_handover(start_ms, (1, 3), |transit| {
            transit.drop_if(
                transit.from == 3 && matches!(transit.message, PeerMessage::KeyChanges(_)),
            );
        });
    }
}

/// Member 0 has every key of the genesis. The latest snapshot precedes their retirement.
#[test]
fn returning_replica_takes_no_snapshot_and_no_history_that_retired_keys_forged() {
    // The forged offer arrives before or after replica 3 learns of the change.
    let cases = [0, 300 * MILLISECOND].map(|delay| [(delay, false), (delay, true)]);
    for (offer_delay, is_forger_first) in cases.concat() {
        let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), 7 * SECOND);
        plan.parameters.snapshot_interval_us = 4 * SECOND;
        mark_byzantine(&mut plan, &[0]);
        add_disruption(&mut plan, 1..4_900 * MILLISECOND, create_fault(FaultKind::Crash, &[3]));
        add_changes(&mut plan, &[(4_300, 1, Rotation)]);
        let (mut forged_height, mut fetched_height) = (None, None);
        let (mut forged_blocks, mut genuine_blocks) = (BTreeSet::new(), BTreeSet::new());
        run_scripted(&plan, |transit| {
            let (keys, cluster_id) = (transit.keys, &transit.keys.committee.cluster_id);
            let sign_digest = |digest| {
                let sign_as = |id| (id, keys.create_signer("signing", id, 0).sign_digest(&digest));
                vec![sign_as(0), sign_as(1)]
            };
            let response = match &mut transit.message {
                PeerMessage::TransferRequest {
                    request: TransferRequest::Chunk { height, .. },
                    ..
                } => return fetched_height = Some(*height),
                PeerMessage::TransferResponse { response, .. } => response,
                _ => return,
            };
            match response {
                TransferResponse::SnapshotCertificate(offer) if transit.from == 0 => {
                    transit.delay = Some(offer_delay);
                    offer.block.header.height += 1;
                    offer.manifest.height = *forged_height.insert(offer.block.header.height);
                    offer.manifest.header_digest = offer.block.header.compute_digest(cluster_id);
                    offer.block.signatures = sign_digest(offer.manifest.header_digest);
                    offer.signatures = sign_digest(offer.manifest.compute_digest(cluster_id));
                }
                // Without these blocks, replica 3 needs the snapshot.
                TransferResponse::Metadata(_) if transit.to == 3 && fetched_height.is_none() => {
                    transit.delay = None;
                }
                // Member 0 must get a request for the history, however slow it has been.
                TransferResponse::Metadata(blocks)
                    if transit.from != 0
                        && is_forger_first
                        && forged_blocks.is_empty()
                        && blocks[0].results.is_some() =>
                {
                    *response = TransferResponse::Unavailable;
                }
                TransferResponse::Metadata(blocks) => {
                    for block in blocks.iter_mut().filter(|block| block.results.is_some()) {
                        let BlockCertificate { header, signatures } = &mut block.certificate;
                        if transit.from == 0 {
                            header.ledger_time -= 1;
                            *signatures = sign_digest(header.compute_digest(cluster_id));
                            forged_blocks.insert(header.height);
                        } else {
                            genuine_blocks.insert(header.height);
                        }
                    }
                }
                _ => {}
            }
        });
        assert_eq!(fetched_height, Some(forged_height.unwrap() - 1), "{offer_delay}");
        assert!(
            !forged_blocks.is_empty() || (offer_delay > 0 && !is_forger_first),
            "{offer_delay}"
        );
        assert!(forged_blocks.is_subset(&genuine_blocks), "a forged block was not fetched again");
    }
}

/// Only members 0 and 1 certify some blocks. Member 2 executes them, and member 3 skips them by a
/// snapshot. Then member 1 crashes for good, and member 0 rotates onto an empty data directory.
#[test]
fn rotation_completes_although_only_the_leaving_members_have_certified_some_blocks() {
    let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), 2 * SECOND);
    plan.parameters.snapshot_interval_us = 200 * MILLISECOND;
    plan.operator.replaces_disks = true;
    let crashed_at = 1_400 * MILLISECOND;
    add_disruption(&mut plan, 1..700 * MILLISECOND, create_fault(FaultKind::Crash, &[3]));
    add_disruption(&mut plan, crashed_at..NEVER, create_fault(FaultKind::Crash, &[1]));
    for (sources, targets, traffic) in [
        (&[0, 1, 3][..], &[2][..], Traffic::HeaderSignatures),
        (&[0, 1, 3], &[2], Traffic::CatchUp),
        (&[1], &[0], Traffic::CatchUp),
    ] {
        add_disruption(&mut plan, 1..crashed_at, create_partition(sources, targets, traffic));
    }
    add_changes(&mut plan, &[(1_200, 0, Rotation)]);
    let outcome = run_scripted(&plan, |transit| {
        if let PeerMessage::TransferRequest {
            request: TransferRequest::Metadata { first_height, with_results, .. },
            ..
        } = &transit.message
        {
            let has_snapshot = (transit.get_status)(transit.from)
                .is_some_and(|status| (1..*first_height).contains(&status.snapshot_height));
            transit.drop_if(transit.time < crashed_at && (*with_results || !has_snapshot))
        }
    });
    assert_eq!(count_changes(&outcome), 1);
}
