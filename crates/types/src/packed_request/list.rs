//! Whole requests outside a batch, in the columnar layout.
//!
//! ```text
//! list = timestamp | request count | terminal count | terminals | signatures | records
//! ```

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{RecordReader, RecordWriter, append_terminals, parse_terminals};
use crate::request_record::{compute_digests, split_field};
use crate::request_size::SIGNATURE_BYTES;
use crate::{DecodeError, Micros, Request, encode_into};

/// Writes `requests` with compressed fields. It is for `#[borsh(serialize_with)]`.
pub fn serialize_requests(requests: &[Request], writer: &mut impl io::Write) -> io::Result<()> {
    let timestamp = requests.first().map_or(0, |request| request.id.created_at);
    let mut bytes =
        Vec::with_capacity(requests.iter().map(|request| request.get_bytes().len()).sum());
    encode_into(&mut bytes, &timestamp);
    append_terminals(&mut bytes, requests.iter().map(|request| request.id.terminal));
    requests.iter().for_each(|request| encode_into(&mut bytes, &request.get_signature()));
    let mut records = RecordWriter::for_columns(timestamp);
    requests.iter().for_each(|request| records.append_record(&mut bytes, &request.get_record()));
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
    if !rest.is_empty() {
        return Err(DecodeError(format!("{} bytes follow a list of requests", rest.len())));
    }
    if timestamp != records.first().map_or(0, |record| record.fields.id.created_at) {
        return Err(DecodeError("the timestamp of a list is not that of its first request".into()));
    }
    let requests = records.iter().zip(compute_digests(&records)?);
    Ok(requests.filter_map(|(record, digest)| record.create_request(digest)).collect())
}
