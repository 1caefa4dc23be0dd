//! The ledger tables that a bank's admin key lists.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountId, BankId, Day, Permissions, PublicKey};

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum LedgerTable {
    /// The bank's terminal keys, revoked ones included.
    Terminals,
    /// The bank's accounts.
    Accounts,
    /// Every bank's debit cap and net position.
    Caps,
}

/// A row of a [`LedgerTable`].
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(untagged)]
pub enum TableRow {
    Terminal {
        key: PublicKey,
        is_revoked: bool,
        permissions: Permissions,
    },
    Account {
        account: AccountId,
        #[serde(with = "crate::decimal")]
        balance: u64,
        is_frozen: bool,
    },
    Cap {
        bank: BankId,
        #[serde(with = "crate::decimal::optional")]
        debit_cap: Option<u64>,
        /// The open business day, during which `net_position` has accrued.
        day: Day,
        #[serde(with = "crate::decimal::text")]
        net_position: i128,
    },
}

/// Consecutive rows of a table in one replica's committed state. It carries no proof.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct TablePage {
    pub rows: Vec<TableRow>,
    /// The `start` of the next page, or `None` after the last.
    pub next: Option<u64>,
}
