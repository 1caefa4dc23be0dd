//! Terminal and admin keys in a PKCS#11 token. `docs/token-keys.md` describes their use.

mod module;
mod signer;
mod token;

use std::path::PathBuf;

use cryptoki::error::{Error, RvError};
use serde::{Deserialize, Serialize};
use wulan_types::PublicKey;

pub use self::signer::TokenSigner;
use self::token::Token;

/// The environment variable with the user PIN.
pub const PIN_VARIABLE: &str = "WULAN_PKCS11_PIN";

/// Names an Ed25519 key pair in a token. Its JSON form is a key file.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenKey {
    /// The vendor's shared library.
    pub module: PathBuf,
    /// The label of the token.
    pub token: String,
    /// The label of the private and of the public key object.
    pub label: String,
    /// Holds the user PIN. Without it, [`PIN_VARIABLE`] does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pin_file: Option<PathBuf>,
}

impl TokenKey {
    /// Generates the key pair in the token, from which the private key cannot be extracted.
    pub fn generate_pair(&self) -> Result<PublicKey, TokenError> {
        let token = Token::load_module(self, None)?;
        token.module.run_call(|| token.generate_pair())?;
        Ok(self.open_signer(None)?.public_key)
    }

    /// Logs in, with `pin` if it is given, and checks that the key signs.
    pub fn open_signer(&self, pin: Option<&str>) -> Result<TokenSigner, TokenError> {
        TokenSigner::new(Token::load_module(self, pin)?)
    }
}

/// A failure of a token or of its configuration. No message holds the PIN.
#[derive(Debug, thiserror::Error)]
pub enum TokenError {
    #[error("cannot load the PKCS#11 module {}: {cause}", path.display())]
    Module { path: PathBuf, cause: Error },
    #[error("no PIN is given; set {PIN_VARIABLE}, or pin_file in the key file")]
    MissingPin,
    #[error("cannot read pin_file {}: {cause}", path.display())]
    PinFile { path: PathBuf, cause: std::io::Error },
    #[error("the token refused the PIN")]
    IncorrectPin,
    #[error(
        "the token returned {0:?} from C_Login; open the key again to present the PIN once more"
    )]
    FailedLogin(RvError),
    #[error("found {count} {kind}s with the label {label:?}, expected 1")]
    LabelCount { kind: &'static str, label: String, count: usize },
    #[error("no readable token has the label {label:?}; {causes}")]
    UnreadableSlots { label: String, causes: String },
    #[error("the token already has an object with the label {0:?}")]
    UsedLabel(String),
    #[error("the objects with the label {0:?} are not one Ed25519 key pair")]
    InvalidPair(String),
    #[error("the token returned {code:?} from {function}")]
    Call { code: RvError, function: String },
    #[error(transparent)]
    Library(Error),
}

impl TokenError {
    fn from_login_code(code: RvError) -> Self {
        if code == RvError::PinIncorrect { Self::IncorrectPin } else { Self::FailedLogin(code) }
    }

    /// Returns whether the module cannot find or reach the token. One that other code has finalised
    /// is that code's to initialise.
    fn is_token_unavailable(&self) -> bool {
        match self {
            Self::LabelCount { kind: "token", count: 0, .. } | Self::UnreadableSlots { .. } => true,
            Self::Call {
                code: RvError::SessionCount | RvError::CryptokiNotInitialized, ..
            } => false,
            Self::Call { code, function } => {
                matches!(function.as_str(), "C_GetSlotList" | "C_OpenSession")
                    || matches!(
                        code,
                        RvError::DeviceError | RvError::DeviceRemoved | RvError::TokenNotPresent
                    )
            }
            _ => false,
        }
    }
}

impl From<Error> for TokenError {
    fn from(error: Error) -> Self {
        match error {
            // The library's own message is a paragraph of the standard.
            Error::Pkcs11(code, function) => {
                Self::Call { code, function: format!("C_{function:?}") }
            }
            error => Self::Library(error),
        }
    }
}
