//! The 32-bit code of a table's capacity. Signed proposals and snapshots have no room for more bits.
//!
//! A code up to 2^31 is the capacity itself, and each further code adds 1,024. JSON has the capacity.

use serde::{Deserialize, Deserializer, Serializer};

const MAX_EXACT_CAPACITY: u64 = 1 << 31;
const CAPACITY_STEP: u64 = 1_024;

/// Rounds up. The largest code exceeds every valid capacity.
pub(super) fn encode_capacity(capacity: u64) -> u32 {
    let exact = capacity.min(MAX_EXACT_CAPACITY);
    (exact + (capacity - exact).div_ceil(CAPACITY_STEP)).try_into().unwrap_or(u32::MAX)
}

pub(super) fn decode_capacity(code: u32) -> u64 {
    let exact = u64::from(code).min(MAX_EXACT_CAPACITY);
    exact + (u64::from(code) - exact) * CAPACITY_STEP
}

pub(super) fn serialize<S: Serializer>(code: &u32, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_u64(decode_capacity(*code))
}

pub(super) fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<u32, D::Error> {
    u64::deserialize(deserializer).map(encode_capacity)
}

#[test]
fn a_code_keeps_earlier_capacities_and_rounds_larger_ones_up() {
    for (capacity, expected) in [(2_000_000_000, 2_000_000_000), ((1 << 31) + 1, (1 << 31) + 1_024)]
    {
        assert_eq!(decode_capacity(encode_capacity(capacity)), expected);
    }
    assert_eq!(encode_capacity(2_000_000_000), 2_000_000_000);
    assert!(decode_capacity(encode_capacity(u64::MAX)) > super::MAX_REFERENCE_CAPACITY);
}
