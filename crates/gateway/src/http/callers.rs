//! Keeps out web pages, to which a browser lends its client certificate and its loopback interface.

use std::net::IpAddr;

use axum::extract::{Request, State};
use axum::http::header;
use axum::http::uri::Authority;
use axum::middleware::Next;
use axum::response::Response;

use super::problem::{Problem, ProblemKind};

fn is_loopback_host(value: &[u8]) -> bool {
    Authority::try_from(value).is_ok_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host.eq_ignore_ascii_case("localhost")
            || host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
    })
}

pub(super) async fn check_caller(
    State(has_tls): State<bool>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let headers = request.headers();
    if headers.contains_key(header::ORIGIN) {
        return Err(Problem::new(
            ProblemKind::Forbidden,
            "the call has an Origin header, so it comes from a web page",
        ));
    }
    // A page's own name can resolve to loopback.
    let authority = request.uri().authority().map(|authority| authority.as_str().as_bytes());
    let mut hosts = authority.into_iter().chain(headers.get(header::HOST).map(AsRef::as_ref));
    if !has_tls && !hosts.all(is_loopback_host) {
        return Err(Problem::new(
            ProblemKind::Forbidden,
            "without TLS, Host must be localhost or a loopback address",
        ));
    }
    Ok(next.run(request).await)
}
