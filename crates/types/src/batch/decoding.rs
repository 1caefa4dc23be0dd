//! Parses a batch, and checks it against its header.

use std::sync::Arc;

use borsh::BorshDeserialize;
use bytes::Bytes;

use super::{
    Batch, BatchForm, MAX_BATCH_BYTES, MAX_BATCH_CONTROLS, PACKED_MARKER, compute_batch_id,
    compute_full_length, count_request_bytes, has_compact_form, hash_compact_payload, hash_payload,
};
use crate::packed_request::RecordReader;
use crate::request_record::{RequestRecord, compute_digests, split_field};
use crate::{BatchHeader, CompactRequest, Control, DecodeError, Signed};

fn parse_controls(rest: &mut &[u8]) -> Result<Vec<Control>, DecodeError> {
    // The count is checked first, because a control is far larger in memory than encoded.
    let control_count = u32::deserialize_reader(rest)?;
    if control_count as usize > MAX_BATCH_CONTROLS {
        return Err(DecodeError(format!(
            "batch has {control_count} controls, the limit is {MAX_BATCH_CONTROLS}"
        )));
    }
    (0..control_count).map(|_| Ok(Control::deserialize_reader(rest)?)).collect()
}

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
        let mut rest = &bytes[..];
        let header = Signed::<BatchHeader>::deserialize_reader(&mut rest)?;
        let is_packed = rest.first() == Some(&PACKED_MARKER);
        rest = &rest[usize::from(is_packed)..];
        let names_form = is_packed || header.value.partial.is_some();
        let form = if names_form { BatchForm::deserialize(&mut rest)? } else { BatchForm::Full };
        if !header.value.has_form(form) || (!is_packed && header.value.get_code().is_some()) {
            return Err(DecodeError(format!(
                "the batch header does not permit form {form:?} in this layout"
            )));
        }
        let controls = parse_controls(&mut rest)?;
        if names_form && rest.is_empty() {
            return Err(DecodeError(
                "a packed or partially replicated batch has no requests".into(),
            ));
        }
        Ok(Self {
            id: compute_batch_id(&header),
            header,
            controls,
            requests: Arc::default(),
            form,
            is_packed,
            requests_offset: bytes.len() - rest.len(),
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
        batch.check_compact_payload(request_bytes)?;
        batch.full_length = compute_full_length(&batch.header, &batch.controls, request_bytes);
        Ok(batch)
    }

    fn create_reader(&self) -> RecordReader {
        let index = if let BatchForm::Shard(index) = self.form { Some(index) } else { None };
        RecordReader::new(self.header.value.timestamp, self.header.value.get_code().zip(index))
    }

    fn parse_records(&self) -> impl Iterator<Item = Result<RequestRecord<'_>, DecodeError>> {
        let mut reader = self.create_reader();
        let has_records = self.form != BatchForm::Compact;
        let records = if has_records { &self.bytes[self.requests_offset..] } else { &[] };
        parse_items(records, move |rest| {
            if self.is_packed {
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
    fn parse_signed_requests(&self) -> Result<(Arc<[CompactRequest]>, usize), DecodeError> {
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
        if hash_payload(&self.controls, &requests, &records) != self.header.value.payload_digest {
            return Err(DecodeError("batch payload does not match payload_digest".into()));
        }
        Ok((requests, request_bytes))
    }

    fn parse_compact_requests(
        &self,
        request_bytes: usize,
    ) -> Result<Arc<[CompactRequest]>, DecodeError> {
        let records = &self.bytes[self.requests_offset..];
        // Rate limits and windows charge the full length, so it must cover the compact one.
        let expected = records.len()..=MAX_BATCH_BYTES;
        if !expected.contains(&request_bytes) {
            return Err(DecodeError(format!(
                "request_bytes is {request_bytes}, expected {expected:?}"
            )));
        }
        let mut reader = self.create_reader();
        parse_items(records, |rest| match self.is_packed {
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
