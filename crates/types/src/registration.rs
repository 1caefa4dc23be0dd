//! The signed applications of a new bank and of a new node, which a quorum accepts.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Addresses, BankId, ClientSigner, Digest, EncryptionKeys, MAX_BANK_COUNT, MAX_NODE_COUNT,
    NodeId, PublicKey, Signable, Signature, SignatureCheck, Signer, SignerError, parse_address,
};

const MAX_NAME_BYTES: usize = 140;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewBank {
    /// The lowest unused number.
    pub bank: BankId,
    pub name: String,
    pub admin_key: PublicKey,
    pub encryption_keys: EncryptionKeys,
}

impl Signable for NewBank {
    const DOMAIN: &'static str = "new-bank";
}

/// A new bank with its admin key's proof of possession.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BankRegistration {
    pub value: NewBank,
    pub proof: Signature,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewNode {
    /// Any unused number.
    pub node: NodeId,
    pub bank: Option<BankId>,
    pub signing_key: PublicKey,
    pub transport_key: PublicKey,
    pub addresses: Addresses,
}

impl Signable for NewNode {
    const DOMAIN: &'static str = "new-node";
}

/// A new node with the proofs of possession of its signing key and its transport key.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeRegistration {
    pub value: NewNode,
    pub proofs: [Signature; 2],
}

impl NewBank {
    /// Checks what does not depend on the ledger's state. Execution depends on this rule.
    pub fn validate_fields(&self) -> Result<(), String> {
        if self.admin_key.is_weak() || self.encryption_keys.reading_key.is_weak() {
            return Err("admin_key or reading_key has small order".into());
        }
        Self::validate_name(self.bank, &self.name)
    }

    /// The part of [`Self::validate_fields`] that needs no key.
    pub fn validate_name(bank: BankId, name: &str) -> Result<(), String> {
        if usize::from(bank) >= MAX_BANK_COUNT {
            Err(format!("bank is {bank}, expected less than {MAX_BANK_COUNT}"))
        } else if name.trim().is_empty()
            || name.len() > MAX_NAME_BYTES
            || name.contains(char::is_control)
        {
            Err(format!(
                "name is {name:?}, expected 1 to {MAX_NAME_BYTES} bytes without a control character"
            ))
        } else {
            Ok(())
        }
    }
}

impl BankRegistration {
    /// `admin` holds `value.admin_key`.
    pub fn sign(
        value: NewBank,
        admin: &dyn ClientSigner,
        cluster_id: &Digest,
    ) -> Result<Self, SignerError> {
        Ok(Self { proof: admin.request_signature(&value.compute_digest(cluster_id))?, value })
    }

    pub fn create_check(&self, cluster_id: &Digest) -> SignatureCheck {
        let digest = self.value.compute_digest(cluster_id);
        SignatureCheck { key: self.value.admin_key, digest, signature: self.proof }
    }
}

impl NewNode {
    /// Checks what does not depend on the ledger's state. Execution depends on this rule.
    pub fn validate_fields(&self) -> Result<(), String> {
        let Self { node, signing_key, transport_key, addresses, .. } = self;
        let mut addresses = [&addresses.peer_address, &addresses.client_address].into_iter();
        if usize::from(*node) >= MAX_NODE_COUNT {
            Err(format!("node is {node}, expected less than {MAX_NODE_COUNT}"))
        } else if let Some(address) = addresses.find(|address| parse_address(address).is_none()) {
            Err(format!("address {address:?} is not a reachable HOST:PORT"))
        } else if signing_key.is_weak() || transport_key.is_weak() || signing_key == transport_key {
            Err("signing_key and transport_key are equal, or one has small order".into())
        } else {
            Ok(())
        }
    }
}

impl NodeRegistration {
    /// `signers` hold the signing key and the transport key of `value`.
    pub fn sign(value: NewNode, signers: [&dyn Signer; 2], cluster_id: &Digest) -> Self {
        let digest = value.compute_digest(cluster_id);
        Self { proofs: signers.map(|signer| signer.sign_digest(&digest)), value }
    }

    pub fn create_checks(&self, cluster_id: &Digest) -> [SignatureCheck; 2] {
        let digest = self.value.compute_digest(cluster_id);
        [(self.value.signing_key, self.proofs[0]), (self.value.transport_key, self.proofs[1])]
            .map(|(key, signature)| SignatureCheck { key, digest, signature })
    }
}
