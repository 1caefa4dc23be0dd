//! What members fetch of executed batches.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Batch, Height, Request, ShardRecord};

/// What a replica that has the compact form of an executed batch can obtain later.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Payload {
    /// The full form, or a shard form.
    Batch(Arc<Batch>),
    /// Single requests of one block.
    Requests(Vec<Request>),
    /// One member's records of single requests of a coded batch.
    Shards(Vec<ShardRecord>),
}

impl Payload {
    pub fn get_single_requests(&self) -> &[Request] {
        match self {
            Self::Batch(_) | Self::Shards(_) => &[],
            Self::Requests(requests) => requests,
        }
    }

    pub fn count_bytes(&self) -> usize {
        match self {
            Self::Batch(batch) => batch.get_bytes().len(),
            Self::Requests(requests) => {
                requests.iter().map(|request| request.get_bytes().len()).sum()
            }
            Self::Shards(records) => records.iter().map(|record| record.get_bytes().len()).sum(),
        }
    }
}

/// A member's acknowledgement of its shares. It occurs only in batches of earlier releases.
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
    /// The member's retention has released the blocks below this height, so it may prune them.
    /// It is also above every block that no member stores.
    pub oldest_height: Height,
    /// Up to this height it holds the form that each batch assigns to it.
    pub named_height: Height,
    /// Up to this height it holds every batch for which it is a substitute under `revision`.
    pub substitute_height: Height,
    /// Counts the replacements of holders.
    pub revision: u64,
}
