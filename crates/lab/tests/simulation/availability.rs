//! Schedules in which a committed cut could name data that is missing, invalid or not durable.

use std::collections::BTreeMap;
use std::sync::Arc;

use wulan_consensus::{Message, Proposal};
use wulan_lab::scenario::{FaultKind, Rate};
use wulan_lab::simulation::{DisruptionKind, Plan, RunOutcome, Traffic, Transit};
use wulan_replica::PeerMessage;
use wulan_types::*;

use crate::support::*;

/// A leader that a script replaces after its first proposal, together with its accomplices.
struct Takeover<'a, 'b> {
    transit: &'a mut Transit<'b>,
    byzantine_ids: &'a [ReplicaId],
    /// The proposal that is withheld, and the leader's latest batch.
    vote: Vote,
    tip: Tip,
}

impl Takeover<'_, '_> {
    fn list_correct(&self) -> Vec<ReplicaId> {
        self.transit
            .keys
            .committee
            .get_ids()
            .filter(|id| !self.byzantine_ids.contains(id))
            .collect()
    }

    fn send_message(&mut self, from: ReplicaId, to: &[ReplicaId], message: PeerMessage) {
        self.transit.injections.extend(to.iter().map(|&to| (from, to, message.clone())));
    }

    /// Signs a batch of the leader's lane. Its one transfer has a valid signature if `is_valid`.
    fn create_batch(&self, parent: Tip, amount: u64, is_valid: bool) -> Arc<Batch> {
        let (keys, time) = (self.transit.keys, self.transit.unix_time);
        let (from, to) =
            (AccountId { bank: BankId(0), number: 0 }, AccountId { bank: BankId(1), number: 0 });
        let (signer, transfer) =
            (keys.create_signer("terminal", 0, 0), Operation::Transfer { from, to, amount });
        let request =
            Request::sign(&*signer, &keys.committee.cluster_id, time - amount, transfer, &[]);
        let mut bytes = request.unwrap().get_bytes().to_vec();
        *bytes.last_mut().unwrap() ^= u8::from(!is_valid);
        let requests = vec![Request::decode(bytes.into()).unwrap()];
        Arc::new(Batch::sign(
            &keys.create_keyring(self.byzantine_ids[0]),
            parent,
            time,
            Vec::new(),
            requests,
        ))
    }

    /// Sends `batch` to `receivers`, and every Byzantine replica's ack to all correct replicas.
    fn send_batch(&mut self, batch: &Arc<Batch>, receivers: &[ReplicaId]) {
        self.send_message(self.byzantine_ids[0], receivers, PeerMessage::Batch(batch.clone()));
        for &byzantine_id in self.byzantine_ids {
            self.send_message(byzantine_id, &self.list_correct(), create_ack(batch.id));
        }
    }

    /// Proposes `batch` as the only tip, `offset` slots after the withheld one. All Byzantine replicas vote for it.
    fn propose_batch(&mut self, offset: Slot, batch: &Batch, receivers: &[ReplicaId]) {
        let (leader, keys) = (self.byzantine_ids[0], self.transit.keys);
        let mut tips = vec![Tip::default(); keys.committee.get_size()];
        tips[usize::from(leader)] = batch.id.get_tip();
        let cut = Arc::new(Cut {
            proposer: leader,
            tips,
            closes_epoch: false,
            timestamp: self.transit.unix_time,
        });
        let vote =
            Vote { slot: self.vote.slot + offset, digest: cut.compute_digest(), ..self.vote };
        for &byzantine_id in self.byzantine_ids {
            let sign = |kind| keys.create_keyring(byzantine_id).sign_value(Vote { kind, ..vote });
            let first = match byzantine_id == leader {
                true => {
                    Message::Proposal(Proposal { vote: sign(VoteKind::Proposal), cut: cut.clone() })
                }
                false => Message::Vote(sign(VoteKind::Prepare)),
            };
            for message in [first, Message::Vote(sign(VoteKind::Commit))] {
                self.send_message(
                    byzantine_id,
                    receivers,
                    PeerMessage::Consensus { epoch: vote.epoch, message },
                );
            }
        }
    }
}

fn create_pbft_plan(replica_count: usize, duration: Micros) -> Plan {
    let mut plan = create_plan(replica_count, Policy::Fixed(ProtocolKind::Pbft), duration);
    plan.scenario.terminals = plan.scenario.terminals.max(replica_count as u32);
    plan.scenario.phases[0].rate = Rate::Constant(10.0);
    plan.noise.tick_us = 2 * MILLISECOND;
    plan
}

