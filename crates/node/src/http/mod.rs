//! The HTTP server of the API, the operator port and the gateway, with bounds on connections and time.

mod connection;
mod error;
mod http2;
mod listener;
mod parse_errors;
mod phase;
mod sockets;
#[cfg(test)]
mod tests;
mod tls;

pub(crate) use self::error::HttpError;
pub use self::listener::HttpServer;
pub use self::phase::ConnectionHandle;
pub(crate) use self::sockets::accept_socket;
pub use self::sockets::bind_listener;
pub use self::tls::HttpAcceptor;
