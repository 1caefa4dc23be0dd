//! A rotation whose block only the outgoing member and f faulty members have executed.

use std::ops::Range;

use wulan_lab::scenario::FaultKind;
use wulan_lab::simulation::{
    ChangeKind, NEVER, Plan, PlannedChange, Traffic, Transit, run_scripted_plan,
};
use wulan_replica::{EarlyReceiptMessage, PeerMessage, TransferResponse};
use wulan_types::*;

use crate::support::*;

const OUTGOING_MEMBER: ReplicaId = 1;
const CRASH_TIME: Micros = 550 * MILLISECOND;
const RESTART_INTERVAL: Range<Micros> = 560 * MILLISECOND..700 * MILLISECOND;

fn create_handover_plan(replica_count: usize, protocol: ProtocolKind) -> Plan {
    let mut plan =
        create_plan(replica_count, Policy::FixedWith(protocol, Replication::Full), SECOND);
    let (start, kind) = (300 * MILLISECOND, ChangeKind::Rotation);
    plan.changes.push(PlannedChange { start, bank: OUTGOING_MEMBER, kind });
    plan
}

fn find_change_header(plan: &Plan) -> BlockHeader {
    let block = run_checked(plan).chain.into_iter().find(|block| {
        block.decision.get_record().is_some_and(|record| record.input.key_change.is_some())
    });
    block.unwrap().header.clone()
}

struct MinorityRotation {
    plan: Plan,
    /// The f members that commit the change's block, serve no block, and crash at `CRASH_TIME`.
    faulty_members: Vec<ReplicaId>,
    /// The header of the change's block in a run without faults.
    header: BlockHeader,
}

impl MinorityRotation {
    /// `restart` tells what happens to the outgoing member's disk in `RESTART_INTERVAL`.
    fn new(mut plan: Plan, restart: FaultKind) -> Self {
        let header = find_change_header(&plan);
        let faulty_members = Vec::from_iter((3..).take(get_fault_bound(plan.scenario.replicas)));
        let crash = create_fault(FaultKind::Crash, &faulty_members);
        add_disruption(&mut plan, CRASH_TIME..NEVER, crash);
        add_disruption(&mut plan, RESTART_INTERVAL, create_fault(restart, &[OUTGOING_MEMBER]));
        Self { plan, faulty_members, header }
    }

    /// Lets only the minority commit the last `block_count` blocks before the change, and only the
    /// faulty members certify them.
    fn exclude_majority(&self, transit: &mut Transit, block_count: u64) {
        let BlockHeader { epoch: last_epoch, slot, height, .. } = self.header;
        let is_faulty = |member| self.faulty_members.contains(&member);
        let is_dropped = match &transit.message {
            PeerMessage::Consensus { epoch, .. } if *epoch == last_epoch => {
                let vote = get_vote(&transit.message);
                Traffic::Votes(VoteKind::Commit).contains_message(&transit.message)
                    && vote.is_none_or(|(vote, _)| vote.slot + block_count > slot)
                    && !is_faulty(transit.to)
                    && transit.to != OUTGOING_MEMBER
            }
            PeerMessage::HeaderSignature(signature) => {
                signature.height + block_count > height && !is_faulty(transit.to)
            }
            PeerMessage::EarlyReceipt(EarlyReceiptMessage::Signature(signature)) => {
                signature.height + block_count > height && !is_faulty(transit.to)
            }
            PeerMessage::TransferResponse { .. } | PeerMessage::HandoverBlocks(_) => {
                is_faulty(transit.from)
            }
            _ => false,
        };
        transit.drop_if(is_dropped);
    }

    /// The faulty members pass on the proof, which closes the links of the outgoing member.
    fn run_with_proof(&self) {
        let (mut is_proof_sent, mut informed_members) = (false, ReplicaSet::default());
        let outcome = run_scripted_plan(&self.plan, |transit| {
            if transit.time >= RESTART_INTERVAL.start {
                return;
            }
            self.exclude_majority(transit, 1);
            transit.drop_if(is_proof_sent && transit.from == OUTGOING_MEMBER);
            match &transit.message {
                PeerMessage::KeyChanges(_) => is_proof_sent = true,
                PeerMessage::Progress(progress) if progress.key_change_count > 0 => {
                    informed_members.insert(transit.from);
                }
                _ => {}
            }
        });
        informed_members.insert(OUTGOING_MEMBER);
        assert!(is_proof_sent);
        assert_eq!(informed_members.get_count(), self.plan.scenario.replicas);
        assert!(outcome.summary.check.passed, "{:?}", outcome.summary.check.violations);
    }
}

