//! A log file that was truncated to 0 bytes, and one that has no frames yet.

use std::fs;

use tempfile::tempdir;
use wulan_storage::HistoryDirectory;
use wulan_storage::history::HistoryReader;

use crate::chain::Chain;
use crate::harness::{Harness, create_config, find_files};

#[test]
fn a_reader_reports_a_lost_end_of_the_log() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(0));
    let check_history = || {
        let reader = HistoryDirectory::open(directory.path()).unwrap();
        (*reader.get_heights().end(), reader.get_log_damage().is_some())
    };
    for heights in [1..=5, 6..=9] {
        let mut harness = Harness::open(directory.path(), &create_config(65536));
        assert_eq!(check_history(), (heights.start() - 1, false));
        harness.append_blocks(&chain, heights);
    }
    assert_eq!(check_history(), (9, false));
    let last_path = find_files(directory.path(), "log").pop().unwrap();
    fs::write(&last_path, "").unwrap();
    assert_eq!(check_history(), (5, true));
    fs::remove_file(last_path).unwrap();
    assert_eq!(check_history(), (5, true));
}
