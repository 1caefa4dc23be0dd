//! A member's keys and addresses, and the operations that replace them.

use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BankId, ClientSigner, Digest, Genesis, Member, Micros, PublicKey, Signature, SignatureCheck,
    SignerError, hash_value,
};

/// The longest DNS name, a colon and a port.
pub const MAX_ADDRESS_BYTES: usize = 259;

/// Where a member's replica is reached. Each is `HOST:PORT`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Addresses {
    pub peer_address: String,
    pub client_address: String,
}

/// Splits `HOST:PORT`, unless no connection to it can succeed. Execution depends on this rule.
pub fn parse_address(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':').filter(|_| address.len() <= MAX_ADDRESS_BYTES)?;
    let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
    let is_host_valid = match address.parse::<SocketAddr>() {
        Ok(numeric) => !numeric.ip().is_unspecified(),
        Err(_) => !host.is_empty() && host.bytes().all(is_name_byte),
    };
    let number = port.parse().ok().filter(|&number| number != 0 && !port.starts_with('+'))?;
    is_host_valid.then_some((host, number))
}

/// The fields of a [`Member`] that can change after the genesis.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Identity {
    pub signing_key: PublicKey,
    pub transport_key: PublicKey,
    pub admin_key: PublicKey,
    pub addresses: Addresses,
}

impl Identity {
    /// Returns the key that has `role`.
    pub fn get_key(&self, role: KeyRole) -> PublicKey {
        match role {
            KeyRole::Signing => self.signing_key,
            KeyRole::Transport => self.transport_key,
            KeyRole::Admin => self.admin_key,
        }
    }

    /// Replaces the key that has `role`.
    pub fn set_key(&mut self, role: KeyRole, key: PublicKey) {
        match role {
            KeyRole::Signing => self.signing_key = key,
            KeyRole::Transport => self.transport_key = key,
            KeyRole::Admin => self.admin_key = key,
        }
    }

    /// Returns whether `key` has any role.
    pub fn has_key(&self, key: &PublicKey) -> bool {
        [self.signing_key, self.transport_key, self.admin_key].contains(key)
    }
}

impl Genesis {
    /// Lists the members' initial keys and addresses.
    pub fn list_identities(&self) -> Vec<Identity> {
        let create_identity = |member: &Member| Identity {
            signing_key: member.signing_key,
            transport_key: member.transport_key,
            admin_key: member.admin_key,
            addresses: Addresses {
                peer_address: member.peer_address.clone(),
                client_address: member.client_address.clone(),
            },
        };
        self.members.iter().map(create_identity).collect()
    }
}

/// What a member's key is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub enum KeyRole {
    Signing,
    Transport,
    Admin,
}

/// The successor of one key.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct NewKey {
    /// Must be current, so that an approved proposal cannot undo a later replacement.
    pub old_key: PublicKey,
    pub key: PublicKey,
    /// The proof of possession: the signature of `key` on the cluster id, the bank, the role and
    /// both keys.
    pub proof: Signature,
}

impl NewKey {
    /// Makes the key of `signer` the successor of `old_key`.
    pub fn sign(
        signer: &dyn ClientSigner,
        cluster_id: &Digest,
        bank: BankId,
        role: KeyRole,
        old_key: PublicKey,
    ) -> Result<Self, SignerError> {
        let unsigned =
            Self { old_key, key: signer.get_verifying_key(), proof: Signature::default() };
        let digest = unsigned.create_check(cluster_id, bank, role).digest;
        Ok(Self { proof: signer.request_signature(&digest)?, ..unsigned })
    }

    fn create_check(&self, cluster_id: &Digest, bank: BankId, role: KeyRole) -> SignatureCheck {
        let digest = hash_value("new-key", &(cluster_id, bank, role, self.old_key, self.key));
        SignatureCheck { key: self.key, digest, signature: self.proof }
    }
}

/// The successor of a bank's admin key.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct NewAdminKey {
    pub admin_key: NewKey,
    /// Revokes the bank's terminals whose latest enrolment is at this ledger time or later. Those
    /// of the genesis have time 0, and those of rules version 1 have time 1.
    pub revoke_terminals_from: Micros,
}

/// The successors of a replica's keys. One file holds both, so they are stolen together.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct NewReplicaKeys {
    pub signing_key: NewKey,
    pub transport_key: NewKey,
}

/// Replaces a member's admin key, its replica's keys, or all three.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct KeyReplacement {
    pub bank: BankId,
    pub admin: Option<NewAdminKey>,
    pub replica: Option<NewReplicaKeys>,
}

impl KeyReplacement {
    /// Lists the new keys with their roles.
    pub fn list_keys(&self) -> impl Iterator<Item = (KeyRole, NewKey)> + use<> {
        let admin = self.admin.map(|admin| (KeyRole::Admin, admin.admin_key));
        admin.into_iter().chain(self.replica.into_iter().flat_map(|keys| {
            [(KeyRole::Signing, keys.signing_key), (KeyRole::Transport, keys.transport_key)]
        }))
    }

    /// Lists the checks that validate the proofs of possession.
    pub fn list_checks(&self, cluster_id: &Digest) -> impl Iterator<Item = SignatureCheck> {
        self.list_keys().map(|(role, key)| key.create_check(cluster_id, self.bank, role))
    }
}
