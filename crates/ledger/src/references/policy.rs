//! The agreed lifetimes, quotas and time zone, and the dates that they accept.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{
    BankId, DEFAULT_REFERENCE_SHARE_PERCENT, Date, Genesis, Lifetime, MAX_DATE_LEAD, Micros,
    PaymentDate, ReferenceLimits, ReferenceRules, Rejection, TimeZone,
};

use super::TableId;
use crate::limits::require_condition;

/// No time zone has begun a day that is this many days after the date in UTC.
const MAX_ZONE_LEAD_DAYS: i16 = 3;

/// The settings of one table.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct LifetimePolicy {
    pub limits: ReferenceLimits,
    /// The payment horizon at the latest change of `limits`, so that a longer lifetime revives nothing.
    pub min_horizon: Micros,
    pub earlier_records: Option<EarlierRecords>,
}

/// The records from before a change of the limits. They keep their lifetime, on which the retries of
/// undated payments rely.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct EarlierRecords {
    pub window_us: Micros,
    /// The record horizon at the change.
    pub min_horizon: Micros,
    /// That of the latest of them.
    pub last_time: Micros,
}

impl EarlierRecords {
    /// Returns `None` once all have expired.
    fn get_horizon(&self, ledger_time: Micros) -> Option<Micros> {
        Some(ledger_time.saturating_sub(self.window_us).max(self.min_horizon))
            .filter(|&horizon| horizon <= self.last_time)
    }
}

impl LifetimePolicy {
    /// Returns the earliest last time of a payment that has not expired. It never decreases.
    pub(crate) fn get_payment_horizon(&self, ledger_time: Micros) -> Micros {
        ledger_time.saturating_sub(self.limits.window_us).max(self.min_horizon)
    }

    /// The same for a record. It never exceeds the payment horizon.
    pub(crate) fn get_horizon(&self, ledger_time: Micros) -> Micros {
        let earlier_horizon =
            self.earlier_records.and_then(|earlier| earlier.get_horizon(ledger_time));
        self.get_payment_horizon(ledger_time).min(earlier_horizon.unwrap_or(Micros::MAX))
    }

    /// `last_time` is that of the table's latest record, or zero.
    pub(crate) fn replace_limits(
        &mut self,
        limits: ReferenceLimits,
        last_time: Micros,
        ledger_time: Micros,
    ) {
        let held =
            self.earlier_records.filter(|earlier| earlier.get_horizon(ledger_time).is_some());
        let window_us = self.limits.window_us.max(held.map_or(0, |earlier| earlier.window_us));
        let earlier =
            EarlierRecords { window_us, min_horizon: self.get_horizon(ledger_time), last_time };
        *self = Self {
            limits,
            min_horizon: self.get_payment_horizon(ledger_time),
            // The presence of an expired record depends on local history.
            earlier_records: (last_time >= earlier.min_horizon.max(1)).then_some(earlier),
        };
    }
}

/// The settings of one bank.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct BankPolicy {
    /// By [`Lifetime`].
    pub lifetimes: [LifetimePolicy; 2],
    pub share_percent: u8,
    /// Earlier days have expired, because a converted table may lack their records.
    pub min_date: Date,
    /// The latest `last_time` of a converted rejection. Those have keys of their own, since a key
    /// does not yield its reference.
    pub converted_rejection_time: Option<Micros>,
    /// See [`ReferenceRules::unrecorded_until`].
    pub unrecorded_until: Option<Micros>,
}

impl BankPolicy {
    /// `limits` are by [`Lifetime`].
    pub(crate) fn new(limits: [ReferenceLimits; 2]) -> Self {
        Self {
            lifetimes: limits.map(|limits| LifetimePolicy {
                limits,
                min_horizon: 0,
                earlier_records: None,
            }),
            share_percent: DEFAULT_REFERENCE_SHARE_PERCENT,
            min_date: Date::MIN,
            converted_rejection_time: None,
            unrecorded_until: None,
        }
    }
}

#[derive(Clone, Default)]
pub(crate) struct ReferencePolicy {
    pub banks: Vec<BankPolicy>,
    /// Each applies from its date until that of the next. The first starts at [`Date::MIN`].
    pub time_zones: Vec<(Date, TimeZone)>,
    /// By bank, the earliest last time of a retained instant record. It is empty until the rules retain them.
    pub retention_horizons: Vec<Micros>,
    /// The ledger time before the first block whose rules keep all records.
    pub keeps_records_since: Option<Micros>,
    /// Likewise for the second key of a reference with white space.
    pub ignores_spaces_since: Option<Micros>,
}

