//! How a replica follows changes of the members' keys and addresses.
//!
//! It learns of a change twice, in either order. *Execution* selects the keys of the next epoch
//! and of the member's lane. The *certificate*, its own or a peer's, moves the links: only then
//! can every replica finish the old epoch without the outgoing member, by [`crate::handover`].
//!
//! A replica with retired keys keeps running, since it may be the only one with the certificate.

use std::sync::Arc;

use wulan_ledger::LedgerSnapshot;
use wulan_types::{Block, CertifiedChange, Committee, Epoch, NodeId, Recipients, ReplicaId};

use crate::executor::Input;
use crate::peers::PEER_DEMAND_INTERVAL;
use crate::{Action, Orderer, PeerMessage};

impl Orderer {
    /// Makes the keys that `block` has decided known before its certificate exists.
    /// `first_voting_epoch` is this replica's, from before the block. Takes the block's `snapshot` if
    /// it has a change.
    pub(super) fn apply_executed_change(
        &mut self,
        block: &Block,
        first_voting_epoch: Epoch,
        snapshot: &mut Option<LedgerSnapshot>,
    ) {
        let record = block.decision.get_record();
        let Some(change) = record.and_then(|record| record.input.key_change.as_ref()) else {
            return;
        };
        let committee = &self.context.keyring.committee;
        self.raise_committee(committee.create_successor(&block.header, change).into());
        if let Some(ledger) = snapshot.take() {
            self.snapshots.capture_key_change(&self.context, &self.state, ledger);
        }
        let had_current_key = self.membership.has_current_key;
        self.send_keys();
        self.follow_executed_keys();
        if had_current_key && !self.membership.has_current_key {
            self.membership.retired_voting_epochs =
                Some(first_voting_epoch..block.header.epoch + 1);
            self.handover_fetch.retirement_height = Some(block.header.height);
        }
    }

    /// Gives the lanes and the membership the keys of the executed state.
    pub(super) fn follow_executed_keys(&mut self) {
        let keyring = self.context.create_epoch_keyring(self.state.configuration.epoch);
        self.membership.has_current_key = keyring.has_current_key();
        self.mempool.set_committee(keyring.committee);
    }

    fn raise_committee(&mut self, committee: Arc<Committee>) {
        if committee.get_change_count() > self.context.get_committee().get_change_count() {
            self.context.actions.push(Action::SetCommittee(committee.clone()));
            self.context.keyring.committee = committee;
            self.follow_generations();
            // Retired keys may have signed these.
            self.idle.drop_readings();
            while self.downloader.take_block_up_to(u64::MAX).is_some() {}
        }
    }

    /// Appends those of `changes` that continue the history.
    pub(super) fn add_certified_changes(&mut self, changes: &[CertifiedChange]) {
        let Some(history) = self.context.key_history.create_extension(changes) else { return };
        let (history, context) = (Arc::new(history), &mut self.context);
        tracing::info!(number = history.get_change_count(), "keys or addresses have changed");
        context.actions.push(Action::SetKeyHistory(history.clone()));
        context.key_history = history.clone();
        self.raise_committee(history.get_committee().clone());
        self.send_keys();
    }

    fn send_keys(&mut self) {
        let context = &mut self.context;
        context.send_input(Input::Keys(
            context.keyring.committee.clone(),
            context.key_history.clone(),
        ));
    }

    /// Sends `node`, which claims to know `change_count` changes, the next ones.
    pub(super) fn offer_changes(&mut self, node: NodeId, change_count: u32) {
        let context = &mut self.context;
        if change_count < context.key_history.get_change_count()
            && context
                .peers
                .sent_changes_limits
                .entry(node)
                .or_default()
                .try_pass(context.now, PEER_DEMAND_INTERVAL)
        {
            let changes = context.key_history.list_changes_after(change_count);
            context.send_message(Recipients::Nodes(vec![node]), PeerMessage::KeyChanges(changes));
        }
    }

    pub(super) fn handle_key_changes(&mut self, from: ReplicaId, changes: &[CertifiedChange]) {
        let limit = &mut self.context.peers.get_peer_mut(from).received_changes_limit;
        if limit.try_pass(self.context.now, PEER_DEMAND_INTERVAL / 2) {
            self.add_certified_changes(changes);
        }
    }
}
