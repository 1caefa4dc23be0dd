//! An HTTP error with a JSON body.

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde_json::{Value, json};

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

pub(super) fn create_error_body(message: &str) -> Value {
    json!({"status": "error", "error": message})
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        (self.0, Json(create_error_body(&self.1))).into_response()
    }
}
