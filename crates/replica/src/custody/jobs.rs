//! The disk work of custody: finding the payloads that are missing, and storing fetched ones.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use wulan_types::{
    BankId, Batch, BatchForm, Block, Digest, Height, Keyring, Payload, ReplicaId, Request,
    ServerMessage, Store,
};

use super::pin::PinnedEpochs;
use super::queue::Duty;
use super::recent::RecentBlocks;
use super::sample::Sample;
use super::state::Replacements;
use super::survey::{Survey, SurveyResult};
use crate::ConnectionId;
use crate::queries::IncompleteReceipts;
use crate::transfer::{FetchedPayload, MissingPayload};

/// What reading a block costs besides its entries.
const BLOCK_COST_BYTES: usize = 8 << 10;

pub(super) fn estimate_read_bytes(block: &Block) -> usize {
    BLOCK_COST_BYTES + block.estimate_entry_bytes()
}

pub(crate) enum CustodyTask {
    Survey(Survey),
    Scan(Scan),
    /// With the heights at which all peers have pruned a request of the own bank.
    Store(Duty, Vec<FetchedPayload>, Vec<Height>),
    Answer {
        receipts: Box<IncompleteReceipts>,
        fetched: Vec<FetchedPayload>,
        is_busy: bool,
    },
    Sample(Sample),
}

pub(crate) enum CustodyResult {
    Surveyed(Option<SurveyResult>),
    Scanned(Duty, ScanResult),
    /// Holds the height of each payload that is not stored, with its source if it is invalid.
    Stored(Duty, Vec<(Height, Option<ReplicaId>)>),
    Answered(ConnectionId, ServerMessage),
    Sampled(ReplicaId, Option<MissingPayload>),
}

pub(crate) struct Scan {
    pub duty: Duty,
    pub heights: Vec<Height>,
    /// Those of `heights` at which a fetch has failed or shares are pruned. Single requests may stand in.
    pub failed_heights: Vec<Height>,
    /// The heights of the [`Duty::COPIES`].
    pub copied_heights: [Range<Height>; 2],
    /// The scan ends after the block that reaches either limit.
    pub max_missing_bytes: usize,
    pub max_read_bytes: usize,
    pub is_full_pinned: bool,
    /// For each peer, the height from which [`Duty::AbsentParty`] covers its bank.
    pub held_heights: Vec<(ReplicaId, Height)>,
    pub pinned_epochs: PinnedEpochs,
    pub replacements: Replacements,
    pub recent_blocks: RecentBlocks,
}

#[derive(Default)]
pub(crate) struct ScanResult {
    /// Only a scrub lists other duties than its own.
    pub missing_payloads: Vec<(Duty, MissingPayload)>,
    pub absent_heights: Vec<Height>,
    pub pinned_epochs: PinnedEpochs,
    /// The heights beyond the limits of one scan, and those whose payloads it could not store.
    pub unscanned_heights: Vec<Height>,
    pub read_bytes: usize,
}

impl CustodyTask {
    pub fn run_task(self, store: &dyn Store, keyring: &Keyring) -> io::Result<CustodyResult> {
        Ok(match self {
            Self::Survey(survey) => CustodyResult::Surveyed(survey.run_survey(store)?),
            Self::Scan(scan) => {
                CustodyResult::Scanned(scan.duty, scan.scan_blocks(store, keyring)?)
            }
            Self::Store(duty, fetched, pruned_heights) => {
                pruned_heights.into_iter().for_each(|height| store.record_pruned_request(height));
                CustodyResult::Stored(duty, store_payloads(store, keyring, fetched)?)
            }
            Self::Answer { mut receipts, fetched, is_busy } => {
                receipts.add_requests(fetched.iter().flat_map(FetchedPayload::decode_requests));
                CustodyResult::Answered(receipts.connection, receipts.create_reply(is_busy))
            }
            Self::Sample(sample) => CustodyResult::Sampled(
                sample.holder,
                sample.choose_request(store, &keyring.committee),
            ),
        })
    }
}

