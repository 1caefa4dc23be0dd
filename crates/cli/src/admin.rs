//! `admin`: what a bank does with its admin key.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use serde_json::json;
use wulan_types::{
    AccountId, BankAction, Ed25519, Enrolment, Genesis, Operation, PublicKey, ReplicaId,
    SignatureScheme,
};

use crate::files::{GenesisFile, read_key_file};
use crate::output::{Exit, Printer};
use crate::proposals::{
    ApproveArguments, ProposeCommand, SubmitArguments, run_approve, run_propose, run_submit,
};
use crate::terminal::{SubmissionArguments, check_bank};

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
    /// Let a terminal key debit and read the bank's accounts
    Enrol(EnrolmentArguments),
    /// Withdraw a terminal key's rights
    Revoke(RevocationArguments),
    /// Write a proposal for an action that a quorum of banks must approve; offline
    #[command(subcommand)]
    Propose(ProposeCommand),
    /// Sign a proposal with a bank's admin key; offline
    Approve(ApproveArguments),
    /// Submit a proposal with its approvals
    Submit(SubmitArguments),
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
    bank: ReplicaId,
    /// The terminal key
    #[arg(long, env = "WULAN_KEY", value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    genesis: GenesisFile,
}

#[derive(Args)]
pub struct EnrolmentArguments {
    /// The line that `wulan admin request-enrolment` printed
    enrolment: Enrolment,
    #[command(flatten)]
    submission: SubmissionArguments,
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
        AdminCommand::Enrol(EnrolmentArguments { enrolment, submission }) => {
            check_enrolment(&enrolment, &submission.terminal.genesis.read_genesis()?)?;
            (BankAction::Enrol(enrolment), submission)
        }
        AdminCommand::Revoke(RevocationArguments { public_key, submission }) => {
            (BankAction::RevokeTerminal { terminal: public_key }, submission)
        }
        AdminCommand::Propose(command) => return run_propose(command, printer),
        AdminCommand::Approve(arguments) => return run_approve(arguments, printer),
        AdminCommand::Submit(arguments) => return run_submit(arguments, printer).await,
    };
    submit_admin_operation(&submission, Operation::Bank(Box::new(action)), printer).await
}

fn request_enrolment(arguments: RequestEnrolmentArguments, printer: Printer) -> Result<Exit> {
    let genesis = arguments.genesis.read_genesis()?;
    check_bank(&genesis, arguments.bank)?;
    let signer = read_key_file(&arguments.key)?;
    let text = Enrolment::sign(&*signer, &genesis.compute_cluster_id(), arguments.bank).to_string();
    printer.print_result(&json!({"enrolment": text}), &text);
    Ok(Exit::Success)
}

/// Replicas would refuse the whole request as `invalid_signature`, which does not name the proof.
fn check_enrolment(enrolment: &Enrolment, genesis: &Genesis) -> Result<()> {
    ensure!(
        Ed25519.verify_all(&[enrolment.create_check(&genesis.compute_cluster_id())]),
        "the proof is not the signature of key {} for bank {} of cluster {:?}",
        enrolment.terminal,
        enrolment.bank,
        genesis.name
    );
    Ok(())
}

pub async fn submit_admin_operation(
    submission: &SubmissionArguments,
    operation: Operation,
    printer: Printer,
) -> Result<Exit> {
    let terminal = submission.terminal.create_terminal(None)?;
    find_admin_bank(&terminal.genesis, terminal.public_key)?;
    submission.submit_operation(&terminal, operation, &[], printer).await
}

pub fn find_admin_bank(genesis: &Genesis, key: PublicKey) -> Result<ReplicaId> {
    let bank = genesis.members.iter().position(|member| member.admin_key == key);
    let bank = bank.with_context(|| {
        format!("key {key} is not the admin key of any bank in cluster {:?}", genesis.name)
    })?;
    Ok(bank as ReplicaId)
}
