//! The limits that a bank sets on one of its terminal keys.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountId, BankAction, BankId, Enrolment, Entry, PageScope};

/// Which accounts of its bank a key may read and debit, and by how much.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Permissions {
    pub first_account: u32,
    /// Inclusive.
    pub last_account: u32,
    /// The largest amount of one transfer. Zero makes the key read-only.
    #[serde(with = "crate::decimal")]
    pub max_amount: u64,
}

impl Permissions {
    /// Returns whether these permit a payment that `other` does not.
    pub fn permits_more_payments(self, other: Self) -> bool {
        let has_other_account =
            self.first_account < other.first_account || self.last_account > other.last_account;
        self.max_amount > other.max_amount || (self.max_amount > 0 && has_other_account)
    }

    pub const UNRESTRICTED: Self =
        Self { first_account: 0, last_account: u32::MAX, max_amount: u64::MAX };

    /// Returns whether the account range is every account of the bank.
    pub fn has_all_accounts(&self) -> bool {
        (self.first_account, self.last_account) == (0, u32::MAX)
    }
}

impl Default for Permissions {
    fn default() -> Self {
        Self::UNRESTRICTED
    }
}

/// New values for some of a key's [`Permissions`].
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct PermissionUpdate {
    /// The first and the last account number.
    pub accounts: Option<(u32, u32)>,
    #[serde(with = "crate::decimal::optional")]
    pub max_amount: Option<u64>,
}

impl PermissionUpdate {
    /// Returns `current` with the values of this update.
    pub fn apply_to(self, current: Permissions) -> Permissions {
        let (first_account, last_account) =
            self.accounts.unwrap_or((current.first_account, current.last_account));
        let max_amount = self.max_amount.unwrap_or(current.max_amount);
        Permissions { first_account, last_account, max_amount }
    }

    /// Returns the action that enrols a key with these limits.
    pub fn create_action(self, enrolment: Enrolment) -> BankAction {
        match self {
            Self { accounts: None, max_amount: None } => BankAction::Enrol(enrolment),
            update => BankAction::EnrolPartial { enrolment, update },
        }
    }
}

/// The bank and the rights of a key that is not revoked.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Access {
    pub bank: BankId,
    pub is_admin: bool,
    pub permissions: Permissions,
}

impl Access {
    pub fn can_read_account(&self, account: AccountId) -> bool {
        let Permissions { first_account, last_account, .. } = self.permissions;
        account.bank == self.bank && (first_account..=last_account).contains(&account.number)
    }

    pub fn can_debit_account(&self, account: AccountId) -> bool {
        self.can_read_account(account) && self.permissions.max_amount > 0
    }

    pub fn can_read_scope(&self, scope: PageScope) -> bool {
        match scope {
            PageScope::Account(account) => self.can_read_account(account),
            PageScope::Bank(bank) => bank == self.bank && self.permissions.has_all_accounts(),
        }
    }

    /// Like [`Self::can_read_entry`], but also for a payment that has moved nothing.
    pub fn can_read_payment(&self, entry: &Entry) -> bool {
        self.can_read_entry(entry)
            || entry.operation.get_payer().is_some_and(|payer| self.can_read_account(payer))
    }

    /// Returns whether `entry` is a row of an account that the key may read, or an event for it.
    pub fn can_read_entry(&self, entry: &Entry) -> bool {
        entry.get_party_accounts().any(|account| self.can_read_account(account))
            || entry.get_liquidity_report().is_some_and(|report| self.can_read_scope(report.scope))
            || (entry.has_party(self.bank) && self.permissions.has_all_accounts())
    }
}
