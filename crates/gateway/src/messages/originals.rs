//! Finds the payment that a transaction is about, and compares it with all that the transaction states.

use anyhow::{Result, anyhow};
use futures_util::future::try_join_all;
use jiff::Timestamp;
use wulan_client::ClientError;
use wulan_payment_file::iso20022::fault::{Fault, UNKNOWN_ORIGINAL};
use wulan_payment_file::iso20022::{MessageKind, Original, describe_mismatch};
use wulan_payment_file::{Code, Ledger, RowResult};
use wulan_types::{
    BankId, Entry, EntryPosition, Micros, PaymentStatus, Receipt, Refusal, Rejection, SECOND,
    StatusSubject,
};

use super::MessageRun;

const AMBIGUITY: &str = "two payments have spellings of that name; state the position";
/// A reference is held for longer than this after its payment.
const MIN_REUSE_DELAY: Micros = 30 * SECOND;

/// Returns whether a later payment can have the reference of `receipt` by now.
pub(super) fn may_be_reused(receipt: &Receipt) -> bool {
    let now = Timestamp::now().as_microsecond().unsigned_abs();
    receipt.certificate.header.ledger_time + MIN_REUSE_DELAY < now
}

fn convert_search_error(error: ClientError) -> anyhow::Error {
    match error {
        ClientError::Refused(Refusal::TooOld) | ClientError::ArchivesUnavailable { .. } => {
            anyhow!("an excluded block may have another credit with that id; state the position")
        }
        error => error.into(),
    }
}

/// Why a search has no payment.
pub(super) enum Miss {
    /// The replicas may lag, or have pruned it.
    Absent(Fault),
    /// The payment that the name selects differs, but another may match.
    OtherPayment(Fault),
    /// The entry at the stated position differs, which no later block changes.
    OtherEntry(Fault),
}

