//! HTTP/1.1 connections, bounded in number and in time.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::response::{IntoResponse, Response};
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, copy, sink};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::routes::ApiError;

/// For a TLS handshake, for a call's headers, and between two calls.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// After this, a connection ends with its current call. That frees what a slow reader holds.
const CONNECTION_LIFETIME: Duration = Duration::from_secs(120);
/// Exceeds the longest wait of a call.
const CLOSING_TIMEOUT: Duration = Duration::from_secs(90);
/// How long input is discarded after a connection's last response.
const LINGER_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_HEADER_BYTES: usize = 64 * 1024;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// When a connection's last call ended. `None` during a call.
type IdleSince = Arc<Mutex<Option<Instant>>>;

/// Accepts connections until the runtime stops. At `max_connections` the one that has been idle
/// longest is closed, so no caller waits for another's pool. Calls may occupy seven eighths of the
/// connections, which leaves idle ones to close. Further calls get status 503.
pub(crate) async fn serve_listener(
    listener: TcpListener,
    max_connections: usize,
    acceptor: Option<watch::Receiver<TlsAcceptor>>,
    router: Router,
) {
    let call_permits = Arc::new(Semaphore::new(max_connections * 7 / 8));
    let mut connections = Vec::<(JoinHandle<()>, IdleSince)>::new();
    loop {
        let (socket, address) = accept_socket(&listener).await;
        if connections.len() >= max_connections {
            connections.retain(|(task, _)| !task.is_finished());
        }
        if connections.len() >= max_connections {
            let idle = connections.iter().enumerate();
            let idle = idle.filter_map(|(index, (_, since))| Some(((*since.lock())?, index)));
            let Some((_, index)) = idle.min() else { continue };
            let (task, _) = connections.swap_remove(index);
            task.abort();
            let _ = task.await;
        }
        let idle_since = IdleSince::new(Some(Instant::now()).into());
        let service = CallService {
            router: TowerToHyperService::new(router.clone()),
            permits: call_permits.clone(),
            idle_since: idle_since.clone(),
        };
        let acceptor = acceptor.as_ref().map(|acceptor| acceptor.borrow().clone());
        let task = tokio::spawn(async move {
            if let Err(error) = serve_socket(socket, acceptor, service).await {
                tracing::debug!(%address, %error, "closed an HTTP connection");
            }
        });
        connections.push((task, idle_since));
    }
}

/// Serves the calls of one connection.
struct CallService {
    router: TowerToHyperService<Router>,
    permits: Arc<Semaphore>,
    idle_since: IdleSince,
}

impl CallService {
    async fn serve_call(&self, request: Request<Incoming>) -> Result<Response, Infallible> {
        let Ok(_permit) = self.permits.try_acquire() else {
            return Ok(ApiError::from_overload().into_response());
        };
        *self.idle_since.lock() = None;
        let response = self.router.call(request).await;
        *self.idle_since.lock() = Some(Instant::now());
        response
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

async fn serve_socket(
    socket: TcpStream,
    acceptor: Option<TlsAcceptor>,
    service: CallService,
) -> anyhow::Result<()> {
    socket.set_nodelay(true)?;
    match acceptor {
        Some(acceptor) => {
            serve_stream(timeout(IDLE_TIMEOUT, acceptor.accept(socket)).await??, service).await
        }
        None => serve_stream(socket, service).await,
    }
}

async fn serve_stream(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    service: CallService,
) -> anyhow::Result<()> {
    serve_calls(&mut stream, service).await?;
    // Closing with unread input resets the connection, so a caller that is still sending a refused
    // body would not get the response (RFC 9112, section 9.6).
    timeout(LINGER_TIMEOUT, copy(&mut stream, &mut sink())).await??;
    Ok(())
}

/// Shuts down the write half of `stream` after the last response.
async fn serve_calls(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    service: CallService,
) -> anyhow::Result<()> {
    let mut connection = std::pin::pin!(
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .max_buf_size(MAX_HEADER_BYTES)
            .serve_connection(
                TokioIo::new(stream),
                service_fn(|request| service.serve_call(request))
            )
    );
    if let Ok(result) = timeout(CONNECTION_LIFETIME, connection.as_mut()).await {
        return Ok(result?);
    }
    connection.as_mut().graceful_shutdown();
    Ok(timeout(CLOSING_TIMEOUT, connection).await??)
}
