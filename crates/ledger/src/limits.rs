//! Checks that turn a failed condition or a full table into a rejection.

use wulan_types::Rejection;

pub(crate) fn require_condition(condition: bool, rejection: Rejection) -> Result<(), Rejection> {
    if condition { Ok(()) } else { Err(rejection) }
}

pub(crate) fn increment_count(count: &mut u32, limit: u32) -> Result<(), Rejection> {
    require_condition(*count < limit, Rejection::LimitReached)?;
    *count += 1;
    Ok(())
}

/// Returns the most rows that a key may hold in a table of its bank: `percent` of those that the
/// other keys leave.
pub(crate) fn compute_share(key_count: u64, free_count: u64, percent: u8) -> u64 {
    ((key_count + free_count) * u64::from(percent)).div_ceil(100)
}
