//! pacs.002, with the status of each transaction of a message, and admi.002 for an unreadable one.

use std::io::{BufWriter, Read, Write};

use anyhow::{Result, bail};
use jiff::Timestamp;
use wulan_types::{Digest, Entry, EntryPosition, Rejection};

use super::fault::{self, Fault};
use super::references::{TransactionIds, is_uetr};
use super::xml_writer::{MessageWriter, append_escaped, format_id_prefix};
use super::{NAMESPACE_PREFIX, PAYMENT_COLUMN_COUNT};
use crate::list::Source;
use crate::{Code, Report, RowResult, RowStatus};

const BUFFER_BYTES: usize = 16 * 1024;
/// A report's `MsgId` is within this many first bytes.
const HEADER_BYTES: u64 = 512;
/// The elements of [`TransactionIds`].
const ID_PATHS: [&str; 4] = ["OrgnlInstrId", "OrgnlEndToEndId", "OrgnlTxId", "OrgnlUETR"];
/// The lengths of `AddtlInf` and of `RsnDesc`.
const MAX_INFORMATION_CHARACTERS: usize = 105;
const MAX_DESCRIPTION_CHARACTERS: usize = 350;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StatusCode {
    Settled,
    /// A recall or its answer has reached the other bank's feed.
    Delivered,
    Rejected,
    Pending,
}

impl StatusCode {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Settled => "ACSC",
            Self::Delivered => "ACTC",
            Self::Rejected => "RJCT",
            Self::Pending => "PDNG",
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TransactionStatus {
    pub code: StatusCode,
    pub reason: Option<Fault>,
    pub position: Option<EntryPosition>,
}

/// Returns the external status reason code. `NARR` refers to the additional information.
fn get_reason_code(code: Code) -> &'static str {
    let Code::Rejection(rejection) = code else { return "NARR" };
    match rejection {
        Rejection::UnknownAccount => "AC01",
        Rejection::AccountFrozen => "AC06",
        Rejection::NotAuthorized | Rejection::BankSuspended => "AG01",
        Rejection::AmountLimitExceeded => "AM02",
        Rejection::InsufficientFunds | Rejection::DebitCapExceeded => "AM04",
        Rejection::ReferenceConflict => fault::DUPLICATE,
        Rejection::ReturnExceedsOriginal => "AM09",
        Rejection::InvalidAmount => fault::INVALID_AMOUNT,
        Rejection::PaymentExpired | Rejection::PaymentPostdated => fault::INVALID_DATE,
        Rejection::TimedOut => "AB05",
        Rejection::Cancelled => "AG01",
        // A gateway records a transaction without a payee in this way.
        Rejection::SameAccount => fault::UNKNOWN_AGENT,
        Rejection::DeadlinePassed | Rejection::ReturnWindowEnded => "TM01",
        _ => "NARR",
    }
}

impl TransactionStatus {
    pub fn from_fault(code: StatusCode, fault: Fault) -> Self {
        Self { code, reason: Some(fault), position: None }
    }

    pub fn from_entry(entry: &Entry, position: EntryPosition) -> Self {
        Self::from_result(&RowResult::from_entry(entry, position))
    }

    pub fn from_result(result: &RowResult) -> Self {
        let code = match result.status {
            RowStatus::Settled => StatusCode::Settled,
            RowStatus::Rejected => StatusCode::Rejected,
            _ => StatusCode::Pending,
        };
        let reason = result.code.map(|code| {
            Fault::new(
                result.decline_reason.as_ref().map_or(get_reason_code(code), |own| own.as_str()),
                code,
            )
        });
        Self { code, reason, position: result.position }
    }
}

/// Returns "" if no status is valid: `PDNG` permits no rejected transaction, and `PART` would look final.
fn get_group_status(mut codes: impl Iterator<Item = StatusCode> + Clone) -> &'static str {
    let has_code = |code| codes.clone().any(|own| own == code);
    match (has_code(StatusCode::Pending), has_code(StatusCode::Rejected)) {
        (true, true) => "",
        (true, false) => StatusCode::Pending.as_str(),
        (false, _) => {
            let first = codes.next().unwrap_or(StatusCode::Rejected);
            if codes.all(|code| code == first) { first.as_str() } else { "PART" }
        }
    }
}

/// Returns whether the pacs.002 `report` answers the message with `digest`.
pub fn is_report_on(report: impl Read, digest: Digest) -> bool {
    let (mut header, prefix) = (Vec::new(), format_id_prefix(digest));
    report.take(HEADER_BYTES).read_to_end(&mut header).is_ok()
        && String::from_utf8_lossy(&header).contains(&format!("<MsgId>{prefix}"))
}

