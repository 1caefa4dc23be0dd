//! Executed blocks, their certificates, and receipts.

use std::io;
use std::sync::Arc;

use borsh::de::EnumExt;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BatchId, BlockCommitments, BlockDecision, Committee, Cut, Digest, Entry, Epoch, Height,
    MerkleTree, Micros, NO_LEADER, ProtocolKind, Remittance, ReplicaId, ReplicaSet, Signable,
    SignatureSet, Slot, Threshold, compute_merkle_root, compute_summary_digest,
};

/// What every replica signs after it has executed and synced a block. It holds nothing that may
/// differ between correct replicas.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BlockHeader {
    pub height: Height,
    pub epoch: Epoch,
    pub slot: Slot,
    /// The epoch's protocol. Rules version 2 wrote `zyzzyva` for `leaderless`.
    pub protocol: ProtocolKind,
    /// The digest of the previous header, or the cluster id at height 1.
    pub parent: Digest,
    pub cut_digest: Digest,
    pub ledger_time: Micros,
    pub entry_count: u32,
    pub entries_root: Digest,
    /// Covers the executed batches, the net positions and the [`BlockCommitments`].
    pub summary_digest: Digest,
    pub decision_digest: Option<Digest>,
    pub ends_epoch: bool,
}

impl Signable for BlockHeader {
    const DOMAIN: &'static str = "header";
}

/// A header with f + 1 signatures: proof that a correct replica has executed and synced the block.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BlockCertificate {
    pub header: BlockHeader,
    pub signatures: SignatureSet,
}

impl BlockCertificate {
    /// Verifies that f + 1 distinct members signed the header. The rule is the strict one, since a
    /// replica hands the certificates that it accepts to terminals.
    pub fn verify_signatures(&self, committee: &Committee) -> bool {
        let digest = self.header.compute_digest(&committee.cluster_id);
        committee.find_signers(&self.header).is_some_and(|signers| {
            signers.verify_set_strictly(
                digest,
                &self.signatures,
                signers.get_threshold(Threshold::ExecutionResult),
            )
        })
    }

    /// Lists the members of `committee` that still have the keys that signed. It verifies no signature.
    pub fn list_current_signers(&self, committee: &Committee) -> ReplicaSet {
        let Some(signers) = committee.find_signers(&self.header) else {
            return ReplicaSet::default();
        };
        let keys = self.signatures.iter().filter_map(|&(id, _)| signers.keys.get(usize::from(id)));
        let indexes = keys.filter_map(|key| committee.keys.iter().position(|own| own == key));
        indexes.map(|index| index as ReplicaId).collect()
    }

    /// Returns whether f + 1 members of `committee` still have the keys that signed. The f of a
    /// smaller, earlier committee would not do. It verifies no signature.
    pub fn has_current_signers(&self, committee: &Committee) -> bool {
        self.list_current_signers(committee).get_count()
            >= committee.get_threshold(Threshold::ExecutionResult)
    }

    /// Returns whether a holder of retired keys cannot have made up the header, if the signatures
    /// are valid.
    pub fn is_unforgeable(&self, committee: &Committee) -> bool {
        self.has_current_signers(committee) || committee.is_change_header(&self.header)
    }
}

/// An executed block. Payloads stay in its batches.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Block {
    pub header: BlockHeader,
    pub cut: Cut,
    /// In execution order.
    pub batches: Vec<BatchId>,
    pub entries: Vec<Entry>,
    /// Each bank's credits minus debits against other banks, after this block.
    pub net_positions: Vec<i128>,
    /// `None` before rules version 5.
    pub commitments: Option<BlockCommitments>,
    pub decision: BlockDecision,
}

/// Precedes a block's commitments. No [`BlockDecision`] has this tag, so a block without commitments
/// keeps the encoding that earlier releases stored.
const COMMITMENTS_TAG: u8 = 0xff;

impl BorshSerialize for Block {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { header, cut, batches, entries, net_positions, commitments, decision } = self;
        BorshSerialize::serialize(&(header, cut, batches, entries, net_positions), writer)?;
        if let Some(commitments) = commitments {
            BorshSerialize::serialize(&(COMMITMENTS_TAG, commitments), writer)?;
        }
        BorshSerialize::serialize(decision, writer)
    }
}

