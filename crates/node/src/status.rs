//! The state of a running node, as `GET /status` returns it.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Empty, Limited};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use wulan_archive::ArchiveStatus;
use wulan_network::{EgressStatistics, LinkStatistics, Network};
use wulan_replica::{Problem, ReplicaStatus};
use wulan_storage::{HistoryHealth, Storage};
use wulan_types::{Digest, Genesis, Micros, Policy, SECOND};

use crate::activity::Activity;
use crate::archive::ArchiveLink;
use crate::clock::{Clock, get_unix_time};
use crate::codes::get_code;
use crate::summary::describe_health;
use crate::terminals::Gateway;

const FETCH_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_STATUS_BYTES: usize = 1024 * 1024;
/// Fails readiness even if the core thread is blocked and publishes nothing.
const MAX_STALL: Micros = 5 * SECOND;

/// The replica's own status, and what the node adds to it.
#[derive(Clone, Serialize, Deserialize)]
pub struct NodeStatus {
    #[serde(flatten)]
    pub replica: ReplicaStatus,
    pub version: String,
    pub cluster_name: String,
    pub cluster_id: Digest,
    pub policy: Policy,
    pub member_names: Vec<String>,
    /// Whether requests settle, and if not why, and which members are not healthy, as a sentence.
    pub summary: String,
    /// The Unix time by this replica's clock.
    pub time: Micros,
    /// One for each member.
    pub links: Vec<LinkStatistics>,
    pub egress: EgressStatistics,
    /// The size that the kernel granted to the UDP buffers, if the transport has any.
    pub socket_buffer_bytes: Option<usize>,
    pub requested_socket_buffer_bytes: usize,
    pub uptime_us: Micros,
    /// The time since the certified height last rose, also before a restart, or the replica was last idle.
    pub stall_us: Micros,
    /// `None` if the member has never run an archive.
    pub archive: Option<ArchiveStatus>,
    pub connection_count: usize,
    pub cpu_permille: u16,
    pub sync_us: Micros,
    pub stored_bytes: u64,
    pub is_disk_full: bool,
    pub is_space_low: bool,
    pub free_bytes: u64,
    /// At the recent net growth, if there is any.
    pub seconds_until_full: Option<u64>,
    #[serde(flatten)]
    pub history: HistoryHealth,
}

/// The status that the core thread published last.
pub(crate) struct Publication {
    pub replica: ReplicaStatus,
    pub cpu_permille: u16,
    /// `None` until this process has certified a block.
    pub progressed_at: Option<Micros>,
}

/// Builds [`NodeStatus`] without waiting for the core thread.
pub(crate) struct StatusSource {
    pub activity: Arc<Activity>,
    pub publication: Mutex<Option<Publication>>,
    /// Set before the first publication.
    pub network: OnceLock<Network>,
    pub requested_buffer_bytes: usize,
    pub genesis: Arc<Genesis>,
    pub cluster_id: Digest,
    pub gateway: Arc<Gateway>,
    pub storage: Arc<Storage>,
    pub archive: Arc<ArchiveLink>,
    pub clock: Clock,
}

impl StatusSource {
    /// Replaces the publication, and logs the changes that concern an operator.
    pub fn publish_status(&self, replica: ReplicaStatus, cpu_permille: u16, now: Micros) {
        let mut publication = self.publication.lock();
        let mut progressed_at = None;
        if let Some(previous) = publication.as_ref() {
            let has_progressed =
                previous.replica.certified_height != replica.certified_height || replica.is_idle;
            progressed_at = has_progressed.then_some(now).or(previous.progressed_at);
            log_changes(&previous.replica, &replica);
        }
        *publication = Some(Publication { replica, cpu_permille, progressed_at });
    }

    pub fn get_pending_request_count(&self) -> usize {
        self.publication.lock().as_ref().map_or(0, |latest| latest.replica.pending_request_count)
    }

