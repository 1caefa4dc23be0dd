//! Builds the status from what the core thread publishes, and from the other threads' measurements.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use wulan_network::{LinkStatistics, Network};
use wulan_replica::{MemberHealth, Problem, ReplicaStatus};
use wulan_storage::Storage;
use wulan_types::{
    Digest, Genesis, Height, Micros, NodeId, ReplicaId, SECOND, get_fault_bound, get_quorum,
};

use super::node_status::{LinkFault, Mark, MemberNotes, NodeStatus};
use super::publication::Publication;
use super::summary::describe_health;
use super::warnings::{
    WARNING_SAMPLE_COUNT, Warning, describe_omitted_regulator, describe_plaintext, list_warnings,
    measure_uplink_queue,
};
use crate::activity::Activity;
use crate::archive::ArchiveLink;
use crate::clock::{Clock, get_unix_time};
use crate::codes::get_code;
use crate::terminals::SessionRegistry;
use crate::violators::Violators;

const MARK_LIFETIME: Micros = 3_600 * SECOND;
/// Fails readiness even if the core thread is blocked and publishes nothing.
const MAX_STALL: Micros = 5 * SECOND;

/// An older publication is not current, whatever it says. `find-payment` relies on this bound.
const MAX_CURRENT_AGE: Micros = wulan_types::SECOND;

/// Builds [`NodeStatus`] without waiting for the core thread.
pub(crate) struct StatusSource {
    pub activity: Arc<Activity>,
    pub violators: Arc<Violators>,
    /// Each link's count of rejected handshakes when it was last connected or suspended.
    pub explained_rejections: Mutex<BTreeMap<NodeId, u64>>,
    pub publication: Mutex<Option<Publication>>,
    /// Set before the first publication.
    pub network: OnceLock<Network>,
    pub requested_buffer_bytes: usize,
    pub genesis: Arc<Genesis>,
    pub cluster_id: Digest,
    pub sessions: Arc<SessionRegistry>,
    pub storage: Arc<Storage>,
    pub archive: Arc<ArchiveLink>,
    pub clock: Clock,
}

impl StatusSource {
    /// Replaces the publication, and logs the changes that concern an operator.
    pub fn publish_status(&self, replica: ReplicaStatus, cpu_permille: u16, now: Micros) {
        let mut publication = self.publication.lock();
        let current = Publication::new(publication.as_ref(), replica, cpu_permille, now);
        if let Some(previous) = publication.as_ref() {
            log_changes(&previous.replica, &current.replica);
        }
        *publication = Some(current);
    }

    pub fn get_pending_request_count(&self) -> usize {
        self.publication.lock().as_ref().map_or(0, |latest| latest.replica.pending_request_count)
    }

