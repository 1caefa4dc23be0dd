//! The block tree and the commit rule.

use std::collections::BTreeMap;
use std::sync::Arc;

use wulan_types::{Digest, Micros, Slot, View};

use crate::context::Context;
use crate::{Ballot, Certificate, ChainBlock, Host};

#[derive(Default)]
pub struct Chain {
    /// Verified blocks above the checkpoint.
    blocks: BTreeMap<Digest, Arc<ChainBlock>>,
    /// The first block of each view.
    proposals: BTreeMap<View, Arc<ChainBlock>>,
    highest_certificate: Option<Certificate>,
    /// The certified block that is being fetched.
    missing_ballot: Option<Ballot>,
    fetched_at: Micros,

    has_changed: bool,
}

impl Chain {
    pub fn get_block(&self, digest: &Digest) -> Option<&Arc<ChainBlock>> {
        self.blocks.get(digest)
    }

    pub fn get_proposal(&self, view: View) -> Option<&Arc<ChainBlock>> {
        self.proposals.get(&view)
    }

    pub fn find_latest_proposal(&self, highest_view: View) -> Option<&Arc<ChainBlock>> {
        self.proposals.range(..=highest_view).next_back().map(|(_, block)| block)
    }

    pub fn get_highest_certificate(&self) -> Option<&Certificate> {
        self.highest_certificate.as_ref()
    }

    pub fn get_certified_view(&self) -> Option<View> {
        self.highest_certificate.as_ref().map(|certificate| certificate.ballot.view)
    }

    pub fn is_missing(&self, ballot: &Ballot) -> bool {
        self.missing_ballot == Some(*ballot)
    }

    pub fn add_block(&mut self, block: Arc<ChainBlock>) {
        let ballot = block.get_ballot();
        self.proposals.entry(ballot.view).or_insert_with(|| block.clone());
        self.blocks.insert(ballot.digest, block);
        self.has_changed = true;
    }

    /// Adopts a verified certificate and returns true if it is the highest so far.
    pub fn raise_certificate(&mut self, certificate: &Certificate) -> bool {
        let is_higher = Some(certificate.ballot.view) > self.get_certified_view();
        if is_higher {
            self.highest_certificate = Some(certificate.clone());
            self.has_changed = true;
        }
        is_higher
    }

    pub fn prune_blocks(&mut self, checkpoint_slot: Slot) {
        self.blocks.retain(|_, block| block.vote.value.slot > checkpoint_slot);
        self.proposals.retain(|_, block| block.vote.value.slot > checkpoint_slot);
        self.has_changed = true;
    }

    /// Makes the next [`Self::deliver_commits`] repeat a fetch that is older than `timeout`.
    pub fn expire_fetch(&mut self, now: Micros, timeout: Micros) {
        self.has_changed |=
            self.missing_ballot.take_if(|_| now > self.fetched_at + timeout).is_some();
    }

    /// Lists the certificates from the highest one down its ancestors, each with its block if held.
    fn list_ancestors(&self) -> impl Iterator<Item = (&Certificate, Option<&Arc<ChainBlock>>)> {
        let attach_block = |certificate: Option<_>| {
            certificate.map(|certificate: &Certificate| {
                (certificate, self.blocks.get(&certificate.ballot.digest))
            })
        };
        std::iter::successors(attach_block(self.highest_certificate.as_ref()), move |(_, block)| {
            attach_block((*block)?.parent.as_ref())
        })
    }

    /// Delivers the ancestors of the highest certified block whose parent is from the previous view.
    /// Returns the view of that parent.
    pub fn deliver_commits(&mut self, context: &mut Context, host: &mut dyn Host) -> Option<View> {
        if !std::mem::take(&mut self.has_changed) {
            return None;
        }
        let (mut cuts, mut committed_view, mut missing_ballot) = (Vec::new(), None, None);
        let uncommitted = self
            .list_ancestors()
            .take_while(|(certificate, _)| certificate.ballot.slot > context.committed_slot);
        for (certificate, block) in uncommitted {
            let ballot = certificate.ballot;
            let Some(block) = block else {
                if !self.is_missing(&ballot) {
                    context.fetch_value(
                        host,
                        &ballot,
                        certificate.signatures.iter().map(|&(signer, _)| signer),
                    );
                }
                missing_ballot = Some(ballot);
                cuts.clear();
                break;
            };
            if committed_view.is_none() {
                committed_view = get_parent_view(block).filter(|view| view + 1 == ballot.view);
            } else if ballot.slot <= context.last_slot {
                cuts.push(block.cut.clone());
            }
        }
        if self.missing_ballot != missing_ballot {
            (self.missing_ballot, self.fetched_at) = (missing_ballot, host.get_time());
        }

        for cut in cuts.into_iter().rev() {
            // Each view has its own timer, so every commit shows that the timeout suffices.
            context.timeouts.record_commit(0);
            context.deliver_cut(host, cut, false);
        }
        committed_view
    }
}

pub(super) fn get_parent_view(block: &ChainBlock) -> Option<View> {
    block.parent.as_ref().map(|parent| parent.ballot.view)
}
