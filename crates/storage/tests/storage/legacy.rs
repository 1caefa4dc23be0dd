//! The conversion of history in earlier formats.

use std::fs;
use std::sync::Arc;

use parking_lot::Mutex;
use rangemap::RangeInclusiveSet;
use wulan_storage::history::{
    HistoryReader, HistoryStore, LegacyHistory, ReadError, SegmentFile, StoredBlock,
};
use wulan_types::{Height, SECOND};

use crate::chain::Chain;
use crate::harness::{find_files, list_unreadable_heights};
use crate::queries::assert_queries;
use crate::stepped::SteppedStorage;

struct OldFiles {
    chain: Chain,
    heights: RangeInclusiveSet<Height>,
    damaged_height: Option<Height>,
    released: Mutex<RangeInclusiveSet<Height>>,
}

impl OldFiles {
    fn attach_files(
        stepped: &SteppedStorage,
        heights: RangeInclusiveSet<Height>,
        damaged_height: Option<Height>,
    ) -> Arc<Self> {
        let files = Arc::new(Self {
            chain: Chain::new(10),
            heights,
            damaged_height,
            released: Mutex::default(),
        });
        stepped.store.attach_legacy_history(files.clone());
        stepped.store.require_segments(&files.chain.list_segments(150));
        files
    }

    fn create_block(&self, height: Height) -> StoredBlock {
        StoredBlock {
            requests: vec![self.chain.create_request(height)],
            ..self.chain.create_block(height).into()
        }
    }
}

impl LegacyHistory for OldFiles {
    fn list_heights(&self) -> RangeInclusiveSet<Height> {
        self.heights.clone()
    }

    fn read_stored_block(&self, height: Height) -> Result<StoredBlock, ReadError> {
        assert!(self.heights.contains(&height) && !self.released.lock().contains(&height));
        if self.damaged_height == Some(height) {
            return Err(ReadError::Damaged { height, cause: "invalid checksum".into() });
        }
        Ok(self.create_block(height))
    }

    fn release_heights(&self, converted: &RangeInclusiveSet<Height>) -> std::io::Result<()> {
        self.released.lock().clone_from(converted);
        Ok(())
    }
}

#[test]
fn old_blocks_are_served_and_converted_around_gaps_and_damage() {
    let mut stepped = SteppedStorage::new();
    let files = OldFiles::attach_files(&stepped, [1..=110, 120..=150].into(), Some(70));
    assert_eq!(stepped.store.read_stored_block(130), Ok(files.create_block(130)));
    stepped.run_for(5 * SECOND);
    assert_eq!(*files.released.lock(), [1..=69, 71..=110, 120..=150].into());
    assert_eq!(list_unreadable_heights(&stepped.store), [70..=70, 111..=119]);
    stepped.store_blocks(&files.chain, 60..=125);
    stepped.run_for(5 * SECOND);
    assert_eq!(*files.released.lock(), files.heights);
    assert_eq!(find_files(stepped.directory.path(), "share").len(), 3);
    for height in [1, 69, 110, 120, 150] {
        assert_eq!(stepped.store.read_stored_block(height), Ok(files.create_block(height)));
    }
}

#[test]
fn a_crash_between_the_two_files_of_a_segment_releases_no_old_block() {
    let mut stepped = SteppedStorage::new();
    let files = OldFiles::attach_files(&stepped, [1..=150].into(), None);
    assert_queries(&*stepped.store, &files.chain, 150);
    stepped.run_for(1);
    fs::remove_file(stepped.get_segment_path(2, SegmentFile::Blocks)).unwrap();
    // Without free space nothing is converted, so the released heights are those of the first run.
    stepped.config.reserve_bytes = Some(u64::MAX);
    for expected_height in [100, 150] {
        stepped = stepped.restart();
        let files = OldFiles::attach_files(&stepped, [1..=150].into(), None);
        stepped.run_for(SECOND);
        assert_eq!(*files.released.lock(), [1..=expected_height].into());
        assert_eq!(stepped.store.read_stored_block(130), Ok(files.create_block(130)));
        stepped.config.reserve_bytes = Some(0);
    }
}
