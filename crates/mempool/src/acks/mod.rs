//! When acks are sent, and their short encoding.

mod queue;
mod tags;

pub use self::queue::{AckQueue, DEFERRED_ACK_DELAY, MAX_DELIVERIES, REFRESH_INTERVAL};
pub use self::tags::{AckTag, TagKeySource, TaggedAcks};
