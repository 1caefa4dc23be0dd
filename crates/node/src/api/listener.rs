//! HTTP/1.1 connections, bounded in number and in time.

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

/// Further connections wait in the listen queue. They fit the node's reserve of file descriptors.
const MAX_CONNECTIONS: usize = 256;
/// For a TLS handshake, for a call's headers, and between two calls.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// After this, a connection ends with its current call. That frees what a slow reader holds.
const CONNECTION_LIFETIME: Duration = Duration::from_secs(120);
/// Exceeds the longest wait of a call.
const CLOSING_TIMEOUT: Duration = Duration::from_secs(90);
const MAX_HEADER_BYTES: usize = 64 * 1024;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Accepts connections until the runtime stops.
pub(crate) async fn serve_listener(
    listener: TcpListener,
    acceptor: Option<TlsAcceptor>,
    router: Router,
) {
    let permits = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        match listener.accept().await {
            Ok((socket, address)) => {
                let connection = serve_socket(socket, acceptor.clone(), router.clone());
                tokio::spawn(async move {
                    if let Err(error) = connection.await {
                        tracing::debug!(%address, %error, "closed an HTTP connection");
                    }
                    drop(permit);
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn serve_socket(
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