impl ReferencePolicy {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let create_policy = |bank| {
            BankPolicy::new(
                Lifetime::ALL.map(|lifetime| genesis.get_reference_limits(bank, lifetime)),
            )
        };
        Self {
            banks: BankId::list_first(genesis.members.len()).map(create_policy).collect(),
            time_zones: vec![(Date::MIN, genesis.parameters.time_zone.clone().unwrap_or_default())],
            retention_horizons: Vec::new(),
            keeps_records_since: None,
            ignores_spaces_since: None,
        }
    }

    /// `bank` exists.
    pub fn get_bank(&self, bank: BankId) -> &BankPolicy {
        &self.banks[usize::from(bank)]
    }

    pub fn get_table(&self, id: TableId) -> &LifetimePolicy {
        &self.get_bank(id.bank).lifetimes[id.lifetime as usize]
    }

    pub(crate) fn find_bank_mut(&mut self, bank: BankId) -> Result<&mut BankPolicy, Rejection> {
        self.banks.get_mut(usize::from(bank)).ok_or(Rejection::InvalidArgument)
    }

    pub fn get_time_zone(&self, date: Date) -> &TimeZone {
        &self.time_zones[self.time_zones.partition_point(|&(start, _)| start <= date) - 1].1
    }

    /// Returns the zone of the day at `ledger_time`, or the next zone if its days begin earlier. In
    /// either, no day begins later than in the ledger, even if `ledger_time` lags.
    fn get_current_zone(&self, ledger_time: Micros) -> &TimeZone {
        let [.., (_, previous), (start, latest)] = &self.time_zones[..] else {
            return self.get_time_zone(Date::MAX);
        };
        let starts_at = latest.get_day_start(*start);
        if ledger_time < starts_at && previous.get_day_start(*start) < starts_at {
            previous
        } else {
            latest
        }
    }

    pub fn get_rules(&self, bank: BankId, ledger_time: Micros) -> ReferenceRules {
        let BankPolicy { lifetimes, unrecorded_until, .. } = *self.get_bank(bank);
        let [standard_lifetime_us, instant_lifetime_us] =
            lifetimes.map(|policy| policy.limits.window_us);
        let time_zone = self.get_current_zone(ledger_time).clone();
        ReferenceRules { time_zone, standard_lifetime_us, instant_lifetime_us, unrecorded_until }
    }

    /// Returns the ledger times that `date` stands for.
    pub fn convert_date(&self, date: PaymentDate) -> RangeInclusive<Micros> {
        match date {
            PaymentDate::AcceptedAt(time) => time..=time,
            PaymentDate::Day(date) => {
                let zone = self.get_time_zone(date);
                zone.get_day_start(date)..=zone.get_day_end(date).saturating_sub(1)
            }
        }
    }

    /// Returns the first of those times.
    pub fn get_first_time(&self, date: PaymentDate) -> Micros {
        match date {
            PaymentDate::AcceptedAt(time) => time,
            PaymentDate::Day(date) => self.get_time_zone(date).get_day_start(date),
        }
    }

    /// Returns the last time of a payment with `date`, if the ledger accepts it at `ledger_time`.
    pub fn check_date(
        &self,
        id: TableId,
        date: PaymentDate,
        ledger_time: Micros,
    ) -> Result<Micros, Rejection> {
        let (first_time, last_time) = self.convert_date(date).into_inner();
        let is_expired = last_time < self.get_table(id).get_payment_horizon(ledger_time)
            || matches!(date, PaymentDate::Day(day) if day < self.get_bank(id.bank).min_date);
        require_condition(!is_expired, Rejection::PaymentExpired)?;
        require_condition(!is_postdated(first_time, ledger_time), Rejection::PaymentPostdated)?;
        Ok(last_time)
    }

    pub fn set_share(&mut self, bank: BankId, percent: u8) -> Result<(), Rejection> {
        require_condition((1..=100).contains(&percent), Rejection::InvalidArgument)?;
        self.find_bank_mut(bank)?.share_percent = percent;
        Ok(())
    }

    /// Returns the latest day that has begun at `time`.
    pub fn find_day(&self, time: Micros) -> Date {
        let mut day = TimeZone::default().get_date(time).add_days(MAX_ZONE_LEAD_DAYS);
        while day > Date::MIN && self.get_time_zone(day).get_day_start(day) > time {
            day = day.add_days(-1);
        }
        day
    }

    /// Applies `zone` to the days that have not begun, so that no accepted payment gets a later last time.
    pub fn set_time_zone(&mut self, zone: TimeZone, ledger_time: Micros) {
        let mut start = TimeZone::default().get_date(ledger_time).add_days(MAX_ZONE_LEAD_DAYS);
        let has_begun =
            |date| !is_postdated(self.get_time_zone(date).get_day_start(date), ledger_time);
        while start > Date::MIN && !has_begun(start.add_days(-1)) {
            start = start.add_days(-1);
        }
        self.insert_time_zone(start, zone);
    }

    pub fn insert_time_zone(&mut self, start: Date, zone: TimeZone) {
        self.time_zones.retain(|&(other_start, _)| other_start < start);
        self.time_zones.push((start, zone));
    }
}

pub(super) fn is_postdated(first_time: Micros, now: Micros) -> bool {
    first_time.saturating_sub(now) > MAX_DATE_LEAD
}
