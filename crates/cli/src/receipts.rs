//! The presentation of a request's result, and `verify-receipt`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use serde::Serialize;
use serde::de::DeserializeOwned;
use wulan_client::{ClientError, ProofJsonError, ReferenceLookup, parse_proof_json};
use wulan_types::{
    Absence, Currency, EntryPosition, Outcome, PaymentStatus, Receipt, Reference, Refusal,
    Rejection, Remittance, RequestId, ReturnLink, ReturnReason, Signed, Threshold,
};

use crate::confirmation::ConfirmationArguments;
use crate::descriptions::{describe_amount, describe_operation, describe_remittance};
use crate::files::GenesisFile;
use crate::output::{Exit, Printer, format_time};

#[derive(Args)]
pub struct VerifyReceiptArguments {
    /// A file that `--receipt` wrote, or the `receipt` of a row of `feed --json`
    #[arg(value_name = "RECEIPT_FILE")]
    path: PathBuf,
    #[command(flatten)]
    genesis: GenesisFile,
    #[command(flatten)]
    confirmation: ConfirmationArguments,
}

/// The `status` field of the JSON output.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Settled,
    /// Only `verify-receipt` reports it. The caller that repeats an operation gets `Settled`.
    AlreadySettled,
    /// Only `verify-receipt` reports it, for an entry that has a reference but moves no money.
    Recorded,
    /// Not final: the payee has yet to answer.
    Reserved,
    Rejected,
    NeverExecuted,
    Refused,
    Unknown,
    Invalid,
}

impl Status {
    fn get_label_and_exit(self) -> (&'static str, Exit) {
        match self {
            Self::Settled => ("settled", Exit::Success),
            Self::AlreadySettled => ("repeat", Exit::Repeat),
            Self::Recorded => ("recorded", Exit::Repeat),
            Self::Reserved => ("reserved", Exit::Unknown),
            Self::Rejected => ("rejected", Exit::Rejected),
            Self::NeverExecuted => ("never executed", Exit::Rejected),
            Self::Refused => ("refused", Exit::Refused),
            Self::Unknown => ("unknown", Exit::Unknown),
            Self::Invalid => ("invalid", Exit::Invalid),
        }
    }
}

/// What is known of one request or query.
#[derive(Serialize)]
pub struct RequestResult {
    status: Status,
    pub message: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    request_id: Option<String>,
    /// The stable name of a rejection or a refusal.
    #[serde(skip_serializing_if = "Option::is_none")]
    code: Option<serde_json::Value>,
    #[serde(skip_serializing_if = "Option::is_none")]
    balance: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub currency: Option<Currency>,
    #[serde(skip_serializing_if = "Option::is_none")]
    return_link: Option<ReturnLink>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reference: Option<Reference>,
    #[serde(skip_serializing_if = "Option::is_none")]
    remittance: Option<Remittance>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_unreadable: bool,
    /// Whether a holder of retired keys could have made the receipt up.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_retired_signers: bool,
    /// Whether another request carried out the operation.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_repeat: bool,
    /// Where the payment settled, if `receipt` is that of a repeat.
    #[serde(skip_serializing_if = "Option::is_none")]
    first_position: Option<EntryPosition>,
    /// The position of a two-phase payment's reservation.
    #[serde(skip_serializing_if = "Option::is_none")]
    reservation: Option<EntryPosition>,
    #[serde(skip_serializing_if = "Option::is_none")]
    decline_reason: Option<ReturnReason>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub receipt: Option<Receipt>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub absences: Vec<Signed<Absence>>,
}

impl RequestResult {
    pub fn new(status: Status, id: Option<RequestId>, message: impl ToString) -> Self {
        Self {
            status,
            message: message.to_string(),
            request_id: id.map(|id| id.to_string()),
            code: None,
            balance: None,
            currency: None,
            return_link: None,
            reference: None,
            remittance: None,
            is_unreadable: false,
            has_retired_signers: false,
            is_repeat: false,
            first_position: None,
            reservation: None,
            decline_reason: None,
            receipt: None,
            absences: Vec::new(),
        }
    }

    pub fn from_refusal(id: Option<RequestId>, reason: Refusal) -> Self {
        Self { code: serde_json::to_value(reason).ok(), ..Self::new(Status::Refused, id, reason) }
    }

    pub fn from_inconclusive(id: RequestId, reason: Rejection) -> Self {
        let code = serde_json::to_value(reason).ok();
        Self { code, ..Self::new(Status::Unknown, Some(id), reason.get_inconclusive_message()) }
    }

