//! `admin`: what a bank does with its admin key.

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use wulan_types::{AccountId, BankAction, Genesis, Operation, PublicKey, ReplicaId};

use crate::output::{Exit, Printer};
use crate::proposals::{
    ApproveArguments, ProposeCommand, SubmitArguments, run_approve, run_propose, run_submit,
};
use crate::terminal::SubmissionArguments;

#[derive(Subcommand)]
pub enum AdminCommand {
    /// Open an account of the key's bank, with a balance of zero
    OpenAccount(AccountArguments),
    /// Stop an account's transfers
    Freeze(AccountArguments),
    /// Allow a frozen account's transfers again
    Unfreeze(AccountArguments),
    /// Let a terminal key debit and read the bank's accounts
    Enrol(EnrolmentArguments),
    /// Withdraw a terminal key's rights
    Revoke(EnrolmentArguments),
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
pub struct EnrolmentArguments {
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
        AdminCommand::Enrol(EnrolmentArguments { public_key, submission }) => {
            (BankAction::EnrolTerminal { terminal: public_key }, submission)
        }
        AdminCommand::Revoke(EnrolmentArguments { public_key, submission }) => {
            (BankAction::RevokeTerminal { terminal: public_key }, submission)
        }
        AdminCommand::Propose(command) => return run_propose(command, printer),
        AdminCommand::Approve(arguments) => return run_approve(arguments, printer),
        AdminCommand::Submit(arguments) => return run_submit(arguments, printer).await,
    };
    submit_admin_operation(&submission, Operation::Bank(Box::new(action)), printer).await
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
