//! Blocks that peers supply for missing heights.
//!
//! They go to their bucket's `.fill` file, so they neither delay the log nor take part in replay.
//! Until a snapshot's manifest says otherwise, a restart regards them as missing again.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use wulan_types::{Batch, Block, BlockCertificate, Record};

use crate::Storage;
use crate::catalog::{CertifiedHeight, Slot};
use crate::error::PathContext;
use crate::files::open_for_writing;
use crate::frame::{BlockLocations, FrameGroup, encode_record};
use crate::full_block::FullBlock;
use crate::layout::{FileId, Location, get_bucket};

/// Bounds the dirty pages that a log sync can queue behind.
const SYNC_INTERVAL_BYTES: u64 = 4 * 1024 * 1024;

impl Storage {
    pub(crate) fn write_filled_block(
        &self,
        block: Arc<Block>,
        certificate: BlockCertificate,
        batches: &[Arc<Batch>],
    ) -> io::Result<()> {
        let full_block = FullBlock::new(block, certificate, batches.to_vec())?;
        let (height, ledger_time) = (full_block.get_height(), full_block.block.header.ledger_time);
        let FullBlock { block, certificate, batches } = full_block;
        let _guard = self.fill_lock.lock();
        if !self.catalog.get_coverage().missing.contains(&height) {
            return Ok(());
        }
        let file_id = FileId::Fill(get_bucket(height));
        let path = self.layout.get_file_path(file_id);
        let file = open_for_writing(&path)?;
        let start_offset = file.metadata().with_path(&path)?.len();
        let mut group = FrameGroup::new(self.layout.get_marker(file_id), start_offset);
        let mut push_record = |record: Record, locations: Option<&BlockLocations>| {
            let (kind, payload) = encode_record(&record, locations);
            io::Result::Ok(Location { file: file_id, offset: group.push_frame(kind, payload)? })
        };
        let batches = batches
            .iter()
            .map(|batch| Ok((batch.id, push_record(Record::Batch(batch.clone()), None)?)));
        let batches = batches.collect::<io::Result<_>>()?;
        let locations =
            BlockLocations { block: push_record(Record::Block(block.clone()), None)?, batches };
        let certificate = push_record(Record::Certificate(certificate), Some(&locations))?;

        group.write_frames(&file).with_path(&path)?;
        if start_offset / SYNC_INTERVAL_BYTES != group.end_offset / SYNC_INTERVAL_BYTES {
            file.sync_data().with_path(&path)?;
        }
        self.settled_bytes.fetch_add(group.end_offset - start_offset, Relaxed);
        let slot = Slot { ledger_time, block: locations.block, certificate, first_segment: None };
        self.catalog.publish_heights([CertifiedHeight { height, stored: Some((slot, block)) }]);
        Ok(())
    }
}
