//! Confirms a stored receipt that a holder of retired keys could have made up.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use clap::Args;
use wulan_client::{Client, ClientOptions, Cluster, Confirmation};
use wulan_types::{BlockProof, Receipt};

use crate::files::{read_json_file, read_key_file, write_json_file};
use crate::receipts::{RequestResult, Status};

const ADVICE: &str = "too few of its signers still have their keys, so a holder of retired keys could have made it up; --key or --block-proof confirms it";

#[derive(Args)]
#[command(next_help_heading = "If signers have replaced their keys")]
pub struct ConfirmationArguments {
    /// An enrolled key, with which to ask the current members
    #[arg(long, env = "WULAN_KEY", value_name = "FILE")]
    key: Option<PathBuf>,
    /// Write the members' proof of the block to this new file
    #[arg(long, value_name = "FILE", requires = "key")]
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
        let create_doubt = |cause: &str| {
            let mut result = RequestResult::new(Status::Unknown, None, [ADVICE, cause].concat());
            result.has_retired_signers = true;
            Ok(Some(result))
        };
        if let Some(path) = self.block_proof.as_ref().filter(|_| has_retired_signers) {
            let proof: BlockProof = read_json_file(path, "a block proof")?;
            return match cluster.verify_block_proof(&proof, &receipt.certificate.header) {
                true => Ok(None),
                false => create_doubt("; this proof is of another block, or of retired keys too"),
            };
        }
        let Some(key_path) = &self.key else { return create_doubt("") };
        let signer = read_key_file(key_path)?;
        let home_replica = cluster.get_committee().select_replica(&signer.get_verifying_key());
        let client = Client::new(cluster.clone(), signer, home_replica, ClientOptions::default());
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
