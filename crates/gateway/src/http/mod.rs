//! The HTTP service. `openapi.yaml` describes it.

mod callers;
mod events;
mod messages;
mod monitoring;
mod problem;
mod state;

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use axum::http::header;
use axum::routing::{get, post};
use axum::{Router, middleware};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;
use wulan_node::{
    HttpServer, TerminationSignals, TrustedClients, bind_listener, create_tls_acceptor,
    raise_file_limit, watch_acceptor,
};

use self::problem::{Problem, ProblemKind};
use self::state::GatewayState;
use crate::terminal::{Terminal, TerminalOptions};

const MAX_CONNECTIONS: u64 = 65_536;
/// For the connections to replicas.
const RESERVED_FILE_COUNT: u64 = 512;

/// PEM files, which SIGHUP reloads.
pub struct TlsFiles {
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
    /// They can pay from the bank's accounts.
    pub clients: TrustedClients,
}

pub struct ListenerOptions {
    pub address: SocketAddr,
    /// `None` serves plain HTTP, to every user of the machine.
    pub tls_files: Option<TlsFiles>,
    /// The most transactions without a result.
    pub max_transactions: usize,
}

/// Grows the kernel's table of open files at once. Each later doubling would block the accepting
/// thread for a grace period, in the middle of a burst.
fn reserve_descriptors(count: usize) {
    _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), count as i32);
}

/// Serves until SIGTERM or SIGINT, and then answers the messages that it has taken. It needs a
/// runtime with several threads.
pub async fn serve_hub(terminal: TerminalOptions, listener: ListenerOptions) -> Result<()> {
    let ListenerOptions { address, tls_files, max_transactions } = listener;
    let has_tls = tls_files.is_some();
    ensure!(has_tls || address.ip().is_loopback(), "{address} is not on loopback, so it needs TLS");
    // A reload must not end a gateway that has no TLS files.
    let _hangups = signal(SignalKind::hangup())?;
    let acceptor = tls_files.map(|files| {
        watch_acceptor(move |is_reload| {
            create_tls_acceptor(
                &files.certificate_file,
                &files.key_file,
                Some(&files.clients),
                is_reload,
            )
            .map(|acceptor| acceptor.offer_http2())
        })
    });
    let acceptor = acceptor.transpose()?;
    let file_limit = raise_file_limit();
    let max_connections =
        file_limit.saturating_sub(RESERVED_FILE_COUNT).max(file_limit / 2).min(MAX_CONNECTIONS)
            as usize;
    reserve_descriptors(max_connections);
    let (terminal, stop) = (Terminal::new(terminal), CancellationToken::new());
    let state =
        GatewayState::new(terminal.clone(), max_transactions, max_connections, stop.clone());
    let specification =
        ([(header::CONTENT_TYPE, "application/yaml")], include_str!("openapi.yaml"));
    let router = Router::new()
        .route("/messages", post(messages::post_message))
        .route("/events", get(events::stream_events))
        .route("/liquidity", get(monitoring::get_liquidity))
        .route("/health", get(monitoring::get_health))
        .route("/metrics", get(monitoring::get_metrics))
        .route("/openapi.yaml", get(specification))
        .fallback(async || Problem::new(ProblemKind::NotFound, "unknown path; see /openapi.yaml"))
        .method_not_allowed_fallback(async || {
            Problem::new(ProblemKind::WrongMethod, "wrong method; see /openapi.yaml")
        })
        .layer(middleware::from_fn_with_state(has_tls, callers::check_caller))
        .with_state(state);
    let mut signals = TerminationSignals::install_handlers()?;
    let socket = bind_listener(address).with_context(|| format!("cannot listen on {address}"))?;
    tracing::info!(address = %socket.local_addr()?, has_tls, bank = %terminal.get_bank(), "listening");
    let server = HttpServer {
        router,
        max_connections,
        acceptor,
        stop: stop.clone(),
        permits_http2: true,
        ..HttpServer::default()
    };
    let server = tokio::spawn(server.serve_listener(socket));
    let result = tokio::select! {
        () = signals.wait_for_signal() => Ok(()),
        Err(error) = terminal.check_keys() => Err(error),
        never = terminal.follow_settings() => never,
    };
    // A second signal ends the process at once.
    drop(signals);
    stop.cancel();
    server.await?;
    result
}