impl BorshDeserialize for Block {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (header, cut, batches, entries, net_positions) = <_>::deserialize_reader(reader)?;
        let (commitments, decision) = match u8::deserialize_reader(reader)? {
            COMMITMENTS_TAG => {
                (Some(<_>::deserialize_reader(reader)?), <_>::deserialize_reader(reader)?)
            }
            tag => (None, BlockDecision::deserialize_variant(reader, tag)?),
        };
        Ok(Self { header, cut, batches, entries, net_positions, commitments, decision })
    }
}

impl Block {
    /// Returns the protocol that created the cut. After a fall-back from `leaderless` it is `zyzzyva`.
    pub fn get_ordering_protocol(&self) -> ProtocolKind {
        match self.header.protocol {
            _ if self.cut.proposer == NO_LEADER => ProtocolKind::Leaderless,
            ProtocolKind::Leaderless => ProtocolKind::Zyzzyva,
            protocol => protocol,
        }
    }

    /// Returns the memory of the entries, each of which can hold up to 128 KiB.
    pub fn estimate_entry_bytes(&self) -> usize {
        let heap_sizes = self.entries.iter().map(|entry| entry.operation.estimate_heap_bytes());
        size_of_val(&self.entries[..]) + heap_sizes.sum::<usize>()
    }

    /// Returns whether every field matches the header.
    pub fn verify_contents(&self) -> bool {
        let header = &self.header;
        header.cut_digest == self.cut.compute_digest()
            && header.summary_digest
                == compute_summary_digest(
                    &self.batches,
                    &self.net_positions,
                    self.commitments.as_ref(),
                )
            && header.decision_digest == self.decision.compute_digest()
            && header.entry_count as usize == self.entries.len()
            && header.entries_root == MerkleTree::new(&self.entries).get_root()
    }
}

/// A block with all that its receipts need.
#[derive(Debug, Clone)]
pub struct CertifiedBlock {
    pub block: Arc<Block>,
    pub tree: MerkleTree,
    pub certificate: BlockCertificate,
}

impl CertifiedBlock {
    /// Rebuilds the Merkle tree of a stored block.
    pub fn new(block: Arc<Block>, certificate: BlockCertificate) -> Self {
        Self { tree: MerkleTree::new(&block.entries), block, certificate }
    }

    /// Returns the proof for entry `index`, if it exists.
    pub fn create_proof(&self, index: u32) -> Option<EntryProof> {
        Some(EntryProof {
            entry: self.block.entries.get(index as usize)?.clone(),
            index,
            path: self.tree.create_path(index),
        })
    }

    /// Returns the receipt for entry `index`, if it exists.
    pub fn create_receipt(&self, index: u32) -> Option<Receipt> {
        Some(Receipt::new(self.create_proof(index)?, self.certificate.clone()))
    }
}

/// An entry with its Merkle path.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct EntryProof {
    pub entry: Entry,
    pub index: u32,
    pub path: Vec<Digest>,
}

impl EntryProof {
    /// Returns whether the block of `header` holds the entry at this index.
    pub fn verify_inclusion(&self, header: &BlockHeader) -> bool {
        // The leaf does not cover a keyed transfer's `remittance_digest`, which JSON can still carry.
        let operation = &self.entry.operation;
        let has_uncovered_digest = operation.get_remittance_digest().is_none()
            && operation
                .get_referenced_transfer()
                .is_some_and(|own| own.remittance_digest != Digest::default());
        !has_uncovered_digest
            && compute_merkle_root(&self.entry, self.index, header.entry_count, &self.path)
                == Some(header.entries_root)
    }
}

/// Proof of a request's outcome and position, checkable with the key history alone.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Receipt {
    pub proof: EntryProof,
    pub certificate: BlockCertificate,
    /// The entry's request digest proves it. Only [`crate::BlockReceipts`] carry it on the wire.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub remittance: Option<Remittance>,
    /// Present if `remittance` was decrypted. It lets anyone verify that one text.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub disclosure: Option<Box<crate::Disclosure>>,
}

impl Receipt {
    /// Creates a receipt without a remittance.
    pub fn new(proof: EntryProof, certificate: BlockCertificate) -> Self {
        Self { proof, certificate, remittance: None, disclosure: None }
    }

    /// Verifies the entry and f + 1 signatures. The caller compares the entry with its request.
    pub fn verify_proof(&self, committee: &Committee) -> bool {
        self.verify_entry(committee)
            && !committee.is_backdated(&self.proof.entry, &self.certificate.header)
            && self.certificate.verify_signatures(committee)
    }
}
