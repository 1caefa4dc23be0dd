//! A call that had no effect. Its body is an admi.002.

use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use wulan_payment_file::iso20022::format_message_reject;

pub(super) const XML_TYPE: HeaderValue = HeaderValue::from_static("application/xml; charset=utf-8");

#[derive(Clone, Copy)]
pub(super) enum ProblemKind {
    Invalid,
    Forbidden,
    NotFound,
    WrongMethod,
    Pruned,
    TooLarge,
    Overload,
    Unavailable,
}

impl ProblemKind {
    /// Returns the status, and the `RjctgPtyRsn`.
    pub fn get_codes(self) -> (StatusCode, &'static str) {
        match self {
            Self::Invalid => (StatusCode::BAD_REQUEST, "invalid"),
            Self::Forbidden => (StatusCode::FORBIDDEN, "forbidden"),
            Self::NotFound => (StatusCode::NOT_FOUND, "not_found"),
            Self::WrongMethod => (StatusCode::METHOD_NOT_ALLOWED, "wrong_method"),
            Self::Pruned => (StatusCode::GONE, "pruned"),
            Self::TooLarge => (StatusCode::PAYLOAD_TOO_LARGE, "too_large"),
            Self::Overload => (StatusCode::TOO_MANY_REQUESTS, "overload"),
            Self::Unavailable => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
        }
    }
}

pub(super) struct Problem(pub ProblemKind, pub String);

impl Problem {
    pub fn new(kind: ProblemKind, description: impl ToString) -> Self {
        Self(kind, description.to_string())
    }

    pub fn from_outage(error: impl ToString) -> Self {
        Self::new(ProblemKind::Unavailable, error)
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let (status, code) = self.0.get_codes();
        let mut response =
            (status, [(header::CONTENT_TYPE, XML_TYPE)], format_message_reject(code, &self.1))
                .into_response();
        if matches!(self.0, ProblemKind::Overload | ProblemKind::Unavailable) {
            response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
        }
        response
    }
}
