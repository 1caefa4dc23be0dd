//! Lets segments and fragments refer to the log's frames, so that a payload is written only once.
//!
//! Such a pair of files has a directory of hard links to the log files. Those outlive their names
//! in the log, and the file system frees each with its last link.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use wulan_types::{Height, Micros, SECOND};

use super::catalog::{Catalog, Source};
use super::files::FilePair;
use super::local::History;
use super::logged_block::LoggedBlock;
use super::segment::{Extent, LinkedRanges, get_link_path};
use crate::StorageConfig;
use crate::file_system::allow_missing;
use crate::frame::FrameKind;
use crate::layout::{Layout, LogFileId};

/// A segment below this fraction of a log file is copied, since it might retain a whole one.
const MIN_SEGMENT_DIVISOR: u64 = 64;
/// From this rate on, the writes of a copy cost more than the space that it saves. The overhead is
/// then mostly the frames of blocks that were copied for a late share, which is a sign of overload.
const HIGH_LOAD_BYTES_PER_S: u64 = 8_000_000;
const HIGH_LOAD_OVERHEAD_PERCENT: u64 = 100;
const MAX_INCOMPLETE_SEGMENTS: usize = 8;
/// About what the whole entry of a transfer takes beyond its packed one.
const UNPACKED_ENTRY_BYTES: u64 = 128;

#[derive(Clone)]
struct LinkedBlock {
    logged: Arc<LoggedBlock>,
    /// The pair that has the links to its log files, once the log has released the block.
    holder: Option<FilePair>,
}

/// The blocks of a new pair that stay in their log files.
#[derive(Default)]
pub(super) struct LinkPlan(BTreeMap<Height, LinkedBlock>);

impl LinkPlan {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn find_block(&self, height: Height) -> Option<&LoggedBlock> {
        self.0.get(&height).map(|linked| &*linked.logged)
    }

    /// Returns the bytes that a copy of the blocks would take, and those that their links retain.
    fn count_bytes(&self) -> (u64, u64) {
        let (mut copied_bytes, mut ranges) = (0, LinkedRanges::default());
        for LinkedBlock { logged, .. } in self.0.values() {
            copied_bytes += u64::from(logged.header.entry_count) * UNPACKED_ENTRY_BYTES;
            for frame in logged.list_frames() {
                copied_bytes += u64::from(frame.payload_length);
                ranges.add_frame(frame);
            }
        }
        (copied_bytes, ranges.count_bytes())
    }

    /// Returns the ledger time that the blocks span, and at least a second.
    fn measure_duration(&self) -> Micros {
        let [first, last] = [self.0.first_key_value(), self.0.last_key_value()]
            .map(|item| item.map_or(0, |(_, linked)| linked.logged.header.ledger_time));
        last.saturating_sub(first).max(SECOND)
    }

    /// Durably links the log files into the directory of `pair`.
    pub fn create_links(&self, layout: &Layout, pair: FilePair) -> io::Result<()> {
        let mut sources = BTreeMap::<LogFileId, PathBuf>::new();
        for LinkedBlock { logged, holder } in self.0.values() {
            for file in logged.list_frames().map(|frame| frame.location.file) {
                sources.entry(file).or_insert_with(|| match holder {
                    Some(holder) => get_link_path(&holder.get_link_directory(layout), file),
                    None => layout.get_log_file_path(file),
                });
            }
        }
        let (file_system, directory) = (&layout.file_system, pair.get_link_directory(layout));
        for (&file, source) in &sources {
            let target = get_link_path(&directory, file);
            layout.create_parents(&target)?;
            // An earlier attempt may have left the link, and one of the pair's files with it.
            if let Some(metadata) = allow_missing(file_system.get_metadata(&target))? {
                if metadata.identity == file_system.get_metadata(source)?.identity {
                    continue;
                }
                file_system.remove_file(&target)?;
            }
            file_system.link_file(source, &target)?;
        }
        if !sources.is_empty() {
            file_system.sync_directory(&directory)?;
            file_system.sync_parent(&directory)?;
        }
        Ok(())
    }
}

