//! Assembles what a member archives of one block. The certificate proves the block, the block
//! proves its batches' ids and its requests' digests, and decoding checks each form against its id.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use wulan_storage::history::{
    BlockRemittances, HistoryReader, ReadError, SegmentReader, StoredBlock,
};
use wulan_types::{
    BankId, Batch, BatchId, Block, BlockCertificate, Committee, Digest, Height, ReplicaId, Request,
    Signable,
};

use super::Peers;
use super::remittances::RemittanceCollector;
use crate::reader::allow_loss;

pub(super) struct AssembledBlock {
    pub stored: StoredBlock,
    pub remittances: BlockRemittances,
    pub has_new_share: bool,
    pub has_new_remittance: bool,
    pub has_remittances: bool,
}

pub(super) struct FoundBlock {
    block: Arc<Block>,
    certificate: BlockCertificate,
    /// False if a holder of retired keys may have made it up, or if it may have been abandoned.
    pub is_proven: bool,
}

/// The sources of one height, in the order in which they are asked.
pub(super) struct BlockSources<'a> {
    pub height: Height,
    pub member: ReplicaId,
    pub bank: BankId,
    pub committee: &'a Committee,
    /// Whether an abandoned chain may have a certified block at `height`.
    pub is_disputed: bool,
    /// The archived segment that is being repaired.
    pub archived: Option<&'a SegmentReader>,
    /// Overlapping segments of the own archive, and the replaced files of `archived`.
    pub copies: &'a [Arc<dyn HistoryReader>],
    pub local: &'a [Arc<dyn HistoryReader>],
    pub peers: &'a mut Peers,
}

/// Returns whether `batch` is `partial`, and lacks its payloads. Few members hold those, and a quorum
/// may include only three of them, so every archive takes the full form.
pub(crate) fn lacks_partial_payloads(batch: &Batch) -> bool {
    batch.is_partial() && !batch.is_full()
}

/// Returns whether the distinct `forms` of a batch yield all of its requests.
fn is_decodable(forms: &[Arc<Batch>]) -> bool {
    let shard_count = forms.iter().filter(|form| !form.is_compact()).count();
    let code = forms[0].header.value.get_code();
    forms.iter().any(|form| form.is_full())
        || code.is_some_and(|code| shard_count >= code.get_data_shard_count())
}

