//! The options that create a key in a PKCS#11 token.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::Args;
use wulan_node::write_new_file;
use wulan_pkcs11::TokenKey;
use wulan_types::PublicKey;

use crate::files::create_key_file;

#[derive(Args, Default)]
#[command(next_help_heading = "PKCS#11")]
pub struct TokenArguments {
    /// Generate the terminal or admin key in a token of this library; the key file then only names it
    #[arg(long, value_name = "LIBRARY", requires_all = ["pkcs11_token", "pkcs11_label"])]
    pkcs11_module: Option<PathBuf>,
    /// The label of the token
    #[arg(long, value_name = "LABEL", requires = "pkcs11_module")]
    pkcs11_token: Option<String>,
    /// The label of the new key
    #[arg(long, value_name = "LABEL", requires = "pkcs11_module")]
    pkcs11_label: Option<String>,
    /// Read the user PIN from this file whenever the key is used [default: WULAN_PKCS11_PIN]
    #[arg(long, value_name = "FILE", requires = "pkcs11_module")]
    pkcs11_pin_file: Option<PathBuf>,
}

impl TokenArguments {
    /// Creates a key and its file. Without the options, the file holds the seed.
    pub fn create_key(&self, path: &Path) -> Result<PublicKey> {
        let (Some(module), Some(token), Some(label)) =
            (&self.pkcs11_module, self.pkcs11_token.clone(), self.pkcs11_label.clone())
        else {
            return create_key_file(path);
        };
        ensure!(!path.exists(), "{} exists, and is never overwritten", path.display());
        let pin_file = self.pkcs11_pin_file.as_ref().map(std::path::absolute).transpose()?;
        let key = TokenKey { module: std::path::absolute(module)?, token, label, pin_file };
        let public_key = key.generate_pair()?;
        write_new_file(path, &serde_json::to_string_pretty(&key)?, true)?;
        Ok(public_key)
    }
}
