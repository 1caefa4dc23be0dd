//! The contents of an archive's location.

mod bucket;
mod catalog;
mod forks;
mod identity;
mod inventory;
mod objects;
mod segments;

use std::io;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use wulan_storage::file_system::allow_missing;

use self::catalog::KnownSegments;
pub(crate) use self::catalog::Levels;
pub use self::identity::ArchiveIdentity;
pub(crate) use self::inventory::{Completeness, Inventory};
pub(crate) use self::objects::Objects;
use self::objects::StoredObjects;
pub(crate) use self::segments::{MAX_SEGMENT_BLOCKS, SEGMENT_FILES, create_segment};
use crate::{ArchiveConfig, HeightSet};

/// An archive's location. Its calls block, so they must not run in an asynchronous task.
#[derive(Clone)]
pub struct ArchiveStore {
    location: String,
    pub(crate) objects: Arc<dyn Objects>,
    pub(crate) known_segments: Arc<Mutex<KnownSegments>>,
    hidden_heights: HeightSet,
}

impl ArchiveStore {
    /// Checks the settings. It sends no request, and does not check the identity.
    pub fn open(config: &ArchiveConfig) -> Result<Self> {
        Ok(Self {
            location: config.location.clone(),
            objects: Arc::new(StoredObjects::open(config)?),
            known_segments: Arc::default(),
            hidden_heights: HeightSet::new(),
        })
    }

    pub fn get_location(&self) -> &str {
        &self.location
    }

    /// Returns `None` if the object is absent.
    fn read_whole_object(&self, name: &str) -> io::Result<Option<bytes::Bytes>> {
        Ok(allow_missing(self.objects.read_object(name, None))?.map(|(_, bytes)| bytes))
    }
}
