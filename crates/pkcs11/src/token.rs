//! Sessions and key objects of one token.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{fs, io};

use cryptoki::error::{Error, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, ObjectClass};
use cryptoki::session::{Session, UserType};
use cryptoki::slot::Slot;
use cryptoki::types::AuthPin;
use parking_lot::Mutex;
use wulan_types::{Digest, PublicKey, Signature, create_signed_message};

use crate::module::{KeySession, Module};
use crate::{PIN_VARIABLE, TokenError, TokenKey};

/// 1.3.101.112 in DER.
const ED25519_OID: [u8; 5] = [0x06, 0x03, 0x2b, 0x65, 0x70];

/// The failures of `C_Login` in which the token has not examined the PIN.
const UNCOUNTED_LOGIN_CODES: [RvError; 6] = [
    RvError::CryptokiNotInitialized,
    RvError::DeviceRemoved,
    RvError::HostMemory,
    RvError::SessionClosed,
    RvError::SessionHandleInvalid,
    RvError::TokenNotPresent,
];

static NEXT_KEY_ID: AtomicU64 = AtomicU64::new(0);

pub(crate) struct Token {
    key: TokenKey,
    key_id: u64,
    pub module: &'static Module,
    /// The code with which the token refused it, after which further attempts would lock the token.
    pin: Mutex<Result<AuthPin, RvError>>,
}

impl Drop for Token {
    fn drop(&mut self) {
        self.module.close_idle_sessions(self.key_id);
    }
}

fn read_pin_file(path: &Path) -> io::Result<String> {
    let mode = fs::metadata(path)?.permissions().mode() & 0o777;
    if mode & 0o077 != 0 {
        return Err(io::Error::other(format!("it has mode {mode:03o}, expected 600")));
    }
    Ok(fs::read_to_string(path)?.trim_matches(['\u{feff}', '\r', '\n']).into())
}

fn select_only<T: Copy>(items: &[T], kind: &'static str, label: &str) -> Result<T, TokenError> {
    match *items {
        [item] => Ok(item),
        _ => Err(TokenError::LabelCount { kind, label: label.into(), count: items.len() }),
    }
}

impl Token {
    pub fn load_module(key: &TokenKey, pin: Option<&str>) -> Result<Self, TokenError> {
        let pin = match (pin, &key.pin_file) {
            (Some(pin), _) => pin.into(),
            (None, Some(path)) => read_pin_file(path)
                .map_err(|cause| TokenError::PinFile { path: path.clone(), cause })?,
            (None, None) => std::env::var(PIN_VARIABLE).unwrap_or_default(),
        };
        if pin.is_empty() {
            return Err(TokenError::MissingPin);
        }
        Ok(Self {
            key: key.clone(),
            key_id: NEXT_KEY_ID.fetch_add(1, Relaxed),
            module: Module::load_library(&key.module)?,
            pin: Ok(pin.into()).into(),
        })
    }

    fn find_slot(&self) -> Result<Slot, TokenError> {
        let library = &self.module.library;
        let mut slots = library.get_slots_with_token()?;
        let mut errors = Vec::new();
        slots.retain(|&slot| match library.get_token_info(slot) {
            Ok(information) => information.label() == self.key.token,
            Err(error) => {
                errors.push(format!("slot {slot}: {}", TokenError::from(error)));
                false
            }
        });
        if slots.is_empty() && !errors.is_empty() {
            let (label, causes) = (self.key.token.clone(), errors.join("; "));
            return Err(TokenError::UnreadableSlots { label, causes });
        }
        select_only(&slots, "token", &self.key.token)
    }

    fn log_in(&self, session: Session) -> Result<Session, TokenError> {
        let mut pin = self.pin.lock();
        let current_pin = pin.as_ref().map_err(|&code| TokenError::from_login_code(code))?;
        match session.login(UserType::User, Some(current_pin)) {
            // One login serves all keys of a process.
            Ok(()) | Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => Ok(session),
            Err(Error::Pkcs11(code, _)) if !UNCOUNTED_LOGIN_CODES.contains(&code) => {
                *pin = Err(code);
                Err(TokenError::from_login_code(code))
            }
            Err(error) => Err(error.into()),
        }
    }

    fn create_label(&self) -> Attribute {
        Attribute::Label(self.key.label.clone().into())
    }

    pub fn create_pair_error(&self) -> TokenError {
        TokenError::InvalidPair(self.key.label.clone())
    }

    pub fn generate_pair(&self) -> Result<(), TokenError> {
        let session = self.log_in(self.module.library.open_rw_session(self.find_slot()?)?)?;
        if !session.find_objects(&[self.create_label()])?.is_empty() {
            return Err(TokenError::UsedLabel(self.key.label.clone()));
        }
        let common = [self.create_label(), Attribute::Token(true)];
        let public = [Attribute::EcParams(ED25519_OID.into()), Attribute::Verify(true)];
        let private = [
            Attribute::Private(true),
            Attribute::Sensitive(true),
            Attribute::Extractable(false),
            Attribute::Sign(true),
        ];
        let [public, private] = [&public[..], &private].map(|own| [own, &common].concat());
        session.generate_key_pair(&Mechanism::EccEdwardsKeyPairGen, &public, &private)?;
        Ok(())
    }

    pub fn take_idle_session(&self) -> Option<KeySession> {
        self.module.take_idle_session(self.key_id)
    }

    pub fn open_key_session(&self) -> Result<KeySession, TokenError> {
        let session = self.log_in(self.module.open_session(self.find_slot()?)?)?;
        let keys = session
            .find_objects(&[Attribute::Class(ObjectClass::PRIVATE_KEY), self.create_label()])?;
        let private_key = select_only(&keys, "private key", &self.key.label)?;
        Ok(KeySession { key_id: self.key_id, session, private_key })
    }

    pub fn read_public_key(
        &self,
        KeySession { session, .. }: &KeySession,
    ) -> Result<PublicKey, TokenError> {
        let keys = session
            .find_objects(&[Attribute::Class(ObjectClass::PUBLIC_KEY), self.create_label()])?;
        let key = select_only(&keys, "public key", &self.key.label)?;
        let point = match &session.get_attributes(key, &[AttributeType::EcPoint])?[..] {
            // Some tokens prefix the header of a DER octet string.
            [Attribute::EcPoint(point)] if matches!(point.len(), 32 | 34) => {
                point.last_chunk().copied()
            }
            _ => None,
        };
        point.map(PublicKey).ok_or_else(|| self.create_pair_error())
    }

    pub fn sign_digest(
        &self,
        KeySession { session, private_key, .. }: &KeySession,
        digest: &Digest,
    ) -> Result<Signature, TokenError> {
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        let signature = session.sign(&mechanism, *private_key, &create_signed_message(digest))?;
        signature.try_into().map(Signature).map_err(|_| self.create_pair_error())
    }
}
