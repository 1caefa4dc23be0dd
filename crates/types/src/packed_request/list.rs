//! Whole requests outside a batch, in the columnar layout.
//!
//! ```text
//! list = timestamp | request count | terminal count | terminals | signatures | records | prefixes
//! ```
//!
//! Only a list with a bundle or an extracted payment has `prefixes`: for each request, a varint length
//! and that many bytes. They precede an extracted payment's body, or are a whole bundle, which then
//! has no record. See [`split_request`].

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{RecordReader, RecordWriter, append_terminals, parse_terminals};
use crate::bundle::BUNDLE_VERSION;
use crate::request_record::{compute_digests, split_field};
use crate::request_size::SIGNATURE_BYTES;
use crate::{DecodeError, Micros, Request, append_varint, encode_into, parse_varint};

/// Returns the bytes of `request` that no record has, and whether it has a record.
fn split_request(request: &Request) -> (&[u8], bool) {
    let bytes = request.get_bytes();
    match request.is_bundle() {
        true => (bytes, false),
        false => (&bytes[..bytes.len() - SIGNATURE_BYTES - request.get_body().len()], true),
    }
}

/// Writes `requests` with compressed fields. It is for `#[borsh(serialize_with)]`.
pub fn serialize_requests(requests: &[Request], writer: &mut impl io::Write) -> io::Result<()> {
    let packed = Vec::from_iter(requests.iter().filter(|request| split_request(request).1));
    let timestamp = packed.first().map_or(0, |request| request.id.created_at);
    let mut bytes =
        Vec::with_capacity(requests.iter().map(|request| request.get_bytes().len()).sum());
    encode_into(&mut bytes, &timestamp);
    append_terminals(&mut bytes, packed.iter().map(|request| request.id.terminal));
    packed.iter().for_each(|request| encode_into(&mut bytes, &request.get_signature()));
    let mut records = RecordWriter::for_columns(timestamp);
    packed.iter().for_each(|request| records.append_record(&mut bytes, &request.get_record()));
    let prefixes = requests.iter().map(|request| split_request(request).0);
    if prefixes.clone().any(|prefix| !prefix.is_empty()) {
        for prefix in prefixes {
            append_varint(&mut bytes, prefix.len());
            bytes.extend_from_slice(prefix);
        }
    }
    bytes.serialize(writer)
}

/// Parses and hashes the output of [`serialize_requests`].
pub fn deserialize_requests(reader: &mut impl io::Read) -> io::Result<Vec<Request>> {
    parse_requests(&Vec::deserialize_reader(reader)?).map_err(|error| io::Error::other(error.0))
}

fn parse_requests(mut rest: &[u8]) -> Result<Vec<Request>, DecodeError> {
    let timestamp = Micros::deserialize(&mut rest)?;
    let (request_count, terminals) = parse_terminals(&mut rest)?;
    let signatures = split_field(&mut rest, "signatures", request_count * SIGNATURE_BYTES)?;
    let mut reader = RecordReader::new(timestamp, None).with_columns(terminals, signatures);
    let records = (0..request_count).map(|_| reader.parse_record(&mut rest));
    let records: Vec<_> = records.collect::<Result<_, _>>()?;
    if timestamp != records.first().map_or(0, |record| record.fields.id.created_at) {
        return Err(DecodeError("the timestamp of a list is not that of its first request".into()));
    }
    let mut packed = records.iter().zip(compute_digests(&records)?);
    if rest.is_empty() {
        return Ok(packed.filter_map(|(record, digest)| record.create_request(digest)).collect());
    }
    let create_error = || DecodeError("the prefixes of a list do not match its records".into());
    let (mut requests, mut has_prefix) = (Vec::with_capacity(request_count), false);
    while !rest.is_empty() {
        let length = parse_varint(&mut rest)?;
        let prefix = split_field(&mut rest, "prefix", length)?;
        has_prefix |= !prefix.is_empty();
        requests.push(if prefix.first() == Some(&BUNDLE_VERSION) {
            Request::decode(prefix.to_vec().into())?
        } else {
            let (record, digest) = packed.next().ok_or_else(create_error)?;
            match prefix {
                [] => record.create_request(digest).ok_or_else(create_error)?,
                _ => record.create_extracted_request(digest, prefix)?,
            }
        });
    }
    (has_prefix && packed.len() == 0).then_some(requests).ok_or_else(create_error)
}
