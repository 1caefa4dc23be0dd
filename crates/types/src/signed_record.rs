//! What one signature of a terminal covers in a batch: a single request, or a bundle.

use crate::bundle::{BundleContent, BundleRecord};
use crate::coding::ShardTree;
use crate::request_record::RequestRecord;
use crate::{Digest, ShardCode};

#[derive(Clone)]
pub(crate) enum SignedRecord<'a> {
    Single(RequestRecord<'a>),
    Bundle(BundleRecord<'a>),
}

impl<'a> SignedRecord<'a> {
    pub fn get_single(&self) -> Option<&RequestRecord<'a>> {
        if let Self::Single(record) = self { Some(record) } else { None }
    }

    pub fn get_bundle(&self) -> Option<&BundleRecord<'a>> {
        if let Self::Bundle(bundle) = self { Some(bundle) } else { None }
    }

    pub fn list_payments(&self) -> &[RequestRecord<'a>] {
        match self {
            Self::Single(record) => std::slice::from_ref(record),
            Self::Bundle(bundle) => &bundle.payments,
        }
    }

    /// Returns the cluster and the code that the record names.
    pub fn get_domain(&self) -> (Digest, Option<ShardCode>) {
        match self {
            Self::Single(record) => (record.fields.cluster_id, record.get_code()),
            Self::Bundle(bundle) => {
                (bundle.payments[0].fields.cluster_id, Some(bundle.content.get_code()))
            }
        }
    }

    pub fn is_whole(&self) -> bool {
        match self {
            Self::Single(record) => record.is_whole(),
            Self::Bundle(bundle) => matches!(bundle.content, BundleContent::Whole(_)),
        }
    }

    /// Returns the index of the shard, or `None` if the record decodes without other records.
    pub fn get_shard_index(&self) -> Option<u8> {
        match self {
            Self::Single(record) => record.get_branch().map(|branch| branch.index),
            &Self::Bundle(BundleRecord { content: BundleContent::Shard { index, .. }, .. }) => {
                Some(index)
            }
            Self::Bundle(_) => None,
        }
    }

    /// Returns the length in a plain full form, which has a length prefix.
    pub fn get_plain_length(&self) -> usize {
        match self {
            Self::Single(record) => record.get_plain_length(),
            Self::Bundle(bundle) => size_of::<u32>() + bundle.get_request_length(),
        }
    }

    /// See [`crate::Request::get_shard_record_length`].
    pub fn get_shard_record_length(&self) -> usize {
        match self {
            Self::Single(record) => record.get_shard_record_length(),
            Self::Bundle(bundle) => bundle.get_record_lengths().0,
        }
    }

    /// Returns an upper bound for the record in any form.
    pub fn get_max_record_length(&self) -> usize {
        match self {
            Self::Single(record) => record.get_max_record_length(),
            Self::Bundle(bundle) => bundle.get_record_lengths().1,
        }
    }

    /// Returns the shards of a whole record, if its terminal has signed their root under `code`.
    pub fn create_tree(&self, code: ShardCode) -> Option<ShardTree> {
        match self {
            Self::Single(record) => record.create_tree(code),
            Self::Bundle(bundle) => bundle.create_tree(code),
        }
    }

    /// Combines verified `records` of one signature into a whole record or a proof, whose content is
    /// in `buffer`. Returns `None` if they have too few distinct shards.
    pub fn combine_records(records: &[Self], buffer: &'a mut Vec<u8>) -> Option<Self> {
        match records.first()? {
            Self::Single(_) => {
                let records = Vec::from_iter(records.iter().filter_map(Self::get_single));
                RequestRecord::combine_records(&records, buffer).map(Self::Single)
            }
            Self::Bundle(_) => {
                let records = Vec::from_iter(records.iter().filter_map(Self::get_bundle));
                BundleRecord::combine_records(&records, buffer).map(Self::Bundle)
            }
        }
    }
}
