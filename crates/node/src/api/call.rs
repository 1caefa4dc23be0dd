//! One call: its body, its wait for the replica, and the memory of both.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{Query, Request as HttpRequest};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use http_body_util::BodyExt;
use serde::{Deserialize, Serialize};
use wulan_types::ClientMessage;

use super::results::ApiResult;
use crate::budget::{MemoryBudget, Reservation};
use crate::http::{ConnectionHandle, HttpError};
use crate::terminals::SessionRegistry;

const MAX_BODY_BYTES: usize = 8 * 1024 * 1024;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
const DEFAULT_TIMEOUT_MS: u64 = 10_000;
const MAX_TIMEOUT_MS: u64 = 60_000;
/// The JSON of a receipt with 11 signatures.
const RECEIPT_BYTES: usize = 4 * 1024;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Options {
    timeout_ms: Option<u64>,
}

pub(super) struct Call {
    pub sessions: Arc<SessionRegistry>,
    pub timeout: Duration,
    body_bytes: usize,
    reservation: Reservation,
}

/// Holds its call's reservation until it is written.
struct ResponseBuffer {
    json: Box<[u8]>,
    _reservation: Reservation,
}

impl AsRef<[u8]> for ResponseBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.json
    }
}

fn encode_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("results have only string keys")
}

impl Call {
    pub async fn read_input(
        sessions: Arc<SessionRegistry>,
        budget: &MemoryBudget,
        http: HttpRequest,
    ) -> Result<(Self, Vec<u8>), HttpError> {
        let options = Query::<Options>::try_from_uri(http.uri()).map_err(HttpError::from_input)?;
        let timeout_ms = options.timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS);
        if !(1..=MAX_TIMEOUT_MS).contains(&timeout_ms) {
            let message = format!("timeout_ms is {timeout_ms}, expected 1 to {MAX_TIMEOUT_MS}");
            return Err(HttpError::from_input(message));
        }
        let handle: &ConnectionHandle = http.extensions().get().expect("the server inserts it");
        let reservation = budget.create_reservation(None, handle.closure.clone());
        let bytes = tokio::select! {
            biased;
            result = read_body(http.into_body(), &reservation) => result?,
            () = sessions.wait_for_timeout(BODY_TIMEOUT) => {
                let message = format!("the body did not arrive within {BODY_TIMEOUT:?}, or before a stop");
                return Err(HttpError(StatusCode::REQUEST_TIMEOUT, message));
            }
        };
        reservation.set_in_transit(false);
        let timeout = Duration::from_millis(timeout_ms);
        Ok((Self { sessions, timeout, body_bytes: bytes.len(), reservation }, bytes))
    }

    pub async fn exchange_messages(
        &self,
        messages: Vec<ClientMessage>,
    ) -> Result<Vec<ApiResult>, HttpError> {
        reserve_memory(&self.reservation, self.body_bytes + messages.len() * RECEIPT_BYTES)?;
        let (replies, reader) = self.sessions.exchange_messages(messages, self.timeout).await;
        self.reservation.set_holder(reader);
        Ok(replies.into_iter().map(ApiResult::from_reply).collect())
    }

    /// Returns the results of requests, which have been submitted and so cannot be refused.
    pub fn send_results(self, value: &impl Serialize) -> Response {
        let json = encode_json(value);
        self.reservation.force_resize(json.len());
        self.create_response(json)
    }

    /// Returns the answer to a query. That has no effect, so it can be refused once its size is known.
    pub fn send_answer(self, value: &impl Serialize) -> Result<Response, HttpError> {
        let json = encode_json(value);
        reserve_memory(&self.reservation, json.len())?;
        Ok(self.create_response(json))
    }

    /// Returns one line of a streamed response. Its reservation replaces that of the previous one.
    pub fn encode_line(&self, value: &impl Serialize) -> Option<Bytes> {
        let mut line = encode_json(value);
        line.push(b'\n');
        self.reservation.set_in_transit(true);
        self.reservation.try_resize(line.capacity()).then(|| line.into())
    }

    fn create_response(self, json: Vec<u8>) -> Response {
        self.reservation.set_in_transit(true);
        let body =
            Bytes::from_owner(ResponseBuffer { json: json.into(), _reservation: self.reservation });
        ([(header::CONTENT_TYPE, "application/json")], body).into_response()
    }
}

fn reserve_memory(reservation: &Reservation, byte_count: usize) -> Result<(), HttpError> {
    reservation.try_resize(byte_count).then_some(()).ok_or_else(HttpError::from_overload)
}

/// Charges the budget as bytes arrive, so that announcing a large body reserves nothing.
async fn read_body(mut body: Body, reservation: &Reservation) -> Result<Vec<u8>, HttpError> {
    let mut bytes = Vec::new();
    loop {
        if body.size_hint().lower().saturating_add(bytes.len() as u64) > MAX_BODY_BYTES as u64 {
            let message = format!("the body exceeds {MAX_BODY_BYTES} bytes");
            return Err(HttpError(StatusCode::PAYLOAD_TOO_LARGE, message));
        }
        let Some(frame) = body.frame().await else { return Ok(bytes) };
        let data = frame.map_err(HttpError::from_input)?.into_data().unwrap_or_default();
        reserve_memory(reservation, bytes.len() + data.len())?;
        bytes.extend_from_slice(&data);
    }
}
