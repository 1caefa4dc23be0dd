//! One protocol serves the own replica, over a Unix socket, and other members' archives, whose
//! connections the replica accepts on its client port and forwards to that socket.

mod client;
mod local;
mod message;
mod peer;
mod server;
mod shares;

pub(crate) use self::client::MAX_ITEM_BYTES;
pub use self::local::LocalArchive;
pub(crate) use self::message::MAX_READ_BYTES;
pub use self::peer::{ARCHIVE_PROTOCOL, connect_to_peers, forward_peer, read_peer_access};
pub(crate) use self::server::{Server, Service};
