//! Finds the blocks of a business day without an admin key.

use wulan_types::{BankId, Day, Height, PageScope, Period, QueryAnswer, QueryKind};

use crate::{Client, ClientError};

fn get_heights(answer: &QueryAnswer) -> Option<(Height, Height)> {
    let summary = match answer {
        QueryAnswer::StatementSummary(signed) => &signed.value,
        QueryAnswer::StatementProgress(signed) => &signed.value.summary,
        _ => return None,
    };
    Some((summary.opening_height, summary.closing_height))
}

impl Client {
    /// Returns the last block before the closed `day` and its last block, as f + 1 replicas state
    /// them in the first step of a statement of `bank`.
    pub async fn read_day_heights(
        &self,
        bank: BankId,
        day: Day,
    ) -> Result<(Height, Height), ClientError> {
        let (scope, period) = (PageScope::Bank(bank), Period::Day(day));
        let query = QueryKind::StatementSummary { scope, period, progress: None };
        get_heights(&self.read_agreed_answer(query, get_heights).await?).ok_or(ClientError::Timeout)
    }

    /// Returns the first block of rules version 5 once this client has read a bank's page of an
    /// earlier one, and otherwise zero.
    pub fn get_first_proven_height(&self) -> Height {
        self.0.state.lock().feed_source.first_proven_height
    }
}
