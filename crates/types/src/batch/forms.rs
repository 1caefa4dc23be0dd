//! Converts between the forms of a batch.

use std::sync::Arc;

use super::layout::FormEncoder;
use super::{
    Batch, BatchForm, SignatureColumn, SignatureTree, collect_signatures, find_request_domain,
};
use crate::bundle::{BundleContent, BundleRecord};
use crate::coding::{Branch, ShardTree, TreeCache};
use crate::packed_request::RecordWriter;
use crate::request_record::{Content, RequestRecord};
use crate::signed_record::SignedRecord;
use crate::{COMPACT_TRANSFER_BYTES, ReplicaId, ReplicaSet, ShardCode, Signature, encode_into};

fn append_bundle_content(bytes: &mut Vec<u8>, bundle: &BundleRecord, content: BundleContent) {
    bytes.extend_from_slice(&bundle.seed);
    content.append_encoding(bytes);
}

/// Appends the seed of `bundle` to each of `outputs`, with that member's shard if there is a `tree`.
fn append_bundle_shards(
    bundle: &BundleRecord,
    tree: Option<&ShardTree>,
    outputs: &mut [(u8, &mut Vec<u8>)],
) {
    let (code, mut branch) = (bundle.content.get_code(), Vec::new());
    for &mut (index, ref mut bytes) in outputs {
        branch.clear();
        let content = tree.map_or(bundle.content, |tree| {
            tree.append_branch(index, &mut branch);
            BundleContent::Shard { code, index, branch: &branch }
        });
        append_bundle_content(bytes, bundle, content);
    }
}

/// Appends `records` to the shard forms in `outputs`, and encodes each remittance once.
fn append_shard_records(
    mut writer: RecordWriter,
    code: ShardCode,
    records: &[SignedRecord],
    trees: &[TreeCache],
    outputs: &mut [(u8, &mut Vec<u8>)],
) {
    let capacity = records.iter().map(SignedRecord::get_shard_record_length).sum();
    outputs.iter_mut().for_each(|(_, bytes)| bytes.reserve_exact(capacity));
    let take_tree = |record_index: usize| {
        let cached_tree = trees.get(record_index).and_then(TreeCache::take_tree);
        cached_tree.or_else(|| records[record_index].create_tree(code))
    };
    let mut has_bundle_shard = vec![false; records.len()];
    for (record_index, record) in records.iter().enumerate() {
        if let SignedRecord::Bundle(bundle) = record {
            let tree = take_tree(record_index);
            append_bundle_shards(bundle, tree.as_ref(), outputs);
            has_bundle_shard[record_index] = tree.is_some();
        }
    }
    let mut shared_bytes = Vec::new();
    for (record_index, record) in records.iter().enumerate() {
        shared_bytes.clear();
        let mut append_record = |record: &_| writer.append_record(&mut shared_bytes, record);
        let tree = record.get_single().and_then(|_| take_tree(record_index));
        match (record, &tree) {
            (SignedRecord::Single(record), Some(tree)) => {
                let content =
                    Content::Shard(Branch { code, salt: tree.salt, index: 0, bytes: &[] });
                append_record(&RequestRecord { content, ..record.clone() })
            }
            (SignedRecord::Bundle(bundle), _) if has_bundle_shard[record_index] => {
                bundle.detach_payments().iter().for_each(append_record)
            }
            _ => record.list_payments().iter().for_each(append_record),
        }
        for (index, bytes) in &mut *outputs {
            bytes.extend_from_slice(&shared_bytes);
            tree.iter().for_each(|tree| tree.append_branch(*index, bytes));
        }
    }
}

impl Batch {
    /// Returns whether this form is `form`, or can be converted to it. A fully replicated batch
    /// contains a compact form, although it has no encoding for one.
    pub fn contains_form(&self, form: BatchForm) -> bool {
        self.form.contains_form(form)
    }

    fn can_create_form(&self, form: BatchForm) -> bool {
        self.contains_form(form) && self.header.value.has_form(form)
    }

    /// Returns the compact form, or `None` if the batch is fully replicated.
    pub fn create_compact_form(&self) -> Option<Self> {
        self.create_forms(&[BatchForm::Compact])?.pop()
    }

    /// Returns the form that the header assigns to `member`, if this form contains it.
    pub fn create_share(self: &Arc<Self>, member: ReplicaId) -> Option<Arc<Self>> {
        match self.get_assigned_form(member) {
            form if form == self.form => Some(self.clone()),
            form => self.create_forms(&[form])?.pop().map(Arc::new),
        }
    }

