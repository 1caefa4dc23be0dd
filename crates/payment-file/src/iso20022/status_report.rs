//! pacs.002: the status of each transaction of a message.

use std::io::{BufWriter, Read, Write};

use anyhow::{Result, bail};
use wulan_types::{Digest, Rejection};

use super::PAYMENT_COLUMN_COUNT;
use super::xml_writer::{MessageWriter, format_id_prefix};
use crate::list::Source;
use crate::{Code, Report, RowResult, RowStatus};

const BUFFER_BYTES: usize = 16 * 1024;
/// A report's `MsgId` is within this many first bytes.
const HEADER_BYTES: u64 = 512;
/// The elements of [`super::TransactionIds`].
const ID_PATHS: [&str; 4] = ["OrgnlInstrId", "OrgnlEndToEndId", "OrgnlTxId", "OrgnlUETR"];

/// Returns the external status reason code. `NARR` refers to the additional information.
fn get_reason_code(code: Code) -> &'static str {
    let Code::Rejection(rejection) = code else { return "NARR" };
    match rejection {
        Rejection::UnknownAccount => "AC01",
        Rejection::AccountFrozen => "AC06",
        Rejection::NotAuthorized | Rejection::BankSuspended => "AG01",
        Rejection::AmountLimitExceeded => "AM02",
        Rejection::InsufficientFunds | Rejection::DebitCapExceeded => "AM04",
        Rejection::ReferenceConflict => "AM05",
        Rejection::ReturnExceedsOriginal => "AM09",
        Rejection::InvalidAmount => "AM12",
        Rejection::DeadlinePassed => "TM01",
        _ => "NARR",
    }
}

fn get_status(result: &RowResult) -> &'static str {
    match result.status {
        RowStatus::Settled => "ACSC",
        RowStatus::Rejected => "RJCT",
        _ => "PDNG",
    }
}

fn get_group_status(results: &[RowResult]) -> &'static str {
    let has_status = |status| results.iter().any(|result| get_status(result) == status);
    match ["PDNG", "ACSC", "RJCT"].map(has_status) {
        [true, ..] => "PDNG",
        [_, _, false] => "ACSC",
        [_, false, _] => "RJCT",
        _ => "PART",
    }
}

/// Returns whether the pacs.002 `report` answers the message with `digest`.
pub fn is_report_on(report: impl Read, digest: Digest) -> bool {
    let (mut header, prefix) = (Vec::new(), format_id_prefix(digest));
    report.take(HEADER_BYTES).read_to_end(&mut header).is_ok()
        && String::from_utf8_lossy(&header).contains(&format!("<MsgId>{prefix}"))
}

/// Writes the pacs.002 that answers the message of a run.
pub fn write_status_report(
    output: impl Write,
    Report { list, results, .. }: &Report,
) -> Result<()> {
    let Source::Message(message) = &list.source else { bail!("a CSV has no status report") };
    let output = BufWriter::with_capacity(BUFFER_BYTES, output);
    let mut writer =
        MessageWriter::new(output, "pacs.002.001.10", "FIToFIPmtStsRpt", message.digest)?;
    writer.open_path("OrgnlGrpInfAndSts")?;
    writer.write_text("OrgnlMsgId", &message.id)?;
    writer.write_text("OrgnlMsgNmId", &message.definition)?;
    writer.write_text("OrgnlNbOfTxs", &results.len().to_string())?;
    writer.write_text("GrpSts", get_group_status(results))?;
    writer.close_line()?;
    for (index, (row, result)) in list.rows.iter().zip(results).enumerate() {
        writer.open_path("TxInfAndSts")?;
        for (path, id) in
            ID_PATHS.into_iter().zip(list.list_cells(index).skip(PAYMENT_COLUMN_COUNT))
        {
            writer.write_text(path, id)?;
        }
        if row.credit_return.is_none() {
            writer.write_text("OrgnlUETR", row.reference.as_str())?;
        }
        writer.write_text("TxSts", get_status(result))?;
        if let Some(code) = result.code {
            writer.open_path("StsRsnInf")?;
            writer.write_text("Rsn/Cd", get_reason_code(code))?;
            writer.write_text("AddtlInf", &code.to_string())?;
            writer.close_path()?;
        }
        writer.write_text(
            "ClrSysRef",
            &result.position.map(|position| position.to_string()).unwrap_or_default(),
        )?;
        writer.close_line()?;
    }
    writer.finish_message()
}
