//! An HTTP error with a JSON body.

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde_json::json;

pub(crate) struct HttpError(pub StatusCode, pub String);

impl HttpError {
    pub fn from_overload() -> Self {
        let message = "too many requests are in flight; send the same bytes again later";
        Self(StatusCode::SERVICE_UNAVAILABLE, message.into())
    }

    pub fn from_input(error: impl ToString) -> Self {
        Self(StatusCode::BAD_REQUEST, error.to_string())
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        (self.0, Json(json!({"status": "error", "error": self.1}))).into_response()
    }
}
