//! The handlers. A call that gets an HTTP error has submitted nothing.

use std::collections::HashMap;
use std::sync::Arc;

use axum::extract::{Request as HttpRequest, State};
use axum::http::{StatusCode, header};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tokio::task::block_in_place;
use wulan_types::{ClientMessage, DecodeError, Request, SignedQuery, decode};

use super::call::Call;
use super::feed::stream_feed;
use super::results::ApiResult;
use crate::budget::MemoryBudget;
use crate::clock::get_unix_time;
use crate::home::Home;
use crate::http::HttpError;
use crate::terminals::SessionRegistry;

const MAX_BATCH_REQUESTS: usize = 2_000;
/// Bounds the bodies and responses of all requests. Queries have as much, so they never block a payment.
const MEMORY_BUDGET_BYTES: usize = 256 * 1024 * 1024;
/// Covers a single transfer or receipt.
const UNCHARGED_CALL_BYTES: usize = 32 * 1024;

#[derive(Clone)]
struct Api {
    sessions: Arc<SessionRegistry>,
    request_budget: MemoryBudget,
    query_budget: MemoryBudget,
    cluster: Arc<Value>,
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

pub(crate) fn create_router(home: &Home, sessions: Arc<SessionRegistry>) -> Router {
    let parameters = &home.genesis.parameters;
    let cluster = Arc::new(json!({
        "cluster_id": home.genesis.compute_cluster_id(),
        "member_count": home.genesis.members.len(),
        "replica": home.node_id,
        "validity_before_us": parameters.validity_before_us,
        "validity_after_us": parameters.validity_after_us,
    }));
    let [request_budget, query_budget] =
        std::array::from_fn(|_| MemoryBudget::new(MEMORY_BUDGET_BYTES, UNCHARGED_CALL_BYTES));
    let document = ([(header::CONTENT_TYPE, "application/yaml")], include_str!("openapi.yaml"));
    Router::new()
        .route("/openapi.yaml", get(document))
        .route("/v1/cluster", get(get_cluster))
        .route("/v1/requests", post(submit_request))
        .route("/v1/requests/batch", post(submit_batch))
        .route("/v1/queries", post(submit_query))
        .route("/v1/feed", post(submit_feed_query))
        .fallback(async || {
            HttpError(StatusCode::NOT_FOUND, "unknown path; see /openapi.yaml".into())
        })
        .method_not_allowed_fallback(async || {
            HttpError(StatusCode::METHOD_NOT_ALLOWED, "wrong method; see /openapi.yaml".into())
        })
        .with_state(Api { sessions, request_budget, query_budget, cluster })
}

async fn get_cluster(State(api): State<Api>) -> Json<Value> {
    let mut cluster = Value::clone(&api.cluster);
    cluster["time"] = get_unix_time().into();
    Json(cluster)
}

async fn submit_request(State(api): State<Api>, http: HttpRequest) -> Result<Response, HttpError> {
    let (call, body) = Call::read_input(api.sessions, &api.request_budget, http).await?;
    let body: RequestBody = parse_body(body)?;
    let message =
        ClientMessage::Request(decode_field("request", &body.request, decode_single_request)?);
    let results = call.exchange_messages(vec![message]).await?;
    Ok(call.send_results(&results.first()))
}

async fn submit_batch(State(api): State<Api>, http: HttpRequest) -> Result<Response, HttpError> {
    let (call, body) = Call::read_input(api.sessions, &api.request_budget, http).await?;
    // Milliseconds of work here and below must not delay the tasks of other terminals.
    let messages = block_in_place(|| decode_batch(body))?;
    let results = call.exchange_messages(messages).await?;
    Ok(block_in_place(|| call.send_results(&BatchResults { results })))
}

async fn read_query(api: Api, http: HttpRequest) -> Result<(Call, SignedQuery), HttpError> {
    let (call, body) = Call::read_input(api.sessions, &api.query_budget, http).await?;
    let body: QueryBody = parse_body(body)?;
    Ok((call, decode_field("query", &body.query, |bytes| decode(&bytes))?))
}

async fn submit_query(State(api): State<Api>, http: HttpRequest) -> Result<Response, HttpError> {
    let (call, query) = read_query(api, http).await?;
    let results = call.exchange_messages(vec![ClientMessage::Query(query)]).await?;
    call.send_answer(&results.first())
}

async fn submit_feed_query(
    State(api): State<Api>,
    http: HttpRequest,
) -> Result<Response, HttpError> {
    let (call, query) = read_query(api, http).await?;
    stream_feed(call, query).await
}

fn parse_body<T: DeserializeOwned>(body: Vec<u8>) -> Result<T, HttpError> {
    let json = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&body);
    serde_json::from_slice(json).map_err(HttpError::from_input)
}

/// Replies name only a digest, so copies that differ in their signature cannot share a call.
fn decode_batch(body: Vec<u8>) -> Result<Vec<ClientMessage>, HttpError> {
    // A valid body has commas only between elements, so they are counted without any allocation.
    if memchr::memchr_iter(b',', &body).nth(MAX_BATCH_REQUESTS - 1).is_some() {
        let message = format!("requests has more than {MAX_BATCH_REQUESTS} elements");
        return Err(HttpError(StatusCode::PAYLOAD_TOO_LARGE, message));
    }
    let BatchBody { requests } = parse_body(body)?;
    let mut signatures = HashMap::new();
    let decode_element = |(index, element): (usize, Box<RawValue>)| {
        let name = format!("requests[{index}]");
        let text: String = serde_json::from_str(element.get())
            .map_err(|_| HttpError::from_input(format!("{name}: expected a string")))?;
        let request = decode_field(&name, &text, decode_single_request)?;
        let signature = request.get_signature();
        if *signatures.entry(request.digest).or_insert(signature) != signature {
            return Err(HttpError::from_input(format!(
                "{name} repeats a request with another signature"
            )));
        }
        Ok(ClientMessage::Request(request))
    };
    requests.into_iter().enumerate().map(decode_element).collect()
}

/// A call has one result for each of its requests.
fn decode_single_request(bytes: Bytes) -> Result<Request, DecodeError> {
    Some(Request::decode(bytes)?).filter(|request| !request.is_bundle()).ok_or_else(|| {
        DecodeError("a bundle needs the client port; send its payments as a batch".into())
    })
}

fn decode_field<T>(
    name: &str,
    text: &str,
    decode_bytes: impl FnOnce(Bytes) -> Result<T, DecodeError>,
) -> Result<T, HttpError> {
    hex::decode(text)
        .map_err(|error| DecodeError(format!("expected hexadecimal digits: {error}")))
        .and_then(|bytes| decode_bytes(bytes.into()))
        .map_err(|error| HttpError::from_input(format!("{name}: {error}")))
}
