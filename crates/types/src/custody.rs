//! What members store and declare of the payloads of partially replicated batches.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Batch, Block, Height, Request};

/// What a replica that has the compact form of an executed batch can obtain later.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Payload {
    /// The full form.
    Batch(Arc<Batch>),
    /// Single requests of one block.
    Requests(Vec<Request>),
}

impl Payload {
    pub fn get_single_requests(&self) -> &[Request] {
        match self {
            Self::Batch(_) => &[],
            Self::Requests(requests) => requests,
        }
    }

    pub fn count_bytes(&self) -> usize {
        match self {
            Self::Batch(batch) => batch.get_bytes().len(),
            Self::Requests(requests) => {
                requests.iter().map(|request| request.get_bytes().len()).sum()
            }
        }
    }
}

/// A stored block, and those of its batches whose full form is not stored.
#[derive(Debug, Clone)]
pub struct BlockInventory {
    pub block: Arc<Block>,
    pub compact_batches: Vec<Arc<Batch>>,
}

/// A member's acknowledgement of its synced full copies.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct CustodyAck {
    /// The member has pruned the blocks below this height.
    pub oldest_height: Height,
    /// Up to this height it holds every batch that names it as a holder.
    pub named_height: Height,
    /// Up to this height it holds every batch for which it is a substitute under `revision`.
    pub substitute_height: Height,
    /// Counts the replacements of holders.
    pub revision: u64,
}
