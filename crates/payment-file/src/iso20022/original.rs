//! The payment that a return, an enquiry, an answer or a recall is about.
//!
//! A position selects an entry, and every other stated value must match it. Without one, the name is
//! only a search, whose failure is never final.

use anyhow::{Context, Result, bail, ensure};
use wulan_types::{
    BankId, ContentRule, Currency, Date, EntryPosition, Micros, Operation, Receipt, Reference,
    TimeZone,
};

use super::Document;
use super::MAX_ID_CHARACTERS;
use super::agents::Agent;
use super::fault::{Fault, MISSING_ELEMENT, UNKNOWN_ORIGINAL, WithCode};
use super::origin::{MessageIds, Origin, StatedOrigin};
use super::record::Record;
use super::references::{is_absent_id, list_id_spellings, normalize_id};
use super::terms::parse_date;

const AMOUNT_PATHS: [&str; 2] = ["OrgnlIntrBkSttlmAmt", "OrgnlTxRef/IntrBkSttlmAmt"];
const ABSENT_ID_MESSAGE: &str = "it has no TxId, which does not match OrgnlTxId; omit that or, in a return, state OrgnlIntrBkSttlmAmt";
const DATE_PATHS: [&str; 2] = ["OrgnlIntrBkSttlmDt", "OrgnlTxRef/IntrBkSttlmDt"];
/// In the order of [`super::TransactionIds`].
const ID_PATHS: [&str; 4] = ["OrgnlInstrId", "OrgnlEndToEndId", "OrgnlTxId", "OrgnlUETR"];

/// What a transaction states of its original.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Original {
    pub position: Option<EntryPosition>,
    pub payer_bank: Option<BankId>,
    pub payee_bank: Option<BankId>,
    /// The stated agents from which today's directory has given `payer_bank` and `payee_bank`. The
    /// payment may have been made under another directory.
    pub(super) agents: [Option<Agent>; 2],
    /// The stated agents that today's directory lacks. Only the payment's message can confirm them.
    pub(super) unknown_agents: [Option<Agent>; 2],
    /// The earliest of [`DATE_PATHS`].
    pub(super) date: Option<Date>,
    /// Whether one of those has another text than a date.
    has_invalid_date: bool,
    /// Present only if `OrgnlTxId` alone selects the payment.
    origin: Option<StatedOrigin>,
    /// Whether `OrgnlTxId` may be the `RtrId` of a return of the payment with this UETR.
    pub(super) may_name_return: bool,
    /// Those of [`ID_PATHS`], as they are written.
    ids: [Option<Box<str>>; 4],
    /// Those of [`AMOUNT_PATHS`].
    amounts: [Option<u64>; 2],
}

fn is_same_id(left: &str, right: &str) -> bool {
    normalize_id(left) == normalize_id(right)
}

fn parse_document(receipt: &Receipt) -> Option<Document> {
    Document::parse_remittance(receipt.remittance.as_ref()?.get_text()?).ok()
}

/// Returns whether `operation` came from a message, which may have ids beside its reference.
fn is_from_message(operation: &Operation) -> bool {
    (operation.get_content_tag())
        .is_some_and(|tag| tag.rule.get_base_rule() == ContentRule::ISO_TRANSACTION)
}

fn has_long_reference(operation: &Operation) -> bool {
    operation.get_reference().is_some_and(|own| own.as_str().chars().count() > MAX_ID_CHARACTERS)
}

/// Returns whether the transfer of `operation` has nothing that an `OrgnlTxId` could repeat.
pub fn lacks_transaction_id(operation: &Operation) -> bool {
    operation.get_reference().is_none()
        || (has_long_reference(operation) && !is_from_message(operation))
}

impl Original {
    /// Other text at `position_path` than a position is the sender's own, and is ignored.
    pub(super) fn parse_record(
        record: &Record,
        position_path: &str,
        currency: Currency,
    ) -> Result<Self> {
        let texts = DATE_PATHS.into_iter().flat_map(|path| record.list_texts(path));
        let texts = texts.map(str::trim_ascii).filter(|text| !text.is_empty());
        let dates = Vec::from_iter(texts.map(parse_date));
        let mut original = Self {
            position: record.find_text(position_path)?.and_then(|text| text.parse().ok()),
            payer_bank: None,
            payee_bank: None,
            agents: [None, None],
            unknown_agents: [None, None],
            date: dates.iter().flatten().min().copied(),
            has_invalid_date: dates.iter().any(Result::is_err),
            origin: None,
            may_name_return: false,
            ids: Default::default(),
            amounts: AMOUNT_PATHS.map(|path| record.find_amount(path, currency).ok().flatten()),
        };
        for (id, path) in original.ids.iter_mut().zip(ID_PATHS) {
            *id = record.find_text(path)?.filter(|text| !is_absent_id(text)).map(Box::from);
        }
        if original.position.is_none() && original.list_references().is_empty() {
            let message = format!(
                "it has none of OrgnlUETR, OrgnlTxId and {position_path}, or they are invalid"
            );
            bail!(Fault::new(MISSING_ELEMENT, message));
        }
        Ok(original)
    }

