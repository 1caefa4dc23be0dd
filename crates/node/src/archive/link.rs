//! The replica's side of the archive's socket.

use std::io;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::Semaphore;
use wulan_archive::{ArchiveReader, ArchiveStatus, LocalArchive, forward_peer};
use wulan_types::{Digest, Height, MAX_REPLICAS, ReplicaId};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_CONNECTIONS_PER_MEMBER: usize = 4;
/// A member then connects again, so a connection that has vanished frees its permit.
const PEER_CONNECTION_LIFETIME: Duration = Duration::from_secs(300);

pub(crate) struct ArchiveLink {
    archive: Arc<LocalArchive>,
    status: Mutex<Option<ArchiveStatus>>,
    has_coded_batches: AtomicBool,
    peer_permits: [Semaphore; MAX_REPLICAS],
}

impl ArchiveLink {
    pub fn new(socket_path: &Path) -> Arc<Self> {
        Arc::new(Self {
            archive: Arc::new(LocalArchive::new(socket_path)),
            status: Mutex::default(),
            has_coded_batches: AtomicBool::default(),
            peer_permits: std::array::from_fn(|_| Semaphore::new(MAX_CONNECTIONS_PER_MEMBER)),
        })
    }

    pub fn create_reader(&self, cluster_id: Digest) -> Arc<ArchiveReader> {
        Arc::new(ArchiveReader::new(self.archive.clone(), cluster_id))
    }

    /// Returns the latest polled status, or `None` if the member has never run an archive.
    pub fn get_status(&self) -> Option<ArchiveStatus> {
        self.status.lock().clone()
    }

    pub fn is_down(&self) -> bool {
        self.status.lock().as_ref().is_some_and(|status| !status.is_available)
    }

    pub fn has_coded_batches(&self) -> bool {
        self.has_coded_batches.load(Relaxed)
    }

    /// Returns 0 without an archive.
    pub fn get_scrub_age_s(&self) -> u64 {
        self.status.lock().as_ref().map_or(0, |status| status.scrub_age_s)
    }

    /// Returns nothing while the archive is unavailable.
    pub fn list_archived_heights(&self) -> Vec<RangeInclusive<Height>> {
        let status = self.status.lock();
        let available = status.iter().filter(|status| status.is_available);
        available.flat_map(|status| status.archived_heights.clone()).collect()
    }

    /// Polls until the process ends.
    pub fn poll_status(&self) {
        let describe_failure = |error: io::Error| ArchiveStatus {
            error: Some(error.to_string()),
            ..ArchiveStatus::default()
        };
        loop {
            let fetch_status = || self.archive.fetch_status().unwrap_or_else(describe_failure);
            let status =
                self.archive.is_installed().then(fetch_status).map(ArchiveStatus::limit_to_ledger);
            if status.as_ref().is_some_and(|own| own.is_available)
                && let Ok(has_coded_batches) = self.archive.has_coded_batches()
            {
                self.has_coded_batches.store(has_coded_batches, Relaxed);
            }
            *self.status.lock() = status;
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Lets the archive of the authenticated `member` read the own one, while `has_current_key` holds.
    pub async fn serve_member(
        &self,
        member: ReplicaId,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        has_current_key: impl Fn() -> bool,
    ) -> io::Result<()> {
        let _permit =
            self.peer_permits[usize::from(member)].try_acquire().map_err(io::Error::other)?;
        let forwarding = forward_peer(stream, self.archive.clone(), member);
        let retirement = async {
            while has_current_key() {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = retirement => Err(io::Error::other("the member's key has been replaced")),
            result = tokio::time::timeout(PEER_CONNECTION_LIFETIME, forwarding) => result?,
        }
    }
}
