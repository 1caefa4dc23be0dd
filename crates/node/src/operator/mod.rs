//! The operator's HTTP port: status, health checks, metrics and the dashboard. It is read-only.

mod metrics;

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{Html, IntoResponse};
use axum::routing::{MethodRouter, get};
use axum::{Json, Router};
use parking_lot::Mutex;

use crate::activity::Timeline;
use crate::http::{HttpServer, bind_listener};
use crate::process::spawn_thread;
use crate::status::{NodeStatus, StatusSource};

const METRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const DASHBOARD_POLICY: &str =
    "default-src 'self'; style-src 'self' 'unsafe-inline'; img-src data:";
const MAX_READER_THREADS: usize = 4;

type Unavailable = (StatusCode, String);

/// Answers from the first moment of a start, on its own thread, so that neither storage nor terminals
/// can delay `/live`.
pub(crate) struct OperatorPort {
    source: OnceLock<Arc<StatusSource>>,
    /// What the start is doing, for as long as there is no status.
    progress: Mutex<String>,
}

impl OperatorPort {
    pub fn start_thread(address: SocketAddr, max_connections: usize) -> Result<Arc<Self>> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .thread_name("operator")
            .max_blocking_threads(MAX_READER_THREADS)
            .enable_all()
            .build()?;
        let listener = runtime.block_on(async { bind_listener(address) }).with_context(|| {
            format!("cannot listen on operator_listen_address {address} (another process may run this replica)")
        })?;
        let progress = Mutex::new("opening the data directory".into());
        let port = Arc::new(Self { source: OnceLock::new(), progress });
        let router = create_router().with_state(port.clone());
        let server = HttpServer { router, max_connections, ..Default::default() };
        spawn_thread("operator", move || runtime.block_on(server.serve_listener(listener)))?;
        Ok(port)
    }

    pub fn set_progress(&self, text: String) {
        *self.progress.lock() = text;
    }

    pub fn attach_status(&self, source: Arc<StatusSource>) {
        self.source.get_or_init(|| source);
    }

    fn describe_progress(&self) -> Unavailable {
        (StatusCode::SERVICE_UNAVAILABLE, format!("{}\n", self.progress.lock()))
    }

    fn get_status(&self) -> Result<Json<NodeStatus>, Unavailable> {
        let status = self.source.get().and_then(|source| source.get_status());
        status.map(Json).ok_or_else(|| self.describe_progress())
    }

    fn get_readiness(&self) -> Result<&'static str, Unavailable> {
        let Json(status) = self.get_status()?;
        if status.replica.is_ready {
            return Ok("ready\n");
        }
        Err((StatusCode::SERVICE_UNAVAILABLE, format!("{}\n", status.summary)))
    }

    fn get_timeline(&self, sample_count: usize) -> Result<Json<Timeline>, Unavailable> {
        let source = self.source.get().ok_or_else(|| self.describe_progress())?;
        Ok(Json(source.activity.get_timeline(sample_count)))
    }

    fn get_metrics(&self) -> impl IntoResponse + use<> {
        let activity = self.source.get().map(|source| &*source.activity);
        let text = metrics::encode_metrics(self.get_status().ok().as_deref(), activity);
        ([(header::CONTENT_TYPE, METRICS_TYPE)], text)
    }
}

/// Runs `read` beside the port's thread, since it takes locks that a stalled disk may hold.
fn create_route<R: IntoResponse + 'static>(
    read: fn(&OperatorPort) -> R,
) -> MethodRouter<Arc<OperatorPort>> {
    get(move |State(port): State<Arc<OperatorPort>>| async move {
        let task = tokio::task::spawn_blocking(move || read(&port).into_response());
        task.await.expect("a panic ends the process")
    })
}

fn create_router() -> Router<Arc<OperatorPort>> {
    let page = (
        [(header::CONTENT_SECURITY_POLICY, DASHBOARD_POLICY)],
        Html(include_str!("dashboard/index.html")),
    );
    let get_script = |text| get(([(header::CONTENT_TYPE, "text/javascript")], text));
    Router::new()
        .route("/", get(page))
        .route("/dashboard.js", get_script(include_str!("dashboard/dashboard.js")))
        .route("/charts.js", get_script(include_str!("dashboard/charts.js")))
        .route("/elements.js", get_script(include_str!("dashboard/elements.js")))
        .route("/live", get("live\n"))
        .route("/ready", create_route(OperatorPort::get_readiness))
        .route("/status", create_route(OperatorPort::get_status))
        .route("/timeline", create_route(|port| port.get_timeline(300)))
        .route("/timeline/hour", create_route(|port| port.get_timeline(3_600)))
        .route("/metrics", create_route(OperatorPort::get_metrics))
}
