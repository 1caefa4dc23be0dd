//! Balances in one dense array, whatever the account numbers are.

use std::ops::Range;

use wulan_types::{AccountId, AccountRange, BankId, Genesis};

use crate::paged_array::PagedArray;
use crate::registry::Registry;

/// An [`AccountId`] as one word.
pub(crate) type AccountKey = u64;

pub(crate) fn pack_account(account: AccountId) -> AccountKey {
    u64::from(account.bank.0) << 32 | u64::from(account.number)
}

fn unpack_account(key: AccountKey) -> AccountId {
    AccountId { bank: BankId((key >> 32) as u16), number: key as u32 }
}

/// An existing account, as it was when it was looked up.
#[derive(Clone, Copy)]
pub(crate) struct Account {
    pub index: usize,
    pub balance: u64,
    pub genesis_balance: u64,
}

/// Genesis accounts take the first indexes, and opened accounts follow.
pub(crate) struct Accounts {
    /// Each bank's ranges in order of number, with the index of each one's first account.
    genesis_ranges: Vec<Vec<(AccountRange, usize)>>,
    genesis_count: usize,
    /// Each balance minus its genesis balance, wrapping. An untouched account takes no memory.
    pub balance_offsets: PagedArray<u64>,
    /// It can be so large that the growth of a 16th would stall a block.
    pub opened: Registry<AccountKey, (), 512>,
    pub frozen: Registry<AccountKey, bool>,
}

impl Accounts {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let mut genesis_count = 0;
        let mut genesis_ranges = Vec::new();
        for member in &genesis.members {
            let mut ranges = Vec::new();
            for range in member.accounts.iter().filter(|range| range.count > 0) {
                ranges.push((*range, genesis_count));
                genesis_count += range.count as usize;
            }
            ranges.sort_by_key(|(range, _)| range.first_number);
            genesis_ranges.push(ranges);
        }
        Self {
            genesis_ranges,
            genesis_count,
            balance_offsets: PagedArray::default(),
            opened: Registry::default(),
            frozen: Registry::default(),
        }
    }

    /// Loads the balances of `accounts` into the cache.
    pub fn prefetch_accounts(&self, accounts: impl Iterator<Item = AccountId>) {
        let mut indexes = Vec::with_capacity(accounts.size_hint().0);
        let mut opened_keys = Vec::new();
        for account in accounts {
            match self.find_genesis_account(account) {
                Some((index, _)) => indexes.push(index),
                None => opened_keys.push(pack_account(account)),
            }
        }
        let rows = self.opened.prefetch_rows(opened_keys.iter());
        indexes.extend(rows.iter().flatten().map(|&row| self.genesis_count + row as usize));
        indexes.iter().for_each(|&index| self.balance_offsets.prefetch_element(index));
    }

    #[inline(always)]
    pub fn find_account(&self, account: AccountId) -> Option<Account> {
        let (index, genesis_balance) = self.find_genesis_account(account).or_else(|| {
            let (row, ()) = self.opened.find_row(&pack_account(account))?;
            Some((self.genesis_count + row as usize, 0))
        })?;
        let balance = genesis_balance.wrapping_add(self.balance_offsets.get_element(index));
        Some(Account { index, balance, genesis_balance })
    }

    #[inline(always)]
    fn find_genesis_account(&self, account: AccountId) -> Option<(usize, u64)> {
        let ranges = self.genesis_ranges.get(usize::from(account.bank))?;
        let end = ranges.partition_point(|(range, _)| range.first_number <= account.number);
        let (range, first_index) = ranges.get(end.checked_sub(1)?)?;
        let offset = account.number - range.first_number;
        (offset < range.count).then_some((first_index + offset as usize, range.balance))
    }

    pub fn set_balance(&mut self, account: Account, balance: u64) {
        self.balance_offsets
            .set_element(account.index, balance.wrapping_sub(account.genesis_balance));
    }

    pub fn is_frozen(&self, account: AccountId) -> bool {
        self.frozen.find_row(&pack_account(account)).is_some_and(|(_, is_frozen)| is_frozen)
    }

    /// Returns the lowest index from `start` on that an account of `bank` may have.
    pub fn find_next_index(&self, bank: BankId, start: usize) -> usize {
        (self.genesis_ranges.get(usize::from(bank)).into_iter().flatten())
            .filter(|(range, first_index)| first_index + range.count as usize > start)
            .map(|&(_, first_index)| first_index)
            .fold(self.genesis_count, usize::min)
            .max(start)
    }

    /// Returns the accounts of `bank` at `indexes`, which are below [`Self::count_accounts`].
    pub fn iterate_accounts(
        &self,
        bank: BankId,
        indexes: Range<usize>,
    ) -> impl Iterator<Item = AccountId> {
        let Range { start, end } = indexes;
        let get_offsets =
            move |first_index| start.saturating_sub(first_index)..end.saturating_sub(first_index);
        let ranges = self.genesis_ranges.get(usize::from(bank)).into_iter().flatten();
        let genesis_accounts = ranges.flat_map(move |&(range, first_index)| {
            (get_offsets(first_index).take_while(move |&offset| offset < range.count as usize))
                .map(move |offset| AccountId { bank, number: range.first_number + offset as u32 })
        });
        let opened_accounts = get_offsets(self.genesis_count)
            .map(|row| unpack_account(self.opened.get_row(row as u32).0))
            .filter(move |account| account.bank == bank);
        genesis_accounts.chain(opened_accounts)
    }

    /// Returns the sum of each bank's balances. Its time depends only on the touched accounts.
    pub fn sum_balances(&self, bank_count: usize) -> Vec<u64> {
        let (mut sums, mut end_indexes) = (Vec::new(), Vec::new());
        for ranges in &self.genesis_ranges {
            let (mut sum, mut end_index) = (0u64, end_indexes.last().copied().unwrap_or(0));
            for (range, _) in ranges {
                sum = sum.wrapping_add(range.balance.wrapping_mul(range.count.into()));
                end_index += range.count as usize;
            }
            sums.push(sum);
            end_indexes.push(end_index);
        }
        sums.resize(bank_count, 0);
        for (first_index, page) in self.balance_offsets.iterate_pages() {
            for (index, &offset) in (first_index..).zip(page).filter(|(_, offset)| **offset != 0) {
                let bank = match index.checked_sub(self.genesis_count) {
                    Some(row) => unpack_account(self.opened.get_row(row as u32).0).bank.into(),
                    None => end_indexes.partition_point(|&end_index| end_index <= index),
                };
                if let Some(sum) = sums.get_mut(bank) {
                    *sum = sum.wrapping_add(offset);
                }
            }
        }
        sums
    }

    pub fn count_accounts(&self) -> usize {
        self.genesis_count + self.opened.get_row_count() as usize
    }
}
