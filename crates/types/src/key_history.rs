//! The members' keys and addresses, followed from the genesis by certified changes.
//!
//! A block with a change decides and ends its epoch, and its header covers the change. So the
//! block's ordinary certificate is the outgoing members' proof of their successors.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BankId, Block, BlockCertificate, BlockHeader, Committee, Digest, Genesis, Height, Identity,
    KeyReplacement, KeyRole, MAX_REPLICAS, NodeId, PublicKey, ReplicaId, Signable, SignatureScheme,
    SignatureSet, hash_value,
};

/// A list of changes in one message ends once it has this size.
const CHANGE_PAGE_BYTES: usize = 64 * 1024;

/// What happens to one member. Replacing a bank's node is a `Remove` and an `Admit`.
///
/// `lane_position` is where every lane restarts. Before rules version 5 only the lane of a new
/// signing key did, and other updates have 0.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberChange {
    Update {
        bank: BankId,
        identity: Identity,
        #[serde(with = "crate::decimal")]
        lane_position: u64,
    },
    Admit {
        bank: BankId,
        node: NodeId,
        identity: Identity,
        #[serde(with = "crate::decimal")]
        lane_position: u64,
    },
    Remove {
        bank: BankId,
        #[serde(with = "crate::decimal")]
        lane_position: u64,
    },
}

impl MemberChange {
    pub fn get_bank(&self) -> BankId {
        let (Self::Update { bank, .. } | Self::Admit { bank, .. } | Self::Remove { bank, .. }) =
            self;
        *bank
    }

    pub fn get_identity(&self) -> Option<&Identity> {
        match self {
            Self::Update { identity, .. } | Self::Admit { identity, .. } => Some(identity),
            Self::Remove { .. } => None,
        }
    }

    pub fn get_lane_position(&self) -> u64 {
        let (Self::Update { lane_position, .. }
        | Self::Admit { lane_position, .. }
        | Self::Remove { lane_position, .. }) = self;
        *lane_position
    }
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
    /// Returns whether a node enters or leaves the committee, so that indexes may differ afterwards.
    pub fn changes_seats(&self) -> bool {
        self.members.iter().any(|member| !matches!(member, MemberChange::Update { .. }))
    }

    pub fn has_removal(&self) -> bool {
        self.members.iter().any(|member| matches!(member, MemberChange::Remove { .. }))
    }

    /// Returns the position above which the new committee's batches lie.
    pub fn get_lane_position(&self) -> u64 {
        self.members.iter().map(MemberChange::get_lane_position).max().unwrap_or(0)
    }

    /// Returns the size of the committee that follows one of `member_count`.
    pub fn count_members(&self, member_count: usize) -> usize {
        self.members.iter().fold(member_count, |count, member| match member {
            MemberChange::Update { .. } => count,
            MemberChange::Admit { .. } => count + 1,
            MemberChange::Remove { .. } => count.saturating_sub(1),
        })
    }

    /// Returns the `decision_digest` of the block that has this change.
    pub fn compute_decision_digest(&self, record_digest: &Digest) -> Digest {
        hash_value("key-change", &(self, record_digest))
    }
}

/// A change with the certificate of the last block before it, not necessarily verified.
#[derive(Debug, Clone, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct CertifiedChange {
    pub change: KeyChange,
    /// Stands for the rest of the block's decision.
    pub record_digest: Digest,
    pub certificate: BlockCertificate,
    /// The new members' signatures of [`Acceptance`]. Only nodes need and store them.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub acceptances: SignatureSet,
}

/// Compares what is encoded for terminals.
impl PartialEq for CertifiedChange {
    fn eq(&self, other: &Self) -> bool {
        (&self.change, self.record_digest, &self.certificate)
            == (&other.change, other.record_digest, &other.certificate)
    }
}

/// A member of the new committee states that it has executed and synced all blocks up to a change,
/// with their certificates. Enough of them let every node leave the old committee.
#[derive(BorshSerialize)]
pub struct Acceptance<'a>(pub &'a BlockHeader);

impl Signable for Acceptance<'_> {
    const DOMAIN: &'static str = "acceptance";
}

impl CertifiedChange {
    /// Returns the change of `block`, if it has one.
    pub fn from_block(block: &Block, certificate: &BlockCertificate) -> Option<Self> {
        Some(Self {
            change: block.decision.get_key_change()?.clone(),
            record_digest: block.decision.hash_contents()?,
            certificate: certificate.clone(),
            acceptances: Vec::new(),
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
    /// Of every bank that is or was a member.
    identities: BTreeMap<BankId, Identity>,
    changes: Vec<CertifiedChange>,
}

impl KeyHistory {
    /// Creates the history without changes.
    pub fn new(genesis: &Genesis, scheme: Arc<dyn SignatureScheme>) -> Self {
        Self {
            committee: Arc::new(genesis.create_committee(scheme)),
            identities: BankId::enumerate_rows(genesis.list_identities()).collect(),
            changes: Vec::new(),
        }
    }

    /// Returns the verifier of all members' signatures, current and retired.
    pub fn get_committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    /// Lists each member's current keys and addresses, by index.
    pub fn list_identities(&self) -> impl Iterator<Item = &Identity> {
        self.committee.seats.iter().map(|seat| &self.identities[&seat.bank])
    }

    /// Returns the latest keys and addresses of the member of `bank`, even if that has left.
    pub fn find_identity(&self, bank: BankId) -> Option<&Identity> {
        self.identities.get(&bank)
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
            updates.any(|member| {
                member.get_bank() == replacement.bank
                    && member.get_identity().is_some_and(|own| own.get_key(role) == new.key)
            })
        })
    }

    /// Returns the member whose current key of `role` is `key`.
    pub fn find_member(&self, role: KeyRole, key: &PublicKey) -> Option<ReplicaId> {
        let index = self.list_identities().position(|identity| identity.get_key(role) == *key)?;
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
        let CertifiedChange { change, record_digest, certificate, .. } = certified;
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
        let successor = is_valid.then(|| self.committee.create_successor(header, change));
        let Some(successor) = successor.filter(|own| (1..=MAX_REPLICAS).contains(&own.get_size()))
        else {
            return Err(KeyChangeError::InvalidCertificate { number });
        };
        for member in &change.members {
            self.identities
                .extend(member.get_identity().map(|own| (member.get_bank(), own.clone())));
        }
        self.committee = Arc::new(successor);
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

    /// Like [`Self::create_extension`], but ends with the last change whose committee has taken over.
    /// A later change proves that, or its acceptances, or a `certificate` of a later block.
    pub fn create_accepted_extension(
        &self,
        changes: &[CertifiedChange],
        certificate: Option<&BlockCertificate>,
    ) -> Option<Self> {
        let history = self.create_extension(changes)?;
        let (committee, last) = (&history.committee, history.changes.last()?);
        let digest = Acceptance(&last.certificate.header).compute_digest(&committee.cluster_id);
        let is_later = |own: &BlockCertificate| {
            !committee.is_retired_epoch(own.header.epoch) && own.verify_signatures(committee)
        };
        if committee.verify_set(digest, &last.acceptances, committee.get_acceptance_threshold())
            || certificate.is_some_and(is_later)
        {
            return Some(history);
        }
        self.create_extension(&history.changes[self.changes.len()..history.changes.len() - 1])
    }

    /// Like [`Self::add_change`] for each of `changes`. Those before an invalid one stay.
    pub fn add_changes(&mut self, changes: &[CertifiedChange]) -> Result<(), KeyChangeError> {
        changes.iter().try_for_each(|change| self.add_change(change))
    }
}
