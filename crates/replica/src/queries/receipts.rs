//! Reads the receipts and remittances of a bank's debits and credits.

use std::collections::{BTreeMap, BTreeSet};

use wulan_storage::history::{HistoryReader, ReadError};
use wulan_types::{
    Access, Block, BlockCertificate, BlockReceipts, CertifiedBlock, Digest, EntryPosition,
    EntryProof, FeedRow, InconsistencyProof, InvalidRemittance, Keyring, MAX_SERVER_MESSAGE_BYTES,
    QueryAnswer, Receipt, Refusal, Remittance, RemittanceSearch, Request,
};

use super::timed_history::TimedHistory;
use crate::transfer::MissingPayload;

/// An answer ends after the block that reaches this many entries. Reading a block hashes all its
/// entries, so the limit bounds the time of one query.
const MAX_READ_ENTRIES: usize = 32 * 1024;
/// The same for few, but large entries.
const MAX_READ_BYTES: usize = 16 * 1024 * 1024;
/// Bounds the certificates in an answer.
const MAX_ANSWER_BLOCKS: usize = 128;
/// An answer ends after the receipt that reaches this size, which leaves room for that receipt
/// and for the certificates.
const MAX_PROOF_BYTES: usize = MAX_SERVER_MESSAGE_BYTES / 4;

/// The answer to a `Receipts` query, while other replicas may have some of its remittances.
#[derive(Default)]
pub(crate) struct ReceiptDraft {
    blocks: Vec<(BlockCertificate, Vec<EntryProof>)>,
    /// By request digest.
    remittances: BTreeMap<Digest, Result<Remittance, InconsistencyProof>>,
    pub(super) missing_payloads: Vec<MissingPayload>,
}

impl ReceiptDraft {
    /// Reads the receipts at `positions`, which are sorted and certified. It omits those whose block
    /// this replica does not hold, and those beyond the limits.
    pub(super) fn read_positions(
        &mut self,
        store: &TimedHistory,
        keyring: &Keyring,
        access: Access,
        positions: &[EntryPosition],
    ) -> Result<(), Refusal> {
        let (mut entry_count, mut entry_bytes, mut byte_count) = (0, 0, 0);
        let mut first_error = None;
        for group in positions.chunk_by(|left, right| left.height == right.height) {
            let is_full = entry_count >= MAX_READ_ENTRIES
                || entry_bytes >= MAX_READ_BYTES
                || byte_count >= MAX_PROOF_BYTES
                || (store.is_archive_time_over()
                    && (!self.blocks.is_empty() || first_error.is_some()));
            if is_full || self.blocks.len() == MAX_ANSWER_BLOCKS {
                break;
            }
            let height = group[0].height;
            let (block, certificate) = match store.read_block(height) {
                Ok(stored) => stored,
                Err(error) => {
                    first_error.get_or_insert(error);
                    continue;
                }
            };
            let create_row = |position: &EntryPosition| {
                let entry = block.entries.get(position.index as usize)?;
                access.can_read_entry(entry).then(|| FeedRow::new(position.index, entry.clone()))
            };
            let rows: Option<Vec<_>> = group.iter().map(create_row).collect();
            let mut rows = rows.ok_or(Refusal::NotAuthorized)?;
            entry_count += block.entries.len();
            entry_bytes += block.estimate_entry_bytes();
            let mut has_row = rows.iter().any(|row| row.entry.has_empty_remittance());
            for (request_height, rows) in FeedRow::group_by_request_block(&mut rows, height) {
                let is_earlier = request_height < height;
                let is_full = entry_count >= MAX_READ_ENTRIES
                    || byte_count >= MAX_PROOF_BYTES
                    || store.is_archive_time_over();
                if is_earlier && has_row && is_full {
                    break;
                }
                let source = match is_earlier {
                    true => store.read_block(request_height).map(|(earlier, _)| earlier),
                    false => Ok(block.clone()),
                };
                let result = source.and_then(|source| {
                    entry_count += usize::from(is_earlier) * source.entries.len();
                    self.read_remittances(store, keyring, &source, rows, &mut byte_count)
                });
                match result {
                    Ok(()) => has_row = true,
                    Err(error) => _ = first_error.get_or_insert(error),
                }
            }
            if !has_row {
                continue;
            }
            let block = CertifiedBlock::new(block, certificate);
            let proofs =
                group.iter().filter_map(|position| block.create_proof(position.index)).collect();
            self.blocks.push((block.certificate, proofs));
        }
        first_error.filter(|_| self.blocks.is_empty()).map(super::get_refusal).map_or(Ok(()), Err)
    }

