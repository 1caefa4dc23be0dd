//! The text of one event: what the ledger has verified in attributes, around the other bank's message.

use std::fmt::{Display, Write};

use wulan_payment_file::iso20022::{Document, TransactionStatus, append_escaped};
use wulan_types::{
    AccountId, Alert, AlertRule, BankId, Day, Entry, EntryPosition, Height, Movement, Outcome,
    RecallKind, Remittance, RowKind, StatementRow,
};

use super::Cursor;
use super::substitute::append_substitute;
use super::time::convert_time;
use crate::terminal::Settings;

const START: &str = "<Event xmlns=\"urn:wulan:event:1\"";
/// A shorter event has at most 25,000 references.
const MAX_UNCHANGED_BYTES: usize = 100_000;

pub(super) struct Event {
    pub position: EntryPosition,
    pub is_close: bool,
    /// Its lines after the id.
    pub text: String,
}

pub(super) fn format_checkpoint(cursor: Cursor) -> String {
    format!("id: {cursor}\nevent: checkpoint\ndata: {START} type=\"checkpoint\"/>\n\n")
}

/// Returns the close of a `day` that ended with the block at `height`, which has no row for it.
pub(super) fn create_old_close(day: Day, height: Height) -> Event {
    let position = EntryPosition { height, index: u32::MAX };
    let text = format!(
        "event: close\ndata: {START} type=\"close\" position=\"{position}\" day=\"{day}\"></Event>\n\n"
    );
    Event { position, is_close: true, text }
}

/// Java's parser counts each named reference against a limit of 100,000 for a document, but no numeric one.
fn limit_named_references(text: String) -> String {
    if text.len() < MAX_UNCHANGED_BYTES {
        return text;
    }
    let references =
        [("&lt;", "&#60;"), ("&gt;", "&#62;"), ("&quot;", "&#34;"), ("&amp;", "&#38;")];
    references.into_iter().fold(text, |text, (name, number)| text.replace(name, number))
}

/// Returns `None` for a row that the hub of `bank` has caused itself.
fn get_event_type(entry: &Entry, bank: BankId) -> Option<&'static str> {
    let operation = &entry.operation;
    let is_incoming = operation.get_endpoints().is_none_or(|(_, to, _)| to.bank == bank);
    Some(match entry.classify_row().filter(|_| is_incoming)? {
        RowKind::Posting if operation.get_return().is_some() => "return",
        RowKind::Posting if operation.get_transfer().is_some() => "payment",
        RowKind::Posting => "funding",
        RowKind::Reservation => "reservation",
        RowKind::Release => "release",
        RowKind::Recall if operation.get_recall()?.kind == RecallKind::Request => "recall",
        RowKind::Recall => "recall-answer",
        RowKind::DayClose => "close",
        RowKind::Alert => "alert",
    })
}

pub(super) struct EventWriter<'a> {
    pub text: String,
    pub bank: BankId,
    pub settings: &'a Settings,
    /// Whether the remittance names a reading key of this gateway, and does not decrypt.
    pub has_invalid_envelope: bool,
}

