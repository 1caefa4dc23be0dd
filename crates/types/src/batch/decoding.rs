//! Parses a batch, and checks it against its header.

use std::sync::Arc;

use borsh::BorshDeserialize;
use bytes::Bytes;

use super::layout::{Layout, Preamble, parse_preamble};
use super::spans::SignedItem;
use super::{
    Batch, BatchForm, MAX_BATCH_BYTES, collect_signatures, compute_batch_id, compute_full_length,
    count_request_bytes, find_request_domain, has_compact_form, hash_compact_payload, hash_payload,
};
use crate::bundle::{BundleContent, BundleRecord, BundleSeed};
use crate::packed_request::RecordReader;
use crate::request_record::{RequestRecord, compute_digests, split_field};
use crate::signed_record::SignedRecord;
use crate::{CompactRequest, DecodeError, Digest, ShardCode};

type SeededContent<'a> = (BundleSeed, BundleContent<'a>);

/// Applies `parse_item` until `rest` is empty.
fn parse_items<'a, T>(
    mut rest: &'a [u8],
    mut parse_item: impl FnMut(&mut &'a [u8]) -> T,
) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || (!rest.is_empty()).then(|| parse_item(&mut rest)))
}

fn check_length(name: &str, length: usize) -> Result<(), DecodeError> {
    if length > MAX_BATCH_BYTES {
        return Err(DecodeError(format!(
            "{name} has {length} bytes, the limit is {MAX_BATCH_BYTES}"
        )));
    }
    Ok(())
}

impl Batch {
    /// Returns the batch with unverified records, and without `requests`.
    pub fn parse_preamble(bytes: Bytes) -> Result<Self, DecodeError> {
        check_length("batch", bytes.len())?;
        let Preamble { header, form, controls, sections, bundles } = parse_preamble(&bytes)?;
        Ok(Self {
            id: compute_batch_id(&header),
            header,
            controls,
            requests: Arc::default(),
            bundles: bundles.into(),
            form,
            signatures: if sections.is_thin {
                Bytes::new()
            } else {
                bytes.slice(sections.signatures.clone())
            },
            sections,
            request_domain: None,
            terminal_rows: None,
            bytes,
            full_length: 0,
            trees: Arc::default(),
        })
    }

