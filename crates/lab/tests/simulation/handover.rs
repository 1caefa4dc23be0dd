//! A rotation whose block only the outgoing member and f faulty members have executed.

use std::ops::Range;

use wulan_lab::scenario::FaultKind;
use wulan_lab::simulation::{
    ChangeKind, NEVER, Plan, PlannedChange, Traffic, Transit, run_scripted_plan,
};
use wulan_replica::{ChangeOffer, EarlyReceiptMessage, PeerMessage, TransferResponse};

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
    /// The correct members that get all messages, as the faulty ones do.
    acceptors: Vec<ReplicaId>,
    /// The header of the change's block in a run without faults.
    header: BlockHeader,
}

impl MinorityRotation {
    /// The outgoing member restarts in `RESTART_INTERVAL`, and again once its new keys are confirmed.
    fn new(mut plan: Plan, replaces_disk: bool) -> Self {
        let header = find_change_header(&plan);
        let faulty_members = Vec::from_iter((3..).take(get_fault_bound(plan.scenario.replicas)));
        let crash = create_fault(FaultKind::Crash, &faulty_members);
        add_disruption(&mut plan, CRASH_TIME..NEVER, crash);
        add_disruption(
            &mut plan,
            RESTART_INTERVAL,
            create_fault(FaultKind::Crash, &[OUTGOING_MEMBER]),
        );
        mark_byzantine(&mut plan, &faulty_members);
        plan.operator.replaces_disks = replaces_disk;
        Self { plan, faulty_members, acceptors: Vec::new(), header }
    }

    /// Lets only the minority commit the last `block_count` blocks before the change, and only the
    /// faulty members certify them.
    fn exclude_majority(&self, transit: &mut Transit, block_count: u64) {
        let BlockHeader { epoch: last_epoch, slot, height, .. } = self.header;
        let is_faulty = |member| self.faulty_members.contains(&member);
        let is_included = is_faulty(transit.to) || self.acceptors.contains(&transit.to);
        let is_dropped = match &transit.message {
            PeerMessage::Consensus { epoch, .. } if *epoch == last_epoch => {
                let vote = get_vote(&transit.message);
                Traffic::Votes(VoteKind::Commit).contains_message(&transit.message)
                    && vote.is_none_or(|(vote, _)| vote.slot + block_count > slot)
                    && !is_included
                    && transit.to != OUTGOING_MEMBER
            }
            PeerMessage::HeaderSignature(signature) => {
                signature.height + block_count > height && !is_included
            }
            PeerMessage::EarlyReceipt(EarlyReceiptMessage::Signature(signature)) => {
                signature.height + block_count > height && !is_included
            }
            PeerMessage::TransferResponse { .. } => !is_included,
            _ => false,
        };
        transit.drop_if(is_dropped);
    }

    /// The faulty members pass on the certified change with their acceptances. Returns the correct
    /// members that enter the next committee while the others lack `block_count` blocks.
    fn run_with_proof(&self, block_count: u64) -> ReplicaSet {
        let (mut is_proof_sent, mut informed_members) = (false, ReplicaSet::default());
        let outcome = run_scripted_plan(&self.plan, |transit| {
            if transit.time >= CRASH_TIME {
                return;
            }
            self.exclude_majority(transit, block_count);
            if matches!(&transit.message, PeerMessage::Progress(progress) if progress.key_change_count > 0)
            {
                informed_members.insert(transit.from);
            }
            if let Some(change) = (transit.find_change)().filter(|_| !is_proof_sent) {
                is_proof_sent = true;
                let keys = transit.keys;
                let digest = Acceptance(&change.certificate.header)
                    .compute_digest(&keys.committee.cluster_id);
                let sign_as = |&id| (id, keys.create_signer("signing", id, 0).sign_digest(&digest));
                let acceptances = self.faulty_members.iter().map(sign_as).collect();
                let certificate = Some(change.certificate.clone());
                let offer = PeerMessage::KeyChanges(
                    ChangeOffer { changes: vec![change], acceptances, certificate }.into(),
                );
                let sender = self.faulty_members[0];
                transit.injections.extend(
                    keys.committee
                        .get_ids()
                        .filter(|&to| to != sender)
                        .map(|to| (sender, to, offer.clone())),
                );
            }
        });
        assert!(is_proof_sent);
        assert!(outcome.summary.check.passed, "{:?}", outcome.summary.check.violations);
        informed_members
    }
}

