//! A terminal's half of the X25519MLKEM768 key exchange, with randomness from the operating system.
//!
//! aws-lc's own implementation uses its random generator, which gathers CPU jitter for 50 ms before
//! a process's first handshake. Replicas use aws-lc's. See `journal/client-interfaces.md`.

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use libcrux_ml_kem::mlkem768::{self, MlKem768Ciphertext, MlKem768PrivateKey};
use rustls::crypto::{
    ActiveKeyExchange, GetRandomFailed, SecureRandom, SharedSecret, SupportedKxGroup,
};
use rustls::{Error, NamedGroup, PeerMisbehaved};

const CIPHERTEXT_BYTES: usize = 1_088;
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
}

impl ActiveKeyExchange for HybridExchange {
    fn complete(self: Box<Self>, server_share: &[u8]) -> Result<SharedSecret, Error> {
        let (ciphertext, public_key) =
            server_share.split_first_chunk::<CIPHERTEXT_BYTES>().ok_or(INVALID_KEY_SHARE)?;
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
    let client = HybridGroup.start()?;
    assert_ne!(client.pub_key(), HybridGroup.start()?.pub_key());
    let server =
        rustls::crypto::aws_lc_rs::kx_group::X25519MLKEM768.start_and_complete(client.pub_key())?;
    assert_eq!(client.complete(&server.pub_key)?.secret_bytes(), server.secret.secret_bytes());
    let small_order_share = [&server.pub_key[..CIPHERTEXT_BYTES], &[0; 32]].concat();
    for share in [&[], &server.pub_key[1..], &small_order_share] {
        assert!(HybridGroup.start()?.complete(share).is_err());
    }
    Ok(())
}