impl Scan {
    fn scan_blocks(mut self, store: &dyn Store, keyring: &Keyring) -> io::Result<ScanResult> {
        let (mut result, mut local_payloads, mut missing_bytes) =
            (ScanResult::default(), Vec::new(), 0);
        result.pinned_epochs = std::mem::take(&mut self.pinned_epochs);
        result.pinned_epochs.resume_searches(store, &mut result.read_bytes);
        for &height in &self.heights {
            if result.read_bytes >= self.max_read_bytes || missing_bytes >= self.max_missing_bytes {
                result.unscanned_heights.push(height);
                continue;
            }
            // A block in memory does not show the full forms that were added to it.
            let recent = self.recent_blocks.find_block(height).filter(|_| self.duty == Duty::Party);
            let inventory = recent.map(|recent| recent.create_inventory());
            let Some(inventory) = inventory.or_else(|| store.read_inventory(height)) else {
                result
                    .absent_heights
                    .extend((height >= store.get_oldest_height()).then_some(height));
                continue;
            };
            if recent.is_none() {
                result.read_bytes += estimate_read_bytes(&inventory.block);
            }
            let (mut digests, mut batches) =
                (HashSet::default(), inventory.compact_batches.clone());
            let checks_requests = [Duty::Party, Duty::AbsentParty, Duty::Scrub, Duty::Probe]
                .contains(&self.duty)
                || Duty::COPIES.contains(&self.duty);
            let checks_requests =
                checks_requests && (!batches.is_empty() || inventory.has_shard_forms);
            let (has_failed, mut stored) =
                (self.failed_heights.contains(&height), HashMap::default());
            if checks_requests || has_failed {
                for request in store.read_added_requests(height) {
                    result.read_bytes += request.get_bytes().len();
                    stored.insert(request.digest, request);
                }
            }
            if checks_requests {
                // A recent block precedes the pin by seconds at most, so it needs no search.
                let (header, read_bytes) = (&inventory.block.header, &mut result.read_bytes);
                let is_pinned = match recent {
                    Some(_) => None,
                    None => result.pinned_epochs.contains_block(store, header, read_bytes),
                };
                let is_pinned = is_pinned.unwrap_or(self.is_full_pinned);
                let entries = inventory.block.entries.iter();
                digests.extend(
                    entries
                        .filter(|entry| match self.duty {
                            Duty::AbsentParty => {
                                (self.held_heights.iter()).any(|&(bank, first)| {
                                    first <= height && entry.has_party(BankId(bank))
                                })
                            }
                            _ => is_pinned || entry.has_party(BankId(keyring.own_id)),
                        })
                        .map(|entry| entry.request_digest)
                        .filter(|digest| !stored.contains_key(digest)),
                );
                if let Some(recent) = recent {
                    batches.extend(recent.list_shard_forms().cloned());
                } else if !digests.is_empty() || self.find_copy_duty(height, true).is_some() {
                    for batch in store.read_shard_forms(&inventory) {
                        result.read_bytes += batch.get_bytes().len();
                        batches.push(batch);
                    }
                }
                let requests = batches.iter().flat_map(|batch| batch.requests.iter());
                digests = requests
                    .map(|request| request.digest)
                    .filter(|digest| digests.contains(digest))
                    .collect();
                let submitted = recent.iter().flat_map(|recent| &recent.submitted_requests);
                let requests: Vec<_> =
                    submitted.filter(|request| digests.remove(&request.digest)).cloned().collect();
                local_payloads.extend(
                    (!requests.is_empty()).then_some((height, Payload::Requests(requests))),
                );
            }
            let missing = self.list_missing_payloads(keyring, height, &batches, digests, &stored);
            for (duty, mut payload) in missing {
                if has_failed {
                    if let Some(share) = payload.assemble_share(keyring.own_id, &stored) {
                        local_payloads.push((height, Payload::Batch(share)));
                        continue;
                    }
                    payload.accept_single_requests(|digest| !stored.contains_key(digest));
                }
                missing_bytes += payload.estimate_bytes();
                result.missing_payloads.push((duty, payload));
            }
        }
        result.unscanned_heights.extend(store.add_payloads(local_payloads)?);
        Ok(result)
    }

    fn find_copy_duty(&self, height: Height, is_coded: bool) -> Option<Duty> {
        let mode = usize::from(is_coded);
        self.copied_heights[mode].contains(&height).then_some(Duty::COPIES[mode])
    }

