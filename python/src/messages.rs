//! Pays ISO 20022 messages.

use std::future::pending;
use std::path::{Path, PathBuf};

use wulan_payment_file::iso20022::{AccountMap, archive_stale_report, read_message};
use wulan_payment_file::{ClusterLedger, RerunOptions, Run, RunError};

/// The fields of `wulan.TransactionResult`.
type RawTransaction = (String, String, Option<String>, Option<(u64, u32)>, bool);
/// The fields of `wulan.MessageReport`.
pub type RawReport = (Vec<RawTransaction>, PathBuf, Option<PathBuf>, Option<String>);

pub async fn pay_message(
    ledger: ClusterLedger,
    path: &Path,
    account_map_path: &Path,
    options: RerunOptions,
) -> Result<RawReport, RunError> {
    archive_stale_report(path)?;
    let list = read_message(&ledger, path, &AccountMap::read_file(account_map_path)?).await?;
    let run = Run::prepare_payments(ledger, path, list, options, &|_| {}).await?;
    let report = run.pay_rows(pending(), &|_| {}).await;
    let transactions = report.list.get_rows().iter().zip(&report.results).map(|(row, result)| {
        (
            row.reference.to_string(),
            result.status.to_string(),
            result.code.map(|code| code.to_string()),
            result.position.map(|position| (position.height, position.index)),
            result.is_from_earlier_run,
        )
    });
    let error = (report.write_error.map(|error| format!("{error:#}")))
        .or(report.stop_reason.map(|reason| reason.to_string()));
    Ok((transactions.collect(), report.results_path, report.status_report_path, error))
}
