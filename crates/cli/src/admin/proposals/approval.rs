//! `admin approve`, `submit` and `confirm`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use clap::Args;
use wulan_types::{
    Approval, ConsortiumAction, ConsortiumRequest, Ed25519, Operation, SignatureCheck,
    SignatureScheme, Threshold,
};

use super::file::ProposalFile;
use crate::admin::key::{
    find_admin_bank, find_former_admin_bank, resolve_admin_key, submit_admin_operation,
};
use crate::admin::members::{check_replacement, confirm_replacement};
use crate::admin::participants::check_action;
use crate::files::{GenesisFile, read_json_file, read_key_file, write_json_file};
use crate::output::{Exit, Printer};
use crate::receipts::{RequestResult, Status};
use crate::terminal::{SubmissionArguments, TerminalArguments};

#[derive(Args)]
pub struct ApproveArguments {
    proposal_file: PathBuf,
    /// The new approval file; without it, the proposal is only shown
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// The bank's admin key
    #[arg(long, env = "WULAN_KEY", value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    genesis: GenesisFile,
}

#[derive(Args)]
pub struct SubmitArguments {
    proposal_file: PathBuf,
    #[arg(required = true)]
    approval_files: Vec<PathBuf>,
    #[command(flatten)]
    submission: SubmissionArguments,
}

#[derive(Args)]
pub struct ConfirmArguments {
    proposal_file: PathBuf,
    #[command(flatten)]
    terminal: TerminalArguments,
}

pub fn run_approve(arguments: ApproveArguments, printer: Printer) -> Result<Exit> {
    let cluster = arguments.genesis.open_cluster()?;
    let file = ProposalFile::read_file(&arguments.proposal_file, cluster.get_genesis())?;
    let signer = read_key_file(&arguments.key)?;
    let key = signer.get_verifying_key();
    let bank = find_admin_bank(&cluster, key)?;
    ensure!(
        cluster.get_committee().find_replica(bank).is_some(),
        "bank {bank} is not a member, so its approval would not count"
    );
    check_action(&cluster, &file.proposal.action)?;
    let mut description = file.describe_proposal();
    if let ConsortiumAction::ReplaceKeys(replacement) = &file.proposal.action {
        check_replacement(replacement, &cluster)?;
        description += "\nAnyone can write such a proposal. Confirm its digest with that bank by another channel.";
    }
    let Some(path) = &arguments.output else {
        printer.print_result(
            &file,
            &format!("{description}\nNot signed. Add --output FILE to approve it."),
        );
        return Ok(Exit::Success);
    };
    file.check_creation_time()?;
    let approval = Approval { key, signature: signer.request_signature(&file.compute_digest())? };
    write_json_file(path, &approval)?;
    let text = format!("{description}\nWrote the approval of bank {bank} to {}.", path.display());
    printer.print_result(&approval, &text);
    Ok(Exit::Success)
}

pub async fn run_submit(arguments: SubmitArguments, printer: Printer) -> Result<Exit> {
    let terminal = arguments.submission.terminal.create_terminal(None)?;
    let genesis = &terminal.genesis;
    let file = ProposalFile::read_file(&arguments.proposal_file, genesis)?;
    let digest = file.compute_digest();
    let (mut approvals, mut banks) = (BTreeMap::new(), BTreeSet::new());
    for path in &arguments.approval_files {
        let approval @ Approval { key, signature } = read_json_file(path, "an approval")?;
        let mut bank = resolve_admin_key(&terminal, key).await.ok();
        // The proposal may have taken effect before the key was replaced. Only the ledger knows.
        if bank.is_none() {
            bank = find_former_admin_bank(&terminal.cluster, key).inspect(|bank| {
                printer.print_note(&format!(
                    "warning: bank {bank} has replaced the key that signed {}",
                    path.display()
                ));
            });
        }
        let Some(bank) =
            bank.filter(|_| Ed25519.verify_all(&[SignatureCheck { key, digest, signature }]))
        else {
            let message = format!("{} is not a member's approval of this proposal", path.display());
            return Ok(
                RequestResult::new(Status::Invalid, None, message).print_with_advice("", printer)
            );
        };
        approvals.insert(key, approval);
        banks.insert(bank);
    }
    let quorum = terminal.cluster.get_committee().get_threshold(Threshold::Consent);
    ensure!(
        banks.len() >= quorum,
        "the approvals come from {} distinct banks, expected at least {quorum}",
        banks.len()
    );
    let request =
        ConsortiumRequest { proposal: file.proposal, approvals: approvals.into_values().collect() };
    submit_admin_operation(
        &arguments.submission,
        &terminal,
        Operation::Consortium(Box::new(request)),
        printer,
    )
    .await
}

pub async fn run_confirm(arguments: ConfirmArguments, printer: Printer) -> Result<Exit> {
    let (path, terminal) = (&arguments.proposal_file, arguments.terminal.create_terminal(None)?);
    let file = ProposalFile::read_file(path, &terminal.genesis)?;
    let ConsortiumAction::ReplaceKeys(replacement) = &file.proposal.action else {
        bail!("{} is not a proposal to replace keys", path.display());
    };
    let is_confirmed =
        confirm_replacement(&terminal, &arguments.terminal, replacement, printer).await;
    let (text, exit) =
        if is_confirmed { ("confirmed", Exit::Success) } else { ("not confirmed", Exit::Unknown) };
    printer.print_result(&serde_json::json!({"is_confirmed": is_confirmed}), text);
    Ok(exit)
}
