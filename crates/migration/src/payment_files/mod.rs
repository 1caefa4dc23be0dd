//! Finishes a payment file that an earlier release began.
//!
//! Those releases kept part of a file's state in its results and its journal. This applies that state
//! to a plan and imports it into the ledger, so that a copy without those files is safe too.

mod journal;
mod paths;
mod remittances;
mod results;
#[cfg(test)]
mod tests;
mod unrecorded;
mod verdicts;

use std::path::Path;

use anyhow::{Context, anyhow};
use wulan_client::{Client, ClientError, Settlement};
use wulan_payment_file::{ClusterLedger, Plan, RunError};
use wulan_types::{
    ListDeclaration, Operation, Outcome, PaymentStatus, Rejection, StatusSubject, VerdictImport,
};

use self::journal::Journal;
use self::paths::OldPaths;
use self::results::OldResults;
use self::unrecorded::check_unrecorded_verdicts;
use self::verdicts::Verdicts;

#[derive(Debug, Clone, Copy, Default)]
pub struct OldRunOptions {
    /// Whether the user states that the old files beside a CSV belong to this list. Next month's
    /// list can have the same path and rows.
    pub is_confirmed: bool,
    /// Sends no request and moves no file.
    pub is_dry_run: bool,
}

async fn import_verdicts(client: &Client, imports: Vec<VerdictImport>) -> Result<(), RunError> {
    let mut signing_result = Ok(());
    let requests = imports.into_iter().map_while(|import| {
        let request = client.sign_request(Operation::ImportVerdict(import.into()), &[]);
        request.map_err(|error| signing_result = Err(error)).ok()
    });
    for settlement in client.settle_requests(requests).await {
        let reason = match settlement {
            Settlement::Saved(receipt) => match receipt.proof.entry.outcome {
                Outcome::Rejected(reason) => reason,
                _ => continue,
            },
            // The ledger refuses the payment too.
            Settlement::Inconclusive(Rejection::PaymentExpired) => continue,
            Settlement::Inconclusive(reason) => reason,
            Settlement::Refused(reason) => Err(ClientError::Refused(reason))?,
            Settlement::NeverExecuted | Settlement::Unknown => Err(ClientError::Timeout)?,
        };
        Err(anyhow!("the ledger did not import a result of the earlier release: {reason}"))?;
    }
    Ok(signing_result?)
}

/// Fails unless the old files beside a CSV may be bound to `declaration`. No other date finds them
/// afterwards, and the ledger imports nothing for an expired one.
async fn check_binding(
    ledger: &ClusterLedger,
    declaration: &ListDeclaration,
    options: OldRunOptions,
) -> Result<(), RunError> {
    if !options.is_confirmed {
        Err(anyhow!(
            "a release before 0.5.0 has paid a file at this path. To finish that same file, pass --continue-old-run, with its --batch-id, if any, as the list id. Give a new list another file name"
        ))?;
    }
    let subjects = [StatusSubject::List(declaration.clone())].into_iter();
    if ledger.client.read_payment_statuses(subjects, 0).await? == [PaymentStatus::Expired] {
        Err(anyhow!(
            "its date {} has expired; to finish a file of an earlier release, use today's date",
            declaration.date
        ))?;
    }
    Ok(())
}

/// Gives the rows of `plan`, whose list was read from `path`, the results that earlier releases got.
/// The caller holds the lock of `path`, except in a dry run.
pub async fn continue_old_run(
    ledger: &ClusterLedger,
    path: &Path,
    plan: &mut Plan,
    options: OldRunOptions,
) -> Result<(), RunError> {
    let paths = OldPaths::new(path, &plan.list)?;
    let is_message = plan.list.get_declaration().is_none();
    let mut results = OldResults::default();
    let has_unbound_results = results.read_file(&paths.results, is_message)?;
    let has_bound_results = results.read_file(&paths.bound_results, is_message)?;
    let open_journal = |path: &Path| {
        Journal::open_file(path, *ledger.cluster.get_id())
            .with_context(|| format!("cannot use {}", path.display()))
    };
    let unbound_journal = open_journal(&paths.journal)?;
    let has_unbound_journal = unbound_journal.is_some();
    let mut journal = unbound_journal.or(open_journal(&paths.bound_journal)?);
    if let Some(declaration) = plan.list.get_declaration()
        && (has_unbound_results || has_unbound_journal)
    {
        let declaration =
            ledger.client.encrypt_declaration(plan.list.get_bank(), declaration.clone()).await?;
        check_binding(ledger, &declaration, options).await?;
    } else if options.is_confirmed && !has_bound_results && journal.is_none() {
        Err(anyhow!(
            "--continue-old-run found neither results nor a journal of an earlier release for this list. Put them beside it, or restore the list id and the date with which it was continued. docs/upgrades.md covers a file that has none"
        ))?;
    }
    if results.needs_journal && journal.is_none() {
        Err(anyhow!(
            "its results are those of release 0.1.0, and {} is missing",
            paths.journal.display()
        ))?;
    }
    let mut verdicts = Verdicts::new(ledger, plan);
    verdicts.compare_old_remittances().await?;
    if let Some(journal) = &mut journal {
        journal.resolve_attempts(&ledger.client).await?;
        verdicts.apply_journal(journal, &results);
    }
    verdicts.apply_results(&results).await?;
    if has_unbound_results && is_message {
        verdicts.add_other_rejections(&results);
    }
    let imports = verdicts.finish_verdicts()?;
    if !options.is_dry_run {
        import_verdicts(&ledger.client, imports).await?;
        if let Some(journal) = journal.filter(|_| has_unbound_journal) {
            journal.move_records(&paths.bound_journal).context("cannot move its journal")?;
        }
        if has_unbound_results && !paths.bound_results.exists() {
            std::fs::rename(&paths.results, &paths.bound_results)
                .context("cannot move its results")?;
        }
    }
    check_unrecorded_verdicts(plan, &results)
}