    /// Returns `None` while the replica replays its log.
    pub fn get_status(&self) -> Option<NodeStatus> {
        let (publication, now) = (self.publication.lock().clone()?, self.clock.get_time());
        let pause_us = publication.find_pause(now).map(|pause| pause.end - pause.start);
        let Publication {
            mut replica,
            cpu_permille,
            published_at,
            progressed_at,
            has_been_ready,
            ..
        } = publication;
        replica.is_current &= now < published_at + MAX_CURRENT_AGE;
        let silent_count =
            replica.member_health.iter().filter(|&&health| health == MemberHealth::Silent).count();
        let is_isolated = silent_count >= get_quorum(replica.members.len());
        let latest_height = get_latest_height(&replica);
        // The age of the own last block includes the own downtime, unless no other member has a later one.
        let has_last_block =
            !is_isolated && latest_height == replica.certified_height && replica.ledger_time > 0;
        let stall_us = match has_last_block && !has_been_ready {
            true => get_unix_time().saturating_sub(replica.ledger_time),
            false => now.saturating_sub(progressed_at),
        };
        if replica.is_ready && stall_us >= MAX_STALL {
            (replica.is_ready, replica.problem) = (false, Some(Problem::Stalled));
            replica.fault_margin = replica.fault_margin.min(-1);
        }
        if self.sessions.is_stopping() {
            (replica.is_ready, replica.problem) = (false, Some(Problem::Stopping));
        }
        let statistics = self.storage.get_statistics();
        let network = self.network.get()?;
        let (node_links, egress) = (network.get_link_statistics(), network.get_egress_statistics());
        let links = Vec::from_iter(replica.members.iter().map(|member| {
            node_links.get(usize::from(member.node_id)).copied().unwrap_or_default()
        }));
        let mut status = NodeStatus {
            version: env!("CARGO_PKG_VERSION").into(),
            cluster_name: self.genesis.name.clone(),
            cluster_id: self.cluster_id,
            policy: self.genesis.parameters.policy,
            member_names: replica.members.iter().map(|member| member.name.clone()).collect(),
            summary: String::new(),
            warnings: list_warnings(
                &self.activity.list_samples(WARNING_SAMPLE_COUNT),
                // A pause delays the queued messages, whatever the uplink's rate.
                pause_us.map_or_else(|| measure_uplink_queue(&links, &replica.members), |_| 0),
            )
            .into_iter()
            .chain(replica.plaintext.map(describe_plaintext))
            .chain(replica.omitted_regulator.map(describe_omitted_regulator))
            .collect(),
            member_notes: Vec::new(),
            is_isolated,
            is_stall_start_unknown: !has_last_block && !has_been_ready,
            time: get_unix_time(),
            links,
            egress,
            socket_buffer_bytes: network.get_socket_buffer_bytes(),
            requested_socket_buffer_bytes: self.requested_buffer_bytes,
            uptime_us: now,
            stall_us,
            pause_us,
            archive: self.archive.get_status(),
            connection_count: self.sessions.get_connection_count(),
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
        let indexes = 0..status.member_names.len();
        status.member_notes =
            indexes.map(|index| self.create_notes(&status, index, latest_height)).collect();
        status.summary = describe_health(&status);
        Some(status)
    }

    fn create_notes(
        &self,
        status: &NodeStatus,
        index: usize,
        latest_height: Height,
    ) -> MemberNotes {
        let (member, replica) = (index as ReplicaId, &status.replica);
        let link_fault = self.find_link_fault(replica.members[index].node_id, &status.links[index]);
        let is_late = replica.is_ready && !replica.is_idle && self.activity.is_member_late(member);
        let label = match replica.member_health[index] {
            health @ MemberHealth::Equivocated => get_code(health),
            _ if link_fault == Some(LinkFault::InvalidSignature) => get_code(link_fault),
            MemberHealth::Healthy if is_late => "late".into(),
            MemberHealth::Silent if status.is_isolated => "unreachable".into(),
            MemberHealth::BatchesLost | MemberHealth::LaneStalled | MemberHealth::Lagging
                if status.warnings.contains_key(&Warning::UplinkFull) =>
            {
                "congested".into()
            }
            health => get_code(health),
        };
        let mark =
            (self.activity.find_latest_offence(member, get_fault_bound(replica.members.len())))
                .filter(|event| event.time + MARK_LIFETIME > status.time || is_late)
                .map(|event| Mark { time: event.time, text: event.describe_change() });
        let lag_blocks =
            replica.members[index].count_lag_blocks(latest_height).filter(|_| !status.is_isolated);
        MemberNotes { label, lag_blocks, link_fault, is_late, mark }
    }

    fn find_link_fault(&self, node: NodeId, link: &LinkStatistics) -> Option<LinkFault> {
        let has_forged = self.violators.is_suspected(self.clock.get_time(), node);
        let mut explained_counts = self.explained_rejections.lock();
        let explained_count = explained_counts.entry(node).or_default();
        if has_forged || link.connected {
            *explained_count = link.rejected_handshake_count;
        }
        (has_forged.then_some(LinkFault::InvalidSignature))
            .or(link.is_address_unresolved.then_some(LinkFault::UnresolvedName))
            .or((link.rejected_handshake_count > *explained_count)
                .then_some(LinkFault::RejectedHandshake))
    }
}

/// A ready replica knows the latest height. Any other has only its peers' claims.
fn get_latest_height(replica: &ReplicaStatus) -> Height {
    let claims = replica.members.iter().filter(|_| !replica.is_ready);
    claims.map(|member| member.certified_height).fold(replica.certified_height, Height::max)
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
