//! A date as people and spreadsheets write it. The order of day and month is never guessed.

use anyhow::{Context, Result, bail};
use jiff::civil;
use wulan_types::Date;

use crate::spreadsheet::parse_month;

const WEEKDAYS: [&str; 7] =
    ["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"];
const ORDINAL_SUFFIXES: [&str; 4] = ["st", "nd", "rd", "th"];

/// Spreadsheets and data frames export a date with the time 00:00.
fn strip_midnight(text: &str) -> &str {
    if let Some(date) = [" 12:00:00 am", " 12:00 am"].iter().find_map(|end| text.strip_suffix(end))
    {
        return date;
    }
    let is_midnight = |time: &str| {
        time.contains(':')
            && time.trim_end_matches('z').chars().all(|symbol| "0:.".contains(symbol))
    };
    text.rsplit_once([' ', 't'])
        .filter(|(_, time)| is_midnight(time))
        .map_or(text, |(date, _)| date)
}

fn create_date(year: &str, month: &str, day: &str) -> Option<Date> {
    let century = match year.len() {
        2 => 2000,
        4 => 0,
        _ => return None,
    };
    let month = parse_month(month).or_else(|| month.parse().ok())?;
    let day = ORDINAL_SUFFIXES.iter().find_map(|suffix| day.strip_suffix(suffix)).unwrap_or(day);
    let date = civil::Date::new(century + year.parse::<i16>().ok()?, month, day.parse().ok()?);
    date.ok()?.try_into().ok()
}

/// Lists the distinct dates that `text` can mean.
fn list_readings(text: &str) -> Vec<Date> {
    let text = text.to_lowercase();
    let text = strip_midnight(text.trim().trim_start_matches('\''));
    let is_weekday =
        |word: &str| word.len() >= 3 && WEEKDAYS.iter().any(|day| day.starts_with(word));
    let parts = text.split(|symbol: char| symbol.is_whitespace() || "-/.,".contains(symbol));
    let parts = Vec::from_iter(parts.filter(|part| !part.is_empty() && !is_weekday(part)));
    let orders = match parts[..] {
        [digits] if digits.len() == 8 && digits.is_ascii() => {
            vec![[&digits[..4], &digits[4..6], &digits[6..]]]
        }
        [month, day, year] if parse_month(month).is_some() => vec![[year, month, day]],
        [year, month, day] if year.len() == 4 && year.parse::<u16>().is_ok() => {
            vec![[year, month, day]]
        }
        // No locale writes the month first with points.
        [day, month, year] if parse_month(month).is_some() || text.contains('.') => {
            vec![[year, month, day]]
        }
        [first, second, third] => {
            vec![[third, second, first], [third, first, second], [first, second, third]]
        }
        _ => Vec::new(),
    };
    let mut dates = Vec::from_iter(
        orders.iter().filter_map(|[year, month, day]| create_date(year, month, day)),
    );
    dates.sort_unstable();
    dates.dedup();
    dates
}

pub fn parse_date(text: &str) -> Result<Date> {
    let dates = list_readings(text);
    if let [.., first, second] = dates[..] {
        bail!("date {text:?} is ambiguous; write {first} or {second}");
    }
    (dates.first().copied()).with_context(|| {
        format!("date is {text:?}, expected a day, such as 2027-01-31 or 31 Jan 2027")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn usual_spellings_give_the_same_date() {
        for text in [
            "2027-01-13",
            "2027/1/13",
            "2027.01.13.",
            "20270113",
            "13.01.2027",
            "13. 1. 27",
            "13/01/2027",
            "1/13/2027",
            "13-01-2027",
            "13 JAN 2027",
            "13-Jan-27",
            "13th January 2027",
            "Wednesday, January 13, 2027",
            "2027-01-13 00:00:00",
            "2027-01-13T00:00:00.000",
            "1/13/2027 0:00",
            "1/13/2027 12:00:00 AM",
            "2027-01-13T00:00:00.000Z",
        ] {
            assert_eq!(parse_date(text).unwrap().to_string(), "2027-01-13", "{text}");
        }
        assert_eq!(parse_date("5/5/2027").unwrap(), parse_date("May 5 2027").unwrap());
        assert_eq!(parse_date("09.01.2027").unwrap().to_string(), "2027-01-09");
    }

    #[test]
    fn an_ambiguous_or_invalid_date_is_an_error() {
        for text in ["1/9/2027", "09-01-2027", "27/01/13", "1/9/27"] {
            assert!(parse_date(text).unwrap_err().to_string().contains("ambiguous"), "{text}");
        }
        for text in ["", "today", "46396", "Jan-27", "2027-02-30", "2027-13-01", "2027-01-13 09:00"]
        {
            assert!(parse_date(text).unwrap_err().to_string().contains("expected"), "{text}");
        }
    }
}
