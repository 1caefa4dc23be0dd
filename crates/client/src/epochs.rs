//! Waits for the end of an epoch.

use std::time::Duration;

use wulan_types::{AccountId, BankId, Epoch, Operation};

use crate::{Client, ClientError, Settlement};

const READ_INTERVAL: Duration = Duration::from_millis(100);

impl Client {
    /// Returns once an epoch has ended that was open during this call. `bank` is this client's.
    pub async fn wait_for_next_epoch(&self, bank: BankId) -> Result<(), ClientError> {
        let first_epoch = self.read_current_epoch(bank).await?;
        while self.read_current_epoch(bank).await? <= first_epoch {
            tokio::time::sleep(READ_INTERVAL).await;
        }
        Ok(())
    }

    /// An ordered read is never stale, and makes an idle ledger add a block.
    async fn read_current_epoch(&self, bank: BankId) -> Result<Epoch, ClientError> {
        let read = Operation::Balance { account: AccountId { bank, number: 0 } };
        match self.resolve_outcome(&self.sign_request(read, &[])?).await {
            Settlement::Saved(receipt) => Ok(receipt.certificate.header.epoch),
            Settlement::Refused(reason) => Err(ClientError::Refused(reason)),
            _ => Err(ClientError::Timeout),
        }
    }
}
