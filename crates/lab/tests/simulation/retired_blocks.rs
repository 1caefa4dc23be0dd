//! A returning replica, and the blocks that retired keys forge for it.

use std::ops::Range;
use std::sync::Arc;

use wulan_consensus::{Ballot, Certificate, Message, Proposal};
use wulan_lab::scenario::FaultKind;
use wulan_lab::simulation::{ChangeKind, Plan, PlannedChange, run_scripted_plan};
use wulan_mempool::Message as MempoolMessage;
use wulan_replica::{BlockMetadata, PeerMessage, TransferResponse};
use wulan_types::testing::TestCluster;
use wulan_types::*;

use crate::support::*;

const ROTATING_MEMBER: ReplicaId = 1;
const RETURNING_MEMBER: ReplicaId = 3;
const OUTAGE: Range<Micros> = 200 * MILLISECOND..SECOND;

/// `ROTATING_MEMBER` replaces its keys while `RETURNING_MEMBER` is down.
fn create_outage_plan(replica_count: usize, protocol: ProtocolKind) -> Plan {
    let policy = Policy::FixedWith(protocol, Replication::Full);
    let mut plan = create_plan(replica_count, policy, 3 * SECOND);
    mark_byzantine(&mut plan, &list_byzantine_members(replica_count));
    let (start, kind) = (300 * MILLISECOND, ChangeKind::Rotation);
    plan.changes.push(PlannedChange { start, bank: ROTATING_MEMBER, kind });
    add_disruption(&mut plan, OUTAGE, create_fault(FaultKind::Crash, &[RETURNING_MEMBER]));
    plan
}

fn sign_with_genesis_keys(keys: &TestCluster, signers: ReplicaSet, digest: Digest) -> SignatureSet {
    let sign_as = |id| (id, keys.create_signer("signing", id, 0).sign_digest(&digest));
    signers.list_members().map(sign_as).collect()
}

/// Makes the cut of `metadata` name `batch`, and a batch that does not exist, so that the block
/// never executes.
fn forge_cut(keys: &TestCluster, signers: ReplicaSet, metadata: &mut BlockMetadata, batch: &Batch) {
    let mut tips = vec![Tip::default(); keys.committee.get_size()];
    (tips[0], tips[2]) = (batch.id.get_tip(), Tip { position: 1 << 30, digest: Digest([1; 32]) });
    (metadata.cut, metadata.batches) = (Cut { proposer: 0, tips, ..Cut::default() }, Vec::new());
    let BlockCertificate { header, signatures } = &mut metadata.certificate;
    header.cut_digest = metadata.cut.compute_digest();
    header.summary_digest =
        compute_summary_digest(&[], &metadata.net_positions, metadata.commitments.as_ref());
    let digest = header.compute_digest(&keys.committee.cluster_id);
    *signatures = sign_with_genesis_keys(keys, signers, digest);
}

/// Once `RETURNING_MEMBER` knows the change, the first metadata that it receives has a forged block
/// at `block_index`. The f Byzantine members sign that block, and ack its forged batch.
fn run_forged_download(replica_count: usize, uses_retired_key: bool, block_index: usize) {
    let byzantine_members = list_byzantine_members(replica_count);
    let retired_member = uses_retired_key.then_some(ROTATING_MEMBER);
    let signers = byzantine_members.iter().copied().chain(retired_member).collect();
    let (mut lane_tip, mut knows_change, mut forged_batch) = (Tip::default(), false, None);
    let plan = create_outage_plan(replica_count, ProtocolKind::Pbft);
    let outcome = run_scripted_plan(&plan, |transit| match transit.message.clone() {
        // Lane 0 stops, so that the forged batch is its next one.
        PeerMessage::Batch(batch) if (transit.from, batch.id.lane) == (0, 0) => {
            if transit.time < OUTAGE.end - 100 * MILLISECOND {
                lane_tip = lane_tip.max(batch.id.get_tip());
            }
            transit.drop_if(batch.id.position > lane_tip.position);
        }
        PeerMessage::Progress(progress) if transit.from == RETURNING_MEMBER => {
            knows_change |= progress.key_change_count == 1;
        }
        PeerMessage::TransferResponse { id, response: TransferResponse::Metadata(mut blocks) }
            if transit.to == RETURNING_MEMBER
                && transit.time > OUTAGE.end
                && forged_batch.is_none() =>
        {
            let can_forge = knows_change && byzantine_members.contains(&transit.from);
            let Some(metadata) = blocks.get_mut(block_index).filter(|_| can_forge) else {
                return transit.delay = None;
            };
            assert!(transit.keys.committee.is_retired_epoch(metadata.certificate.header.epoch));
            let batch = forged_batch.insert(create_forged_batch(transit, lane_tip));
            forge_cut(transit.keys, signers, metadata, batch);
            blocks.truncate(block_index + 1);
            let response = TransferResponse::Metadata(blocks);
            transit.message = PeerMessage::TransferResponse { id, response };
        }
        PeerMessage::Mempool(MempoolMessage::Fetch(ranges)) => {
            if let Some(batch) = &forged_batch
                && ranges.iter().any(|range| range.tip == batch.id)
            {
                for to in transit.keys.committee.get_ids().skip(1) {
                    transit.injections.push((0, to, PeerMessage::Batch(batch.clone())));
                    let ackers = byzantine_members[1..].iter().filter(|&&from| from != to);
                    transit.injections.extend(ackers.map(|&from| (from, to, create_ack(batch.id))));
                }
            }
        }
        _ => {}
    });
    assert!(forged_batch.is_some());
    assert_no_violation(&outcome);
}

