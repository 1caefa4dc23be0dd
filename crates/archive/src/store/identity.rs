//! The object that says whose archive a location is. An empty mount point lacks it.

use std::os::unix::fs::DirBuilderExt;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use wulan_storage::history::{VerificationDepth, verify_segment};
use wulan_types::{BankId, Digest};

use crate::{ArchiveConfig, ArchiveStore, SegmentCatalog};

const OBJECT_NAME: &str = "identity.json";
const FORMAT_VERSION: u32 = 5;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveIdentity {
    format_version: u32,
    pub cluster_id: Digest,
    pub bank: BankId,
}

impl ArchiveIdentity {
    pub fn new(cluster_id: Digest, bank: BankId) -> Self {
        Self { format_version: FORMAT_VERSION, cluster_id, bank }
    }
}

impl ArchiveStore {
    /// Makes the location an archive of `identity`, unless it holds another's identity or segments.
    pub fn create(config: &ArchiveConfig, identity: ArchiveIdentity) -> Result<Self> {
        if let Some(directory) = config.get_directory().filter(|directory| !directory.exists()) {
            // Its parent is not created, since that may be on a volume that is not mounted.
            let create_directory = || {
                std::fs::DirBuilder::new().mode(0o700).create(directory)?;
                std::fs::File::open(directory.join(".."))?.sync_all()
            };
            create_directory().with_context(|| format!("cannot create {}", config.location))?;
        }
        let store = Self::open(config)?;
        if !store.has_identity()? {
            store.check_first_segment(identity)?;
            store.objects.create_object(OBJECT_NAME, serde_json::to_vec(&identity)?.into())?;
        }
        store.check_identity(identity)?;
        Ok(store)
    }

    fn read_identity_object(&self) -> Result<Option<ArchiveIdentity>> {
        let location = self.get_location();
        let bytes = (self.read_whole_object(OBJECT_NAME))
            .with_context(|| format!("cannot read the archive {location}"))?;
        (bytes.map(|bytes| serde_json::from_slice(&bytes)).transpose())
            .with_context(|| format!("{location}/{OBJECT_NAME} is malformed"))
    }

    pub fn has_identity(&self) -> Result<bool> {
        Ok(self.read_identity_object()?.is_some())
    }

    fn check_first_segment(&self, identity: ArchiveIdentity) -> Result<()> {
        let Some(segment) = self.find_segment(1)? else { return Ok(()) };
        let source = self.open_source(segment);
        let report =
            verify_segment(source, identity.cluster_id, segment, VerificationDepth::Checksums)?;
        ensure!(
            report.member.map(BankId) == Some(identity.bank),
            "the segment of heights {:?} in {} is damaged, or not one of bank {} in this cluster",
            segment.get_heights(),
            self.get_location(),
            identity.bank
        );
        Ok(())
    }

    /// Fails unless the location is an archive of the cluster `cluster_id`.
    pub fn read_identity(&self, cluster_id: Digest) -> Result<ArchiveIdentity> {
        let location = self.get_location();
        let identity = self.read_identity_object()?
            .with_context(|| format!(
                "{location} has no {OBJECT_NAME}; mount the archive's volume, or create an archive there with `wulan archive init`"
            ))?;
        ensure!(
            identity.format_version == FORMAT_VERSION,
            "the archive {location} has format version {}, expected {FORMAT_VERSION}",
            identity.format_version
        );
        ensure!(
            identity.cluster_id == cluster_id,
            "the archive {location} belongs to cluster {}, expected {cluster_id}",
            identity.cluster_id
        );
        Ok(identity)
    }

    /// Fails unless the location is the archive of `expected`.
    pub fn check_identity(&self, expected: ArchiveIdentity) -> Result<()> {
        let bank = self.read_identity(expected.cluster_id)?.bank;
        ensure!(
            bank == expected.bank,
            "the archive {} belongs to bank {bank}, expected bank {}",
            self.get_location(),
            expected.bank
        );
        Ok(())
    }
}
