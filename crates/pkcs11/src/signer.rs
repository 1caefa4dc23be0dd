//! A signer with one session for each concurrent caller.

use parking_lot::Mutex;
use wulan_types::{
    ClientSigner, Digest, Ed25519, PublicKey, Signature, SignatureCheck, SignatureScheme,
    SignerError,
};

use crate::TokenError;
use crate::token::{KeySession, Token};

/// Signs in the token. Each call blocks its thread until the token answers.
pub struct TokenSigner {
    token: Token,
    pub(crate) public_key: PublicKey,
    idle_sessions: Mutex<Vec<KeySession>>,
}

impl TokenSigner {
    pub(crate) fn new(token: Token) -> Result<Self, TokenError> {
        let session = token.open_key_session()?;
        let signer = Self {
            public_key: token.read_public_key(&session)?,
            token,
            idle_sessions: Mutex::default(),
        };
        signer.sign_in_new_session(session, &Digest::default())?;
        Ok(signer)
    }

    /// Verifies the signature, because only a label connects the private key to `public_key`.
    fn sign_in_new_session(
        &self,
        session: KeySession,
        digest: &Digest,
    ) -> Result<Signature, TokenError> {
        let signature = self.token.sign_digest(&session, digest)?;
        if !Ed25519.verify_strictly(&SignatureCheck {
            key: self.public_key,
            digest: *digest,
            signature,
        }) {
            return Err(self.token.create_pair_error());
        }
        self.idle_sessions.lock().push(session);
        Ok(signature)
    }

    /// Closes a session that fails, as all do after a restart of the token.
    fn sign_in_idle_session(&self, digest: &Digest) -> Option<Signature> {
        let session = self.idle_sessions.lock().pop()?;
        let signature = self.token.sign_digest(&session, digest).ok()?;
        self.idle_sessions.lock().push(session);
        Some(signature)
    }
}

impl ClientSigner for TokenSigner {
    fn get_verifying_key(&self) -> PublicKey {
        self.public_key
    }

    fn request_signature(&self, digest: &Digest) -> Result<Signature, SignerError> {
        if let Some(signature) = self.sign_in_idle_session(digest) {
            return Ok(signature);
        }
        (self.token.open_key_session())
            .and_then(|session| self.sign_in_new_session(session, digest))
            .map_err(|error| SignerError(error.to_string()))
    }
}
