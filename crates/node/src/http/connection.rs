//! The calls of one connection. One that is in use ends only with a response that says so.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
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
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader, copy, sink};
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::error::HttpError;
use super::http2::PREFACE_START;
use super::parse_errors::ParseErrorCapture;
use super::phase::{ConnectionHandle, ObservedStream, Phase};
use super::tls::{HttpAcceptor, accept_caller};

/// The next response is then the last, so that callers find new addresses and certificates.
const CONNECTION_LIFETIME: Duration = Duration::from_secs(120);
/// Below `IDLE_TIMEOUT`.
const KEEP_ALIVE: HeaderValue = HeaderValue::from_static("timeout=60");
const MAX_HEADER_BYTES: usize = 64 * 1024;

/// What the connections of one listener share.
pub(super) struct CallService {
    pub router: TowerToHyperService<Router>,
    pub call_permits: Arc<Semaphore>,
    /// The next response of any connection takes this flag, and is the last of that connection.
    pub needs_free_connection: AtomicBool,
    pub stop: CancellationToken,
    pub overload_count: Counter,
    pub permits_http2: bool,
}

impl CallService {
    pub async fn serve_socket(
        &self,
        socket: TcpStream,
        acceptor: Option<watch::Receiver<HttpAcceptor>>,
        handle: &ConnectionHandle,
    ) -> Result<()> {
        socket.set_nodelay(true)?;
        let serve_calls = async {
            let Some(acceptor) = acceptor else { return self.serve_stream(socket, handle).await };
            let (stream, refusal) = accept_caller(acceptor, socket).await?;
            tokio::select! {
                biased;
                error = refusal => bail!("the caller's certificate is no longer valid: {error}"),
                result = self.serve_stream(stream, handle) => result,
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
        stream: impl AsyncRead + AsyncWrite + Unpin,
        handle: &ConnectionHandle,
    ) -> Result<()> {
        // Longer reads bypass this buffer.
        let mut stream = BufReader::with_capacity(PREFACE_START.len(), stream);
        if self.permits_http2 && stream.fill_buf().await? == PREFACE_START {
            return Box::pin(self.serve_http2(stream, handle)).await;
        }
        let expires_at = Instant::now() + CONNECTION_LIFETIME;
        let capture = ParseErrorCapture::new();
        let service =
            service_fn(|request| capture.track_call(self.serve_call(request, handle, expires_at)));
        let result = http1::Builder::new()
            .header_read_timeout(None)
            .max_buf_size(MAX_HEADER_BYTES)
            .serve_connection(TokioIo::new(ObservedStream(&mut stream, handle, &capture)), service)
            .await;
        if let Err(error) = result {
            let Some(response) = capture.create_response(&error) else { bail!(error) };
            stream.write_all(response.as_bytes()).await?;
            stream.shutdown().await?;
        }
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
        handle.set_phase(Phase::ReadingBody);
        request.extensions_mut().insert(handle.clone());
        let admission = Arc::new(Admission {
            permits: self.call_permits.clone(),
            permit: OnceLock::new(),
            refusal: CancellationToken::new(),
            handle: handle.clone(),
        });
        if request.body().is_end_stream() {
            admission.admit_call();
        }
        let request = request.map(|body| ObservedBody { body, admission: admission.clone() });
        let mut response = tokio::select! {
            biased;
            () = admission.refusal.cancelled() => HttpError::from_overload().into_response(),
            response = self.router.call(request) => response?,
        };
        if response.status() == StatusCode::SERVICE_UNAVAILABLE {
            self.overload_count.inc();
        }
        // hyper closes a connection after an unread body, but does not announce that.
        let is_last = admission.permit.get().is_none()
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

/// A call takes its permit only once its body has arrived, so that slow uploads hold none.
struct Admission {
    permits: Arc<Semaphore>,
    permit: OnceLock<Option<OwnedSemaphorePermit>>,
    refusal: CancellationToken,
    handle: ConnectionHandle,
}

impl Admission {
    fn admit_call(&self) -> bool {
        self.handle.set_phase(Phase::Calling);
        let permit = self.permit.get_or_init(|| self.permits.clone().try_acquire_owned().ok());
        if permit.is_none() {
            self.refusal.cancel();
        }
        permit.is_some()
    }
}

struct ObservedBody {
    body: Incoming,
    admission: Arc<Admission>,
}

impl Body for ObservedBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        if (frame.is_none() || self.body.is_end_stream()) && !self.admission.admit_call() {
            // The refusal drops the handler.
            return Poll::Pending;
        }
        Poll::Ready(frame)
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
