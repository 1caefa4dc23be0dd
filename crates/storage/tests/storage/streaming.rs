//! The files of the open segment, which are written while its blocks are certified.

use std::path::{Path, PathBuf};

use wulan_storage::history::HistoryStore;
use wulan_storage::{Recovery, SteppedLog};
use wulan_types::{MILLISECOND, SECOND};

use crate::chain::{CLUSTER_ID, Chain, SEGMENT_HEIGHTS};
use crate::harness::{assert_stored, create_config, find_files};

/// Logs one segment and a block of the next. Runs `interfere` before the segment closes, and
/// returns the sealed `.share` files.
fn seal_segment(interfere: impl FnOnce(&Path)) -> Vec<PathBuf> {
    let (directory, chain) = (tempfile::tempdir().unwrap(), Chain::new(20_000));
    let recovery =
        Recovery::open_directory(directory.path(), CLUSTER_ID, 0, create_config(1 << 20)).unwrap();
    let (store, mut log) = (recovery.get_store(), recovery.open_log().unwrap());
    let mut now = 1_800_000_000 * SECOND;
    let mut run_step = |log: &mut SteppedLog| {
        now += 10 * MILLISECOND;
        log.run_background_step(now).unwrap();
    };
    for height in 1..=SEGMENT_HEIGHTS + 1 {
        run_step(&mut log);
        log.append(chain.create_records(height..=height)).unwrap();
        log.sync_records().unwrap();
        store.set_segmented_height(height.min(SEGMENT_HEIGHTS - 1));
    }
    interfere(directory.path());
    store.require_segments(&chain.list_segments(SEGMENT_HEIGHTS));
    run_step(&mut log);
    assert_stored(&*store, &chain, 1..=SEGMENT_HEIGHTS);
    find_files(directory.path(), "share")
}

#[test]
fn streamed_segment_needs_no_read_of_the_log() {
    let files = seal_segment(|directory| {
        for path in find_files(directory, "log") {
            std::fs::write(&path, vec![0; path.metadata().unwrap().len() as usize]).unwrap();
        }
    });
    assert_eq!(files.len(), 1);
}

#[test]
fn segment_is_merged_from_the_log_after_the_loss_of_its_unfinished_files() {
    for is_deleted in [false, true] {
        let files = seal_segment(|directory| {
            let paths = find_files(directory, "tmp");
            assert!(paths.iter().any(|path| path.metadata().unwrap().len() > 0));
            for path in paths {
                if is_deleted { std::fs::remove_file(path) } else { std::fs::write(path, []) }
                    .unwrap();
            }
        });
        assert_eq!(files.len(), 1);
    }
}
