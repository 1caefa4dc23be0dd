//! HTTP/1.1 connections, bounded in number and in time.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

/// For a TLS handshake, for a call's headers, and between two calls.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// After this, a connection ends with its current call. That frees what a slow reader holds.
const CONNECTION_LIFETIME: Duration = Duration::from_secs(120);
/// Exceeds the longest wait of a call.
const CLOSING_TIMEOUT: Duration = Duration::from_secs(90);
const MAX_HEADER_BYTES: usize = 64 * 1024;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Accepts connections until the runtime stops. Beyond `max_connections` they wait in the listen
/// queue.
pub(crate) async fn serve_listener(
    listener: TcpListener,
    max_connections: usize,
    acceptor: Option<TlsAcceptor>,
    router: Router,
) {
    let permits = Arc::new(Semaphore::new(max_connections));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        let (socket, address) = accept_socket(&listener).await;
        let connection = serve_socket(socket, acceptor.clone(), router.clone());
        tokio::spawn(async move {
            if let Err(error) = connection.await {
                tracing::debug!(%address, %error, "closed an HTTP connection");
            }
            drop(permit);
        });
    }
}

/// Repeats `accept` until it succeeds.
pub(crate) async fn accept_socket(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(connection) => return connection,
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        sleep(ACCEPT_RETRY_DELAY).await;
    }
}

pub(crate) async fn serve_socket(
    socket: TcpStream,
    acceptor: Option<TlsAcceptor>,
    router: Router,
) -> anyhow::Result<()> {
    socket.set_nodelay(true)?;
    match acceptor {
        Some(acceptor) => {
            serve_stream(timeout(IDLE_TIMEOUT, acceptor.accept(socket)).await??, router).await
        }
        None => serve_stream(socket, router).await,
    }
}

async fn serve_stream(
    stream: impl AsyncRead + AsyncWrite + Unpin + 'static,
    router: Router,
) -> anyhow::Result<()> {
    let mut connection = std::pin::pin!(
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .max_buf_size(MAX_HEADER_BYTES)
            .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router))
    );
    if let Ok(result) = timeout(CONNECTION_LIFETIME, connection.as_mut()).await {
        return Ok(result?);
    }
    connection.as_mut().graceful_shutdown();
    Ok(timeout(CLOSING_TIMEOUT, connection).await??)
}