    /// Makes its date, `accepted_at` and `message_ids` part of the comparison, unless it has a unique name.
    pub(super) fn set_origin(
        &mut self,
        accepted_at: Option<Micros>,
        message_ids: &MessageIds,
        time_zone: &TimeZone,
    ) {
        if self.has_reusable_name() {
            self.origin = match self.has_invalid_date {
                true => Some(StatedOrigin::from_invalid_date()),
                false => StatedOrigin::new(self.date, accepted_at, message_ids, time_zone),
            };
        }
    }

    pub fn without_origin(&self) -> Self {
        Self { origin: None, ..self.clone() }
    }

    /// Returns whether only `OrgnlTxId` selects the payment.
    pub fn has_reusable_name(&self) -> bool {
        self.position.is_none() && self.get_uetr().is_none()
    }

    pub fn check_origin(&self, origin: &Origin) -> Result<()> {
        self.origin.as_ref().map_or(Ok(()), |own| own.check_origin(origin))
    }

    /// Returns whether a payment that precedes the block of `ledger_time` can match.
    pub fn may_precede(&self, ledger_time: Micros) -> bool {
        self.origin.as_ref().is_none_or(|own| own.may_precede(ledger_time))
    }

    pub fn get_uetr(&self) -> Option<&str> {
        self.ids[3].as_deref()
    }

    pub fn get_transaction_id(&self) -> Option<&str> {
        self.ids[2].as_deref()
    }

    /// Lists the references that a transfer of this name can have. A terminal's reference may be a
    /// UUID in upper case, which the ledger tells from the UETR.
    pub fn list_references(&self) -> Vec<Reference> {
        let Some(uetr) = self.get_uetr() else { return self.list_id_references() };
        let mut references = Vec::from_iter(
            [&uetr.to_ascii_lowercase(), uetr].into_iter().flat_map(Reference::try_from),
        );
        references.dedup();
        references
    }

    /// Lists the references that `OrgnlTxId` can stand for.
    pub fn list_id_references(&self) -> Vec<Reference> {
        self.get_transaction_id().map(list_id_spellings).unwrap_or_default()
    }

    /// Returns the reason of a search without a result. It denies no payment whose UETR hides its `TxId`.
    pub fn describe_absence(&self, message: &str) -> Fault {
        match (self.get_uetr(), self.position) {
            (None, None) => Fault::new(
                "NARR",
                format_args!(
                    "{message}; one with a UETR is found only by OrgnlUETR or its position"
                ),
            ),
            _ => Fault::new(UNKNOWN_ORIGINAL, message),
        }
    }

    /// Fails if `record` states an amount that no payment can have, which [`Self::parse_record`] ignores.
    pub(super) fn check_amounts(record: &Record, currency: Currency) -> Result<()> {
        AMOUNT_PATHS.iter().try_for_each(|path| record.find_amount(path, currency).map(drop))
    }

    /// Returns whether it states more than one id, so that only the entry shows a match.
    pub fn has_details(&self) -> bool {
        self.ids.iter().flatten().count() > 1
            || self.position.is_some()
            || self.origin.is_some()
            || self.needs_entry()
    }

    /// Returns whether it states what may show another payment than the one that has its reference's record.
    pub fn needs_entry(&self) -> bool {
        let may_be_return = self.may_name_return
            && self.payer_bank.is_none()
            && self.ids[2..].iter().all(Option::is_some);
        self.position.is_none()
            && (self.payee_bank.is_some()
                || self.has_unknown_agent()
                || self.amounts != [None; 2]
                || self.has_stated_date()
                || self.needs_message()
                || may_be_return)
    }

    /// A recall moves nothing, so its amounts are for the other bank to check.
    pub(super) fn without_amounts(self) -> Self {
        Self { amounts: [None; 2], ..self }
    }

    pub fn has_amount(&self, amount: u64) -> bool {
        self.amounts.iter().flatten().all(|&own| own == amount)
    }

