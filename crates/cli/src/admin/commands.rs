//! `admin`: what a bank does with its admin key.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use serde_json::json;
use wulan_types::{
    AccountId, ApprovedEnrolment, BankAction, BankId, DAY, Ed25519, Enrolment, Genesis, Micros,
    Operation, PermissionUpdate, Permissions, PublicKey, SignatureScheme,
};

use crate::admin::key::{resolve_admin_key, submit_admin_operation};
use crate::admin::liquidity::AlertArguments;
use crate::admin::members::AddressArguments;
use crate::admin::proposals::approval::{
    ApproveArguments, ConfirmArguments, SubmitArguments, run_approve, run_confirm, run_submit,
};
use crate::admin::proposals::arguments::ProposeCommand;
use crate::admin::proposals::propose::run_propose;
use crate::admin::tables::{ListArguments, run_list};
use crate::files::{GenesisFile, read_key_file};
use crate::output::{Exit, Printer};
use crate::parsers::{parse_account_range, parse_amount};
use crate::payments::reservations::AcceptanceArguments;
use crate::terminal::{SubmissionArguments, check_bank};

const APPROVAL_VALIDITY: Micros = 7 * DAY;

#[derive(Subcommand)]
pub enum AdminCommand {
    /// Open an account of the key's bank, with a balance of zero
    OpenAccount(AccountArguments),
    /// Stop an account's transfers
    Freeze(AccountArguments),
    /// Allow a frozen account's transfers again
    Unfreeze(AccountArguments),
    /// Sign an enrolment with a terminal key, for the bank's admin to submit; offline
    RequestEnrolment(RequestEnrolmentArguments),
    /// Let a terminal key debit and read the bank's accounts, or change the limits that the options name
    Enrol(EnrolmentArguments),
    /// Sign an enrolment and its limits with the approver's key, for a barred admin key to submit; offline
    ApproveEnrolment(ApproveEnrolmentArguments),
    /// Withdraw a terminal key's rights
    Revoke(RevocationArguments),
    /// Stop this admin key and its successors from paying, and from letting a terminal pay without the
    /// approver; it cannot be reversed
    BarPayments {
        /// The public key of the approver, from `wulan keygen --terminal`
        #[arg(long, value_name = "KEY")]
        approver: PublicKey,
        #[command(flatten)]
        submission: SubmissionArguments,
    },
    /// Make other banks' payments to this bank wait for `wulan accept` or `wulan decline`
    RequireAcceptance {
        #[command(flatten)]
        rule: AcceptanceArguments,
        #[command(flatten)]
        submission: SubmissionArguments,
    },
    /// Replace the thresholds whose crossings the bank's feed reports
    SetAlerts {
        #[command(flatten)]
        alerts: AlertArguments,
        #[command(flatten)]
        submission: SubmissionArguments,
    },
    /// List the bank's terminals or accounts, or the debit caps that it may read
    List(ListArguments),
    /// Announce that the bank's replica moves
    SetAddresses {
        #[command(flatten)]
        addresses: AddressArguments,
        #[command(flatten)]
        submission: SubmissionArguments,
    },
    /// Publish the latest keys of reading.key and tag.key, once the bank's terminals have both files
    PublishKeys {
        /// Refuse the previous keys at once, and not after 3 minutes
        #[arg(long)]
        revoke: bool,
        #[command(flatten)]
        submission: SubmissionArguments,
    },
    /// Write a proposal for an action that a quorum of banks must approve; offline
    #[command(subcommand)]
    Propose(ProposeCommand),
    /// Sign a proposal with a bank's admin key; offline
    Approve(ApproveArguments),
    /// Submit a proposal with its approvals
    Submit(SubmitArguments),
    /// Wait until the keys of a submitted replace-keys proposal may be installed
    Confirm(ConfirmArguments),
}

#[derive(Args)]
pub struct AccountArguments {
    /// The account, such as 7-1042
    account: AccountId,
    #[command(flatten)]
    submission: SubmissionArguments,
}

#[derive(Args)]
pub struct RequestEnrolmentArguments {
    /// The index of the bank that may enrol the key
    #[arg(long, value_name = "INDEX")]
    bank: BankId,
    /// The terminal key
    #[arg(long, env = "WULAN_KEY", value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    genesis: GenesisFile,
}

#[derive(Args)]
pub struct EnrolmentArguments {
    /// The line that `wulan admin request-enrolment` or `approve-enrolment` printed
    #[arg(value_parser = check_enrolment_text)]
    enrolment: String,
    #[command(flatten)]
    limits: LimitArguments,
    #[command(flatten)]
    submission: SubmissionArguments,
}

#[derive(Args)]
pub struct ApproveEnrolmentArguments {
    /// The line that `wulan admin request-enrolment` printed
    enrolment: Enrolment,
    #[command(flatten)]
    limits: LimitArguments,
    /// The approver's key
    #[arg(long, env = "WULAN_KEY", value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    genesis: GenesisFile,
}

#[derive(Args)]
struct LimitArguments {
    /// Let the key read, but not debit
    #[arg(long, conflicts_with = "max_amount")]
    read_only: bool,
    /// Let the key read and debit only this account or inclusive range, such as 7-100..7-199
    #[arg(long, value_name = "FIRST[..LAST]", value_parser = parse_account_range)]
    accounts: Option<(AccountId, AccountId)>,
    /// The largest amount of one transfer, in minor units
    #[arg(long, value_name = "AMOUNT", value_parser = parse_amount)]
    max_amount: Option<u64>,
}

fn check_enrolment_text(text: &str) -> Result<String> {
    PermissionUpdate { accounts: None, max_amount: None }.parse_enrolment(text)?;
    Ok(text.into())
}

