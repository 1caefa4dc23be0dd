//! The faulty set moves: what a member said before its repair must not help the next f faults.
//!
//! Each `control_` test runs the same schedule without the statement that does the damage.

use std::sync::Arc;

use wulan_consensus::{Message, Proposal};
use wulan_lab::byzantine::create_false_acks;
use wulan_lab::scenario::{Fault, FaultKind, FaultTargets};
use wulan_lab::simulation::adversary::{Step, StepAction, Strategy, Target};
use wulan_lab::simulation::{
    ChangeKind, Plan, PlannedChange, Traffic, Transit, run_plan, run_scripted_plan,
};
use wulan_replica::PeerMessage;
use wulan_types::*;

use crate::support::*;

const REPLICA_COUNTS: [usize; 2] = [4, 31];
const FIRST_REPAIR_START: Micros = 300 * MILLISECOND;
/// The correct replica that receives the statements.
const TARGET: ReplicaId = 2;

#[derive(Clone, Copy)]
enum RepairKind {
    Rotation,
    Rejoin,
}

/// Plans `repairs`, each with its member and its start.
fn create_repair_plan(
    replica_count: usize,
    kind: RepairKind,
    repairs: &[(ReplicaId, Micros)],
    duration: Micros,
) -> Plan {
    let policy = Policy::FixedWith(ProtocolKind::Pbft, Replication::Full);
    let mut plan = create_plan(replica_count, policy, duration);
    for &(bank, start) in repairs {
        match kind {
            RepairKind::Rotation => {
                plan.changes.push(PlannedChange { start, bank, kind: ChangeKind::Rotation })
            }
            RepairKind::Rejoin => {
                let outage = start..start + 100 * MILLISECOND;
                add_disruption(&mut plan, outage, create_fault(FaultKind::Wipe, &[bank]));
            }
        }
    }
    plan
}

/// Member 1 replaces its keys, and f other members may be Byzantine afterwards.
fn create_rotation_plan(replica_count: usize, duration: Micros) -> Plan {
    let repairs = [(1, FIRST_REPAIR_START)];
    let mut plan = create_repair_plan(replica_count, RepairKind::Rotation, &repairs, duration);
    mark_byzantine(&mut plan, &list_byzantine_members(replica_count));
    plan
}

fn get_lane_position(transit: &Transit, replica: ReplicaId, lane: ReplicaId) -> u64 {
    (transit.get_status)(replica)
        .map_or(0, |status| status.members[usize::from(lane)].lane_position)
}

/// Returns whether every replica is ready, and has executed the repair of `member`.
fn is_repair_complete(transit: &Transit, member: ReplicaId) -> bool {
    transit.keys.committee.get_ids().all(|replica| {
        (transit.get_status)(replica).is_some_and(|status| status.is_ready)
            && get_incarnation(get_lane_position(transit, replica, member)) > 0
    })
}

fn broadcast_message(transit: &mut Transit, from: ReplicaId, message: &PeerMessage) {
    let peers = transit.keys.create_keyring(from).get_peers();
    transit.injections.extend(peers.map(|to| (from, to, message.clone())));
}

/// Sends `TARGET` the vote of `member`, with the empty cut if it is a proposal.
fn inject_vote(transit: &mut Transit, member: ReplicaId, value: Vote) {
    let vote = transit.keys.create_keyring(member).sign_value(value);
    let message = match value.kind {
        VoteKind::Proposal => Message::Proposal(Proposal { vote, cut: Arc::default() }),
        _ => Message::Vote(vote),
    };
    transit.injections.push((
        member,
        TARGET,
        PeerMessage::Consensus { epoch: value.epoch, message },
    ));
}

