//! Prunes the oldest history: first in the manifest, then on the disk.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use wulan_types::Height;

use crate::allocator::Allocator;
use crate::archive::Archive;
use crate::catalog::{Catalog, Coverage, Slot};
use crate::error::PathContext;
use crate::files::{allow_missing, get_file_length, list_numbered_entries};
use crate::history::History;
use crate::layout::{
    BucketId, Layout, SHARD_SIZE, SegmentId, get_bucket, get_bucket_heights, get_shard_path,
};
use crate::manifest::{Manifest, ManifestFile};
use crate::payload_files::{self, PayloadFiles};
use crate::snapshots::Snapshots;
use crate::usage::DiskUsage;
use crate::usage_measurement::UsageMeasurement;

/// The files of a bucket that count towards the retention.
pub(crate) const COUNTED_EXTENSIONS: [&str; 3] = [payload_files::EXTENSION, "keys", "fill"];

/// Records the loss of a bucket's payloads, and returns whether there was one.
type PayloadCheck<'a> = &'a dyn Fn(BucketId) -> io::Result<bool>;

/// Which blocks need which segments. It grows ahead of pruning, so that each slot is read once.
#[derive(Default)]
struct SegmentDependents {
    scanned_height: Height,
    /// By segment, the latest height whose first record lies in it.
    latest_heights: BTreeMap<SegmentId, Height>,
}

/// The start of the history after one step.
#[derive(Clone, Copy)]
struct PruningPlan {
    first_segment: SegmentId,
    oldest_height: Height,
}

impl PruningPlan {
    fn from_manifest(manifest: &Manifest) -> Self {
        Self { first_segment: manifest.first_segment, oldest_height: manifest.oldest_height }
    }
}

/// The steps that wait for peers.
struct DeferredSteps {
    last: PruningPlan,
    segment_bytes: u64,
    /// A lower bound of what they will free, with the buckets' files.
    released_bytes: u64,
}

/// What pruning reads and changes.
pub(crate) struct PrunedParts {
    pub layout: Layout,
    pub manifest: Arc<ManifestFile>,
    pub catalog: Arc<Catalog>,
    pub history: Arc<History>,
    pub archive: Option<Arc<Archive>>,
    pub snapshots: Arc<Snapshots>,
    pub allocator: Arc<Allocator>,
    pub payloads: Arc<PayloadFiles>,
    pub usage: Arc<DiskUsage>,
}

pub(crate) struct Pruner {
    parts: PrunedParts,
    segment_bytes: u64,
    dependents: Mutex<SegmentDependents>,
    deferred_steps: Mutex<Option<DeferredSteps>>,
    measurement: Mutex<UsageMeasurement>,
    released_height: AtomicU64,
    is_blocked: AtomicBool,
}

impl Pruner {
    pub fn new(parts: PrunedParts, segment_bytes: u64) -> Self {
        Self {
            parts,
            segment_bytes,
            dependents: Mutex::default(),
            deferred_steps: Mutex::default(),
            measurement: Mutex::default(),
            released_height: AtomicU64::new(0),
            is_blocked: AtomicBool::new(false),
        }
    }

    /// Returns whether the last step failed.
    pub fn is_blocked(&self) -> bool {
        self.is_blocked.load(Relaxed)
    }

    /// Returns the height below which only the peers' needs have kept blocks.
    pub fn get_released_height(&self) -> Height {
        self.released_height.load(Relaxed)
    }

    /// Prunes until the log has space for a segment and its successor, and at least `min_bytes`. A start writes
    /// before its threads run, so on a full disk it would fail before a new `retention_bytes` took effect.
    pub fn free_disk_space(&self, min_bytes: u64, check_payloads: PayloadCheck) -> io::Result<()> {
        while self.parts.usage.measure_free_space()? < min_bytes.max(2 * self.segment_bytes)
            && (self.measure_next_shard() || self.try_prune_oldest(check_payloads)?)
        {
            self.parts.allocator.delete_recycled_segments()?;
        }
        Ok(())
    }

    /// Measures one shard if that is due, or else prunes one segment or one filled bucket if the
    /// retention is exceeded. Returns whether it did either.
    pub fn prune_oldest(&self, check_payloads: PayloadCheck) -> io::Result<bool> {
        if self.measure_next_shard() {
            return Ok(true);
        }
        let result = self.try_prune_oldest(check_payloads);
        self.is_blocked.store(result.is_err(), Relaxed);
        result
    }

