//! Finds payments by reference in the history and the archive, also after the window has passed.

use std::ops::RangeInclusive;

use wulan_types::{BankId, CertifiedBlock, Entry, Height, Micros, Receipt, Reference};

use crate::{HistoryReader, StorageError, StoredBlock};

/// The result of [`HistoryReader::search_reference`].
#[derive(Debug, Default)]
pub struct ReferenceSearch {
    /// Not verified, oldest first. A reference can settle once in each window.
    pub receipts: Vec<Receipt>,
    /// The heights that may lie in the interval but are pruned, missing or damaged.
    pub missing_heights: Vec<RangeInclusive<Height>>,
}

impl HistoryReader {
    /// Reads every block whose ledger time is in `interval`, and collects the transfers of `bank`
    /// that settled with one of `references`. A block that fails `is_valid` counts as missing.
    pub fn search_reference(
        &mut self,
        bank: BankId,
        references: &[Reference],
        interval: RangeInclusive<Micros>,
        is_valid: impl Fn(&StoredBlock) -> bool,
    ) -> Result<ReferenceSearch, StorageError> {
        let mut search = ReferenceSearch::default();
        let mut expected_height = self.seek_first(|header| header.ledger_time >= *interval.start());
        let mut end_height = self.get_last_height().max(1) + 1;
        let mut has_lost_end = self.verify_recent_log().is_err();
        for stored in self {
            let StoredBlock { block, certificate, .. } = match stored {
                // The next readable block reveals the gap.
                Err(StorageError::UnreadableBlock { .. }) => continue,
                Ok(stored) if !is_valid(&stored) => continue,
                stored => stored?,
            };
            let height = block.header.height;
            if block.header.ledger_time > *interval.end() {
                (end_height, has_lost_end) = (height.max(expected_height), false);
                break;
            }
            if height < expected_height || block.header.ledger_time < *interval.start() {
                // The archive's copy of a block that was read, or a block before the interval.
                expected_height = expected_height.max(height + 1);
                continue;
            }
            search.add_gap(expected_height, height);
            expected_height = height + 1;
            let is_match = |entry: &Entry| {
                references.iter().any(|reference| entry.is_settlement_of(bank, reference))
            };
            let matches = (0..).zip(&block.entries).filter(|(_, entry)| is_match(entry));
            let indexes = Vec::from_iter(matches.map(|(index, _)| index));
            if !indexes.is_empty() {
                let block = CertifiedBlock::new(block, certificate);
                search
                    .receipts
                    .extend(indexes.into_iter().flat_map(|index| block.create_receipt(index)));
            }
        }
        // After a restore, the archive is ahead of the data directory, and later blocks may exist.
        has_lost_end |= expected_height > end_height;
        search
            .add_gap(expected_height, end_height.max(expected_height + Height::from(has_lost_end)));
        Ok(search)
    }
}

impl ReferenceSearch {
    fn add_gap(&mut self, start_height: Height, end_height: Height) {
        if start_height < end_height {
            self.missing_heights.push(start_height..=end_height - 1);
        }
    }
}