impl EventWriter<'_> {
    /// `value` has no character that XML escapes.
    fn append_value(&mut self, name: &str, value: impl Display) {
        _ = write!(self.text, " {name}=\"{value}\"");
    }

    fn append_text(&mut self, name: &str, text: Option<&str>) {
        let Some(text) = text else { return };
        self.text.extend([" ", name, "=\""]);
        append_escaped(&mut self.text, text);
        self.text.push('"');
    }

    fn append_amount(&mut self, name: &str, amount: u64) {
        self.append_value(name, self.settings.rules.currency.format_amount(amount));
    }

    pub fn create_event(
        mut self,
        row: &StatementRow,
        remittance: Option<&Remittance>,
    ) -> Option<Event> {
        let StatementRow { position, ledger_time, entry } = row;
        let event_type = get_event_type(entry, self.bank)?;
        _ = write!(self.text, "event: {event_type}\ndata: {START}");
        self.append_value("type", event_type);
        self.append_value("position", position);
        self.append_value("time", format_args!("{:.6}", convert_time(*ledger_time)));
        if let Some((from, to, amount)) = entry.operation.get_endpoints() {
            self.append_payment(row, (from, to, amount));
            self.append_document(row, from.bank, remittance);
        } else {
            self.append_notice(entry);
            self.text.push('>');
        }
        self.text.push_str("</Event>\n\n");
        let is_close = entry.get_closed_day().is_some();
        Some(Event { position: *position, is_close, text: limit_named_references(self.text) })
    }

    fn append_payment(
        &mut self,
        StatementRow { position, entry, .. }: &StatementRow,
        (from, to, amount): (AccountId, AccountId, u64),
    ) {
        let operation = &entry.operation;
        self.append_value("from", from);
        self.append_text(
            "from-agent",
            self.settings.agents.get(&from).map(ToString::to_string).as_deref(),
        );
        self.append_value("to", to);
        if operation.get_recall().is_some() {
            return;
        }
        self.append_amount("amount", amount);
        self.append_value("currency", self.settings.rules.currency.get_code());
        self.append_text("reference", operation.get_reference().map(|own| own.as_str()));
        if let Outcome::Reserved { deadline } = entry.outcome {
            self.append_value("deadline", format_args!("{:.6}", convert_time(deadline)));
        } else if let Some(resolution) = operation.get_resolution() {
            self.append_value("reservation", resolution.reservation);
            let reason = TransactionStatus::from_entry(entry, *position).reason;
            self.append_text("reason", reason.as_ref().map(|own| &*own.code));
        } else if let Some(credit_return) = operation.get_return() {
            let reference = credit_return.original.entry.operation.get_reference();
            self.append_value("original", credit_return.get_original_position());
            self.append_text("original-reference", reference.map(|own| own.as_str()));
            self.append_value("reason", credit_return.reason);
        }
    }

    /// Ends the start tag. The sender may have written any bytes, or a message of another payment.
    fn append_document(
        &mut self,
        row: &StatementRow,
        sender: BankId,
        remittance: Option<&Remittance>,
    ) {
        let has_own_sender = |document: &Document| {
            !document.has_other_payer(sender, &self.settings.account_map)
                || (self.settings.find_former_map(row.ledger_time))
                    .is_some_and(|map| !document.has_other_payer(sender, &map))
        };
        let document = (remittance.and_then(Remittance::get_text))
            .and_then(|text| Document::parse_remittance(text).ok())
            .filter(|own| own.is_message_of(&row.entry.operation, self.settings.rules.currency))
            .filter(has_own_sender);
        let readable = remittance.filter(|own| !own.is_encrypted());
        let content = match (&document, readable) {
            (Some(_), _) => "message",
            (None, Some(_)) => "substitute",
            (None, None) => "unreadable",
        };
        self.append_value("content", content);
        self.append_text("invalid-envelope", self.has_invalid_envelope.then_some("true"));
        self.text.push('>');
        match document {
            Some(document) => self.text.push_str(&document.xml),
            None => append_substitute(&mut self.text, row, readable, self.settings),
        }
    }

    fn append_notice(&mut self, entry: &Entry) {
        if let Some(Movement { from, to, amount }) = entry.get_movement() {
            from.into_iter().for_each(|account| self.append_value("from", account));
            to.into_iter().for_each(|account| self.append_value("to", account));
            self.append_amount("amount", amount);
            self.append_value("currency", self.settings.rules.currency.get_code());
            self.append_text("reference", entry.operation.get_reference().map(|own| own.as_str()));
        } else if let Some(&Alert { rule, is_raised, value, .. }) = entry.get_alert() {
            self.append_value(
                "rule",
                match rule {
                    AlertRule::Floor { .. } => "floor",
                    AlertRule::Ceiling { .. } => "ceiling",
                    AlertRule::CapUsage { .. } => "cap-usage",
                },
            );
            match rule {
                AlertRule::Floor { account, amount } | AlertRule::Ceiling { account, amount } => {
                    self.append_value("account", account);
                    self.append_amount("threshold", amount);
                }
                AlertRule::CapUsage { percent } => self.append_value("percent", percent),
            }
            self.append_value("raised", is_raised);
            self.append_amount("value", value);
        } else if let Some(day) = entry.get_closed_day() {
            self.append_value("day", day);
            entry.get_closed_date().into_iter().for_each(|date| self.append_value("date", date));
        }
    }
}
