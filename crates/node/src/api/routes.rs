//! The handlers. A call that gets an HTTP error has submitted nothing.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{Query, Request as HttpRequest, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::Bytes;
use http_body_util::BodyExt;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::block_in_place;
use tokio::time::timeout;
use wulan_types::{
    ClientMessage, DecodeError, MAX_PAGE_ROWS, QueryKind, Request, SignedQuery, decode,
};

use super::results::ApiResult;
use crate::{Gateway, Home, get_unix_time};

const MAX_BODY_BYTES: usize = 8 * 1024 * 1024;
const MAX_BATCH_REQUESTS: usize = 2_000;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
const DEFAULT_TIMEOUT_MS: u64 = 10_000;
const MAX_TIMEOUT_MS: u64 = 60_000;
/// Bounds the bodies and the responses of all calls together.
const MEMORY_BUDGET_BYTES: usize = 256 * 1024 * 1024;
/// The JSON of a receipt with 11 signatures, and of a full page.
const RECEIPT_BYTES: usize = 4 * 1024;
const PAGE_BYTES: usize = 512 * 1024;
/// The JSON of an answer's remittances, whose escapes may take six bytes for one.
const REMITTANCE_BYTES: usize = 7 * 1024 * 1024;

#[derive(Clone)]
struct Api {
    gateway: Arc<Gateway>,
    memory_budget: Arc<Semaphore>,
    cluster: Arc<Value>,
}

pub(super) struct ApiError(StatusCode, String);

impl ApiError {
    pub fn from_overload() -> Self {
        let message = "too many requests are in flight; send the same bytes again later";
        Self(StatusCode::SERVICE_UNAVAILABLE, message.into())
    }

