//! Reads what the ledger knows about a list, and pays the remaining rows.

use std::fmt;
use std::time::Duration;

use anyhow::anyhow;
use futures_util::FutureExt;
use serde::Serialize;
use tokio::time::sleep;
use wulan_client::ClientError;
use wulan_types::{
    BankId, Date, EntryPosition, Height, ListDeclaration, PaymentStatus, Rejection, StatusSubject,
};

use super::added_rows::has_own_record;
use super::conflicts::{create_incomparable_result, resolve_conflicts, take_conflicts};
use super::declaration::{DeclarationState, declare_list, prepare_declaration};
use super::equal_lists::{PaymentClaim, claim_payments, read_payment_claim};
use super::list_dates::{
    find_expired_date, find_reused_id, has_own_verdict, has_start_marker, read_id_records,
    record_refusal, record_start,
};
use super::new_transactions::check_new_transactions;
use super::old_lists::RowClaims;
use super::payer::{Payer, Progress, StopReason};
use super::single::read_lookup_height;
use super::spaced_ids::find_spaced_copies;
use super::unpaid_rows::list_unpaid_rows;
use super::{Ledger, OfferedRow, RowResult, RowStatus, find_recorded_result};
use crate::RunError;
use crate::list::{CsvIdentity, PaymentList, Row, Source};
use crate::output::fold_text;

/// How long an interrupt leaves for the references of the unpaid rows.
const OFFER_TIMEOUT: Duration = Duration::from_millis(500);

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
    /// The rejected rows of a CSV that may be tried again, or why they are not known.
    pub unpaid_rows: Result<Vec<OfferedRow>, StopReason>,
}

/// A list with what is known about each row. Creating it sends no request.
pub struct Plan {
    pub list: PaymentList,
    /// One for each row. A row is sent if its result [`RowResult::needs_request`].
    pub results: Vec<RowResult>,
    /// It is sent even without rows to send, since an edited copy would have some.
    declaration: Option<ListDeclaration>,
    pub(crate) declared_at: Option<EntryPosition>,
    pub(crate) payment_claim: PaymentClaim,
    /// That of an expired list with the id and the first row of this one.
    pub(crate) expired_date: Option<Date>,
    row_claims: Option<RowClaims>,
    /// The highest block with a rejection in `results`. Other replicas may lack it.
    rejection_height: Height,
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

/// Declares a new list. Of two lists with one id, the later one then sees the other's declaration.
async fn start_list(
    ledger: &impl Ledger,
    bank: BankId,
    identity: &CsvIdentity,
    declaration: ListDeclaration,
    payment_claim: PaymentClaim,
) -> Result<(), RunError> {
    if let PaymentClaim::Missing(claims) = payment_claim {
        claim_payments(ledger, identity, claims).await?;
    }
    record_start(ledger, bank, identity).await?;
    let position = declare_list(ledger, identity, declaration).await?;
    let records = read_id_records(ledger, bank, identity, Some(position)).await?;
    let Some(error) = find_reused_id(identity, &records) else { return Ok(()) };
    record_refusal(ledger, bank, identity).await?;
    Err(RunError::Other(error.into()))
}

/// Fails if the list may be a redated copy. Returns what it must claim before it sends a row.
async fn check_other_dates(
    ledger: &impl Ledger,
    (list, identity): (&PaymentList, &CsvIdentity),
    statuses: &[PaymentStatus],
    declared_at: Option<EntryPosition>,
    repeated_lists: &[String],
) -> Result<Option<RowClaims>, RunError> {
    let own_name = fold_text(&format!("{}@{}", identity.id.0, identity.declaration.date));
    if declared_at.is_some() && repeated_lists.iter().any(|name| fold_text(name) == own_name) {
        return Ok(None);
    }
    let records = read_id_records(ledger, list.get_bank(), identity, declared_at).await?;
    if let Some(error) = find_reused_id(identity, &records) {
        // Release 0.5.0 allowed an id with several dates, and a list that it began must be finished.
        let is_begun = match declared_at {
            Some(position) => {
                !has_start_marker(ledger, list.get_bank(), identity, position).await?
                    || has_own_verdict(ledger, list, identity, statuses, position).await?
            }
            None => false,
        };
        if !is_begun {
            return Err(RunError::Other(error.into()));
        }
    }
    let rows = list.rows.iter().zip(statuses).filter(|&(_, &own)| own == PaymentStatus::Unused);
    let unpaid_rows = Vec::from_iter(rows.map(|(row, _)| row));
    if records.is_empty() || unpaid_rows.is_empty() {
        return Ok(None);
    }
    let other_dates = records.iter().filter(|own| !own.is_refusal).map(|own| own.date).collect();
    RowClaims::check_rows(ledger, identity, &unpaid_rows, other_dates).await.map(Some)
}

impl Plan {
    /// Fails if `list` is an edited or redated copy of a declared list, or is dated in the ledger's
    /// future. A real run calls [`crate::OutputFiles::read_plan`], which also acts on such a refusal.
    pub async fn read_statuses(ledger: &impl Ledger, list: PaymentList) -> Result<Self, RunError> {
        Self::preview_list(ledger, list, &[]).await
    }

