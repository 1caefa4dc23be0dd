//! The key files of encrypted remittances, and `disclose-remittance`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::json;
use wulan_client::{RemittanceKeys, SecretKind};
use wulan_types::{EncryptionKeys, Receipt};

use crate::confirmation::ConfirmationArguments;
use crate::files::{GenesisFile, write_receipt_file};
use crate::output::{Exit, Printer};
use crate::receipts::{read_proof_file, verify_receipt};

#[derive(Args)]
pub struct DiscloseArguments {
    /// A receipt with an encrypted remittance, as the HTTP API returns it
    #[arg(value_name = "RECEIPT_FILE")]
    path: PathBuf,
    /// That of the payer's bank, the payee's bank or the regulator
    #[arg(long, env = "WULAN_READING_KEY", value_name = "FILE")]
    reading_key: PathBuf,
    /// Write the receipt that proves the text to this new file
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    genesis: GenesisFile,
    #[command(flatten)]
    confirmation: ConfirmationArguments,
}

/// Creates a bank's first reading key and tag key in `directory`.
pub fn create_encryption_keys(directory: &Path) -> Result<EncryptionKeys> {
    let create_secret =
        |kind: SecretKind| kind.append_new_secret(&directory.join(kind.get_file_name()));
    Ok(EncryptionKeys {
        reading_key: create_secret(SecretKind::Reading)?.derive_reading_key(),
        tag_key_digest: create_secret(SecretKind::Tag)?.compute_tag_key_digest(),
    })
}

/// Adds a key to a file, and prints its public part.
pub fn run_key_addition(kind: SecretKind, path: &Path, printer: Printer) -> Result<()> {
    let secret = kind.append_new_secret(path)?;
    let (name, text) = match kind {
        SecretKind::Reading => ("reading_key", secret.derive_reading_key().to_string()),
        SecretKind::Tag => ("tag_key_digest", secret.compute_tag_key_digest().to_string()),
    };
    printer.print_result(&json!({name: text}), &text);
    Ok(())
}

pub fn run_disclose(arguments: DiscloseArguments, printer: Printer) -> Result<Exit> {
    let mut receipt: Receipt = match read_proof_file(&arguments.path, "a receipt")? {
        Ok(receipt) => receipt,
        Err(result) => return Ok(result.print_with_advice("", printer)),
    };
    let keys = RemittanceKeys::read_files(Some(&arguments.reading_key), None, None)?;
    keys.decrypt_receipt(&arguments.genesis.read_genesis()?.compute_cluster_id(), &mut receipt);
    let result = verify_receipt(&arguments.genesis, &arguments.confirmation, receipt)?;
    if let Some(receipt) = &result.receipt {
        let remittance = receipt
            .remittance
            .as_ref()
            .context("the receipt has no remittance; `wulan lookup` fetches it")?;
        let key_path = arguments.reading_key.display();
        ensure!(
            !keys.is_named_reader(remittance),
            "the remittance is unreadable: it names a key in {key_path}, but the payer encrypted it wrongly"
        );
        ensure!(
            !remittance.is_encrypted(),
            "the remittance is unreadable: {key_path} has no key that it names"
        );
        arguments.output.map(|path| write_receipt_file(&path, receipt)).transpose()?;
    }
    Ok(result.print_with_advice("", printer))
}
