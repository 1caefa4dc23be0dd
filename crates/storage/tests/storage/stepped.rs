//! A storage without a log or threads, whose time and background work the test controls.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tempfile::{TempDir, tempdir};
use wulan_storage::history::{HistoryStore, Segment, SegmentFile};
use wulan_storage::{Recovery, Storage, StorageConfig};
use wulan_types::{Height, MILLISECOND, Micros, SECOND};

use crate::chain::{CLUSTER_ID, Chain, SEGMENT_HEIGHTS};
use crate::harness::{create_config, store_blocks};

const STEP_INTERVAL: Micros = 100 * MILLISECOND;

pub struct SteppedStorage {
    pub store: Arc<Storage>,
    pub directory: TempDir,
    pub config: StorageConfig,
    pub now: Micros,
}

fn open_store(directory: &Path, config: &StorageConfig) -> Arc<Storage> {
    Recovery::open_directory(directory, CLUSTER_ID, 0, config.clone()).unwrap().get_store()
}

impl SteppedStorage {
    pub fn new() -> Self {
        let directory = tempfile::tempdir_in("/dev/shm").or_else(|_| tempdir()).unwrap();
        let config = create_config(65536);
        let store = open_store(directory.path(), &config);
        Self { store, directory, config, now: 1_800_000_000 * SECOND }
    }

    /// Stores the blocks up to `last_height`, and seals the segments that they complete.
    pub fn create_sealed(chain: &Chain, last_height: Height) -> Self {
        let mut stepped = Self::new();
        stepped.store.require_segments(&chain.list_segments(last_height));
        for first_height in (1..=last_height).step_by(SEGMENT_HEIGHTS as usize) {
            stepped.store_blocks(
                chain,
                first_height..=last_height.min(first_height + SEGMENT_HEIGHTS - 1),
            );
        }
        stepped.run_for(SECOND);
        stepped
    }

    pub fn restart(self) -> Self {
        let Self { store, directory, config, now } = self;
        drop(store);
        Self { store: open_store(directory.path(), &config), directory, config, now }
    }

    pub fn store_blocks(&self, chain: &Chain, heights: RangeInclusive<Height>) {
        store_blocks(&self.store, chain, heights);
    }

    pub fn run_for(&mut self, duration: Micros) {
        for _ in 0..duration.div_ceil(STEP_INTERVAL) {
            self.now += STEP_INTERVAL;
            let is_idle =
                (0..1_000).any(|_| matches!(self.store.run_background_step(self.now), Ok(false)));
            assert!(is_idle, "the background work does not end");
        }
    }

    pub fn get_segment_path(&self, index: u64, file: SegmentFile) -> PathBuf {
        let (first_height, last_height) =
            (index * SEGMENT_HEIGHTS + 1, (index + 1) * SEGMENT_HEIGHTS);
        let segment = Segment { first_height, last_height, id: None };
        self.directory.path().join("segments").join(segment.get_path(file))
    }
}
