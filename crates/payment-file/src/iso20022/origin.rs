//! The date and the message of a payment. They tell it from others with its `TxId`, which a payer may
//! use again on a later day.

use std::ops::Range;

use anyhow::{Result, ensure};
use wulan_types::{
    Date, EntryPosition, MAX_DATE_LEAD, Micros, Operation, PaymentDate, Remittance, TimeZone,
};

use super::Document;
use super::references::{is_absent_id, normalize_id};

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
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum StatedOrigin {
    /// With the times of that day. A payment may have had several messages, so its date prevails.
    Date(Date, Range<Micros>),
    MessageId(Box<str>),
}

impl StatedOrigin {
    pub fn new(date: Option<Date>, message_id: &str, time_zone: &TimeZone) -> Option<Self> {
        if let Some(date) = date {
            return Some(Self::Date(
                date,
                time_zone.get_day_start(date)..time_zone.get_day_end(date),
            ));
        }
        // A substitute has its position as its id.
        let is_absent = is_absent_id(message_id) || message_id.parse::<EntryPosition>().is_ok();
        (!is_absent).then(|| Self::MessageId(normalize_id(message_id).into()))
    }

    pub fn check_origin(&self, origin: &Origin) -> Result<()> {
        match self {
            Self::Date(date, times) => {
                let has_date = origin.date.is_some_and(|own| match own {
                    PaymentDate::Day(day) => day == *date,
                    PaymentDate::AcceptedAt(time) => times.contains(&time),
                });
                ensure!(
                    has_date
                        || origin.settlement_date == Some(*date)
                        || origin.ledger_time.is_some_and(|time| times.contains(&time)),
                    "its date does not match {date}; correct that, or state the position"
                );
            }
            Self::MessageId(id) => ensure!(
                origin.message_id.as_ref().is_none_or(|own| own == id),
                "its MsgId does not match OrgnlMsgId; state its date or its position"
            ),
        }
        Ok(())
    }

    /// Returns whether a payment that precedes the block of `ledger_time` can match.
    pub fn may_precede(&self, ledger_time: Micros) -> bool {
        !matches!(self, Self::Date(_, times) if ledger_time + MAX_DATE_LEAD < times.start)
    }
}
