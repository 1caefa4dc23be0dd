//! Reproducible clusters for tests and the lab. Their keys are public, so they protect nothing.

mod chain;
mod encryption;
mod inconsistency;
mod record_store;
mod references;
mod scheme;

use std::sync::Arc;

pub use self::chain::{TestChain, create_transfer_entry};
pub use self::encryption::EncryptionModel;
pub use self::inconsistency::*;
pub use self::record_store::{MemoryFiles, MemoryRecordStore};
pub use self::references::{ModelRequest, ReferenceModel};
pub use self::scheme::{ModelHost, SchemeModel};
use crate::{
    AccountRange, Addresses, Approval, BankId, BankRegistration, BlockHeader, Committee,
    ConsortiumAction, ConsortiumProposal, ConsortiumRequest, Digest, EncryptionKeys, Entry,
    Genesis, Hasher, Height, KeyReplacement, KeyRole, Keyring, Member, MerkleTree, Micros,
    NewAdminKey, NewBank, NewKey, NewNode, NewReplicaKeys, NodeId, NodeRegistration, Operation,
    Parameters, ProtocolKind, PublicKey, ReadingKey, ReplicaId, Signable, Signature,
    SignatureCheck, SignatureScheme, Signer, hash_bytes, hash_value,
};

/// A forgeable scheme that costs one hash. It still rejects a signature on another digest or by another key.
#[derive(Debug, Clone, Copy)]
pub struct HashScheme;

struct HashSigner(PublicKey);

impl Signer for HashSigner {
    fn get_public_key(&self) -> PublicKey {
        self.0
    }

    fn sign_digest(&self, digest: &Digest) -> Signature {
        let tag = Hasher::new("").add_bytes(&self.0.0[..16]).add_bytes(&digest.0).finish();
        let mut signature = [0; 64];
        signature[..32].copy_from_slice(&tag.0);
        Signature(signature)
    }
}

impl SignatureScheme for HashScheme {
    fn create_signer(&self, seed: &[u8; 32]) -> Arc<dyn Signer> {
        Arc::new(HashSigner(PublicKey(hash_bytes("test-key", seed).0)))
    }

    fn verify_all(&self, checks: &[SignatureCheck]) -> bool {
        checks
            .iter()
            .all(|check| HashSigner(check.key).sign_digest(&check.digest) == check.signature)
    }
}

/// Derives the seed of key `index` of `bank`. `role` is `signing`, `transport`, `admin` or `terminal`.
pub fn derive_seed(role: &str, bank: ReplicaId, index: u32) -> [u8; 32] {
    hash_value("test-seed", &(role, bank, index)).0
}

/// A cluster whose keys come from [`derive_seed`].
#[derive(Clone)]
pub struct TestCluster {
    pub genesis: Arc<Genesis>,
    pub committee: Arc<Committee>,
}

impl TestCluster {
    /// The terminals of each bank in [`Self::new`].
    pub const TERMINAL_COUNT: u32 = 4;
    /// The accounts of each bank in [`Self::new`], numbered from 0.
    pub const ACCOUNT_COUNT: u32 = 8;
    /// The balance of each account in [`Self::new`].
    pub const BALANCE: u64 = 1_000_000;

    /// Creates a small cluster with [`HashScheme`] and default parameters.
    pub fn new(replica_count: usize) -> Self {
        let members = (0..replica_count as ReplicaId).map(|bank| {
            create_member(
                &HashScheme,
                bank,
                Self::TERMINAL_COUNT,
                Self::ACCOUNT_COUNT,
                Self::BALANCE,
            )
        });
        let genesis = Genesis {
            name: "test".into(),
            parameters: Parameters::default(),
            members: members.collect(),
        };
        Self::from_genesis(genesis, Arc::new(HashScheme))
    }

    /// Wraps a genesis whose members come from [`create_member`].
    pub fn from_genesis(genesis: Genesis, scheme: Arc<dyn SignatureScheme>) -> Self {
        Self { committee: Arc::new(genesis.create_committee(scheme)), genesis: Arc::new(genesis) }
    }

    /// Returns the keyring of replica `own_id`, with the key that `committee` names.
    pub fn create_keyring(&self, own_id: ReplicaId) -> Keyring {
        let create_candidate = |index| Keyring {
            committee: self.committee.clone(),
            own_id,
            signer: self.create_signer("signing", own_id, index),
        };
        let mut successors = (1..=self.committee.get_change_count()).map(create_candidate);
        successors.find(Keyring::has_current_key).unwrap_or_else(|| create_candidate(0))
    }

    /// Returns the signer for the arguments of [`derive_seed`].
    pub fn create_signer(&self, role: &str, bank: ReplicaId, index: u32) -> Arc<dyn Signer> {
        self.committee.scheme.create_signer(&derive_seed(role, bank, index))
    }

