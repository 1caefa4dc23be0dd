//! One forgery for each kind of consensus message. Most support the empty cut.

use std::sync::Arc;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use wulan_consensus::{
    Ballot, Certificate, ChainBlock, ChainStatus, Message, MessageKind, NewView, Proposal,
    RoundContent, RoundHeader, Status, Turnaround, ViewChange, ViewReport, compute_block_digest,
};
use wulan_types::{Cut, EpochConfiguration, Leadership, Micros, View, Vote, VoteKind};

use super::forger::{Forger, Subject};

impl Forger<'_> {
    /// Returns the configuration of the subject's epoch, or a prediction of it.
    fn predict_configuration(&self) -> EpochConfiguration {
        let (invariants, epoch) = (&self.world.invariants, self.subject.epoch);
        let known = invariants.get_configuration(epoch);
        EpochConfiguration {
            epoch,
            ..known.unwrap_or(invariants.get_latest_configuration()).clone()
        }
    }

    pub fn create_vote(&self, kind: VoteKind) -> Vote {
        let Subject { epoch, view, slot, .. } = *self.subject;
        let configuration_digest = self.predict_configuration().compute_digest();
        let digest = Cut::default().compute_digest();
        Vote { epoch, configuration_digest, kind, view, slot, digest }
    }

    /// Returns the first view that the sender leads.
    fn find_own_view(&self) -> View {
        let EpochConfiguration { leader_order, protocol, .. } = self.predict_configuration();
        let index = leader_order.iter().position(|&leader| leader == self.keyring.own_id);
        index.unwrap_or(0) as View + View::from(protocol.get_leadership() == Leadership::Fallback)
    }

    pub fn forge_consensus_message(&self, kind: MessageKind, rng: &mut ChaCha8Rng) -> Message {
        let keyring = &self.keyring;
        let vote =
            self.create_vote(if rng.random() { VoteKind::Prepare } else { VoteKind::Commit });
        let Vote { epoch, configuration_digest, view, slot, digest, .. } = vote;
        let ballot = Ballot::from(&vote);
        let sign_proposal = |view, digest| {
            keyring.sign_value(Vote { kind: VoteKind::Proposal, view, digest, ..vote })
        };
        let create_certificate = || Certificate {
            kind: vote.kind,
            ballot,
            signatures: self.collect_signatures(epoch, |_| vote),
        };
        let sign_report = |view| {
            let (votes, locks) = (vec![ballot], Vec::new());
            let report =
                ViewReport { configuration_digest, view, checkpoint_slot: 0, votes, locks };
            keyring.sign_value(report)
        };
        match kind {
            MessageKind::Proposal => Message::Proposal(Proposal {
                vote: sign_proposal(self.find_own_view(), digest),
                cut: Arc::default(),
            }),
            MessageKind::Vote => Message::Vote(keyring.sign_value(vote)),
            MessageKind::RelayedVote => Message::RelayedVote(keyring.sign_value(vote)),
            MessageKind::Certificate => Message::Certificate(create_certificate()),
            MessageKind::Fetch => Message::Fetch { slot, digest },
            MessageKind::ViewRequest => Message::ViewRequest { view: view + 1 },
            MessageKind::ViewChange => Message::ViewChange(Arc::new(ViewChange {
                report: sign_report(view + 1),
                checkpoint: None,
                certificates: Vec::new(),
                cuts: vec![Arc::default()],
            })),
            MessageKind::NewView => {
                let view = self.find_own_view();
                let (reports, certificates) = (vec![sign_report(view)], Vec::new());
                Message::NewView(Arc::new(NewView {
                    view,
                    reports,
                    checkpoint: None,
                    certificates,
                }))
            }
            MessageKind::Status => Message::Status(Status {
                view,
                is_active: rng.random(),
                is_stalled: rng.random(),
                committed_slot: slot * rng.random_range(0..2),
                decided_slots: Vec::new(),
            }),
            MessageKind::Checkpoint => Message::Checkpoint(
                self.forge_certificate(self.subject.height, &Cut::default()).into(),
            ),
            MessageKind::Turnaround => Message::Turnaround(Turnaround {
                view,
                measured_us: Micros::MAX,
                acceptable_us: 0,
                sent_at: Micros::MAX,
                echoes: vec![0; keyring.committee.get_size()],
            }),
            MessageKind::Block => {
                let (view, cut) = (self.find_own_view(), Arc::new(self.sample_cut(rng)));
                let vote = sign_proposal(view, compute_block_digest(view, None, &cut));
                Message::Block(Arc::new(ChainBlock { vote, parent: None, cut }))
            }
            MessageKind::ChainStatus => Message::ChainStatus(Arc::new(ChainStatus {
                requested_view: view + 1,
                highest_certificate: rng.random_bool(0.5).then(create_certificate),
                votes: vec![keyring.sign_value(vote)],
                committed_slot: slot,
                requests_reply: true,
            })),
            MessageKind::Round => {
                let tips = self.list_forged_ids(1);
                let content = RoundContent {
                    tips,
                    executed_slot: slot,
                    closing_round_count: slot,
                    timestamp: self.get_unix_time(),
                };
                let vote = sign_proposal(0, content.create_ballot(slot).digest);
                Message::Round(Arc::new(RoundHeader { vote, content }))
            }
            MessageKind::FetchRounds => {
                Message::FetchRounds(keyring.committee.get_ids().map(|lane| (slot, lane)).collect())
            }
            MessageKind::LateLanes => {
                Message::LateLanes { round: slot, lanes: keyring.committee.get_ids().collect() }
            }
        }
    }
}
