//! The members' keys and addresses, followed from the genesis by certified changes.
//!
//! A block with a change decides and ends its epoch, and its header covers the change. So the
//! block's ordinary certificate is the outgoing members' proof of their successors.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BankId, Block, BlockCertificate, BlockHeader, Committee, Digest, Genesis, Height, Identity,
    KeyReplacement, KeyRole, PublicKey, ReplicaId, SignatureScheme, hash_value,
};

/// A list of changes in one message ends once it has this size.
const CHANGE_PAGE_BYTES: usize = 64 * 1024;

/// What happens to one member. Adding and removing members will be further variants.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberChange {
    Update {
        bank: BankId,
        identity: Identity,
        /// `identity.signing_key` signs the batches above this position of the member's lane. It is
        /// 0 if that key stays.
        #[serde(with = "crate::decimal")]
        lane_position: u64,
    },
}

/// All that changes at one epoch boundary.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct KeyChange {
    /// Counts from 1, so that no change can be left out.
    pub number: u32,
    /// The business days that the outgoing keys can certify.
    pub closed_day_count: crate::Day,
    pub members: Vec<MemberChange>,
}

impl KeyChange {
    /// Returns the `decision_digest` of the block that has this change.
    pub fn compute_decision_digest(&self, record_digest: &Digest) -> Digest {
        hash_value("key-change", &(self, record_digest))
    }
}

/// A change with the certificate of the last block before it, not necessarily verified.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct CertifiedChange {
    pub change: KeyChange,
    /// Stands for the rest of the block's decision.
    pub record_digest: Digest,
    pub certificate: BlockCertificate,
}

impl CertifiedChange {
    /// Returns the change of `block`, if it has one.
    pub fn from_block(block: &Block, certificate: &BlockCertificate) -> Option<Self> {
        Some(Self {
            change: block.decision.get_key_change()?.clone(),
            record_digest: block.decision.hash_contents()?,
            certificate: certificate.clone(),
        })
    }
}

/// A change that does not continue a history.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum KeyChangeError {
    #[error("key change {number} is out of sequence, expected number {expected}")]
    OutOfSequence { number: u32, expected: u32 },
    #[error("key change {number} lacks a valid certificate of this cluster's members")]
    InvalidCertificate { number: u32 },
    #[error("key change {number} differs from the known one, so one of them is forged")]
    Conflict { number: u32 },
}

/// The genesis members after a verified sequence of changes.
#[derive(Clone)]
pub struct KeyHistory {
    committee: Arc<Committee>,
    identities: Vec<Identity>,
    changes: Vec<CertifiedChange>,
}

impl KeyHistory {
    /// Creates the history without changes.
    pub fn new(genesis: &Genesis, scheme: Arc<dyn SignatureScheme>) -> Self {
        Self {
            committee: Arc::new(genesis.create_committee(scheme)),
            identities: genesis.list_identities(),
            changes: Vec::new(),
        }
    }

    /// Returns the verifier of all members' signatures, current and retired.
    pub fn get_committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    /// Returns each member's current keys and addresses.
    pub fn get_identities(&self) -> &[Identity] {
        &self.identities
    }

    /// Returns all changes, oldest first.
    pub fn get_changes(&self) -> &[CertifiedChange] {
        &self.changes
    }

    pub fn get_change_count(&self) -> u32 {
        self.changes.len() as u32
    }

    /// Returns the header of the first change at or above `height`.
    pub fn find_change_header(&self, height: Height) -> Option<&BlockHeader> {
        let index =
            self.changes.partition_point(|change| change.certificate.header.height < height);
        Some(&self.changes.get(index)?.certificate.header)
    }

    /// Returns whether a change has installed the keys of `replacement`.
    pub fn has_replacement(&self, replacement: &KeyReplacement) -> bool {
        replacement.list_keys().all(|(role, new)| {
            let mut updates = self.changes.iter().flat_map(|certified| &certified.change.members);
            updates.any(|MemberChange::Update { bank, identity, .. }| {
                *bank == replacement.bank && identity.get_key(role) == new.key
            })
        })
    }

    /// Returns the member whose current key of `role` is `key`.
    pub fn find_member(&self, role: KeyRole, key: &PublicKey) -> Option<ReplicaId> {
        let index = self.identities.iter().position(|identity| identity.get_key(role) == *key)?;
        Some(index as ReplicaId)
    }

    /// Returns as many of the changes after the first `known_count` as fit one message.
    pub fn list_changes_after(&self, known_count: u32) -> Vec<CertifiedChange> {
        let mut byte_count = 0;
        let changes = self.changes.iter().skip(known_count as usize).take_while(|change| {
            let has_capacity = byte_count < CHANGE_PAGE_BYTES;
            byte_count += borsh::object_length(change).unwrap_or(CHANGE_PAGE_BYTES);
            has_capacity
        });
        changes.cloned().collect()
    }

    /// Verifies and appends the next change. A change that is already known has no effect.
    pub fn add_change(&mut self, certified: &CertifiedChange) -> Result<(), KeyChangeError> {
        let CertifiedChange { change, record_digest, certificate } = certified;
        let (number, header) = (change.number, &certificate.header);
        if let Some(known) = self.changes.get((number as usize).wrapping_sub(1)) {
            let is_equal = known.change == *change && known.certificate.header == *header;
            return if is_equal { Ok(()) } else { Err(KeyChangeError::Conflict { number }) };
        }
        let expected = self.get_change_count() + 1;
        if number != expected {
            return Err(KeyChangeError::OutOfSequence { number, expected });
        }
        let is_valid = header.ends_epoch
            && header.decision_digest == Some(change.compute_decision_digest(record_digest))
            && !self.committee.is_retired_epoch(header.epoch)
            && certificate.verify_signatures(&self.committee);
        if !is_valid {
            return Err(KeyChangeError::InvalidCertificate { number });
        }
        for MemberChange::Update { bank, identity, .. } in &change.members {
            if let Some(current) = self.identities.get_mut(usize::from(*bank)) {
                current.clone_from(identity);
            }
        }
        self.committee = Arc::new(self.committee.create_successor(header, change));
        self.changes.push(certified.clone());
        Ok(())
    }

    /// Returns this history with the valid prefix of a peer's `changes`, if that adds any.
    pub fn create_extension(&self, changes: &[CertifiedChange]) -> Option<Self> {
        changes.last().filter(|last| last.change.number > self.get_change_count())?;
        let mut history = self.clone();
        _ = history.add_changes(changes);
        (history.changes.len() > self.changes.len()).then_some(history)
    }

    /// Like [`Self::add_change`] for each of `changes`. Those before an invalid one stay.
    pub fn add_changes(&mut self, changes: &[CertifiedChange]) -> Result<(), KeyChangeError> {
        changes.iter().try_for_each(|change| self.add_change(change))
    }
}
