//! All that a member stores for one height.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use wulan_types::{
    Batch, BatchForm, BatchId, Block, BlockCertificate, BlockDecision, Committee, Height,
    ReplicaId, Request,
};

use crate::error::create_data_error;

/// The cut, the net positions and the certificate of a block of 31 members.
const BLOCK_OVERHEAD_BYTES: usize = 3_000;

/// Each depth includes the previous ones.
#[derive(Clone, Copy)]
pub enum VerificationDepth<'a> {
    /// Finds damage to files that a correct program wrote.
    Checksums,
    /// Recomputes the digests, the parent chain and the index. With a trusted segment id, that
    /// proves all but the certificates' signatures.
    Contents,
    Signatures(&'a Committee),
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct StoredBlock {
    pub block: Arc<Block>,
    pub certificate: BlockCertificate,
    /// One form of each batch of the block, in the block's order.
    pub batches: Vec<Arc<Batch>>,
    /// Whole requests that are stored apart from their batches.
    pub requests: Vec<Request>,
}

impl StoredBlock {
    pub fn get_height(&self) -> Height {
        self.block.header.height
    }

    /// Verifies all parts against the header. Decoding a batch has verified it against its id.
    pub fn verify_contents(&self, depth: VerificationDepth) -> io::Result<()> {
        let Self { block, certificate, batches, requests } = self;
        let invalid_part = if block.header != certificate.header {
            "certificate"
        } else if !batches.iter().map(|batch| &batch.id).eq(&block.batches) {
            "batches"
        } else if !has_requests(block, requests.iter().map(|request| &request.digest)) {
            "single requests"
        } else if !matches!(depth, VerificationDepth::Checksums) && !block.verify_contents() {
            "body"
        } else if let VerificationDepth::Signatures(committee) = depth
            && !certificate.verify_signatures(committee)
        {
            "signatures"
        } else {
            return Ok(());
        };
        let height = self.get_height();
        Err(create_data_error(format!(
            "the header at height {height} does not match the stored {invalid_part}"
        )))
    }
}

/// All absent decisions have one digest, so a source can give a block of rules version 5 or later
/// the variant of a legacy version.
pub(crate) fn has_legacy_absence(block: &Block) -> bool {
    block.commitments.is_some()
        && matches!(block.decision, BlockDecision::Version1Absent | BlockDecision::Version2Absent)
}

/// Returns whether `block` has an entry for each of `digests`.
pub(crate) fn has_requests<'a>(
    block: &Block,
    digests: impl Iterator<Item = &'a wulan_types::Digest>,
) -> bool {
    let mut unmatched: foldhash::HashSet<_> = digests.collect();
    unmatched.is_empty()
        || (block.entries.iter())
            .any(|entry| unmatched.remove(&entry.request_digest) && unmatched.is_empty())
}

/// What sealing must know of a batch's bytes. Decoding them would hash every request.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct BatchLabel {
    pub id: BatchId,
    pub form: BatchForm,
    /// The form that the batch assigns to the member that stores it.
    pub assigned_form: BatchForm,
}

impl BatchLabel {
    pub fn new(batch: &Batch, member: ReplicaId) -> Self {
        Self {
            id: batch.id,
            form: batch.get_form(),
            assigned_form: batch.get_assigned_form(member),
        }
    }

    pub fn has_share(&self) -> bool {
        self.form.contains_form(self.assigned_form)
    }

    /// Of two copies of a batch, the one with the higher rank is kept.
    pub fn get_rank(&self) -> impl Ord + use<> {
        (self.form == BatchForm::Full, self.has_share(), self.form != BatchForm::Compact)
    }
}

#[derive(Clone)]
pub(crate) struct EncodedBatch {
    pub label: BatchLabel,
    pub bytes: Bytes,
}

impl EncodedBatch {
    pub fn new(batch: &Batch, member: ReplicaId) -> Self {
        Self { label: BatchLabel::new(batch, member), bytes: batch.get_bytes().clone() }
    }

    pub fn is_full(&self) -> bool {
        self.label.form == BatchForm::Full
    }

    pub fn decode_bytes(self) -> io::Result<Arc<Batch>> {
        let batch = Batch::decode(self.bytes).map_err(|error| create_data_error(error.0))?;
        if (batch.id, batch.get_form()) != (self.label.id, self.label.form) {
            return Err(create_data_error(format!("found {batch:?}, expected {:?}", self.label)));
        }
        Ok(Arc::new(batch))
    }
}

/// A [`StoredBlock`] whose batches are not decoded.
pub(crate) struct EncodedBlock {
    pub block: Arc<Block>,
    pub certificate: BlockCertificate,
    pub batches: Vec<EncodedBatch>,
    pub requests: Vec<Request>,
}

impl EncodedBlock {
    pub fn new(stored: StoredBlock, member: ReplicaId) -> Self {
        let StoredBlock { mut block, certificate, batches, requests } = stored;
        if has_legacy_absence(&block) {
            Arc::make_mut(&mut block).decision = BlockDecision::Absent;
        }
        let batches = batches.iter().map(|batch| EncodedBatch::new(batch, member)).collect();
        Self { block, certificate, batches, requests }
    }

    pub fn estimate_bytes(&self) -> usize {
        let batch_bytes: usize = self.batches.iter().map(|batch| batch.bytes.len()).sum();
        let request_bytes: usize = self.requests.iter().map(|own| own.get_bytes().len()).sum();
        BLOCK_OVERHEAD_BYTES + self.block.estimate_entry_bytes() + batch_bytes + request_bytes
    }
}