    pub fn from_error(id: Option<RequestId>, error: ClientError) -> Self {
        match error {
            ClientError::Refused(reason) => Self::from_refusal(id, reason),
            ClientError::FalseRow(_) | ClientError::InvalidStatement(_) => {
                Self::new(Status::Invalid, id, error)
            }
            _ => Self::new(Status::Unknown, id, error),
        }
    }

    pub fn from_lookup(reference: Reference, lookup: ReferenceLookup) -> Self {
        if let Some(receipt) = lookup.receipt {
            return Self::from_receipt(*receipt);
        }
        let (text, encode_code) =
            (reference.as_str(), |reason: Rejection| serde_json::to_value(reason).ok());
        let (status, code, message) = match lookup.status {
            PaymentStatus::Settled(position) => (
                Status::Settled,
                None,
                format!(
                    "reference {text:?} settled at {position}; the replicas have pruned its receipt"
                ),
            ),
            PaymentStatus::Rejected { reason, .. } => (
                Status::Rejected,
                encode_code(reason),
                format!("the payment with reference {text:?}: {reason}"),
            ),
            PaymentStatus::Reserved(position) => (
                Status::Reserved,
                None,
                format!(
                    "the payment with reference {text:?} is reserved at {position}, and its payee has yet to answer"
                ),
            ),
            PaymentStatus::Unused => (
                Status::Unknown,
                Some("unused_reference".into()),
                format!(
                    "the retained history has no settlement or final rejection with reference {text:?}; one may still settle, and `wulan find-payment` searches archives"
                ),
            ),
            _ => (
                Status::Unknown,
                encode_code(Rejection::ContentNotComparable),
                format!(
                    "the bank has used reference {text:?}, but the replicas cannot show the result; a statement does"
                ),
            ),
        };
        let first_position = lookup.status.get_position().filter(|_| status == Status::Settled);
        Self {
            code,
            first_position,
            reservation: lookup.status.get_position().filter(|_| status == Status::Reserved),
            reference: Some(reference),
            ..Self::new(status, None, message)
        }
    }

    /// Marks the result as a repeat if its receipt is that of another request than `id`.
    pub fn mark_repeat(mut self, id: RequestId) -> Self {
        self.is_repeat |= self.receipt.as_ref().is_some_and(|receipt| receipt.proof.entry.id != id);
        self
    }

    /// `receipt` is verified.
    pub fn from_receipt(receipt: Receipt) -> Self {
        let entry = &receipt.proof.entry;
        if let Some(reason) = entry.get_inconclusive_rejection() {
            return Self::from_inconclusive(entry.id, reason);
        }
        let mut result =
            Self::new(Status::Settled, Some(entry.id), describe_operation(&entry.operation));
        match entry.outcome {
            Outcome::Settled | Outcome::Applied => {}
            Outcome::AlreadySettled { height, index } => {
                result.message += &format!(" settled earlier, at height {height}, index {index}");
            }
            Outcome::Reserved { .. } | Outcome::AlreadyReserved { .. } => {
                result.status = Status::Reserved;
                result.message += " awaited its payee's answer, so this is no proof of a payment";
            }
            Outcome::AlreadyApplied => result.message += ", which took effect earlier",
            Outcome::Balance(balance) => {
                result.message += &format!(" is {balance}");
                result.balance = Some(balance);
            }
            Outcome::Rejected(reason) => {
                result.status = Status::Rejected;
                result.message += &format!(": {reason}");
                result.code = serde_json::to_value(reason).ok();
            }
        }
        (result.is_repeat, result.first_position) =
            (entry.is_repeat(), receipt.get_first_position());
        let resolution = entry.operation.get_resolution();
        result.reservation =
            receipt.get_reservation_position().or(resolution.map(|own| own.reservation));
        result.decline_reason = resolution.and_then(|own| own.reason);
        result.return_link = entry.operation.get_return().map(|own| own.create_link());
        let reference = entry.operation.get_reference().cloned();
        let mut remittance = receipt.remittance.clone();
        result.is_unreadable = remittance.take_if(|own| own.is_encrypted()).is_some();
        Self { reference, remittance, receipt: Some(receipt), ..result }
    }

    /// Returns the balance, or the amount of a transfer or a return.
    pub fn get_amount(&self) -> Option<u64> {
        let transfer = self.receipt.as_ref()?.proof.entry.operation.get_transfer();
        self.balance.or(transfer.map(|(.., amount)| amount))
    }

