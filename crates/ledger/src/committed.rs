//! Reads of the committed state, which lies below the changes of the uncommitted blocks.

use std::collections::BTreeMap;
use std::hash::Hash;
use std::ops::Range;

use wulan_types::{AccountId, BankId, Day, Height, LedgerTable, PageScope, TablePage, TableRow};

use crate::accounts::pack_account;
use crate::registry::{Change, Registry};
use crate::state::{Role, State, Totals, Undo};

/// The rows, of any bank, that one page examines. It bounds the time on the core thread.
const PAGE_SCAN_LENGTH: usize = 16_384;

/// See [`crate::Ledger::view_committed`].
pub struct CommittedView<'a> {
    pub(crate) state: &'a State,
    pub(crate) totals: &'a Totals,
    /// Of the uncommitted blocks, oldest first.
    pub(crate) undo_logs: Vec<&'a [Undo]>,
}

/// A registry with the committed value of each row that has changed since.
struct CommittedRegistry<'a, K, V> {
    registry: &'a Registry<K, V>,
    previous_values: BTreeMap<u32, Option<V>>,
}

impl<K: Copy + Default + Eq + Hash, V: Copy + Default> CommittedRegistry<'_, K, V> {
    fn get_row(&self, row: u32) -> Option<(K, V)> {
        let (key, value) = self.registry.get_row(row);
        Some((key, self.previous_values.get(&row).copied().unwrap_or(Some(value))?))
    }

    fn find_value(&self, key: &K) -> Option<V> {
        self.get_row(self.registry.find_row(key)?.0).map(|(_, value)| value)
    }
}

