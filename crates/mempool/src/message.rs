//! Messages between mempools. Batches travel beside them.

use borsh::{BorshDeserialize, BorshSerialize};
use strum::EnumDiscriminants;
use wulan_types::{Batch, BatchForm, BatchId, ReplicaId, Request};

/// A message on an authenticated link. Loss, duplication and reordering cost only time.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, EnumDiscriminants)]
#[strum_discriminants(name(MessageKind), derive(strum::EnumIter))]
pub enum Message {
    Acks {
        /// Each ack also counts for the ancestors of its batch.
        acks: Vec<BatchId>,
        /// That of the sender's lane. The acks end with it, because a rejoin means a lost disk.
        incarnation: u64,
        /// The batches that have arrived since the previous message, each with the peer that sent
        /// it. They free that peer's window, and promise nothing.
        deliveries: Vec<(ReplicaId, DeliveryTag)>,
        lane_status: LaneStatus,
    },
    Fetch(Vec<FetchRange>),
    /// Asks the receiver to put `requests` in its lane.
    Forward {
        sequence_number: u64,
        requests: Vec<Request>,
    },
    /// The receiver of a forward had no room for it.
    Decline {
        sequence_number: u64,
    },
}

/// What a replica reports of its own lane, so that others can choose where to forward.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneStatus {
    pub accepts_forwards: bool,
    /// Whether all recent batches were late to be certified.
    pub is_queueing: bool,
}

impl LaneStatus {
    pub const AVAILABLE: Self = Self { accepts_forwards: true, is_queueing: false };
}

impl Message {
    /// Returns whether the message carries payloads.
    pub fn is_bulky(&self) -> bool {
        matches!(self, Self::Forward { .. })
    }
}

/// Asks for the batch `tip` and its ancestors at positions greater than `above_position`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FetchRange {
    pub tip: BatchId,
    pub above_position: u64,
    /// Whether the requester has the compact form, and cannot ack it. For a coded batch, a shard form
    /// is an answer too.
    pub needs_full_form: bool,
}

/// Identifies one form of a batch among those in flight on a link.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DeliveryTag([u8; 4]);

impl DeliveryTag {
    pub fn new(batch: &Batch) -> Self {
        let [first, second, third, fourth, ..] = batch.id.digest.0;
        let form = match batch.get_form() {
            BatchForm::Compact => 0,
            BatchForm::Full => 1,
            BatchForm::Shard(index) => index.wrapping_add(2),
        };
        Self([first ^ form, second, third, fourth])
    }
}
