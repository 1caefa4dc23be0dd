//! The options of the business calendar.

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use jiff::civil::Time;
use wulan_types::{BusinessCalendar, Date};

const SECONDS_PER_DAY: u32 = 86_400;

#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Weekday {
    Mon,
    Tue,
    Wed,
    Thu,
    Fri,
    Sat,
    Sun,
}

#[derive(Args)]
pub struct CalendarArguments {
    /// The clock time of each close in the ledger's time zone, such as 18:00, or 24:00 for midnight
    #[arg(long, value_name = "HH:MM[:SS]", value_parser = parse_close_time, required_unless_present = "remove")]
    close_at: Option<u32>,
    /// The business days of a week
    #[arg(long, value_delimiter = ',', ignore_case = true, default_value = "mon,tue,wed,thu,fri")]
    weekdays: Vec<Weekday>,
    /// Dates without a close, whose payments belong to the next business day
    #[arg(long, value_name = "YYYY-MM-DD,...", value_delimiter = ',')]
    holidays: Vec<Date>,
    /// Close days by proposals again
    #[arg(long, conflicts_with_all = ["close_at", "weekdays", "holidays"])]
    remove: bool,
}

/// 00:00 could mean the start or the end of a date.
fn parse_close_time(text: &str) -> Result<u32> {
    if matches!(text, "24:00" | "24:00:00") {
        return Ok(SECONDS_PER_DAY);
    }
    (Time::strptime("%H:%M:%S", text).or_else(|_| Time::strptime("%H:%M", text)).ok())
        .map(|time| time.duration_since(Time::midnight()).as_secs() as u32)
        .filter(|&second| second > 0)
        .context("expected a time after 00:00 and up to 24:00, such as 18:00")
}

impl CalendarArguments {
    pub fn into_calendar(self) -> Result<Option<BusinessCalendar>> {
        let Some(close_second) = self.close_at else { return Ok(None) };
        let weekdays =
            std::array::from_fn(|index| self.weekdays.iter().any(|&day| day as usize == index));
        let calendar = BusinessCalendar { close_second, weekdays, holidays: self.holidays };
        calendar.validate_ranges().map_err(anyhow::Error::msg)?;
        Ok(Some(calendar))
    }
}

pub fn describe_calendar(calendar: Option<&BusinessCalendar>) -> String {
    let Some(BusinessCalendar { close_second: second, weekdays, holidays }) = calendar else {
        return "remove the calendar".into();
    };
    let days = Weekday::value_variants().iter().filter(|&&day| weekdays[day as usize]);
    format!(
        "close the business day at {:02}:{:02}:{:02} on {:?}, except on [{}]",
        second / 3_600,
        second / 60 % 60,
        second % 60,
        Vec::from_iter(days),
        Vec::from_iter(holidays.iter().map(Date::to_string)).join(", ")
    )
}
