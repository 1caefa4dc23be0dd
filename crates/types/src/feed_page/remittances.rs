//! Finds the remittances of rows in stored requests, and verifies them. Only the reader hashes.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use bytes::Bytes;
use foldhash::HashMap;

use super::{FeedPage, FeedRow};
use crate::coding::ShardRoot;
use crate::encoding::define_byte_string;
use crate::request_record::{Content, RequestRecord, compute_digests};
use crate::{
    Batch, BatchId, Committee, DecodeError, Digest, Height, Remittance, Request, RequestId,
    SHARD_ROOT_BYTES, encode_into,
};

define_byte_string!(
    /// The shard count and the root that end a version 3 request, before its signature.
    EncodedShardRoot,
    SHARD_ROOT_BYTES
);

struct MissingRemittance<'a> {
    row: &'a mut FeedRow,
    /// Zero until a shard of it has been seen.
    length: usize,
}

/// Fills in the remittances of rows. It matches requests by id, so a terminal that signs two
/// requests with one id can get the wrong one into its row, which then fails verification.
pub struct RemittanceSearch<'a> {
    missing: HashMap<RequestId, MissingRemittance<'a>>,
    /// The added batches whose other forms may have a missing remittance.
    pub partial_batches: Vec<BatchId>,
}

impl<'a> RemittanceSearch<'a> {
    pub fn new(rows: impl IntoIterator<Item = &'a mut FeedRow>) -> Self {
        let missing =
            rows.into_iter().map(|row| (row.entry.id, MissingRemittance { row, length: 0 }));
        Self { missing: missing.collect(), partial_batches: Vec::new() }
    }

    pub fn is_complete(&self) -> bool {
        self.missing.is_empty()
    }

    /// Returns whether `record` has only a part of a missing remittance.
    fn add_record(&mut self, record: &RequestRecord) -> bool {
        let (id, length) = (&record.fields.id, record.fields.remittance_length as usize);
        let Content::Whole { remittance, root } = record.content else {
            return self
                .missing
                .get_mut(id)
                .map(|own| own.length = length.max(own.length))
                .is_some();
        };
        if let Some(MissingRemittance { row, .. }) = self.missing.remove(id) {
            row.remittance = Some(Remittance(remittance.to_vec()));
            if let Some(root) = root {
                encode_into(&mut &mut row.shard_root.get_or_insert_default().0[..], &root);
            }
        }
        false
    }

    pub fn add_request(&mut self, request: &Request) {
        if self.missing.contains_key(&request.id) {
            self.add_record(&request.get_record());
        }
    }

    pub fn add_encoded_request(&mut self, bytes: &[u8]) -> Result<(), DecodeError> {
        self.add_record(&RequestRecord::parse_request(bytes)?);
        Ok(())
    }

    pub fn add_batch(&mut self, batch: &Batch) {
        let shard_count = batch.list_records().filter(|record| self.add_record(record)).count();
        if shard_count > 0 || batch.is_compact() {
            self.partial_batches.push(batch.id);
        }
    }

    pub fn add_encoded_batch(&mut self, bytes: Bytes) -> Result<(), DecodeError> {
        Batch::parse_preamble(bytes).map(|batch| self.add_batch(&batch))
    }

    pub fn into_partial_batches(self) -> Vec<BatchId> {
        self.partial_batches
    }

    /// Returns the lengths of the remittances of which only a shard was found.
    pub(super) fn into_missing_lengths(self) -> HashMap<RequestId, usize> {
        self.missing.into_iter().map(|(id, missing)| (id, missing.length)).collect()
    }
}

impl FeedRow {
    /// Groups the `rows` of block `height` by the block that has their requests, and completes those
    /// that have none. No group has both a reservation and its resolution, since they share an id.
    pub fn group_by_request_block<'a>(
        rows: impl IntoIterator<Item = &'a mut Self>,
        height: Height,
    ) -> impl Iterator<Item = (Height, Vec<&'a mut Self>)> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for row in rows {
            if row.entry.has_empty_remittance() {
                row.remittance = Some(Remittance(Vec::new()));
            } else {
                let key = (row.entry.get_request_height(height), row.entry.is_generated());
                groups.entry(key).or_default().push(row);
            }
        }
        groups.into_iter().rev().map(|((height, _), rows)| (height, rows))
    }

    /// Returns the request that the row claims to have, without its signature.
    fn create_record(&self, cluster_id: &Digest) -> RequestRecord<'_> {
        let remittance = self.remittance.as_ref().map_or(&[][..], |own| &own.0);
        let root = self.shard_root.and_then(|root| ShardRoot::try_from_slice(&root.0).ok());
        let (id, operation) =
            (self.entry.id, self.entry.operation.get_signed_operation().into_owned());
        let record = RequestRecord::new(cluster_id, id, operation, remittance, None);
        RequestRecord { content: Content::Whole { remittance, root }, ..record }
    }
}

impl FeedPage {
    /// Removes each remittance that its payer has not signed. Unlike
    /// [`crate::Entry::verify_remittance`], it does not check that the payer's shards encode it.
    pub fn remove_false_remittances(&mut self, committee: &Committee) {
        let needs_digest = |row: &&mut FeedRow| {
            row.remittance
                .as_ref()
                .is_some_and(|own| !own.0.is_empty() || !row.entry.has_empty_remittance())
        };
        let rows = Vec::from_iter(self.iterate_rows_mut().filter(needs_digest));
        let records =
            Vec::from_iter(rows.iter().map(|row| row.create_record(&committee.cluster_id)));
        let digests = match compute_digests(&records) {
            Ok(digests) => Vec::from_iter(digests.into_iter().map(Some)),
            Err(_) => records.iter().map(|record| record.compute_digest().ok()).collect(),
        };
        for (row, digest) in rows.into_iter().zip(digests) {
            row.remittance.take_if(|_| digest != Some(row.entry.request_digest));
        }
    }
}
