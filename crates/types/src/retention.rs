//! What the consortium agrees about the history that members keep.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{DecodeError, Height};

/// The most ranges that one proposal excludes from the history.
pub const MAX_EXCLUDED_RANGES: usize = 16;
/// About a century, which keeps a duration in microseconds within `u64`.
const MAX_DURATION_S: u64 = 100 * 365 * 86_400;
const MAX_SEGMENT_DURATION_S: u64 = 86_400;
const MIN_QUOTA_BYTES: u64 = 1_000_000;

/// When members delete history. The default deletes nothing.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(default, deny_unknown_fields)]
pub struct RetentionPolicy {
    /// The least age of a deleted block. `None` keeps every block.
    pub duration_s: Option<u64>,
    /// Whether blocks are deleted although no quorum has archived them.
    pub waives_archives: bool,
    /// The longest that a segment stays open, and so waits for the archives.
    pub max_segment_duration_s: u64,
    /// The retained bytes for which each member has disk space. Near it, the banks and lanes that
    /// use most are refused.
    pub quota_bytes: Option<u64>,
    /// The blocks of earlier releases age from the upgrade on, but those below this height have expired.
    pub first_retained_old_height: Height,
}

impl Default for RetentionPolicy {
    fn default() -> Self {
        Self {
            duration_s: None,
            waives_archives: false,
            max_segment_duration_s: 3_600,
            quota_bytes: None,
            first_retained_old_height: 0,
        }
    }
}

impl RetentionPolicy {
    /// Returns a message that names the first field outside its range.
    pub fn validate_ranges(&self) -> Result<(), String> {
        let fields = [
            ("duration_s", self.duration_s, 1..=MAX_DURATION_S),
            (
                "max_segment_duration_s",
                Some(self.max_segment_duration_s),
                1..=MAX_SEGMENT_DURATION_S,
            ),
            ("quota_bytes", self.quota_bytes, MIN_QUOTA_BYTES..=1 << 53),
        ];
        for (name, value, range) in fields {
            if let Some(value) = value.filter(|value| !range.contains(value)) {
                let (min_value, max_value) = range.into_inner();
                return Err(format!(
                    "the retention's {name} is {value}, expected {min_value} to {max_value}"
                ));
            }
        }
        Ok(())
    }
}

impl fmt::Display for RetentionPolicy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.duration_s, self.waives_archives) {
            (None, _) => write!(formatter, "keep all history")?,
            (Some(duration_s), false) => write!(
                formatter,
                "delete history after {duration_s} s, once a quorum has archived it"
            )?,
            (Some(duration_s), true) => write!(
                formatter,
                "delete history after {duration_s} s, WITHOUT waiting for archives"
            )?,
        }
        if self.max_segment_duration_s != Self::default().max_segment_duration_s {
            write!(formatter, "; close segments within {} s", self.max_segment_duration_s)?;
        }
        if let Some(quota_bytes) = self.quota_bytes {
            write!(formatter, "; retain at most {quota_bytes} bytes")?;
        }
        if self.first_retained_old_height > 0 {
            write!(
                formatter,
                "; blocks of earlier releases below {} have expired",
                self.first_retained_old_height
            )?;
        }
        Ok(())
    }
}

/// Consecutive blocks. The text form is `FIRST-LAST`.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct HeightRange {
    pub first_height: Height,
    pub last_height: Height,
}

impl HeightRange {
    pub fn get_heights(&self) -> RangeInclusive<Height> {
        self.first_height..=self.last_height
    }

    /// Returns whether it names at least one block, and only blocks below `height`.
    pub fn is_valid_below(&self, height: Height) -> bool {
        (1..=self.last_height).contains(&self.first_height) && self.last_height < height
    }
}

impl From<RangeInclusive<Height>> for HeightRange {
    fn from(heights: RangeInclusive<Height>) -> Self {
        Self { first_height: *heights.start(), last_height: *heights.end() }
    }
}

impl fmt::Display for HeightRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.first_height, self.last_height)
    }
}

impl FromStr for HeightRange {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        let range =
            first.parse().ok().zip(last.parse().ok()).map(|(first, last)| Self::from(first..=last));
        range.filter(|range| range.is_valid_below(Height::MAX)).ok_or_else(|| {
            DecodeError(format!(
                "invalid heights {text:?}, expected FIRST-LAST with 1 <= FIRST <= LAST"
            ))
        })
    }
}
