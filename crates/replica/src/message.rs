//! Messages between replicas.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use strum::EnumDiscriminants;
pub use wulan_types::Priority;
use wulan_types::{
    Batch, BatchHeader, BatchId, BlockCertificate, BlockDecision, BlockHeader, Cut, DecodeError,
    Digest, Epoch, Height, Micros, Outcome, Payload, Rejoin, ReplicaId, Signature, Signed,
    SnapshotCertificate, Vote, decode, get_leading_variant,
};

use crate::ReplicaState;

/// A message on an authenticated link. Messages may be lost, repeated and reordered.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize, EnumDiscriminants)]
#[strum_discriminants(name(PeerMessageKind), derive(strum::EnumIter))]
pub enum PeerMessage {
    /// Stays the first variant, which [`PeerMessage::decode`] parses without a copy.
    Batch(#[borsh(serialize_with = "Batch::serialize_indexed")] Arc<Batch>),
    Mempool(wulan_mempool::Message),
    Consensus {
        epoch: Epoch,
        message: wulan_consensus::Message,
    },
    HeaderSignature(HeightSignature),
    SnapshotSignature(HeightSignature),
    /// Sent at least every 50 ms, or in every tick. It also answers traffic of finished epochs.
    Progress(Progress),
    /// A starting replica asks for the latest statements that it has signed.
    HandshakeRequest {
        nonce: Digest,
    },
    HandshakeAnswer(Box<HandshakeAnswer>),
    /// The sender has finished its handshake, during which it dropped other messages.
    Resume,
    /// The receiver is asked to order this record in its own lane.
    Rejoin(Signed<Rejoin>),
    TransferRequest {
        id: u64,
        request: TransferRequest,
    },
    TransferResponse {
        id: u64,
        response: TransferResponse,
    },
    ClockReading(Signed<wulan_types::ClockReading>),
    /// Answers a `Progress` message with a lower `key_change_count`.
    KeyChanges(Vec<wulan_types::CertifiedChange>),
    /// The sender knows a certified key change at or above `height`, and lacks that block's cut.
    HandoverRequest {
        height: Height,
    },
    /// Executed blocks without a certificate, from the requested height downwards.
    HandoverBlocks(Vec<(BlockHeader, Cut)>),
    /// The receiver is asked to sign these headers, which precede a key change, highest first.
    UncertifiedHeaders(Vec<BlockHeader>),
    /// Padding that an idle replica sends to test the path.
    Probe(Vec<u8>),
    /// Asks the receiver to order a [start marker](Rejoin::create_start_marker) in its lane.
    StartMarkerRequest {
        nonce: Digest,
    },
    EarlyReceipt(crate::EarlyReceiptMessage),
    /// The lowest runs of the sender's archive, for the fault margin.
    ArchivedHeights(Vec<wulan_types::HeightRange>),
}

impl PeerMessage {
    /// Decodes a message. This hashes payloads, so it belongs off the core thread.
    pub fn decode(frame: Bytes, keys: &wulan_types::KeyTable) -> Result<Self, DecodeError> {
        match get_leading_variant(&frame) {
            Some(batch) => Ok(Self::Batch(Arc::new(Batch::decode_indexed(batch, keys)?))),
            None => decode(&frame),
        }
    }

    /// Returns the label under which metrics count this message of `sender` to `recipient`.
    pub fn get_traffic_class(&self, sender: ReplicaId, recipient: ReplicaId) -> &'static str {
        use wulan_mempool::Message::{Acks, Announcements, Forward, PartyCopies, Signatures};
        match self {
            Self::Batch(batch)
                if !batch.get_assigned_form(recipient).contains_form(batch.get_form()) =>
            {
                "hedges"
            }
            Self::Batch(batch) if batch.id.lane != sender => "relayed_batches",
            Self::Batch(_) => "own_batches",
            Self::Mempool(Acks { .. }) => "acks",
            Self::Mempool(Announcements { .. }) => "announcements",
            Self::Mempool(Signatures { .. }) => "signatures",
            Self::Mempool(Forward { .. }) => "forwards",
            Self::Mempool(PartyCopies { .. }) => "party_copies",
            Self::Consensus { .. } | Self::HeaderSignature(_) | Self::EarlyReceipt(_) => {
                "consensus"
            }
            Self::TransferResponse { response: TransferResponse::Payloads(_), .. } => "payloads",
            Self::TransferResponse { .. } => "catch_up",
            _ => "other",
        }
    }

    /// Returns the versions of the links that carry the message. Any other link drops it.
    pub fn get_link_versions(&self) -> std::ops::RangeInclusive<wulan_types::LinkVersion> {
        let latest = wulan_types::LATEST_LINK_VERSION;
        match self {
            Self::TransferRequest { request: TransferRequest::Page { .. }, .. }
            | Self::Mempool(wulan_mempool::Message::Announcements { .. }) => latest..=latest,
            _ => wulan_types::LINK_VERSIONS,
        }
    }

    /// Returns the message's priority on a link.
    pub fn get_priority(&self) -> Priority {
        match self {
            Self::Batch(_) => Priority::Batch,
            Self::Mempool(message) if message.is_bulky() => Priority::Batch,
            // It must not wait behind the chunks on a slow link.
            Self::TransferResponse { response: TransferResponse::SnapshotLease, .. } => {
                Priority::Control
            }
            Self::TransferRequest { request: TransferRequest::Payloads(_), .. }
            | Self::TransferResponse { .. } => Priority::Bulk,
            _ => Priority::Control,
        }
    }
}

/// The sender's signature on the header, or on the snapshot manifest, at `height`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeightSignature {
    pub height: Height,
    pub digest: Digest,
    pub signature: Signature,
}

