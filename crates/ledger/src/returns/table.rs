//! The amount that has been returned of each credit.

use borsh::{BorshDeserialize, BorshSerialize};
use immutable_chunkmap::map::MapS;
use wulan_types::{BankId, CreditReturn, EntryPosition, Micros};

use crate::limits::compute_share;

/// The most credits of one bank that have a return and an open window. It bounds every member's memory.
pub const MAX_RETURNED_CREDITS: usize = 1_000_000;

/// Bounds the work of one block when many windows of a bank end at once.
pub(crate) const MAX_PRUNED_CREDITS: usize = 1_024;

/// Windows end in the order of this key. With the account, a forged original cannot use up another
/// account's credit.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct CreditKey {
    pub credited_at: Micros,
    pub position: EntryPosition,
    pub account_number: u32,
}

impl CreditKey {
    pub(crate) fn from_return(credit_return: &CreditReturn) -> Self {
        Self {
            credited_at: credit_return.header.ledger_time,
            position: credit_return.get_original_position(),
            account_number: credit_return.transfer.from.number,
        }
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct ReturnedAmount {
    pub total: u64,
    /// The key that made the credit's first return, unless a converted table does not name it.
    pub key_row: Option<u32>,
}

/// One returned credit in a snapshot.
pub type ReturnItem = (BankId, CreditKey, ReturnedAmount);

/// One bank's returns. A clone shares the map's nodes, so a snapshot or a rollback copies none.
#[derive(Clone, Default)]
pub(crate) struct ReturnTable {
    pub(crate) returned_amounts: MapS<CreditKey, ReturnedAmount>,
    /// How many of those name each key row. No count is zero.
    key_counts: MapS<u32, u32>,
}

impl ReturnTable {
    fn get_key_count(&self, key_row: u32) -> u32 {
        self.key_counts.get(&key_row).copied().unwrap_or(0)
    }

    pub(crate) fn has_capacity(&self, key_row: u32, share_percent: u8) -> bool {
        let free_count = MAX_RETURNED_CREDITS.saturating_sub(self.returned_amounts.len()) as u32;
        let key_count = self.get_key_count(key_row);
        u64::from(key_count) < compute_share(key_count.into(), free_count.into(), share_percent)
    }

    pub(crate) fn set_amount(&mut self, credit: CreditKey, amount: ReturnedAmount) {
        if self.returned_amounts.insert_cow(credit, amount).is_none()
            && let Some(row) = amount.key_row
        {
            self.key_counts.insert_cow(row, self.get_key_count(row) + 1);
        }
    }

    pub(crate) fn remove_amount(&mut self, credit: &CreditKey) {
        if let Some(row) = self.returned_amounts.remove_cow(credit).and_then(|old| old.key_row) {
            match self.get_key_count(row) {
                0 | 1 => self.key_counts.remove_cow(&row),
                count => self.key_counts.insert_cow(row, count - 1),
            };
        }
    }
}

pub(crate) fn iterate_return_items(tables: &[ReturnTable]) -> impl Iterator<Item = ReturnItem> {
    BankId::enumerate_rows(tables).flat_map(|(bank, table)| {
        table.returned_amounts.into_iter().map(move |(&key, &amount)| (bank, key, amount))
    })
}
