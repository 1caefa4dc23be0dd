//! Returns of credits.

use std::sync::Arc;

use tokio::time::{Instant, timeout_at};
use wulan_types::{
    AccountId, CreditReturn, EntryPosition, MAX_PAGE_ROWS, Operation, OriginalError, PageScope,
    Receipt, Refusal, Request, ReturnOrder, StatementRow,
};

use crate::pages::AcceptedArchive;
use crate::return_cache::ReturnCache;
use crate::settlement::FIRST_BACKOFF;
use crate::{Client, ClientError, Cluster};

/// A search waits for the queries of others only in this first fraction of its timeout, because
/// one for pruned rows may take all of it.
const SHARED_QUERY_WAIT_DIVISOR: u32 = 4;

impl Cluster {
    /// Verifies the receipt of `credit`, and creates its return for a request that carries `remittance`.
    pub fn create_return(
        &self,
        credit: &Receipt,
        order: ReturnOrder,
        remittance: &[u8],
    ) -> Result<Operation, OriginalError> {
        if !self.verify_receipt(credit) {
            return Err(OriginalError::InvalidReceipt);
        }
        let credit_return = CreditReturn::new(&self.get_committee(), credit, order, remittance)?;
        Ok(Operation::Return(Box::new(credit_return)))
    }
}

impl Client {
    /// Signs a return of `credit`. An equal `order` settles once, however often it is signed.
    pub fn sign_return(
        &self,
        credit: &Receipt,
        order: ReturnOrder,
        remittance: &[u8],
    ) -> Result<Request, ClientError> {
        self.sign_request(self.0.cluster.create_return(credit, order, remittance)?, remittance)
    }

    /// Finds the first return that `is_match` accepts among those that settled from the account of
    /// `late_return`, between its credit and `end`. `None` means that f + 1 replicas show none.
    pub async fn find_earlier_return(
        &self,
        late_return: &CreditReturn,
        end: EntryPosition,
        is_match: impl Fn(&CreditReturn) -> bool,
    ) -> Result<Option<Receipt>, ClientError> {
        // Boxed, so that the futures of all other requests stay small.
        let search = Box::pin(self.search_returns(late_return, end, is_match));
        tokio::time::timeout(self.get_query_timeout(), search)
            .await
            .or(Err(ClientError::Timeout))?
    }

    fn get_return_cache(&self, account: AccountId) -> Arc<ReturnCache> {
        let caches = &mut self.0.state.lock().return_caches;
        caches.retain(|_, cache| cache.strong_count() > 0);
        let entry = caches.entry(account).or_default();
        let cache = entry.upgrade().unwrap_or_default();
        *entry = Arc::downgrade(&cache);
        cache
    }

    async fn search_returns(
        &self,
        late_return: &CreditReturn,
        end: EntryPosition,
        is_match: impl Fn(&CreditReturn) -> bool,
    ) -> Result<Option<Receipt>, ClientError> {
        let mut start = late_return.get_original_position();
        let (scope, mut pruning_error) = (PageScope::Account(late_return.transfer.from), None);
        let cache = self.get_return_cache(late_return.transfer.from);
        let wait_deadline = Instant::now() + self.get_query_timeout() / SHARED_QUERY_WAIT_DIVISOR;
        while start < end {
            // One archive suffices to find the return, but not to show that there is none.
            let archive =
                pruning_error.as_ref().map_or(AcceptedArchive::None, |_| AcceptedArchive::Any);
            let read_page = async {
                if let Some(page) = cache.find_page(start, &is_match) {
                    return Ok(page);
                }
                let is_shared = pruning_error.is_none();
                let _guard = match is_shared {
                    true => timeout_at(wait_deadline, cache.query_lock.lock()).await.ok(),
                    false => None,
                };
                if let Some(page) = cache.find_page(start, &is_match) {
                    return Ok(page);
                }
                let page =
                    self.read_agreed_page(scope, start, MAX_PAGE_ROWS, archive, &mut None).await?;
                if is_shared {
                    cache.insert_page(start, &page);
                }
                Ok(page)
            };
            let page = match read_page.await {
                Err(error @ ClientError::Refused(Refusal::TooOld)) if pruning_error.is_none() => {
                    pruning_error = Some(error);
                    continue;
                }
                result => result?,
            };
            let is_equal =
                |row: &StatementRow| row.entry.operation.get_return().is_some_and(&is_match);
            if let Some(row) = page.rows.into_iter().find(is_equal) {
                return Ok(self.prove_rows(&[row]).await?.pop());
            }
            if page.is_complete && page.next < end {
                tokio::time::sleep(FIRST_BACKOFF).await;
            }
            start = page.next;
        }
        pruning_error.map_or(Ok(None), Err)
    }

    /// Fetches the receipt of this bank's debit or credit at `position`.
    pub async fn fetch_receipt(&self, position: EntryPosition) -> Result<Receipt, ClientError> {
        let mut fetched = self.fetch_receipts([position]).await;
        fetched.receipts.remove(&position).ok_or(fetched.error.unwrap_or(ClientError::Timeout))
    }
}
