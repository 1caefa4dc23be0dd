//! Reads the requests of a stored batch without computing their digests.

use bytes::Bytes;

use super::Batch;
use crate::{DecodeError, Operation, RequestId};

impl Batch {
    /// Returns the id and the operation of each element of `requests`, for any form. It compares
    /// nothing with the header, so `bytes` must be a checksummed copy of a decoded batch.
    ///
    /// Stored blocks refer to these elements by index, so their order never changes.
    pub fn parse_operations(bytes: Bytes) -> Result<Vec<(RequestId, Operation)>, DecodeError> {
        let batch = Self::parse_preamble(bytes)?;
        if batch.is_compact() {
            let requests = Self::decode(batch.bytes)?.requests;
            return Ok(Vec::from_iter(
                requests.iter().map(|request| (request.id, request.operation.clone())),
            ));
        }
        let records = batch.parse_records(true);
        records.map(|record| record.map(|own| (own.fields.id, own.fields.operation))).collect()
    }
}
