//! Finds deleted and truncated files within seconds, and verifies files again after a failed read.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;

use wulan_types::{Micros, SECOND};

use super::catalog::{HeightSet, Source};
use super::error::{ReadError, is_transient_error};
use super::files::FilePair;
use super::local::History;
use super::segment::{SegmentFile, SegmentReport, SegmentVerifier};
use super::stored_block::VerificationDepth;
use crate::file_system::{OpenMode, allow_missing};

/// With ten steps a second, a million segments take three minutes.
const PAIRS_PER_STEP: usize = 512;
const MIN_PASS_INTERVAL: Micros = SECOND;

impl History {
    /// Reads the footers of `pair` unless its lengths are unchanged. Returns whether it did.
    pub(super) fn check_files(&self, pair: FilePair) -> io::Result<bool> {
        let measure_lengths = || {
            let ranges = self.catalog.lock().linked_ranges.get(&pair).cloned().unwrap_or_default();
            pair.measure_lengths(&self.layout, &ranges).map(|lengths| (lengths, ranges))
        };
        let (mut lengths, _) = measure_lengths()?;
        let Some(known_lengths) = self.catalog.lock().files.get(&pair).copied() else {
            return Ok(false);
        };
        if known_lengths == Some(lengths) {
            return Ok(false);
        }
        let marker_path = pair.get_damage_marker_path(&self.layout);
        if known_lengths.is_some() || self.layout.file_system.has_entry(&marker_path)? {
            self.verify_files(pair);
        } else {
            let report = self.start_verification(pair).map(|verifier| verifier.report);
            self.record_report(pair, report, false);
        }
        // Only the footers tell which links must exist.
        if known_lengths.is_none() && self.catalog.lock().linked_ranges.contains_key(&pair) {
            let ([.., linked_bytes], ranges) = measure_lengths()?;
            lengths[2] = linked_bytes;
            let is_damaged = |(file, _)| self.catalog.lock().damaged_log_files.contains(&file);
            if linked_bytes < ranges.count_bytes() || ranges.list_ranges().any(is_damaged) {
                self.verify_files(pair);
            }
        }
        self.catalog.lock().set_lengths(pair, lengths);
        Ok(true)
    }

    pub(super) fn start_verification(&self, pair: FilePair) -> Result<SegmentVerifier, ReadError> {
        let segment = self.catalog.lock().get_expected_segment(pair);
        let source = pair.open_source(&self.layout);
        source.evict_pages();
        let verifier = SegmentVerifier::check_footers(source, self.cluster_id, segment)?;
        self.catalog.lock().set_linked_ranges(pair, verifier.get_linked_ranges());
        Ok(verifier)
    }

    /// Returns whether the files are intact.
    pub(super) fn verify_files(&self, pair: FilePair) -> bool {
        let report = self.start_verification(pair).and_then(|mut verifier| {
            while verifier.verify_next_height(VerificationDepth::Checksums, &mut |_| {})?.is_some()
            {
            }
            verifier.finish_report(VerificationDepth::Checksums)
        });
        let is_intact = report.as_ref().is_ok_and(|report| report.damaged_files.is_empty());
        self.record_report(pair, report, true);
        is_intact
    }

    /// Only a report that `is_complete` for the present state of the files clears known damage.
    pub(super) fn record_report(
        &self,
        pair: FilePair,
        report: Result<SegmentReport, ReadError>,
        is_complete: bool,
    ) {
        let create_failure = |cause: String| SegmentReport {
            damaged_files: [(SegmentFile::Share, cause)].into(),
            damaged: [pair.get_heights()].into(),
            ..SegmentReport::default()
        };
        let report = match report {
            // A file that cannot be opened protects nothing, until a later attempt succeeds.
            Err(error) => create_failure(error.to_string()),
            Ok(SegmentReport { member: Some(member), .. }) if member != self.member => {
                create_failure(format!("the share is of member {member}, expected {}", self.member))
            }
            Ok(report) => report,
        };
        let (source, cause) = (Source::Files(pair), report.damaged_files.values().next());
        if let Some(cause) = cause {
            self.record_damage(source, None, cause);
        }
        let is_damaged = self.catalog.lock().update_defects(source, |defects| {
            if is_complete {
                defects.damaged.clear();
                defects.verification.take_if(|_| cause.is_none());
            }
            defects.damaged.extend(report.damaged.iter().cloned());
            defects.missing_shares.clone_from(&report.missing_shares);
            defects.verification.is_some()
        });
        if let Some(Err(error)) =
            is_damaged.map(|is_damaged| self.store_damage_marker(pair, is_damaged))
        {
            tracing::warn!(%error, "cannot update the marker of a damaged segment");
        }
    }

