//! Calendar dates, and the time zone that maps them to ledger time.

use std::fmt;
use std::io;
use std::ops::RangeInclusive;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use jiff::{Timestamp, civil};
use serde::{Deserialize, Serialize};

use crate::{DecodeError, Micros};

/// Leaves a year to the end of `jiff`'s range, so that no conversion fails.
const YEARS: RangeInclusive<i16> = 1970..=9998;
const MAX_TIME_ZONE_BYTES: usize = 64;

/// A day of the Gregorian calendar. Its text is `2027-01-09`, and its encoding the `u32` 20270109.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Date(civil::Date);

impl Date {
    pub const MIN: Self = Self(civil::date(*YEARS.start(), 1, 1));
    pub const MAX: Self = Self(civil::date(*YEARS.end(), 12, 31));

    fn clamp_date(date: civil::Date) -> Self {
        Self(date).clamp(Self::MIN, Self::MAX)
    }

    /// Saturates at [`Self::MIN`] and [`Self::MAX`].
    pub fn add_days(self, day_count: i16) -> Self {
        Self::clamp_date(self.0.saturating_add(jiff::Span::new().days(day_count)))
    }
}

impl TryFrom<civil::Date> for Date {
    type Error = DecodeError;

    fn try_from(date: civil::Date) -> Result<Self, DecodeError> {
        (YEARS.contains(&date.year()).then_some(Self(date))).ok_or_else(|| {
            DecodeError(format!("the date is {date}, expected {} to {}", Self::MIN, Self::MAX))
        })
    }
}

impl From<Date> for civil::Date {
    fn from(date: Date) -> Self {
        date.0
    }
}

impl FromStr for Date {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        // `jiff` also accepts a time after the date, and would drop it.
        let date = civil::Date::from_str(text).ok().filter(|date| date.to_string() == text);
        date.ok_or_else(|| DecodeError(format!("{text:?} is not a date of the form 2027-01-09")))?
            .try_into()
    }
}

impl TryFrom<String> for Date {
    type Error = DecodeError;

    fn try_from(text: String) -> Result<Self, DecodeError> {
        text.parse()
    }
}

impl From<Date> for String {
    fn from(date: Date) -> Self {
        date.to_string()
    }
}

impl fmt::Display for Date {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl BorshSerialize for Date {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let (year, month, day) = (self.0.year() as u32, self.0.month() as u32, self.0.day() as u32);
        BorshSerialize::serialize(&(year * 10_000 + month * 100 + day), writer)
    }
}

impl BorshDeserialize for Date {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let number = u32::deserialize_reader(reader)?;
        let (month, day) = ((number / 100 % 100) as i8, (number % 100) as i8);
        (i16::try_from(number / 10_000).ok())
            .and_then(|year| civil::Date::new(year, month, day).ok()?.try_into().ok())
            .ok_or_else(|| io::Error::other(format!("the date is {number}, expected YYYYMMDD")))
    }
}

/// A POSIX time zone rule, such as `CET-1CEST,M3.5.0,M10.5.0/3`. A name such as `Europe/Berlin` would
/// make execution depend on each replica's time zone database.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct TimeZone {
    rule: String,
    zone: jiff::tz::TimeZone,
}

impl TimeZone {
    pub fn as_jiff(&self) -> &jiff::tz::TimeZone {
        &self.zone
    }

    /// Returns the date at `time`.
    pub fn get_date(&self, time: Micros) -> Date {
        let timestamp =
            i64::try_from(time).ok().and_then(|time| Timestamp::from_microsecond(time).ok());
        timestamp.map_or(Date::MAX, |time| Date::clamp_date(self.zone.to_datetime(time).date()))
    }

    /// Returns the first microsecond of `date`.
    pub fn get_day_start(&self, date: Date) -> Micros {
        self.get_midnight(date.0)
    }

    /// Returns the first microsecond after `date`.
    pub fn get_day_end(&self, date: Date) -> Micros {
        self.get_midnight(date.0.tomorrow().expect("a date precedes the year 9999"))
    }

    fn get_midnight(&self, date: civil::Date) -> Micros {
        let timestamp = self.zone.to_timestamp(date.into()).expect("a date precedes 9999-01-02");
        timestamp.as_microsecond().try_into().unwrap_or(0)
    }
}

impl Default for TimeZone {
    fn default() -> Self {
        "UTC0".parse().expect("UTC0 is a POSIX rule")
    }
}

impl TryFrom<String> for TimeZone {
    type Error = DecodeError;

    fn try_from(rule: String) -> Result<Self, DecodeError> {
        if rule.len() > MAX_TIME_ZONE_BYTES {
            let length = rule.len();
            return Err(DecodeError(format!(
                "the time zone has {length} bytes, the limit is {MAX_TIME_ZONE_BYTES}"
            )));
        }
        match jiff::tz::TimeZone::posix(&rule) {
            Ok(zone) => Ok(Self { rule, zone }),
            Err(_) => Err(DecodeError(format!(
                "the time zone is {rule:?}, expected a POSIX rule such as CET-1CEST,M3.5.0,M10.5.0/3"
            ))),
        }
    }
}

impl FromStr for TimeZone {
    type Err = DecodeError;

    fn from_str(rule: &str) -> Result<Self, DecodeError> {
        rule.to_owned().try_into()
    }
}

impl From<TimeZone> for String {
    fn from(time_zone: TimeZone) -> Self {
        time_zone.rule
    }
}

impl fmt::Display for TimeZone {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.rule)
    }
}

impl BorshSerialize for TimeZone {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&self.rule, writer)
    }
}

impl BorshDeserialize for TimeZone {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::try_from(String::deserialize_reader(reader)?)
            .map_err(|error| io::Error::other(error.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{SECOND, decode, encode};

    #[test]
    fn a_date_has_one_text_and_one_encoding() {
        let date: Date = "2028-02-29".parse().unwrap();
        assert_eq!(encode(&date), 20_280_229u32.to_le_bytes());
        assert_eq!(decode(&encode(&date)), Ok(date));
        for number in [0, 19_691_231, 20_270_229, 20_271_301, 99_990_101, u32::MAX] {
            assert!(decode::<Date>(&number.to_le_bytes()).is_err(), "{number}");
        }
        for text in ["20280229", "2028-02-29T10:00", "2028-2-29", "1969-12-31", ""] {
            assert!(text.parse::<Date>().is_err(), "{text}");
        }
    }

    #[test]
    fn days_follow_daylight_saving_time() {
        let zone: TimeZone = "CET-1CEST,M3.5.0,M10.5.0/3".parse().unwrap();
        for (text, hour_count) in [("2027-03-28", 23), ("2027-06-01", 24), ("2027-10-31", 25)] {
            let date = text.parse().unwrap();
            let (start, end) = (zone.get_day_start(date), zone.get_day_end(date));
            assert_eq!(end - start, hour_count * 3_600 * SECOND);
            let dates = [start - 1, start, end - 1, end].map(|time| zone.get_date(time));
            assert_eq!(dates, [date.add_days(-1), date, date, date.add_days(1)]);
        }
    }

    #[test]
    fn extreme_dates_and_offsets_convert() {
        for rule in ["AAA24:59:59", "AAA-24:59:59"] {
            let zone: TimeZone = rule.parse().unwrap();
            assert!(zone.get_day_start(Date::MIN) < zone.get_day_end(Date::MAX));
            assert_eq!(zone.get_date(Micros::MAX), Date::MAX);
            assert!(zone.get_date(0) <= Date::MIN.add_days(1));
        }
        assert!("Europe/Berlin".parse::<TimeZone>().is_err());
    }
}
