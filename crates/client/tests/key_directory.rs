//! An outdated key directory from a faulty and a lagging server.
#![allow(clippy::unwrap_used)]

#[path = "support/servers.rs"]
mod servers;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use wulan_types::testing::TestCluster;
use wulan_types::*;

#[tokio::test]
async fn a_faulty_and_a_lagging_replica_cannot_hide_a_published_key() {
    // Replica 0 lies and replica 1 lags. The others are busy until both have answered.
    let early_answer_count = Arc::new(AtomicUsize::new(0));
    let keys = servers::start_refusing_servers(move |keyring, kind| {
        let id = keyring.own_id;
        if id < 2 {
            early_answer_count.fetch_add(1, Relaxed);
        } else if early_answer_count.load(Relaxed) < 4 {
            return Err(Refusal::Busy);
        }
        Ok(match kind {
            QueryKind::LatestSummary => {
                servers::create_upgraded_summary(keyring, if id == 1 { 8 } else { 9 })
            }
            _ => {
                let directory = KeyDirectory::from_genesis(&TestCluster::new(4).genesis);
                let version = if id < 2 { 5 } else { 6 };
                QueryAnswer::KeyDirectory(KeyDirectory { version, ..directory }.into())
            }
        })
    })
    .await;
    let client = servers::create_client(&keys, Duration::from_secs(120));
    assert_eq!(client.read_key_directory_after(9).await.unwrap().version, 6);
}
