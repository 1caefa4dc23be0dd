//! The operator's HTTP port: status, health checks, metrics and the dashboard. It is read-only.

mod metrics;

use std::sync::Arc;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{Html, IntoResponse};
use axum::routing::get;
use axum::{Json, Router};
use tokio::net::TcpListener;

use crate::NodeStatus;
use crate::activity::{Activity, Timeline};
use crate::api::serve_listener;
use crate::status::StatusSource;

const METRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const DASHBOARD_POLICY: &str =
    "default-src 'self'; style-src 'self' 'unsafe-inline'; img-src data:";

type Unavailable = (StatusCode, String);

#[derive(Clone)]
struct Sources {
    status: Arc<StatusSource>,
    activity: Arc<Activity>,
}

/// Serves requests until the runtime stops.
pub(crate) async fn serve_operator_port(
    listener: TcpListener,
    max_connections: usize,
    status: Arc<StatusSource>,
    activity: Arc<Activity>,
) {
    let page = (
        [(header::CONTENT_SECURITY_POLICY, DASHBOARD_POLICY)],
        Html(include_str!("dashboard.html")),
    );
    let script = ([(header::CONTENT_TYPE, "text/javascript")], include_str!("dashboard.js"));
    let router = Router::new()
        .route("/", get(page))
        .route("/dashboard.js", get(script))
        .route("/live", get("live\n"))
        .route("/ready", get(get_readiness))
        .route("/status", get(get_status))
        .route("/timeline", get(get_timeline))
        .route("/metrics", get(get_metrics))
        .with_state(Sources { status, activity });
    serve_listener(listener, max_connections, None, router).await;
}

async fn get_status(State(sources): State<Sources>) -> Result<Json<NodeStatus>, Unavailable> {
    let recovering = || (StatusCode::SERVICE_UNAVAILABLE, "replaying the log\n".into());
    sources.status.get_status().map(Json).ok_or_else(recovering)
}

async fn get_readiness(sources: State<Sources>) -> Result<&'static str, Unavailable> {
    let Json(status) = get_status(sources).await?;
    if status.replica.is_ready {
        return Ok("ready\n");
    }
    Err((StatusCode::SERVICE_UNAVAILABLE, format!("{}\n", status.summary)))
}

async fn get_timeline(State(sources): State<Sources>) -> Json<Timeline> {
    Json(sources.activity.get_timeline())
}

async fn get_metrics(State(sources): State<Sources>) -> impl IntoResponse {
    let text = metrics::encode_metrics(sources.status.get_status().as_ref(), &sources.activity);
    ([(header::CONTENT_TYPE, METRICS_TYPE)], text)
}
