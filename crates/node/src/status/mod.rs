//! The state of a running node: what `GET /status` returns, and how it is measured and described.

mod fetch;
mod node_status;
mod observer;
mod publication;
mod source;
mod summary;
mod warnings;

pub use self::fetch::fetch_status;
pub use self::node_status::NodeStatus;
pub(crate) use self::observer::{observe_status, record_stop};
pub(crate) use self::source::StatusSource;