/// Lets `attack` act for f Byzantine replicas, who then become unresponsive. `interfere` sees all later messages.
/// Returns the outcome, and the index in the chain of the withheld proposal's slot.
fn run_takeover(
    mut plan: Plan,
    mut attack: impl FnMut(&mut Takeover),
    mut interfere: impl FnMut(&mut Transit),
) -> (RunOutcome, usize) {
    let replica_count = plan.scenario.replicas;
    // The first epoch's order is that of the genesis.
    let byzantine_ids: Vec<_> = (0..get_fault_bound(replica_count) as ReplicaId).collect();
    mark_byzantine(&mut plan, &byzantine_ids);
    let (mut tip, mut withheld) = (None, None);
    let outcome = run_scripted(&plan, |transit| {
        match (&transit.message, get_vote(&transit.message), tip) {
            _ if withheld.is_some() || transit.from != byzantine_ids[0] => {}
            (PeerMessage::Batch(batch), ..) if batch.id.lane == byzantine_ids[0] => {
                tip = Some(batch.id.get_tip())
            }
            (_, Some((vote, Some(_))), Some(tip)) => {
                withheld = Some((vote.epoch, vote.slot));
                attack(&mut Takeover { transit, byzantine_ids: &byzantine_ids, vote, tip });
            }
            _ => {}
        }
        if withheld.is_some() {
            transit.drop_if(
                byzantine_ids.contains(&transit.from) || byzantine_ids.contains(&transit.to),
            );
            interfere(transit);
        }
    });
    let is_withheld =
        |block: &Arc<Block>| Some((block.header.epoch, block.header.slot)) == withheld;
    let index = outcome.chain.iter().position(is_withheld).unwrap();
    (outcome, index)
}

fn find_execution(outcome: &RunOutcome, batch: &Batch) -> Option<usize> {
    outcome.chain.iter().position(|block| block.batches.contains(&batch.id))
}

/// One slot proposes fork A of a position, and the next proposes the child of fork B. Had the first
/// committed, B would not be needed. A view change empties it, so no replica may assume that.
#[test]
fn forked_tip_after_an_emptied_slot_commits_only_with_its_whole_chain() {
    for is_parent_sent in [true, false] {
        let mut plan = create_pbft_plan(4, SECOND);
        plan.parameters.epoch_duration_us = 2 * SECOND;
        let mut fork = Vec::new();
        let attack = |takeover: &mut Takeover| {
            let conflicting = takeover.create_batch(takeover.tip, 1, true);
            let parent = takeover.create_batch(takeover.tip, 2, true);
            let child = takeover.create_batch(parent.id.get_tip(), 3, true);
            takeover.send_batch(&conflicting, &[1, 2, 3]);
            takeover.send_batch(&parent, if is_parent_sent { &[1] } else { &[] });
            takeover.send_batch(&child, &[1, 2, 3]);
            takeover.propose_batch(0, &conflicting, &[1, 2, 3]);
            takeover.propose_batch(1, &child, &[1, 2, 3]);
            fork = vec![parent, child];
        };
        let mut first_slot = None;
        let (outcome, index) = run_takeover(plan, attack, |transit| {
            if let Some((vote, _)) = get_vote(&transit.message) {
                let key = (vote.epoch, vote.view, vote.slot);
                transit.drop_if(*first_slot.get_or_insert(key) == key);
            }
        });
        assert_eq!(outcome.chain[index].cut.tips.is_empty(), is_parent_sent);
        assert_eq!(outcome.chain[index + 1].cut.proposer == 0, is_parent_sent);
        assert_eq!(find_execution(&outcome, &fork[0]), is_parent_sent.then_some(index + 1));
        assert!(!is_parent_sent || find_execution(&outcome, &fork[1]) == Some(index + 1));
    }
}

#[test]
fn bad_client_signature_that_ten_byzantine_replicas_ack_and_propose_never_executes() {
    let mut batches = Vec::new();
    let attack = |takeover: &mut Takeover| {
        let valid = takeover.create_batch(takeover.tip, 1, true);
        let invalid = takeover.create_batch(valid.id.get_tip(), 2, false);
        let child = takeover.create_batch(invalid.id.get_tip(), 3, true);
        batches = vec![valid, invalid, child];
        for (offset, batch) in (0..).zip(&batches) {
            takeover.send_batch(batch, &takeover.list_correct());
            takeover.propose_batch(offset, batch, &takeover.list_correct());
        }
    };
    let (outcome, index) = run_takeover(create_pbft_plan(31, SECOND / 5), attack, |_| {});
    let executions: Vec<_> = batches.iter().map(|batch| find_execution(&outcome, batch)).collect();
    assert_eq!(executions, [Some(index), None, None]);
}

