//! The date and the message of a payment. They tell it from others with its `TxId`, which a payer may
//! use again on a later day.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, ensure};
use wulan_types::{
    Date, EntryPosition, MAX_DATE_LEAD, Micros, Operation, PaymentDate, Remittance, TimeZone,
};

use super::Document;
use super::references::{is_absent_id, normalize_id};

/// The messages of which one has paid, by [`normalize_message_id`].
pub(super) type MessageIds = Arc<BTreeSet<String>>;

/// Returns an empty text if `id` names no message. A substitute has its position as its id.
pub(super) fn normalize_message_id(id: &str) -> String {
    let is_absent = is_absent_id(id) || id.parse::<EntryPosition>().is_ok();
    if is_absent { String::new() } else { normalize_id(id) }
}

/// What the ledger shows of one payment.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Origin {
    date: Option<PaymentDate>,
    ledger_time: Option<Micros>,
    /// The `IntrBkSttlmDt` of an instant payment may precede its date.
    settlement_date: Option<Date>,
    message_id: Option<Box<str>>,
}

impl Origin {
    pub fn new(
        operation: &Operation,
        ledger_time: Option<Micros>,
        remittance: Option<&Remittance>,
    ) -> Self {
        let text = remittance.and_then(Remittance::get_text);
        let document = text.and_then(|text| Document::parse_remittance(text).ok());
        Self {
            date: operation.get_terms().date,
            ledger_time,
            settlement_date: document.as_ref().and_then(Document::find_settlement_date),
            message_id: document.map(|own| normalize_id(own.get_message_id()).into()),
        }
    }
}

/// What a transaction states of its original's [`Origin`].
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct StatedOrigin {
    /// It then matches no payment, since ignoring the date could select another day's.
    has_invalid_date: bool,
    /// With the times of that day.
    date: Option<(Date, Range<Micros>)>,
    /// The times of the day of its acceptance.
    acceptance_times: Option<Range<Micros>>,
    message_ids: Option<MessageIds>,
}

impl StatedOrigin {
    pub fn new(
        date: Option<Date>,
        accepted_at: Option<Micros>,
        message_ids: &MessageIds,
        time_zone: &TimeZone,
    ) -> Option<Self> {
        let get_times = |date| time_zone.get_day_start(date)..time_zone.get_day_end(date);
        let acceptance_date = accepted_at.map(|time| time_zone.get_date(time));
        let is_absent = message_ids.is_empty() || message_ids.contains("");
        let origin = Self {
            has_invalid_date: false,
            date: date.or(acceptance_date).map(|date| (date, get_times(date))),
            acceptance_times: acceptance_date.map(get_times),
            message_ids: (!is_absent).then(|| message_ids.clone()),
        };
        (origin.has_date() || !is_absent).then_some(origin)
    }

    pub fn from_invalid_date() -> Self {
        Self { has_invalid_date: true, ..Self::default() }
    }

    pub fn has_date(&self) -> bool {
        self.date.is_some()
    }

    /// A payment may have had several messages, so its own date prevails over the id of one.
    pub fn check_origin(&self, origin: &Origin) -> Result<()> {
        ensure!(
            !self.has_invalid_date,
            "the stated date is not YYYY-MM-DD; correct that, or state the position"
        );
        if let Some((date, times)) = &self.date {
            let is_executed_at = |times: &Range<Micros>| {
                origin.ledger_time.is_some_and(|time| times.contains(&time))
            };
            let has_own_date = match (origin.date, &self.acceptance_times) {
                (Some(PaymentDate::AcceptedAt(time)), Some(times)) => {
                    ensure!(
                        times.contains(&time) || is_executed_at(times),
                        "its date does not match AccptncDtTm; correct that, or state the position"
                    );
                    true
                }
                (Some(PaymentDate::AcceptedAt(time)), None) => times.contains(&time),
                (own, _) => own == Some(PaymentDate::Day(*date)),
            };
            if has_own_date || is_executed_at(times) {
                return Ok(());
            }
            ensure!(
                origin.settlement_date == Some(*date),
                "its date does not match {date}; correct that, or state the position"
            );
        }
        ensure!(
            self.message_ids
                .as_ref()
                .zip(origin.message_id.as_ref())
                .is_none_or(|(own, other)| own.contains(&**other)),
            "its MsgId does not match OrgnlMsgId; state its date or its position"
        );
        Ok(())
    }

    /// Returns whether a payment that precedes the block of `ledger_time` can match.
    pub fn may_precede(&self, ledger_time: Micros) -> bool {
        let days = self.date.iter().map(|(_, times)| times).chain(&self.acceptance_times);
        let first_time = days.map(|times| times.start).min();
        !self.has_invalid_date && first_time.is_none_or(|own| own <= ledger_time + MAX_DATE_LEAD)
    }
}
