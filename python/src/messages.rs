//! Pays ISO 20022 messages.

use std::fs::File;
use std::future::pending;
use std::path::{Path, PathBuf};

use anyhow::Context;
use wulan_migration::{OldRunOptions, continue_old_run};
use wulan_payment_file::iso20022::{AccountMap, read_message};
use wulan_payment_file::{ClusterLedger, OutputFiles, RunError, archive_stale_outputs};

/// The fields of `wulan.TransactionResult`.
type RawTransaction = (String, String, Option<String>, Option<(u64, u32)>, bool);
/// The fields of `wulan.MessageReport`.
pub type RawReport = (Vec<RawTransaction>, Option<PathBuf>, Option<PathBuf>, Option<String>);

pub async fn pay_message(
    ledger: ClusterLedger,
    path: &Path,
    account_map_path: Option<&Path>,
) -> Result<RawReport, RunError> {
    archive_stale_outputs(path)?;
    let file = File::open(path).context("cannot open it")?;
    let account_map = account_map_path.map(AccountMap::read_file).transpose()?.unwrap_or_default();
    let list = read_message(&ledger, file, &account_map).await?;
    let (files, list) =
        OutputFiles::lock_message(&ledger, path, list, &account_map, &|_| {}).await?;
    let mut plan = files.read_plan(&ledger, list, &[]).await?;
    continue_old_run(&ledger, path, &mut plan, OldRunOptions::default()).await?;
    files.archive_outdated_files(&plan)?;
    let report = plan.pay_rows(&ledger, pending(), &|_| {}).await?;
    let files = files.write_files(&report);
    let transactions = report.list.get_rows().iter().zip(&report.results).map(|(row, result)| {
        (
            row.reference.to_string(),
            result.status.to_string(),
            result.code.map(|code| code.to_string()),
            result.position.map(|position| (position.height, position.index)),
            result.is_from_earlier_run,
        )
    });
    let error = (files.error.map(|error| format!("{error:#}")))
        .or(report.stop_reason.map(|reason| reason.to_string()));
    Ok((transactions.collect(), files.results, files.status_report, error))
}