/// Replicas 1 and 2 execute a batch, and get no header signature but those of replica 3, which lacks
/// it. Its fetches are lost for longer than the retention of executed batches.
#[test]
fn holders_serve_an_executed_batch_until_its_block_is_certified() {
    let mut plan = create_pbft_plan(4, SECOND);
    plan.parameters.epoch_duration_us = 10 * SECOND;
    plan.scenario.phases[0].rate = Rate::Constant(2.0);
    let mut batch = None;
    let attack = |takeover: &mut Takeover| {
        let batch = batch.insert(takeover.create_batch(takeover.tip, 1, true));
        takeover.send_batch(batch, &[1, 2]);
        takeover.propose_batch(0, batch, &[1, 2, 3]);
    };
    let (outcome, index) = run_takeover(plan, attack, |transit| {
        let is_relay = matches!(&transit.message, PeerMessage::Batch(batch) if batch.id.lane == 0);
        transit.drop_if(is_relay && transit.time < 5 * SECOND);
        let is_signature = Traffic::HeaderSignatures.contains_message(&transit.message);
        transit.drop_if(is_signature && matches!((transit.from, transit.to), (1, 2) | (2, 1)));
    });
    assert_eq!(find_execution(&outcome, &batch.unwrap()), Some(index));
}

/// Member 6 shows a batch only to member 5, which acks it, loses its disk and rejoins. With the acks
/// of members 0 and 6 that makes f + 1, and member 0 then proposes it.
#[test]
fn batch_whose_only_correct_acker_lost_its_disk_is_not_committed() {
    let mut plan = create_pbft_plan(7, 5 * SECOND);
    mark_byzantine(&mut plan, &[0, 6]);
    add_disruption(&mut plan, SECOND..SECOND + SECOND / 10, create_fault(FaultKind::Wipe, &[5]));
    let (mut hidden, mut has_proposed) = (None::<BatchId>, false);
    let outcome = run_scripted(&plan, |transit| {
        if let PeerMessage::Batch(batch) = &transit.message
            && (batch.id.lane, transit.from) == (6, 6)
            && transit.time >= SECOND / 2
        {
            let is_shown = *hidden.get_or_insert(batch.id) == batch.id && transit.time < SECOND;
            return transit.drop_if(!is_shown || transit.to != 5);
        }
        let Some(id) = hidden else { return };
        transit.drop_if(transit.from == 6);
        if let PeerMessage::Consensus { message: Message::Proposal(proposal), .. } =
            &mut transit.message
            && (transit.from, proposal.vote.signer) == (0, 0)
            && transit.time >= 4 * SECOND
        {
            Arc::make_mut(&mut proposal.cut).tips[6] = id.get_tip();
            let vote = Vote { digest: proposal.cut.compute_digest(), ..proposal.vote.value };
            proposal.vote = transit.keys.create_keyring(0).sign_value(vote);
            transit.injections.extend([0, 6].map(|from| (from, transit.to, create_ack(id))));
            has_proposed = true;
        }
    });
    assert!(has_proposed);
    assert!(outcome.chain.iter().all(|block| !block.batches.contains(&hidden.unwrap())));
}

/// The power fails everywhere in the tick after the first, and after the second, signature of a
/// header. The second completes a certificate, so a terminal could hold the receipt.
#[test]
fn header_signed_just_before_all_replicas_lose_power_stays_in_the_chain() {
    for policy in ProtocolKind::ALL.map(Policy::Fixed) {
        let mut plan = create_plan(4, policy, SECOND / 2);
        plan.noise.mean_sync_us = 10 * MILLISECOND;
        let mut signatures = BTreeMap::<Height, BTreeMap<ReplicaId, Micros>>::new();
        let baseline = run_scripted(&plan, |transit| {
            if let PeerMessage::HeaderSignature(signature) = transit.message {
                signatures
                    .entry(signature.height)
                    .or_default()
                    .entry(transit.from)
                    .or_insert(transit.time);
            }
        });
        let block = baseline.chain.iter().filter(|block| !block.entries.is_empty()).nth(3).unwrap();
        let mut times: Vec<_> =
            signatures[&block.header.height].values().map(|time| time + 1).collect();
        times.sort_unstable();
        for &time in &times[..2] {
            plan.disruptions.clear();
            let power_loss = DisruptionKind::PowerLoss { replicas: vec![0, 1, 2, 3] };
            add_disruption(&mut plan, time..time + 20 * MILLISECOND, power_loss);
            assert_eq!(
                &run_checked(&plan).chain[block.header.height as usize - 1],
                block,
                "{policy}"
            );
        }
    }
}
