//! The keys that a signer shares with each voter, and the tokens that they authenticate.

use aws_lc_rs::agreement::{self, PrivateKey, UnparsedPublicKey, X25519};
use aws_lc_rs::{hkdf, hmac};
use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Author, Committee, Digest, Epoch, KeyGeneration, ReplicaId, Slot, encode};

pub(crate) type Token = [u8; 16];
/// An X25519 public key.
pub(crate) type AgreementKey = [u8; 32];

/// A vote of view 0.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct TokenSubject {
    pub epoch: Epoch,
    pub slot: Slot,
    pub is_commit: bool,
    pub cut_digest: Digest,
}

struct PeerKeys {
    public_key: AgreementKey,
    /// That of the link on which `public_key` arrived.
    key_generation: KeyGeneration,
    own_vote_key: hmac::Key,
    peer_vote_key: hmac::Key,
}

pub(crate) struct TokenKeys {
    own_id: ReplicaId,
    private_key: PrivateKey,
    pub public_key: AgreementKey,
    peers: Vec<Option<PeerKeys>>,
    /// For the own votes, and those of a member that has announced no key. Nobody else can compute its tokens.
    unshared_key: hmac::Key,
}

fn derive_key(secret: &[u8], info: &[u8]) -> hmac::Key {
    let key = hkdf::Salt::new(hkdf::HKDF_SHA256, b"wulan-vote-token").extract(secret);
    key.expand(&[info], hmac::HMAC_SHA256).expect("the output is one block").into()
}

fn compute_token(key: &hmac::Key, subject: &[u8]) -> Token {
    *hmac::sign(key, subject).as_ref().first_chunk().expect("a tag has 32 bytes")
}

impl TokenKeys {
    pub fn new(own_id: ReplicaId, replica_count: usize, secret: &[u8; 32]) -> Self {
        let private_key =
            PrivateKey::from_private_key(&X25519, secret).expect("any 32 bytes are a key");
        let public_key = private_key.compute_public_key().expect("X25519 cannot fail");
        Self {
            own_id,
            public_key: public_key.as_ref().try_into().expect("an X25519 key has 32 bytes"),
            private_key,
            peers: (0..replica_count).map(|_| None).collect(),
            unshared_key: derive_key(secret, b"unshared"),
        }
    }

    pub fn has_peer_key(&self, author: Author, public_key: &AgreementKey) -> bool {
        self.peers[usize::from(author.member)].as_ref().is_some_and(|keys| {
            (keys.key_generation, &keys.public_key) == (author.key_generation, public_key)
        })
    }

    /// The derived keys name both members in their roles, so copying a public key gains nothing.
    pub fn set_peer_key(&mut self, author: Author, public_key: AgreementKey) {
        let Author { member, key_generation, .. } = author;
        let create_keys = |secret: &[u8]| {
            let [own_vote_key, peer_vote_key] = [(member, self.own_id), (self.own_id, member)]
                .map(|signer_and_voter| derive_key(secret, &encode(&signer_and_voter)));
            Ok(PeerKeys { public_key, key_generation, own_vote_key, peer_vote_key })
        };
        let peer_key = UnparsedPublicKey::new(&X25519, public_key);
        self.peers[usize::from(member)] =
            agreement::agree(&self.private_key, peer_key, (), create_keys).ok();
    }

    /// A thief of retired replica keys may know the keys that were announced under them.
    fn find_peer_keys(&self, committee: &Committee, member: ReplicaId) -> Option<&PeerKeys> {
        let keys = self.peers.get(usize::from(member))?.as_ref()?;
        (keys.key_generation == committee.get_key_generation(member)).then_some(keys)
    }

    /// Returns the own vote's token for each of `signers`.
    pub fn compute_own_tokens(
        &self,
        committee: &Committee,
        signers: &[ReplicaId],
        subject: TokenSubject,
    ) -> Vec<Token> {
        let subject = encode(&subject);
        let compute = |&signer: &ReplicaId| match self.find_peer_keys(committee, signer) {
            Some(keys) => compute_token(&keys.own_vote_key, &subject),
            None if signer == self.own_id => self.compute_unshared_token(signer, &subject),
            None => Token::default(),
        };
        signers.iter().map(compute).collect()
    }

    /// Returns the token that each member would send for this signer.
    pub fn compute_expected_tokens(
        &self,
        committee: &Committee,
        subject: TokenSubject,
    ) -> Vec<Token> {
        let subject = encode(&subject);
        let compute = |voter| match self.find_peer_keys(committee, voter) {
            Some(keys) => compute_token(&keys.peer_vote_key, &subject),
            None => self.compute_unshared_token(voter, &subject),
        };
        committee.get_ids().map(compute).collect()
    }

    fn compute_unshared_token(&self, voter: ReplicaId, subject: &[u8]) -> Token {
        compute_token(&self.unshared_key, &encode(&(voter, subject)))
    }
}
