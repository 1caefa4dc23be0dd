//! A signer with one session for each concurrent caller, up to the token's limit.

use wulan_types::{
    ClientSigner, Digest, Ed25519, PublicKey, Signature, SignatureCheck, SignatureScheme,
    SignerError,
};

use crate::TokenError;
use crate::module::KeySession;
use crate::token::Token;

/// Signs in the token. Each call blocks its thread until the token answers.
pub struct TokenSigner {
    token: Token,
    pub(crate) public_key: PublicKey,
}

impl TokenSigner {
    pub(crate) fn new(token: Token) -> Result<Self, TokenError> {
        let public_key = token.module.run_call(|| {
            let session = token.open_key_session()?;
            let public_key = token.read_public_key(&session)?;
            token.module.release_session(session);
            Ok(public_key)
        })?;
        let signer = Self { token, public_key };
        signer.sign_digest(&Digest::default())?;
        signer.token.module.register_exit_handler();
        Ok(signer)
    }

    /// Closes a session that fails, as all do after a restart of the token. It verifies each
    /// signature, because the handles may then name another key.
    fn sign_in_session(
        &self,
        session: KeySession,
        digest: &Digest,
    ) -> Result<Signature, TokenError> {
        let signature = self.token.sign_digest(&session, digest)?;
        let check = SignatureCheck { key: self.public_key, digest: *digest, signature };
        if !Ed25519.verify_strictly(&check) {
            return Err(self.token.create_pair_error());
        }
        self.token.module.release_session(session);
        Ok(signature)
    }

    fn sign_digest(&self, digest: &Digest) -> Result<Signature, TokenError> {
        self.token.module.run_call(|| {
            std::iter::from_fn(|| self.token.take_idle_session())
                .map(|session| self.sign_in_session(session, digest))
                .find(Result::is_ok)
                .unwrap_or_else(|| self.sign_in_session(self.token.open_key_session()?, digest))
        })
    }
}

impl ClientSigner for TokenSigner {
    fn get_verifying_key(&self) -> PublicKey {
        self.public_key
    }

    fn request_signature(&self, digest: &Digest) -> Result<Signature, SignerError> {
        self.sign_digest(digest).map_err(|error| SignerError(error.to_string()))
    }
}