    /// Adds the remittances of `rows` that are stored with `block`, and notes the missing ones.
    fn read_remittances(
        &mut self,
        store: &dyn HistoryReader,
        keyring: &Keyring,
        block: &Block,
        mut rows: Vec<&mut FeedRow>,
        byte_count: &mut usize,
    ) -> Result<(), ReadError> {
        let mut search = RemittanceSearch::new(rows.iter_mut().map(|row| &mut **row));
        store.find_remittances(block, keyring.own_id, &mut search)?;
        let mut partial_batches = search.into_partial_batches();
        let (mut missing_digests, mut unverified_digests) = (BTreeSet::new(), Vec::new());
        for FeedRow { entry, remittance, .. } in rows {
            match remittance.take() {
                _ if *byte_count >= MAX_PROOF_BYTES => break,
                Some(remittance) if entry.verify_remittance(&keyring.committee, &remittance) => {
                    *byte_count += remittance.0.len();
                    self.remittances.insert(entry.request_digest, Ok(remittance));
                }
                Some(_) => unverified_digests.push(entry.request_digest),
                None => _ = missing_digests.insert(entry.request_digest),
            }
        }
        if !unverified_digests.is_empty() {
            // A faulty terminal has signed a wrong root, or two requests with one id.
            let requests = store.read_requests(block, &unverified_digests)?;
            self.add_requests(requests.into_iter().flatten().map(Ok));
            unverified_digests.retain(|digest| !self.remittances.contains_key(digest));
            missing_digests.extend(unverified_digests);
            partial_batches.clone_from(&block.batches);
        }
        let height = block.header.height;
        let ids = partial_batches.iter().take_while(|_| !missing_digests.is_empty());
        for batch in ids.flat_map(|id| store.read_batch(height, id)).filter(|own| !own.is_full()) {
            let is_allowed = *byte_count < MAX_PROOF_BYTES;
            let missing = MissingPayload::for_requests(height, &batch, |digest| {
                is_allowed && missing_digests.contains(digest)
            });
            *byte_count += missing.as_ref().map_or(0, MissingPayload::estimate_bytes);
            self.missing_payloads.extend(missing);
        }
        Ok(())
    }

    pub(super) fn add_requests(
        &mut self,
        requests: impl IntoIterator<Item = Result<Request, InconsistencyProof>>,
    ) {
        for request in requests {
            // A faulty owner may also order a whole request with a wrong root.
            match request.and_then(|request| request.find_inconsistency().map_or(Ok(request), Err))
            {
                Ok(request) => {
                    let remittance = Remittance(request.get_remittance().to_vec());
                    self.remittances.insert(request.digest, Ok(remittance));
                }
                // A payment may be in several bundles, and a valid remittance prevails.
                Err(proof) => proof.get_request_digests().iter().for_each(|&digest| {
                    self.remittances.entry(digest).or_insert_with(|| Err(proof.clone()));
                }),
            }
        }
    }

