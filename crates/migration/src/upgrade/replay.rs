//! Rebuilds the certified state from a legacy snapshot and log.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use wulan_storage::Store;
use wulan_types::Tip;

use super::UpgradeSetup;
use super::chain::Chain;
use super::directory::LegacyFiles;
use super::message::LogReport;
use super::outline::Outline;
use super::pool::Pool;
use super::votes::LoggedVotes;
use crate::disk::files::PathContext;
use crate::disk::frame::FrameKind;
use crate::disk::layout::SegmentId;
use crate::disk::manifest::StoredSnapshot;
use crate::disk::packed_block::PackedBlock;
use crate::disk::records::{Record, UpgradeStep, decode_record};
use crate::disk::segment_scan::SegmentScan;
use crate::rules::executor::Executor;

struct Replay<'a> {
    setup: &'a UpgradeSetup,
    files: &'a LegacyFiles,
    chain: Chain,
    /// Those of the snapshot.
    lane_positions: &'a [u64],
    log_end: Tip,
    votes: LoggedVotes,
    is_rejoining: Option<bool>,
    /// The latest segment in which a rejoin was under way.
    rejoin_segment: Option<SegmentId>,
    /// Whether the logged blocks of versions 1 and 2 now come from peers.
    has_copied_blocks: bool,
    /// Where the records begin that the snapshot does not cover.
    start: (SegmentId, u64),
    lost_byte_counts: BTreeMap<SegmentId, u128>,
}

fn create_initial_executor(
    setup: &UpgradeSetup,
    files: &LegacyFiles,
    is_before_version_3: bool,
) -> Executor {
    Executor::from_genesis(
        setup.genesis.clone(),
        &setup.key_history,
        files.layout.clone(),
        is_before_version_3,
    )
}

/// Loads the latest snapshot that is intact.
fn load_snapshot<'a>(
    setup: &UpgradeSetup,
    files: &'a LegacyFiles,
) -> io::Result<Option<(Executor, &'a StoredSnapshot)>> {
    let snapshots = files.manifest.snapshots.iter().rev();
    for snapshot in
        snapshots.filter(|snapshot| snapshot.replay_segment >= files.manifest.first_segment)
    {
        let height = snapshot.certificate.manifest.height;
        (setup.report_progress)(&format!("loading the snapshot at height {height}"));
        match Executor::load_snapshot(
            setup.genesis.clone(),
            &setup.key_history,
            files.layout.clone(),
            &snapshot.certificate,
        ) {
            Ok(executor) => return Ok(Some((executor, snapshot))),
            Err(error) if error.kind() == io::ErrorKind::Unsupported => return Err(error),
            Err(error) => tracing::error!(height, %error, "a snapshot is damaged"),
        }
    }
    Ok(None)
}

/// Returns the chain at the log's last certified block, and what the log holds beyond it.
pub(super) fn replay_log(
    setup: &UpgradeSetup,
    files: &LegacyFiles,
    store: Arc<dyn Store>,
) -> io::Result<(Chain, LogReport)> {
    let manifest = &files.manifest;
    let (executor, snapshot) = load_snapshot(setup, files)?.unzip();
    let executor =
        executor.unwrap_or_else(|| create_initial_executor(setup, files, files.format_version < 3));
    let is_latest = snapshot.map(|own| &own.certificate)
        == manifest.snapshots.last().map(|own| &own.certificate);
    let first_segment = snapshot.map_or(manifest.first_segment, |snapshot| snapshot.replay_segment);
    let certificate = snapshot.map(|snapshot| snapshot.certificate.block.clone());
    let mut replay = Replay {
        setup,
        files,
        log_end: executor.end.get_tip(),
        chain: Chain {
            executor,
            certificate,
            pool: Pool::default(),
            keys: setup.key_history.clone(),
            store,
        },
        lane_positions: snapshot
            .map_or(&[], |snapshot| &snapshot.certificate.manifest.lane_positions),
        votes: LoggedVotes::default(),
        is_rejoining: None,
        rejoin_segment: None,
        has_copied_blocks: false,
        start: (first_segment, if is_latest { manifest.replay_offset } else { 0 }),
        lost_byte_counts: BTreeMap::new(),
    };
    let has_state = snapshot.is_some() || is_latest;
    if has_state {
        replay.replay_segments()?;
    }
    let is_intact = has_state && replay.is_log_intact();
    let Replay { chain, log_end, mut votes, .. } = replay;
    votes.remove_records_up_to(chain.executor.end.header.as_ref());
    let log_end = log_end.max(chain.executor.end.get_tip());
    let report = LogReport { is_intact, certified_height: chain.get_height(), log_end, votes };
    Ok((chain, report))
}

