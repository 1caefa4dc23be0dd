//! `POST /messages`.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::{Version, header};
use axum::response::{IntoResponse, Response};
use futures_util::StreamExt;
use tokio::time::timeout;

use super::problem::{Problem, ProblemKind, XML_TYPE};
use super::state::GatewayState;
use crate::messages::MessageError;

const MAX_MESSAGE_BYTES: usize = 32 << 20;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(60);

fn create_overload() -> Problem {
    Problem::new(
        ProblemKind::Overload,
        "nothing of this delivery was sent; deliver the same message again",
    )
}

async fn answer_message(state: &GatewayState, request: Request) -> Result<Vec<u8>, Problem> {
    let needs_connection = request.version() < Version::HTTP_2;
    let (mut chunks, mut bytes) = (request.into_body().into_data_stream(), Vec::new());
    let mut byte_permits = state.byte_permits.try_acquire_many(0).map_err(|_| create_overload())?;
    let describe_stall = |_| Problem::new(ProblemKind::Invalid, "the message has stopped arriving");
    while let Some(chunk) = timeout(CHUNK_TIMEOUT, chunks.next()).await.map_err(describe_stall)? {
        let chunk = chunk.map_err(|error| Problem::new(ProblemKind::Invalid, error))?;
        if bytes.len() + chunk.len() > MAX_MESSAGE_BYTES {
            return Err(Problem(
                ProblemKind::TooLarge,
                format!("the message exceeds {MAX_MESSAGE_BYTES} bytes"),
            ));
        }
        byte_permits.merge(
            state
                .byte_permits
                .try_acquire_many(chunk.len() as u32)
                .map_err(|_| create_overload())?,
        );
        bytes.extend_from_slice(&chunk);
    }
    let (report, statuses) =
        state.messages.answer_message(bytes.into(), needs_connection).await.map_err(|error| {
            match error {
                MessageError::Invalid(error) => Problem(ProblemKind::Invalid, format!("{error:#}")),
                MessageError::Overload => create_overload(),
                MessageError::Unavailable(cause) => Problem::from_outage(cause),
            }
        })?;
    for status in statuses {
        state.transaction_counts.get_or_create(&[("status", status.code.as_str())]).inc();
    }
    Ok(report)
}

pub(super) async fn post_message(
    State(state): State<Arc<GatewayState>>,
    request: Request,
) -> Response {
    match answer_message(&state, request).await {
        Ok(report) => ([(header::CONTENT_TYPE, XML_TYPE)], report).into_response(),
        Err(problem) => {
            state.refusal_counts.get_or_create(&[("reason", problem.0.get_codes().1)]).inc();
            problem.into_response()
        }
    }
}
