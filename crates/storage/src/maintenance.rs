//! The background work, in bounded steps. The caller supplies the threads and the time.

use parking_lot::Mutex;
use wulan_types::{Height, Micros, SECOND};

use crate::StorageConfig;
use crate::history::{ArchiveRefill, FileChecker, Scrubber};
use crate::manifest::Manifest;

pub(crate) const MEASUREMENT_INTERVAL: Micros = SECOND;

/// Tasks may run concurrently. A failed step is safe to repeat.
#[derive(Debug, Clone, Copy)]
pub(crate) enum MaintenanceTask {
    /// Measures the disk, and recycles log files.
    Space,
    /// Prunes and seals.
    Seal,
    Check,
    Scrub,
    /// It may wait for the archive.
    Refill,
}

impl MaintenanceTask {
    pub const ALL: [Self; 5] = [Self::Space, Self::Check, Self::Seal, Self::Scrub, Self::Refill];
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Gauges {
    pub log_bytes: u64,
    pub scrub_pass_count: u64,
    pub scrub_age_s: u64,
    pub failed_step_count: u64,
    pub(crate) scrub_verified_at: Option<Micros>,
    pub(crate) measured_at: Option<Micros>,
}

pub(crate) struct Maintenance {
    pub(crate) checker: Mutex<FileChecker>,
    pub(crate) scrubber: Mutex<Scrubber>,
    pub(crate) refill: Mutex<ArchiveRefill>,
    pub(crate) pruned_watermark: Mutex<Height>,
    pub(crate) gauges: Mutex<Gauges>,
    pub(crate) committee: Mutex<Option<std::sync::Arc<wulan_types::Committee>>>,
}

impl Maintenance {
    pub fn new(config: &StorageConfig, manifest: &Manifest) -> Self {
        Self {
            checker: Mutex::default(),
            scrubber: Scrubber::new(config.scrub_period_s, manifest.scrub).into(),
            refill: Mutex::default(),
            committee: Mutex::default(),
            pruned_watermark: Mutex::default(),
            gauges: Gauges { scrub_verified_at: manifest.scrub.verified_at, ..Gauges::default() }
                .into(),
        }
    }

    pub fn get_gauges(&self) -> Gauges {
        *self.gauges.lock()
    }
}
