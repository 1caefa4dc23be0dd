//! Reads the blocks of a data directory.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use rangemap::RangeInclusiveSet;
use wulan_storage::history::{LegacyHistory, ReadError, StoredBlock, VerificationDepth};
use wulan_types::{Batch, BatchId, Block, BlockCertificate, Digest, Height, ReplicaId};

use super::payloads::{self, PayloadFile, merge_forms, skip_damage};
use super::release::FileRelease;
use super::slots::{self, SlotFile};
use super::tail::{index_batches, index_certificates};
use crate::disk::LEGACY_DIRECTORY;
use crate::disk::files::{allow_missing, create_data_error};
use crate::disk::frame::FrameKind;
use crate::disk::layout::{BucketId, Layout, Location, get_bucket, get_bucket_heights};
use crate::disk::manifest::Manifest;
use crate::disk::packed_block::read_block;
use crate::disk::records::{BlockLocations, StoredCertificate};

/// Serves the conversion and a few readers without indexing a file for each block.
const MAX_OPEN_BUCKETS: usize = 8;

/// The batches that no stored block lists.
struct UnlistedBatches {
    logged: BTreeMap<BatchId, Vec<Location>>,
    skipped: Option<PayloadFile>,
}

/// The part of a data directory that an earlier release wrote.
pub struct LegacyDirectory {
    layout: Layout,
    manifest: Manifest,
    heights: RangeInclusiveSet<Height>,
    recent_certificates: BTreeMap<Height, Location>,
    payload_files: quick_cache::sync::Cache<BucketId, Arc<Option<PayloadFile>>>,
    unlisted_batches: Mutex<Option<Arc<UnlistedBatches>>>,
    release: Mutex<Option<FileRelease>>,
}

/// Opens the unconverted history of `data_directory`, before or after its first start.
pub fn open_legacy_history(data_directory: &Path) -> io::Result<Option<LegacyDirectory>> {
    for root in [data_directory.join(LEGACY_DIRECTORY), data_directory.into()] {
        if let Some(manifest) = allow_missing(Manifest::load_file(&root))?.flatten() {
            return LegacyDirectory::index_files(
                Layout { root, secret: manifest.secret },
                manifest,
            )
            .map(Some);
        }
    }
    Ok(None)
}

impl LegacyDirectory {
    fn index_files(layout: Layout, manifest: Manifest) -> io::Result<Self> {
        let recent_certificates = index_certificates(&layout, manifest.get_replay_segment())?;
        let buckets = get_bucket(manifest.oldest_height)..=get_bucket(manifest.durable_height);
        let buckets = layout.list_bucket_files(buckets, slots::EXTENSION)?;
        let mut heights = RangeInclusiveSet::new();
        for bucket in buckets {
            let bucket_heights = get_bucket_heights(bucket);
            let has_gap = |gap: &std::ops::RangeInclusive<Height>| {
                gap.start() <= bucket_heights.end() && bucket_heights.start() <= gap.end()
            };
            // A gap may have been filled since the manifest was saved, so only its slots tell.
            if *bucket_heights.end() > manifest.durable_height
                || manifest.missing_heights.iter().any(has_gap)
            {
                let slots = SlotFile::read_bucket(&layout, bucket)?;
                let stored = bucket_heights.filter(|&height| slots.find_slot(height).is_some());
                heights.extend(stored.map(|height| height..=height));
            } else {
                heights.insert(bucket_heights);
            }
        }
        let recent = recent_certificates.range(manifest.durable_height + 1..);
        heights.extend(recent.map(|(&height, _)| height..=height));
        heights.remove(0..=manifest.oldest_height.saturating_sub(1));
        Ok(Self {
            layout,
            manifest,
            heights,
            recent_certificates,
            payload_files: quick_cache::sync::Cache::new(MAX_OPEN_BUCKETS),
            unlisted_batches: Mutex::default(),
            release: Mutex::default(),
        })
    }

    pub fn get_cluster_id(&self) -> Digest {
        self.manifest.cluster_id
    }

    /// Returns the member that the directory belongs to. Release 0.1.0 did not record it.
    pub fn get_member(&self) -> Option<ReplicaId> {
        self.manifest.owner
    }

