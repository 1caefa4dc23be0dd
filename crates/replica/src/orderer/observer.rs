//! A node outside the committee, and what members exchange with one.
//!
//! An observer is a replica that is always catching up: it downloads certified blocks and executes
//! them. It signs nothing, and its lanes and protocols get no input.

use std::sync::Arc;

use wulan_types::{NodeId, Threshold};

use crate::{Action, Orderer, PeerMessage, Problem, Roster};

/// An observer that trails f + 1 members by more blocks is catching up.
const MAX_LAG_BLOCKS: u64 = 500;

impl Orderer {
    /// Tells the driver of new nodes, keys and addresses.
    pub(super) fn update_roster(&mut self) {
        let (context, participants) = (&mut self.context, &self.summary.participants);
        let inputs = (context.key_history.get_change_count(), participants.clone());
        let is_current = (self.roster_inputs.as_ref())
            .is_some_and(|known| known.0 == inputs.0 && Arc::ptr_eq(&known.1, participants));
        if !is_current {
            let roster =
                Roster::new(context.roster.own_node, &context.key_history, Some(participants));
            (context.roster, self.roster_inputs) = (roster.into(), Some(inputs));
            context.actions.push(Action::SetRoster(context.roster.clone()));
        }
    }

    /// Handles a message of a `node` outside the committee.
    pub(super) fn handle_observer_message(&mut self, node: NodeId, message: PeerMessage) {
        match message {
            PeerMessage::Progress(progress) => self.offer_changes(node, progress.key_change_count),
            PeerMessage::TransferRequest { id, request } if !self.is_starting() => {
                self.serve_transfer(node, id, request)
            }
            _ => {}
        }
    }

    /// Does for an observer what `advance_parts` does for a member.
    pub(super) fn follow_members(&mut self) {
        self.chain_check.advance_check(&mut self.context, self.certifier.certified_height);
        self.advance_pipeline();
        self.update_lag();
        if self.chain_check.may_download {
            self.catch_up();
        }
        self.advance_history();
    }

    fn count_live_members(&self, is_counted: impl Fn(&crate::Progress) -> bool) -> usize {
        let context = &self.context;
        let members = context.keyring.get_peers().filter(|&id| context.is_peer_live(id));
        let peers = members.map(|id| context.peers.get_peer(id));
        peers.filter(|peer| peer.is_progress_current && is_counted(&peer.progress)).count()
    }

    /// Returns whether a correct member claims to be idle.
    pub(super) fn is_committee_idle(&self) -> bool {
        self.count_live_members(|claim| claim.is_idle)
            >= self.context.get_committee().get_threshold(Threshold::Idleness)
    }

    /// Returns the first cause for which this observer does not follow the ledger.
    pub(super) fn find_observer_problem(&self) -> Option<Problem> {
        let (context, height) = (&self.context, self.certifier.certified_height);
        let threshold = context.get_committee().get_threshold(Threshold::PeerProgress);
        if self.count_live_members(|_| true) < threshold {
            Some(Problem::Unconnected)
        } else if context.environment.is_disk_full {
            Some(Problem::DiskFull)
        } else if self.is_behind
            || self.chain_check.is_unconfirmed
            || context.is_cluster_above(height + MAX_LAG_BLOCKS)
        {
            Some(Problem::CatchingUp)
        } else {
            None
        }
    }
}