    fn from_input(error: impl ToString) -> Self {
        Self(StatusCode::BAD_REQUEST, error.to_string())
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        (self.0, Json(json!({"status": "error", "error": self.1}))).into_response()
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Options {
    timeout_ms: Option<u64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RequestBody {
    request: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BatchBody {
    /// `decode_batch` checks the types, so that its error can name the element.
    requests: Vec<Box<RawValue>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct QueryBody {
    query: String,
}

#[derive(Serialize)]
struct BatchResults {
    results: Vec<ApiResult>,
}

pub(super) fn create_router(home: &Home, gateway: Arc<Gateway>) -> Router {
    let parameters = &home.genesis.parameters;
    let cluster = Arc::new(json!({
        "cluster_id": home.genesis.compute_cluster_id(),
        "member_count": home.genesis.members.len(),
        "replica": home.replica_id,
        "validity_before_us": parameters.validity_before_us,
        "validity_after_us": parameters.validity_after_us,
    }));
    let memory_budget = Arc::new(Semaphore::new(MEMORY_BUDGET_BYTES));
    let document = ([(header::CONTENT_TYPE, "application/yaml")], include_str!("openapi.yaml"));
    Router::new()
        .route("/openapi.yaml", get(document))
        .route("/v1/cluster", get(get_cluster))
        .route("/v1/requests", post(submit_request))
        .route("/v1/requests/batch", post(submit_batch))
        .route("/v1/queries", post(submit_query))
        .fallback(async || {
            ApiError(StatusCode::NOT_FOUND, "unknown path; see /openapi.yaml".into())
        })
        .method_not_allowed_fallback(async || {
            ApiError(StatusCode::METHOD_NOT_ALLOWED, "wrong method; see /openapi.yaml".into())
        })
        .with_state(Api { gateway, memory_budget, cluster })
}

async fn get_cluster(State(api): State<Api>) -> Json<Value> {
    let mut cluster = Value::clone(&api.cluster);
    cluster["time"] = get_unix_time().into();
    Json(cluster)
}

async fn submit_request(State(api): State<Api>, http: HttpRequest) -> Result<Response, ApiError> {
    let (mut call, body) = Call::read_input(api, http).await?;
    let body: RequestBody = parse_body(body)?;
    let message = ClientMessage::Request(decode_field("request", &body.request, Request::decode)?);
    let results = call.exchange_messages(vec![message], RECEIPT_BYTES).await?;
    Ok(call.create_response(&results.first()))
}

async fn submit_batch(State(api): State<Api>, http: HttpRequest) -> Result<Response, ApiError> {
    let (mut call, body) = Call::read_input(api, http).await?;
    // Milliseconds of work here and below must not delay the tasks of other terminals.
    let messages = block_in_place(|| decode_batch(body))?;
    let results = call.exchange_messages(messages, RECEIPT_BYTES).await?;
    Ok(block_in_place(|| call.create_response(&BatchResults { results })))
}

async fn submit_query(State(api): State<Api>, http: HttpRequest) -> Result<Response, ApiError> {
    let (mut call, body) = Call::read_input(api, http).await?;
    let body: QueryBody = parse_body(body)?;
    let query: SignedQuery = decode_field("query", &body.query, |bytes| decode(&bytes))?;
    let reply_bytes = match &query.query.kind {
        QueryKind::Receipts { positions } => {
            positions.len().min(MAX_PAGE_ROWS as usize) * RECEIPT_BYTES + REMITTANCE_BYTES
        }
        _ => PAGE_BYTES,
    };
    let results = call.exchange_messages(vec![ClientMessage::Query(query)], reply_bytes).await?;
    Ok(call.create_response(&results.first()))
}

fn parse_body<T: DeserializeOwned>(body: Vec<u8>) -> Result<T, ApiError> {
    let json = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&body);
    serde_json::from_slice(json).map_err(ApiError::from_input)
}

/// Replies name only a digest, so copies that differ in their signature cannot share a call.
fn decode_batch(body: Vec<u8>) -> Result<Vec<ClientMessage>, ApiError> {
    // A valid body has commas only between elements, so they are counted without any allocation.
    if memchr::memchr_iter(b',', &body).nth(MAX_BATCH_REQUESTS - 1).is_some() {
        let message = format!("requests has more than {MAX_BATCH_REQUESTS} elements");
        return Err(ApiError(StatusCode::PAYLOAD_TOO_LARGE, message));
    }
    let BatchBody { requests } = parse_body(body)?;
    let mut signatures = HashMap::new();
    let decode_element = |(index, element): (usize, Box<RawValue>)| {
        let name = format!("requests[{index}]");
        let text: String = serde_json::from_str(element.get())
            .map_err(|_| ApiError::from_input(format!("{name}: expected a string")))?;
        let request = decode_field(&name, &text, Request::decode)?;
        let signature = request.get_signature();
        if *signatures.entry(request.digest).or_insert(signature) != signature {
            return Err(ApiError::from_input(format!(
                "{name} repeats a request with another signature"
            )));
        }
        Ok(ClientMessage::Request(request))
    };
    requests.into_iter().enumerate().map(decode_element).collect()
}

fn decode_field<T>(
    name: &str,
    text: &str,
    decode_bytes: impl FnOnce(Bytes) -> Result<T, DecodeError>,
) -> Result<T, ApiError> {
    hex::decode(text)
        .map_err(|error| DecodeError(format!("expected hexadecimal digits: {error}")))
        .and_then(|bytes| decode_bytes(bytes.into()))
        .map_err(|error| ApiError::from_input(format!("{name}: {error}")))
}

/// One call, and its share of the memory budget.
struct Call {
    api: Api,
    timeout: Duration,
    permit: Option<OwnedSemaphorePermit>,
}

/// Holds its call's share of the budget until it is written.
struct ResponseBuffer {
    json: Vec<u8>,
    _permit: Option<OwnedSemaphorePermit>,
}

impl AsRef<[u8]> for ResponseBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.json
    }
}

impl Call {
    async fn read_input(api: Api, http: HttpRequest) -> Result<(Self, Vec<u8>), ApiError> {
        let options = Query::<Options>::try_from_uri(http.uri()).map_err(ApiError::from_input)?;
        let timeout_ms = options.timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS);
        if !(1..=MAX_TIMEOUT_MS).contains(&timeout_ms) {
            let message = format!("timeout_ms is {timeout_ms}, expected 1 to {MAX_TIMEOUT_MS}");
            return Err(ApiError::from_input(message));
        }
        let mut call = Self { api, timeout: Duration::from_millis(timeout_ms), permit: None };
        let bytes =
            timeout(BODY_TIMEOUT, call.read_body(http.into_body())).await.map_err(|_| {
                let message = format!("the body did not arrive within {BODY_TIMEOUT:?}");
                ApiError(StatusCode::REQUEST_TIMEOUT, message)
            })??;
        Ok((call, bytes))
    }

    /// Charges the budget as bytes arrive, so that announcing a large body reserves nothing.
    async fn read_body(&mut self, mut body: Body) -> Result<Vec<u8>, ApiError> {
        let mut bytes = Vec::new();
        loop {
            if body.size_hint().lower().saturating_add(bytes.len() as u64) > MAX_BODY_BYTES as u64 {
                let message = format!("the body exceeds {MAX_BODY_BYTES} bytes");
                return Err(ApiError(StatusCode::PAYLOAD_TOO_LARGE, message));
            }
            let Some(frame) = body.frame().await else { return Ok(bytes) };
            let data = frame.map_err(ApiError::from_input)?.into_data().unwrap_or_default();
            self.reserve_memory(data.len())?;
            bytes.extend_from_slice(&data);
        }
    }

    fn reserve_memory(&mut self, byte_count: usize) -> Result<(), ApiError> {
        let byte_count = byte_count.try_into().unwrap_or(u32::MAX);
        let permit = self.api.memory_budget.clone().try_acquire_many_owned(byte_count);
        let permit = permit.map_err(|_| ApiError::from_overload())?;
        match &mut self.permit {
            Some(acquired) => acquired.merge(permit),
            None => self.permit = Some(permit),
        }
        Ok(())
    }

    async fn exchange_messages(
        &mut self,
        messages: Vec<ClientMessage>,
        reply_bytes: usize,
    ) -> Result<Vec<ApiResult>, ApiError> {
        self.reserve_memory(messages.len() * reply_bytes)?;
        let replies = self.api.gateway.exchange_messages(messages, self.timeout).await;
        Ok(replies.into_iter().map(ApiResult::from_reply).collect())
    }

    fn create_response(self, value: &impl Serialize) -> Response {
        let json = serde_json::to_vec(value).expect("results have only string keys");
        let body = Bytes::from_owner(ResponseBuffer { json, _permit: self.permit });
        ([(header::CONTENT_TYPE, "application/json")], body).into_response()
    }
}
