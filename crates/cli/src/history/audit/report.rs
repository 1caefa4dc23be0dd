//! The audit's totals and its verdict.

use std::ops::RangeInclusive;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use wulan_storage::history::ReadError;
use wulan_types::{Height, RulesVersion};

use super::decisions::DecisionTotals;
use super::payloads::PayloadTotals;
use crate::history::archive::format_heights;
use crate::output::{Exit, Printer};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct AuditTotals {
    pub block_count: u64,
    pub entry_count: u64,
    pub batch_count: u64,
    pub snapshot_count: u64,
    pub key_change_count: u32,
    #[serde(flatten)]
    pub decisions: DecisionTotals,
    #[serde(skip)]
    pub unsupported_version: Option<RulesVersion>,
    pub last_height: Height,
    pub first_missing_height: Option<Height>,
    /// What the data directory lacks from its watermark on, and the archive below it.
    pub missing_heights: Vec<RangeInclusive<Height>>,
    /// What a quorum has excluded, and so is not missing.
    #[serde(default)]
    pub excluded_heights: Vec<RangeInclusive<Height>>,
    /// The first pruned block that precedes the start of the audited copy, or follows its end.
    pub first_uncopied_height: Option<Height>,
    /// The first block that ends a segment, has only retired signers, and is the parent of no proven one.
    #[serde(default)]
    pub first_unproven_height: Option<Height>,
    #[serde(flatten)]
    pub payloads: PayloadTotals,
}

impl AuditTotals {
    fn format_counts(&self) -> String {
        let mut text = format!(
            "  verified  {} blocks with {} entries and {} batches, up to height {}, and {} snapshots\n  replayed  {} decisions",
            self.block_count,
            self.entry_count,
            self.batch_count,
            self.last_height,
            self.snapshot_count,
            self.decisions.decision_count
        );
        let unreplayed_count = self.decisions.unreplayed_decision_count;
        if unreplayed_count > 0 {
            text += &format!(", and verified only the signed inputs of {unreplayed_count}");
        }
        if self.key_change_count > 0 {
            text +=
                &format!("\n  followed  {} changes of keys or addresses", self.key_change_count);
        }
        text += &self.payloads.format_lines();
        if !self.missing_heights.is_empty() {
            text += &format!("\n  missing   {}", format_heights(&self.missing_heights));
        }
        text
    }

    fn describe_omission(&self) -> Option<String> {
        let PayloadTotals { missing_batch_count, missing_own_request_count, .. } = self.payloads;
        Some(if let Some(height) = self.first_missing_height {
            format!(
                "block {height} is pruned without an archive, lost or not yet stored, so the replay of decisions may have resumed only at the next stored chain state"
            )
        } else if let Some(height) = self.first_unproven_height {
            format!("retired keys could have forged block {height}, since no later block proves it")
        } else if let Some(version) = self.unsupported_version {
            format!(
                "the decisions under rules version {version} were not replayed; they need a newer release"
            )
        } else if missing_batch_count > 0 {
            format!(
                "this member's share of {missing_batch_count} batches is lost or not yet stored"
            )
        } else if missing_own_request_count > 0 {
            format!("the archive lacks {missing_own_request_count} remittances of its bank")
        } else {
            return None;
        })
    }

    fn describe_success(&self) -> String {
        let decisions = &self.decisions;
        let legacy_count = decisions.version_1_decision_count + decisions.version_2_decision_count;
        let replay = if let Some(height) = self.first_uncopied_height {
            format!(
                "; pruned blocks from {height} on precede archive.start_height or follow the end of this copy, so the replay of decisions resumed only at the next stored chain state"
            )
        } else if !self.excluded_heights.is_empty() {
            format!(
                "; a quorum has excluded {}, after which the replay of decisions may have resumed only at the next stored chain state",
                format_heights(&self.excluded_heights)
            )
        } else if legacy_count > 0 {
            format!(
                ", and every decision since the upgrade follows from its signed inputs; the {legacy_count} decisions of rules versions 1 and 2 have validly signed inputs, and the release that made them replays them on a copy of the data from before the upgrade"
            )
        } else {
            ", and every decision follows from its signed inputs".into()
        };
        format!("the stored data matches its certificates{replay}")
    }

    /// `result` tells why the audit ended early, if it did.
    pub fn print_verdict(&self, result: Result<()>, printer: Printer) -> Exit {
        #[derive(Serialize)]
        struct AuditResult<'a> {
            status: &'a str,
            message: &'a str,
            #[serde(flatten)]
            totals: &'a AuditTotals,
        }
        let (status, exit, message) = match (result, self.describe_omission()) {
            (Err(error), _) if let Some(ReadError::Unavailable { .. }) = error.downcast_ref() => {
                ("incomplete", Exit::Unknown, format!("{error:#}"))
            }
            (Err(error), _) => ("invalid", Exit::Invalid, format!("{error:#}")),
            (Ok(()), Some(omission)) => ("incomplete", Exit::Unknown, omission),
            (Ok(()), None) => ("passed", Exit::Success, self.describe_success()),
        };
        let text = format!("{status}: {message}\n{}", self.format_counts());
        printer.print_result(&AuditResult { status, message: &message, totals: self }, &text);
        exit
    }
}
