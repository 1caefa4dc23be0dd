//! What all commands that sign requests share: their options, the client, and the submission.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use wulan_client::{Client, ClientOptions, Cluster, Settlement};
use wulan_types::{BankId, Genesis, Operation, PublicKey, ReplicaId};

use crate::files::{
    GenesisFile, KeyFileArguments, read_key_file, read_node_file, write_receipt_file,
};
use crate::output::{Exit, Printer};
use crate::receipts::{RequestResult, Status};

const CURRENCY_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Args)]
#[command(next_help_heading = "Connection")]
pub struct TerminalArguments {
    #[command(flatten)]
    pub genesis: GenesisFile,
    /// The key that signs: a terminal's, or a bank's admin key for `admin`
    #[arg(long, env = "WULAN_KEY", value_name = "FILE")]
    pub key: PathBuf,
    #[command(flatten)]
    pub key_files: KeyFileArguments,
    /// The index of the replica to try first [default: the key's or the account's bank]
    #[arg(long, env = "WULAN_REPLICA", value_name = "INDEX")]
    pub replica: Option<ReplicaId>,
    /// Read from the observer of this node.json instead, as far as its answers have a proof
    #[arg(long, env = "WULAN_OBSERVER", value_name = "FILE")]
    pub observer: Option<PathBuf>,
    /// Report "unknown" after this long [default: when the request has expired; 10 for a query]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    pub timeout: Option<Duration>,
}

pub fn parse_seconds(text: &str) -> Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}

#[derive(Args)]
pub struct SubmissionArguments {
    /// Write the receipt to this new file
    #[arg(long, value_name = "FILE")]
    pub receipt: Option<PathBuf>,
    #[command(flatten)]
    pub terminal: TerminalArguments,
}

/// A client with the genesis and the key that it was made from.
pub struct Terminal {
    pub client: Client,
    pub cluster: Arc<Cluster>,
    pub genesis: Arc<Genesis>,
    pub public_key: PublicKey,
}

impl TerminalArguments {
    /// Creates the client. `likely_bank` chooses the replica if the genesis does not list the key.
    pub fn create_terminal(&self, likely_bank: Option<BankId>) -> Result<Terminal> {
        let cluster = self.genesis.open_cluster()?;
        let genesis = cluster.get_genesis().clone();
        let signer = read_key_file(&self.key)?;
        let public_key = signer.get_verifying_key();
        let committee = cluster.get_committee();
        likely_bank.map(|bank| check_bank(&cluster, bank)).transpose()?;
        if let Some(replica) = self.replica {
            let member_count = committee.get_size();
            ensure!(
                usize::from(replica) < member_count,
                "replica {replica} does not exist, expected an index below {member_count}"
            );
        }
        let observer =
            self.observer.as_deref().map(read_node_file).transpose()?.map(|own| own.value);
        let bank = cluster.find_bank(&public_key).or(likely_bank);
        let replica = self.replica.or(bank.and_then(|bank| committee.find_replica(bank)));
        let remittance_keys = self.key_files.read_keys(&self.key)?.into();
        let options = ClientOptions {
            timeout: self.timeout,
            remittance_keys,
            observer,
            ..ClientOptions::default()
        };
        let client = Client::new(
            cluster.clone(),
            signer,
            replica.unwrap_or_else(|| committee.select_replica(&public_key)),
            options,
        );
        Ok(Terminal { client, cluster, genesis, public_key })
    }
}

impl Terminal {
    /// Tells the user if every remittance will be unreadable, which is then not the payers' fault.
    pub fn warn_without_reading_key(&self, printer: Printer) {
        if self.cluster.get_key_directory().is_required()
            && !self.client.get_remittance_keys().has_reading_key()
        {
            printer.print_note("warning: there is no reading.key beside --key and no --reading-key, so remittances are unreadable");
        }
    }
}

pub fn check_bank(cluster: &Cluster, bank: BankId) -> Result<()> {
    check_bank_number(bank, cluster.count_banks())
}

pub fn check_bank_number(bank: BankId, bank_count: usize) -> Result<()> {
    ensure!(
        usize::from(bank) < bank_count,
        "bank {bank} does not exist, expected an index below {bank_count}; `wulan members` fetches new banks"
    );
    Ok(())
}

impl SubmissionArguments {
    /// Signs and submits one request, and prints its result. It fails only before it has sent anything.
    pub async fn submit_operation(
        &self,
        terminal: &Terminal,
        operation: Operation,
        remittance: &[u8],
        printer: Printer,
    ) -> Result<Exit> {
        self.check_receipt_path()?;
        let is_read = matches!(operation, Operation::Balance { .. });
        if operation.needs_encryption(remittance)
            && let Err(error) = terminal.client.read_key_directory().await
        {
            let advice =
                "This command sent no payment, because it could not read the encryption keys.";
            return Ok(RequestResult::from_error(None, error).print_with_advice(advice, printer));
        }
        let request = terminal.client.sign_request(operation, remittance)?;
        let id = request.id;
        if !is_read {
            // An interrupted caller needs the id to find out what happened.
            printer.print_note(&format!("submitting {id}"));
        }
        let mut advice = if request.operation.is_idempotent() {
            "It may have taken effect, or may still. Run the same command again: it takes effect only once.".into()
        } else {
            format!(
                "It may still execute, however much time passes. Sign it again only after this proves that it never will:\n  wulan lookup {id}"
            )
        };
        let result = match terminal.client.attempt_settlement(&request).await {
            Settlement::Saved(mut receipt) => {
                terminal.client.attach_remittance(&mut receipt, &request);
                terminal.client.complete_receipt(&mut receipt).await;
                RequestResult::from_receipt(*receipt).mark_repeat(id)
            }
            Settlement::Inconclusive(reason) => {
                // The message of each reason has its own advice.
                advice.clear();
                RequestResult::from_inconclusive(id, reason)
            }
            Settlement::NeverExecuted => {
                RequestResult::new(Status::NeverExecuted, Some(id), "the request expired")
            }
            Settlement::Refused(reason) => RequestResult::from_refusal(Some(id), reason),
            Settlement::Unknown => RequestResult::new(
                Status::Unknown,
                Some(id),
                "no receipt arrived before the timeout",
            ),
        };
        let advice = if result.receipt.is_some() || is_read { "" } else { &advice };
        Ok(self.report_result(terminal, result, advice, printer).await)
    }

    pub fn check_receipt_path(&self) -> Result<()> {
        if let Some(path) = &self.receipt {
            ensure!(
                !path.exists(),
                "--receipt {} exists, and is never overwritten",
                path.display()
            );
        }
        Ok(())
    }

    /// Prints `result` and saves its receipt.
    pub async fn report_result(
        &self,
        terminal: &Terminal,
        mut result: RequestResult,
        advice: &str,
        printer: Printer,
    ) -> Exit {
        if let (Some(path), Some(receipt)) = (&self.receipt, &result.receipt)
            && let Err(error) = write_receipt_file(path, receipt)
        {
            printer.report_write_failure(
                &error.context("the receipt is not saved; `wulan lookup` fetches it again"),
            );
        }
        if result.get_amount().is_some() {
            // The result is final, so it does not wait long for a label.
            _ = tokio::time::timeout(CURRENCY_TIMEOUT, terminal.client.read_currency()).await;
            result.currency = terminal.cluster.get_currency();
        }
        result.print_with_advice(advice, printer)
    }
}
