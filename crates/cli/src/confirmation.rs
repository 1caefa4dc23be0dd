//! Confirms a stored receipt or statement that a holder of retired keys could have made up.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use clap::Args;
use wulan_client::{Client, ClientError, ClientOptions, Cluster, Confirmation};
use wulan_types::{BlockProof, CertifiedCurrency, Receipt, StatementCertificate};

use crate::files::{read_json_file, read_key_file, write_json_file};
use crate::receipts::{RequestResult, Status};

const RECEIPT_ADVICE: &str = "--key or --block-proof confirms it";
const STATEMENT_ADVICE: &str = "--key or a replay of its blocks confirms it";

#[derive(Args)]
#[command(next_help_heading = "If signers have replaced their keys")]
pub struct RetiredKeyArguments {
    /// An enrolled key, with which to ask the current members
    #[arg(long, env = "WULAN_KEY", value_name = "FILE")]
    key: Option<PathBuf>,
    /// Accept the file unless the members refute it. Use it only for one that you stored before
    /// the key change
    #[arg(long)]
    allow_retired_keys: bool,
}

impl RetiredKeyArguments {
    fn create_client(&self, cluster: &Arc<Cluster>) -> Result<Option<Client>> {
        let Some(key_path) = &self.key else { return Ok(None) };
        let signer = read_key_file(key_path)?;
        let home_replica = cluster.get_committee().select_replica(&signer.get_verifying_key());
        Ok(Some(Client::new(cluster.clone(), signer, home_replica, ClientOptions::default())))
    }

    fn create_doubt(&self, advice: &str) -> Option<RequestResult> {
        let message = format!(
            "too few of its signers still have their keys, so a holder of retired keys could have made it up; {advice}"
        );
        let mut result = RequestResult::new(Status::Unknown, None, message);
        result.has_retired_signers = true;
        (!self.allow_retired_keys).then_some(result)
    }

    /// Returns the result that replaces that of a verified statement, unless its signers are current,
    /// or the current members sign the same.
    pub fn find_statement_doubt(
        &self,
        cluster: &Arc<Cluster>,
        certificate: &StatementCertificate,
        currency: Option<&CertifiedCurrency>,
    ) -> Result<Option<RequestResult>> {
        let summary = Some(&certificate.summary)
            .filter(|_| certificate.has_retired_signers(&cluster.get_committee()));
        let currency = currency.filter(|own| needs_currency_check(cluster, own));
        if summary.is_none() && currency.is_none() {
            return Ok(None);
        }
        let Some(client) = self.create_client(cluster)? else {
            return Ok(self.create_doubt(STATEMENT_ADVICE));
        };
        let compare_statement = async {
            if let Some(currency) = currency
                && client.read_currency().await? != Some(currency.value)
            {
                return Ok(false);
            }
            let Some(summary) = summary else { return Ok(true) };
            let current = client.certify_statement(summary.scope, summary.period).await?;
            Ok::<_, ClientError>(current.summary == *summary)
        };
        Ok(match crate::run_async(async { Ok(compare_statement.await) })? {
            Ok(true) => None,
            Ok(false) => {
                let message = "the current members sign another statement of that period";
                Some(RequestResult::new(Status::Invalid, None, message))
            }
            Err(error) => self.create_doubt(&format!("{STATEMENT_ADVICE}; {error}")),
        })
    }
}

/// Returns whether neither the signatures of `currency` nor the cached currency show that it is real.
pub fn needs_currency_check(cluster: &Cluster, currency: &CertifiedCurrency) -> bool {
    currency.has_retired_signers(&cluster.get_committee())
        && cluster.get_currency() != Some(currency.value)
}

#[derive(Args)]
#[command(next_help_heading = "If signers have replaced their keys")]
pub struct ConfirmationArguments {
    #[command(flatten)]
    retired_keys: RetiredKeyArguments,
    /// Write the members' proof of the block to this new file
    #[arg(long, value_name = "FILE", requires = "key", conflicts_with = "allow_retired_keys")]
    save_block_proof: Option<PathBuf>,
    /// A file that --save-block-proof wrote; it needs no key and no network
    #[arg(long, value_name = "FILE")]
    block_proof: Option<PathBuf>,
}

impl ConfirmationArguments {
    /// Returns the result that replaces that of the verified `receipt`, unless its block is certain.
    pub fn find_doubt(
        &self,
        cluster: &Arc<Cluster>,
        receipt: &Receipt,
    ) -> Result<Option<RequestResult>> {
        let has_retired_signers = cluster.has_retired_signers(receipt);
        if !has_retired_signers && self.save_block_proof.is_none() {
            return Ok(None);
        }
        let create_doubt =
            |cause: &str| Ok(self.retired_keys.create_doubt(&[RECEIPT_ADVICE, cause].concat()));
        if let Some(path) = self.block_proof.as_ref().filter(|_| has_retired_signers) {
            let proof: BlockProof = read_json_file(path, "a block proof")?;
            return match cluster.verify_block_proof(&proof, &receipt.certificate.header) {
                true => Ok(None),
                false => create_doubt("; this proof is of another block, or of retired keys too"),
            };
        }
        let Some(client) = self.retired_keys.create_client(cluster)? else {
            return create_doubt("");
        };
        match crate::run_async(async { Ok(client.confirm_receipt(receipt).await) })? {
            Ok(Confirmation::Proven(proof)) => {
                self.save_block_proof.iter().try_for_each(|path| write_json_file(path, &proof))?;
                Ok(None)
            }
            Ok(Confirmation::Agreed) => {
                ensure!(
                    self.save_block_proof.is_none(),
                    "the members confirm the receipt, but have no proof of its block for --save-block-proof"
                );
                Ok(None)
            }
            Ok(Confirmation::Refuted) => {
                let message = "the ledger does not have the receipt's block";
                Ok(Some(RequestResult::new(Status::Invalid, None, message)))
            }
            Err(error) if has_retired_signers => create_doubt(&format!("; {error}")),
            Err(error) => Err(error.into()),
        }
    }
}