    /// Returns the receipts that have their remittance, or else the first invalid one, or a refusal.
    /// `is_busy` means that a holder may not have answered.
    pub(super) fn create_answer(self, is_busy: bool) -> Result<QueryAnswer, Refusal> {
        let (mut answer, mut byte_count) = (Vec::new(), 0);
        let mut first_invalid = None;
        for (certificate, entry_proofs) in self.blocks {
            let mut proofs = Vec::new();
            for proof in entry_proofs {
                let remittance = match proof.entry.has_empty_remittance() {
                    true => Some(Ok(Remittance(Vec::new()))),
                    // A reservation and its resolution share theirs.
                    false => self.remittances.get(&proof.entry.request_digest).cloned(),
                };
                match remittance {
                    Some(Ok(remittance)) if byte_count < MAX_PROOF_BYTES => {
                        let item = (proof, remittance);
                        byte_count += borsh::object_length(&item).unwrap_or(MAX_PROOF_BYTES);
                        proofs.push(item);
                    }
                    Some(Err(inconsistency)) if first_invalid.is_none() => {
                        let receipt = Receipt::new(proof, certificate.clone());
                        first_invalid = Some(InvalidRemittance { receipt, proof: inconsistency });
                    }
                    _ => {}
                }
            }
            answer.extend((!proofs.is_empty()).then_some(BlockReceipts { certificate, proofs }));
        }
        if let Some(invalid) = first_invalid.filter(|_| answer.is_empty()) {
            return Ok(QueryAnswer::InvalidRemittance(invalid.into()));
        }
        if answer.is_empty() {
            return Err(if is_busy { Refusal::Busy } else { Refusal::TooOld });
        }
        Ok(QueryAnswer::Receipts(answer))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use wulan_storage::history::{
        MemorySource, Segment, SegmentFile, SegmentReader, SegmentWriter, StoredBlock,
    };
    use wulan_types::testing::{
        TestCluster, create_bare_block, create_header, sign_inconsistent_request,
    };
    use wulan_types::{
        AccountId, BankId, Entry, Operation, Outcome, Rejection, compute_summary_digest,
    };

    use super::*;
    use crate::Setup;
    use crate::context::Context;
    use crate::history::History;
    use crate::queries::incomplete::{Draft, IncompleteAnswer};
    use crate::transfer::payloads_tests::create_coded_batch;

    #[test]
    fn request_with_a_wrong_root_is_answered_with_its_proof() {
        let cluster = TestCluster::new(4);
        let (signer, committee) = (cluster.create_signer("terminal", 0, 0), &cluster.committee);
        let operation = Operation::Balance { account: AccountId { bank: BankId(0), number: 0 } };
        let request =
            Request::sign_for_committee(&*signer, committee, 1 << 50, 1, operation, &[7; 900]);
        let request = sign_inconsistent_request(&*signer, committee, &request.unwrap());
        let entries = vec![Entry::new(&request, Outcome::Rejected(Rejection::InsufficientFunds))];
        let header = create_header(1, &entries);
        let certificate =
            BlockCertificate { header: header.clone(), signatures: Default::default() };
        let block = Block {
            header,
            entries,
            cut: Default::default(),
            batches: Vec::new(),
            net_positions: Default::default(),
            commitments: None,
            decision: Default::default(),
        };
        let proof = CertifiedBlock::new(block.into(), certificate.clone()).create_proof(0).unwrap();
        let mut receipts = ReceiptDraft::default();
        receipts.blocks.push((certificate, vec![proof]));
        receipts.add_requests([Ok(request.clone())]);
        let reply = receipts.create_answer(false);
        let Ok(QueryAnswer::InvalidRemittance(invalid)) = reply else {
            panic!("{reply:?}");
        };
        assert_eq!(
            [invalid.proof.get_request_digests()[0], invalid.receipt.proof.entry.request_digest],
            [request.digest; 2]
        );
    }

    /// The owner of one batch may have withheld its shards from too many members.
    #[test]
    fn request_in_two_batches_of_a_block_is_fetched_from_both() {
        let cluster = TestCluster::new(4);
        let batches = [1, 2].map(|lane| create_coded_batch(&cluster, lane));
        let request = batches[0].list_full_requests().next().unwrap();
        let entry = Entry::new(&request, Outcome::Rejected(Rejection::InsufficientFunds));
        let mut block = create_bare_block(1, vec![entry.clone()]);
        block.batches = batches.iter().map(|batch| batch.id).collect();
        block.header.cut_digest = block.cut.compute_digest();
        block.header.summary_digest = compute_summary_digest(&block.batches, &[], None);
        let stored = StoredBlock {
            certificate: BlockCertificate { header: block.header.clone(), signatures: Vec::new() },
            block: block.into(),
            batches: batches.iter().map(|batch| batch.create_share(0).unwrap()).collect(),
            requests: Vec::new(),
        };
        let cluster_id = cluster.committee.cluster_id;
        let mut writer = SegmentWriter::new(cluster_id, 0, Vec::new(), Vec::new());
        writer.append_block(&stored).unwrap();
        let (_, blocks, share) = writer.finish().unwrap();
        let files = [(SegmentFile::Blocks, blocks.into()), (SegmentFile::Share, share.into())];
        let segment = Segment { first_height: 1, last_height: 1, id: None };
        let store = SegmentReader::new(Arc::new(MemorySource(files.into())), cluster_id, segment);

        let (mut draft, mut row) = (ReceiptDraft::default(), FeedRow::new(0, entry));
        let keyring = cluster.create_keyring(0);
        draft.read_remittances(&store, &keyring, &stored.block, vec![&mut row], &mut 0).unwrap();
        assert_eq!(draft.missing_payloads.len(), 2);
    }

    #[test]
    fn one_bank_leaves_remittance_fetches_for_another() {
        let cluster = TestCluster::new(4);
        let (keyring, nonce) = (cluster.create_keyring(0), Digest::default());
        let mut history = History::default();
        let (genesis, key_changes, config) = (cluster.genesis, Vec::new(), Default::default());
        let mut context = Context::new(Setup {
            node_id: 0,
            bank: Some(wulan_types::BankId(0)),
            secret: [1; 32],
            genesis,
            keyring,
            key_changes,
            config,
            nonce,
        });
        let waiting_counts = [1, 2].map(|bank| {
            for _ in 0..100 {
                let answer = IncompleteAnswer {
                    connection: 0,
                    bank: BankId(bank),
                    digest: Digest::default(),
                    draft: Draft::Receipts(ReceiptDraft::default()),
                    missing_payloads: Vec::new(),
                };
                history.complete_answer(&mut context, answer.into());
            }
            let refusal_count = context.actions.drain(..).count();
            100 - refusal_count
        });
        assert_eq!(waiting_counts, [32, 16]);
    }
}
