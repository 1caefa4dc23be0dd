//! The calls of one connection. One that is in use ends only with a response that says so.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use anyhow::{Result, bail};
use axum::Router;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use hyper::Request;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use prometheus_client::metrics::counter::Counter;
use tokio::io::{AsyncRead, AsyncWrite, copy, sink};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::Instant;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use super::error::HttpError;
use super::phase::{ConnectionHandle, ObservedStream, Phase};

/// The next response is then the last, so that callers find new addresses and certificates.
const CONNECTION_LIFETIME: Duration = Duration::from_secs(120);
/// Below `IDLE_TIMEOUT`.
const KEEP_ALIVE: HeaderValue = HeaderValue::from_static("timeout=60");
const MAX_HEADER_BYTES: usize = 64 * 1024;

/// What the connections of one listener share.
pub(super) struct CallService {
    pub router: TowerToHyperService<Router>,
    pub call_permits: Semaphore,
    /// The next response of any connection takes this flag, and is the last of that connection.
    pub needs_free_connection: AtomicBool,
    pub stop: CancellationToken,
    pub overload_count: Counter,
}

impl CallService {
    pub async fn serve_socket(
        &self,
        socket: TcpStream,
        acceptor: Option<TlsAcceptor>,
        handle: &ConnectionHandle,
    ) -> Result<()> {
        socket.set_nodelay(true)?;
        let serve_calls = async {
            match acceptor {
                Some(acceptor) => self.serve_stream(acceptor.accept(socket).await?, handle).await,
                None => self.serve_stream(socket, handle).await,
            }
        };
        let wait_for_stop = async {
            self.stop.cancelled().await;
            handle.wait_for_timeout(Phase::get_stopping_timeout).await;
        };
        tokio::select! {
            biased;
            () = handle.closure.cancelled() => bail!("another caller needs its resources"),
            result = serve_calls => result,
            () = handle.wait_for_timeout(Phase::get_timeout) => bail!("timeout"),
            () = wait_for_stop => Ok(()),
        }
    }

    async fn serve_stream(
        &self,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
        handle: &ConnectionHandle,
    ) -> Result<()> {
        let expires_at = Instant::now() + CONNECTION_LIFETIME;
        let service = service_fn(|request| self.serve_call(request, handle, expires_at));
        http1::Builder::new()
            .header_read_timeout(None)
            .max_buf_size(MAX_HEADER_BYTES)
            .serve_connection(TokioIo::new(ObservedStream(&mut stream, handle)), service)
            .await?;
        // Closing with unread input resets the connection, so a caller that is still sending a refused
        // body would not get the response (RFC 9112, section 9.6).
        handle.set_phase(Phase::Lingering);
        copy(&mut stream, &mut sink()).await?;
        Ok(())
    }

    async fn serve_call(
        &self,
        mut request: Request<Incoming>,
        handle: &ConnectionHandle,
        expires_at: Instant,
    ) -> Result<Response, Infallible> {
        handle.set_phase(Phase::Calling);
        request.extensions_mut().insert(handle.clone());
        let is_consumed = Arc::new(AtomicBool::new(request.body().is_end_stream()));
        let request = request.map(|body| ObservedBody { body, is_consumed: is_consumed.clone() });
        let mut response = match self.call_permits.try_acquire() {
            Ok(_permit) => self.router.call(request).await?,
            Err(_) => HttpError::from_overload().into_response(),
        };
        if response.status() == StatusCode::SERVICE_UNAVAILABLE {
            self.overload_count.inc();
        }
        let is_last = !is_consumed.load(Relaxed)
            || Instant::now() >= expires_at
            || self.stop.is_cancelled()
            || self.needs_free_connection.swap(false, Relaxed);
        match is_last {
            true => {
                response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"))
            }
            false => response.headers_mut().insert("keep-alive", KEEP_ALIVE),
        };
        handle.set_phase(Phase::Writing);
        Ok(response)
    }
}

/// hyper closes a connection whose request body was not read to its end, but does not announce that.
struct ObservedBody {
    body: Incoming,
    is_consumed: Arc<AtomicBool>,
}

impl Body for ObservedBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        self.is_consumed.store(frame.is_none() || self.body.is_end_stream(), Relaxed);
        Poll::Ready(frame)
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
