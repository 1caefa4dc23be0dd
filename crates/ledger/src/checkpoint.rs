//! The balances at the end of a business day, as one sparse array: the banks' sums in the first
//! page, and then each account's balance minus its genesis balance.

use wulan_types::{CheckpointPage, Height, MAX_BANK_COUNT};

use crate::paged_array::{PAGE_LENGTH, PagedArray};
use crate::state::State;

const _: () = assert!(MAX_BANK_COUNT <= PAGE_LENGTH);

/// It shares unchanged pages with the live ledger.
pub struct BalanceCheckpoint {
    pub height: Height,
    bank_balances: [u64; PAGE_LENGTH],
    balance_offsets: PagedArray<u64>,
}

/// A balance is `base` plus the value at `index` of a checkpoint, wrapping.
#[derive(Debug, Clone, Copy)]
pub struct CheckpointKey {
    pub index: u64,
    pub base: u64,
}

impl BalanceCheckpoint {
    /// Requires that the net positions have been reset.
    pub(crate) fn new(height: Height, state: &State) -> Self {
        let get_balance =
            |bank: usize| state.totals.banks.get(bank).map_or(0, |bank| bank.base_balance as u64);
        Self {
            height,
            bank_balances: std::array::from_fn(get_balance),
            balance_offsets: state.accounts.balance_offsets.clone(),
        }
    }

    /// Returns the pages in order of index.
    pub fn iterate_pages(&self) -> impl ExactSizeIterator<Item = CheckpointPage> {
        let mut pages = vec![(0, &self.bank_balances)];
        pages.extend(
            self.balance_offsets.iterate_pages().map(|(index, page)| (PAGE_LENGTH + index, page)),
        );
        pages.into_iter().map(|(first_index, page)| (first_index as u64, *page))
    }
}
