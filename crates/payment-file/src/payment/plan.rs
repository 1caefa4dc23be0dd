//! Reads what the ledger knows about a list, and pays the remaining rows.

use std::fmt;
use std::pin::pin;

use anyhow::anyhow;
use serde::Serialize;
use wulan_client::ClientError;
use wulan_types::{ListDeclaration, PaymentStatus, StatusSubject};

use super::conflicts::{resolve_conflicts, take_conflicts};
use super::declaration::{declare_list, prepare_declaration};
use super::payer::{Payer, Progress, StopReason};
use super::{Ledger, RowResult, RowStatus};
use crate::RunError;
use crate::list::{PaymentList, Row, Source};

/// What a run would do with a row.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Pay,
    Skip,
    Reject,
}

impl From<RowStatus> for Action {
    fn from(status: RowStatus) -> Self {
        match status {
            RowStatus::NotSent => Self::Pay,
            RowStatus::Rejected => Self::Reject,
            RowStatus::Settled | RowStatus::Refused | RowStatus::Unknown => Self::Skip,
        }
    }
}

impl fmt::Display for Action {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// How a run ended.
pub struct Report {
    pub list: PaymentList,
    /// One for each row.
    pub results: Vec<RowResult>,
    pub stop_reason: Option<StopReason>,
}

/// A list with what is known about each row. Creating it sends no request.
pub struct Plan {
    pub list: PaymentList,
    /// One for each row. A row is sent if its result [`RowResult::needs_request`].
    pub results: Vec<RowResult>,
    /// It is sent even without rows to send, since an edited copy would have some.
    declaration: Option<ListDeclaration>,
}

/// Reads what the present records say of `rows`, even if they expire before the rows' dates do.
pub async fn preview_statuses(
    ledger: &impl Ledger,
    rows: &[&Row],
) -> Result<Vec<PaymentStatus>, ClientError> {
    let create_undated_subject = |index: usize| {
        let mut subject = rows[index].create_subject();
        if let StatusSubject::Payment { transfer, .. } = &mut subject {
            transfer.terms.date = None;
        }
        subject
    };
    ledger.read_statuses((0..rows.len()).map(create_undated_subject), 0).await
}

impl Plan {
    /// Fails if `list` is an edited copy of a declared list, or is dated in the ledger's future.
    pub async fn read_statuses(
        ledger: &impl Ledger,
        mut list: PaymentList,
    ) -> Result<Self, RunError> {
        if !list.currency.is_empty() {
            list.currency.check_currency(ledger.read_currency().await?)?;
        }
        let declaration = prepare_declaration(ledger, &mut list).await?;
        let statuses = ledger.read_statuses(list.rows.iter().map(Row::create_subject), 0).await?;
        if let Some(index) = statuses.iter().position(|&status| status == PaymentStatus::Postdated)
        {
            Err(anyhow!(
                "line {}: its date is in the ledger's future, and the ledger holds no payment for later; run it on that date in the ledger's time zone",
                list.rows[index].line
            ))?;
        }
        let mut results = Vec::from_iter(statuses.into_iter().map(RowResult::from_status));
        let conflict_indexes = take_conflicts(&list, &mut results, 0..list.rows.len());
        resolve_conflicts(ledger, &list, &mut results, &conflict_indexes, 0).await?;
        Ok(Self { list, results, declaration })
    }

    /// Returns the results of a dry run, in which the rows that a real run would pay are `NotSent`.
    pub async fn preview_results(&self, ledger: &impl Ledger) -> Result<Vec<RowResult>, RunError> {
        let (list, mut results) = (&self.list, self.results.clone());
        let renewal = RowResult::from_status(PaymentStatus::NeedsRenewal);
        let indexes = Vec::from_iter((0..results.len()).filter(|&index| results[index] == renewal));
        let rows = Vec::from_iter(indexes.iter().map(|&index| &list.rows[index]));
        for (&index, status) in indexes.iter().zip(preview_statuses(ledger, &rows).await?) {
            results[index] = RowResult::from_status(status);
        }
        let conflict_indexes = take_conflicts(list, &mut results, indexes);
        resolve_conflicts(ledger, list, &mut results, &conflict_indexes, 0).await?;
        Ok(results)
    }

    pub fn has_rows_to_send(&self) -> bool {
        self.results.iter().any(RowResult::needs_request)
    }

    /// Pays the rows without a verdict until `interrupt` completes. After an error no row was sent.
    pub async fn pay_rows(
        self,
        ledger: &impl Ledger,
        interrupt: impl Future<Output = ()> + Send,
        report_progress: &(impl Fn(Progress) + Sync),
    ) -> Result<Report, RunError> {
        let (Self { list, mut results, declaration }, mut interrupt) = (self, pin!(interrupt));
        if let Source::Csv(identity) = &list.source
            && let Some(declaration) = declaration
        {
            let outcome = tokio::select! {
                biased;
                () = &mut interrupt => None,
                outcome = declare_list(ledger, identity, declaration) => Some(outcome),
            };
            if outcome.transpose()?.is_none() {
                return Ok(Report { list, results, stop_reason: Some(StopReason::Interrupted) });
            }
        }
        let payer = Payer::new(ledger, &list, &mut results, Box::pin(interrupt), report_progress);
        let stop_reason = payer.pay_rows().await;
        Ok(Report { list, results, stop_reason })
    }
}
