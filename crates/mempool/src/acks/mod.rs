//! When acks and announcements are sent, and their short encoding.

mod announcement_queue;
mod queue;
mod tags;

pub use self::announcement_queue::{ANNOUNCEMENT_INTERVAL, AnnouncementQueue};
pub use self::queue::{AckQueue, DEFERRED_ACK_DELAY, MAX_DELIVERIES, REFRESH_INTERVAL};
pub use self::tags::{AckTag, TagKeySource, TaggedAcks};