    /// Returns `None` while the replica replays its log.
    pub fn get_status(&self) -> Option<NodeStatus> {
        let (mut replica, cpu_permille, progressed_at) = {
            let publication = self.publication.lock();
            let publication = publication.as_ref()?;
            (publication.replica.clone(), publication.cpu_permille, publication.progressed_at)
        };
        let now = self.clock.get_time();
        let stall_us = match progressed_at {
            Some(time) => now.saturating_sub(time),
            None if replica.ledger_time == 0 => now,
            None => get_unix_time().saturating_sub(replica.ledger_time),
        };
        if replica.is_ready && stall_us >= MAX_STALL {
            (replica.is_ready, replica.problem) = (false, Some(Problem::Stalled));
            replica.fault_margin = replica.fault_margin.min(-1);
        }
        if self.gateway.is_stopping() {
            (replica.is_ready, replica.problem) = (false, Some(Problem::Stopping));
        }
        let statistics = self.storage.get_statistics();
        let network = self.network.get()?;
        let mut status = NodeStatus {
            version: env!("CARGO_PKG_VERSION").into(),
            cluster_name: self.genesis.name.clone(),
            cluster_id: self.cluster_id,
            policy: self.genesis.parameters.policy,
            member_names: self.genesis.members.iter().map(|member| member.name.clone()).collect(),
            summary: String::new(),
            time: get_unix_time(),
            links: network.get_link_statistics(),
            egress: network.get_egress_statistics(),
            socket_buffer_bytes: network.get_socket_buffer_bytes(),
            requested_socket_buffer_bytes: self.requested_buffer_bytes,
            uptime_us: now,
            stall_us,
            archive: self.archive.get_status(),
            connection_count: self.gateway.get_connection_count(),
            cpu_permille,
            sync_us: statistics.sync_us,
            stored_bytes: statistics.stored_bytes,
            is_disk_full: statistics.is_disk_full,
            is_space_low: statistics.is_space_low,
            free_bytes: statistics.free_bytes,
            seconds_until_full: statistics.seconds_until_full,
            history: statistics.history,
            replica,
        };
        status.summary = describe_health(&status);
        Some(status)
    }
}

fn log_changes(previous: &ReplicaStatus, current: &ReplicaStatus) {
    let (height, epoch) = (current.certified_height, current.epoch);
    if previous.problem != current.problem {
        match current.problem {
            Some(problem) => {
                tracing::warn!(problem = get_code(problem), height, epoch, "not ready")
            }
            None => tracing::info!(height, epoch, "ready"),
        }
    }
    let health_pairs = previous.member_health.iter().zip(&current.member_health);
    for (member, (_, health)) in health_pairs.enumerate().filter(|(_, pair)| pair.0 != pair.1) {
        tracing::info!(member, health = get_code(health), "a member's health changed");
    }
    if previous.view_change_count != current.view_change_count {
        tracing::warn!(epoch, view = current.view, leader = current.leader, "view changed");
    }
    for (member, (before, after)) in previous.members.iter().zip(&current.members).enumerate() {
        if after.offence_count > before.offence_count {
            tracing::warn!(member, height, "a member signed conflicting statements");
        }
    }
}

/// Reads the status from a node's operator address. Fails after three seconds.
pub async fn fetch_status(address: SocketAddr) -> Result<NodeStatus> {
    let exchange = async {
        let socket = TokioIo::new(TcpStream::connect(address).await?);
        let (mut sender, connection) = hyper::client::conn::http1::handshake(socket).await?;
        tokio::spawn(connection);
        let request = hyper::Request::get("/status").header("host", address.to_string());
        let response = sender.send_request(request.body(Empty::<Bytes>::new())?).await?;
        let code = response.status();
        let body = Limited::new(response.into_body(), MAX_STATUS_BYTES).collect().await;
        let body = body.map_err(anyhow::Error::from_boxed)?.to_bytes();
        ensure!(code.is_success(), "{code}: {}", String::from_utf8_lossy(&body).trim_end());
        Ok(serde_json::from_slice(&body)?)
    };
    let result = tokio::time::timeout(FETCH_TIMEOUT, exchange).await;
    result
        .unwrap_or_else(|elapsed| Err(elapsed.into()))
        .with_context(|| format!("cannot read http://{address}/status"))
}