impl BlockSources<'_> {
    /// Applies `read` to each source until it returns a value.
    fn find_value<T>(
        &mut self,
        mut read: impl FnMut(&dyn HistoryReader, Origin) -> Result<Option<T>, ReadError>,
    ) -> Result<Option<T>, ReadError> {
        let archived = self.archived.map(|reader| allow_loss(read(reader, Origin::Archive)));
        Ok((archived.transpose()?.flatten().flatten())
            .or_else(|| self.local.iter().find_map(|reader| read(&**reader, Origin::Local).ok()?))
            .or_else(|| self.copies.iter().find_map(|reader| read(&**reader, Origin::Copy).ok()?))
            .or_else(|| self.peers.find_value(self.height, |reader| read(reader, Origin::Peer))))
    }

    /// Returns the first certified block, which must have the `proven_digest` if that is known. The
    /// replica has executed or proven the blocks of the local sources.
    pub fn find_block(
        &mut self,
        proven_digest: Option<Digest>,
        requires_proof: bool,
    ) -> Result<Option<FoundBlock>, ReadError> {
        let (height, committee, is_disputed) = (self.height, self.committee, self.is_disputed);
        self.find_value(|reader, origin| {
            let (block, certificate) = reader.read_block(height)?;
            let is_proven = proven_digest.is_some()
                || origin == Origin::Local
                || (!is_disputed && certificate.is_unforgeable(committee));
            let is_valid = block.header.height == height
                && block.header == certificate.header
                && proven_digest.is_none_or(|digest| {
                    digest == block.header.compute_digest(&committee.cluster_id)
                })
                && block.verify_contents()
                && certificate.verify_signatures(committee);
            if !is_valid {
                return Err(ReadError::Damaged { height, cause: "no valid certificate".into() });
            }
            Ok((is_proven || !requires_proof).then_some(FoundBlock {
                block,
                certificate,
                is_proven,
            }))
        })
    }

    /// Returns the form to store, and whether it is a share that the archive lacks.
    fn find_batch(
        &mut self,
        id: &BatchId,
        remittances: &mut RemittanceCollector,
    ) -> Result<Option<(Arc<Batch>, bool)>, ReadError> {
        let (height, member) = (self.height, self.member);
        let (mut forms, mut own_share) = (Vec::<Arc<Batch>>::new(), None);
        self.find_value(|reader, origin| {
            let form = reader.read_batch(height, id)?;
            if form.is_partial() && form.is_full() {
                own_share = Some((form.clone(), origin != Origin::Archive));
            } else if origin != Origin::Peer && form.contains_share(member) {
                own_share.get_or_insert((form.clone(), origin != Origin::Archive));
            }
            if forms.iter().all(|known| known.get_form() != form.get_form()) {
                forms.push(form.clone());
            }
            let is_sufficient = is_decodable(&forms)
                || (own_share.is_some()
                    && !form.is_partial()
                    && remittances.list_missing_indexes(&form).is_empty());
            Ok(is_sufficient.then_some(()))
        })?;
        let Some(first_form) = forms.first().cloned() else { return Ok(None) };
        if own_share.is_none() {
            if !forms.iter().any(|form| form.is_full()) {
                forms.extend(Batch::recover_share(&forms, member).map(Arc::new));
            }
            own_share = forms.iter().find_map(|form| Some((form.create_share(member)?, true)));
        }
        let (batch, is_new) = own_share.unwrap_or((first_form, false));
        remittances.add_stored_batch(&batch);
        remittances.decode_requests(&forms);
        Ok(Some((batch, is_new)))
    }

    /// Returns the own sources' single requests of other banks, which earlier releases stored.
    fn read_own_requests(
        &self,
        block: &Block,
        remittances: &mut RemittanceCollector,
    ) -> Result<Vec<Request>, ReadError> {
        let mut requests = Vec::new();
        if let Some(reader) = self.archived {
            requests = allow_loss(reader.read_single_requests(self.height))?.unwrap_or_default();
        }
        for reader in self.local.iter().chain(self.copies) {
            requests.extend(reader.read_single_requests(self.height).unwrap_or_default());
        }
        let other_entries = block
            .entries
            .iter()
            .filter(|entry| !entry.is_generated() && !entry.has_request_for(self.bank));
        let other_digests: HashSet<_> = other_entries
            .take_while(|_| !requests.is_empty())
            .map(|entry| entry.request_digest)
            .collect();
        let others = requests.extract_if(.., |request| other_digests.contains(&request.digest));
        let others: BTreeMap<_, _> = others.map(|request| (request.digest, request)).collect();
        remittances.add_requests(requests);
        Ok(others.into_values().collect())
    }

    /// The counterparty's archive has a request whole, also where too few shards are left.
    fn fetch_whole_requests(&mut self, remittances: &mut RemittanceCollector) {
        let (height, scheme) = (self.height, &self.committee.scheme);
        // The digest of a request does not cover its signature.
        let has_valid_signature = |request: &Request| {
            !request.is_bundle() && scheme.verify_all(&[request.create_signature_check()])
        };
        self.peers.find_claim(height, |reader| {
            let mut requests = reader.read_single_requests(height)?;
            requests.retain(|request| {
                remittances.lacks_request(&request.digest) && has_valid_signature(request)
            });
            remittances.add_requests(requests);
            Ok((remittances.count_missing_requests() == 0).then_some(()))
        });
    }

    /// Returns `None` if no source has any form of one of the batches of the proven block.
    pub fn assemble_block(
        &mut self,
        FoundBlock { block, certificate, .. }: FoundBlock,
    ) -> Result<Option<AssembledBlock>, ReadError> {
        let mut remittances = RemittanceCollector::new(&block, self.bank);
        if let Some(reader) = self.archived {
            let archived = allow_loss(reader.read_remittances(self.height))?;
            remittances.add_remittances(archived.unwrap_or_default());
        }
        let count_items = |all: &BlockRemittances| all.requests.len() + all.proofs.len();
        let archived_count = count_items(&remittances.collected);
        let requests = self.read_own_requests(&block, &mut remittances)?;
        let (mut batches, mut has_new_share) = (Vec::new(), false);
        for id in &block.batches {
            let Some((batch, is_new)) = self.find_batch(id, &mut remittances)? else {
                return Ok(None);
            };
            batches.push(batch);
            has_new_share |= is_new;
        }
        if remittances.count_missing_requests() > 0 {
            self.fetch_whole_requests(&mut remittances);
        }
        Ok(Some(AssembledBlock {
            stored: StoredBlock { block, certificate, batches, requests },
            has_new_share,
            has_remittances: remittances.count_missing_requests() == 0,
            has_new_remittance: count_items(&remittances.collected) > archived_count,
            remittances: remittances.collected,
        }))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Origin {
    Archive,
    Local,
    Copy,
    Peer,
}