/// What a status report says of a message as a whole.
pub struct ReportedMessage<'a> {
    pub id: &'a str,
    pub definition: &'a str,
    pub digest: Digest,
    pub fault: Option<&'a Fault>,
}

fn write_reason(writer: &mut MessageWriter<impl Write>, reason: Option<&Fault>) -> Result<()> {
    let Some(Fault { code, message, .. }) = reason else { return Ok(()) };
    writer.open_path("StsRsnInf")?;
    writer.write_text("Rsn/Cd", code)?;
    let characters = Vec::from_iter(message.chars().take(MAX_DESCRIPTION_CHARACTERS));
    for part in characters.chunks(MAX_INFORMATION_CHARACTERS) {
        writer.write_text("AddtlInf", &String::from_iter(part))?;
    }
    writer.close_path()
}

impl ReportedMessage<'_> {
    /// Writes a pacs.002 of `count` transactions.
    pub fn write_report<'a>(
        &self,
        output: impl Write,
        count: usize,
        get_ids: impl Fn(usize) -> TransactionIds<&'a str>,
        get_status: impl Fn(usize) -> TransactionStatus,
    ) -> Result<()> {
        let mut writer =
            MessageWriter::new(output, "pacs.002.001.10", "FIToFIPmtStsRpt", self.digest)?;
        writer.open_path("OrgnlGrpInfAndSts")?;
        writer.write_text("OrgnlMsgId", self.id)?;
        writer.write_text("OrgnlMsgNmId", self.definition)?;
        if self.fault.is_none() {
            writer.write_text("OrgnlNbOfTxs", &count.to_string())?;
        }
        writer.write_text(
            "GrpSts",
            get_group_status((0..count).map(|index| get_status(index).code)),
        )?;
        write_reason(&mut writer, self.fault)?;
        writer.close_line()?;
        for index in 0..count {
            writer.open_path("TxInfAndSts")?;
            for (path, id) in ID_PATHS.into_iter().zip(get_ids(index)) {
                writer.write_text(path, id)?;
            }
            let TransactionStatus { code, reason, position } = get_status(index);
            writer.write_text("TxSts", code.as_str())?;
            write_reason(&mut writer, reason.as_ref())?;
            writer.write_text(
                "ClrSysRef",
                &position.map(|own| own.to_string()).unwrap_or_default(),
            )?;
            writer.close_line()?;
        }
        writer.finish_message()
    }
}

/// Writes the pacs.002 that answers the message of a run.
pub fn write_status_report(
    output: impl Write,
    Report { list, results, .. }: &Report,
) -> Result<()> {
    let Source::Message(message) = &list.source else { bail!("a CSV has no status report") };
    let get_ids = |index: usize| {
        let (mut cells, row) =
            (list.list_cells(index).skip(PAYMENT_COLUMN_COUNT), &list.rows[index]);
        let mut ids = [(); 4].map(|()| cells.next().unwrap_or_default());
        if row.credit_return.is_none() {
            ids[3] = row.reference.as_str();
        }
        ids[3] = if is_uetr(ids[3]) { ids[3] } else { "" };
        ids
    };
    let (id, definition) = (&message.id, &message.definition);
    ReportedMessage { id, definition, digest: message.digest, fault: None }.write_report(
        BufWriter::with_capacity(BUFFER_BYTES, output),
        results.len(),
        get_ids,
        |index| TransactionStatus::from_result(&results[index]),
    )
}

/// Returns the admi.002 for a message of which no transaction was read. `code` is proprietary.
pub fn format_message_reject(code: &str, description: &str) -> String {
    let mut text = format!(
        "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<Document xmlns=\"{NAMESPACE_PREFIX}admi.002.001.01\"><admi.002.001.01>\
        <RltdRef><Ref>NONREF</Ref></RltdRef><Rsn><RjctgPtyRsn>{code}</RjctgPtyRsn><RjctnDtTm>{:.3}</RjctnDtTm><RsnDesc>",
        Timestamp::now()
    );
    append_escaped(
        &mut text,
        &String::from_iter(description.chars().take(MAX_DESCRIPTION_CHARACTERS)),
    );
    text + "</RsnDesc></Rsn></admi.002.001.01></Document>\n"
}

#[test]
fn group_status_is_not_pending_beside_a_rejection() {
    use StatusCode::{Pending, Rejected, Settled};
    for (codes, expected) in [
        (&[Rejected, Pending][..], ""),
        (&[Pending, Settled, Rejected], ""),
        (&[Settled, Pending], "PDNG"),
        (&[Settled, Rejected], "PART"),
        (&[Settled, Settled], "ACSC"),
        (&[], "RJCT"),
    ] {
        assert_eq!(get_group_status(codes.iter().copied()), expected, "{codes:?}");
    }
}
