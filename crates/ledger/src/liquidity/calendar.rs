//! Closes and dates business days by the approved calendar.

use std::sync::Arc;

use wulan_types::{
    BusinessCalendar, Date, Entry, Height, LedgerEvent, Micros, Rejection, TimeZone,
};

use super::records::CalendarState;
use crate::limits::require_condition;
use crate::state::{State, Undo};

impl State {
    /// Returns the first business day from `start` on that follows the last closed one, and that
    /// closes after `min_time`.
    fn find_business_day(&self, start: Date, min_time: Micros) -> Option<(Date, Micros)> {
        let CalendarState { calendar, last_closed_date, .. } = &self.totals.calendar;
        let (calendar, policy) = (calendar.as_ref()?, &self.totals.reference_policy);
        let start = start.max(last_closed_date.map_or(Date::MIN, |date| date.add_days(1)));
        std::iter::successors(Some(start), |date| Some(date.add_days(1)))
            .take_while(|&date| date < Date::MAX)
            .filter(|&date| calendar.is_business_day(date))
            .map(|date| (date, calendar.get_close_time(date, policy.get_time_zone(date))))
            .find(|&(_, closes_at)| closes_at > min_time)
    }

    pub fn set_calendar(&mut self, calendar: Option<&BusinessCalendar>) -> Result<(), Rejection> {
        let is_valid = calendar.is_none_or(|own| own.validate_ranges().is_ok());
        require_condition(is_valid, Rejection::InvalidArgument)?;
        self.totals.calendar.calendar = calendar.cloned().map(Arc::new);
        self.schedule_close();
        Ok(())
    }

    /// Applies a new calendar or time zone. The open day keeps its close if that is due, or if the new
    /// one has passed, so that its date is not skipped.
    pub fn schedule_close(&mut self) {
        let now = self.totals.ledger_time;
        let is_new_close_past = self.totals.calendar.open_day.is_some_and(|(date, _)| {
            self.find_business_day(date, 0).is_some_and(|new| new.0 == date && new.1 <= now)
        });
        if self.find_due_date().is_none() && !is_new_close_past {
            // No time zone is two days behind UTC.
            let start = TimeZone::default().get_date(now).add_days(-2);
            self.totals.calendar.open_day = self.find_business_day(start, now);
        }
    }

    fn find_due_date(&self) -> Option<Date> {
        let (date, closes_at) = self.totals.calendar.open_day?;
        (closes_at <= self.totals.ledger_time).then_some(date)
    }

    pub fn close_day(&mut self, height: Height) {
        let day = self.closed_days.get_row_count() + 1;
        self.undo_log.push(Undo::ClosedDay(self.closed_days.set_value(day, height)));
    }

    /// Returns the entry that ends the open day with block `height`, if its time has come. After an
    /// outage each block closes one day, so that no date is left out.
    pub fn close_due_day(&mut self, height: Height) -> Option<Entry> {
        let date = self.find_due_date()?;
        self.close_day(height);
        self.totals.calendar.last_closed_date = Some(date);
        self.totals.calendar.open_day = self.find_business_day(date, 0);
        let day = self.closed_days.get_row_count();
        Some(Entry::from_event(self.totals.ledger_time, LedgerEvent::DayClose { day, date }))
    }
}