    fn measure_next_shard(&self) -> bool {
        self.measurement.lock().run_step(&self.parts)
    }

    /// Returns whether the retention requires a step that waits for the peers or for the archive.
    pub fn has_pending_step(&self) -> bool {
        let PrunedParts { archive, catalog, usage, .. } = &self.parts;
        if archive.is_some() {
            return self.plan_next_step().is_some();
        }
        usage.count_excess_bytes() > 0
            && self.get_released_height() > catalog.get_coverage().oldest_height
    }

    /// Returns the step that the retention requires, with the state that it starts from.
    fn plan_next_step(&self) -> Option<(PruningPlan, Manifest, Coverage)> {
        let PrunedParts { catalog, snapshots, usage, .. } = &self.parts;
        if usage.count_excess_bytes() == 0 {
            return None;
        }
        // While recovery depends on the previous snapshot, its segments must stay.
        let (manifest, coverage) = (snapshots.get_recoverable_manifest(), catalog.get_coverage());
        let plan =
            self.plan_pruning(&manifest, &coverage, PruningPlan::from_manifest(&manifest))?;
        Some((plan, manifest, coverage))
    }

    fn try_prune_oldest(&self, check_payloads: PayloadCheck) -> io::Result<bool> {
        let PrunedParts { manifest, archive, usage, .. } = &self.parts;
        let Some((plan, previous, coverage)) = self.plan_next_step() else { return Ok(false) };
        let start = PruningPlan::from_manifest(&previous);
        let is_needed_by_peers = previous.pruning_limit.is_some_and(|limit| {
            plan.oldest_height > previous.oldest_height.max(limit.saturating_add(1))
        });
        let is_held = (previous.held_heights.values())
            .any(|&height| plan.oldest_height > previous.oldest_height.max(height))
            && usage.count_excess_bytes() < usage.measure_free_space()?;
        if (is_needed_by_peers || is_held) && archive.is_none() {
            return self.release_blocks(&previous, &coverage, start).map(|()| false);
        }
        *self.deferred_steps.lock() = None;
        if let Some(archive) = archive {
            archive.prepare_pruning(previous.oldest_height..plan.oldest_height)?;
            // The archive must hold these payloads, and pruning deletes the record of their length.
            for bucket in get_bucket(previous.oldest_height)..get_bucket(plan.oldest_height) {
                check_payloads(bucket)?;
            }
        }
        let pruned_bytes = usage.sum_segment_bytes(previous.first_segment..plan.first_segment)?;
        manifest.save_change(
            |manifest| {
                manifest.first_segment = plan.first_segment;
                manifest.oldest_height = plan.oldest_height;
                if archive.is_some() {
                    manifest.unannounced_height = plan.oldest_height;
                }
                manifest.settled_bytes = usage.get_settled_bytes().saturating_sub(pruned_bytes);
                Ok(())
            },
            |_| {
                usage.subtract_settled_bytes(pruned_bytes);
                Ok(())
            },
        )?;
        self.parts.catalog.prune_below(plan.oldest_height);
        self.delete_pruned_segments(plan.first_segment)?;
        self.delete_buckets(get_bucket(previous.oldest_height), get_bucket(plan.oldest_height))?;
        Ok(true)
    }

    /// Raises the released height to where pruning from `start` would meet the retention.
    fn release_blocks(
        &self,
        manifest: &Manifest,
        coverage: &Coverage,
        start: PruningPlan,
    ) -> io::Result<()> {
        let PrunedParts { layout, usage, .. } = &self.parts;
        let mut deferred_steps = self.deferred_steps.lock();
        let DeferredSteps { last, segment_bytes, released_bytes } = deferred_steps
            .get_or_insert(DeferredSteps { last: start, segment_bytes: 0, released_bytes: 0 });
        let excess_bytes = usage.count_excess_bytes();
        // Released buckets grow while their gaps are filled, so each further step measures them again.
        let (mut next_bucket, mut bucket_bytes) = (get_bucket(start.oldest_height), 0);
        while *released_bytes < excess_bytes
            && let Some(plan) = self.plan_pruning(manifest, coverage, *last)
        {
            for bucket in next_bucket..get_bucket(last.oldest_height) {
                for extension in COUNTED_EXTENSIONS {
                    bucket_bytes += get_file_length(&layout.get_bucket_path(bucket, extension))?;
                }
            }
            next_bucket = get_bucket(last.oldest_height);
            *released_bytes = *segment_bytes + bucket_bytes;
            if *released_bytes >= excess_bytes {
                break;
            }
            *segment_bytes += usage.sum_segment_bytes(last.first_segment..plan.first_segment)?;
            *last = plan;
            self.released_height.fetch_max(plan.oldest_height, Relaxed);
        }
        Ok(())
    }

