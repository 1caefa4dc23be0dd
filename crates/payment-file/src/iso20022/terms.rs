//! The date and the deadline of a transaction. Neither depends on the sender's clock or time zone.

use anyhow::{Context, Result, ensure};
use jiff::{SignedDuration, Timestamp};
use wulan_types::{Date, Micros, PaymentDate, PaymentTerms, TimeZone};

use super::record::Record;

/// Version 13 of pacs.008 moved the first into `AddtlDtTm`.
const ACCEPTANCE_PATHS: [&str; 2] = ["AccptncDtTm", "AddtlDtTm/AccptncDtTm"];
const EXPIRY_PATHS: [&str; 2] = ["XpryDtTm", "AddtlDtTm/XpryDtTm"];
const INSTRUMENT_PATHS: [&str; 2] = ["PmtTpInf/LclInstrm/Cd", "PmtTpInf/LclInstrm/Prtry"];

/// Parses an `xs:date`. It is a day in the ledger's time zone, whatever its offset.
pub fn parse_date(text: &str) -> Result<Date> {
    let is_offset = |offset| format!("2000-01-01T00:00{offset}").parse::<Timestamp>().is_ok();
    (text.split_at_checked(10).filter(|(_, offset)| offset.is_empty() || is_offset(*offset)))
        .and_then(|(date, _)| date.parse().ok())
        .with_context(|| format!("IntrBkSttlmDt is {text:?}, expected a date"))
}

/// Parses an `xs:dateTime` that has an offset. The year 9999 is a placeholder for "never".
fn parse_time(text: &str) -> Option<Micros> {
    if text.starts_with("9999-12-31T") {
        return Some(Micros::MAX);
    }
    let (date, rest) = text.split_once('T')?;
    let (time, offset) = rest.split_at(rest.find(['Z', '+', '-'])?);
    let time = time.get(.."00:00:00.000000".len()).unwrap_or(time);
    let is_day_end = time.trim_end_matches(['0', '.', ':']) == "24";
    let (time, hour_count) = if is_day_end { ("00:00:00", 24) } else { (time, 0) };
    let timestamp: Timestamp = format!("{date}T{time}{offset}").parse().ok()?;
    (timestamp.as_duration() + SignedDuration::from_hours(hour_count)).as_micros().try_into().ok()
}

/// Returns the earliest meaning of the `CreDtTm` of `header`, if it has a valid one.
pub fn find_creation_time(header: &Record) -> Option<Micros> {
    let text = header.list_texts("CreDtTm").next()?.trim_ascii();
    parse_time(text).or_else(|| parse_time(&format!("{text}+14:00")))
}

pub fn find_acceptance_time(record: &Record) -> Option<Micros> {
    find_earliest_time(record, ACCEPTANCE_PATHS).ok()?
}

/// Returns the date that a valid copy of an invalid transaction would have, as far as that shows.
pub fn find_stated_date([header, record]: [&Record; 2]) -> Option<PaymentDate> {
    let list_texts = |paths: &'static [&str]| {
        let list_own =
            move |record| paths.iter().flat_map(move |path| Record::list_texts(record, path));
        [record, header].into_iter().flat_map(list_own).map(str::trim_ascii)
    };
    let is_instant =
        list_texts(&INSTRUMENT_PATHS).next().is_some_and(|code| code.eq_ignore_ascii_case("INST"));
    let accepted_at = list_texts(&ACCEPTANCE_PATHS).filter_map(parse_time).min();
    let day = list_texts(&["IntrBkSttlmDt"]).flat_map(parse_date).min().map(PaymentDate::Day);
    accepted_at.filter(|_| is_instant).map(PaymentDate::AcceptedAt).or(day)
}

/// Returns the terms of the transfer that records the rejection of a return. A return has the standard
/// lifetime even with an acceptance time, but a transfer only with a day.
pub fn convert_return_terms(terms: PaymentTerms, time_zone: &TimeZone) -> PaymentTerms {
    let Some(PaymentDate::AcceptedAt(time)) = terms.date else { return terms };
    PaymentTerms { date: Some(PaymentDate::Day(time_zone.get_date(time))), ..terms }
}

/// Returns whether the dates of a transaction are invalid in `time_zone`, but may be valid in another.
pub fn has_zone_fault([header, record]: [&Record; 2], time_zone: &TimeZone) -> bool {
    (Timing::default().merge_record(header).and_then(|timing| timing.merge_record(record)))
        .is_ok_and(|timing| timing.accepted_at.is_some() && timing.select_date(time_zone).is_err())
}

fn find_earliest_time(record: &Record, paths: [&str; 2]) -> Result<Option<Micros>> {
    let [first, second] = paths.map(|path| {
        let parse_text = |text| {
            parse_time(text).with_context(|| {
                format!("{path} is {text:?}, expected a date and a time with Z or an offset")
            })
        };
        record.find_text(path)?.map(parse_text).transpose()
    });
    Ok(first?.into_iter().chain(second?).min())
}

/// What a group header or a transaction states about time.
#[derive(Clone, Copy, Default)]
pub struct Timing {
    settlement_date: Option<Date>,
    accepted_at: Option<Micros>,
    is_instant: bool,
    pub deadline: Option<Micros>,
}

impl Timing {
    /// Returns the timing of `record`, which inherits this one. Every deadline applies.
    pub fn merge_record(self, record: &Record) -> Result<Self> {
        let own_date = record.find_text("IntrBkSttlmDt")?.map(parse_date).transpose()?;
        if let Some((own, inherited)) = own_date.zip(self.settlement_date) {
            ensure!(own == inherited, "IntrBkSttlmDt is {own}, but {inherited} in GrpHdr");
        }
        let mut instruments = INSTRUMENT_PATHS.iter().flat_map(|path| record.list_texts(path));
        let is_instant = (instruments.next())
            .map_or(self.is_instant, |code| code.trim_ascii().eq_ignore_ascii_case("INST"));
        let accepted_at =
            if is_instant { find_earliest_time(record, ACCEPTANCE_PATHS)? } else { None };
        let deadline =
            find_earliest_time(record, EXPIRY_PATHS)?.into_iter().chain(self.deadline).min();
        Ok(Self {
            settlement_date: own_date.or(self.settlement_date),
            accepted_at,
            is_instant,
            deadline,
        })
    }

    pub fn select_date(self, time_zone: &TimeZone) -> Result<PaymentDate> {
        let Some(accepted_at) = self.accepted_at else {
            return self.settlement_date.map(PaymentDate::Day).context(
                "IntrBkSttlmDt is missing; the ledger needs it, or INST with AccptncDtTm, to pay the transaction only once",
            );
        };
        if let Some(date) = self.settlement_date {
            ensure!(
                time_zone.get_day_start(date) <= accepted_at,
                "IntrBkSttlmDt {date} begins after AccptncDtTm, but an instant payment settles at once"
            );
        }
        Ok(PaymentDate::AcceptedAt(accepted_at))
    }
}

#[test]
fn equal_times_have_one_value() {
    for text in [
        "2027-01-10T00:00:00Z",
        "2027-01-09T24:00:00.0Z",
        "2027-01-10T01:00:00+01:00",
        "2027-01-09T19:00:00.000000999999-05:00",
    ] {
        assert_eq!(parse_time(text), Some(1_799_539_200_000_000), "{text}");
    }
    for text in ["2027-01-10T00:00:00", "2027-01-10Z", "2027-01-09T24:00:01Z", "now"] {
        assert_eq!(parse_time(text), None, "{text}");
    }
}