    /// Replaces the three keys `index - 1` of `bank` with its keys `index`, and revokes the
    /// terminals that the genesis does not list.
    pub fn create_key_replacement(&self, bank: ReplicaId, index: u32) -> KeyReplacement {
        let create_key = |role: KeyRole| {
            let [old, new] =
                [index - 1, index].map(|index| self.create_signer(&role.to_string(), bank, index));
            NewKey::sign(
                &*new,
                &self.committee.cluster_id,
                BankId(bank),
                role,
                old.get_public_key(),
            )
            .expect("a key in memory always signs")
        };
        let [admin_key, signing_key, transport_key] =
            [KeyRole::Admin, KeyRole::Signing, KeyRole::Transport].map(create_key);
        KeyReplacement {
            bank: BankId(bank),
            admin: Some(NewAdminKey { admin_key, revoke_terminals_from: 1 }),
            replica: Some(NewReplicaKeys { signing_key, transport_key }),
        }
    }

    /// Returns the application of `bank`, with its first admin key.
    pub fn create_bank_registration(&self, bank: u16) -> BankRegistration {
        let admin = self.create_signer("admin", bank, 0);
        let encryption_keys = EncryptionKeys {
            reading_key: ReadingKey(derive_seed("reading", bank, 0)),
            tag_key_digest: Digest(derive_seed("tag", bank, 0)),
        };
        let (name, admin_key) = (format!("bank-{bank}"), admin.get_public_key());
        let value = NewBank { bank: BankId(bank), name, admin_key, encryption_keys };
        BankRegistration::sign(value, &*admin, &self.committee.cluster_id)
            .expect("a key in memory always signs")
    }

    /// Returns the application of `node`, with the first keys of its number.
    pub fn create_node_registration(&self, node: NodeId, bank: Option<BankId>) -> NodeRegistration {
        let [signing, transport] =
            ["signing", "transport"].map(|role| self.create_signer(role, node, 0));
        let [peer_address, client_address] = [1, 2].map(|port| format!("node-{node}:{port}"));
        let value = NewNode {
            node,
            bank,
            signing_key: signing.get_public_key(),
            transport_key: transport.get_public_key(),
            addresses: Addresses { peer_address, client_address },
        };
        NodeRegistration::sign(value, [&*signing, &*transport], &self.committee.cluster_id)
    }

    /// Returns `action` with the approvals of `admins`. It never expires.
    pub fn approve_action(
        &self,
        action: ConsortiumAction,
        nonce: u64,
        admins: impl IntoIterator<Item = Arc<dyn Signer>>,
    ) -> Operation {
        let proposal =
            ConsortiumProposal { created_at: None, action, nonce, expires_at: Micros::MAX };
        self.approve_proposal(proposal, admins)
    }

    pub fn approve_proposal(
        &self,
        proposal: ConsortiumProposal,
        admins: impl IntoIterator<Item = Arc<dyn Signer>>,
    ) -> Operation {
        let digest = proposal.compute_digest(&self.committee.cluster_id);
        let approvals = (admins.into_iter())
            .map(|admin| Approval {
                key: admin.get_public_key(),
                signature: admin.sign_digest(&digest),
            })
            .collect();
        Operation::Consortium(Box::new(ConsortiumRequest { proposal, approvals }))
    }
}

/// Creates a member without addresses, with accounts numbered from 0.
pub fn create_member(
    scheme: &dyn SignatureScheme,
    bank: ReplicaId,
    terminal_count: u32,
    account_count: u32,
    balance: u64,
) -> Member {
    let derive_key =
        |role, index| scheme.create_signer(&derive_seed(role, bank, index)).get_public_key();
    Member {
        encryption_keys: None,
        name: format!("bank-{bank}"),
        signing_key: derive_key("signing", 0),
        transport_key: derive_key("transport", 0),
        admin_key: derive_key("admin", 0),
        peer_address: String::new(),
        client_address: String::new(),
        accounts: vec![AccountRange { first_number: 0, count: account_count, balance }],
        terminals: (0..terminal_count).map(|index| derive_key("terminal", index)).collect(),
    }
}

/// Returns a block with nothing but `entries` and their header.
pub fn create_bare_block(height: crate::Height, entries: Vec<crate::Entry>) -> crate::Block {
    crate::Block {
        header: create_header(height, &entries),
        entries,
        commitments: None,
        cut: Default::default(),
        batches: Vec::new(),
        net_positions: Vec::new(),
        decision: None.into(),
    }
}

/// Returns the header of a block of epoch 0 with `entries`. Its other digests are zero.
pub fn create_header(height: Height, entries: &[Entry]) -> BlockHeader {
    BlockHeader {
        height,
        epoch: 0,
        slot: height,
        protocol: ProtocolKind::Pbft,
        parent: Digest::default(),
        cut_digest: Digest::default(),
        ledger_time: 0,
        entry_count: entries.len() as u32,
        entries_root: MerkleTree::new(entries).get_root(),
        summary_digest: Digest::default(),
        decision_digest: None,
        ends_epoch: false,
    }
}
