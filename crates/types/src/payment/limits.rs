//! The two lifetimes of references, their quotas, and the rates that those sustain.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::capacity::{self, decode_capacity, encode_capacity};
use crate::{BankId, Micros, Rules, SECOND};

/// One day.
pub const DAY: Micros = 86_400 * SECOND;
/// The standard lifetime of a genesis that names none.
pub const DEFAULT_REFERENCE_WINDOW: Micros = 7 * DAY;
/// The longest lifetime.
pub const MAX_REFERENCE_WINDOW: Micros = 400 * DAY;
/// The largest capacity of one bank for one lifetime.
pub const MAX_REFERENCE_CAPACITY: u64 = 1_000_000_000_000;
/// The same before rules version 7.
const MAX_EARLIER_CAPACITY: u64 = 2_000_000_000;
/// An instant record lasts this much longer than the standard lifetime. That counts from the end of
/// a payment's day, which a clock change can extend.
pub const MAX_DAY_LENGTH: Micros = DAY + 2 * 3_600 * SECOND;
/// The share that one key may hold of the capacity that the other keys of its bank leave free.
pub const DEFAULT_REFERENCE_SHARE_PERCENT: u8 = 50;
/// How far a payment's date may be ahead of ledger time, which lags the payer's clock.
pub const MAX_DATE_LEAD: Micros = 10 * SECOND;
/// A record that is renewed for a later acceptance time also covers this fraction of a lifetime beyond
/// it. That bounds the copies of one record, all of which a lookup visits.
pub const RENEWALS_PER_LIFETIME: u64 = 32;
/// A record counts towards its key's share for up to this fraction of a lifetime after its expiry.
pub const KEY_BUCKETS_PER_LIFETIME: u64 = 3;

/// Selects how long the ledger accepts a payment, and the table and quota that its record uses.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    strum::Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Lifetime {
    #[default]
    Standard,
    /// That of a transfer with an acceptance time.
    Instant,
}

impl Lifetime {
    pub const ALL: [Self; 2] = [Self::Standard, Self::Instant];

    /// `windows_us` has a bank's lifetimes, by [`Lifetime`].
    pub fn compute_occupancy(self, windows_us: [Micros; 2], keeps_all_records: bool) -> Occupancy {
        let own_us = windows_us[self as usize];
        let renewal_us = own_us / RENEWALS_PER_LIFETIME;
        let (window_us, excess_us) = match self {
            Self::Standard => (own_us, renewal_us.max(DAY)),
            Self::Instant if keeps_all_records => {
                (own_us.max(windows_us[Self::Standard as usize] + MAX_DAY_LENGTH), renewal_us)
            }
            Self::Instant => (own_us, renewal_us),
        };
        Occupancy { window_us, max_duration_us: window_us + excess_us + MAX_DATE_LEAD }
    }
}

/// How long a record counts towards the capacity of its table.
#[derive(Debug, Clone, Copy)]
pub struct Occupancy {
    /// From the last payment time that it covers.
    pub window_us: Micros,
    /// From its insertion.
    max_duration_us: Micros,
}

impl Occupancy {
    fn get_key_duration(self) -> u128 {
        (self.max_duration_us + self.window_us / KEY_BUCKETS_PER_LIFETIME).into()
    }

    /// Returns the capacity with which one key with the default share sustains `rate` records a second.
    pub fn compute_capacity(self, rate: u32) -> u64 {
        let divisor = u128::from(SECOND) * u128::from(DEFAULT_REFERENCE_SHARE_PERCENT);
        (100 * u128::from(rate) * self.get_key_duration()).div_ceil(divisor) as u64
    }

    /// Returns the records a second that never fill a table of `capacity`.
    pub fn compute_sustainable_rate(self, capacity: u64, share_percent: u8) -> SustainableRate {
        let capacity = u128::from(capacity) * u128::from(SECOND);
        SustainableRate {
            bank_per_s: (capacity / u128::from(self.max_duration_us)) as u64,
            key_per_s: (capacity * u128::from(share_percent) / 100 / self.get_key_duration())
                as u64,
        }
    }
}