    /// Parses and hashes any form without copying it.
    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        let mut batch = Self::parse_preamble(bytes)?;
        let request_bytes = match batch.header.value.partial {
            Some(partial) if batch.form == BatchForm::Compact => {
                let request_bytes = partial.request_bytes as usize;
                batch.set_requests(batch.parse_compact_requests(request_bytes)?)?;
                batch.set_bundle_digests(batch.split_bundle_digests()?.0);
                request_bytes
            }
            _ => batch.verify_signed_requests()?,
        };
        batch.check_compact_payload(request_bytes)?;
        batch.full_length = compute_full_length(&batch.header, &batch.controls, request_bytes);
        Ok(batch)
    }

    /// Also ensures that every span lies within `requests`.
    fn set_requests(&mut self, requests: Arc<[CompactRequest]>) -> Result<(), DecodeError> {
        if let Some(count) = self.sections.request_count.filter(|&count| count != requests.len()) {
            let expected = requests.len();
            return Err(DecodeError(format!("request_count is {count}, expected {expected}")));
        }
        self.requests = requests;
        Ok(())
    }

    fn set_bundle_digests(&mut self, digests: Vec<Digest>) {
        for (span, digest) in Arc::make_mut(&mut self.bundles).iter_mut().zip(digests) {
            span.digest = digest;
        }
    }

    /// Returns the code and the index of a shard form.
    fn get_shard(&self) -> Option<(ShardCode, u8)> {
        let BatchForm::Shard(index) = self.form else { return None };
        Some((self.header.value.get_code()?, index))
    }

    /// Returns the digests of a compact form's bundles, and the records after them.
    fn split_bundle_digests(&self) -> Result<(Vec<Digest>, &[u8]), DecodeError> {
        let mut rest = self.get_record_bytes();
        let digests = self.bundles.iter().map(|_| Digest::deserialize(&mut rest));
        Ok((digests.collect::<Result<_, _>>()?, rest))
    }

    /// Returns the seeds and contents of the bundles, and the records after them. The compact form has neither.
    fn split_bundle_contents(&self) -> Result<(Vec<SeededContent<'_>>, &[u8]), DecodeError> {
        if self.form == BatchForm::Compact {
            return Ok(Default::default());
        }
        let mut rest = self.get_record_bytes();
        let parse_content = |_| {
            let seed = BundleSeed::deserialize(&mut rest)?;
            Ok((seed, BundleContent::parse_encoding(&mut rest, self.get_shard())?))
        };
        Ok((self.bundles.iter().map(parse_content).collect::<Result<_, DecodeError>>()?, rest))
    }

    fn create_reader(&self) -> RecordReader<'_> {
        let reader = RecordReader::new(self.header.value.timestamp, self.get_shard());
        match self.sections.layout {
            Layout::Columnar => {
                reader.with_columns(&self.bytes[self.sections.terminals.clone()], &self.signatures)
            }
            Layout::Plain | Layout::Packed => reader,
        }
    }

    pub(super) fn parse_records(
        &self,
        omits_salts: bool,
    ) -> impl Iterator<Item = Result<RequestRecord<'_>, DecodeError>> {
        let (mut reader, mut spans, mut count) = (self.create_reader(), &self.bundles[..], 0);
        reader.omits_salts = omits_salts;
        let (records, error) = match self.split_bundle_contents() {
            Ok((_, records)) => (records, None),
            Err(error) => (&[][..], Some(Err(error))),
        };
        let records = parse_items(records, move |rest| {
            if self.sections.layout == Layout::Plain {
                let length = u32::deserialize(rest)? as usize;
                return RequestRecord::parse_single_request(split_field(rest, "request", length)?);
            }
            count += 1;
            let Some(span) = spans.first().filter(|span| span.indexes.start < count) else {
                return reader.parse_record(rest);
            };
            spans = &spans[usize::from(span.indexes.end == count)..];
            reader.parse_payment(rest)
        });
        error.into_iter().chain(records)
    }

    /// Lists the record of each of `requests`. The compact form yields nothing.
    pub(crate) fn list_records(&self) -> impl Iterator<Item = RequestRecord<'_>> {
        self.parse_records(false).map_while(Result::ok)
    }

    /// Groups `records`, which has one for each of `requests`, by their signatures.
    fn group_records<'a>(
        &'a self,
        mut records: impl Iterator<Item = RequestRecord<'a>>,
    ) -> impl Iterator<Item = SignedRecord<'a>> {
        let mut contents = self.split_bundle_contents().unwrap_or_default().0.into_iter();
        self.list_items().map_while(move |item| {
            let SignedItem::Bundle(span) = item else {
                return records.next().map(SignedRecord::Single);
            };
            let ((seed, content), requests) =
                (contents.next()?, &self.requests[item.get_indexes()]);
            Some(SignedRecord::Bundle(BundleRecord {
                seed,
                content,
                signature: span.signature,
                payments: records.by_ref().take(requests.len()).collect(),
                digests: requests.iter().map(|request| request.digest).collect(),
            }))
        })
    }

    /// Lists the single requests and the bundles. The compact form yields nothing.
    pub(crate) fn list_signed_records(&self) -> impl Iterator<Item = SignedRecord<'_>> {
        self.group_records(self.list_records())
    }

    /// Parses and checks the requests of a full or shard form, and returns their `request_bytes`.
    fn verify_signed_requests(&mut self) -> Result<usize, DecodeError> {
        // The records borrow this copy, which shares the bytes.
        let source = self.clone();
        let records: Vec<_> = source.parse_records(false).collect::<Result<_, _>>()?;
        let requests = records.iter().zip(compute_digests(&records)?);
        self.set_requests(
            requests.map(|(record, digest)| record.create_compact_request(digest)).collect(),
        )?;
        let mut signed_records =
            Vec::with_capacity(self.count_single_requests() + self.bundles.len());
        signed_records.extend(self.group_records(records.into_iter()));
        let request_bytes = count_request_bytes(&signed_records);
        // Every member must be able to store its form, even if each record becomes a proof.
        let max_record_bytes = match self.is_coded() {
            true => signed_records.iter().map(SignedRecord::get_max_record_length).sum(),
            false => request_bytes,
        };
        let max_length = compute_full_length(&self.header, &self.controls, max_record_bytes);
        check_length("the largest form of the batch", max_length)?;
        let bundles = signed_records.iter().filter_map(SignedRecord::get_bundle);
        let bundle_digests = bundles.map(BundleRecord::compute_digest).collect::<Result<_, _>>()?;
        let signatures =
            (self.sections.layout != Layout::Columnar).then(|| collect_signatures(&signed_records));
        let request_domain = find_request_domain(&signed_records);
        drop(signed_records);
        self.request_domain = request_domain;
        self.set_bundle_digests(bundle_digests);
        if let Some(signatures) = signatures {
            self.signatures = signatures.into();
        }
        let payload_digest = match self.sections.is_thin {
            true => self.compute_signature_root(),
            false => Some(hash_payload(
                self.header.value.get_signature_code(),
                &self.controls,
                &self.requests,
                &self.bundles,
                &self.signatures,
            )),
        };
        if payload_digest != Some(self.header.value.payload_digest) {
            return Err(DecodeError("batch payload does not match payload_digest".into()));
        }
        Ok(request_bytes)
    }

    fn parse_compact_requests(
        &self,
        request_bytes: usize,
    ) -> Result<Arc<[CompactRequest]>, DecodeError> {
        let records = self.get_record_bytes();
        // Rate limits and windows charge the full length, so it must cover the compact one.
        let expected = self.sections.terminals.len() + records.len()..=MAX_BATCH_BYTES;
        if !expected.contains(&request_bytes) {
            return Err(DecodeError(format!(
                "request_bytes is {request_bytes}, expected {expected:?}"
            )));
        }
        let mut reader = self.create_reader();
        parse_items(self.split_bundle_digests()?.1, |rest| {
            match self.sections.layout != Layout::Plain {
                true => reader.parse_compact_request(rest),
                false => Ok(CompactRequest::deserialize(rest)?),
            }
        })
        .collect()
    }

    /// Makes all forms of a batch have the same requests.
    fn check_compact_payload(&self, request_bytes: usize) -> Result<(), DecodeError> {
        let Some(partial) = self.header.value.partial else { return Ok(()) };
        if !has_compact_form(&self.requests) {
            return Err(DecodeError(
                "a partially replicated batch has a request whose created_at has the nonce flag"
                    .into(),
            ));
        }
        if hash_compact_payload(&self.controls, &self.requests, &self.bundles)
            != partial.compact_digest
            || request_bytes != partial.request_bytes as usize
        {
            return Err(DecodeError(
                "batch payload does not match compact_digest and request_bytes".into(),
            ));
        }
        Ok(())
    }
}