    /// The marker makes the next start verify the files, so that it does not forget their damage.
    fn store_damage_marker(&self, pair: FilePair, is_damaged: bool) -> io::Result<()> {
        let (file_system, path) =
            (&self.layout.file_system, pair.get_damage_marker_path(&self.layout));
        if !self.is_writable || file_system.has_entry(&path)? == is_damaged {
            return Ok(());
        }
        if !is_damaged {
            return file_system.remove_file(&path);
        }
        // Without its directory, the files are gone too.
        let created = file_system.open_file(&path, OpenMode::Create);
        allow_missing(created.and_then(|_| file_system.sync_parent(&path))).map(drop)
    }

    /// Marks the logged blocks with a frame beyond the end of its file.
    fn check_log_files(&self) -> io::Result<()> {
        let blocks = Vec::from_iter(self.catalog.lock().logged_blocks.values().cloned());
        let mut lengths = BTreeMap::new();
        for logged in blocks {
            for location in logged.list_locations() {
                let length = match lengths.get(&location.file) {
                    Some(&length) => length,
                    None => {
                        let path = self.layout.get_log_file_path(location.file);
                        let length = self.layout.file_system.get_file_length(&path)?;
                        *lengths.entry(location.file).or_insert(length)
                    }
                };
                if length <= location.offset {
                    let (height, file) = (logged.header.height, location.file);
                    let cause = format_args!("log file {file} has only {length} bytes");
                    self.record_damage(Source::Log, Some(height..=height), &cause);
                }
            }
        }
        Ok(())
    }

    /// Reads the `damaged` heights of the log or of the old files again.
    fn retry_heights(&self, source: Source, damaged: HeightSet) {
        for height in damaged.into_iter().flatten() {
            let logged = self.catalog.lock().logged_blocks.get(&height).cloned();
            let is_intact = match self.legacy.get().filter(|_| source == Source::Legacy) {
                Some(legacy) => legacy.files.read_stored_block(height).is_ok(),
                None => logged.is_none_or(|logged| logged.verify_frames(&self.layout).is_ok()),
            };
            if is_intact {
                self.catalog
                    .lock()
                    .update_defects(source, |own| own.damaged.remove(height..=height));
            }
        }
        self.catalog.lock().update_defects(source, |defects| {
            defects.verification = defects.verification.filter(|_| !defects.damaged.is_empty());
        });
    }

    /// Verifies one source whose damage is new or due for another read. Returns whether there was one.
    fn verify_damaged_source(&self, now: Micros) -> bool {
        let due = self.catalog.lock().defects.iter_mut().find_map(|(&source, defects)| {
            let backoff = defects.verification.as_mut().filter(|backoff| backoff.is_due(now))?;
            backoff.record_attempt(now);
            Some((source, defects.damaged.clone()))
        });
        match due {
            Some((Source::Files(pair), _)) => _ = self.verify_files(pair),
            Some((source, damaged)) => self.retry_heights(source, damaged),
            None => return false,
        }
        true
    }

    /// Verifies the first logged block at or above `height`. Returns its height and its size.
    pub(super) fn verify_logged_block(&self, height: u64) -> io::Result<Option<(u64, u64)>> {
        let found =
            self.catalog.lock().logged_blocks.range(height..).next().map(|own| own.1.clone());
        let Some(logged) = found else { return Ok(None) };
        let height = logged.header.height;
        match logged.verify_frames(&self.layout) {
            Err(error) if !is_transient_error(&error) => {
                self.record_damage(Source::Log, Some(height..=height), &error);
                Ok(Some((height, 0)))
            }
            result => result.map(|byte_count| Some((height, byte_count))),
        }
    }
}

/// Compares the lengths of all files with the known ones, in passes.
#[derive(Default)]
pub(crate) struct FileChecker {
    last_pair: Option<FilePair>,
    pass_started_at: Option<Micros>,
}

impl FileChecker {
    /// Returns whether more work is due.
    pub fn run_step(&mut self, history: &History, now: Micros) -> io::Result<bool> {
        let has_verified = history.verify_damaged_source(now);
        if self.last_pair.is_none() {
            if self.pass_started_at.is_some_and(|time| now.abs_diff(time) < MIN_PASS_INTERVAL) {
                return Ok(has_verified);
            }
            self.pass_started_at = Some(now);
            history.check_log_files()?;
        }
        let start = self.last_pair.map_or(Bound::Unbounded, Bound::Excluded);
        let pairs: Vec<_> = (history.catalog.lock().files.range((start, Bound::Unbounded)))
            .take(PAIRS_PER_STEP)
            .map(|(&pair, _)| pair)
            .collect();
        self.last_pair = pairs.get(PAIRS_PER_STEP - 1).copied();
        let mut has_changes = false;
        for pair in pairs {
            has_changes |= history.check_files(pair).unwrap_or_else(|error| {
                history.record_damage(Source::Files(pair), Some(pair.get_heights()), &error);
                false
            });
        }
        // The first pass and one that finds losses do not pause.
        Ok(has_verified || (has_changes && self.last_pair.is_some()))
    }
}
