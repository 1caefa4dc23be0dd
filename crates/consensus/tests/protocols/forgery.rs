//! Messages that a scripted faulty member signs.

use std::sync::Arc;

use wulan_consensus::*;
use wulan_types::{
    Cut, Keyring, NO_LEADER, ProtocolKind, ReplicaId, Signed, Slot, View, Vote, VoteKind,
};

use crate::cluster::Cluster;

pub fn create_ballot(view: View, slot: Slot, cut: &Cut) -> Ballot {
    Ballot { view, slot, digest: cut.compute_digest() }
}

pub fn create_view_request(protocol: ProtocolKind, view: View) -> Message {
    if protocol != ProtocolKind::HotStuff2 {
        return Message::ViewRequest { view };
    }
    Message::ChainStatus(Arc::new(ChainStatus {
        requested_view: view,
        highest_certificate: None,
        votes: Vec::new(),
        committed_slot: 0,
        requests_reply: false,
    }))
}

impl Cluster {
    pub fn sign_vote(&self, signer: ReplicaId, kind: VoteKind, ballot: Ballot) -> Signed<Vote> {
        self.keys.create_keyring(signer).sign_value(Vote {
            epoch: self.configuration.epoch,
            configuration_digest: self.configuration.compute_digest(),
            kind,
            view: ballot.view,
            slot: ballot.slot,
            digest: ballot.digest,
        })
    }

    pub fn get_view_leader(&self, view: View) -> ReplicaId {
        let is_leaderless = self.configuration.protocol == ProtocolKind::Leaderless;
        (view.checked_sub(View::from(is_leaderless))).map_or(NO_LEADER, |index| {
            (index % self.keys.committee.get_size() as View) as ReplicaId
        })
    }

    pub fn create_proposal(&self, view: View, slot: Slot, cut: &Cut) -> Message {
        let vote = self.sign_vote(
            self.get_view_leader(view),
            VoteKind::Proposal,
            create_ballot(view, slot, cut),
        );
        Message::Proposal(Proposal { vote, cut: Arc::new(cut.clone()) })
    }

    pub fn create_block(
        &self,
        view: View,
        parent: Option<&Certificate>,
        cut: Cut,
    ) -> Arc<ChainBlock> {
        let slot = parent.map_or(1, |parent| parent.ballot.slot + 1);
        let ballot = Ballot { view, slot, digest: compute_block_digest(view, parent, &cut) };
        let vote = self.sign_vote(self.get_view_leader(view), VoteKind::Proposal, ballot);
        Arc::new(ChainBlock { vote, parent: parent.cloned(), cut: Arc::new(cut) })
    }

    /// Signs a certificate with the keys of `signers`, whether or not they voted.
    pub fn create_certificate(
        &self,
        kind: VoteKind,
        ballot: Ballot,
        signers: &[ReplicaId],
    ) -> Certificate {
        let sign_ballot = |&signer: &ReplicaId| {
            let is_proposal =
                kind == VoteKind::Prepare && signer == self.get_view_leader(ballot.view);
            (
                signer,
                self.sign_vote(signer, if is_proposal { VoteKind::Proposal } else { kind }, ballot)
                    .signature,
            )
        };
        Certificate { kind, ballot, signatures: signers.iter().map(sign_ballot).collect() }
    }

    pub fn create_report(
        &self,
        signer: ReplicaId,
        view: View,
        votes: &[Ballot],
        certificates: &[Certificate],
        cuts: &[&Cut],
    ) -> ViewChange {
        let report = self.keys.create_keyring(signer).sign_value(ViewReport {
            configuration_digest: self.configuration.compute_digest(),
            view,
            checkpoint_slot: 0,
            votes: votes.to_vec(),
            locks: certificates.iter().map(|certificate| certificate.ballot).collect(),
        });
        let cuts = cuts.iter().map(|&cut| Arc::new(cut.clone())).collect();
        ViewChange { report, checkpoint: None, certificates: certificates.to_vec(), cuts }
    }

    /// Makes every peer of the HotStuff-2 node `index` request `view` from it.
    pub fn request_chain_view(&mut self, index: usize, view: View) {
        for from in self.keys.committee.get_ids() {
            self.inject_message(from, index, create_view_request(ProtocolKind::HotStuff2, view));
        }
    }

    /// Makes node `index` a faulty member that sends only injected messages and heartbeats.
    pub fn make_scripted(&mut self, index: usize) {
        self.crash_node(index, false);
        self.nodes[index].is_faulty = true;
    }
}

/// Changes one field of `message` by `choice`, and signs it again if it is the sender's own.
pub fn mutate_message(keyring: &Keyring, message: &mut Message, choice: u8) {
    let mutate_vote = |vote: &mut Signed<Vote>| {
        let mut value = vote.value;
        match choice % 7 {
            0 => value.view = value.view.wrapping_add(1),
            1 => value.view = value.view.wrapping_sub(1),
            2 => value.slot = value.slot.wrapping_add(1),
            3 => value.slot = value.slot.wrapping_sub(1),
            4 if value.kind != VoteKind::Proposal => value.digest = Cut::default().compute_digest(),
            5 => value.kind = VoteKind::Commit,
            _ => value.epoch += 1,
        }
        if vote.signer == keyring.own_id {
            *vote = keyring.sign_value(value);
        }
    };
    let extreme = if choice.is_multiple_of(2) { u64::MAX } else { u64::from(choice) };
    match message {
        Message::Vote(vote) | Message::RelayedVote(vote) => mutate_vote(vote),
        Message::Proposal(proposal) => mutate_vote(&mut proposal.vote),
        Message::Block(block) => mutate_vote(&mut Arc::make_mut(block).vote),
        Message::Round(header) => mutate_vote(&mut Arc::make_mut(header).vote),
        Message::LateLanes { round, lanes } => {
            (*round, *lanes) = (round.wrapping_add(extreme), (0..extreme as ReplicaId).collect())
        }
        Message::FetchRounds(requested) => requested.push((extreme, extreme as ReplicaId)),
        Message::Fetch { slot, .. } => *slot = extreme,
        Message::ViewRequest { view } => *view = extreme,
        Message::Status(status) => status.committed_slot = extreme,
        Message::ChainStatus(status) => Arc::make_mut(status).requested_view = extreme,
        Message::Turnaround(report) => (report.measured_us, report.sent_at) = (extreme, extreme),
        Message::Certificate(certificate) => _ = certificate.signatures.pop(),
        Message::NewView(new_view) => _ = Arc::make_mut(new_view).certificates.pop(),
        Message::Checkpoint(checkpoint) => Arc::make_mut(checkpoint).header.slot = extreme,
        Message::ViewChange(view_change) => {
            let view_change = Arc::make_mut(view_change);
            let mut report = view_change.report.value.clone();
            (report.locks, view_change.certificates) = (Vec::new(), Vec::new());
            report.votes.iter_mut().for_each(|vote| vote.view = report.view - 1);
            view_change
                .cuts
                .retain(|cut| report.votes.iter().any(|vote| vote.digest == cut.compute_digest()));
            view_change.report = keyring.sign_value(report);
        }
    }
}
