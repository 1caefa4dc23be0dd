//! Some requests of a batch: what a member serves of them, and how its peer checks and decodes that.

use super::Batch;
use super::spans::SignedItem;
use crate::bundle::BundleContent;
use crate::shard_record::hash_signed_bundle;
use crate::signed_record::SignedRecord;
use crate::{Digest, InconsistencyProof, Request, ShardRecord, SignatureCheck, decode_records};

/// What any form of a batch knows about some of its requests.
#[derive(Clone, Default)]
pub struct RequestSelection {
    digests: Vec<Digest>,
    /// For each request, unless the form lacks its signature.
    checks: Vec<Option<SignatureCheck>>,
    /// Of the results of [`Batch::select_shards`].
    record_digests: Vec<Digest>,
    covered_count: usize,
}

impl RequestSelection {
    /// Returns how many requests its shards cover. That includes the other payments of a bundle.
    pub fn get_covered_count(&self) -> usize {
        self.covered_count
    }

    /// Returns whether `requests` are the selected ones, with the signatures that the batch has.
    pub fn matches_requests(&self, requests: &[Request]) -> bool {
        requests.iter().map(|request| &request.digest).eq(&self.digests)
            && requests.iter().zip(&self.checks).all(|(request, check)| {
                !request.is_bundle()
                    && check.is_none_or(|check| check == request.create_signature_check())
            })
    }

    /// Returns whether `records` are one member's of the selected requests.
    pub fn matches_shards(&self, records: &[ShardRecord]) -> bool {
        records.iter().map(|record| &record.digest).eq(&self.record_digests)
    }

    /// Decodes the selected requests from the matching records of several `members`, with the first
    /// one's signatures. It omits those with too few shards. See [`decode_records`] for the proofs.
    pub fn decode_shards(
        &self,
        members: &[impl AsRef<[ShardRecord]>],
    ) -> Vec<Result<Request, InconsistencyProof>> {
        let digests = foldhash::HashSet::from_iter(&self.digests);
        let decode_item = |index: usize| {
            let records = members.iter().filter_map(|records| records.as_ref().get(index).cloned());
            decode_records(&Vec::from_iter(records), |digest| digests.contains(digest))
        };
        (0..self.record_digests.len()).flat_map(decode_item).collect()
    }
}

impl Batch {
    /// Lists the items and the records that have any of the ascending `indexes`, with those indexes.
    fn select_records<'a>(
        &self,
        mut indexes: &'a [u32],
    ) -> impl Iterator<Item = (SignedItem<'_>, SignedRecord<'_>, &'a [u32])> {
        let records = self.list_items().zip(self.list_signed_records());
        let selected = records.map_while(move |(item, record)| {
            indexes.first()?;
            let count = indexes.partition_point(|&index| (index as usize) < item.get_indexes().end);
            Some((item, record, indexes.split_off(..count)?))
        });
        selected.filter(|(_, _, indexes)| !indexes.is_empty())
    }

    fn get_record_digest(&self, item: SignedItem) -> Digest {
        match item {
            SignedItem::Single(index, _) => self.requests[index].digest,
            SignedItem::Bundle(span) => hash_signed_bundle(&span.digest, &span.signature),
        }
    }

    /// Describes the requests at the ascending `indexes`.
    pub fn create_selection(&self, indexes: &[u32]) -> RequestSelection {
        let (mut selection, mut end) = (RequestSelection::default(), 0);
        for index in indexes.iter().map(|&index| index as usize) {
            let Some(item) = self.find_item(index) else { break };
            selection.digests.push(self.requests[index].digest);
            selection.checks.push(self.create_item_check(item));
            if index >= std::mem::replace(&mut end, item.get_indexes().end) {
                selection.record_digests.push(self.get_record_digest(item));
                selection.covered_count += item.get_indexes().len();
            }
        }
        selection
    }

    /// Lists the requests and bundles as their terminals sent them. Only the full form yields any.
    pub fn list_signed_requests(&self) -> impl Iterator<Item = Request> {
        let records = self.list_items().zip(self.list_signed_records());
        records.take_while(|_| self.is_full()).filter_map(|(item, record)| match record {
            SignedRecord::Single(record) => record.create_request(self.get_record_digest(item)),
            SignedRecord::Bundle(bundle) => bundle.restore_request(),
        })
    }

    /// Lists a signed copy of each of `requests`. Only the full form yields any.
    pub fn list_full_requests(&self) -> impl Iterator<Item = Request> {
        self.select_requests(&Vec::from_iter(0..self.requests.len() as u32)).into_iter()
    }

    /// Like [`Self::list_full_requests`], for the ascending `indexes` only.
    pub fn select_requests(&self, indexes: &[u32]) -> Vec<Request> {
        let mut requests = Vec::new();
        for (item, record, indexes) in self.select_records(indexes).take_while(|_| self.is_full()) {
            match record {
                SignedRecord::Single(record) => {
                    requests.extend(record.create_request(self.get_record_digest(item)))
                }
                SignedRecord::Bundle(bundle) => {
                    let BundleContent::Whole(root) = bundle.content else { continue };
                    let start = item.get_indexes().start;
                    let is_selected =
                        |index: usize| indexes.binary_search(&((start + index) as u32)).is_ok();
                    let tree = bundle.create_payment_tree();
                    requests.extend(bundle.extract_payments(&tree, root, is_selected));
                }
            }
        }
        requests
    }

    /// Returns the records of the ascending `indexes` of a coded batch, with one for each bundle.
    /// The full form has whole records, and the compact form none.
    pub fn select_shards(&self, indexes: &[u32]) -> Vec<ShardRecord> {
        let Some(code) = self.header.value.get_code() else { return Vec::new() };
        self.select_records(indexes)
            .map(|(item, record, _)| ShardRecord::new(code, &record, self.get_record_digest(item)))
            .collect()
    }
}
