//! The presentation of a request's result, and `verify-receipt`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use serde::Serialize;
use serde::de::DeserializeOwned;
use wulan_client::{ClientError, ProofJsonError, ReferenceLookup, parse_proof_json};
use wulan_types::{
    Absence, BankAction, BlockCertificate, ConsortiumAction, Currency, Enrolment, EntryPosition,
    Operation, Outcome, PaymentDate, PaymentStatus, PaymentTerms, PermissionUpdate, Permissions,
    Receipt, Reference, ReferencedTransfer, Refusal, Rejection, Remittance, RequestId, ReturnLink,
    Signed, Threshold,
};

use crate::currency::{describe_amount, describe_currency};
use crate::files::GenesisFile;
use crate::output::{Exit, Printer, format_time};

#[derive(Args)]
pub struct VerifyReceiptArguments {
    /// A file that `--receipt` wrote, or the `receipt` of a row of `feed --json`
    #[arg(value_name = "RECEIPT_FILE")]
    path: PathBuf,
    #[command(flatten)]
    genesis: GenesisFile,
}

/// The `status` field of the JSON output.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Settled,
    /// Only `verify-receipt` reports it. The caller that repeats an operation gets `Settled`.
    AlreadySettled,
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
    message: String,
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
    /// Whether another request carried out the operation.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_repeat: bool,
    /// Where the payment settled, if `receipt` is that of a repeat.
    #[serde(skip_serializing_if = "Option::is_none")]
    first_position: Option<EntryPosition>,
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
            is_repeat: false,
            first_position: None,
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

/// Escapes the payer's text, so that it cannot control the terminal or imitate another line.
pub fn describe_remittance(remittance: &Remittance) -> String {
    match remittance.get_text() {
        Some(text) => format!("{text:?}"),
        None if remittance.is_encrypted() => "unreadable".into(),
        None => format!("hex {}", hex::encode(&remittance.0)),
    }
}

fn describe_terms(terms: PaymentTerms) -> String {
    let date = terms.date.map(|date| match date {
        PaymentDate::Day(day) => format!(", dated {day}"),
        PaymentDate::AcceptedAt(time) => format!(", accepted at {}", format_time(time)),
    });
    date.into_iter()
        .chain(terms.deadline.map(|time| format!(", due by {}", format_time(time))))
        .collect()
}

pub fn describe_operation(operation: &Operation) -> String {
    let terms = describe_terms(operation.get_terms());
    match operation {
        Operation::DeclareList(list) => format!("declare a payment list dated {}", list.date),
        Operation::ImportVerdict(import) => {
            format!("import the verdict on reference {:?}", import.reference.as_str())
        }
        Operation::Transfer { from, to, amount } => {
            format!("transfer of {amount} from {from} to {to}")
        }
        Operation::ReferencedTransfer(transfer) => {
            let ReferencedTransfer { from, to, amount, reference, .. } = &**transfer;
            format!(
                "transfer of {amount} from {from} to {to} with reference {:?}{terms}",
                reference.as_str()
            )
        }
        Operation::Return(credit_return) => {
            let ReferencedTransfer { from, to, amount, reference, .. } = &credit_return.transfer;
            format!(
                "return of {amount} from {from} to {to} with reference {:?}, of the credit at {}, for reason {}{terms}",
                reference.as_str(),
                credit_return.get_original_position(),
                credit_return.reason
            )
        }
        Operation::Balance { account } => format!("balance of {account}"),
        Operation::Bank(action) | Operation::RenewedBank(action, _) => match **action {
            BankAction::OpenAccount { account } => format!("open account {account}"),
            BankAction::SetFrozen { account, is_frozen: true } => {
                format!("freeze account {account}")
            }
            BankAction::SetFrozen { account, .. } => format!("unfreeze account {account}"),
            BankAction::EnrolTerminal { terminal }
            | BankAction::Enrol(Enrolment { terminal, .. }) => format!("enrol terminal {terminal}"),
            BankAction::EnrolRestricted { enrolment: Enrolment { terminal, .. }, permissions }
            | BankAction::EnrolApproved(wulan_types::ApprovedEnrolment {
                enrolment: Enrolment { terminal, .. },
                permissions,
                ..
            }) => {
                format!("enrol terminal {terminal} ({})", describe_permissions(permissions))
            }
            BankAction::EnrolPartial { enrolment: Enrolment { terminal, .. }, update } => {
                format!("enrol terminal {terminal} ({})", describe_limits(update))
            }
            BankAction::SetAddresses(ref new) => format!(
                "move the replica to peer address {:?} and client address {:?}",
                new.peer_address, new.client_address
            ),
            BankAction::PublishKeys { keys, revokes_previous } => format!(
                "publish reading key {} and the tag key with digest {}{}",
                keys.reading_key,
                keys.tag_key_digest,
                describe_revocation(revokes_previous)
            ),
            BankAction::BarAdminPayments => "bar the admin key from paying".into(),
            BankAction::BarWithApprover { approver } => {
                format!("bar the admin key from paying, with the approver {approver}")
            }
            BankAction::RevokeTerminal { terminal } => format!("revoke terminal {terminal}"),
        },
        Operation::Consortium(request) => describe_consortium_action(&request.proposal.action),
    }
}