    /// Returns `forms` in their order, or `None` if this form cannot be converted to one of them.
    /// All shard forms of one call share the work of encoding.
    pub fn create_forms(&self, forms: &[BatchForm]) -> Option<Vec<Self>> {
        forms.iter().all(|&form| self.can_create_form(form)).then(|| {
            let needs_records =
                self.is_full() && forms.iter().any(|&form| form != BatchForm::Compact);
            if needs_records {
                return self.encode_forms(forms, &Vec::from_iter(self.list_signed_records()));
            }
            let create_form = |&form| {
                if form == self.form {
                    self.clone()
                } else {
                    self.encode_forms(&[form], &[]).remove(0)
                }
            };
            forms.iter().map(create_form).collect()
        })
    }

    /// Returns each member's shard form of the full form of a coded batch. If its signatures are
    /// coded, only `verifiers` get them whole.
    pub fn create_shares(&self, verifiers: ReplicaSet) -> Option<Vec<Self>> {
        let code = self.header.value.get_code().filter(|_| self.is_full())?;
        let tree = self
            .header
            .value
            .get_signature_code()
            .map(|code| SignatureTree::new(code, &self.signatures));
        let terminals = self.encode_terminals();
        let start_form = |index: u8| {
            let branch = tree
                .as_ref()
                .filter(|_| !verifiers.contains(index.into()))
                .map(|tree| tree.create_branch(index));
            let signatures = branch
                .as_deref()
                .map_or(SignatureColumn::Whole(&self.signatures), SignatureColumn::Branch);
            self.start_form(BatchForm::Shard(index), &terminals, signatures)
        };
        let encoders = (0..code.get_shard_count() as u8).map(start_form).collect();
        Some(self.append_records(encoders, &Vec::from_iter(self.list_signed_records())))
    }

    pub(crate) fn encode_forms(&self, forms: &[BatchForm], records: &[SignedRecord]) -> Vec<Self> {
        let (terminals, signatures) = (self.encode_terminals(), collect_signatures(records));
        let start_form =
            |&form| self.start_form(form, &terminals, SignatureColumn::Whole(&signatures));
        self.append_records(forms.iter().map(start_form).collect(), records)
    }

    fn append_records(
        &self,
        mut encoders: Vec<FormEncoder>,
        records: &[SignedRecord],
    ) -> Vec<Self> {
        let create_writer = || RecordWriter::for_columns(self.header.value.timestamp);
        let mut shard_outputs = Vec::new();
        for FormEncoder { form, bytes, .. } in &mut encoders {
            let mut writer = create_writer();
            match *form {
                BatchForm::Compact => {
                    bytes.reserve_exact(self.requests.len() * COMPACT_TRANSFER_BYTES);
                    self.bundles.iter().for_each(|span| encode_into(bytes, &span.digest));
                    for request in self.requests.iter() {
                        writer.append_compact_request(bytes, request);
                    }
                }
                BatchForm::Full => {
                    bytes.reserve_exact(self.full_length);
                    for bundle in records.iter().filter_map(SignedRecord::get_bundle) {
                        append_bundle_content(bytes, bundle, bundle.content);
                    }
                    let payments = records.iter().flat_map(SignedRecord::list_payments);
                    payments.for_each(|payment| writer.append_record(bytes, payment));
                }
                BatchForm::Shard(index) => shard_outputs.push((index, bytes)),
            }
        }
        if let Some(code) = self.header.value.get_code().filter(|_| !shard_outputs.is_empty()) {
            append_shard_records(create_writer(), code, records, &self.trees, &mut shard_outputs);
        }
        let request_domain = find_request_domain(records);
        encoders
            .into_iter()
            .map(|encoder| Self { request_domain, ..self.finish_form(encoder) })
            .collect()
    }

    /// Decodes the batch of the first of `forms`. Returns the full form, or `member`'s shard form
    /// if only a proof exists of some request, or `None` if there are too few distinct shards.
    pub fn recover_share(forms: &[Arc<Self>], member: ReplicaId) -> Option<Self> {
        let first = forms.first().filter(|first| first.is_coded())?;
        let sources = forms.iter().filter(|form| form.id == first.id);
        let mut sources: Vec<_> = sources.map(|form| form.list_signed_records()).collect();
        let mut buffers = vec![Vec::new(); first.list_items().count()];
        let records = buffers.iter_mut().map(|buffer| {
            let records: Vec<_> = sources.iter_mut().filter_map(Iterator::next).collect();
            SignedRecord::combine_records(&records, buffer)
        });
        let mut records: Vec<_> = records.collect::<Option<_>>()?;
        let signatures = first.recover_signatures(forms)?;
        let mut signatures = signatures.as_chunks().0.iter();
        for record in &mut records {
            if let SignedRecord::Single(record) = record {
                record.signature = Signature(*signatures.next()?);
            }
        }
        let is_whole = records.iter().all(SignedRecord::is_whole);
        let form = if is_whole { BatchForm::Full } else { first.get_assigned_form(member) };
        first.header.value.has_form(form).then(|| first.encode_forms(&[form], &records))?.pop()
    }
}