    /// `digests` are those of the own bank's requests that are not among the `stored` single ones.
    fn list_missing_payloads(
        &self,
        keyring: &Keyring,
        height: Height,
        batches: &[Arc<Batch>],
        digests: HashSet<Digest>,
        stored: &HashMap<Digest, Request>,
    ) -> Vec<(Duty, MissingPayload)> {
        let (own_id, mut missing) = (keyring.own_id, Vec::new());
        for batch in batches {
            let substitutes = self.replacements.get_substitutes(&keyring.committee, height, batch);
            if !batch.contains_share(own_id) {
                let is_new = self.duty == Duty::NewShare && !batch.is_coded();
                let duty = if is_new { Duty::NewShare } else { Duty::LostShare };
                missing.push((duty, MissingPayload::for_batch(height, batch)));
            } else if substitutes.contains(own_id) {
                missing.push((Duty::Substitute, MissingPayload::for_batch(height, batch)));
            }
            // A substitute's duty may end before it has fetched the batch.
            if batch.get_assigned_form(own_id) != BatchForm::Full {
                // A retried request is in several batches, of which only one may be available.
                let requests =
                    MissingPayload::for_requests(height, batch, |digest| digests.contains(digest));
                let duty = if self.duty == Duty::AbsentParty { self.duty } else { Duty::Party };
                missing.extend(requests.map(|payload| (duty, payload)));
                if let Some(duty) = self.find_copy_duty(height, batch.is_coded()) {
                    let is_missing = |digest: &Digest| !stored.contains_key(digest);
                    let requests = MissingPayload::for_requests(height, batch, is_missing);
                    missing.extend(requests.map(|payload| (duty, payload)));
                }
            }
        }
        missing.retain(|(duty, _)| [*duty, Duty::Scrub, Duty::Probe].contains(&self.duty));
        missing
    }
}

/// A batch's id covers its requests' signatures, but a request's digest does not cover its own.
fn store_payloads(
    store: &dyn Store,
    keyring: &Keyring,
    mut fetched: Vec<FetchedPayload>,
) -> io::Result<Vec<(Height, Option<ReplicaId>)>> {
    let (committee, mut valid, mut invalid) = (&keyring.committee, Vec::new(), Vec::new());
    fetched.sort_by_key(|item| item.source);
    for items in fetched.chunk_by(|left, right| left.source == right.source) {
        let mut checks = Vec::new();
        let decode_item =
            |item: &FetchedPayload| Some((item.height, item.decode_payload(keyring.own_id)?));
        if let Some(payloads) = items.iter().map(decode_item).collect::<Option<Vec<_>>>()
            && (items.iter().zip(&payloads).filter(|(item, _)| item.needs_verification))
                .flat_map(|(_, (_, payload))| payload.get_single_requests())
                .all(|request| request.add_checks(&committee.cluster_id, &mut checks))
            && committee.scheme.verify_all(&checks)
        {
            for (item, (height, payload)) in items.iter().zip(payloads) {
                valid.extend(item.decode_proofs(&payload).map(|proofs| (height, proofs)));
                valid.push((height, payload));
            }
        } else {
            invalid.extend(items.iter().map(|item| (item.height, Some(item.source))));
        }
    }
    // One frame for all requests of a block is one read for each later query.
    valid.sort_by_key(|(height, payload)| (*height, payload.get_single_requests().is_empty()));
    valid.dedup_by(|next, previous| match (next, previous) {
        ((height, Payload::Requests(next)), (previous_height, Payload::Requests(requests)))
            if height == previous_height =>
        {
            requests.append(next);
            true
        }
        _ => false,
    });
    for (_, payload) in &mut valid {
        if let Payload::Requests(requests) = payload {
            let mut digests = HashSet::default();
            requests.retain(|request| digests.insert(request.digest));
        }
    }
    let unstored = store.add_payloads(valid)?.into_iter().map(|height| (height, None));
    Ok(unstored.chain(invalid).collect())
}

#[cfg(test)]
mod tests {
    use wulan_types::testing::TestCluster;

    use super::*;
    use crate::transfer::payloads_tests::create_coded_batch;

    #[test]
    fn request_in_two_batches_of_a_block_is_fetched_from_both() {
        let cluster = TestCluster::new(4);
        let shares = [1, 2].map(|lane| create_coded_batch(&cluster, lane).create_share(0).unwrap());
        let (heights, replacements, recent_blocks) = Default::default();
        let scan = Scan {
            duty: Duty::Party,
            heights,
            failed_heights: Vec::new(),
            copied_heights: [0..0, 0..0],
            max_missing_bytes: 0,
            max_read_bytes: 0,
            is_full_pinned: false,
            held_heights: Vec::new(),
            pinned_epochs: PinnedEpochs::default(),
            replacements,
            recent_blocks,
        };
        let digests = HashSet::from_iter([shares[0].requests[0].digest]);
        let missing = scan.list_missing_payloads(
            &cluster.create_keyring(0),
            1,
            &shares,
            digests,
            &HashMap::default(),
        );
        assert_eq!(missing.len(), 2);
    }
}
