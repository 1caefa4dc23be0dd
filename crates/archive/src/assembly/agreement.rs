//! Blocks below a gap that no later header proves, and whose signers have retired.
//!
//! Of f + 1 archives with the same header, one is a correct member's. An archive of release 0.5.0 may
//! have accepted a forgery, so no other may contradict them, and such a header proves only its own
//! segment. That segment becomes *inherited*.

use std::sync::Arc;

use anyhow::Result;
use wulan_storage::history::{HistoryReader, SegmentFile, SegmentReader};
use wulan_types::{Digest, Height, Signable, Threshold};

use super::{AssembledSegment, Assembler};
use crate::Heights;

impl Assembler {
    fn get_agreement_count(&self) -> usize {
        self.key_history.get_committee().get_threshold(Threshold::ExecutionResult)
    }

    /// Returns the digest of the last header of `heights`, if the peers agree on it.
    pub fn find_agreed_digest(&mut self, heights: &Heights) -> Option<Digest> {
        // All archives of release 0.5.0 may have the same abandoned blocks.
        if self.disputed_heights.overlaps(heights) {
            return None;
        }
        let (height, agreement_count) = (*heights.end(), self.get_agreement_count());
        let committee = self.key_history.get_committee();
        *self.agreed_digests.entry(height).or_insert_with(|| {
            let mut digests = Vec::new();
            self.peers.find_claim(height, |reader| {
                let (_, certificate) = reader.read_block(height)?;
                if certificate.header.height == height && certificate.verify_signatures(committee) {
                    digests.push(certificate.header.compute_digest(&committee.cluster_id));
                }
                Ok(None::<()>)
            });
            let is_agreed =
                digests.len() >= agreement_count && digests.iter().all(|own| *own == digests[0]);
            digests.pop().filter(|_| is_agreed)
        })
    }

    /// Returns the longest prefix of `heights` that enough peers list in one segment, if they agree on it.
    pub fn find_agreed_prefix(&mut self, heights: Heights) -> Option<Heights> {
        let mut ends = Vec::<Height>::new();
        self.peers.find_claim(*heights.start(), |reader| {
            ends.push(*reader.get_heights().end().min(heights.end()));
            Ok(None::<()>)
        });
        ends.sort_unstable();
        let prefix = *heights.start()..=*ends.iter().nth_back(self.get_agreement_count() - 1)?;
        self.find_agreed_digest(&prefix).map(|_| prefix)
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