#[test]
fn change_that_only_a_minority_has_moves_no_member_and_does_not_halt_the_cluster() {
    for (replica_count, replaces_disk) in [(4, true), (4, false), (31, true)] {
        let plan = create_handover_plan(replica_count, ProtocolKind::Pbft);
        assert_eq!(MinorityRotation::new(plan, replaces_disk).run_with_proof(1).get_count(), 0);
    }
}

#[test]
fn rotation_that_the_fewest_members_accept_outlasts_their_faults_and_an_empty_data_directory() {
    for replica_count in [4, 31] {
        let mut rotation =
            MinorityRotation::new(create_handover_plan(replica_count, ProtocolKind::Pbft), true);
        let fault_bound = get_fault_bound(replica_count);
        rotation.acceptors =
            [0].into_iter().chain(3 + fault_bound as ReplicaId..).take(fault_bound).collect();
        assert!(rotation.run_with_proof(1).contains(0));
    }
}

#[test]
fn change_whose_parent_only_a_minority_has_moves_no_member() {
    let mut plan = create_handover_plan(4, ProtocolKind::Pbft);
    plan.parameters.epoch_duration_us = 2 * SECOND;
    let mut rotation = MinorityRotation::new(plan, false);
    rotation.plan.disruptions.retain(|disruption| disruption.start != RESTART_INTERVAL.start);
    assert!(rotation.header.slot > 1, "the parent is in another epoch");
    assert_eq!(rotation.run_with_proof(2).get_count(), 0);
}

/// After its vote for the change's block, one replica gets no consensus message of that epoch, and no
/// copy of that block before it has entered the next committee.
#[test]
fn voter_that_gets_the_last_block_from_nobody_reaches_the_next_committee_under_every_protocol() {
    for protocol in ProtocolKind::ALL {
        let mut plan = create_handover_plan(4, protocol);
        // Only the handover itself causes a snapshot.
        plan.parameters.snapshot_interval_us = 3_600 * SECOND;
        let (header, mut voter, mut has_entered) = (find_change_header(&plan), None, false);
        run_scripted(&plan, |transit| {
            if let Some((vote, _)) = get_vote(&transit.message)
                && (vote.epoch, vote.slot, vote.kind)
                    == (header.epoch, header.slot, VoteKind::Prepare)
                && transit.from != OUTGOING_MEMBER
            {
                voter.get_or_insert(transit.from);
            }
            has_entered |= Some(transit.from) == voter
                && matches!(&transit.message, PeerMessage::Progress(progress) if progress.key_change_count > 0);
            match &mut transit.message {
                _ if Some(transit.to) != voter => {}
                PeerMessage::Consensus { epoch, .. } if *epoch == header.epoch => {
                    transit.delay = None
                }
                PeerMessage::TransferResponse {
                    response: TransferResponse::Metadata(blocks),
                    ..
                } if (transit.get_status)(transit.to).unwrap().executed_height < header.height => {
                    blocks.retain(|block| block.certificate.header.height < header.height)
                }
                _ => {}
            }
        });
        assert!(has_entered, "{protocol}");
    }
}

#[test]
fn rotation_completes_after_a_power_loss_of_the_members_that_lack_its_block() {
    for acceptors in [vec![], vec![0]] {
        let mut rotation = MinorityRotation::new(create_handover_plan(4, ProtocolKind::Pbft), true);
        let power_loss = wulan_lab::simulation::DisruptionKind::PowerLoss { replicas: vec![0, 2] };
        add_disruption(&mut rotation.plan, CRASH_TIME..RESTART_INTERVAL.start, power_loss);
        rotation.acceptors = acceptors;
        rotation.run_with_proof(1);
    }
}
