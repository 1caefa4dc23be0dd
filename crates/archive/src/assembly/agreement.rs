//! Blocks below a gap that no later header proves, and whose signers have retired.
//!
//! A member vouches for a header by serving it, or by a signature with a key that it still has. One
//! of f + 1 such members is correct. An archive of release 0.5.0 may have accepted a forgery, so no
//! other may contradict them, and such a header proves only its own segment. That segment becomes *inherited*.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use wulan_storage::history::{HistoryReader, SegmentFile, SegmentReader};
use wulan_types::{Digest, ReplicaSet, Signable, Threshold};

use super::{AssembledSegment, Assembler};
use crate::Heights;

impl Assembler {
    /// Returns the digest of the last header of `heights`, if f + 1 members vouch for it.
    pub fn find_agreed_digest(&mut self, heights: &Heights) -> Option<Digest> {
        // All archives of release 0.5.0 may have the same abandoned blocks.
        if self.disputed_heights.overlaps(heights) {
            return None;
        }
        let (height, committee) = (*heights.end(), self.key_history.get_committee());
        *self.agreed_digests.entry(height).or_insert_with(|| {
            let mut claims = self.peers.collect_claims(height, |own| Ok(own.read_block(height)?.1));
            claims
                .retain(|(_, own)| own.header.height == height && own.verify_signatures(committee));
            let header = &claims.first()?.1.header;
            let witnesses =
                ReplicaSet::from_iter(claims.iter().flat_map(|(member, certificate)| {
                    Vec::from(certificate.list_current_signers(committee))
                        .into_iter()
                        .chain([*member])
                }));
            let is_agreed = claims.iter().all(|(_, own)| own.header == *header)
                && witnesses.get_count() >= committee.get_threshold(Threshold::ExecutionResult);
            is_agreed.then(|| header.compute_digest(&committee.cluster_id))
        })
    }

    /// Returns the longest agreed prefix of `heights` that a peer lists in one segment.
    pub fn find_agreed_prefix(&mut self, heights: Heights) -> Option<Heights> {
        let (first_height, last_height) = heights.into_inner();
        let claims = self.peers.collect_claims(first_height, |own| Ok(*own.get_heights().end()));
        let ends = BTreeSet::from_iter(claims.into_iter().map(|(_, end)| end.min(last_height)));
        let mut prefixes = ends.into_iter().rev().map(|end| first_height..=end);
        prefixes.find(|prefix| self.find_agreed_digest(prefix).is_some())
    }

    /// Like [`Self::assemble_segment`], from the agreed digest, unless a proof supersedes that.
    pub fn assemble_agreed_segment(
        &mut self,
        heights: Heights,
        archived: Option<&SegmentReader>,
        copies: &[Arc<dyn HistoryReader>],
    ) -> Result<Option<AssembledSegment>> {
        let last_height = *heights.end();
        let footer = archived.and_then(|own| own.read_description(SegmentFile::Blocks).ok());
        let digest = (self.prove_digest(last_height..=last_height).is_none())
            .then(|| self.find_agreed_digest(&heights))
            .flatten()
            .filter(|&digest| footer.is_none_or(|own| own.id == digest));
        let Some(digest) = digest else { return Ok(None) };
        let proofs = std::mem::take(&mut self.proofs);
        self.proofs.assume_digest(last_height, digest);
        let result = self.assemble_segment(heights, archived, copies);
        self.proofs = proofs;
        result
    }
}