#[test]
fn confirmed_rotation_onto_an_empty_data_directory_does_not_halt_the_cluster() {
    for replica_count in [4, 31] {
        let plan = create_handover_plan(replica_count, ProtocolKind::Pbft);
        MinorityRotation::new(plan, FaultKind::Wipe).run_with_proof();
    }
}

#[test]
fn control_confirmed_rotation_with_the_data_directory_does_not_halt_the_cluster() {
    for replica_count in [4, 31] {
        let plan = create_handover_plan(replica_count, ProtocolKind::Pbft);
        MinorityRotation::new(plan, FaultKind::Crash).run_with_proof();
    }
}

/// Its signature would complete a proof of blocks that no other correct member can recover.
#[test]
fn outgoing_member_withholds_its_signature_until_a_correct_member_has_the_parent() {
    let mut plan = create_handover_plan(4, ProtocolKind::Pbft);
    plan.parameters.epoch_duration_us = 2 * SECOND;
    let mut rotation = MinorityRotation::new(plan, FaultKind::Crash);
    rotation.plan.disruptions.retain(|disruption| disruption.start != RESTART_INTERVAL.start);
    assert!(rotation.header.slot > 1, "the parent is in another epoch");
    let mut signers = ReplicaSet::default();
    run_scripted(&rotation.plan, |transit| {
        if transit.time < RESTART_INTERVAL.start {
            rotation.exclude_majority(transit, 2);
            if matches!(transit.message, PeerMessage::HeaderSignature(signature) if signature.height == rotation.header.height)
            {
                signers.insert(transit.from);
            }
        }
    });
    assert_eq!(Vec::from_iter(signers.list_members()), rotation.faulty_members);
}

/// After its vote for the change's block, one replica gets no consensus message of that epoch, and no
/// copy of that block.
#[test]
fn voter_recovers_the_last_cut_from_the_proof_under_every_protocol() {
    for protocol in ProtocolKind::ALL {
        let mut plan = create_handover_plan(4, protocol);
        // A snapshot would skip the block.
        plan.parameters.snapshot_interval_us = 3_600 * SECOND;
        let (header, mut voter) = (find_change_header(&plan), None);
        run_scripted(&plan, |transit| {
            if let Some((vote, _)) = get_vote(&transit.message)
                && (vote.epoch, vote.slot, vote.kind)
                    == (header.epoch, header.slot, VoteKind::Prepare)
                && transit.from != OUTGOING_MEMBER
            {
                voter.get_or_insert(transit.from);
            }
            match &mut transit.message {
                _ if Some(transit.to) != voter => {}
                PeerMessage::Consensus { epoch, .. } if *epoch == header.epoch => {
                    transit.delay = None
                }
                PeerMessage::HandoverBlocks(_) => transit.delay = None,
                PeerMessage::TransferResponse {
                    response: TransferResponse::Metadata(blocks),
                    ..
                } if (transit.get_status)(transit.to).unwrap().executed_height < header.height => {
                    blocks.retain(|block| block.certificate.header.height < header.height)
                }
                _ => {}
            }
        });
        assert!(voter.is_some(), "{protocol}");
    }
}

/// Their handshake needs the new keys, and their logs alone hold the cut.
#[test]
fn rotation_completes_after_a_power_loss_of_the_members_that_have_only_the_proof() {
    let plan = create_handover_plan(4, ProtocolKind::Pbft);
    let mut rotation = MinorityRotation::new(plan, FaultKind::Wipe);
    let power_loss = wulan_lab::simulation::DisruptionKind::PowerLoss { replicas: vec![0, 2] };
    add_disruption(&mut rotation.plan, CRASH_TIME..RESTART_INTERVAL.start, power_loss);
    rotation.run_with_proof();
}
