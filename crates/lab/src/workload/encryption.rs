//! The keys with which the terminals of real processes encrypt their remittances.

use wulan_types::{ENVELOPE_MARKER, Genesis, get_envelope_length};

/// Returns the length of the longest text whose remittance has at most `byte_count` bytes.
pub(crate) fn compute_text_length(genesis: &Genesis, byte_count: usize) -> usize {
    if genesis.members[0].encryption_keys.is_none() {
        return byte_count;
    }
    let reader_count = 2 + usize::from(genesis.parameters.regulator_key.is_some());
    (0..byte_count)
        .rfind(|&length| get_envelope_length(reader_count, length) <= byte_count)
        .unwrap_or(0)
}

/// Keeps random `bytes` from starting as no text may.
pub(crate) fn remove_envelope_marker(bytes: &mut [u8]) {
    if bytes.starts_with(&ENVELOPE_MARKER) {
        bytes[0] = 0;
    }
}
