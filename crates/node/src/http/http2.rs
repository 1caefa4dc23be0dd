//! An HTTP/2 connection, whose calls are concurrent. Its phase only tells whether it has any.
//!
//! It has no lifetime, since common clients fail their calls in flight at a GOAWAY frame.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use http_body_util::BodyExt;
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite};

use super::connection::CallService;
use super::phase::{ConnectionHandle, MAX_ROUND_TRIP, Phase};

/// The first bytes from a client. No method of HTTP/1.1 begins like this.
pub(super) const PREFACE_START: &[u8] = b"PRI ";
/// The router limits the calls of all connections.
const MAX_CONCURRENT_STREAMS: u32 = 65_536;
/// What a caller may send ahead of the router's reads, for all calls together.
const WINDOW_BYTES: u32 = 16 << 20;
const PING_INTERVAL: Duration = Duration::from_secs(20);

impl CallService {
    pub async fn serve_http2(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        handle: &ConnectionHandle,
    ) -> Result<()> {
        // Each call has a clone until hyper drops the body of its response.
        let call_token = Arc::new(());
        let service = service_fn(|mut request: Request<Incoming>| {
            if Arc::strong_count(&call_token) == 1 {
                handle.set_phase(Phase::Calling);
            }
            request.extensions_mut().insert(handle.clone());
            let (call, token) = (self.router.call(request), call_token.clone());
            let hold_token = move |error| {
                let _token = &token;
                error
            };
            async move { Ok::<_, Infallible>(call.await?.map(|body| body.map_err(hold_token))) }
        });
        let mut connection = pin!(
            http2::Builder::new(TokioExecutor::new())
                .timer(TokioTimer::new())
                .keep_alive_interval(PING_INTERVAL)
                .max_concurrent_streams(MAX_CONCURRENT_STREAMS)
                .initial_connection_window_size(WINDOW_BYTES)
                .serve_connection(TokioIo::new(stream), service)
        );
        let follow_calls = async {
            loop {
                match Arc::strong_count(&call_token) {
                    1 if handle.get_phase().0.has_call() => handle.set_phase(Phase::Idle),
                    1 => {}
                    _ => handle.set_phase(Phase::Calling),
                }
                tokio::time::sleep(MAX_ROUND_TRIP).await;
                if self.needs_free_connection.swap(false, Relaxed) {
                    break;
                }
            }
        };
        tokio::select! {
            result = &mut connection => return Ok(result?),
            () = self.stop.cancelled() => {}
            () = follow_calls => {}
        }
        connection.as_mut().graceful_shutdown();
        Ok(connection.await?)
    }
}