    /// Like [`Self::read_statuses`], with the `repeated_lists` of [`crate::check_new_list`].
    pub async fn preview_list(
        ledger: &impl Ledger,
        list: PaymentList,
        repeated_lists: &[String],
    ) -> Result<Self, RunError> {
        Self::read_or_return_list(ledger, list, repeated_lists).await.map_err(|refusal| refusal.0)
    }

    pub(crate) async fn read_or_return_list(
        ledger: &impl Ledger,
        list: PaymentList,
        repeated_lists: &[String],
    ) -> Result<Self, Box<(RunError, PaymentList)>> {
        let (results, declaration, declared_at, expired_date, row_claims, rejection_height) =
            Default::default();
        let payment_claim = PaymentClaim::Unneeded;
        let mut plan = Self {
            list,
            results,
            declaration,
            declared_at,
            payment_claim,
            expired_date,
            row_claims,
            rejection_height,
        };
        match plan.read_results(ledger, repeated_lists).await {
            Ok(()) => Ok(plan),
            Err(error) => Err((error, plan.list).into()),
        }
    }

    async fn read_results(
        &mut self,
        ledger: &impl Ledger,
        repeated_lists: &[String],
    ) -> Result<(), RunError> {
        let list = &mut self.list;
        if !list.currency.is_empty() {
            list.currency.check_currency(ledger.read_currency().await?)?;
        }
        let state = prepare_declaration(ledger, list, repeated_lists).await?;
        let statuses = ledger.read_statuses(list.rows.iter().map(Row::create_subject), 0).await?;
        if let Some(index) = statuses.iter().position(|&status| status == PaymentStatus::Postdated)
        {
            Err(anyhow!(
                "line {}: its date is in the ledger's future, and the ledger holds no payment for later; run it on that date in the ledger's time zone",
                list.rows[index].line
            ))?;
        }
        let (declaration, declared_at) = match state {
            DeclarationState::Missing(declaration) => (Some(declaration), None),
            DeclarationState::Recorded(position) => (None, Some(position)),
            DeclarationState::Expired(references) if !statuses.iter().any(has_own_record) => {
                list.possible_references = references;
                (None, None)
            }
            _ => (None, None),
        };
        if let Source::Csv(identity) = &list.source
            && (declaration.is_some() || declared_at.is_some())
        {
            self.row_claims =
                check_other_dates(ledger, (list, identity), &statuses, declared_at, repeated_lists)
                    .await?;
            // A declared list without a verdict may have been interrupted before its checks ended.
            if declaration.is_some() || !statuses.iter().any(has_own_record) {
                self.expired_date = find_expired_date(ledger, list, identity).await;
            }
        }
        let rejections =
            statuses.iter().filter(|own| matches!(own, PaymentStatus::Rejected { .. }));
        let heights = rejections.filter_map(|own| Some(own.get_position()?.height));
        self.rejection_height = heights.max().unwrap_or(0);
        let mut results = Vec::from_iter(statuses.into_iter().map(RowResult::from_status));
        let conflict_indexes = take_conflicts(list, &mut results, 0..list.rows.len());
        resolve_conflicts(ledger, list, &mut results, &conflict_indexes, 0).await?;
        for index in conflict_indexes.into_iter().filter(|&own| !results[own].needs_request()) {
            let row = &mut list.rows[index];
            if let Some(derivation) = &row.derivation
                && let Some((reference, _)) = derivation.find_record(ledger, row, 0).await?
            {
                row.reference = reference;
            }
        }
        check_new_transactions(ledger, list, &mut results).await?;
        if let (Source::Csv(identity), Some(_)) = (&list.source, &declaration) {
            self.payment_claim = read_payment_claim(ledger, list, identity).await?;
        }
        (self.results, self.declaration, self.declared_at) = (results, declaration, declared_at);
        Ok(())
    }

