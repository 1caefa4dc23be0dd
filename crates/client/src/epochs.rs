//! Delays the activation of a rules version until an epoch has ended.

use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use wulan_types::{AccountId, BankId, BlockHeader, ConsortiumAction, Operation};

use crate::{Client, Resolution, Settlement};

const READ_INTERVAL: Duration = Duration::from_millis(100);

/// The ledger compares the members' versions only when an epoch ends.
pub(crate) fn needs_new_epoch(operation: &Operation) -> bool {
    matches!(operation, Operation::Consortium(request)
        if matches!(request.proposal.action, ConsortiumAction::ActivateRules { .. }))
}

impl Client {
    /// Returns once an epoch has ended that was open during this call. The submission of an
    /// activation waits for at most half of its validity, so call this first if epochs are longer.
    pub fn wait_for_next_epoch(&self) -> BoxFuture<'_, Result<(), Resolution>> {
        async {
            let first_epoch = self.read_current_header(BankId(0)).await?.epoch;
            while self.read_current_header(BankId(0)).await?.epoch <= first_epoch {
                tokio::time::sleep(READ_INTERVAL).await;
            }
            Ok(())
        }
        .boxed()
    }

    /// An ordered read is never stale, and makes an idle ledger add a block. The receipt of its
    /// rejection serves as well, so the key need not belong to `bank`.
    pub(crate) async fn read_current_header(
        &self,
        bank: BankId,
    ) -> Result<BlockHeader, Resolution> {
        let read = Operation::Balance { account: AccountId { bank, number: 0 } };
        let request = self.sign_request(read, &[]).or(Err(Resolution::Unknown))?;
        match self.execute_request(&request).await {
            Settlement::Saved(receipt) => Ok(receipt.certificate.header),
            Settlement::Refused(reason) => Err(Resolution::Refused(reason)),
            _ => Err(Resolution::Unknown),
        }
    }
}