pub(super) struct Linker {
    /// A link also retains the votes between the payloads. If those are many, a copy is smaller for
    /// the whole retention, and the load is so low that writing it costs little.
    max_overhead_percent: u64,
    min_segment_bytes: u64,
    /// The linked blocks of pairs that this process has written and will write again: fragments, and
    /// `incomplete_segments`. Those of other pairs are copied.
    stored_blocks: BTreeMap<Height, LinkedBlock>,
    /// The latest that were sealed without a share, oldest first.
    incomplete_segments: VecDeque<FilePair>,
}

impl Linker {
    pub fn new(config: &StorageConfig) -> Self {
        Self {
            max_overhead_percent: config.max_link_overhead_percent,
            min_segment_bytes: config.log_file_bytes / MIN_SEGMENT_DIVISOR,
            stored_blocks: BTreeMap::new(),
            incomplete_segments: VecDeque::new(),
        }
    }

    /// Returns a block whose only copy is intact, complete and synced.
    fn find_linkable_block(&self, catalog: &Catalog, height: Height) -> Option<LinkedBlock> {
        let [source] = catalog.list_sources(height)[..] else { return None };
        let linked = match source {
            Source::Log => {
                LinkedBlock { logged: catalog.logged_blocks.get(&height)?.clone(), holder: None }
            }
            Source::Files(pair) => {
                self.stored_blocks.get(&height).filter(|own| own.holder == Some(pair))?.clone()
            }
            Source::Legacy => return None,
        };
        let logged = &linked.logged;
        // The extent of a pair's damage may not be known yet, and only a copy reads every byte.
        let is_damaged = catalog.defects.get(&source).is_some_and(|defects| match source {
            Source::Files(_) => defects.verification.is_some(),
            _ => defects.damaged.contains(&height),
        });
        let is_linkable = logged.block_kind == FrameKind::PackedBlock
            && logged.has_shares()
            && logged.block.location < catalog.synced_location
            && logged.list_frames().all(|frame| Extent::from_frame(frame).is_some());
        (is_linkable && !is_damaged).then_some(linked)
    }

    /// Selects the blocks that the new `pair` refers to.
    pub fn create_plan(&self, history: &History, pair: FilePair) -> LinkPlan {
        let find_block = |height| {
            let linked = self.find_linkable_block(&history.catalog.lock(), height)?;
            // The copy of an unreadable block reports its damage.
            linked.logged.load_key_hashes(&history.layout).ok()?;
            Some((height, linked))
        };
        let plan = LinkPlan(pair.get_heights().filter_map(find_block).collect());
        let (copied_bytes, retained_bytes) = plan.count_bytes();
        let min_bytes = if pair.is_fragment { 0 } else { self.min_segment_bytes };
        let overhead_percent = match copied_bytes * SECOND / plan.measure_duration() {
            HIGH_LOAD_BYTES_PER_S.. => self.max_overhead_percent.max(HIGH_LOAD_OVERHEAD_PERCENT),
            _ => self.max_overhead_percent,
        };
        let is_dense = 100 * retained_bytes <= (100 + overhead_percent) * copied_bytes;
        if is_dense && retained_bytes >= min_bytes { plan } else { LinkPlan::default() }
    }

    /// Remembers the blocks of the new `pair`, so that its successor can link them too.
    pub fn add_pair(&mut self, pair: FilePair, plan: LinkPlan) {
        let move_block = |(height, linked)| (height, LinkedBlock { holder: Some(pair), ..linked });
        self.stored_blocks.extend(plan.0.into_iter().map(move_block));
        self.incomplete_segments.extend((!pair.is_fragment).then_some(pair));
        if self.incomplete_segments.len() > MAX_INCOMPLETE_SEGMENTS {
            self.remove_pair(self.incomplete_segments[0]);
        }
    }

    /// Forgets the blocks of `pair`.
    pub fn remove_pair(&mut self, pair: FilePair) {
        let is_removed = |_: &_, linked: &mut LinkedBlock| linked.holder == Some(pair);
        self.stored_blocks.extract_if(pair.get_heights(), is_removed).for_each(drop);
        self.incomplete_segments.retain(|&segment| segment != pair);
    }
}
