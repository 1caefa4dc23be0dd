//! Computes and signs the summary of a statement, a bounded part for each query.
//!
//! A replica knows balances only at the close of a day and at its committed block. The first of
//! these after the period is the anchor, from whose balance the rows since the start are subtracted.

use wulan_ledger::CheckpointKey;
use wulan_storage::Store;
use wulan_storage::history::HistoryReader;
use wulan_types::{
    Height, Keyring, MAX_PAGE_ROWS, MILLISECOND, Micros, PageScope, Period, Posting, QueryAnswer,
    Refusal, Signed, StatementProgress, StatementSummary,
};

use super::get_refusal;
use super::timed_history::TimedHistory;

/// Bounds the time of one query. A full page costs 1.
const READ_BUDGET: usize = 64;
/// A page that is not full has run into the store's limit of work, and took about this many times as long.
const SHORT_PAGE_COST: usize = 16;
/// A query also ends after the page that reaches this time.
const MAX_READ_TIME: Micros = 200 * MILLISECOND;

pub(crate) enum SummaryRead {
    Start {
        scope: PageScope,
        period: Period,
        bounds: Bounds,
        key: CheckpointKey,
        /// The height of the committed block, and the balance after it.
        committed: (Height, u64),
    },
    /// The signature is not verified yet.
    Continue(Box<Signed<StatementProgress>>),
}

/// What is known of a period's blocks without the disk.
#[derive(Clone, Copy)]
pub(crate) enum Bounds {
    Heights(Height, Height),
    Times { from: Micros, until: Micros, certified_height: Height },
}

/// Returns the height of the last block whose ledger time is less than `time`, or zero.
pub(super) fn find_height_before(
    history: &dyn HistoryReader,
    time: Micros,
    certified_height: Height,
) -> Result<Height, Refusal> {
    let first_height = *history.find_heights(time..=time).map_err(get_refusal)?.start();
    if first_height > certified_height {
        return Err(Refusal::Undecided);
    }
    history.read_header_digests(first_height..=first_height).map_err(get_refusal)?;
    // The search has proved only that the earlier blocks precede `time`. It ends too low in a gap,
    // which may have been filled since.
    match history.find_next_block(first_height).map_err(get_refusal)? {
        Some((height, first_time)) if height == first_height && first_time >= time => {
            Ok(height - 1)
        }
        _ => Err(Refusal::NotReady),
    }
}

/// Returns the first checkpoint in `heights` whose block closed a day. Release 0.2.0 also stored
/// those of closes that its upgrade then discarded.
fn find_checkpoint(
    store: &dyn Store,
    history: &dyn HistoryReader,
    mut heights: std::ops::RangeInclusive<Height>,
    index: u64,
) -> Option<(Height, u64)> {
    loop {
        let (height, value) = store.read_checkpoint(heights.clone(), index)?;
        let (block, _) = history.read_block(height).ok()?;
        if block.entries.iter().any(|entry| entry.get_closed_day().is_some()) {
            return Some((height, value));
        }
        heights = height + 1..=*heights.end();
    }
}

impl SummaryRead {
    fn load_progress(
        &self,
        store: &dyn Store,
        history: &TimedHistory,
        keyring: &Keyring,
    ) -> Result<StatementProgress, Refusal> {
        match *self {
            Self::Continue(ref signed) => {
                let is_own =
                    signed.signer == keyring.own_id && keyring.committee.verify_signed(signed);
                is_own.then(|| signed.value.clone()).ok_or(Refusal::InvalidSignature)
            }
            Self::Start { scope, period, bounds, key, committed } => {
                let heights = match bounds {
                    Bounds::Heights(opening, closing) => (opening, closing),
                    Bounds::Times { from, until, certified_height } => {
                        let closing = find_height_before(history, until, certified_height)?;
                        (find_height_before(history, from, closing + 1)?, closing)
                    }
                };
                let (anchor_height, remaining_balance) =
                    find_checkpoint(store, history, heights.1..=committed.0, key.index)
                        .map_or(committed, |(height, value)| {
                            (height, key.base.wrapping_add(value))
                        });
                let summary = StatementSummary::new(scope, period, heights, 0);
                let next = summary.get_start();
                Ok(StatementProgress { summary, next, anchor_height, remaining_balance })
            }
        }
    }

    /// Returns the signed summary, or the signed progress towards it.
    pub(super) fn read_summary(
        &self,
        store: &dyn Store,
        history: &TimedHistory,
        keyring: &Keyring,
    ) -> Result<QueryAnswer, Refusal> {
        let mut progress = self.load_progress(store, history, keyring)?;
        let StatementProgress { summary, next, anchor_height, remaining_balance } = &mut progress;
        let (start, mut cost) = (*next, 0);
        while next.height <= *anchor_height {
            if cost >= READ_BUDGET && *next == start {
                return Err(Refusal::Undecided);
            } else if cost >= READ_BUDGET
                || (*next != start && history.measure_duration() >= MAX_READ_TIME)
            {
                return Ok(QueryAnswer::StatementProgress(keyring.sign_value(progress).into()));
            }
            let result = history.read_timed_page(summary.scope, *next, MAX_PAGE_ROWS);
            let page = match (result.map_err(get_refusal), self) {
                // A day's heights outlast its blocks, and a gateway needs them for its `close`.
                (Err(Refusal::TooOld), Self::Start { bounds: Bounds::Heights(..), .. }) => {
                    return Ok(QueryAnswer::StatementProgress(keyring.sign_value(progress).into()));
                }
                (result, _) => result?,
            };
            let rows = page.rows.iter().take_while(|row| row.position.height <= *anchor_height);
            for posting in rows.filter_map(Posting::from_row) {
                let change = posting.get_change(summary.scope);
                *remaining_balance = remaining_balance.wrapping_sub(change as u64);
                if posting.position.height <= summary.closing_height {
                    summary.append_posting(&posting);
                }
            }
            cost += if page.rows.len() == MAX_PAGE_ROWS as usize { 1 } else { SHORT_PAGE_COST };
            *next = page.next;
        }
        summary.opening_balance = *remaining_balance;
        summary.closing_balance = summary.closing_balance.wrapping_add(*remaining_balance);
        Ok(QueryAnswer::StatementSummary(keyring.sign_value(progress.summary).into()))
    }
}