impl Miss {
    pub fn into_fault(self) -> Fault {
        let (Self::Absent(fault) | Self::OtherPayment(fault) | Self::OtherEntry(fault)) = self;
        fault
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PaymentKind {
    Transfer,
    Return,
}

pub(super) struct FoundPayment {
    pub result: RowResult,
    /// `None` if it is pruned or was not needed, and the ledger's record has the result.
    pub entry: Option<(Entry, EntryPosition)>,
    /// Whether its remittance has the stated ids.
    pub is_confirmed: bool,
}

impl FoundPayment {
    fn from_entry(entry: Entry, position: EntryPosition, is_confirmed: bool) -> Self {
        Self {
            result: RowResult::from_entry(&entry, position),
            entry: Some((entry, position)),
            is_confirmed,
        }
    }
}

impl MessageRun {
    /// Returns whether the remittance confirms the match, or else how the entry differs.
    pub(super) async fn compare_entry(
        &self,
        original: &Original,
        kind: PaymentKind,
        entry: &Entry,
        position: EntryPosition,
    ) -> Result<Result<bool, Fault>> {
        let check_entry = |original: &Original| match kind {
            PaymentKind::Transfer => original.check_transfer(&entry.operation, position),
            PaymentKind::Return => original.check_return(&entry.operation, position),
        };
        let mut result = check_entry(original).map(|()| false);
        // An agent may have moved to another bank since the payment.
        if result.is_err()
            && original.has_agent()
            && entry.classify_row().is_some()
            && entry.operation.get_transfer().is_some()
            && let Some(receipt) = self.ledger.fetch_complete_receipt(position).await?
            && let Some(confirmed) =
                original.confirm_agents(&receipt, self.service.terminal.get_bank())
        {
            result = check_entry(&confirmed).map(|()| false);
        }
        if result.is_ok() && original.needs_remittance(&entry.operation) {
            let receipt = match entry.classify_row() {
                Some(_) => self.ledger.fetch_retained_receipt(position).await?,
                None => None,
            };
            result = original.check_remittance(&entry.operation, receipt.as_ref());
            // The agents in an enquiry about a return are those of its credit.
            if result.is_err()
                && original.has_unknown_agent()
                && let Some(credit_return) = entry.operation.get_return()
            {
                let credit_position = credit_return.get_original_position();
                let credit = self.ledger.fetch_retained_receipt(credit_position).await?;
                result = original.check_unknown_agents(credit.as_ref()).and_then(|()| {
                    (original.without_unknown_agents())
                        .check_remittance(&entry.operation, receipt.as_ref())
                });
            }
        }
        Ok(describe_mismatch(result, position)
            .map_err(|error| Fault::from_error(&error, UNKNOWN_ORIGINAL)))
    }

    /// Reads this bank's row at `position`, or the resolution of that reservation.
    pub(super) async fn fetch_row(
        &self,
        original: &Original,
        position: EntryPosition,
    ) -> Result<Result<Receipt, Miss>> {
        let bank = self.service.terminal.get_bank();
        let result =
            self.ledger.run_search(self.ledger.select_ledger().fetch_latest_row(position)).await;
        Ok(match result {
            Ok(receipt) if receipt.proof.entry.has_party(bank) => Ok(receipt),
            Ok(_) | Err(ClientError::Refused(Refusal::NotAuthorized)) => {
                let message = format!("this bank has no payment at {position}");
                Err(Miss::OtherEntry(Fault::new(UNKNOWN_ORIGINAL, message)))
            }
            Err(error) if error.is_pruning() => {
                Err(Miss::Absent(original.describe_absence(&error.to_string())))
            }
            Err(error) => return Err(error.into()),
        })
    }

    pub(super) async fn search_credit(&self, original: &Original) -> Result<Result<Receipt, Miss>> {
        let client = &self.ledger.select_ledger().client;
        let names = original
            .list_references()
            .into_iter()
            .filter_map(|own| Some((original.payer_bank?, own)));
        let searches = names
            .map(|(bank, reference)| self.ledger.run_search(client.find_credit(bank, reference)));
        let results = try_join_all(Vec::from_iter(searches)).await.map_err(convert_search_error)?;
        let mut receipts = results.into_iter().flatten();
        Ok(match (receipts.next(), receipts.next()) {
            (Some(receipt), None) => Ok(*receipt),
            (Some(_), Some(_)) => Err(Miss::OtherPayment(Fault::new("NARR", AMBIGUITY))),
            (None, _) => Err(Miss::Absent(
                original.describe_absence("the retained history has no such credit to this bank"),
            )),
        })
    }

    /// Searches for each other bank's latest credit under the name of `original`.
    pub(super) async fn search_all_banks(
        &self,
        original: &Original,
    ) -> Result<Vec<Result<Receipt, Miss>>> {
        self.search_banks(original, BankId::list_first(self.ledger.read_banks().await?.len())).await
    }

    /// Like [`Self::search_all_banks`], but only for `payer_banks`.
    pub(super) async fn search_banks(
        &self,
        original: &Original,
        payer_banks: impl Iterator<Item = BankId>,
    ) -> Result<Vec<Result<Receipt, Miss>>> {
        let bank = self.service.terminal.get_bank();
        let searches = payer_banks.filter(|&own| own != bank).map(|payer_bank| async move {
            let mut credit = original.clone();
            credit.payer_bank = Some(payer_bank);
            self.search_credit(&credit).await
        });
        try_join_all(Vec::from_iter(searches)).await
    }

    /// Returns whether any bank has credited this one under the name of `original`.
    pub(super) async fn has_credit(&self, original: &Original) -> Result<bool> {
        self.wait_for_current_replicas().await;
        let results = self.search_all_banks(original).await?;
        Ok(results.iter().any(|result| !matches!(result, Err(Miss::Absent(_)))))
    }

    /// Finds the row at the stated position, or else the latest matching credit. It also returns
    /// whether the remittance confirms the match.
    pub(super) async fn find_row(
        &self,
        original: &Original,
        kind: PaymentKind,
    ) -> Result<Result<(Receipt, bool), Miss>> {
        let result = match original.position {
            Some(position) => self.fetch_row(original, position).await?,
            None => self.search_credit(original).await?,
        };
        let result = match result {
            // A reservation may be pruned before its resolution.
            Err(Miss::Absent(fault))
                if original.position.is_some() && kind == PaymentKind::Transfer =>
            {
                match self.search_credit(original).await? {
                    Ok(receipt)
                        if original
                            .check_transfer(&receipt.proof.entry.operation, receipt.get_position())
                            .is_ok() =>
                    {
                        Ok(receipt)
                    }
                    _ => Err(Miss::Absent(fault)),
                }
            }
            result => result,
        };
        let receipt = match result {
            Ok(receipt) => receipt,
            Err(miss) => return Ok(Err(miss)),
        };
        if original.position.is_none() {
            return self.find_matching_credit(original, receipt).await;
        }
        let comparison = self
            .compare_entry(original, kind, &receipt.proof.entry, receipt.get_position())
            .await?;
        Ok(comparison.map(|is_confirmed| (receipt, is_confirmed)).map_err(Miss::OtherEntry))
    }

    pub(super) async fn find_earlier_credit(
        &self,
        original: &Original,
        later: &Receipt,
    ) -> Result<Option<Receipt>> {
        if !original.may_precede(later.certificate.header.ledger_time) {
            return Ok(None);
        }
        let search = self.ledger.select_ledger().client.find_earlier_credit(later);
        self.ledger.run_search(search).await.map_err(convert_search_error)
    }

    /// Like [`Self::find_row`], for `latest` and the earlier credits under its reference.
    pub(super) async fn find_matching_credit(
        &self,
        original: &Original,
        mut latest: Receipt,
    ) -> Result<Result<(Receipt, bool), Miss>> {
        let mut first_fault = None;
        loop {
            let (entry, position) = (&latest.proof.entry, latest.get_position());
            let fault =
                match self.compare_entry(original, PaymentKind::Transfer, entry, position).await? {
                    Ok(is_confirmed) => return Ok(Ok((latest, is_confirmed))),
                    Err(fault) => first_fault.unwrap_or(fault),
                };
            match self.find_earlier_credit(original, &latest).await? {
                Some(earlier) => (latest, first_fault) = (earlier, Some(fault)),
                None => return Ok(Err(Miss::OtherPayment(fault))),
            }
        }
    }

    /// Finds this bank's latest payment of that name, and its entry if `needs_entry`.
    async fn search_debit(
        &self,
        original: &Original,
        kind: PaymentKind,
        needs_entry: bool,
    ) -> Result<Result<FoundPayment, Miss>> {
        let references = match kind {
            PaymentKind::Transfer => original.list_references(),
            PaymentKind::Return => original.list_id_references(),
        };
        // A replica that lags may still show an earlier payment with that `TxId`.
        let height = match original.has_reusable_name() {
            true => self.wait_for_current_height().await,
            false => 0,
        };
        let statuses = self
            .ledger
            .read_statuses(references.into_iter().map(StatusSubject::Reference), height)
            .await?;
        let mut statuses = statuses.into_iter().filter(|&own| own != PaymentStatus::Unused);
        let create_absence = |message| Ok(Err(Miss::Absent(original.describe_absence(message))));
        let status = match (statuses.next(), statuses.next()) {
            (Some(status), None) => status,
            (Some(_), Some(_)) => {
                return Ok(Err(Miss::OtherPayment(Fault::new("NARR", AMBIGUITY))));
            }
            (None, _) => {
                return create_absence(
                    "this bank has no such payment; to ask about a credit, add OrgnlTxRef/DbtrAgt",
                );
            }
        };
        let Some(position) = status.get_position() else {
            return Ok(Err(Miss::Absent(Fault::new(
                "NARR",
                "the search of the history is inconclusive; state the position",
            ))));
        };
        let recorded = FoundPayment {
            result: RowResult::from_status(status),
            entry: None,
            is_confirmed: false,
        };
        // Only the entry has the payee's reason, or the fault of an invalid transaction.
        let has_reason = recorded.result.is_released()
            || recorded.result.code == Some(Code::Rejection(Rejection::SameAccount));
        if !needs_entry && !original.has_details() && !has_reason {
            return Ok(Ok(recorded));
        }
        let receipt = match status {
            PaymentStatus::Settled(_) => self.ledger.fetch_complete_receipt(position).await?,
            _ => None,
        };
        let entry = match receipt {
            Some(receipt) => Some(receipt.proof.entry),
            None => self.ledger.fetch_payment(position).await?,
        };
        // An imported verdict states no more than its record.
        let Some(entry) = entry.filter(|own| own.operation.get_transfer().is_some()) else {
            // A bank's transfers and returns share its references.
            let is_identified = match original.position {
                Some(stated) => stated == position,
                None => {
                    kind == PaymentKind::Transfer
                        || (original.get_uetr(), original.payer_bank) == (None, None)
                }
            };
            return if is_identified {
                Ok(Ok(recorded))
            } else {
                create_absence("the payment with that id is pruned, and may be another")
            };
        };
        Ok(match self.compare_entry(original, kind, &entry, position).await? {
            Ok(is_confirmed) => Ok(FoundPayment::from_entry(entry, position, is_confirmed)),
            Err(fault) => Err(Miss::OtherPayment(fault)),
        })
    }

    /// Finds the credit with that UETR from a bank that had the payer's BIC at the time of the credit.
    pub(super) async fn find_credit_of_former_agent(
        &self,
        original: &Original,
    ) -> Result<Option<FoundPayment>> {
        let (Some(bic), Some(_), None) =
            (original.get_payer_bic(), original.get_uetr(), original.position)
        else {
            return Ok(None);
        };
        let (settings, own_bank) =
            (self.service.terminal.read_settings().await?, self.service.terminal.get_bank());
        // Another bank's credit must not pass for a debit that is still on its way.
        if original.payer_bank == Some(own_bank) {
            return Ok(None);
        }
        for bank in settings.list_former_banks(Some(bic)) {
            let mut credit = original.clone();
            credit.payer_bank = Some(bank);
            if let Ok((receipt, is_confirmed)) =
                self.find_row(&credit, PaymentKind::Transfer).await?
                && let Some(map) = settings.find_former_map(receipt.certificate.header.ledger_time)
                && map.find_bic_account(bic).is_some_and(|own| own.bank == bank)
            {
                let position = receipt.get_position();
                return Ok(Some(FoundPayment::from_entry(
                    receipt.proof.entry,
                    position,
                    is_confirmed,
                )));
            }
        }
        Ok(None)
    }

    /// Like [`Self::find_row`], but an enquiry by `TxId` rules out a new credit that the replicas lacked.
    async fn find_current_row(
        &self,
        original: &Original,
        kind: PaymentKind,
    ) -> Result<Result<(Receipt, bool), Miss>> {
        if self.kind != MessageKind::StatusRequest || !original.has_reusable_name() {
            return self.find_row(original, kind).await;
        }
        let _permit = self.selection_permits.acquire().await?;
        let is_current = self.has_current_replicas();
        let result = self.find_row(original, kind).await?;
        if is_current || !result.as_ref().is_ok_and(|(own, _)| may_be_reused(own)) {
            return Ok(result);
        }
        self.wait_for_current_replicas().await;
        self.find_row(original, kind).await
    }

    /// Finds a debit or a credit. Without a position, a return is found only if it is this bank's.
    pub(super) async fn find_payment(
        &self,
        original: &Original,
        kind: PaymentKind,
        needs_entry: bool,
    ) -> Result<Result<FoundPayment, Miss>> {
        let bank = self.service.terminal.get_bank();
        let may_be_debit =
            kind == PaymentKind::Return || original.payer_bank.is_none_or(|own| own == bank);
        if original.position.is_some() || !may_be_debit {
            match self.find_current_row(original, kind).await? {
                Ok((receipt, is_confirmed)) => {
                    let position = receipt.get_position();
                    return Ok(Ok(FoundPayment::from_entry(
                        receipt.proof.entry,
                        position,
                        is_confirmed,
                    )));
                }
                // The record of a debit may outlast its block.
                Err(Miss::Absent(_)) if may_be_debit => {}
                // The payer's agent may have been this bank's, which its own message then shows.
                Err(miss @ Miss::Absent(_))
                    if original.get_uetr().is_some() && original.has_agent() =>
                {
                    let debit = self.search_debit(original, kind, true).await?.ok();
                    let has_message = |own: &FoundPayment| {
                        own.entry.as_ref().is_some_and(|(entry, _)| entry.classify_row().is_some())
                    };
                    return Ok(debit.filter(has_message).ok_or(miss));
                }
                Err(miss) => return Ok(Err(miss)),
            }
        }
        self.search_debit(original, kind, needs_entry).await
    }
}
