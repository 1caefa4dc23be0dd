//! The calendar that closes and dates business days.

use borsh::{BorshDeserialize, BorshSerialize};
use jiff::civil;
use serde::{Deserialize, Serialize};

use crate::{Date, Micros, TimeZone};

/// With this many, a proposal still fits the limit of an operation.
pub const MAX_HOLIDAYS: usize = 400;
const SECONDS_PER_DAY: u32 = 86_400;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BusinessCalendar {
    /// The clock time of each close in the ledger's time zone, in seconds: from 1 to 86,400.
    pub close_second: u32,
    /// From Monday to Sunday, whether it is a business day.
    pub weekdays: [bool; 7],
    pub holidays: Vec<Date>,
}

impl BusinessCalendar {
    pub fn validate_ranges(&self) -> Result<(), String> {
        let (close_second, holiday_count) = (self.close_second, self.holidays.len());
        if !(1..=SECONDS_PER_DAY).contains(&close_second) {
            return Err(format!("close_second is {close_second}, expected 1 to {SECONDS_PER_DAY}"));
        }
        if holiday_count > MAX_HOLIDAYS {
            return Err(format!("there are {holiday_count} holidays, the limit is {MAX_HOLIDAYS}"));
        }
        self.weekdays.contains(&true).then_some(()).ok_or("no weekday is a business day".into())
    }

    pub fn is_business_day(&self, date: Date) -> bool {
        let weekday = civil::Date::from(date).weekday().to_monday_zero_offset();
        self.weekdays[weekday as usize] && !self.holidays.contains(&date)
    }

    /// Of a clock time that daylight saving skips it takes the later reading, and of one that it
    /// repeats the earlier.
    pub fn get_close_time(&self, date: Date, zone: &TimeZone) -> Micros {
        let offset = jiff::SignedDuration::from_secs(self.close_second.into());
        let time = civil::DateTime::from(civil::Date::from(date)).saturating_add(offset);
        let timestamp = zone.as_jiff().to_timestamp(time);
        timestamp.map_or(Micros::MAX, |own| own.as_microsecond().try_into().unwrap_or(0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_close_keeps_its_clock_time_when_daylight_saving_begins() {
        let zone: TimeZone = "CET-1CEST,M3.5.0,M10.5.0/3".parse().unwrap();
        for (close_second, date, expected) in [
            (18 * 3_600, "2027-03-27", "2027-03-27T17:00Z"),
            (18 * 3_600, "2027-03-28", "2027-03-28T16:00Z"),
            (9_000, "2027-03-28", "2027-03-28T01:30Z"),
            (9_000, "2027-10-31", "2027-10-31T00:30Z"),
            (SECONDS_PER_DAY, "2027-03-28", "2027-03-28T22:00Z"),
        ] {
            let calendar =
                BusinessCalendar { close_second, weekdays: [true; 7], holidays: Vec::new() };
            let expected = expected.parse::<jiff::Timestamp>().unwrap().as_microsecond();
            assert_eq!(calendar.get_close_time(date.parse().unwrap(), &zone), expected as Micros);
        }
    }
}
