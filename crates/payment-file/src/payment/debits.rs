//! Reads the verified debits that a list may repeat under other references.

use wulan_client::ClientError;
use wulan_types::{AccountId, DAY, Date, Micros, PageScope, Period, Posting, Refusal};

use super::ClusterLedger;
use crate::list::Row;

/// For more accounts, one statement of the bank replaces theirs.
const MAX_ACCOUNT_STATEMENTS: usize = 16;

/// Selects the debits whose records may have existed on a list's date.
#[derive(Debug, Clone)]
pub struct DebitQuery {
    /// Distinct accounts of one bank, at least one.
    pub accounts: Vec<AccountId>,
    pub date: Date,
    /// Selects only those from before the consortium required encryption.
    pub is_before_encryption: bool,
    pub with_remittances: bool,
}

impl DebitQuery {
    pub(super) fn new<'a>(rows: impl IntoIterator<Item = &'a Row>, date: Date) -> Self {
        let mut accounts = Vec::from_iter(rows.into_iter().map(|row| row.payment.from));
        accounts.sort_unstable();
        accounts.dedup();
        Self { accounts, date, is_before_encryption: false, with_remittances: false }
    }
}

impl ClusterLedger {
    /// Returns the earliest time of a payment whose record has lasted until `date`.
    async fn read_period_start(&self, date: Date) -> Result<Micros, ClientError> {
        let rules = self.client.read_reference_rules().await?;
        // A lifetime counts from the end of a day, which may have 25 hours.
        Ok(rules.time_zone.get_day_start(date).saturating_sub(rules.standard_lifetime_us + 2 * DAY))
    }

    /// Returns the period before encryption whose records have lasted until `date`, if there is one.
    pub(super) async fn read_plaintext_period(
        &self,
        date: Date,
    ) -> Result<Option<Period>, ClientError> {
        let Some(required_since @ 1..) = self.client.read_key_directory().await?.required_since
        else {
            return Ok(None);
        };
        let from = self.read_period_start(date).await?;
        Ok((from <= required_since).then_some(Period::Time { from, until: required_since + 1 }))
    }

    async fn read_period(&self, query: &DebitQuery) -> Result<Option<Period>, ClientError> {
        if query.is_before_encryption {
            return self.read_plaintext_period(query.date).await;
        }
        let from = self.read_period_start(query.date).await?;
        // The summary may be stale, and this machine's clock behind.
        let ledger_time = self.client.read_latest_summary().await?.certificate.header.ledger_time;
        let clock_time = jiff::Timestamp::now().as_microsecond().unsigned_abs();
        Ok(Some(Period::Time { from, until: clock_time.max(ledger_time + 1) }))
    }

    /// Unlike a feed, a statement fails if a block of its period is missing.
    pub(super) async fn scan_statements(
        &self,
        query: &DebitQuery,
        mut visit_debit: impl FnMut(&Posting),
    ) -> Result<(), ClientError> {
        let Some(period) = self.read_period(query).await? else { return Ok(()) };
        let bank_scope = (query.accounts.len() > MAX_ACCOUNT_STATEMENTS)
            .then(|| PageScope::Bank(query.accounts[0].bank));
        let account_scopes = query.accounts.iter().copied().map(PageScope::Account);
        for scope in bank_scope.into_iter().chain(account_scopes) {
            let certificate = match self.client.certify_statement(scope, period).await {
                // A key may be limited to some accounts, and can debit only those that it reads.
                Err(ClientError::Refused(Refusal::NotAuthorized | Refusal::UnknownAccount)) => {
                    continue;
                }
                result => result?,
            };
            let visit_page = |postings: Vec<Posting>| {
                postings.iter().for_each(&mut visit_debit);
                Ok::<_, ClientError>(())
            };
            self.client.stream_postings(&certificate, query.with_remittances, visit_page).await?;
            if Some(scope) == bank_scope {
                break;
            }
        }
        Ok(())
    }
}
