//! What an audit has verified, so that a later one checks only the rest.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};
use wulan_storage::history::HistoryReader;
use wulan_types::{CertifiedChange, Height};

use super::decisions::ReplayState;
use super::parts::VolumeHeights;
use super::report::AuditTotals;
use crate::history::stored_history::StoredHistory;

/// Release 0.5.0 wrote no version, and could record what it had not verified.
pub const VERSION: u32 = 2;

#[derive(Clone, Serialize, Deserialize)]
pub struct Checkpoint {
    #[serde(default)]
    pub version: u32,
    /// The chain states up to this height are verified.
    #[serde(default)]
    pub verified_state_height: Height,
    /// See [`describe_history`].
    pub history: String,
    /// Without the blocks that lack a share or a remittance.
    pub verified_heights: VolumeHeights,
    /// The blocks in `totals`.
    pub counted_heights: RangeInclusiveSet<Height>,
    pub totals: AuditTotals,
    pub key_changes: Vec<CertifiedChange>,
    pub replay: ReplayState,
}

/// Names the files that an audit reads. A checkpoint says nothing about another copy.
pub fn describe_history(history: &StoredHistory) -> String {
    let resolve_path = |path: &Path| path.canonicalize().unwrap_or(path.into());
    let data_directory = history.config.data_directory.as_deref().map(resolve_path);
    let archive = history.archives.current.as_ref().map(|own| own.store.get_location().to_string());
    let archive = archive.map_or("none".into(), |location| resolve_path(location.as_ref()));
    let (directory, cluster_id) =
        (data_directory.unwrap_or_default(), history.directory.get_cluster_id());
    format!("cluster {cluster_id} in {}, with archive {}", directory.display(), archive.display())
}

impl Checkpoint {
    /// Returns `None` if the file does not exist, or has another version.
    pub fn read_file(path: &Path) -> Result<Option<Self>> {
        let result = match std::fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
        };
        result
            .map(|checkpoint: Self| (checkpoint.version == VERSION).then_some(checkpoint))
            .with_context(|| format!("--state {} is not an audit's state", path.display()))
    }

    pub fn check_history(&self, history: &StoredHistory) -> Result<()> {
        let actual = describe_history(history);
        ensure!(self.history == actual, "--state is that of {}, not of {actual}", self.history);
        let header = &self.replay.last_header;
        let block = history.directory.read_block_only(header.height).ok();
        ensure!(
            block.is_none_or(|own| own.header == *header),
            "--state has verified another block {} than the history has; if the consortium has continued from old copies, delete that file",
            header.height
        );
        Ok(())
    }

    /// Returns whether the data directory ends below a block that was verified in it.
    pub fn is_ahead_of(&self, history: &StoredHistory) -> bool {
        let last_run = self.verified_heights.retained.last();
        self.history == describe_history(history)
            && last_run.is_some_and(|run| *run.end() > history.get_stored_height())
    }
}
