//! Accepts a bounded number of connections, and lets them finish their calls at a stop.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Router;
use hyper_util::service::TowerToHyperService;
use prometheus_client::metrics::counter::Counter;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, watch};
use tokio::task::{Id, JoinSet};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::connection::CallService;
use super::phase::{ConnectionHandle, MAX_ROUND_TRIP, Phase};
use super::sockets::{accept_socket, close_listener};
use super::tls::HttpAcceptor;

const EVICTION_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct HttpServer {
    pub router: Router,
    /// Calls may occupy seven eighths of them, and further calls get status 503.
    pub max_connections: usize,
    pub acceptor: Option<watch::Receiver<HttpAcceptor>>,
    pub stop: CancellationToken,
    /// Counts the responses with status 503.
    pub overload_count: Counter,
    /// The router must then limit its own calls, their bodies and their durations.
    pub permits_http2: bool,
}

impl HttpServer {
    /// Accepts connections until `stop`, and returns once each has ended.
    pub async fn serve_listener(self, listener: TcpListener) {
        let service = Arc::new(CallService {
            router: TowerToHyperService::new(self.router),
            call_permits: Semaphore::new(self.max_connections * 7 / 8).into(),
            needs_free_connection: false.into(),
            stop: self.stop.clone(),
            overload_count: self.overload_count,
            permits_http2: self.permits_http2,
        });
        let (tasks, handles) = Default::default();
        let mut connections = Connections { service, acceptor: self.acceptor, tasks, handles };
        loop {
            tokio::select! {
                biased;
                () = self.stop.cancelled() => break,
                Some(()) = connections.join_task() => {}
                (socket, _) = accept_socket(&listener) => {
                    if connections.handles.len() >= self.max_connections {
                        connections.end_connection().await;
                    }
                    connections.spawn_task(socket);
                }
            }
        }
        let free_count = self.max_connections.saturating_sub(connections.handles.len());
        for socket in close_listener(listener, free_count) {
            connections.spawn_task(socket);
        }
        while connections.join_task().await.is_some() {}
    }
}

struct Connections {
    service: Arc<CallService>,
    acceptor: Option<watch::Receiver<HttpAcceptor>>,
    tasks: JoinSet<()>,
    handles: HashMap<Id, ConnectionHandle>,
}

impl Connections {
    fn spawn_task(&mut self, socket: TcpStream) {
        let acceptor = self.acceptor.clone();
        let (service, handle) = (self.service.clone(), ConnectionHandle::new());
        let task_handle = handle.clone();
        let task = self.tasks.spawn(async move {
            let address = socket.peer_addr().ok();
            // Otherwise a stream to a vanished caller lasts for as long as the send buffer has space.
            _ = wulan_network::enable_keepalive(&socket);
            if let Err(error) = service.serve_socket(socket, acceptor, &task_handle).await {
                tracing::debug!(?address, %error, "closed an HTTP connection");
            }
        });
        self.handles.insert(task.id(), handle);
    }

    /// Waits for the end of a connection. Returns `None` if none is open.
    async fn join_task(&mut self) -> Option<()> {
        let result = self.tasks.join_next_with_id().await?;
        self.handles.remove(&result.map_or_else(|error| error.id(), |(id, ())| id)).map(drop)
    }

    /// Ends one connection: an unused one, or else the next one that sends a response.
    async fn end_connection(&mut self) {
        let mut has_requested_closure = false;
        loop {
            if let Some(handle) = self.find_unused_connection() {
                handle.closure.cancel();
                self.join_task().await;
                break;
            }
            if !std::mem::replace(&mut has_requested_closure, true) {
                self.service.needs_free_connection.store(true, Relaxed);
            }
            if timeout(EVICTION_POLL_INTERVAL, self.join_task()).await.is_ok() {
                break;
            }
        }
        self.service.needs_free_connection.store(false, Relaxed);
    }

    /// Returns the connection that has waited longest for its caller. Slow transfers are eligible only
    /// once they hold an eighth of all connections. So are the newest connections, whose flood would
    /// otherwise delay every other caller.
    fn find_unused_connection(&self) -> Option<&ConnectionHandle> {
        let phases: Vec<_> =
            self.handles.values().map(|handle| (handle.get_phase(), handle)).collect();
        let is_frequent = |expected| {
            8 * phases.iter().filter(|((phase, _), _)| *phase == expected).count() > phases.len()
        };
        let has_many_new = is_frequent(Phase::New);
        let has_many_transfers = is_frequent(Phase::ReadingBody) || is_frequent(Phase::Writing);
        let candidates = phases.iter().filter(|((phase, started_at), _)| {
            let has_waited = started_at.elapsed() >= MAX_ROUND_TRIP;
            match phase {
                Phase::Calling => false,
                Phase::ReadingBody | Phase::Writing => has_waited && has_many_transfers,
                Phase::New => has_waited || has_many_new,
                Phase::ReadingHeaders | Phase::Idle | Phase::Lingering => has_waited,
            }
        });
        let oldest =
            candidates.min_by_key(|((phase, started_at), _)| (phase.has_call(), *started_at));
        oldest.map(|&(_, handle)| handle)
    }
}