    /// Returns this original without its `OrgnlTxId`, if that may be the hub's own id for a transfer
    /// that [`lacks_transaction_id`]. The amount then confirms the position.
    pub fn without_own_id(&self) -> Option<Self> {
        let mut original = self.clone();
        original.ids[2].take()?;
        (self.position.is_some() && self.get_uetr().is_none() && self.amounts != [None; 2])
            .then_some(original)
    }

    pub fn has_agent(&self) -> bool {
        self.agents != [None, None]
    }

    pub fn get_payer_bic(&self) -> Option<&str> {
        if let Some(Agent::UnmappedBic(bic)) = &self.agents[0] { Some(bic) } else { None }
    }

    pub fn has_unknown_agent(&self) -> bool {
        self.unknown_agents != [None, None]
    }

    pub fn without_unknown_agents(&self) -> Self {
        Self { unknown_agents: [None, None], ..self.clone() }
    }

    /// Fails if the message of `receipt` lacks a stated agent that is not in the directory.
    pub fn check_unknown_agents(&self, receipt: Option<&Receipt>) -> Result<()> {
        let Some(receipt) = receipt.filter(|_| self.has_unknown_agent()) else { return Ok(()) };
        let document = parse_document(receipt);
        for (side, agent) in self.unknown_agents.iter().enumerate() {
            let is_confirmed =
                |agent| document.as_ref().is_some_and(|own| own.has_agent(side, agent));
            ensure!(
                agent.as_ref().is_none_or(is_confirmed),
                "OrgnlTxRef has an agent that is neither in the directory nor in its message"
            );
        }
        Ok(())
    }

    /// Returns whether only the message of a payment tells it from another day's with its `TxId`.
    pub fn needs_message(&self) -> bool {
        self.has_reusable_name()
            && !self.has_stated_date()
            && (self.origin.is_some() || self.ids[..2] != [None, None] || self.has_unknown_agent())
    }

    /// Returns whether its date is compared.
    pub fn has_stated_date(&self) -> bool {
        self.origin.as_ref().is_some_and(StatedOrigin::has_date)
    }

    /// Returns this original without the banks of the agents that the message of `receipt` has too.
    /// `own_bank` is that of the hub that states it.
    pub fn confirm_agents(&self, receipt: &Receipt, own_bank: BankId) -> Option<Self> {
        let (document, operation) = (parse_document(receipt)?, &receipt.proof.entry.operation);
        let stated_sender =
            if operation.get_return().is_some() { self.payee_bank } else { self.payer_bank };
        // Another bank's message must not make its payment pass for one of `own_bank`.
        if stated_sender == Some(own_bank) && operation.get_transfer()?.0.bank != own_bank {
            return None;
        }
        let mut original = self.clone();
        for (side, bank) in
            [&mut original.payer_bank, &mut original.payee_bank].into_iter().enumerate()
        {
            bank.take_if(|_| {
                self.agents[side].as_ref().is_some_and(|own| document.has_agent(side, own))
            });
        }
        Some(original)
    }

    fn check_banks(&self, payer_bank: BankId, payee_bank: BankId) -> Result<()> {
        ensure!(
            self.payer_bank.is_none_or(|own| own == payer_bank)
                && self.payee_bank.is_none_or(|own| own == payee_bank),
            "it is from bank {payer_bank} to bank {payee_bank}, which does not match the agents"
        );
        Ok(())
    }

    fn check_uetr(&self, reference: Option<&Reference>) -> Result<()> {
        let text = reference.map_or("", Reference::as_str);
        ensure!(
            self.get_uetr().is_none_or(|uetr| uetr.eq_ignore_ascii_case(text)),
            "its reference {text:?} does not match OrgnlUETR"
        );
        Ok(())
    }

    /// Fails unless `operation`, at `position`, is this transfer, or the resolution of its reservation.
    pub fn check_transfer(&self, operation: &Operation, position: EntryPosition) -> Result<()> {
        let transfer = operation.get_transfer().filter(|_| operation.get_return().is_none());
        let (from, to, amount) = transfer.context("it is no transfer")?;
        let reservation = operation.get_resolution().map(|own| own.reservation);
        ensure!(
            self.position.is_none_or(|own| own == position || Some(own) == reservation),
            "it is not at the stated position"
        );
        self.check_uetr(operation.get_reference())?;
        let reference = operation.get_reference().map_or("", Reference::as_str);
        ensure!(!reference.is_empty() || self.get_transaction_id().is_none(), ABSENT_ID_MESSAGE);
        // A longer reference is a UETR, and only the remittance has the `TxId` beside it.
        ensure!(
            has_long_reference(operation)
                || self.get_transaction_id().is_none_or(|id| is_same_id(id, reference)),
            "its reference {reference:?} does not match OrgnlTxId"
        );
        // The record of an invalid transaction has neither its payee nor its amount.
        if from == to {
            return Ok(());
        }
        self.check_banks(from.bank, to.bank)?;
        for (path, stated) in AMOUNT_PATHS.iter().zip(self.amounts) {
            if let Some(stated) = stated.filter(|&stated| stated != amount) {
                bail!("it has {amount} minor units, but {path} has {stated}");
            }
        }
        Ok(())
    }

