//! Converts between the forms of a batch.

use std::sync::Arc;

use super::layout::FormEncoder;
use super::{
    Batch, BatchForm, SignatureColumn, SignatureTree, collect_signatures, find_request_domain,
    hash_payload,
};
use crate::coding::{Branch, TreeCache};
use crate::packed_request::RecordWriter;
use crate::request_record::{Content, RequestRecord};
use crate::shard_record::combine_records;
use crate::{
    COMPACT_TRANSFER_BYTES, Digest, ReplicaId, ReplicaSet, Request, ShardCode, ShardRecord,
    Signature,
};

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
            let needs_records =
                self.is_full() && forms.iter().any(|&form| form != BatchForm::Compact);
            if needs_records {
                return self.encode_forms(forms, &Vec::from_iter(self.list_records()));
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
        Some(self.append_records(encoders, &Vec::from_iter(self.list_records())))
    }

    pub(crate) fn encode_forms(&self, forms: &[BatchForm], records: &[RequestRecord]) -> Vec<Self> {
        let (terminals, signatures) = (self.encode_terminals(), collect_signatures(records));
        let start_form =
            |&form| self.start_form(form, &terminals, SignatureColumn::Whole(&signatures));
        self.append_records(forms.iter().map(start_form).collect(), records)
    }

    fn append_records(
        &self,
        mut encoders: Vec<FormEncoder>,
        records: &[RequestRecord],
    ) -> Vec<Self> {
        let create_writer = || RecordWriter::for_columns(self.header.value.timestamp);
        let mut shard_outputs = Vec::new();
        for FormEncoder { form, bytes, .. } in &mut encoders {
            let mut writer = create_writer();
            match *form {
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
        let request_domain = find_request_domain(records);
        encoders
            .into_iter()
            .map(|encoder| Self { request_domain, ..self.finish_form(encoder) })
            .collect()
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
        let (code, signatures) =
            (self.header.value.get_signature_code(), collect_signatures(&records));
        (hash_payload(code, &self.controls, &self.requests, &signatures)
            == self.header.value.payload_digest)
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
        let mut records: Vec<_> = records.collect::<Option<_>>()?;
        for (record, signature) in
            records.iter_mut().zip(first.recover_signatures(forms)?.as_chunks().0)
        {
            record.signature = Signature(*signature);
        }
        let is_whole = records.iter().all(|record| matches!(record.content, Content::Whole { .. }));
        let form = if is_whole { BatchForm::Full } else { first.get_assigned_form(member) };
        first.header.value.has_form(form).then(|| first.encode_forms(&[form], &records))?.pop()
    }
}
