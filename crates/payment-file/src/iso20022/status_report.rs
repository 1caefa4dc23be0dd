//! pacs.002: the status of each transaction of a message.

use std::fs::{self, File};
use std::io::{BufWriter, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use wulan_types::{Digest, Rejection};

use super::xml_reader::hash_file;
use super::xml_writer::{MessageWriter, format_id_prefix};
use super::{MessageIdentity, PAYMENT_COLUMNS};
use crate::plan::FilePaths;
use crate::run::find_archive_path;
use crate::{Code, PaymentList, RowResult, RowStatus};

const BUFFER_BYTES: usize = 256 * 1024;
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
        _ => "NARR",
    }
}

/// RJCT is final, so it needs a rejection that another delivery would get too.
fn get_status(result: &RowResult) -> &'static str {
    match result.status {
        RowStatus::Settled => "ACSC",
        _ if result.is_recorded_rejection() => "RJCT",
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

fn hash_input(paths: &FilePaths) -> Result<Digest> {
    hash_file(&mut File::open(&paths.input)?)
}

/// Moves the pacs.002 beside `path` to a numbered name unless it answers the message that is there
/// now. Call it before a run's first step, so that a refused message has no other's report.
pub fn archive_stale_report(path: &Path) -> Result<()> {
    let paths = FilePaths::new(path)?;
    archive_other_report(&paths, || hash_input(&paths)).map(drop)
}

/// Frees the report's path for a run of `message`, which may end without one.
pub fn remove_earlier_report(paths: &FilePaths, message: &MessageIdentity) -> Result<()> {
    archive_other_report(paths, || Ok(message.digest))?;
    match fs::remove_file(&paths.status_report) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => {
            result.with_context(|| format!("cannot replace {}", paths.status_report.display()))
        }
    }
}

/// Returns the final path of the report that a run has just written. If the next message has
/// arrived meanwhile, its run may have been refused before this report existed.
pub fn archive_report_of_replaced_input(paths: &FilePaths) -> Result<PathBuf> {
    let archive_path = match hash_input(paths) {
        Ok(digest) => archive_other_report(paths, || Ok(digest))?,
        Err(_) => None,
    };
    Ok(archive_path.unwrap_or_else(|| paths.status_report.clone()))
}

/// Moves the report unless it answers the message with the given digest, and returns its new path.
fn archive_other_report(
    FilePaths { status_report, .. }: &FilePaths,
    get_digest: impl FnOnce() -> Result<Digest>,
) -> Result<Option<PathBuf>> {
    let is_current = || -> Result<bool> {
        let mut header = Vec::new();
        File::open(status_report)?.take(HEADER_BYTES).read_to_end(&mut header)?;
        let prefix = format_id_prefix(get_digest()?);
        Ok(String::from_utf8_lossy(&header).contains(&format!("<MsgId>{prefix}")))
    };
    if !status_report.is_file() || is_current().unwrap_or(false) {
        return Ok(None);
    }
    let archive_path = find_archive_path(status_report)?;
    match fs::rename(status_report, &archive_path) {
        Ok(()) => Ok(Some(archive_path)),
        // Another run has moved it.
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => {
            Err(error).with_context(|| format!("cannot move {}", status_report.display()))
        }
    }
}

pub fn write_status_report(
    output: impl Write,
    message: &MessageIdentity,
    list: &PaymentList,
    results: &[RowResult],
) -> Result<()> {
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
            ID_PATHS.into_iter().zip(list.list_cells(index).skip(PAYMENT_COLUMNS.len()))
        {
            writer.write_text(path, id)?;
        }
        if row.credit_return.is_none() {
            writer.write_text("OrgnlUETR", row.reference.as_str())?;
        }
        let position = result.position.filter(|_| result.status == RowStatus::Settled);
        writer.write_text("TxSts", get_status(result))?;
        if let Some(code) = result.code {
            writer.open_path("StsRsnInf")?;
            writer.write_text("Rsn/Cd", get_reason_code(code))?;
            writer.write_text("AddtlInf", &code.to_string())?;
            writer.close_path()?;
        }
        writer.write_text(
            "ClrSysRef",
            &position.map(|position| position.to_string()).unwrap_or_default(),
        )?;
        writer.close_line()?;
    }
    writer.finish_message()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ListBuilder, ListOptions, Payment};

    #[test]
    fn a_transaction_without_a_final_result_is_pending() -> Result<()> {
        let options = ListOptions { bank_count: 2, ..ListOptions::default() };
        let cells = csv::StringRecord::new();
        let mut builder = ListBuilder::new(&options, &cells, &[], b',');
        let payment = Payment {
            from: "0-1".parse()?,
            to: "1-1".parse()?,
            amount: 1,
            remittance: String::new(),
        };
        builder.add_row(1, payment, Some("A".parse()?), &cells)?;
        let list = builder.build_list()?;
        let message = MessageIdentity {
            id: "M".into(),
            definition: "pacs.008.001.08".into(),
            ..MessageIdentity::default()
        };
        for status in [RowStatus::Refused, RowStatus::Unknown, RowStatus::NotSent] {
            let (mut output, result) = (Vec::new(), RowResult { status, ..RowResult::default() });
            write_status_report(&mut output, &message, &list, &[result])?;
            let text = String::from_utf8(output)?;
            assert!(text.contains("<GrpSts>PDNG<") && text.contains("<TxSts>PDNG<"), "{text}");
        }
        Ok(())
    }
}