impl<'a> CommittedView<'a> {
    /// Collecting into a map keeps the last item of a key, which is its oldest change.
    fn iterate_changes(&self) -> impl Iterator<Item = &'a Undo> {
        self.undo_logs.iter().copied().flatten().rev()
    }

    fn view_registry<K, V: Copy>(
        &self,
        registry: &'a Registry<K, V>,
        select_change: impl Fn(&Undo) -> Option<&Change<V>>,
    ) -> CommittedRegistry<'a, K, V> {
        let changes = self.iterate_changes().filter_map(select_change);
        let previous_values = changes.map(|change| (change.row, change.previous_value)).collect();
        CommittedRegistry { registry, previous_values }
    }

    /// Returns the committed balances of the accounts at `indexes` that have changed since.
    fn collect_previous_balances(&self, indexes: Range<usize>) -> BTreeMap<usize, u64> {
        let balances = self.iterate_changes().filter_map(|undo| match undo {
            Undo::Balance(account) if indexes.contains(&account.index) => {
                Some((account.index, account.balance))
            }
            _ => None,
        });
        balances.collect()
    }

    /// Returns the balance of an account, or the sum of a bank's balances.
    pub fn find_balance(&self, scope: PageScope) -> Option<u64> {
        match scope {
            PageScope::Account(account) => {
                let account = self.state.accounts.find_account(account)?;
                let balances = self.collect_previous_balances(account.index..account.index + 1);
                Some(balances.get(&account.index).copied().unwrap_or(account.balance))
            }
            PageScope::Bank(bank) => {
                let totals = self.totals.banks.get(usize::from(bank))?;
                (totals.base_balance + totals.net_position).try_into().ok()
            }
        }
    }

    /// Returns the row of `key` in the table of [`Self::share_keys`], or an uncommitted row beyond it.
    pub fn find_key_row(&self, key: &wulan_types::PublicKey) -> Option<u32> {
        Some(self.state.keys.find_row(key)?.0)
    }

    /// Returns the number of committed keys and their table, unless that number is `known_count`.
    pub fn share_keys(&self, known_count: u32) -> Option<(u32, wulan_types::KeyTable)> {
        let row_count =
            Some(self.state.keys.get_row_count()).filter(|&count| count != known_count)?;
        let is_addition =
            |undo: &&Undo| matches!(undo, Undo::Key(change) if change.previous_value.is_none());
        let key_count = row_count - self.iterate_changes().filter(is_addition).count() as u32;
        let rows = self.state.keys.share_rows();
        let find_key = move |row| (row < key_count).then(|| rows.get_key(row));
        (key_count != known_count)
            .then(|| (key_count, wulan_types::KeyTable(std::sync::Arc::new(find_key))))
    }

    pub fn get_currency(&self) -> Option<wulan_types::Currency> {
        self.totals.currency
    }

    /// Returns the height of the last block of `day`, if it is closed. Day 0 ends at the genesis.
    pub fn find_day_end(&self, day: Day) -> Option<Height> {
        let closed_days = self.view_registry(&self.state.closed_days, |undo| match undo {
            Undo::ClosedDay(change) => Some(change),
            _ => None,
        });
        if day == 0 { Some(0) } else { closed_days.find_value(&day) }
    }

    /// Lists the rows of `table` that the admin key of `bank` may read, from `start` on.
    pub fn list_rows(&self, table: LedgerTable, bank: BankId, start: u64) -> TablePage {
        let row_count = match table {
            LedgerTable::Terminals => self.state.keys.get_row_count() as usize,
            LedgerTable::Accounts => self.state.accounts.count_accounts(),
            LedgerTable::Caps => self.totals.banks.len(),
        };
        let mut start = row_count.min(start as usize);
        if table == LedgerTable::Accounts {
            start = self.state.accounts.find_next_index(bank, start);
        }
        let end = row_count.min(start + PAGE_SCAN_LENGTH);
        let rows = match table {
            LedgerTable::Terminals => self.list_terminals(bank, start..end),
            LedgerTable::Accounts => self.list_accounts(bank, start..end),
            LedgerTable::Caps => self.list_caps(start..end),
        };
        TablePage { rows, next: (end < row_count).then_some(end as u64) }
    }

    fn list_terminals(&self, bank: BankId, indexes: Range<usize>) -> Vec<TableRow> {
        let keys = self.view_registry(&self.state.keys, |undo| match undo {
            Undo::Key(change) => Some(change),
            _ => None,
        });
        (indexes.filter_map(|index| keys.get_row(index as u32)))
            .filter(|(_, authority)| authority.bank == bank && authority.role != Role::Admin)
            .map(|(key, authority)| TableRow::Terminal {
                key,
                is_revoked: authority.role != Role::Terminal,
                permissions: authority.permissions,
            })
            .collect()
    }

    fn list_accounts(&self, bank: BankId, indexes: Range<usize>) -> Vec<TableRow> {
        let accounts = &self.state.accounts;
        let frozen = self.view_registry(&accounts.frozen, |undo| match undo {
            Undo::Frozen(change) => Some(change),
            _ => None,
        });
        let uncommitted_count =
            self.iterate_changes().filter(|undo| matches!(undo, Undo::Opened(_))).count();
        let indexes = indexes.start..indexes.end.min(accounts.count_accounts() - uncommitted_count);
        let balances = self.collect_previous_balances(indexes.clone());
        let create_row = |account: AccountId| {
            let current = accounts.find_account(account)?;
            Some(TableRow::Account {
                account,
                balance: balances.get(&current.index).copied().unwrap_or(current.balance),
                is_frozen: frozen.find_value(&pack_account(account)) == Some(true),
            })
        };
        accounts.iterate_accounts(bank, indexes).filter_map(create_row).collect()
    }

    fn list_caps(&self, indexes: Range<usize>) -> Vec<TableRow> {
        let uncommitted_count =
            self.iterate_changes().filter(|undo| matches!(undo, Undo::ClosedDay(_))).count();
        let day = self.state.closed_days.get_row_count() + 1 - uncommitted_count as Day;
        let create_row = |index: usize| TableRow::Cap {
            bank: BankId(index as u16),
            debit_cap: self.totals.banks[index].debit_cap,
            day,
            net_position: self.totals.banks[index].net_position,
        };
        indexes.map(create_row).collect()
    }
}
