//! Gives a JSON body to hyper's own response to a malformed request, for which hyper has no hook.
//!
//! That response is all that hyper writes between calls.

use std::convert::Infallible;
use std::io::IoSlice;
use std::sync::Arc;

use axum::body::Body;
use axum::response::Response;
use http_body_util::BodyExt;
use parking_lot::Mutex;

use super::error::create_error_body;

pub(super) struct ParseErrorCapture {
    /// Each call has a clone until hyper drops the body of its response.
    call_token: Arc<()>,
    /// `None` from the start of a call until its whole response is flushed.
    captured: Mutex<Option<Vec<u8>>>,
}

impl ParseErrorCapture {
    pub fn new() -> Self {
        Self { call_token: Arc::default(), captured: Mutex::new(Some(Vec::new())) }
    }

    /// Lets the response of `call` pass, however long it streams.
    pub fn track_call<F: Future<Output = Result<Response, Infallible>>>(
        &self,
        call: F,
    ) -> impl Future<Output = Result<Response, Infallible>> + use<F> {
        *self.captured.lock() = None;
        let token = self.call_token.clone();
        // The body owns this closure. Unlike the other adapters, `map_err` keeps its length.
        let hold_token = move |error| {
            let _token = &token;
            error
        };
        async move { Ok(call.await?.map(|body| Body::new(body.map_err(hold_token)))) }
    }

    pub fn handle_flush(&self) {
        if Arc::strong_count(&self.call_token) == 1 {
            self.captured.lock().get_or_insert_default();
        }
    }

    /// Between calls, keeps `slices` and returns their length.
    pub fn capture_bytes(&self, slices: &[IoSlice<'_>]) -> Option<usize> {
        let mut captured = self.captured.lock();
        let bytes = captured.as_mut()?;
        slices.iter().for_each(|slice| bytes.extend_from_slice(slice));
        Some(slices.iter().map(|slice| slice.len()).sum())
    }

    pub fn has_response(&self) -> bool {
        self.captured.lock().as_ref().is_some_and(|bytes| !bytes.is_empty())
    }

    /// Returns the captured response, if any, with `error` as its body.
    pub fn create_response(&self, error: &hyper::Error) -> Option<String> {
        let head = String::from_utf8(self.captured.lock().take()?).ok()?;
        let (before, after) = head.split_once("content-length: 0")?;
        let body = create_error_body(&error.to_string()).to_string();
        let length = body.len();
        Some(format!(
            "{before}content-type: application/json\r\ncontent-length: {length}{after}{body}"
        ))
    }
}
