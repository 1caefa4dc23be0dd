//! Encrypts what a client signs, and decrypts what it reads. `docs/encryption.md` has the construction.

mod directory;
pub(crate) mod directory_cache;
mod key_file;
mod keys;
mod requests;
mod secret;
mod seeds;
mod statuses;
mod tags;
#[cfg(test)]
mod tests;

use std::path::PathBuf;

use wulan_types::{BankId, ContentRule};

pub(crate) use self::directory_cache::DirectoryCache;
pub use self::key_file::SecretKind;
pub use self::keys::RemittanceKeys;
pub use self::secret::Secret;

/// Why a request cannot be encrypted. Nothing was sent.
#[derive(Debug, thiserror::Error)]
pub enum EncryptionError {
    #[error("cannot use the key file {}: {cause}", path.display())]
    KeyFile { path: PathBuf, cause: std::io::Error },
    #[error(
        "the current tag key of bank {0} is missing; a terminal of that bank needs tag.key in the directory of its own key"
    )]
    MissingTagKey(BankId),
    #[error("bank {0} does not exist, or has published no encryption keys")]
    MissingBankKeys(BankId),
    #[error("the remittance starts with the bytes ff574501, which mark an encrypted one")]
    ReservedPrefix,
    #[error("the content tag's rule is {}, expected 2 or 3 in a cluster that encrypts", .0.0)]
    UnknownContentRule(ContentRule),
    #[error("the list's declaration is not encrypted; call Client::encrypt_declaration first")]
    PlainDeclaration,
}
