//! The contents of an archive's location.

mod identity;
mod inventory;
mod objects;
mod segments;

use std::sync::Arc;

use anyhow::Result;

pub use self::identity::ArchiveIdentity;
pub(crate) use self::inventory::{Completeness, Inventory};
use self::objects::Objects;
use self::segments::SegmentCache;
pub(crate) use self::segments::{MAX_SEGMENT_BLOCKS, SEGMENT_FILES, create_segment};
use crate::ArchiveConfig;

/// An archive's location. Its calls block, so they must not run in an asynchronous task.
#[derive(Clone)]
pub struct ArchiveStore {
    objects: Arc<Objects>,
    segment_cache: Arc<SegmentCache>,
}

impl ArchiveStore {
    /// Checks the settings. It sends no request, and does not check the identity.
    pub fn open(config: &ArchiveConfig) -> Result<Self> {
        Ok(Self { objects: Arc::new(Objects::open(config)?), segment_cache: Arc::default() })
    }

    pub fn get_location(&self) -> &str {
        &self.objects.location
    }
}
