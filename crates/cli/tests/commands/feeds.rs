//! `wulan feed` over a lost remittance, against scripted servers.

#[path = "../../../client/tests/support/servers.rs"]
mod servers;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde_json::Value;
use wulan_types::*;

use self::servers::{
    certify_row, create_provable_row, create_upgraded_summary, start_refusing_servers,
};
use crate::harness::create_command;

/// Serves one row at each of the heights 1 to 4, and no remittance for `lost_height`.
fn answer_query(
    keyring: &Keyring,
    kind: QueryKind,
    lost_height: Height,
) -> Result<QueryAnswer, Refusal> {
    let create_row = |height| create_provable_row(&keyring.committee, height);
    match kind {
        QueryKind::ProvenFeed(_) => Ok(create_upgraded_summary(keyring, 1)),
        QueryKind::Feed { start, .. } => {
            let rows = (start.height.max(1)..5).map(create_row).collect();
            let next = EntryPosition { height: 5, index: 0 };
            Ok(QueryAnswer::Page(Page { rows, next, is_complete: true }))
        }
        QueryKind::Receipts { positions } => {
            let position = positions.iter().find(|position| position.height != lost_height);
            let row = create_row(position.ok_or(Refusal::TooOld)?.height);
            let Receipt { certificate, proof, .. } = certify_row(keyring, row);
            let proofs = vec![(proof, Remittance(Vec::new()))];
            Ok(QueryAnswer::Receipts(vec![BlockReceipts { certificate, proofs }]))
        }
        _ => Err(Refusal::Malformed),
    }
}

/// Returns the exit code and the heights of the printed rows.
fn run_feed(genesis: &Genesis, options: &str) -> (i32, Vec<Height>) {
    let directory = tempfile::tempdir().unwrap();
    let (path, key_path) = (directory.path(), directory.path().join("terminal.key"));
    fs::write(path.join("genesis.json"), serde_json::to_vec(genesis).unwrap()).unwrap();
    fs::write(&key_path, hex::encode(testing::derive_seed("terminal", 0, 0))).unwrap();
    fs::set_permissions(key_path, fs::Permissions::from_mode(0o600)).unwrap();
    let arguments = format!("feed 0 --key terminal.key --timeout 60 {options}");
    let output = create_command(path, &arguments).output().unwrap();
    let pages = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    let rows = pages.flat_map(|page| page.unwrap()["rows"].as_array().cloned().unwrap_or_default());
    let heights = rows.map(|row| row["position"]["height"].as_u64().unwrap());
    (output.status.code().unwrap(), heights.collect())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_feed_prints_the_rows_before_a_lost_remittance_and_then_fails() {
    let keys = start_refusing_servers(|keyring, kind| answer_query(keyring, kind, 3)).await;
    for options in ["--all", "--all --compact"] {
        assert_eq!(run_feed(&keys.genesis, options), (4, vec![1, 2]));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_feed_asks_for_the_oldest_block_again_if_its_first_remittance_is_lost() {
    for (later_height, expected) in [(2, (0, vec![2, 3, 4])), (1, (4, Vec::new()))] {
        let oldest_height = Arc::new(AtomicU64::new(1));
        let keys = start_refusing_servers(move |keyring, kind| match kind {
            QueryKind::LatestSummary => {
                Ok(create_upgraded_summary(keyring, oldest_height.load(Relaxed)))
            }
            QueryKind::Receipts { .. } => {
                oldest_height.store(later_height, Relaxed);
                answer_query(keyring, kind, 1)
            }
            _ => answer_query(keyring, kind, 1),
        })
        .await;
        assert_eq!(run_feed(&keys.genesis, "--all --start oldest"), expected);
    }
}
