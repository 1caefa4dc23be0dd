//! Parses a batch, and checks it against its header.

use std::sync::Arc;

use borsh::BorshDeserialize;
use bytes::Bytes;

use super::layout::{Layout, Preamble, parse_preamble};
use super::{
    Batch, BatchForm, MAX_BATCH_BYTES, collect_signatures, compute_batch_id, compute_full_length,
    count_request_bytes, find_request_domain, has_compact_form, hash_compact_payload, hash_payload,
};
use crate::packed_request::RecordReader;
use crate::request_record::{RequestRecord, compute_digests, split_field};
use crate::{CompactRequest, DecodeError};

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
        let Preamble { header, form, controls, sections } = parse_preamble(&bytes)?;
        Ok(Self {
            id: compute_batch_id(&header),
            header,
            controls,
            requests: Arc::default(),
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
        let request_bytes;
        (batch.requests, request_bytes) = match batch.header.value.partial {
            Some(partial) if batch.form == BatchForm::Compact => {
                let request_bytes = partial.request_bytes as usize;
                (batch.parse_compact_requests(request_bytes)?, request_bytes)
            }
            _ => batch.parse_signed_requests()?,
        };
        if let Some(count) =
            batch.sections.request_count.filter(|&count| count != batch.requests.len())
        {
            return Err(DecodeError(format!(
                "request_count is {count}, expected {}",
                batch.requests.len()
            )));
        }
        batch.check_compact_payload(request_bytes)?;
        batch.full_length = compute_full_length(&batch.header, &batch.controls, request_bytes);
        Ok(batch)
    }

    fn create_reader(&self) -> RecordReader<'_> {
        let index = if let BatchForm::Shard(index) = self.form { Some(index) } else { None };
        let reader =
            RecordReader::new(self.header.value.timestamp, self.header.value.get_code().zip(index));
        match self.sections.layout {
            Layout::Columnar => {
                reader.with_columns(&self.bytes[self.sections.terminals.clone()], &self.signatures)
            }
            Layout::Plain | Layout::Packed => reader,
        }
    }

    fn parse_records(&self) -> impl Iterator<Item = Result<RequestRecord<'_>, DecodeError>> {
        let mut reader = self.create_reader();
        let has_records = self.form != BatchForm::Compact;
        let records = if has_records { self.get_record_bytes() } else { &[] };
        parse_items(records, move |rest| {
            if self.sections.layout != Layout::Plain {
                return reader.parse_record(rest);
            }
            let length = u32::deserialize(rest)? as usize;
            RequestRecord::parse_request(split_field(rest, "request", length)?)
        })
    }

    /// Lists the signed records. The compact form yields nothing.
    pub(crate) fn list_records(&self) -> impl Iterator<Item = RequestRecord<'_>> {
        self.parse_records().map_while(Result::ok)
    }

    /// Returns the requests of a full or shard form, and their `request_bytes`.
    fn parse_signed_requests(&mut self) -> Result<(Arc<[CompactRequest]>, usize), DecodeError> {
        let records: Vec<_> = self.parse_records().collect::<Result<_, _>>()?;
        let request_bytes = count_request_bytes(&records);
        // Every member must be able to store its form, even if each record becomes a proof.
        let max_record_bytes = match self.is_coded() {
            true => records.iter().map(RequestRecord::get_max_record_length).sum(),
            false => request_bytes,
        };
        let max_length = compute_full_length(&self.header, &self.controls, max_record_bytes);
        check_length("the largest form of the batch", max_length)?;
        let requests: Arc<[_]> = (records.iter().zip(compute_digests(&records)?))
            .map(|(record, digest)| record.create_compact_request(digest))
            .collect();
        let signatures =
            (self.sections.layout != Layout::Columnar).then(|| collect_signatures(&records));
        self.request_domain = find_request_domain(&records);
        if let Some(signatures) = signatures {
            self.signatures = signatures.into();
        }
        let payload_digest = match self.sections.is_thin {
            true => self.compute_signature_root(requests.len()),
            false => Some(hash_payload(
                self.header.value.get_signature_code(),
                &self.controls,
                &requests,
                &self.signatures,
            )),
        };
        if payload_digest != Some(self.header.value.payload_digest) {
            return Err(DecodeError("batch payload does not match payload_digest".into()));
        }
        Ok((requests, request_bytes))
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
        parse_items(records, |rest| match self.sections.layout != Layout::Plain {
            true => reader.parse_compact_request(rest),
            false => Ok(CompactRequest::deserialize(rest)?),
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
        if hash_compact_payload(&self.controls, &self.requests) != partial.compact_digest
            || request_bytes != partial.request_bytes as usize
        {
            return Err(DecodeError(
                "batch payload does not match compact_digest and request_bytes".into(),
            ));
        }
        Ok(())
    }
}
