//! A terminal's half of the X25519MLKEM768 key exchange, with randomness from the operating system.
//!
//! aws-lc's own implementation uses its random generator, which gathers CPU jitter for 50 ms before
//! a process's first handshake. Replicas use aws-lc's. See `journal/client-interfaces.md`.

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use libcrux_ml_kem::mlkem768::{self, MlKem768Ciphertext, MlKem768PrivateKey};
use rustls::crypto::{
    ActiveKeyExchange, GetRandomFailed, SecureRandom, SharedSecret, SupportedKxGroup,
};
use rustls::{Error, NamedGroup, PeerMisbehaved, ProtocolVersion};

const CIPHERTEXT_BYTES: usize = 1_088;
const X25519_KEY_BYTES: usize = 32;
const INVALID_KEY_SHARE: Error = Error::PeerMisbehaved(PeerMisbehaved::InvalidKeyShare);

/// Keeps no state, so the children of a fork never share a key.
#[derive(Debug)]
pub(crate) struct SystemRandom;

impl SecureRandom for SystemRandom {
    fn fill(&self, buffer: &mut [u8]) -> Result<(), GetRandomFailed> {
        getrandom::fill(buffer).map_err(|_| GetRandomFailed)
    }
}

/// Key shares and the secret are the ML-KEM part followed by the X25519 part.
#[derive(Debug)]
pub(crate) struct HybridGroup;

struct HybridExchange {
    post_quantum_key: MlKem768PrivateKey,
    classical_key: PrivateKey,
    share: Vec<u8>,
}

impl SupportedKxGroup for HybridGroup {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let (mut post_quantum_seed, mut classical_seed) = ([0; 64], [0; 32]);
        SystemRandom.fill(&mut post_quantum_seed)?;
        SystemRandom.fill(&mut classical_seed)?;
        let (post_quantum_key, encapsulation_key) =
            mlkem768::generate_key_pair(post_quantum_seed).into_parts();
        let create_error = || Error::General("cannot create an X25519 key".into());
        let classical_key =
            PrivateKey::from_private_key(&X25519, &classical_seed).map_err(|_| create_error())?;
        let public_key = classical_key.compute_public_key().map_err(|_| create_error())?;
        let share = [encapsulation_key.as_ref(), public_key.as_ref()].concat();
        Ok(Box::new(HybridExchange { post_quantum_key, classical_key, share }))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519MLKEM768
    }

    fn usable_for_version(&self, version: ProtocolVersion) -> bool {
        version == ProtocolVersion::TLSv1_3
    }
}

impl ActiveKeyExchange for HybridExchange {
    fn complete(self: Box<Self>, server_share: &[u8]) -> Result<SharedSecret, Error> {
        let (ciphertext, public_key) =
            server_share.split_first_chunk::<CIPHERTEXT_BYTES>().ok_or(INVALID_KEY_SHARE)?;
        // TLS allows only the raw key, but aws-lc would also parse a SubjectPublicKeyInfo.
        if public_key.len() != X25519_KEY_BYTES {
            return Err(INVALID_KEY_SHARE);
        }
        let post_quantum_secret =
            mlkem768::decapsulate(&self.post_quantum_key, &MlKem768Ciphertext::from(ciphertext));
        let public_key = UnparsedPublicKey::new(&X25519, public_key);
        agree(&self.classical_key, public_key, INVALID_KEY_SHARE, |classical_secret| {
            Ok([&post_quantum_secret, classical_secret].concat().into())
        })
    }

    fn pub_key(&self) -> &[u8] {
        &self.share
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519MLKEM768
    }
}

#[test]
fn the_exchange_agrees_with_aws_lc_and_rejects_invalid_shares() -> Result<(), Error> {
    use rustls::crypto::aws_lc_rs::kx_group::X25519MLKEM768;

    let client = HybridGroup.start()?;
    assert_ne!(client.pub_key(), HybridGroup.start()?.pub_key());
    let server = X25519MLKEM768.start_and_complete(client.pub_key())?;
    assert_eq!(client.complete(&server.pub_key)?.secret_bytes(), server.secret.secret_bytes());
    let (ciphertext, public_key) = server.pub_key.split_at(CIPHERTEXT_BYTES);
    let der_prefix = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x6e\x03\x21\x00";
    let invalid_shares = [
        Vec::new(),
        server.pub_key[1..].to_vec(),
        [ciphertext, public_key, &[0]].concat(),
        [ciphertext, der_prefix, public_key].concat(),
        [ciphertext, &[0; X25519_KEY_BYTES]].concat(),
    ];
    for share in invalid_shares {
        for group in [&HybridGroup, X25519MLKEM768] {
            assert_eq!(group.start()?.complete(&share).err(), Some(INVALID_KEY_SHARE));
        }
    }
    Ok(())
}