    /// Returns whether the list is a CSV that no run has declared.
    pub fn is_new_list(&self) -> bool {
        self.declaration.is_some()
    }

    /// Returns the results of a dry run, in which the rows that a real run would pay are `NotSent`.
    /// It compares deadlines with this machine's clock.
    pub async fn preview_results(&self, ledger: &impl Ledger) -> Result<Vec<RowResult>, RunError> {
        let (list, mut results) = (&self.list, self.results.clone());
        let renewal = RowResult::from_status(PaymentStatus::NeedsRenewal);
        let indexes = Vec::from_iter((0..results.len()).filter(|&index| results[index] == renewal));
        let rows = Vec::from_iter(indexes.iter().map(|&index| &list.rows[index]));
        for (&index, status) in indexes.iter().zip(preview_statuses(ledger, &rows).await?) {
            results[index] = match (status, &list.source) {
                // Only the history has the verdict of a dropped record.
                (PaymentStatus::Unused, Source::Message(_)) => {
                    let rows = &list.rows[index..=index];
                    find_recorded_result(ledger, rows, 0).await?.unwrap_or(renewal)
                }
                _ => RowResult::from_status(status),
            };
        }
        let mut conflict_indexes = take_conflicts(list, &mut results, indexes);
        // A real run looks for these under their other references when it sends them.
        conflict_indexes.extend((0..results.len()).filter(|&index| {
            list.rows[index].derivation.is_some() && results[index] == RowResult::default()
        }));
        resolve_conflicts(ledger, list, &mut results, &conflict_indexes, 0).await?;
        let now = jiff::Timestamp::now().as_microsecond().unsigned_abs();
        for (row, result) in list.rows.iter().zip(&mut results) {
            if result.status == RowStatus::NotSent
                && row.terms.deadline.is_some_and(|time| time < now)
            {
                *result = RowResult::from_rejection(Rejection::DeadlinePassed);
            }
        }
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
        let Self { mut list, mut results, declaration, payment_claim, row_claims, .. } = self;
        let interrupt = interrupt.shared();
        let (mut stop_reason, mut rejection_height) = (None, self.rejection_height);
        if let Source::Csv(identity) = &list.source
            && (declaration.is_some() || row_claims.is_some())
        {
            let prepare_payments = async {
                if let Some(declaration) = declaration {
                    start_list(ledger, list.get_bank(), identity, declaration, payment_claim)
                        .await?;
                }
                match row_claims {
                    Some(claims) => claims.claim_rows(ledger, identity).await,
                    None => Ok(()),
                }
            };
            tokio::select! {
                biased;
                () = interrupt.clone() => stop_reason = Some(StopReason::Interrupted),
                outcome = prepare_payments => outcome?,
            }
        }
        let mut min_height = 0;
        if matches!(list.source, Source::Message(_)) && results.iter().any(RowResult::needs_request)
        {
            let stop_copies = async {
                min_height = read_lookup_height(ledger, &list.rows).await?;
                for index in find_spaced_copies(ledger, &list.rows, min_height).await? {
                    if results[index].needs_request() {
                        results[index] = create_incomparable_result();
                    }
                }
                Ok::<_, ClientError>(())
            };
            tokio::select! {
                biased;
                () = interrupt.clone() => stop_reason = Some(StopReason::Interrupted),
                outcome = stop_copies => outcome?,
            }
        }
        if stop_reason.is_none() {
            let interrupt = interrupt.clone().boxed();
            let payer =
                Payer::new(ledger, &list, &mut results, min_height, interrupt, report_progress);
            let (reason, height, references) = payer.pay_rows().await;
            (stop_reason, rejection_height) = (reason, rejection_height.max(height));
            references.into_iter().for_each(|(index, own)| list.rows[index].reference = own);
        }
        let unpaid_rows = match &list.source {
            Source::Csv(identity) => tokio::select! {
                biased;
                rows = list_unpaid_rows(ledger, &list, identity, &results, rejection_height) => {
                    rows.map_err(StopReason::Failed)
                }
                () = interrupt.then(|()| sleep(OFFER_TIMEOUT)) => Err(StopReason::Interrupted),
            },
            Source::Message(_) => Ok(Vec::new()),
        };
        Ok(Report { list, results, stop_reason, unpaid_rows })
    }
}
