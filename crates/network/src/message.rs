//! What the network's user sends and receives.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use wulan_types::{KeyGeneration, LinkVersion, Micros, Priority};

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
    /// A link of another version drops the message. The link decides, since its peer may restart
    /// with another release at any time.
    pub link_versions: RangeInclusive<LinkVersion>,
}

impl Outgoing {
    /// Creates a message for links of any version.
    pub fn new(recipients: Vec<u16>, priority: Priority, message: Bytes) -> Self {
        Self { recipients, priority, message, link_versions: 0..=LinkVersion::MAX }
    }
}

/// Callbacks that run on the network's threads. While one runs, that thread's links wait.
pub trait Receiver: Send + Sync + 'static {
    /// Handles a message that the key of `key_generation` of replica `from` has authenticated.
    fn handle_message(&self, from: u16, key_generation: KeyGeneration, message: Bytes);

    /// Reports that the link to `peer` accepts messages, and that earlier ones may have been
    /// dropped. Called after each connection, and after a queue that overflowed has drained.
    fn handle_connected(&self, peer: u16);

    /// Reports that the tick at `next_tick_at` need not wait for the network's threads any more.
    /// See [`Network::end_tick`](crate::Network::end_tick).
    fn handle_input_complete(&self, _next_tick_at: Instant) {}

    /// Returns whether the link to `peer` must stay closed for now.
    fn is_suspended(&self, _peer: u16) -> bool {
        false
    }
}

/// Asks each network thread for the input of a tick. The last one to drop it reports completion.
pub(crate) struct InputRequest {
    pub receiver: Arc<dyn Receiver>,
    pub tick_interval: Micros,
    pub next_tick_at: Instant,
}

impl Drop for InputRequest {
    fn drop(&mut self) {
        self.receiver.handle_input_complete(self.next_tick_at);
    }
}
