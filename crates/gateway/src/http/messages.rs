//! `POST /messages`.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures_util::StreamExt;

use super::problem::{Problem, ProblemKind, XML_TYPE};
use super::state::GatewayState;
use crate::messages::MessageError;

const MAX_MESSAGE_BYTES: usize = 32 << 20;

fn create_overload() -> Problem {
    Problem::new(
        ProblemKind::Overload,
        "nothing of this delivery was sent; deliver the same message again",
    )
}

async fn answer_message(state: &GatewayState, body: Body) -> Result<Vec<u8>, Problem> {
    let (mut chunks, mut bytes) = (body.into_data_stream(), Vec::new());
    let mut byte_permits = state.byte_permits.try_acquire_many(0).map_err(|_| create_overload())?;
    while let Some(chunk) = chunks.next().await {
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
        state.messages.answer_message(bytes.into()).await.map_err(|error| match error {
            MessageError::Invalid(error) => Problem(ProblemKind::Invalid, format!("{error:#}")),
            MessageError::Overload => create_overload(),
            MessageError::Unavailable(cause) => Problem::from_outage(cause),
        })?;
    for status in statuses {
        state.transaction_counts.get_or_create(&[("status", status.code.as_str())]).inc();
    }
    Ok(report)
}

pub(super) async fn post_message(State(state): State<Arc<GatewayState>>, body: Body) -> Response {
    match answer_message(&state, body).await {
        Ok(report) => ([(header::CONTENT_TYPE, XML_TYPE)], report).into_response(),
        Err(problem) => {
            state.refusal_counts.get_or_create(&[("reason", problem.0.get_codes().1)]).inc();
            problem.into_response()
        }
    }
}