/// The limits of one bank's table for one [`Lifetime`].
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct ReferenceLimits {
    /// The lifetime: how long after its date a payment is accepted.
    pub window_us: Micros,
    /// The code of [`Self::get_capacity`], which equals it up to 2^31.
    #[serde(with = "capacity")]
    pub capacity: u32,
}

impl ReferenceLimits {
    /// Those of a genesis from before rules version 7 that names none.
    pub const DEFAULT_INSTANT: Self = Self { window_us: 900 * SECOND, capacity: 300_000_000 };

    /// Returns those of a later genesis. One key sustains 30,000 records a second with them, which is the
    /// largest bank's share of 60,000 among four banks, or twice that among 31. They need not shrink with the
    /// number of banks, because the ledger's throughput bounds the records of all banks together.
    pub fn create_default(lifetime: Lifetime) -> Self {
        let windows_us = [DEFAULT_REFERENCE_WINDOW, Self::DEFAULT_INSTANT.window_us];
        Self::new(windows_us[lifetime as usize], 56_000_000_000)
    }

    /// Rounds a `capacity` above 2^31 up to a multiple of 1,024.
    pub fn new(window_us: Micros, capacity: u64) -> Self {
        Self { window_us, capacity: encode_capacity(capacity) }
    }

    /// Returns the most records that the table holds at a time.
    pub fn get_capacity(&self) -> u64 {
        decode_capacity(self.capacity)
    }

    /// Returns a window of 7 days and an equal share of `total_capacity`, which bounds the memory
    /// and the disk of a cluster of any size.
    pub(crate) fn divide_capacity(total_capacity: u32, bank_count: usize) -> Self {
        Self {
            window_us: DEFAULT_REFERENCE_WINDOW,
            capacity: total_capacity / bank_count.max(1) as u32,
        }
    }

    /// Checks the range of each value.
    pub fn validate_ranges(&self, rules: Rules) -> Result<(), String> {
        let (window_us, capacity) = (self.window_us, self.get_capacity());
        let max_capacity =
            if rules.keeps_all_records { MAX_REFERENCE_CAPACITY } else { MAX_EARLIER_CAPACITY };
        if !(SECOND..=MAX_REFERENCE_WINDOW).contains(&window_us) {
            return Err(format!(
                "the reference window is {window_us} µs, expected 1 s to 400 days"
            ));
        }
        if capacity > max_capacity {
            return Err(format!(
                "the reference capacity is {capacity}, the limit is {max_capacity}"
            ));
        }
        Ok(())
    }
}

/// One bank's initial capacity for one lifetime, if it differs from that of the other banks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BankCapacity {
    pub bank: BankId,
    pub lifetime: Lifetime,
    /// Like [`ReferenceLimits::capacity`].
    #[serde(with = "capacity")]
    pub capacity: u32,
}

/// The payments a second that one table takes for ever.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SustainableRate {
    /// From many keys.
    pub bank_per_s: u64,
    /// From one key alone.
    pub key_per_s: u64,
}

/// The occupancy of one bank's table for one lifetime.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReferenceUsage {
    pub window_us: Micros,
    pub capacity: u64,
    /// The records that count towards `capacity`. It may include up to 16,383 expired ones.
    pub held_count: u64,
    /// The highest count of one key.
    pub key_count: u64,
    /// The count at which that key's new references are rejected.
    pub key_limit: u64,
    #[serde(default)]
    pub sustainable_rate: SustainableRate,
    /// The age up to which records still bind their references. Expired instant records count.
    #[serde(default)]
    pub retention_us: Micros,
}

impl ReferenceUsage {
    /// Returns the higher of the bank's and the key's utilisation. Rejections begin at 1.
    pub fn compute_ratio(&self) -> f64 {
        let divide = |count: u64, limit: u64| {
            if count >= limit { 1.0 } else { count as f64 / limit as f64 }
        };
        divide(self.held_count, self.capacity).max(divide(self.key_count, self.key_limit))
    }
}
