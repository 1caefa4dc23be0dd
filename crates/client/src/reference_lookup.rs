//! Which settlement holds a reference. Its receipt proves only that it once did.

use std::collections::BTreeSet;

use wulan_types::{
    BankId, Micros, QueryAnswer, QueryKind, Receipt, Reference, ReferenceStatus, Refusal, Request,
};

use crate::agreement::ReplicaPoll;
use crate::{Client, ClientError, ReferenceStatuses};

fn get_receipt(answer: &QueryAnswer) -> Option<&Receipt> {
    let QueryAnswer::Receipt(receipt) = answer else { return None };
    Some(receipt)
}

impl Client {
    /// Finds the transfer that this client's `bank` settled within the reference window under
    /// `reference`, or else under another Unicode form of it. f + 1 replicas agree on the result.
    /// After `None`, such a transfer may still settle.
    pub async fn look_up_reference(
        &self,
        bank: BankId,
        reference: Reference,
    ) -> Result<Option<Box<Receipt>>, ClientError> {
        for form in reference.list_unicode_forms() {
            if let Some(mut receipt) = self.find_holder(bank, form).await? {
                self.complete_receipt(&mut receipt).await;
                return Ok(Some(receipt.into()));
            }
        }
        Ok(None)
    }

    async fn find_holder(
        &self,
        bank: BankId,
        reference: Reference,
    ) -> Result<Option<Receipt>, ClientError> {
        let mut poll = ReplicaPoll::new(self, QueryKind::Reference { bank, reference });
        let mut checked_positions = BTreeSet::new();
        loop {
            poll.receive_result().await?;
            let get_position = |answer: &_| get_receipt(answer).map(Receipt::get_position);
            if let Some(answer) = poll.find_agreed_answer(get_position) {
                return Ok(get_receipt(answer).cloned());
            }
            if poll.count_refusals(Refusal::TooOld) == 0 {
                continue;
            }
            // A replica that has pruned the block still has its position in the reference table.
            for receipt in poll.list_answers().into_iter().filter_map(get_receipt) {
                let position = receipt.get_position();
                if checked_positions.insert(position)
                    && self.read_agreed_status(receipt).await?.0
                        == ReferenceStatus::Settled(position)
                {
                    return Ok(Some(receipt.clone()));
                }
            }
        }
    }

    /// Returns the status of the payment of `receipt`, and its bank's reference window.
    async fn read_agreed_status(
        &self,
        receipt: &Receipt,
    ) -> Result<(ReferenceStatus, Micros), ClientError> {
        let payment = receipt.proof.entry.operation.get_payment();
        let transfers = payment.map(|payment| payment.into_owned()).into_iter();
        let ReferenceStatuses { window, statuses } =
            self.read_reference_statuses(transfers).await?;
        Ok((*statuses.first().ok_or(ClientError::Timeout)?, window.as_micros() as Micros))
    }

    /// Finds the settlement of the same payment as the expired `request`. An equal transfer in an
    /// earlier or a later reference window is another payment.
    pub(crate) async fn find_equal_settlement(&self, request: &Request) -> Option<Box<Receipt>> {
        let transfer = request.operation.get_referenced_transfer()?;
        let holder = self.find_holder(transfer.from.bank, transfer.reference.clone()).await.ok()?;
        let receipt = holder.filter(|receipt| receipt.is_result_of(request))?;
        let genesis = self.0.cluster.get_genesis();
        let expires_at = *genesis.parameters.get_validity_window(request.id.created_at).end();
        if let Some(delay_us) = receipt.certificate.header.ledger_time.checked_sub(expires_at) {
            // A quorum may have lengthened the window since the request.
            let (_, window_us) = self.read_agreed_status(&receipt).await.ok()?;
            if delay_us > window_us.min(genesis.get_reference_limits().window_us) {
                return None;
            }
        }
        Some(receipt.into())
    }
}