fn describe_revocation(revokes_previous: bool) -> &'static str {
    if revokes_previous { ", without a grace period" } else { "" }
}

pub fn describe_permissions(permissions: Permissions) -> String {
    let Permissions { first_account, last_account, max_amount } = permissions;
    let accounts = Some((first_account, last_account));
    describe_limits(PermissionUpdate { accounts, max_amount: Some(max_amount) })
}

fn describe_limits(limits: PermissionUpdate) -> String {
    let accounts = limits.accounts.map(|range| match range {
        (0, u32::MAX) => "all accounts".into(),
        (first, last) => format!("account numbers {first} to {last}"),
    });
    let amount = limits.max_amount.map(|max_amount| match max_amount {
        0 => "read-only".into(),
        u64::MAX => "any amount".into(),
        _ => format!("at most {max_amount} in one transfer"),
    });
    accounts.into_iter().chain(amount).collect::<Vec<_>>().join(", ")
}

pub fn describe_consortium_action(action: &ConsortiumAction) -> String {
    match action {
        ConsortiumAction::AddBank { registration, reference_limits } => {
            let wulan_types::NewBank { bank, name, admin_key, .. } = &registration.value;
            format!(
                "add {name:?} as bank {bank} without a replica, with admin key {admin_key} and up to {} references",
                reference_limits.capacity
            )
        }
        ConsortiumAction::CloseBank { bank } => {
            format!("close bank {bank} for ever to all payments except returns")
        }
        ConsortiumAction::AddNode(registration) => {
            let wulan_types::NewNode { node, bank, transport_key, addresses, .. } =
                &registration.value;
            let owner = bank.map_or("no bank".into(), |bank| format!("bank {bank}"));
            format!(
                "let node {node} of {owner} read the entries of every bank, at {:?} with transport key {transport_key}",
                addresses.peer_address
            )
        }
        ConsortiumAction::RemoveNode { node } => format!("close the links of node {node}"),

        ConsortiumAction::Issue { account, amount } => format!("issue {amount} to {account}"),
        ConsortiumAction::Withdraw { account, amount } => {
            format!("withdraw {amount} from {account}")
        }
        ConsortiumAction::SetDebitCap { bank, cap: Some(cap) } => {
            format!("set the debit cap of bank {bank} to {cap}")
        }
        ConsortiumAction::SetDebitCap { bank, cap: None } => {
            format!("remove the debit cap of bank {bank}")
        }
        ConsortiumAction::SetReferenceLimits { bank, limits } => format!(
            "let bank {bank} hold {} references, each for {} hours",
            limits.capacity,
            limits.window_us as f64 / 3.6e9
        ),
        ConsortiumAction::SetInstantReferenceLimits { bank, limits } => format!(
            "let bank {bank} hold {} references of instant payments, each for {} minutes",
            limits.capacity,
            limits.window_us as f64 / 6e7
        ),
        ConsortiumAction::SetApprover { bank, approver } => {
            format!("let key {approver} approve the enrolments of bank {bank}")
        }
        ConsortiumAction::RequireEncryption => "permanently require encrypted remittances".into(),
        ConsortiumAction::SetRegulator { key, revokes_previous } => {
            let reader = key.map_or("no regulator".into(), |key| format!("regulator {key}"));
            format!(
                "let {reader} read all later remittances{}",
                describe_revocation(*revokes_previous)
            )
        }
        ConsortiumAction::SetTimeZone(zone) => {
            format!("date payments in the time zone {zone}, from the next day on")
        }
        ConsortiumAction::SetReferenceShare { bank, percent } => {
            format!("let one key of bank {bank} hold {percent}% of the free reference capacity")
        }
        ConsortiumAction::CloseDay { day, not_before: 0 } => {
            format!("close business day {day} at once")
        }
        ConsortiumAction::CloseDay { day, not_before } => {
            format!("close business day {day}, not before {}", format_time(*not_before))
        }
        ConsortiumAction::SetCurrency(currency) => {
            format!("set the currency permanently to {}", describe_currency(*currency))
        }
        ConsortiumAction::ReplaceKeys(keys) => crate::members::describe_replacement(keys),
        ConsortiumAction::SetSuspended { bank, is_suspended: true } => {
            format!("suspend bank {bank}")
        }
        ConsortiumAction::SetSuspended { bank, .. } => format!("reinstate bank {bank}"),
        ConsortiumAction::ActivateRules { version } => format!("activate rules version {version}"),
        ConsortiumAction::ForceRules { version } => {
            format!("activate rules version {version}, and STOP the replicas that lack it")
        }
        ConsortiumAction::PinReplication(Some(mode)) => format!("pin {mode} replication"),
        ConsortiumAction::SetRetention(policy) => policy.to_string(),
        ConsortiumAction::ExcludeHistory(ranges) => {
            let ranges: Vec<_> = ranges.iter().map(ToString::to_string).collect();
            format!(
                "set the blocks that need neither a copy nor an archive to [{}]",
                ranges.join(", ")
            )
        }
        ConsortiumAction::PinReplication(None) => "unpin the replication mode".into(),
        ConsortiumAction::SetProtocolRules(rules) => {
            let pinned = rules.pinned.map_or("none".into(), |protocol| protocol.to_string());
            let barred: Vec<_> = rules.barred.iter().map(ToString::to_string).collect();
            format!("set the protocol rules to pinned {pinned}, barred [{}]", barred.join(", "))
        }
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
    Ok(verify_receipt(&arguments.genesis, receipt, printer)?.print_with_advice("", printer))
}

pub fn verify_receipt(
    genesis: &GenesisFile,
    receipt: Receipt,
    printer: Printer,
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
    } else {
        let BlockCertificate { header, signatures } = &receipt.certificate;
        let keys = &committee.get_at_epoch(header.epoch).keys;
        if signatures
            .iter()
            .any(|&(bank, _)| committee.is_retired_key(bank, &keys[usize::from(bank)]))
        {
            printer.print_note("note: a key that signed this receipt has since been replaced; if you got the receipt after that, confirm it with a new `wulan statement --day`");
        }
        let result = match receipt.proof.entry.get_late_return() {
            Some(_) => RequestResult::from_inconclusive(
                receipt.proof.entry.id,
                Rejection::ReturnWindowEnded,
            ),
            None => RequestResult::from_receipt(receipt),
        };
        let status = if result.is_repeat { Status::AlreadySettled } else { result.status };
        RequestResult { status, currency: cluster.get_currency(), ..result }
    };
    Ok(result)
}
