//! What the network's user sends and receives.

use bytes::Bytes;
use wulan_types::{KeyGeneration, Priority};

/// Size of the largest message.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;

/// One message for any number of peers.
#[derive(Clone, Debug)]
pub struct Outgoing {
    /// Replica indexes. The sender's own index and unknown indexes are ignored.
    pub recipients: Vec<u16>,
    pub priority: Priority,
    /// At most [`MAX_MESSAGE_BYTES`].
    pub message: Bytes,
}

/// Callbacks that run on the network's threads. While one runs, that thread's links wait.
pub trait Receiver: Send + Sync + 'static {
    /// Handles a message that the key of `key_generation` of replica `from` has authenticated.
    fn handle_message(&self, from: u16, key_generation: KeyGeneration, message: Bytes);

    /// Reports that the link to `peer` accepts messages, and that earlier ones may have been
    /// dropped. Called after each connection, and after a queue that overflowed has drained.
    fn handle_connected(&self, peer: u16);

    /// Returns whether the link to `peer` must stay closed for now.
    fn is_suspended(&self, _peer: u16) -> bool {
        false
    }
}
