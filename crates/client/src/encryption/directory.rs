//! Fetches the key directory when the cached one is stale.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;

use futures_util::future::{BoxFuture, join_all};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tokio::time::{Instant, timeout_at};
use wulan_types::{Height, KeyDirectory, Micros, QueryAnswer, QueryKind, Threshold};

use super::directory_cache::{KEY_REFRESH_INTERVAL, MAX_DIRECTORY_AGE};
use crate::agreement::POLL_DELAY;
use crate::clock::get_unix_time;
use crate::{Client, ClientError};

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

    /// Returns a directory that is no older than block `height`. The f + 1 replicas of any other read
    /// may be faulty or lag.
    pub async fn read_key_directory_after(
        &self,
        height: Height,
    ) -> Result<Arc<KeyDirectory>, ClientError> {
        // The directory's answer has no height, so each replica first shows that it has the block.
        let ask_replica = |replica, delay| async move {
            tokio::time::sleep(delay).await;
            let send_query = |kind| self.send_query_to(kind, Some(replica));
            let answer = match send_query(QueryKind::LatestSummary).await {
                Ok(QueryAnswer::Summary(latest)) if latest.get_height() >= height => {
                    send_query(QueryKind::KeyDirectory).await.ok()
                }
                _ => None,
            };
            (replica, answer)
        };
        let committee = self.0.cluster.get_committee();
        let mut queries: FuturesUnordered<_> =
            committee.get_ids().map(|id| ask_replica(id, Duration::ZERO)).collect();
        let (mut directories, deadline) =
            (BTreeMap::new(), Instant::now() + self.get_query_timeout());
        while let Ok(Some((replica, answer))) = timeout_at(deadline, queries.next()).await {
            if let Some(QueryAnswer::KeyDirectory(directory)) = answer {
                directories.insert(replica, directory.clone());
                let count = directories.values().filter(|&other| *other == directory).count();
                if count >= committee.get_threshold(Threshold::ExecutionResult) {
                    return Ok(directory);
                }
            }
            queries.push(ask_replica(replica, POLL_DELAY));
        }
        Err(ClientError::Timeout)
    }

    /// Returns once no correct replica admits a new plaintext request. Call it after the receipt of
    /// the requirement. A replica that lacks it admits only requests within a validity of its state.
    pub async fn wait_for_required_encryption(&self) {
        let wait_for_replica = |replica| async move {
            while !matches!(
                self.send_query_to(QueryKind::KeyDirectory, Some(replica)).await,
                Ok(QueryAnswer::KeyDirectory(directory)) if directory.is_required()
            ) {
                tokio::time::sleep(POLL_DELAY).await;
            }
        };
        let parameters = &self.0.cluster.get_genesis().parameters;
        let limit =
            Duration::from_micros(parameters.validity_after_us + parameters.validity_before_us);
        let waits =
            self.0.cluster.get_committee().get_ids().map(wait_for_replica).collect::<Vec<_>>();
        _ = tokio::time::timeout(limit, join_all(waits)).await;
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
