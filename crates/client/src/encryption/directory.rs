//! A process's copy of the ledger's [`KeyDirectory`].

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use arc_swap::ArcSwap;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::sync::Mutex;
use wulan_types::{KeyDirectory, Micros, QueryAnswer, QueryKind};

use crate::client::get_unix_time;
use crate::cluster::KEY_REFRESH_INTERVAL;
use crate::{Client, ClientError};

/// No remittance is sent under an older copy, so a revoked key is unused after this time.
const MAX_DIRECTORY_AGE: Micros = 2 * KEY_REFRESH_INTERVAL;

pub(crate) struct DirectoryCache {
    pub(crate) directory: ArcSwap<KeyDirectory>,
    /// When the latest successful poll began. Unlike monotonic time, Unix time counts a suspension.
    confirmed_at: AtomicU64,
    /// When the latest background poll began.
    claimed_at: AtomicU64,
    /// Lets concurrent callers share one poll.
    poll_lock: Mutex<()>,
}

impl DirectoryCache {
    pub(crate) fn new(directory: Arc<KeyDirectory>) -> Arc<Self> {
        let (confirmed_at, claimed_at, poll_lock) = Default::default();
        Arc::new(Self { directory: directory.into(), confirmed_at, claimed_at, poll_lock })
    }

    /// Makes the next [`Client::read_key_directory`] ask the replicas.
    pub(super) fn expire_directory(&self) {
        self.confirmed_at.store(0, Release);
    }
}

impl Client {
    /// Returns the keys to which remittances are encrypted, as f + 1 replicas have stated them in the
    /// last two minutes. Call it before signing, since [`Self::sign_request`] asks no replica.
    pub async fn read_key_directory(&self) -> Result<Arc<KeyDirectory>, ClientError> {
        let (cache, now) = (&self.0.cluster.key_directory, get_unix_time());
        let age_us = now.abs_diff(cache.confirmed_at.load(Acquire));
        let claim_poll = |time| (now.abs_diff(time) >= KEY_REFRESH_INTERVAL / 4).then_some(now);
        if age_us >= MAX_DIRECTORY_AGE {
            self.poll_key_directory(now.saturating_sub(KEY_REFRESH_INTERVAL)).await?;
        } else if age_us >= KEY_REFRESH_INTERVAL
            && cache.claimed_at.fetch_update(Release, Acquire, claim_poll).is_ok()
        {
            tokio::spawn(self.poll_key_directory(now));
        }
        Ok(self.0.cluster.get_key_directory())
    }

    /// Like [`Self::read_key_directory`], but always asks the replicas.
    pub async fn refresh_key_directory(&self) -> Result<Arc<KeyDirectory>, ClientError> {
        self.poll_key_directory(get_unix_time()).await.map(|()| self.0.cluster.get_key_directory())
    }

    /// Returns whether [`Self::read_key_directory`] would return without waiting.
    pub fn has_recent_key_directory(&self) -> bool {
        let confirmed_at = self.0.cluster.key_directory.confirmed_at.load(Acquire);
        get_unix_time().abs_diff(confirmed_at) < MAX_DIRECTORY_AGE
    }

    /// Asks the replicas, unless a poll that began at `min_time` or later has succeeded.
    fn poll_key_directory(&self, min_time: Micros) -> BoxFuture<'static, Result<(), ClientError>> {
        let client = self.clone();
        async move {
            let cache = &client.0.cluster.key_directory;
            let lock = tokio::time::timeout(client.get_query_timeout(), cache.poll_lock.lock());
            let (_guard, started_at) = (lock.await.or(Err(ClientError::Timeout))?, get_unix_time());
            if (min_time..=started_at).contains(&cache.confirmed_at.load(Acquire)) {
                return Ok(());
            }
            let answer = client.read_agreed_answer(QueryKind::KeyDirectory, Clone::clone).await?;
            let QueryAnswer::KeyDirectory(directory) = answer else {
                return Err(ClientError::Timeout);
            };
            if directory.version > cache.directory.load().version {
                cache.directory.store(directory);
            }
            cache.confirmed_at.store(started_at, Release);
            Ok(())
        }
        .boxed()
    }
}
