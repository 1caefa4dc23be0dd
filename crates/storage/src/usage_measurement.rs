//! Corrects the count of settled bytes from the lengths of the files.
//!
//! The count misses what changed after the manifest was last saved, and files that were lost. A pass
//! takes one step for each shard, so neither a start nor a shutdown waits for the whole history.

use std::io;
use std::ops::{Range, RangeInclusive};
use std::time::{Duration, Instant};

use crate::files::{get_file_length, list_numbered_entries};
use crate::layout::{SHARD_SIZE, SegmentId, get_bucket, get_shard_path};
use crate::retention::{COUNTED_EXTENSIONS, PrunedParts};

const MIN_PASS_INTERVAL: Duration = Duration::from_secs(10);
/// Nothing is pruned during a pass, so it is followed by a pause of this many times its duration.
const PAUSE_FACTOR: u32 = 100;

struct Pass {
    started_at: Instant,
    initial_bytes: u64,
    measured_bytes: u64,
    segments: Range<SegmentId>,
    bucket_shards: RangeInclusive<u64>,
}

impl Pass {
    fn new(parts: &PrunedParts) -> Self {
        // Read first, so that it precedes any snapshot that the manifest lacks.
        let initial_bytes = parts.usage.get_settled_bytes();
        let manifest = parts.manifest.get_manifest();
        // Before the replay, the coverage ends at the manifest's height, and later buckets have files.
        let first_shard = get_bucket(manifest.oldest_height) / SHARD_SIZE;
        let last_shard = get_bucket(parts.catalog.get_coverage().latest_height) / SHARD_SIZE + 1;
        Self {
            started_at: Instant::now(),
            initial_bytes,
            measured_bytes: 0,
            segments: manifest.first_segment..manifest.get_replay_segment(),
            bucket_shards: first_shard..=last_shard,
        }
    }

    /// Returns `false` if no shard is left.
    fn measure_next_shard(&mut self, parts: &PrunedParts) -> io::Result<bool> {
        if !self.segments.is_empty() {
            let segments = self.segments.by_ref().take(SHARD_SIZE as usize);
            self.measured_bytes += parts.usage.sum_segment_bytes(segments)?;
            return Ok(true);
        }
        let Some(shard) = self.bucket_shards.next() else { return Ok(false) };
        let shard_path = get_shard_path(&parts.layout.get_history_directory(), shard);
        for (_, path) in list_numbered_entries(&shard_path)? {
            if COUNTED_EXTENSIONS.iter().any(|own| path.extension() == Some(own.as_ref())) {
                self.measured_bytes += get_file_length(&path)?;
            }
        }
        Ok(true)
    }

    /// The pass has seen an unknown part of the concurrent writes, so it removes only the error that
    /// they cannot explain.
    fn correct_count(&self, parts: &PrunedParts) {
        let counts = [self.initial_bytes, parts.usage.get_settled_bytes()];
        let (min_bytes, max_bytes) = (counts[0].min(counts[1]), counts[0].max(counts[1]));
        parts.usage.add_settled_bytes(self.measured_bytes.saturating_sub(max_bytes));
        parts.usage.subtract_settled_bytes(min_bytes.saturating_sub(self.measured_bytes));
    }
}

#[derive(Default)]
pub(crate) struct UsageMeasurement {
    pass: Option<Pass>,
    next_pass_at: Option<Instant>,
}

impl UsageMeasurement {
    /// Continues the pass that is due, and returns whether it has steps left. Nothing may be pruned
    /// until it has none.
    pub fn run_step(&mut self, parts: &PrunedParts) -> bool {
        if self.next_pass_at.is_some_and(|due_at| Instant::now() < due_at) {
            return false;
        }
        let pass = self.pass.get_or_insert_with(|| Pass::new(parts));
        match pass.measure_next_shard(parts) {
            Ok(true) => return true,
            Ok(false) => pass.correct_count(parts),
            // One unreadable file must not stop pruning.
            Err(error) => tracing::error!(%error, "cannot measure the size of the history"),
        }
        let pause = (pass.started_at.elapsed() * PAUSE_FACTOR).max(MIN_PASS_INTERVAL);
        (self.pass, self.next_pass_at) = (None, Some(Instant::now() + pause));
        false
    }
}
