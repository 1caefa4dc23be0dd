//! Opens the client port and the HTTP API, and drains them at a stop.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::node::Node;
use crate::api::create_router;
use crate::http::{HttpAcceptor, HttpServer, bind_listener};
use crate::terminals::{create_acceptor, start_client_port};

/// For the receipts of submitted requests. With `WRITE_TIMEOUT` it stays below the 10 s after which
/// container runtimes send SIGKILL.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(5);
const WRITE_TIMEOUT: Duration = Duration::from_secs(3);
/// Covers the verifier's queue and the age of the status before a request counts as pending, and the
/// delivery of its receipt afterwards.
const PENDING_POLL_INTERVAL: Duration = Duration::from_millis(150);

pub(super) struct TerminalPorts {
    client_listener: JoinHandle<()>,
    api_server: Option<JoinHandle<()>>,
    api_stop: CancellationToken,
}

impl TerminalPorts {
    /// Follows recovery, since a refused connection makes terminals fail over sooner than silence would.
    pub fn open_ports(
        node: &Node,
        api_acceptor: Option<watch::Receiver<HttpAcceptor>>,
    ) -> Result<Self> {
        let (config, api_stop) = (&node.home.config, CancellationToken::new());
        let address = config.client_listen_address;
        let listener = bind_listener(address)
            .with_context(|| format!("cannot listen on client_listen_address {address}"))?;
        let acceptor = create_acceptor(
            &node.home.secrets.transport_seed,
            config.client_port.accepts_datagrams,
        )?;
        let (sessions, archive) = (node.sessions.clone(), node.archive.clone());
        let limits = config.client_port.clone();
        let client_listener = start_client_port(listener, acceptor, sessions, archive, limits)?;
        let Some(address) = config.api.listen_address else {
            return Ok(Self { client_listener, api_server: None, api_stop });
        };
        let listener = bind_listener(address)
            .with_context(|| format!("cannot listen on api.listen_address {address}"))?;
        tracing::info!(%address, has_tls = api_acceptor.is_some(), "serving the HTTP API");
        let server = HttpServer {
            router: create_router(&node.home, node.sessions.clone()),
            max_connections: node.limits.api,
            acceptor: api_acceptor,
            stop: api_stop.clone(),
            overload_count: node.status.activity.counters.get_http_overloads(),
            permits_http2: false,
        };
        let api_server = Some(tokio::spawn(server.serve_listener(listener)));
        Ok(Self { client_listener, api_server, api_stop })
    }

    /// Fails `/ready`, closes the listeners, and waits a bounded time until all that was submitted is
    /// answered. `interruption` ends the wait for receipts.
    pub async fn drain_calls(self, node: &Node, interruption: impl Future<Output = ()>) {
        tracing::info!("stopping; answering the submitted requests");
        node.sessions.begin_stop();
        self.client_listener.abort();
        self.api_stop.cancel();
        let mut completion = std::pin::pin!(async {
            wait_for_receipts(node).await;
            if let Some(server) = self.api_server {
                _ = server.await;
            }
        });
        tokio::select! {
            () = &mut completion => return,
            () = sleep(RECEIPT_TIMEOUT) => {}
            () = interruption => {}
        }
        tracing::warn!("stopping before every request has its receipt");
        node.sessions.expire_timeouts();
        _ = timeout(WRITE_TIMEOUT, completion).await;
    }
}

/// Waits for the requests of the client port, whose connections stay open until the exit.
async fn wait_for_receipts(node: &Node) {
    let poll_status = async {
        let mut empty_poll_count = 0;
        while empty_poll_count < 2
            && node.sessions.get_connection_count() + node.sessions.get_detached_count() > 0
        {
            sleep(PENDING_POLL_INTERVAL).await;
            let is_empty = node.status.get_pending_request_count() == 0;
            empty_poll_count = if is_empty { empty_poll_count + 1 } else { 0 };
        }
    };
    tokio::select! {
        () = poll_status => {}
        () = node.sessions.wait_for_timeout(RECEIPT_TIMEOUT) => {}
    }
}
