//! Key files and JSON files.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use clap::Args;
use serde::Serialize;
use serde::de::DeserializeOwned;
use wulan_client::{ChangeFile, Cluster, RemittanceKeys};
use wulan_node::{read_genesis_file, read_private_file, write_new_file};
use wulan_pkcs11::TokenKey;
use wulan_types::{
    BankRegistration, ClientSigner, Ed25519, Genesis, NodeRegistration, PublicKey, SignatureScheme,
};

#[derive(Args)]
pub struct GenesisFile {
    /// The cluster's genesis; later changes of keys are kept beside it, in NAME.changes.json
    #[arg(long = "genesis", env = "WULAN_GENESIS", value_name = "FILE")]
    genesis_path: PathBuf,
}

impl GenesisFile {
    pub fn read_genesis(&self) -> Result<Genesis> {
        read_genesis_file(&self.genesis_path)
    }

    pub fn get_change_file(&self) -> ChangeFile {
        ChangeFile::for_genesis(&self.genesis_path)
    }

    /// Reads the genesis and verifies its key changes.
    pub fn open_cluster(&self) -> Result<Arc<Cluster>> {
        let cluster = Cluster::new(self.read_genesis()?.into())?;
        cluster.attach_change_file(self.get_change_file())?;
        Ok(cluster)
    }
}

/// Creates a terminal or admin key. The file holds its seed as 64 hexadecimal digits.
pub fn create_key_file(path: &Path) -> Result<PublicKey> {
    let seed: [u8; 32] = rand::random();
    write_new_file(path, &hex::encode(seed), true)?;
    Ok(Ed25519.create_signer(&seed).get_public_key())
}

/// Reads a seed, or opens the token key that the file names.
pub fn read_key_file(path: &Path) -> Result<Arc<dyn ClientSigner>> {
    let text = read_private_file(path)?;
    let text = strip_byte_order_mark(&text).trim();
    if text.starts_with('{') {
        let describe_failure = || format!("cannot open the token key {}", path.display());
        let key: TokenKey = serde_json::from_str(text)
            .with_context(|| format!("{} is not a terminal or admin key", path.display()))?;
        return Ok(Arc::new(key.open_signer(None).with_context(describe_failure)?));
    }
    let seed = hex::FromHex::from_hex(text).ok().with_context(|| {
        format!("{} is not a terminal or admin key: expected 64 hexadecimal digits", path.display())
    })?;
    Ok(Ed25519.create_signer(&seed))
}

/// Reads a JSON file. `description` names what it should hold, such as "a receipt".
pub fn read_json_file<T: DeserializeOwned>(path: &Path, description: &str) -> Result<T> {
    let text =
        std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    serde_json::from_str(strip_byte_order_mark(&text))
        .with_context(|| format!("{} is not {description}", path.display()))
}

/// Writes a JSON file. Fails if it exists.
pub fn write_json_file(path: &Path, value: &impl Serialize) -> Result<()> {
    write_new_file(path, &serde_json::to_string_pretty(value)?, false)
}

/// Only the owner may read a receipt with a decrypted remittance.
pub fn write_receipt_file(path: &Path, receipt: &wulan_types::Receipt) -> Result<()> {
    write_new_file(path, &serde_json::to_string_pretty(receipt)?, receipt.disclosure.is_some())
}

fn strip_byte_order_mark(text: &str) -> &str {
    text.trim_start_matches('\u{feff}')
}

/// Replaces `path` by a rename, so that a crash leaves the old contents or the new.
pub fn replace_json_file(path: &Path, value: &impl Serialize) -> Result<()> {
    let replace_file = || {
        let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
        std::io::Write::write_all(&mut file, &serde_json::to_vec(value)?)?;
        file.as_file().sync_data()?;
        anyhow::Ok(file.persist(path).map(drop)?)
    };
    replace_file().with_context(|| format!("cannot write {}", path.display()))
}

#[derive(Args)]
pub struct KeyFileArguments {
    /// The keys that decrypt remittances [default: reading.key beside --key]
    #[arg(long, env = "WULAN_READING_KEY", value_name = "FILE")]
    reading_key: Option<PathBuf>,
    /// The keys that identify retries of encrypted payments [default: tag.key beside --key]
    #[arg(long, env = "WULAN_TAG_KEY", value_name = "FILE")]
    tag_key: Option<PathBuf>,
}

impl KeyFileArguments {
    pub fn read_keys(&self, signing_key_path: &Path) -> Result<RemittanceKeys> {
        Ok(RemittanceKeys::read_files(
            self.reading_key.as_deref(),
            self.tag_key.as_deref(),
            signing_key_path.parent(),
        )?)
    }
}

pub fn read_node_file(path: &Path) -> Result<NodeRegistration> {
    read_json_file(path, "the node.json of `wulan register node`")
}

pub fn read_bank_file(path: &Path) -> Result<BankRegistration> {
    read_json_file(path, "the bank.json of `wulan register bank`")
}