    /// Fails unless `operation`, at `position`, is this return. `OrgnlTxId` is then its `RtrId`, and the
    /// UETR and the agents are those of its credit.
    pub fn check_return(&self, operation: &Operation, position: EntryPosition) -> Result<()> {
        let transfer = operation.get_referenced_transfer().context("it is no return")?;
        ensure!(
            self.position.is_none_or(|own| own == position),
            "it is not at the stated position"
        );
        ensure!(
            self.get_transaction_id().is_none_or(|id| is_same_id(id, transfer.reference.as_str())),
            "its reference does not match OrgnlTxId"
        );
        let Some(credit_return) = operation.get_return() else {
            let is_invalid_transaction = transfer.from == transfer.to;
            ensure!(
                is_invalid_transaction && self.payer_bank != Some(transfer.from.bank),
                "it is no return"
            );
            return Ok(());
        };
        self.check_uetr(credit_return.original.entry.operation.get_reference())?;
        let amounts = [transfer.amount, credit_return.get_original_amount()];
        ensure!(
            self.amounts.iter().flatten().all(|own| amounts.contains(own)),
            "it has another amount"
        );
        self.check_banks(transfer.to.bank, transfer.from.bank)
    }

    /// Returns whether it states a value that only the receipt and the remittance of `operation` have.
    pub fn needs_remittance(&self, operation: &Operation) -> bool {
        let reference = operation.get_reference().map_or("", Reference::as_str);
        self.ids[..2] != [None, None]
            || self.has_unknown_agent()
            || self.needs_message()
            || self.check_origin(&Origin::new(operation, None, None)).is_err()
            || self.get_transaction_id().is_some_and(|id| !is_same_id(id, reference))
    }

    /// Fails if the payment of `operation` has another origin, or other ids or unknown agents. Returns
    /// whether it is a message. `receipt` is absent for a rejection, and after pruning.
    pub fn check_remittance(
        &self,
        operation: &Operation,
        receipt: Option<&Receipt>,
    ) -> Result<bool> {
        if self.origin.is_some() && operation.get_return().is_none() {
            let ledger_time = receipt.map(|own| own.certificate.header.ledger_time);
            self.check_origin(&Origin::new(
                operation,
                ledger_time,
                receipt.and_then(|own| own.remittance.as_ref()),
            ))?;
        }
        let reference = operation.get_reference().map_or("", Reference::as_str);
        self.check_unknown_agents(receipt)?;
        let Some(document) = receipt.and_then(parse_document) else {
            if self.get_transaction_id().is_some_and(|id| !is_same_id(id, reference)) {
                ensure!(
                    !self.may_name_return || receipt.is_none(),
                    "it has no TxId to match OrgnlTxId"
                );
                ensure!(
                    self.get_uetr().is_some() || !lacks_transaction_id(operation),
                    ABSENT_ID_MESSAGE
                );
            }
            return Ok(false);
        };
        for ((path, stated), actual) in ID_PATHS[..3].iter().zip(&self.ids).zip(document.read_ids())
        {
            let Some(stated) = stated else { continue };
            // Hubs fill in their own ids where the payment had none. Without a UETR, the `TxId` is the name.
            let is_own_id = is_absent_id(&actual);
            let is_match = match *path {
                "OrgnlTxId" => {
                    is_same_id(stated, reference)
                        || (is_own_id && self.get_uetr().is_some() && !self.may_name_return)
                }
                _ => is_own_id,
            };
            ensure!(
                is_match || is_same_id(stated, &actual),
                "its id {actual:?} does not match {path}"
            );
        }
        Ok(true)
    }
}

/// Names the entry that `result` has compared with an [`Original`].
pub fn describe_mismatch<T>(result: Result<T>, position: EntryPosition) -> Result<T> {
    result.with_context(|| format!("the payment at {position}")).with_code(UNKNOWN_ORIGINAL)
}
