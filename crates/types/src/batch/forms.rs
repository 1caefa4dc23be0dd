//! Converts between the forms of a batch.

use std::sync::Arc;

use super::{Batch, BatchForm, encode_preamble, hash_payload};
use crate::coding::{Branch, TreeCache};
use crate::packed_request::RecordWriter;
use crate::request_record::{Content, RequestRecord};
use crate::shard_record::combine_records;
use crate::{COMPACT_TRANSFER_BYTES, Digest, ReplicaId, Request, ShardCode, ShardRecord};

/// Appends `records` to the shard forms in `outputs`, and encodes each remittance once.
fn append_shard_records(
    mut writer: RecordWriter,
    code: ShardCode,
    records: &[RequestRecord],
    trees: &[TreeCache],
    outputs: &mut [(u8, &mut Vec<u8>)],
) {
    let capacity = records.iter().map(RequestRecord::get_shard_record_length).sum();
    outputs.iter_mut().for_each(|(_, bytes)| bytes.reserve_exact(capacity));
    let mut shared_bytes = Vec::new();
    for (record_index, record) in records.iter().enumerate() {
        let cached_tree = trees.get(record_index).and_then(TreeCache::take_tree);
        let tree = cached_tree.or_else(|| record.create_tree(code));
        let content = tree.as_ref().map_or(record.content, |tree| {
            Content::Shard(Branch { code, salt: tree.salt, index: 0, bytes: &[] })
        });
        shared_bytes.clear();
        writer.append_record(&mut shared_bytes, &RequestRecord { content, ..record.clone() });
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
            let needs_records = forms.iter().any(|&form| form != BatchForm::Compact);
            let records = if needs_records { self.list_records().collect() } else { Vec::new() };
            self.encode_forms(forms, &records)
        })
    }

    pub(crate) fn encode_forms(&self, forms: &[BatchForm], records: &[RequestRecord]) -> Vec<Self> {
        let create_writer = || RecordWriter::new(self.header.value.timestamp);
        let mut encodings: Vec<_> = (forms.iter())
            .map(|&form| encode_preamble(&self.header, Some(form), &self.controls))
            .map(|bytes| (bytes.len(), bytes))
            .collect();
        let mut shard_outputs = Vec::new();
        for (&form, (_, bytes)) in forms.iter().zip(&mut encodings) {
            let mut writer = create_writer();
            match form {
                BatchForm::Compact => {
                    bytes.reserve_exact(self.requests.len() * COMPACT_TRANSFER_BYTES);
                    for request in self.requests.iter() {
                        writer.append_compact_request(bytes, request);
                    }
                }
                BatchForm::Full => {
                    bytes.reserve_exact(self.full_length);
                    records.iter().for_each(|record| writer.append_record(bytes, record));
                }
                BatchForm::Shard(index) => shard_outputs.push((index, bytes)),
            }
        }
        if let Some(code) = self.header.value.get_code().filter(|_| !shard_outputs.is_empty()) {
            append_shard_records(create_writer(), code, records, &self.trees, &mut shard_outputs);
        }
        let create_batch = |(&form, (requests_offset, bytes)): (_, (_, Vec<u8>))| Self {
            form,
            is_packed: true,
            bytes: bytes.into(),
            requests_offset,
            trees: Arc::default(),
            ..self.clone()
        };
        forms.iter().zip(encodings).map(create_batch).collect()
    }

    /// Returns the full form, if `find_request` has each request with the signature that the batch has.
    pub fn assemble_full_form<'a>(
        &self,
        find_request: impl Fn(&Digest) -> Option<&'a Request>,
    ) -> Option<Self> {
        let records = self
            .requests
            .iter()
            .map(|request| find_request(&request.digest).map(Request::get_record));
        let records: Vec<_> = records.collect::<Option<_>>()?;
        (hash_payload(&self.controls, &self.requests, &records) == self.header.value.payload_digest)
            .then(|| self.encode_forms(&[BatchForm::Full], &records))?
            .pop()
    }

    /// Returns the records of the ascending `request_indexes` of a coded batch. The full form has
    /// whole records, and the compact form none.
    pub fn select_shards(&self, request_indexes: &[u32]) -> Vec<ShardRecord> {
        let Some(code) = self.header.value.get_code() else { return Vec::new() };
        let records = self.select_records(request_indexes);
        records.map(|(record, digest)| ShardRecord::new(code, &record, digest)).collect()
    }

    /// Decodes the batch of the first of `forms`. Returns the full form, or `member`'s shard form
    /// if only a proof exists of some request, or `None` if there are too few distinct shards.
    pub fn recover_share(forms: &[Arc<Self>], member: ReplicaId) -> Option<Self> {
        let first = forms.first().filter(|first| first.is_coded())?;
        let sources = forms.iter().filter(|form| form.id == first.id);
        let mut sources: Vec<_> = sources.map(|form| form.list_records()).collect();
        let mut buffers = vec![Vec::new(); first.requests.len()];
        let records = buffers.iter_mut().map(|buffer| {
            let records: Vec<_> = sources.iter_mut().filter_map(Iterator::next).collect();
            combine_records(&records, buffer)
        });
        let records: Vec<_> = records.collect::<Option<_>>()?;
        let is_whole = records.iter().all(|record| matches!(record.content, Content::Whole { .. }));
        let form = if is_whole { BatchForm::Full } else { first.get_assigned_form(member) };
        first.header.value.has_form(form).then(|| first.encode_forms(&[form], &records))?.pop()
    }
}
