//! The search for the verdicts of instant payments whose records were dropped early.
//!
//! It reads the index of every segment of their times, which can outlast a terminal's query. So the
//! replica keeps its progress, and the next query for that reference continues it.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use parking_lot::Mutex;
use wulan_storage::history::IndexKey;
use wulan_types::{BankId, Height, Micros, PaymentDate, PaymentStatus, Reference, StatementRow};

use super::HistorySearch;
use super::block_scan::{BlockScan, ScanStep};
use crate::queries::ReadFailure;

/// A bank has up to twice as many entries.
const GENERATION_LENGTH: usize = 4_096;

/// A reference, and the start of the searched times.
type SearchKey = (Reference, Micros);
type Generation = foldhash::HashMap<SearchKey, Height>;

/// For each recent search, the height below which it has found nothing. The latest generation is first.
#[derive(Clone, Default)]
pub(crate) struct SearchCache(Arc<Mutex<BTreeMap<BankId, [Generation; 2]>>>);

impl SearchCache {
    /// Records that a search has reached `height`, and returns the highest that any has reached.
    fn merge_height(&self, bank: BankId, key: &SearchKey, height: Height) -> Height {
        let mut banks = self.0.lock();
        let [latest, previous] = banks.entry(bank).or_default();
        if let Some(known) = latest.get_mut(key) {
            *known = height.max(*known);
            return *known;
        }
        let height = height.max(previous.get(key).copied().unwrap_or(0));
        if latest.len() == GENERATION_LENGTH {
            *previous = std::mem::take(latest);
        }
        latest.insert(key.clone(), height);
        height
    }
}

pub(in crate::queries) struct DroppedSearch {
    bank: BankId,
    key: SearchKey,
    times: Range<Micros>,
    /// With its last height.
    scan: Option<(BlockScan, Height)>,
    /// `NeedsRenewal` if an instant payment of `times` has a verdict, and otherwise `Unused`.
    pub status: Option<PaymentStatus>,
}

impl DroppedSearch {
    pub fn new(bank: BankId, reference: Reference, times: Range<Micros>) -> Self {
        Self { bank, key: (reference, times.start), times, scan: None, status: None }
    }

    fn start_scan(&mut self, heights: &RangeInclusive<Height>) {
        let key = IndexKey::Reference(self.bank, self.key.0.clone());
        let scan = BlockScan::new(key, *heights.start()..heights.end() + 1, false);
        self.scan = Some((scan, *heights.end()));
    }

    fn run_step(
        &mut self,
        history: &mut HistorySearch,
        cache: &SearchCache,
    ) -> Result<(), ReadFailure> {
        let Some((scan, last_height)) = &mut self.scan else { return Ok(()) };
        // The last block may have a verdict that only a later search covers.
        let height = scan.get_next_height().min(*last_height);
        scan.skip_heights(cache.merge_height(self.bank, &self.key, height));
        let is_instant_verdict = |StatementRow { entry, ledger_time, .. }: &StatementRow| {
            matches!(entry.operation.get_terms().date, Some(PaymentDate::AcceptedAt(_)))
                && self.times.contains(ledger_time)
                && entry.is_verdict()
        };
        self.status = match history.run_step(scan)? {
            ScanStep::Block(height) => {
                let rows = history.list_rows(&self.key.0, height)?;
                rows.iter().any(is_instant_verdict).then_some(PaymentStatus::NeedsRenewal)
            }
            ScanStep::Searched => None,
            ScanStep::End => Some(PaymentStatus::Unused),
        };
        Ok(())
    }

    /// Completes `searches`. They advance together, so that each segment is opened once.
    pub fn run_searches(
        searches: &mut [Self],
        history: &mut HistorySearch,
        cache: &SearchCache,
    ) -> Result<(), ReadFailure> {
        while let Some(times) =
            searches.iter().find(|own| own.scan.is_none()).map(|own| own.times.clone())
        {
            let heights = history.find_heights(&times)?;
            (searches.iter_mut().filter(|own| own.times == times))
                .for_each(|own| own.start_scan(&heights));
        }
        while let Some(search) = (searches.iter_mut().filter(|own| own.status.is_none()))
            .min_by_key(|own| own.scan.as_ref().map(|(scan, _)| scan.get_next_height()))
        {
            search.run_step(history, cache)?;
        }
        Ok(())
    }
}