    /// Applies `read` to the logged copy of a block, and after a failure to its repaired copy.
    fn read_copy<T>(
        &self,
        height: Height,
        read: impl Fn(BlockCertificate, BlockLocations) -> io::Result<T>,
    ) -> Result<T, ReadError> {
        if !self.heights.contains(&height) {
            return Err(ReadError::Missing { height });
        }
        let read_at = |location| {
            let payload = self.layout.read_payload(location, FrameKind::Certificate)?;
            let StoredCertificate { certificate, locations } = borsh::from_slice(&payload)?;
            read(
                certificate,
                locations.ok_or_else(|| create_data_error("the certificate has no locations"))?,
            )
        };
        let read_slot = || {
            let slot = SlotFile::read_bucket(&self.layout, get_bucket(height))?.find_slot(height);
            read_at(slot.ok_or_else(|| create_data_error("its slot is invalid"))?.certificate)
        };
        match self.recent_certificates.get(&height) {
            Some(&location) => read_at(location).or_else(|error| read_slot().or(Err(error))),
            None => read_slot(),
        }
        .map_err(|error| ReadError::from_io_error(height, error))
    }

    fn index_unlisted_batches(&self) -> io::Result<Arc<UnlistedBatches>> {
        let mut cached = self.unlisted_batches.lock();
        if let Some(batches) = &*cached {
            return Ok(batches.clone());
        }
        let skipped_path = self.layout.root.join("skipped").with_extension(payloads::EXTENSION);
        let batches = UnlistedBatches {
            logged: index_batches(&self.layout, self.manifest.get_replay_segment())?,
            skipped: PayloadFile::open_file(&skipped_path)?,
        };
        Ok(cached.insert(batches.into()).clone())
    }
}

impl LegacyHistory for LegacyDirectory {
    fn list_heights(&self) -> RangeInclusiveSet<Height> {
        self.heights.clone()
    }

    fn get_watermark(&self) -> Height {
        *get_bucket_heights(get_bucket(self.manifest.oldest_height)).start()
    }

    fn read_stored_block(&self, height: Height) -> Result<StoredBlock, ReadError> {
        self.read_copy(height, |certificate, locations| {
            let batches =
                locations.batches.iter().map(|&(_, location)| self.layout.read_batch(location));
            let mut stored = StoredBlock {
                block: read_block(&self.layout, locations.block, height)?,
                certificate,
                batches: batches.collect::<io::Result<_>>()?,
                requests: Vec::new(),
            };
            let bucket = get_bucket(height);
            let path = self.layout.get_bucket_path(bucket, payloads::EXTENSION);
            let open_file = || PayloadFile::open_file(&path).map(Arc::new);
            if let Some(file) = &*self.payload_files.get_or_insert_with(&bucket, open_file)? {
                file.complete_block(&mut stored, self.manifest.owner)?;
            }
            stored.verify_contents(VerificationDepth::Checksums).map(|()| stored)
        })
    }

    fn read_block(&self, height: Height) -> Result<(Arc<Block>, BlockCertificate), ReadError> {
        self.read_copy(height, |certificate, locations| {
            Ok((read_block(&self.layout, locations.block, height)?, certificate))
        })
    }

    fn read_unlisted_batch(&self, id: &BatchId) -> io::Result<Option<Arc<Batch>>> {
        let UnlistedBatches { logged, skipped } = &*self.index_unlisted_batches()?;
        let mut forms =
            skipped.as_ref().map_or(Ok(Vec::new()), |file| file.read_skipped_forms(id))?;
        for &location in logged.get(id).into_iter().flatten() {
            forms.extend(skip_damage(allow_missing(self.layout.read_batch(location)))?.flatten());
        }
        Ok(forms.into_iter().reduce(|mut batch, other| {
            merge_forms(&mut batch, other, self.manifest.owner);
            batch
        }))
    }

    fn release_heights(&self, converted: &RangeInclusiveSet<Height>) -> io::Result<()> {
        let mut cached = self.release.lock();
        let release = match &mut *cached {
            Some(release) => release,
            None => cached.insert(FileRelease::new(&self.layout, &self.manifest, &self.heights)?),
        };
        release.delete_buckets(converted)
    }

    fn delete_files(&self) -> io::Result<()> {
        self.payload_files.clear();
        let result = super::release::delete_directory(&self.layout);
        *self.unlisted_batches.lock() = None;
        result
    }
}
