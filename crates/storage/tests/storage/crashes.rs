//! Writers that are killed or fail to write. They are this test binary, started again.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use tempfile::tempdir;
use wulan_storage::history::HistoryStore;
use wulan_types::Height;

use crate::chain::Chain;
use crate::harness::{
    Harness, copy_directory, create_config, find_files, read_heights, recover_directory, wait_until,
};

const DIRECTORY_VARIABLE: &str = "WULAN_TEST_DIRECTORY";

const RETAINED_HEIGHT_COUNT: u64 = 200;

/// Appends blocks and prints each synced height, until the log fails.
#[test]
#[ignore = "the child process of the other tests in this module"]
fn run_writer() {
    let Some(directory) = std::env::var_os(DIRECTORY_VARIABLE).map(PathBuf::from) else { return };
    let chain = Chain::new(100);
    let mut harness = Harness::open(&directory, &create_config(32 * 1024));
    for height in harness.store.get_statistics().indexed_height + 1.. {
        if let Err(error) = harness.try_append_and_sync(chain.create_records(height..=height)) {
            // A caller that waits for the queue to drain must not wait forever.
            harness.log.append(chain.create_records(height..=height));
            assert_eq!(harness.store.get_statistics().queued_bytes, 0);
            return println!("\nfailed {error}");
        }
        println!("\nsynced {height}");
        harness.store.require_segments(&chain.list_segments(height));
        harness.store.raise_watermark(height.saturating_sub(RETAINED_HEIGHT_COUNT));
        // The process may be killed before its background threads have had a turn.
        harness.store.run_background_step(0).unwrap();
        if height % 20 == 0 {
            harness.commit_snapshot(height - 10);
        }
    }
}

fn start_writer(
    directory: &Path,
    shell_prefix: &str,
) -> (Child, impl Iterator<Item = String> + use<>) {
    let mut child = Command::new("sh")
        .args([
            "-c",
            &format!(
                "{shell_prefix} exec \"$0\" crashes::run_writer --exact --ignored --nocapture"
            ),
        ])
        .arg(std::env::current_exe().unwrap())
        .env(DIRECTORY_VARIABLE, directory)
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
    (child, lines)
}

fn parse_height(line: &str) -> Option<Height> {
    line.strip_prefix("synced ")?.parse().ok()
}

/// Asserts that recovery yields every record of the heights after the snapshot, up to `synced_height`.
fn assert_nothing_lost(directory: &Path, synced_height: Height) {
    let recovered = recover_directory(directory);
    assert!(!recovered.is_damaged);
    let expected =
        Chain::new(100).create_records(recovered.snapshot_height.unwrap_or(0) + 1..=synced_height);
    assert!(expected.iter().all(|record| recovered.records.contains(record)));
    let (heights, first_height) =
        (read_heights(directory), synced_height.saturating_sub(RETAINED_HEIGHT_COUNT));
    assert!(
        (first_height.max(1)..=synced_height).all(|height| heights.contains(&height)),
        "{heights:?}"
    );
}

#[test]
fn a_killed_writer_loses_nothing_during_rollover_snapshots_sealing_and_pruning() {
    let directory = tempdir().unwrap();
    let mut synced_height = 0;
    for round in 0..30 {
        let (mut child, lines) = start_writer(directory.path(), "");
        let mut heights = lines.filter_map(|line| parse_height(&line));
        // Odd rounds end inside a snapshot commit.
        let is_last = |height: &Height| {
            *height > synced_height + 20 && (round % 2 == 0 || height.is_multiple_of(20))
        };
        let killed_height = heights.find(is_last).unwrap();
        std::thread::sleep(std::time::Duration::from_micros(200 * round));
        child.kill().unwrap();
        child.wait().unwrap();
        synced_height = heights.last().unwrap_or(killed_height);
        assert_nothing_lost(directory.path(), synced_height);
    }
    assert!((3..=6).contains(&find_files(&directory.path().join("segments"), "share").len()));
}

#[test]
fn a_failed_write_stops_the_log_and_loses_nothing() {
    let directory = tempdir().unwrap();
    // Files may hold 24 blocks of 512 or 1,024 bytes, depending on the shell: less than one log file.
    let (mut child, lines) = start_writer(directory.path(), "trap '' XFSZ; ulimit -f 24;");
    let lines: Vec<_> = lines.collect();
    assert!(child.wait().unwrap().success());
    assert!(
        lines.iter().any(|line| line.starts_with("failed") && line.contains(".log")),
        "{lines:?}"
    );
    assert_nothing_lost(
        directory.path(),
        lines.iter().rev().find_map(|line| parse_height(line)).unwrap(),
    );
}

#[test]
fn a_crash_before_the_manifest_is_renamed_keeps_the_previous_snapshot() {
    let (directory, crashed, chain) = (tempdir().unwrap(), tempdir().unwrap(), Chain::new(100));
    let mut harness = Harness::open(directory.path(), &create_config(8192));
    harness.append_blocks(&chain, 1..=30);
    harness.commit_snapshot(10);
    let old_manifest = fs::read(directory.path().join("manifest")).unwrap();
    harness.commit_snapshot(20);
    drop(harness);
    copy_directory(directory.path(), crashed.path());
    fs::rename(crashed.path().join("manifest"), crashed.path().join("manifest.tmp")).unwrap();
    fs::write(crashed.path().join("manifest"), old_manifest).unwrap();

    let harness = Harness::open(crashed.path(), &create_config(8192));
    assert_eq!(harness.recovered.snapshot_height, Some(10));
    assert_eq!(harness.recovered.records, chain.create_records(11..=30));
    harness.commit_snapshot(20);
}

#[test]
fn a_crash_during_sealing_loses_no_block_and_leaves_no_temporary_file() {
    let (directory, chain, config) = (tempdir().unwrap(), Chain::new(0), create_config(65536));
    let mut harness = Harness::open(directory.path(), &config);
    harness.append_blocks(&chain, 1..=50);
    harness.store.require_segments(&chain.list_segments(50));
    wait_until(|| !find_files(directory.path(), "blocks").is_empty());
    drop(harness);
    let path = find_files(directory.path(), "blocks").remove(0);
    fs::rename(&path, path.with_added_extension("tmp")).unwrap();

    let mut harness = Harness::open(directory.path(), &config);
    assert!(!path.with_added_extension("tmp").exists());
    harness.assert_stored(&chain, 1..=50);
    harness.append_with_snapshots(&chain, 51..=150);
    drop(harness);
    assert_eq!(read_heights(directory.path()), Vec::from_iter(1..=150));
}
