//! A process's copy of the ledger's key directory.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Release;

use arc_swap::ArcSwap;
use tokio::sync::Mutex;
use wulan_types::{KeyDirectory, Micros};

/// No remittance is sent under an older copy, so a revoked key is unused after this time.
pub(crate) const MAX_DIRECTORY_AGE: Micros = 2 * KEY_REFRESH_INTERVAL;

pub(crate) struct DirectoryCache {
    pub(crate) directory: ArcSwap<KeyDirectory>,
    /// When the latest successful poll began. Unlike monotonic time, Unix time counts a suspension.
    pub(crate) confirmed_at: AtomicU64,
    /// When the latest background poll began.
    pub(crate) claimed_at: AtomicU64,
    /// Lets concurrent callers share one poll.
    pub(crate) poll_lock: Mutex<()>,
}

impl DirectoryCache {
    pub(crate) fn new(directory: Arc<KeyDirectory>) -> Arc<Self> {
        let (confirmed_at, claimed_at, poll_lock) = Default::default();
        Arc::new(Self { directory: directory.into(), confirmed_at, claimed_at, poll_lock })
    }

    /// Makes the next [`crate::Client::read_key_directory`] ask the replicas.
    pub(super) fn expire_directory(&self) {
        self.confirmed_at.store(0, Release);
    }
}

/// How often an active process asks for key changes that no failure has revealed.
pub(crate) const KEY_REFRESH_INTERVAL: Micros = 60 * wulan_types::SECOND;
