//! `GET /events`.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;
use wulan_client::ClientError;
use wulan_node::ConnectionHandle;
use wulan_types::Refusal;

use super::problem::{Problem, ProblemKind};
use super::state::GatewayState;
use crate::events::{Cursor, EventStream};

/// A stream ends if its hub accepts no data for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(45);

/// A misspelt parameter would repeat every event.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Parameters {
    after: Option<String>,
}

/// A client that reconnects keeps its URL, so the header prevails.
fn parse_cursor(
    headers: &HeaderMap,
    Parameters { after }: Parameters,
) -> Result<Option<Cursor>, Problem> {
    let header = headers
        .get("last-event-id")
        .map(|value| String::from_utf8_lossy(value.as_bytes()).into_owned());
    let parse_text = |text: String| {
        text.parse().map_err(|error| {
            Problem(ProblemKind::Invalid, format!("the cursor is {text:?}: {error}"))
        })
    };
    header.or(after).map(parse_text).transpose()
}

fn convert_error(error: ClientError) -> Problem {
    match error {
        ClientError::Refused(Refusal::TooOld) => Problem::new(
            ProblemKind::Pruned,
            "no replica or archive has the blocks after the cursor",
        ),
        error => Problem::from_outage(error),
    }
}

pub(super) async fn stream_events(
    State(state): State<Arc<GatewayState>>,
    Extension(connection): Extension<ConnectionHandle>,
    headers: HeaderMap,
    parameters: Result<Query<Parameters>, QueryRejection>,
) -> Result<Response, Problem> {
    let Query(parameters) =
        parameters.map_err(|error| Problem::new(ProblemKind::Invalid, error))?;
    let cursor = parse_cursor(&headers, parameters)?;
    let permit = (state.stream_permits.clone().try_acquire_owned())
        .map_err(|_| Problem::new(ProblemKind::Overload, "too many streams are open"))?;
    state.terminal.read_settings().await.map_err(Problem::from_outage)?;
    let mut events = EventStream::new(state.terminal.clone(), state.reservations.clone(), cursor);
    let first_page = (events.read_page().await)
        .inspect_err(|error| tracing::warn!(%error, "refusing a stream of events"))
        .map_err(convert_error)?;
    // An HTTP/2 connection outlasts a stream that is not read, so only a task can release its permit.
    let (sender, mut receiver) = mpsc::channel(1);
    let reader = AbortOnDropHandle::new(tokio::spawn(async move {
        let _permit = permit;
        // The hub gets the error's status when it reconnects.
        let log_error = |error: &_| tracing::warn!(%error, "ending a stream of events");
        while let Ok(chunk) = events.read_chunk().await.inspect_err(log_error)
            && sender.send_timeout(chunk, STALL_TIMEOUT).await.is_ok()
        {}
    }));
    let later_chunks = stream::poll_fn(move |context| {
        let _reader = &reader;
        receiver.poll_recv(context)
    });
    let chunks = (stream::iter([Bytes::from_static(b": connected\n"), first_page])
        .chain(later_chunks))
    .take_until(state.stop.clone().cancelled_owned())
    .inspect(move |_| connection.extend_response())
    .map(Ok::<_, Infallible>);
    let headers = [
        (header::CONTENT_TYPE, "text/event-stream; charset=utf-8"),
        (header::CACHE_CONTROL, "no-store"),
        // By default nginx holds events back until its buffer is full.
        (header::HeaderName::from_static("x-accel-buffering"), "no"),
    ];
    Ok((headers, Body::from_stream(chunks)).into_response())
}