    /// Prints the result, with `advice` after the text form, and returns its exit code.
    pub fn print_with_advice(&self, advice: &str, printer: Printer) -> Exit {
        let (label, exit) = self.status.get_label_and_exit();
        let mut text = format!("{label}: {}\n", self.message);
        if let (Some(amount), Some(_)) = (self.get_amount(), self.currency) {
            text += &format!("  amount    {}\n", describe_amount(amount, self.currency));
        }
        if let Some(id) = &self.request_id {
            text += &format!("  request   {id}\n");
        }
        if self.is_repeat {
            text += "  repeat    it took effect once, and the repeat changed nothing\n";
        }
        let remittance = self.receipt.as_ref().and_then(|receipt| receipt.remittance.as_ref());
        if let Some(remittance) = remittance.filter(|data| !data.0.is_empty()) {
            text += &format!("  remittance {}\n", describe_remittance(remittance));
        }
        if let Some(Receipt { proof, certificate, .. }) = &self.receipt {
            let header = &certificate.header;
            // A payee books each position once, so it must not see that of a repeat.
            if !proof.entry.is_repeat() {
                text += &format!(
                    "  position  height {}, index {} (epoch {}, {})\n  time      {}\n",
                    header.height,
                    proof.index,
                    header.epoch,
                    header.protocol,
                    format_time(header.ledger_time),
                );
            }
            text += &format!(
                "  proof     {} replica signatures, verified\n",
                certificate.signatures.len()
            );
        }
        printer.print_result(self, &(text + advice));
        exit
    }
}

/// Reads a proof. One with a field that it does not cover yields the result `invalid`.
pub fn read_proof_file<T: DeserializeOwned>(
    path: &Path,
    description: &str,
) -> Result<Result<T, RequestResult>> {
    let text =
        std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    match parse_proof_json(&text) {
        Err(error @ ProofJsonError::UnknownField(_)) => {
            Ok(Err(RequestResult::new(Status::Invalid, None, error)))
        }
        result => {
            result.map(Ok).with_context(|| format!("{} is not {description}", path.display()))
        }
    }
}

pub fn run_verify_receipt(arguments: VerifyReceiptArguments, printer: Printer) -> Result<Exit> {
    let receipt: Receipt = match read_proof_file(&arguments.path, "a receipt")? {
        Ok(receipt) => receipt,
        Err(result) => return Ok(result.print_with_advice("", printer)),
    };
    let result = verify_receipt(&arguments.genesis, &arguments.confirmation, receipt)?;
    Ok(result.print_with_advice("", printer))
}

pub fn verify_receipt(
    genesis: &GenesisFile,
    confirmation: &ConfirmationArguments,
    receipt: Receipt,
) -> Result<RequestResult> {
    let cluster = genesis.open_cluster()?;
    let committee = cluster.get_committee();
    let result = if !receipt.proof.verify_inclusion(&receipt.certificate.header) {
        RequestResult::new(
            Status::Invalid,
            None,
            "the entry is not in the block that the header names",
        )
    } else if !receipt.verify_entry(&committee) {
        let message = "the remittance is not that of the entry's request in this cluster";
        RequestResult::new(Status::Invalid, None, message)
    } else if !receipt.certificate.verify_signatures(&committee) {
        let message = format!(
            "the header lacks {} valid signatures of cluster {} after the {} key changes in {}; `wulan members` fetches later ones",
            committee.get_threshold(Threshold::ExecutionResult),
            committee.cluster_id,
            committee.get_change_count(),
            genesis.get_change_file().0.display()
        );
        RequestResult::new(Status::Invalid, None, message)
    } else if committee.is_backdated(&receipt.proof.entry, &receipt.certificate.header) {
        RequestResult::new(
            Status::Invalid,
            None,
            "the request is newer than the block that holds it",
        )
    } else if let Some(result) = confirmation.find_doubt(&cluster, &receipt)? {
        result
    } else {
        let entry = &receipt.proof.entry;
        let is_message =
            entry.operation.get_reference().is_some() && entry.get_movement().is_none();
        let result = match receipt.proof.entry.get_late_return() {
            Some(_) => RequestResult::from_inconclusive(
                receipt.proof.entry.id,
                Rejection::ReturnWindowEnded,
            ),
            None => RequestResult::from_receipt(receipt),
        };
        let is_repeat = result.is_repeat && result.status != Status::Reserved;
        let status = match result.status {
            _ if is_repeat => Status::AlreadySettled,
            Status::Settled if is_message => Status::Recorded,
            status => status,
        };
        RequestResult { status, currency: cluster.get_currency(), ..result }
    };
    Ok(result)
}