/// f + 1 members are faulty in turn, and each sends `TARGET` the `early_vote` before its repair. In
/// the first epoch after all repairs, f other members send it a commit vote for the empty cut.
/// Returns that vote. If it equals `early_vote`, the senders together are a quorum.
fn run_commit_votes(replica_count: usize, kind: RepairKind, early_vote: Option<Vote>) -> Vote {
    let late_members = list_byzantine_members(replica_count);
    let fault_bound = late_members.len() as u64;
    let early_members = (1..).filter(|member| *member != TARGET && !late_members.contains(member));
    // A rejoin lasts until the next epoch, and f of them run at once.
    let starts = (0..=fault_bound).map(|index| match kind {
        RepairKind::Rotation => FIRST_REPAIR_START * (index + 1),
        RepairKind::Rejoin => FIRST_REPAIR_START + index / fault_bound * SECOND,
    });
    let mut repairs: Vec<_> = early_members.zip(starts).collect();
    let (last_member, last_start) = *repairs.last().unwrap();
    let mut plan = create_repair_plan(replica_count, kind, &repairs, last_start + 2 * SECOND);
    // So few epochs pass that `TARGET` buffers the early votes.
    plan.parameters.epoch_duration_us = SECOND;

    let digest = Cut::default().compute_digest();
    let template = Vote {
        epoch: 0,
        configuration_digest: digest,
        kind: VoteKind::Commit,
        view: 100,
        slot: 4,
        digest,
    };
    let (mut latest_epoch, mut late_vote) = (0, None);
    let outcome = run_scripted_plan(&plan, |transit| {
        let due_before = transit.time + 50 * MILLISECOND;
        for (member, _) in repairs.extract_if(.., |(_, start)| *start <= due_before) {
            inject_vote(transit, member, early_vote.unwrap_or(template));
        }
        let Some((Vote { epoch, configuration_digest, .. }, _)) = get_vote(&transit.message) else {
            return;
        };
        if (transit.from, transit.to) != (TARGET, 0) {
            return;
        }
        if epoch > latest_epoch && late_vote.is_none() {
            latest_epoch = epoch;
            late_vote = is_repair_complete(transit, last_member).then_some(Vote {
                epoch,
                configuration_digest,
                ..template
            });
        }
        // A proposal of a far view is stored only after the decision, so these are repeated.
        if let Some(vote) = late_vote.filter(|vote| vote.epoch == epoch) {
            late_members.iter().for_each(|&member| inject_vote(transit, member, vote));
            // `TARGET` takes the decided cut from the one of these views that member 0 leads.
            for view in (vote.view..).take(replica_count) {
                inject_vote(transit, 0, Vote { kind: VoteKind::Proposal, view, ..vote });
            }
        }
    });
    assert_no_violation(&outcome);
    late_vote.expect("an epoch starts after the repairs")
}

/// A run repeats exactly, so the first one predicts the configuration that the early votes name.
fn run_buffered_commit_votes(kind: RepairKind) {
    for replica_count in REPLICA_COUNTS {
        let vote = run_commit_votes(replica_count, kind, None);
        assert_eq!(run_commit_votes(replica_count, kind, Some(vote)), vote);
    }
}

#[test]
fn buffered_message_of_a_retired_key_causes_no_fork() {
    run_buffered_commit_votes(RepairKind::Rotation);
}

#[test]
fn buffered_message_from_before_a_rejoin_causes_no_fork() {
    run_buffered_commit_votes(RepairKind::Rejoin);
}

/// [`run_buffered_commit_votes`] runs this control with 31 replicas too.
#[test]
fn control_single_decision_claim_causes_no_fork() {
    run_commit_votes(4, RepairKind::Rotation, None);
    run_commit_votes(4, RepairKind::Rejoin, None);
}

/// Between the execution of its replacement at `TARGET` and the certificate, the old key of
/// member 1 acks a forged batch under `incarnation`. Later, f members send and ack that batch.
fn run_ack_of_retired_key(incarnation: u64) {
    // Lane 0 advances more slowly with a smaller share of the load.
    for (replica_count, distance, duration) in [(4, 50, 5 * SECOND), (31, 10, 2 * SECOND)] {
        let (mut forged_batch, mut is_batch_sent) = (None::<Arc<Batch>>, false);
        let outcome =
            run_scripted_plan(&create_rotation_plan(replica_count, duration), |transit| {
                match &transit.message {
                    message
                        if Traffic::HeaderSignatures.contains_message(message)
                            && transit.time < SECOND / 2 =>
                    {
                        transit.delay = Some(30 * MILLISECOND)
                    }
                    PeerMessage::Batch(batch) => {
                        let id = batch.id;
                        transit.drop_if(forged_batch.as_ref().is_some_and(|forged| {
                            id.lane == 0 && id.position >= forged.id.position && id != forged.id
                        }));
                    }
                    _ => {}
                }
                if (transit.from, transit.to) != (TARGET, 3) || is_batch_sent {
                    return;
                }
                let status = (transit.get_status)(TARGET).unwrap();
                let position = status.members[0].lane_position;
                match &forged_batch {
                    None if get_incarnation(status.members[1].lane_position) > 0 => {
                        assert!(status.certified_height < status.executed_height);
                        let parent = Tip { position: position + distance, ..Tip::default() };
                        let id = forged_batch.insert(create_forged_batch(transit, parent)).id;
                        transit.injections.push((
                            1,
                            TARGET,
                            create_false_acks(vec![id], incarnation),
                        ));
                    }
                    Some(batch) if position + 1 == batch.id.position => {
                        assert!(
                            is_repair_complete(transit, 1),
                            "position {position} precedes the repair"
                        );
                        is_batch_sent = true;
                        broadcast_message(transit, 0, &PeerMessage::Batch(batch.clone()));
                        for &member in &list_byzantine_members(replica_count)[1..] {
                            broadcast_message(transit, member, &create_ack(batch.id));
                        }
                    }
                    _ => {}
                }
            });
        assert!(is_batch_sent);
        assert_no_violation(&outcome);
    }
}

#[test]
fn ack_of_a_retired_key_with_a_higher_incarnation_certifies_no_forged_batch() {
    run_ack_of_retired_key(1);
}