impl Replay<'_> {
    fn replay_segments(&mut self) -> io::Result<()> {
        let layout = &self.files.layout;
        let end_segment =
            layout.find_last_segment(self.start.0)?.map_or(self.start.0, |last| last + 1);
        // The trailing segments without a seal, with their lengths.
        let mut open_segments = Vec::new();
        for segment in self.start.0..end_segment {
            (self.setup.report_progress)(&format!(
                "replaying log file {segment}, up to {}",
                end_segment - 1
            ));
            let Some(scan) = SegmentScan::read_segment(layout, segment)? else {
                self.record_damage(segment, 0..u64::MAX);
                continue;
            };
            let path = layout.get_segment_path(segment);
            // After a process crash the records may be in the page cache only.
            std::fs::File::open(&path).and_then(|file| file.sync_data()).with_path(&path)?;
            self.replay_segment(segment, &scan).with_path(&path)?;
            // A segment is written only after its predecessor's seal is synced.
            for (truncated, length) in open_segments.extract_if(.., |_| scan.end_offset > 0) {
                self.record_damage(truncated, length..u64::MAX);
            }
            open_segments.extend((!scan.is_sealed()).then_some((segment, scan.end_offset)));
        }
        // A seal is written only once its successor exists.
        if open_segments.is_empty() && (end_segment > self.start.0 || self.chain.get_height() > 0) {
            self.record_damage(end_segment, 0..u64::MAX);
        }
        Ok(())
    }

    fn replay_segment(&mut self, segment: SegmentId, scan: &SegmentScan) -> io::Result<()> {
        scan.damaged_ranges.iter().for_each(|offsets| self.record_damage(segment, offsets.clone()));
        for frame in &scan.frames {
            let mut record = decode_record(frame.kind, scan.get_payload(frame))?;
            if frame.kind == FrameKind::PackedBlock
                && let packed = PackedBlock::decode(scan.get_payload(frame))?
                && packed.get_height() > self.chain.get_height()
            {
                match packed.unpack_entries(&self.files.layout) {
                    Ok(block) => record = Some(Record::Block(block)),
                    Err(_) => self
                        .record_damage(segment, frame.range.start as u64..frame.range.end as u64),
                }
            }
            record.map_or(Ok(()), |record| self.replay_record(segment, record))?;
        }
        Ok(())
    }

    fn replay_record(&mut self, segment: SegmentId, record: Record) -> io::Result<()> {
        let chain = &mut self.chain;
        match record {
            Record::Batch(batch) => {
                if Some(&batch.id.position) > self.lane_positions.get(usize::from(batch.id.lane)) {
                    chain.pool.add_batch(batch);
                }
            }
            Record::Block(block) if block.header.height > chain.get_height() => {
                // A later release has opened the directory, or has fetched these blocks.
                if chain.get_height() == 0 && block.decision.is_legacy() {
                    chain.executor = create_initial_executor(self.setup, self.files, true);
                }
                let batches: Option<Vec<_>> =
                    block.batches.iter().map(|id| chain.pool.get_batch(id)).collect();
                let tip = batches.map(|batches| chain.add_outline(Outline::new(&block, &batches)));
                let is_committed = !(self.has_copied_blocks && block.decision.is_legacy());
                self.log_end =
                    tip.filter(|_| is_committed).unwrap_or(self.log_end).max(self.log_end);
            }
            Record::Certificate(certificate) if certificate.header.height > chain.get_height() => {
                chain.pool.certificates.insert(certificate.header.height, certificate);
                while chain.commit_next_block()?.is_some() {}
                self.votes.remove_records_up_to(chain.executor.end.header.as_ref());
                self.log_end = self.log_end.max(chain.executor.end.get_tip());
            }
            Record::Block(_) | Record::Certificate(_) => {}
            Record::Consensus { epoch, payload } => self.votes.add_record(epoch, payload),
            Record::RejoinState { is_rejoining } => {
                // Each segment repeats the latest state, which is no further rejoin.
                self.votes.has_lost_votes |=
                    self.is_rejoining.replace(is_rejoining) != Some(false) || is_rejoining;
                self.rejoin_segment = is_rejoining.then_some(segment).or(self.rejoin_segment);
            }
            Record::Version1Tip(tip) | Record::Upgrade(UpgradeStep::Accept, tip) => {
                chain.pool.outlines.retain(|other, _| other.position <= tip.position);
                self.log_end = tip.max(chain.executor.end.get_tip());
            }
            Record::Upgrade(..) => self.has_copied_blocks = true,
        }
        Ok(())
    }

    fn record_damage(&mut self, segment: SegmentId, offsets: Range<u64>) {
        if (segment, offsets.end) > self.start {
            tracing::error!(segment, ?offsets, "the legacy log has lost synced records");
            *self.lost_byte_counts.entry(segment).or_default() +=
                u128::from(offsets.end - offsets.start);
        }
    }

    /// Damage does not count if the earlier release has already rejoined for it.
    fn is_log_intact(&self) -> bool {
        let known = &self.files.manifest.log_damage;
        let is_damage_known = |(segment, count)| {
            self.rejoin_segment >= Some(known.next_segment)
                && known.lost_byte_counts.get(segment) >= Some(count)
        };
        self.is_rejoining != Some(true)
            && self.chain.pool.certificates.is_empty()
            && self.lost_byte_counts.iter().all(is_damage_known)
    }
}
