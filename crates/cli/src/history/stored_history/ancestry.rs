//! Tells the blocks that retired keys could have forged from the ancestors of a current header.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use anyhow::Result;
use parking_lot::Mutex;
use rangemap::{RangeInclusiveMap, RangeInclusiveSet};
use wulan_types::{BlockCertificate, Digest, Height, Signable};

use super::{StoredHistory, verify_certificate};

/// The start of a header's digest, which saves memory in a long chain.
type DigestPrefix = [u8; 16];

fn get_prefix(digest: &Digest) -> DigestPrefix {
    std::array::from_fn(|index| digest.0[index])
}

/// What is known to be proven.
#[derive(Default)]
pub(super) struct ProofResults {
    heights: RangeInclusiveMap<Height, bool>,
    /// The chains that this process has followed, by first height. Overlapping segments of another
    /// party's archive may have several blocks at one height.
    chains: BTreeMap<Height, Vec<DigestPrefix>>,
}

impl ProofResults {
    /// Accepts any stored block of `heights`.
    pub fn from_trusted_heights(heights: RangeInclusiveSet<Height>) -> Mutex<Self> {
        let heights = heights.into_iter().map(|run| (run, true)).collect();
        Mutex::new(Self { heights, chains: BTreeMap::new() })
    }

    fn find_result(&self, height: Height, digest: &Digest) -> Option<bool> {
        let (&is_proven, mut chains) = (self.heights.get(&height)?, self.chains.range(..=height));
        let known = chains.next_back().and_then(|(first, own)| own.get((height - first) as usize));
        Some(is_proven && known.is_none_or(|known| *known == get_prefix(digest)))
    }

    /// Keeps the earlier results, which another thread may have added for the same heights.
    fn record_chain(&mut self, first_height: Height, digests: &[DigestPrefix], is_proven: bool) {
        let heights = first_height..=first_height + digests.len() as Height - 1;
        for run in Vec::from_iter(self.heights.gaps(&heights)) {
            let [first, last] = [run.start(), run.end()].map(|own| (own - first_height) as usize);
            self.chains.extend(is_proven.then(|| (*run.start(), digests[first..=last].to_vec())));
            self.heights.insert(run, is_proven);
        }
    }
}

impl StoredHistory {
    /// Returns whether the valid `certificate` is unforgeable, or stored children lead to one that is.
    pub(super) fn is_proven(&self, certificate: &BlockCertificate) -> bool {
        let (committee, mut last) = (self.key_history.get_committee(), certificate.clone());
        let mut digests = Vec::new();
        let is_proven = loop {
            let (height, digest) =
                (last.header.height, last.header.compute_digest(&committee.cluster_id));
            if last.is_unforgeable(committee) && verify_certificate(committee, &last).is_ok() {
                break true;
            }
            if let Some(is_proven) = self.proof_results.lock().find_result(height, &digest) {
                break is_proven;
            }
            digests.push(get_prefix(&digest));
            match self.reader.read_block(height + 1) {
                Ok((_, child))
                    if (child.header.height, child.header.parent) == (height + 1, digest) =>
                {
                    last = child
                }
                _ => break self.is_proven_by_own_archive(&last),
            }
        };
        if !digests.is_empty() {
            self.proof_results.lock().record_chain(certificate.header.height, &digests, is_proven);
        }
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
        for (run, _) in
            self.proof_results.lock().heights.iter().filter(|&(_, &is_proven)| is_proven)
        {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn proof_of_a_height_covers_no_other_block_at_that_height() {
        let ([real, forged], mut results) =
            ([1, 2].map(|byte| Digest([byte; 32])), ProofResults::default());
        results.record_chain(5, &[get_prefix(&real); 2], true);
        results.record_chain(3, &[get_prefix(&real); 6], true);
        for height in 3..=8 {
            let found = [real, forged].map(|digest| results.find_result(height, &digest));
            assert_eq!(found, [Some(true), Some(false)], "height {height}");
        }
        assert_eq!(results.find_result(9, &real), None);
    }
}
