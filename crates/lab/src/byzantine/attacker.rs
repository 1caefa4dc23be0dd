//! What all behaviours of one Byzantine replica share.

use std::sync::Arc;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wulan_consensus::{
    ChainBlock, Message, Proposal, RoundHeader, ViewChange, compute_block_digest,
};
use wulan_replica::{Action, PeerMessage};
use wulan_types::{
    AccountId, BankId, Batch, Control, Cut, Digest, Keyring, Micros, Operation, Recipients,
    ReplicaId, Request, Signed, Tip, Vote,
};

use super::FaultSet;
use crate::scenario::FaultKind;

pub(super) struct Attacker {
    pub keyring: Keyring,
    pub faults: Arc<FaultSet>,
    pub rng: ChaCha8Rng,
    /// That of the latest acks of the replica.
    pub incarnation: u64,
}

impl Attacker {
    pub fn new(keyring: Keyring, faults: Arc<FaultSet>, seed: u64) -> Self {
        Self { keyring, faults, rng: ChaCha8Rng::seed_from_u64(seed), incarnation: 0 }
    }

    pub fn has_fault(&self, kind: FaultKind) -> bool {
        self.faults.has_fault(kind)
    }

    pub fn is_flooding(&self) -> bool {
        self.has_fault(FaultKind::Flood) || self.has_fault(FaultKind::FloodValid)
    }

    /// Returns whether both this replica and `peer` are Byzantine.
    pub fn is_colluder(&self, peer: ReplicaId) -> bool {
        !self.faults.is_empty() && self.faults.colluders.contains(&peer)
    }

    /// Returns `count` correct replicas, starting with the one at index `offset`.
    pub fn choose_correct(&self, offset: u64, count: impl Fn(usize) -> usize) -> Vec<ReplicaId> {
        let mut correct = self.faults.list_correct(&self.keyring.committee);
        let correct_count = correct.len();
        correct.rotate_left(offset.checked_rem(correct_count as u64).unwrap_or(0) as usize);
        correct.truncate(count(correct_count));
        correct
    }

    pub fn sample_digest(&mut self) -> Digest {
        Digest(self.rng.random())
    }

    /// Returns a request under the replica's own key, which is no terminal's. Its signature is
    /// valid if `is_valid`.
    pub fn create_request(&mut self, remittance_length: usize, is_valid: bool) -> Request {
        let operation = Operation::Balance { account: AccountId { bank: BankId(0), number: 0 } };
        let (signer, cluster_id) = (&*self.keyring.signer, &self.keyring.committee.cluster_id);
        let request = Request::sign(
            signer,
            cluster_id,
            self.rng.random(),
            operation,
            &vec![0; remittance_length],
        );
        let mut bytes =
            request.expect("remittance_length is within the limit").get_bytes().to_vec();
        let signature_index = bytes.len() - 40;
        bytes[signature_index] ^= u8::from(!is_valid);
        Request::decode(bytes.into()).expect("only the signature has changed")
    }

    /// Signs the full form of a batch with the replication mode of `original`.
    pub fn sign_similar_batch(
        &self,
        original: &Batch,
        parent: Tip,
        timestamp: Micros,
        controls: Vec<Control>,
        requests: Vec<Request>,
    ) -> Batch {
        if original.is_coded() {
            return Batch::sign_coded(&self.keyring, parent, timestamp, controls, requests);
        }
        Batch::sign(&self.keyring, parent, timestamp, controls, requests)
    }

    /// Makes the own signatures in `message` valid for its present contents.
    pub fn sign_again(&self, message: &mut Message) {
        let keyring = &self.keyring;
        let sign_vote = |vote: &mut Signed<Vote>, digest: Digest| {
            if vote.signer == keyring.own_id {
                *vote = keyring.sign_value(Vote { digest, ..vote.value });
            }
        };
        match message {
            Message::Proposal(Proposal { vote, cut }) => sign_vote(vote, cut.compute_digest()),
            Message::Block(block) => {
                let ChainBlock { vote, parent, cut } = Arc::make_mut(block);
                sign_vote(vote, compute_block_digest(vote.value.view, parent.as_ref(), cut));
            }
            Message::Round(header) => {
                let RoundHeader { vote, content } = Arc::make_mut(header);
                sign_vote(vote, content.create_ballot(vote.value.slot).digest);
            }
            Message::Vote(vote) => sign_vote(vote, vote.value.digest),
            Message::ChainStatus(status) => {
                Arc::make_mut(status)
                    .votes
                    .iter_mut()
                    .for_each(|vote| sign_vote(vote, vote.value.digest));
            }
            Message::ViewChange(change) if change.report.signer == keyring.own_id => {
                let report = &mut Arc::make_mut(change).report;
                *report = keyring.sign_value(report.value.clone());
            }
            Message::NewView(new_view) => {
                let reports = Arc::make_mut(new_view).reports.iter_mut();
                for report in reports.filter(|report| report.signer == keyring.own_id) {
                    *report = keyring.sign_value(report.value.clone());
                }
            }
            _ => {}
        }
    }

    /// Sends `alternative` to those of `to` that are in `recipients`, and `original` to the others.
    pub fn send_split(
        &self,
        to: &Recipients,
        recipients: &[ReplicaId],
        [original, alternative]: [PeerMessage; 2],
        output: &mut Vec<Action>,
    ) {
        let (second, first) =
            to.list_ids(&self.keyring).into_iter().partition(|id| recipients.contains(id));
        for (ids, message) in [(first, original), (second, alternative)] {
            if !Vec::is_empty(&ids) {
                output.push(Action::Send { to: Recipients::Many(ids), message });
            }
        }
    }
}

/// Returns `batch` in the form of `original`, if it has that form.
pub(super) fn convert_to_same_form(batch: &Batch, original: &Batch) -> Arc<Batch> {
    let converted = batch.create_forms(&[original.get_form()]).filter(|_| !original.is_full());
    Arc::new(converted.and_then(|mut forms| forms.pop()).unwrap_or_else(|| batch.clone()))
}

/// Leaves a well-formed report that denies every vote and lock.
pub(super) fn hide_history(change: &mut ViewChange) {
    let report = &mut change.report.value;
    (report.votes, report.locks, change.certificates, change.cuts) = Default::default();
}

/// Returns the vote and the cut of a proposal of any protocol.
pub(super) fn get_proposal_mut(message: &mut Message) -> Option<(&mut Signed<Vote>, &mut Cut)> {
    match message {
        Message::Proposal(Proposal { vote, cut }) => Some((vote, Arc::make_mut(cut))),
        Message::Block(block) => {
            let ChainBlock { vote, cut, .. } = Arc::make_mut(block);
            Some((vote, Arc::make_mut(cut)))
        }
        _ => None,
    }
}
