//! Selects the credit that a return debits.

use anyhow::Result;
use wulan_payment_file::RowResult;
use wulan_payment_file::iso20022::fault::{Fault, UNKNOWN_ORIGINAL};
use wulan_payment_file::iso20022::{DerivedReturn, Original, lacks_transaction_id};
use wulan_types::{Outcome, Receipt, Reference};

use super::MessageRun;
use super::originals::{Miss, PaymentKind, may_be_reused};

fn create_ambiguity(later: &Receipt, earlier: &Receipt) -> Miss {
    let [later, earlier] = [later, earlier].map(Receipt::get_position);
    let message = format!("the credits at {earlier} and {later} both match; state OrgnlClrSysRef");
    Miss::OtherPayment(Fault::new("NARR", message))
}

impl MessageRun {
    /// Finds the row at the stated position, or else the only credit that matches all stated values.
    pub(super) async fn find_returned_credit(
        &self,
        original: &Original,
    ) -> Result<Result<Receipt, Miss>> {
        if original.position.is_some() {
            return self.find_stated_credit(original).await;
        }
        let _permit = self.selection_permits.acquire().await?;
        let mut result = self.search_credit(original).await?;
        // The replicas may have lacked a new credit with the same `TxId`.
        if original.get_uetr().is_none() && result.as_ref().is_ok_and(may_be_reused) {
            self.wait_for_current_replicas().await;
            result = self.search_credit(original).await?;
        }
        match result {
            Ok(latest) => self.select_credit(original, latest).await,
            Err(miss) => Ok(Err(miss)),
        }
    }

    async fn find_stated_credit(&self, original: &Original) -> Result<Result<Receipt, Miss>> {
        let result = self.find_row(original, PaymentKind::Transfer).await?.map(|(own, _)| own);
        let (Err(Miss::OtherEntry(_)), Some(unnamed)) = (&result, original.without_own_id()) else {
            return Ok(result);
        };
        let credit = match self.find_row(&unnamed, PaymentKind::Transfer).await? {
            Ok((credit, _)) if lacks_transaction_id(&credit.proof.entry.operation) => credit,
            Ok(_) => return Ok(result),
            Err(miss) => return Ok(Err(miss)),
        };
        self.wait_for_current_replicas().await;
        if let Err(Miss::Absent(_)) = self.search_credit(original).await? {
            return Ok(Ok(credit));
        }
        let message = "OrgnlTxId names another credit than OrgnlClrSysRef";
        Ok(Err(Miss::OtherEntry(Fault::new(UNKNOWN_ORIGINAL, message))))
    }

    /// The agent of `payer_bank` may have been another bank's. So this searches all banks if `payer_bank`
    /// has no such credit, and otherwise also those that have lost an identifier.
    async fn list_named_credits(
        &self,
        DerivedReturn { original, payer_bank, .. }: &DerivedReturn,
    ) -> Result<Vec<Result<Receipt, Miss>>> {
        if let Some(position) = original.position {
            return Ok(vec![self.fetch_row(original, position).await?]);
        }
        let mut credit = original.clone();
        credit.payer_bank = *payer_bank;
        let Ok(receipt) = self.search_credit(&credit).await? else {
            return self.search_all_banks(original).await;
        };
        let mut banks = self.service.terminal.read_settings().await?.list_former_banks(None);
        banks.retain(|&own| Some(own) != *payer_bank);
        let others = self.search_banks(original, banks.into_iter()).await?;
        Ok([Ok(receipt)].into_iter().chain(others).collect())
    }

    /// Returns the reference that a copy has claimed, and its result. It needs no directory: the claim
    /// covers the agents as they are written.
    pub(super) async fn find_claimed_result(
        &self,
        derived @ DerivedReturn { input, original, .. }: &DerivedReturn,
    ) -> Result<Option<(Reference, RowResult)>> {
        for credit in self.list_named_credits(derived).await?.into_iter().flatten() {
            let (entry, position) = (&credit.proof.entry, credit.get_position());
            if let Some((from, to, _)) = entry.operation.get_transfer()
                && to.bank == self.service.terminal.get_bank()
                && self
                    .compare_entry(original, PaymentKind::Transfer, entry, position)
                    .await?
                    .is_ok()
            {
                let derivation = input.create_derivation(
                    to,
                    from.bank,
                    original,
                    Some((&entry.operation, position)),
                );
                let height = self.ledger.read_current_height().await?;
                if let Some(result) =
                    derivation.find_claimed_result(&self.ledger, position, height).await?
                {
                    return Ok(Some(result));
                }
            }
        }
        Ok(None)
    }

    /// Compares `latest`, and each earlier credit under its reference.
    async fn select_credit(
        &self,
        original: &Original,
        latest: Receipt,
    ) -> Result<Result<Receipt, Miss>> {
        let is_released =
            |receipt: &Receipt| matches!(receipt.proof.entry.outcome, Outcome::Rejected(_));
        let mut selected = match self.find_matching_credit(original, latest).await? {
            Ok((receipt, _)) => receipt,
            Err(miss) => return Ok(Err(miss)),
        };
        let mut previous = selected.clone();
        while let Some(earlier) = self.find_earlier_credit(original, &previous).await?
            && let Ok((other, _)) = self.find_matching_credit(original, earlier).await?
        {
            match (is_released(&selected), is_released(&other)) {
                (_, true) => {}
                (true, false) => selected = other.clone(),
                (false, false) => return Ok(Err(create_ambiguity(&selected, &other))),
            }
            previous = other;
        }
        Ok(Ok(selected))
    }
}
