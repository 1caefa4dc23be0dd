//! `withhold_full_forms` under coded replication: too few correct replicas get shards, while the
//! colluders pretend to store theirs. Some shards are inconsistent.

use std::collections::BTreeMap;
use std::sync::Arc;

use wulan_consensus::{Message, Proposal, ViewChange};
use wulan_replica::{Action, PeerMessage};
use wulan_types::testing::{create_inconsistent_forms, sign_inconsistent_request};
use wulan_types::{
    AccountId, BankId, Batch, BatchId, DecodeError, Epoch, MILLISECOND, Micros, Operation,
    Recipients, Record, Request, Slot, Vote, VoteKind, get_data_shard_count,
};

use super::attacker::Attacker;
use super::equivocation::insert_bounded;

/// The time for which one choice of recipients lasts. It exceeds the shortest progress timeout.
const PERIOD: Micros = 700 * MILLISECOND;

#[derive(Default)]
pub(super) struct ShardWithholder {
    /// The proposal of the highest view for each slot.
    proposals: BTreeMap<(Epoch, Slot), Proposal>,
    /// The latest shard form that the replica meant to send.
    previous_form: Option<Arc<Batch>>,
    /// The shard forms of the own batches that have an inconsistent request.
    inconsistent_forms: BTreeMap<BatchId, Vec<Batch>>,
}

impl ShardWithholder {
    /// Sometimes returns an inconsistent request with the time of `request`, once batches are coded.
    pub fn create_inconsistent_request(
        &self,
        attacker: &Attacker,
        request: &Request,
    ) -> Option<Request> {
        if self.previous_form.is_none() || !request.digest.0[0].is_multiple_of(4) {
            return None;
        }
        let (signer, committee) = (&*attacker.keyring.signer, &attacker.keyring.committee);
        let operation = Operation::Balance { account: AccountId { bank: BankId(0), number: 0 } };
        let created_at = request.id.created_at;
        let sign_payment = |nonce| {
            let operation = operation.clone();
            Request::sign_for_committee(signer, committee, created_at, nonce, operation, &[1; 900])
        };
        let mut consistent = sign_payment(1).ok()?;
        if request.is_bundle() {
            wulan_types::mark_coverage("faulty_owner_orders_inconsistent_bundle", true);
            let (code, payments) =
                (committee.get_shard_code(), [consistent, sign_payment(2).ok()?]);
            let sign_digest = |digest: &_| Ok::<_, DecodeError>(signer.sign_digest(digest));
            consistent = Request::create_bundle(code, [0; 16], &payments, sign_digest).ok()?;
        }
        Some(sign_inconsistent_request(signer, committee, &consistent))
    }

    /// Votes for every proposal without its batches, once a colluder's batches are coded.
    pub fn support_proposal(
        &mut self,
        attacker: &Attacker,
        message: &PeerMessage,
        output: &mut Vec<Action>,
    ) {
        let PeerMessage::Consensus { message, .. } = message else { return };
        let (vote, kinds) = match message {
            _ if self.previous_form.is_none() => return,
            Message::Block(block) => (block.vote.value, &[VoteKind::Prepare][..]),
            Message::Proposal(proposal) => {
                let Vote { epoch, slot, view, .. } = proposal.vote.value;
                if self.proposals.get(&(epoch, slot)).is_some_and(|old| old.vote.value.view >= view)
                {
                    return;
                }
                insert_bounded(&mut self.proposals, (epoch, slot), proposal.clone());
                (proposal.vote.value, &[VoteKind::Prepare, VoteKind::Commit][..])
            }
            _ => return,
        };
        for &kind in kinds {
            let message = Message::Vote(attacker.keyring.sign_value(Vote { kind, ..vote }));
            let message = PeerMessage::Consensus { epoch: vote.epoch, message };
            output.push(Action::Send { to: Recipients::AllPeers, message });
        }
    }

    pub fn restrict_action(
        &mut self,
        now: Micros,
        attacker: &Attacker,
        mut action: Action,
        output: &mut Vec<Action>,
    ) {
        match &mut action {
            Action::Send { to, message: PeerMessage::Batch(batch) }
                if batch.is_coded() && attacker.is_colluder(batch.id.lane) =>
            {
                let mut forms = self.inconsistent_forms.get(&batch.id).into_iter().flatten();
                if let Some(form) = forms.find(|form| form.get_form() == batch.get_form()) {
                    *batch = Arc::new(form.clone());
                }
                return self.withhold_shard(now / PERIOD, attacker, to, batch, output);
            }
            Action::Append(Record::Batch(batch)) if batch.is_coded() => {
                let committee = &attacker.keyring.committee;
                if batch
                    .list_signed_requests()
                    .any(|request| !request.has_valid_root(committee.get_shard_code()))
                {
                    let forms = create_inconsistent_forms(committee, batch);
                    insert_bounded(&mut self.inconsistent_forms, batch.id, forms);
                }
            }
            Action::Send { message: PeerMessage::Consensus { epoch, message }, .. } => {
                if let Message::ViewChange(change) = message {
                    self.add_false_votes(*epoch, Arc::make_mut(change));
                    attacker.sign_again(message);
                }
            }
            _ => {}
        }
        output.push(action);
    }

    /// Gives shards to k − 1, k, f + 1 or all correct replicas. The others get nothing, the compact
    /// form, or another member's shard.
    fn withhold_shard(
        &mut self,
        period: u64,
        attacker: &Attacker,
        to: &Recipients,
        form: &Arc<Batch>,
        output: &mut Vec<Action>,
    ) {
        let committee = &attacker.keyring.committee;
        let data_shard_count = get_data_shard_count(committee.get_size());
        let counts = [
            data_shard_count - 1,
            data_shard_count,
            data_shard_count - 1,
            committee.get_fault_bound() + 1,
            usize::MAX,
        ];
        let offset = period + u64::from(form.id.lane);
        let mut recipients =
            attacker.choose_correct(offset, |_| counts[offset as usize % counts.len()]);
        recipients.extend(&attacker.faults.colluders);
        let previous_form = self.previous_form.replace(form.clone());
        let substitute = match form.id.position % 3 {
            0 => None,
            1 => form.create_compact_form().map(Arc::new),
            _ => previous_form.filter(|previous| previous.get_form() != form.get_form()),
        };
        for peer in to.list_ids(&attacker.keyring) {
            let form = if recipients.contains(&peer) { Some(form) } else { substitute.as_ref() };
            let message = form.cloned().map(PeerMessage::Batch);
            output
                .extend(message.map(|message| Action::Send { to: Recipients::One(peer), message }));
        }
    }

    /// Claims a vote for every proposal, so that one true vote forces its cut.
    fn add_false_votes(&self, epoch: Epoch, change: &mut ViewChange) {
        let report = &mut change.report.value;
        let first_slot = report.checkpoint_slot.saturating_add(1);
        for (_, proposal) in self.proposals.range((epoch, first_slot)..=(epoch, Slot::MAX)) {
            let ballot = proposal.get_ballot();
            if ballot.view < report.view
                && let Err(index) =
                    report.votes.binary_search_by_key(&ballot.slot, |vote| vote.slot)
            {
                report.votes.insert(index, ballot);
                change.cuts.push(proposal.cut.clone());
            }
        }
    }
}
