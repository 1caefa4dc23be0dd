//! The terminals' side of a replica: connections, their limits, and the delivery of replies.

mod connection;
mod datagram_path;
mod datagram_port;
mod datagram_socket;
mod delivery;
mod framing;
mod registry;
mod reply_pacer;
mod reply_queue;
mod session;
mod table;

pub(crate) use self::connection::{create_acceptor, start_client_port};
pub(crate) use self::delivery::Reply;
pub(crate) use self::framing::append_frame;
pub(crate) use self::registry::MessageVerifier;
pub use self::registry::SessionRegistry;
pub(crate) use self::session::Session;
#[cfg(test)]
pub(crate) use self::{delivery::Delivery, registry::Registration};