    /// Returns the step that follows `start`.
    fn plan_pruning(
        &self,
        manifest: &Manifest,
        coverage: &Coverage,
        start: PruningPlan,
    ) -> Option<PruningPlan> {
        let snapshot_height = manifest.snapshots.last()?.certificate.manifest.height;
        let list_slots = |first_height| {
            let heights =
                std::iter::successors(coverage.find_next_stored(first_height), |height| {
                    coverage.find_next_stored(height + 1)
                });
            heights
                .take_while(|&height| height <= snapshot_height)
                .filter_map(|height| Some((height, self.parts.history.read_slot(height)?)))
        };
        let segment = start.first_segment;
        if let Some((height, Slot { first_segment: None, .. })) =
            list_slots(start.oldest_height).next()
        {
            let oldest_height =
                snapshot_height.min(*get_bucket_heights(get_bucket(height)).end()) + 1;
            return Some(PruningPlan { first_segment: segment, oldest_height });
        }
        if segment >= manifest.get_replay_segment() {
            return None;
        }
        let dependents = &mut *self.dependents.lock();
        let may_depend = |(height, slot): &(Height, Slot)| {
            *height <= manifest.unmeasured_height
                || slot.block.get_segment() <= Some(segment + manifest.max_batch_distance)
        };
        let slots = list_slots(dependents.scanned_height + 1);
        for (height, slot) in slots.take_while(may_depend) {
            dependents.scanned_height = height;
            dependents.latest_heights.extend(slot.first_segment.map(|first| (first, height)));
        }
        dependents.latest_heights.retain(|&first, _| first >= manifest.first_segment);
        let dependent_height = dependents.latest_heights.get(&segment).copied().unwrap_or(0);
        let oldest_height = start.oldest_height.max(dependent_height + 1);
        Some(PruningPlan { first_segment: segment + 1, oldest_height })
    }

    /// Removes the segment before `first_segment`. Recovery repeats this, in case a crash came first.
    pub fn delete_pruned_segments(&self, first_segment: SegmentId) -> io::Result<()> {
        let Some(segment) = first_segment.checked_sub(1) else { return Ok(()) };
        allow_missing(self.parts.allocator.recycle_segment(segment))?;
        if first_segment.is_multiple_of(SHARD_SIZE) {
            let shard_path =
                get_shard_path(&self.parts.layout.get_log_directory(), segment / SHARD_SIZE);
            allow_missing(fs::remove_dir_all(&shard_path)).with_path(&shard_path)?;
        }
        Ok(())
    }

    /// Deletes the files of the buckets before `end_bucket`, from the shard of `start_bucket` on.
    fn delete_buckets(&self, start_bucket: BucketId, end_bucket: BucketId) -> io::Result<()> {
        if start_bucket == end_bucket {
            return Ok(());
        }
        for shard in start_bucket / SHARD_SIZE..=end_bucket / SHARD_SIZE {
            let shard_path = get_shard_path(&self.parts.layout.get_history_directory(), shard);
            for (bucket, path) in list_numbered_entries(&shard_path)?
                .iter()
                .filter(|(bucket, _)| *bucket < end_bucket)
            {
                if path.extension() == Some(payload_files::EXTENSION.as_ref()) {
                    self.parts
                        .usage
                        .subtract_settled_bytes(self.parts.payloads.prune_bucket(*bucket)?);
                } else if path
                    .extension()
                    .is_some_and(|extension| extension == "keys" || extension == "fill")
                {
                    self.parts.usage.subtract_settled_bytes(get_file_length(path)?);
                }
                allow_missing(fs::remove_file(path)).with_path(path)?;
            }
            if shard < end_bucket / SHARD_SIZE {
                allow_missing(fs::remove_dir_all(&shard_path)).with_path(&shard_path)?;
            }
        }
        Ok(())
    }
}
