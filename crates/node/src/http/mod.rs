//! The HTTP/1.1 server of the API and the operator port, with bounds on connections and time.

mod connection;
mod error;
mod listener;
mod phase;
mod sockets;
#[cfg(test)]
mod tests;

pub(crate) use self::error::HttpError;
pub(crate) use self::listener::HttpServer;
pub(crate) use self::phase::ConnectionHandle;
pub(crate) use self::sockets::{accept_socket, bind_listener};
