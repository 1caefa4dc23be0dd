//! The limits of an encoded request.

use crate::DecodeError;

pub(crate) const SIGNATURE_BYTES: usize = 64;

pub(crate) fn check_size(byte_count: usize) -> Result<(), DecodeError> {
    if byte_count > MAX_REQUEST_BYTES {
        return Err(DecodeError(format!(
            "request has {byte_count} bytes, the limit is {MAX_REQUEST_BYTES}"
        )));
    }
    Ok(())
}

/// The largest encoded request.
pub const MAX_REQUEST_BYTES: usize = 128 * 1024;