#[test]
fn control_ack_of_a_retired_key_with_its_own_incarnation_certifies_no_forged_batch() {
    run_ack_of_retired_key(0);
}

/// Member 1 acks a forged batch under its next incarnation, and rejoins with the same keys. The ack
/// arrives afterwards, when member 0 is the only faulty one.
#[test]
#[should_panic(expected = "without a quorum of acks")]
fn ack_that_a_liar_made_in_advance_ends_with_its_rejoin() {
    let mut plan =
        create_repair_plan(4, RepairKind::Rejoin, &[(1, FIRST_REPAIR_START)], 3 * SECOND);
    mark_byzantine(&mut plan, &[0]);
    let (mut tip, mut forged_id) = (Tip::default(), None);
    let outcome = run_scripted_plan(&plan, |transit| {
        if transit.time >= 2 * SECOND && forged_id.is_none() {
            assert!(is_repair_complete(transit, 1));
            let batch = create_forged_batch(transit, tip);
            broadcast_message(transit, 1, &create_false_acks(vec![*forged_id.insert(batch.id)], 1));
            broadcast_message(transit, 0, &PeerMessage::Batch(batch));
        }
        if let PeerMessage::Batch(batch) = &transit.message
            && (transit.from, batch.id.lane) == (0, 0)
        {
            tip = batch.id.get_tip();
            transit.drop_if(forged_id.is_some());
        }
    });
    assert_no_violation(&outcome);
}

/// A busy CPU delays the first poll after the repair, so a colluder's compact batch precedes it.
#[test]
fn repaired_process_does_not_ack_a_former_colluder_blindly() {
    let mut plan = create_repair_plan(7, RepairKind::Rejoin, &[], SECOND);
    let create_step = |action, delay_us| Step { action, delay_us, is_late: false };
    let compromise = create_step(StepAction::Compromise(Target::Random), 0);
    let all_members = FaultTargets::List((0..7).collect());
    let slow_host =
        Fault { cpu_percent: Some(1.0), ..Fault::new(FaultKind::SlowHost, all_members) };
    add_disruption(&mut plan, 90 * MILLISECOND..200 * MILLISECOND, slow_host.into());
    plan.adversary = Some(Strategy {
        steps: vec![compromise, compromise, create_step(StepAction::Repair, 100 * MILLISECOND)],
        faults: vec![Fault::new(FaultKind::WithholdData, FaultTargets::Leader)],
        ..Strategy::default()
    });
    plan.thief.holds_all_faulty_keys = true;
    (plan.thief.kind_fraction, plan.thief.full_form_count) = (0.0, Some(0));
    let outcome = run_plan(&plan, false);
    assert_no_violation(&outcome);
    assert_eq!(outcome.coverage.counts["recovered_members"], 1);
}

/// After the repair, lane 0 orders two headers that the old key of member 1 has signed for `position`.
fn run_evidence_of_retired_key(position: u64) {
    for replica_count in REPLICA_COUNTS {
        let (mut tip, mut carrier_id) = (Tip::default(), None);
        let outcome =
            run_scripted_plan(&create_rotation_plan(replica_count, 2 * SECOND), |transit| {
                if transit.time >= SECOND && carrier_id.is_none() {
                    assert!(is_repair_complete(transit, 1));
                    let (keys, time) = (transit.keys, transit.unix_time);
                    let keyring = Keyring {
                        signer: keys.create_signer("signing", 1, 0),
                        ..keys.create_keyring(1)
                    };
                    let parent = Tip { position: position - 1, ..Tip::default() };
                    let [first, second] = [1, 2]
                        .map(|time| Batch::sign(&keyring, parent, time, vec![], vec![]).header);
                    let controls = vec![Control::Evidence(Evidence::Batches(first, second).into())];
                    let carrier = Batch::sign(&keys.create_keyring(0), tip, time, controls, vec![]);
                    carrier_id = Some(carrier.id);
                    broadcast_message(transit, 0, &PeerMessage::Batch(carrier.into()));
                }
                if let PeerMessage::Batch(batch) = &transit.message
                    && (transit.from, batch.id.lane) == (0, 0)
                {
                    tip = batch.id.get_tip();
                    transit.drop_if(carrier_id.is_some());
                }
            });
        assert!(outcome.chain.iter().any(|block| block.batches.contains(&carrier_id.unwrap())));
        let member = &outcome.statuses[1].members[1];
        assert_eq!((member.offence_count, member.is_lane_closed), (0, false));
        assert_no_violation(&outcome);
    }
}

#[test]
fn retired_key_yields_no_evidence_at_the_start_of_the_new_incarnation() {
    run_evidence_of_retired_key(1 << SEQUENCE_BITS);
}

#[test]
fn control_retired_key_yields_no_evidence_within_the_new_incarnation() {
    run_evidence_of_retired_key((1 << SEQUENCE_BITS) + 1);
}
