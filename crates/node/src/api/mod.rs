//! The terminals' HTTP and JSON API. `openapi.yaml` is its contract.
//!
//! It holds no terminal key: it passes signed messages to the sessions, as the client port does.

mod call;
mod certificate;
mod client_names;
mod feed;
mod results;
mod routes;

pub(crate) use self::certificate::watch_certificate;
pub use self::certificate::{create_tls_acceptor, watch_acceptor};
pub use self::client_names::TrustedClients;
pub(crate) use self::routes::create_router;