impl LimitArguments {
    fn create_update(&self) -> PermissionUpdate {
        PermissionUpdate {
            accounts: self.accounts.map(|(first, last)| (first.number, last.number)),
            max_amount: self.read_only.then_some(0).or(self.max_amount),
        }
    }
}

#[derive(Args)]
pub struct RevocationArguments {
    /// The public key that `wulan keygen --terminal` printed
    public_key: PublicKey,
    #[command(flatten)]
    submission: SubmissionArguments,
}

pub async fn run_admin(command: AdminCommand, printer: Printer) -> Result<Exit> {
    let (action, submission) = match command {
        AdminCommand::OpenAccount(AccountArguments { account, submission }) => {
            (BankAction::OpenAccount { account }, submission)
        }
        AdminCommand::Freeze(AccountArguments { account, submission }) => {
            (BankAction::SetFrozen { account, is_frozen: true }, submission)
        }
        AdminCommand::Unfreeze(AccountArguments { account, submission }) => {
            (BankAction::SetFrozen { account, is_frozen: false }, submission)
        }
        AdminCommand::RequestEnrolment(arguments) => return request_enrolment(arguments, printer),
        AdminCommand::Enrol(EnrolmentArguments { enrolment, limits, submission }) => {
            let action = limits.create_update().parse_enrolment(&enrolment)?;
            if let Some(enrolment) = Operation::Bank(action.clone().into()).get_enrolment() {
                check_enrolment(enrolment, &limits, &submission.terminal.genesis.read_genesis()?)?;
            }
            (action, submission)
        }
        AdminCommand::ApproveEnrolment(arguments) => return approve_enrolment(arguments, printer),
        AdminCommand::Revoke(RevocationArguments { public_key, submission }) => {
            (BankAction::RevokeTerminal { terminal: public_key }, submission)
        }
        AdminCommand::BarPayments { approver, submission } => {
            (BankAction::BarWithApprover { approver }, submission)
        }
        AdminCommand::RequireAcceptance { rule, submission } => {
            let terminal = submission.terminal.create_terminal(None)?;
            let bank = resolve_admin_key(&terminal, terminal.public_key).await?;
            let operation =
                Operation::Bank(BankAction::SetAcceptance(rule.create_rule(bank)?).into());
            return submit_admin_operation(&submission, &terminal, operation, printer).await;
        }
        AdminCommand::SetAlerts { alerts, submission } => {
            (BankAction::SetAlertRules(alerts.into_rules()?), submission)
        }
        AdminCommand::List(arguments) => return run_list(arguments, printer).await,
        AdminCommand::SetAddresses { addresses, submission } => {
            (BankAction::SetAddresses(addresses.into_addresses()?), submission)
        }
        AdminCommand::PublishKeys { revoke, submission } => {
            let keys = submission.terminal.key_files.read_keys(&submission.terminal.key)?.get_public_keys().context(
                "expected reading.key and tag.key beside --key; `wulan keygen --reading-key FILE` and `wulan keygen --tag-key FILE` create them",
            )?;
            (BankAction::PublishKeys { keys, revokes_previous: revoke }, submission)
        }
        AdminCommand::Propose(command) => return run_propose(command, printer),
        AdminCommand::Approve(arguments) => return run_approve(arguments, printer),
        AdminCommand::Confirm(arguments) => return run_confirm(arguments, printer).await,
        AdminCommand::Submit(arguments) => return run_submit(arguments, printer).await,
    };
    let terminal = submission.terminal.create_terminal(None)?;
    submit_admin_operation(&submission, &terminal, Operation::Bank(Box::new(action)), printer).await
}

fn request_enrolment(arguments: RequestEnrolmentArguments, printer: Printer) -> Result<Exit> {
    let cluster = arguments.genesis.open_cluster()?;
    check_bank(&cluster, arguments.bank)?;
    let signer = read_key_file(&arguments.key)?;
    let text = Enrolment::sign(&*signer, cluster.get_id(), arguments.bank)?.to_string();
    printer.print_result(&json!({"enrolment": text}), &text);
    Ok(Exit::Success)
}

fn approve_enrolment(arguments: ApproveEnrolmentArguments, printer: Printer) -> Result<Exit> {
    let ApproveEnrolmentArguments { enrolment, limits, key, genesis } = arguments;
    let genesis = genesis.read_genesis()?;
    check_enrolment(&enrolment, &limits, &genesis)?;
    let permissions = limits.create_update().apply_to(Permissions::UNRESTRICTED);
    let (cluster_id, expires_at) =
        (genesis.compute_cluster_id(), wulan_node::get_unix_time() + APPROVAL_VALIDITY);
    let text = ApprovedEnrolment::sign(
        &*read_key_file(&key)?,
        &cluster_id,
        enrolment,
        permissions,
        expires_at,
    )?
    .to_string();
    printer.print_result(&json!({"enrolment": text}), &text);
    Ok(Exit::Success)
}

/// Replicas would refuse the whole request as `invalid_signature`, which does not name the proof.
fn check_enrolment(
    enrolment: &Enrolment,
    limits: &LimitArguments,
    genesis: &Genesis,
) -> Result<()> {
    if let Some((first, last)) = limits.accounts {
        let bank = enrolment.bank;
        ensure!(
            first.bank == bank && last.bank == bank,
            "--accounts is {first}..{last}, expected accounts of bank {bank}"
        );
    }
    ensure!(
        Ed25519.verify_all(&[enrolment.create_check(&genesis.compute_cluster_id())]),
        "the proof is not the signature of key {} for bank {} of cluster {:?}",
        enrolment.terminal,
        enrolment.bank,
        genesis.name
    );
    Ok(())
}
