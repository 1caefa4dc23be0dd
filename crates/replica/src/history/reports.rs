//! The records that a member orders about the history: what it has archived, and who fills its lane.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use wulan_types::{BankId, Batch, Control, Height, IntervalLimit, Micros, SECOND};

use super::state::{HistoryState, estimate_stored_bytes};
use crate::chain::ChainState;
use crate::context::Context;
use crate::key_index::KeyIndex;

const REPORT_INTERVAL: Micros = SECOND / 2;

#[derive(Default)]
pub(crate) struct Reporter {
    /// What the own lane has sealed since the last report.
    bank_bytes: BTreeMap<BankId, u64>,
    /// The executed position of the own lane at the last report.
    reported_position: Option<u64>,
    report_limit: IntervalLimit,
}

/// Returns the height up to which `archived_heights` has all that needs an archive. An archive
/// that does not answer lists no heights. It may be lost, so that withdraws its attestation.
fn find_archived_height(
    state: &HistoryState,
    archived_heights: &[RangeInclusive<Height>],
) -> Height {
    if archived_heights.is_empty() {
        return state.get_watermark() - 1;
    }
    let mut heights = state.list_optional_heights();
    heights.extend(archived_heights.iter().filter(|run| !run.is_empty()).cloned());
    heights.first().map_or(0, |run| *run.end())
}

impl Reporter {
    /// Counts an own batch.
    pub fn add_sealed_batch(&mut self, state: &HistoryState, keys: &KeyIndex, batch: &Batch) {
        if state.get_policy().quota_bytes.is_none() {
            return;
        }
        for request in batch.list_signed_requests() {
            if let Some(bank) = keys.find_owner(&request.id.terminal) {
                *self.bank_bytes.entry(bank).or_default() += estimate_stored_bytes(
                    batch,
                    request.get_bytes().len(),
                    request.list_payments().len(),
                );
            }
        }
    }

    /// Returns the records that are due.
    pub fn create_controls(&mut self, context: &Context, state: &ChainState) -> Vec<Control> {
        let (own_id, history) = (context.keyring.own_id, &state.history);
        let position = Some(state.get_member(own_id).executed.position);
        // During a stall, repeats would queue up in front of complaints.
        if position == self.reported_position
            || !self.report_limit.try_pass(context.now, REPORT_INTERVAL)
        {
            return Vec::new();
        }
        let ordered_height = history.get_archived_height(own_id).max(history.get_watermark() - 1);
        let height = find_archived_height(history, &context.environment.archived_heights);
        let attestation = (height != ordered_height).then_some(Control::ArchivedHeight(height));
        let usage = (!self.bank_bytes.is_empty()).then(|| {
            Control::LaneUsage(std::mem::take(&mut self.bank_bytes).into_iter().collect())
        });
        let controls: Vec<_> = attestation.into_iter().chain(usage).collect();
        self.reported_position = position.filter(|_| !controls.is_empty());
        controls
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn attestation_ends_at_the_first_gap_of_the_archive() {
        let state = HistoryState::new(4, Default::default(), 1_000);
        for (archived_heights, expected) in
            [(vec![], 0), (vec![256..=511], 0), (vec![1..=255, 512..=767], 255)]
        {
            assert_eq!(find_archived_height(&state, &archived_heights), expected);
        }
    }
}
