//! What the archive process reports.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{HeightSet, Heights};

/// Each list of heights ascends, and has maximal runs.
#[derive(
    Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct ArchiveStatus {
    /// Whether the location has answered with this member's identity in the last seconds.
    pub is_available: bool,
    /// Why the location is unavailable, or why uploads or repairs fail.
    pub error: Option<String>,
    /// Blocks that were read back and verified, with the own share. The replica attests these.
    pub archived_heights: Vec<Heights>,
    /// Blocks of sealed segments that wait for their upload. The process also lists the archived ones
    /// above the data directory's segments, which may belong to an abandoned chain.
    pub pending_heights: Vec<Heights>,
    /// Blocks that are absent or damaged, and that no source has supplied yet.
    pub missing_heights: Vec<Heights>,
    /// Stored blocks that lack the own share of a batch.
    pub heights_without_share: Vec<Heights>,
    /// Archived blocks that lack a remittance of the own bank.
    pub heights_without_remittances: Vec<Heights>,
    /// The segments that were found lost or damaged since the start.
    pub damaged_segment_count: u64,
    /// The time since the start of the last finished scrub, or else of the first.
    pub scrub_age_s: u64,
    pub scrub_pass_count: u64,
    pub last_check: Option<CheckResult>,
}

/// The end of a requested check.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct CheckResult {
    pub number: u64,
    /// The other members' archives that answered throughout.
    pub answered_peer_count: u32,
    pub error: Option<String>,
}

fn subtract_runs(runs: &[Heights], removed: &[Heights]) -> Vec<Heights> {
    let mut heights = HeightSet::from_iter(runs.iter().filter(|run| !run.is_empty()).cloned());
    removed.iter().filter(|run| !run.is_empty()).for_each(|run| heights.remove(run.clone()));
    heights.into_iter().collect()
}

impl ArchiveStatus {
    /// Counts only the heights that the replica may attest as archived.
    pub fn limit_to_ledger(self) -> Self {
        Self {
            archived_heights: subtract_runs(&self.archived_heights, &self.pending_heights),
            ..self
        }
    }

    /// Counts no archived height as pending, as after a restore beside a stopped replica.
    pub fn ignore_ledger(self) -> Self {
        Self {
            pending_heights: subtract_runs(&self.pending_heights, &self.archived_heights),
            ..self
        }
    }

    /// Counts the heights that are missing, or that lack a share or a remittance.
    pub fn count_incomplete_heights(&self) -> u64 {
        [&self.missing_heights, &self.heights_without_share, &self.heights_without_remittances]
            .into_iter()
            .map(|runs| count_heights(runs))
            .sum()
    }

    pub fn count_pending_heights(&self) -> u64 {
        count_heights(&self.pending_heights)
    }
}

fn count_heights(runs: &[Heights]) -> u64 {
    runs.iter().map(|run| run.end() - run.start() + 1).sum()
}

/// How a requested check looks for losses, before it fetches what is lacking.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum CheckDepth {
    /// Lists the files.
    Names,
    /// Also reads and verifies them.
    Contents,
}
