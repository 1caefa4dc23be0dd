//! Reads the whole history again and again, slowly, so that damage is found while peers can still
//! repair it. A failed read is what starts a repair, here as anywhere else.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use wulan_types::Height;

use crate::StorageConfig;
use crate::archive::Archive;
use crate::archive_access::UPDATE_TIMEOUT;
use crate::history::History;
use crate::manifest::ManifestFile;
use crate::payload_files::PayloadFiles;

/// The scrub sleeps after reading this much.
const STEP_BYTES: u64 = 512 * 1024;
/// What a block costs besides its size: the pages of its slot and its certificate.
const BLOCK_COST_BYTES: u64 = 16 * 1024;

pub(crate) struct Scrubber {
    history: Arc<History>,
    payloads: Arc<PayloadFiles>,
    archive: Option<Arc<Archive>>,
    manifest: Arc<ManifestFile>,
    bytes_per_s: u64,
    pass_interval: Duration,
    pass_count: Arc<AtomicU64>,
    /// The start time and the last height of the current pass.
    pass: Option<(Instant, Height)>,
    next_height: Height,
}

impl Scrubber {
    /// Continues the pass that the manifest records. `pass_count` counts the finished passes.
    pub fn new(
        config: &StorageConfig,
        history: Arc<History>,
        archive: Option<Arc<Archive>>,
        payloads: Arc<PayloadFiles>,
        manifest: Arc<ManifestFile>,
        pass_count: Arc<AtomicU64>,
    ) -> Self {
        Self {
            next_height: manifest.get_manifest().scrub_height,
            bytes_per_s: config.scrub_bytes_per_s,
            pass_interval: Duration::from_secs(config.scrub_interval_s),
            pass: None,
            history,
            archive,
            payloads,
            manifest,
            pass_count,
        }
    }

    /// Reads the next blocks, and returns the time until the next step.
    pub fn run_step(&mut self) -> std::io::Result<Duration> {
        // The archiver reports a failed volume, which must not stop the scrub of the data directory.
        let archive = (self.archive.as_deref())
            .filter(|archive| archive.access.is_available() && archive.list_files().is_ok());
        let coverage = self.history.get_coverage();
        // The history may grow faster than the scrub reads, so a pass ends at a fixed height.
        let (started_at, last_height) =
            *self.pass.get_or_insert((Instant::now(), coverage.latest_height));
        let (mut byte_count, mut pause) = (0, Duration::ZERO);
        while byte_count < STEP_BYTES {
            let archived_height =
                archive.and_then(|archive| archive.find_next_archived(self.next_height));
            let heights =
                coverage.find_next_stored(self.next_height).into_iter().chain(archived_height);
            let Some(height) = heights.min().filter(|&height| height <= last_height) else {
                self.pass_count.fetch_add(1, Relaxed);
                (self.pass, self.next_height) = (None, 0);
                pause = self.pass_interval.saturating_sub(started_at.elapsed());
                break;
            };
            let copies = [
                self.history.read_full_block(height),
                archive.and_then(|archive| archive.read_full_block(height)),
            ];
            let _call = archive.map(|archive| archive.access.watch_call(UPDATE_TIMEOUT));
            byte_count += BLOCK_COST_BYTES
                + self.payloads.check_height(height, copies[1].is_some())
                + copies.iter().flatten().map(|copy| copy.estimate_bytes()).sum::<u64>();
            self.next_height = height + 1;
        }
        self.manifest.stage_change(|manifest| manifest.scrub_height = self.next_height);
        let read_time = byte_count.max(BLOCK_COST_BYTES) as f64 / self.bytes_per_s as f64;
        Ok(pause.max(Duration::from_secs_f64(read_time)))
    }
}
