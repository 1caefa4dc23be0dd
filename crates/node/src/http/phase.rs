//! What a connection is doing, which decides its timeout and whether closing it can lose a call.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

use super::parse_errors::ParseErrorCapture;

/// For a TLS handshake with the first call's headers, and for a later call's headers.
const HEADER_TIMEOUT: Duration = Duration::from_secs(10);
/// Exceeds the 60 s of common proxies and pools, so that the caller closes first.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(75);
/// Exceeds the longest upload and wait of a call.
const CALL_TIMEOUT: Duration = Duration::from_secs(90);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(210);
/// How long input is discarded after a connection's last response.
const LINGER_TIMEOUT: Duration = Duration::from_secs(10);
/// The next call of a connection in use may be on its way for this long after a response.
pub(super) const MAX_ROUND_TRIP: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Phase {
    /// No call has begun.
    New,
    ReadingHeaders,
    ReadingBody,
    Calling,
    Writing,
    Idle,
    Lingering,
}

impl Phase {
    pub fn has_call(self) -> bool {
        matches!(self, Self::ReadingBody | Self::Calling | Self::Writing)
    }

    pub fn get_timeout(self) -> Duration {
        match self {
            Self::New | Self::ReadingHeaders => HEADER_TIMEOUT,
            Self::ReadingBody | Self::Calling => CALL_TIMEOUT,
            Self::Writing => RESPONSE_TIMEOUT,
            Self::Idle => IDLE_TIMEOUT,
            Self::Lingering => LINGER_TIMEOUT,
        }
    }

    /// Returns the timeout that applies once the server stops.
    pub fn get_stopping_timeout(self) -> Duration {
        if self.has_call() { self.get_timeout() } else { 2 * MAX_ROUND_TRIP }
    }
}

/// Refers to one connection. Each request has it as an extension.
#[derive(Clone)]
pub struct ConnectionHandle {
    /// With the time at which it began.
    phase: watch::Sender<(Phase, Instant)>,
    /// Cancelling it closes the connection at once.
    pub closure: CancellationToken,
}

impl ConnectionHandle {
    pub(super) fn new() -> Self {
        Self {
            phase: watch::Sender::new((Phase::New, Instant::now())),
            closure: Default::default(),
        }
    }

    pub(super) fn get_phase(&self) -> (Phase, Instant) {
        *self.phase.borrow()
    }

    pub(super) fn set_phase(&self, phase: Phase) {
        self.phase.send_replace((phase, Instant::now()));
    }

    /// Restarts the timeout of a response, for one without an end.
    pub fn extend_response(&self) {
        self.set_phase(Phase::Writing);
    }

    fn replace_phase(&self, expected: Phase, phase: Phase) {
        if self.get_phase().0 == expected {
            self.set_phase(phase);
        }
    }

    /// Returns once a phase has lasted for its `get_timeout`.
    pub(super) async fn wait_for_timeout(&self, get_timeout: fn(Phase) -> Duration) {
        let mut phases = self.phase.subscribe();
        loop {
            let (phase, started_at) = *phases.borrow_and_update();
            if timeout_at(started_at + get_timeout(phase), phases.changed()).await.is_err() {
                return;
            }
        }
    }
}

/// Reports the first byte of a call and the last one of a response, which hyper does not.
pub(super) struct ObservedStream<'a, S>(
    pub &'a mut S,
    pub &'a ConnectionHandle,
    pub &'a ParseErrorCapture,
);

impl<S: AsyncRead + Unpin> AsyncRead for ObservedStream<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let result = ready!(Pin::new(&mut self.0).poll_read(context, buffer));
        self.1.replace_phase(Phase::Idle, Phase::ReadingHeaders);
        Poll::Ready(result)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for ObservedStream<'_, S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        match self.2.capture_bytes(slices) {
            Some(byte_count) => Poll::Ready(Ok(byte_count)),
            None => Pin::new(&mut self.0).poll_write_vectored(context, slices),
        }
    }

    /// Otherwise hyper copies each body, and the copy escapes the API's memory budget.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let result = ready!(Pin::new(&mut self.0).poll_flush(context));
        self.1.replace_phase(Phase::Writing, Phase::Idle);
        self.2.handle_flush();
        Poll::Ready(result)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        match self.2.has_response() {
            true => Poll::Ready(Ok(())),
            false => Pin::new(&mut self.0).poll_shutdown(context),
        }
    }
}