#[test]
fn block_that_a_retired_key_signs_makes_no_replica_ack_a_forged_batch() {
    for replica_count in [4, 31] {
        run_forged_download(replica_count, true, 6);
    }
}

/// The returning replica may have committed the genuine block at `block_index` 0.
#[test]
fn block_that_a_retired_key_signs_causes_no_panic() {
    for replica_count in [4, 31] {
        run_forged_download(replica_count, true, 0);
    }
}

/// With 31 replicas, the block has the f signatures of the Byzantine members.
#[test]
fn control_block_with_one_signature_has_no_effect() {
    for (replica_count, block_index) in [(4, 0), (4, 6), (31, 0), (31, 6)] {
        run_forged_download(replica_count, false, block_index);
    }
}

#[test]
fn header_that_does_not_continue_the_hash_chain_is_fetched_again() {
    let mut forgery_count = 0;
    run_scripted(&create_outage_plan(4, ProtocolKind::Pbft), |transit| {
        if let PeerMessage::TransferResponse { response, .. } = &mut transit.message
            && let TransferResponse::Headers(headers) = response
            && transit.to == RETURNING_MEMBER
            && forgery_count < 3
        {
            headers[forgery_count].parent = Digest::default();
            forgery_count += 1;
        }
    });
    assert_eq!(forgery_count, 3);
}

/// Member 0 holds a quorum of the genesis keys, and offers a commit certificate for the empty cut in
/// every slot of the epoch in which `RETURNING_MEMBER` stopped.
#[test]
fn commit_certificate_of_retired_keys_commits_nothing() {
    let mut plan = create_outage_plan(4, ProtocolKind::Sbft);
    plan.changes.push(PlannedChange { bank: 2, ..plan.changes[0] });
    let (cut, mut forgery_count) = (Arc::new(Cut::default()), 0);
    let mut attack_end = None;
    let mut votes_by_epoch = std::collections::BTreeMap::new();
    run_scripted(&plan, |transit| {
        votes_by_epoch.extend(get_vote(&transit.message).map(|(vote, _)| (vote.epoch, vote)));
        let is_attack = (OUTAGE.end..attack_end.unwrap_or(3 * SECOND)).contains(&transit.time);
        let is_response = matches!(transit.message, PeerMessage::TransferResponse { .. });
        transit.drop_if(is_attack && is_response && transit.to == RETURNING_MEMBER);
        let PeerMessage::Progress(progress) = transit.message else { return };
        if !is_attack || (transit.from, progress.key_change_count) != (RETURNING_MEMBER, 2) {
            return;
        }
        forgery_count += 1;
        attack_end.get_or_insert(transit.time + SECOND / 2);
        let (keys, digest) = (transit.keys, cut.compute_digest());
        let latest_epoch = (transit.get_status)(RETURNING_MEMBER).unwrap().epoch;
        for epoch in latest_epoch - 1..=latest_epoch {
            // Member 0 leads one of any four views.
            for (slot, view) in (1..16).flat_map(|slot| (0..4).map(move |view| (slot, view))) {
                let proposal =
                    Vote { kind: VoteKind::Proposal, view, slot, digest, ..votes_by_epoch[&epoch] };
                let (vote, kind) = (keys.create_keyring(0).sign_value(proposal), VoteKind::Commit);
                let signed_digest =
                    Vote { kind, ..proposal }.compute_digest(&keys.committee.cluster_id);
                let signatures = sign_with_genesis_keys(keys, (0..3).collect(), signed_digest);
                let ballot = Ballot { view, slot, digest };
                for message in [
                    Message::Certificate(Certificate { kind, ballot, signatures }),
                    Message::Proposal(Proposal { vote, cut: cut.clone() }),
                ] {
                    let message = PeerMessage::Consensus { epoch, message };
                    transit.injections.push((0, RETURNING_MEMBER, message));
                }
            }
        }
    });
    assert!(forgery_count > 0);
    let attack_start = attack_end.unwrap() - SECOND / 2;
    assert!(attack_start < OUTAGE.end + SECOND / 2, "attack_start is {attack_start} us");
}

#[test]
fn header_chain_reaches_below_the_blocks_that_peers_hold_in_memory() {
    let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), 16 * SECOND);
    plan.parameters.snapshot_interval_us = 3_600 * SECOND;
    let (start, kind) = (14 * SECOND, ChangeKind::Rotation);
    plan.changes.push(PlannedChange { start, bank: ROTATING_MEMBER, kind });
    add_disruption(&mut plan, 1..15 * SECOND, create_fault(FaultKind::Crash, &[RETURNING_MEMBER]));
    let mut heights = std::collections::BTreeSet::new();
    run_scripted(&plan, |transit| {
        if let PeerMessage::TransferResponse { response, .. } = &transit.message
            && let TransferResponse::Headers(headers) = response
        {
            heights.extend(headers.iter().map(|header| header.height));
        }
    });
    assert!(heights.len() > 1_200, "{} headers", heights.len());
}