/// What the sender claims to hold. Claims only select whom to ask; certificates prove the answers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    pub certified_height: Height,
    pub snapshot_height: Height,
    pub watermark: Height,
    pub key_change_count: u32,
    /// The rows of the ledger's keys that the sender can decode in a batch.
    pub key_count: u32,
    /// The recent utilisation of the sender's cores or links.
    pub load_permille: u16,
    /// The interval of its tick.
    pub tick_us: u32,
    /// Whether the sender is too far behind to store new batches.
    pub declines_batches: bool,
    pub stored_chunks: Option<crate::StoredChunks>,
    /// Whether the sender lacks a block or an overdue share above the watermark.
    pub lacks_history: bool,
    /// The peers from which it could receive no batch, since their probes are lost.
    pub unprobed_peers: wulan_types::ReplicaSet,
    /// The peers whose answer to the handshake the sender's process has received.
    pub answered_peers: wulan_types::ReplicaSet,
    /// See [`wulan_consensus::estimate_commit_duration`].
    pub commit_duration_us: u32,
    /// The rest is only for the operator's status.
    pub state: ReplicaState,
    /// The latest epoch that it has entered.
    pub repair_epoch: Epoch,
    pub scrub_age_s: u64,
    pub is_disk_full: bool,
    pub is_idle: bool,
    pub unix_time: Micros,
}

/// A member's latest batch and vote that a peer held at one time.
pub type LatestStatements = (Option<Signed<BatchHeader>>, Option<Signed<Vote>>);

/// The latest statements of the asking replica that the sender holds.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct HandshakeAnswer {
    pub nonce: Digest,
    pub batch: Option<Signed<BatchHeader>>,
    pub vote: Option<Signed<Vote>>,
    /// What `batch` and `vote` were whenever the asker may have restarted. Its new process may have
    /// replaced those since.
    pub retained_statements: Vec<LatestStatements>,
    /// The asker's lane in the sender's executed state, or 0 if that has another key of the asker.
    /// Unlike `batch`, it survives the sender's restart.
    pub executed_position: u64,
    /// The sender's latest certified block, which the asker executes before it signs.
    pub certificate: Option<BlockCertificate>,
    pub key_change_count: u32,
}

/// A request for stored data. It gets exactly one response.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize, EnumDiscriminants)]
#[strum_discriminants(name(TransferRequestKind), derive(strum::EnumIter))]
pub enum TransferRequest {
    Metadata {
        first_height: Height,
        count: u32,
        with_results: bool,
    },
    /// Each batch with the height that executed it. The response has the requester's form or the compact one.
    Batches(Vec<(Height, BatchId)>),
    Payloads(Vec<PayloadKey>),
    SnapshotCertificate,
    /// A piece of a chunk. A response of less than `max_bytes` ends the chunk. The one with the
    /// highest index is the encoded [`BlockResults`] of block `height`.
    Chunk {
        height: Height,
        index: u32,
        offset: u32,
        max_bytes: u32,
    },
    /// Asks the receiver to keep its snapshot at `height` for another snapshot interval.
    SnapshotLease {
        height: Height,
    },
    /// The headers of certified blocks, from `last_height` down to `first_height`.
    Headers {
        first_height: Height,
        last_height: Height,
    },
    /// Like `Chunk`, for a page of references that a snapshot lists.
    Page {
        id: wulan_types::PageId,
        offset: u32,
        max_bytes: u32,
    },
}

impl TransferRequest {
    /// Returns whether it names a block below `watermark`, which only an archive may have.
    pub(crate) fn names_pruned_block(&self, watermark: Height) -> bool {
        match self {
            Self::Metadata { first_height, .. } | Self::Headers { first_height, .. } => {
                *first_height < watermark
            }
            Self::Batches(ids) => ids.iter().any(|&(height, _)| height < watermark),
            Self::Payloads(keys) => keys.iter().any(|key| key.height < watermark),
            Self::Chunk { height, index: crate::transfer::RESULTS_CHUNK_INDEX, .. } => {
                *height < watermark
            }
            Self::SnapshotCertificate
            | Self::Chunk { .. }
            | Self::Page { .. }
            | Self::SnapshotLease { .. } => false,
        }
    }
}

/// Names a payload of the block at `height`.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct PayloadKey {
    pub height: Height,
    pub batch: BatchId,
    /// In ascending order. None stands for the whole batch.
    pub request_indexes: Vec<u32>,
}

/// Stored data. A list may be only a prefix of what was requested.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize, EnumDiscriminants)]
#[strum_discriminants(name(TransferResponseKind), derive(strum::EnumIter))]
pub enum TransferResponse {
    Metadata(Vec<BlockMetadata>),
    Batches(Vec<Arc<Batch>>),
    Payloads(Vec<Option<Payload>>),
    SnapshotCertificate(Box<SnapshotCertificate>),
    Chunk(Vec<u8>),
    Unavailable,
    SnapshotLease,
    Headers(Vec<BlockHeader>),
    /// A request for blocks or chunks exceeds the quota. The sender may well hold them.
    Busy,
}

/// A certified block without its entries and payloads, which may exceed any message size.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct BlockMetadata {
    pub certificate: BlockCertificate,
    pub cut: Cut,
    pub batches: Vec<BatchId>,
    pub net_positions: Vec<i128>,
    pub commitments: Option<wulan_types::BlockCommitments>,
    /// For a replica that stores the block without executing it, unless they exceed a message.
    pub results: Option<BlockResults>,
}

/// What execution adds to a block's batches.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct BlockResults {
    /// For each entry of a request, the start of that request's digest and its outcome.
    pub outcomes: Vec<([u8; 16], Outcome)>,
    /// The other entries, by ascending index.
    pub generated_entries: Vec<(u32, wulan_types::Entry)>,
    pub decision: BlockDecision,
}
