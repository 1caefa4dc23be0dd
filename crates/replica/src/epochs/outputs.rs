//! Calls a protocol, and carries out its outputs.

use wulan_consensus::{Host, Message, Output, Proposal, Protocol};
use wulan_mempool::Mempool;
use wulan_types::{Epoch, Leadership, Observation, Record, TipMode};

use super::Epochs;
use super::host::InstanceHost;
use super::instance::Instance;
use crate::PeerMessage;
use crate::context::Context;

impl Epochs {
    pub(super) fn call_protocol(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        epoch: Epoch,
        call: impl FnOnce(&mut dyn Protocol, &mut dyn Host),
    ) {
        let previous = epoch.checked_sub(1).and_then(|epoch| self.instances.get(&epoch));
        let previous_leader = previous
            .filter(|previous| previous.slots.is_open(previous.slots.get_last_slot()))
            .map(Instance::get_leader);
        let latest_tip_mode =
            self.instances.get(&self.latest_epoch).map(|latest| latest.configuration.tip_mode);
        let Some(Instance {
            protocol: Some(protocol),
            configuration,
            pacer,
            closing_since,
            started_at,
            first_slot,
            slots,
            ..
        }) = self.instances.get_mut(&epoch)
        else {
            return;
        };
        let is_closing = epoch < self.latest_epoch;
        let mut host = InstanceHost {
            context,
            mempool,
            hooks: &mut *self.hooks,
            configuration,
            pacer,
            is_closing,
            tip_mode: latest_tip_mode
                .filter(|&mode| mode == TipMode::Optimistic)
                .unwrap_or(configuration.tip_mode),
            previous_leader,
            closing_since: *closing_since,
            started_at: *started_at,
            first_slot: *first_slot,
            executed_slot: slots.get_executed_slot(),
            requests_executed_at: self.requests_executed_at,
            voided_at: self.voided_at,
            replaced_leaders: epoch
                .checked_sub(1)
                .and_then(|epoch| self.replaced_leaders.get(&epoch)),
            outputs: Vec::new(),
        };
        call(&mut **protocol, &mut host);
        protocol.take_signed_votes().into_iter().for_each(|vote| self.own_votes.record_vote(vote));
        for output in host.outputs {
            self.handle_output(context, mempool, epoch, output);
        }
    }

    fn handle_output(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        epoch: Epoch,
        output: Output,
    ) {
        let Some(instance) = self.instances.get_mut(&epoch) else { return };
        match output {
            Output::Persist(payload) => {
                // A vote or a round header promises its batches, so their records go first.
                mempool.take_unlogged_batches().for_each(|batch| context.append_batch(batch));
                instance.record_count = context.append_record(Record::Consensus { epoch, payload })
            }
            Output::Send { to, message } => {
                // In a chained protocol, the votes for later slots commit this one.
                if let Message::Vote(vote) | Message::Proposal(Proposal { vote, .. }) = &message
                    && instance.configuration.protocol.get_leadership() != Leadership::Rotating
                    // The answer to a fetch is another member's proposal.
                    && vote.signer == context.keyring.own_id
                {
                    instance.slots.add_own_vote(&vote.value, instance.record_count);
                    let committee = context.keyring.committee.get_at_epoch(epoch);
                    if let Some(tokens) = context.early_receipts.create_tokens(
                        committee,
                        &instance.configuration,
                        &vote.value,
                    ) {
                        let message = PeerMessage::EarlyReceipt(tokens);
                        context.send_after_sync(instance.record_count, to.clone(), message);
                    }
                }
                let message = PeerMessage::Consensus { epoch, message };
                context.send_after_sync(instance.record_count, to, message)
            }
            Output::SendAtOnce { to, message } => {
                context.send_message(to, PeerMessage::Consensus { epoch, message })
            }
            Output::Proposed { slot, cut, proposed_at } if instance.slots.is_open(slot) => {
                instance.pacer.record_proposal(
                    context.now,
                    instance.configuration.protocol,
                    &cut,
                    mempool.has_unproposed_payload(&cut.tips),
                );
                instance.slots.add_proposal(slot, cut);
                wulan_types::mark_coverage(
                    "proposal_precedes_its_epoch",
                    proposed_at < instance.started_at,
                );
                self.record_proposals(proposed_at, mempool);
            }
            Output::Speculate { slot, cut } if instance.slots.is_open(slot) => {
                instance.slots.add_speculation(slot, cut);
            }
            Output::Committed { slot, cut, is_fast } if instance.slots.is_open(slot) => {
                let closes_epoch = cut.closes_epoch;
                mempool.record_committed(&cut);
                instance.slots.add_commit(slot, cut, is_fast, instance.record_count);
                if closes_epoch {
                    self.end_at_closing_cut(epoch);
                }
                self.record_proposals(context.now, mempool);
            }
            // The slot is executed or void.
            Output::Proposed { .. } | Output::Speculate { .. } | Output::Committed { .. } => {}
            Output::Behind { peer, height } => {
                context.peers.record_checkpoint(peer, height);
            }
            Output::Evidence(evidence) => self.evidence.push(evidence),
            Output::Observation(observation) => {
                self.observations.push(observation);
                if let Observation::ViewChange {
                    replaced_leader, is_leader_at_fault: true, ..
                } = observation
                {
                    self.replaced_leaders.entry(epoch).or_default().insert(replaced_leader);
                }
                if let Observation::ViewChange { .. } | Observation::Fallback { .. } = observation {
                    instance.slots.drop_proposals();
                    self.forget_void_cuts(context.now, mempool);
                    self.record_proposals(context.now, mempool);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use wulan_types::testing::{TestCluster, create_header};
    use wulan_types::{BlockHeader, Digest, Recipients, Vote, VoteKind};

    use super::*;
    use crate::epochs::tests::create_epochs;

    #[test]
    fn forwarded_proposal_accounts_for_no_masked_signature() {
        let cluster = TestCluster::new(4);
        let (mut epochs, mut context) = create_epochs(&cluster);
        let mut mempool = Mempool::new(cluster.create_keyring(0), Default::default(), &[]);
        let (epoch, digest, kind) = (epochs.latest_epoch, Digest::default(), VoteKind::Proposal);
        let configuration = &mut epochs.instances.get_mut(&epoch).unwrap().configuration;
        Arc::make_mut(configuration).has_early_receipts = true;
        for (slot, signer) in [(1, 0), (2, 1)] {
            let vote = Vote { epoch, configuration_digest: digest, kind, view: 0, slot, digest };
            let vote = cluster.create_keyring(signer).sign_value(vote);
            let message = Message::Proposal(Proposal { vote, cut: Arc::default() });
            let output = Output::Send { to: Recipients::One(2), message };
            epochs.handle_output(&mut context, &mut mempool, epoch, output);
            let header = BlockHeader { epoch, slot, ..create_header(1, &[]) };
            let has_vote = epochs.find_masking_vote(0, &header).is_some();
            assert_eq!(has_vote, signer == 0, "the proposal's signer is {signer}");
        }
    }
}
