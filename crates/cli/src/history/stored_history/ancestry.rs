//! Tells the blocks that retired keys could have forged from the ancestors of a current header.

use std::ops::RangeInclusive;

use anyhow::Result;
use parking_lot::Mutex;
use rangemap::{RangeInclusiveMap, RangeInclusiveSet};
use wulan_types::{BlockCertificate, Height, Signable};

use super::{StoredHistory, verify_certificate};

/// Whether each height is proven, as far as that is known.
pub(super) type ProofResults = Mutex<RangeInclusiveMap<Height, bool>>;

impl StoredHistory {
    /// Returns whether the valid `certificate` is unforgeable, or stored children lead to one that is.
    pub(super) fn is_proven(&self, certificate: &BlockCertificate) -> bool {
        let (committee, mut last) = (self.key_history.get_committee(), certificate.clone());
        let is_proven = loop {
            if last.is_unforgeable(committee) && verify_certificate(committee, &last).is_ok() {
                break true;
            }
            let height = last.header.height;
            if let Some(&is_proven) = self.proof_results.lock().get(&height) {
                break is_proven;
            }
            let expected = (height + 1, last.header.compute_digest(&committee.cluster_id));
            match self.reader.read_block(height + 1) {
                Ok((_, child)) if (child.header.height, child.header.parent) == expected => {
                    last = child
                }
                _ => break self.is_proven_by_own_archive(&last),
            }
        };
        self.proof_results.lock().insert(certificate.header.height..=last.header.height, is_proven);
        is_proven
    }

    /// An older copy ends before the blocks that prove it.
    fn is_proven_by_own_archive(&self, certificate: &BlockCertificate) -> bool {
        let open_history = || Self::open(&self.home_directory, None).ok().map(Box::new);
        self.is_archive_copy
            && (self.own_history.get_or_init(open_history).as_ref())
                .and_then(|own| own.read_verified_block(certificate.header.height))
                .is_some_and(|(block, _)| block.header == certificate.header)
    }

    /// Lists the heights of the archived segments within `heights` whose last block is not proven.
    /// The index of a forged segment omits the real payments.
    pub fn list_unproven_heights(
        &self,
        heights: &RangeInclusive<Height>,
    ) -> Result<RangeInclusiveSet<Height>> {
        let last_change = self.key_history.get_changes().last();
        let retired = *heights.start()
            ..=last_change.map_or(0, |own| own.certificate.header.height).min(*heights.end());
        let mut unproven = RangeInclusiveSet::new();
        let Some(archive) = self.archives.current.as_ref().filter(|_| !retired.is_empty()) else {
            return Ok(unproven);
        };
        let mut remaining = RangeInclusiveSet::from([retired]);
        for (run, _) in self.proof_results.lock().iter().filter(|&(_, &is_proven)| is_proven) {
            remaining.remove(run.clone());
        }
        for run in remaining {
            for segment in archive.store.list_segments(&run)?.into_iter().map(|own| own.segment) {
                if self.read_verified_block(segment.last_height).is_none() {
                    unproven.insert(segment.get_heights());
                }
            }
        }
        Ok(&unproven & &[heights.clone()].into())
    }
}
