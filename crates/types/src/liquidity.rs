//! The settlement agent's orders, and what a bank can see of its liquidity.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountId, BankId, Date, Day, Micros, PageScope, PublicKey, Reference};

/// The most rules of one bank. Every block evaluates all of them.
pub const MAX_ALERT_RULES: usize = 32;

/// The enrolled key that may create and remove money without a quorum.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct SettlementAgent {
    pub key: PublicKey,
    /// The most that it funds in one business day, and the most that it defunds.
    #[serde(with = "crate::decimal")]
    pub daily_limit: u64,
}

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum FundingDirection {
    Fund,
    Defund,
}

/// Mirrors a transfer in the central bank's system. It takes effect once for each reference, for ever.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct FundingOrder {
    pub direction: FundingDirection,
    pub account: AccountId,
    #[serde(with = "crate::decimal")]
    pub amount: u64,
    pub reference: Reference,
}

/// A condition whose changes a bank gets in its feed.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum AlertRule {
    /// The account's available balance is below `amount`.
    Floor {
        account: AccountId,
        #[serde(with = "crate::decimal")]
        amount: u64,
    },
    /// The account's available balance is above `amount`.
    Ceiling {
        account: AccountId,
        #[serde(with = "crate::decimal")]
        amount: u64,
    },
    /// The bank's net debit and its reservations take at least `percent` of its debit cap.
    CapUsage { percent: u8 },
}

impl AlertRule {
    pub fn get_account(self) -> Option<AccountId> {
        match self {
            Self::Floor { account, .. } | Self::Ceiling { account, .. } => Some(account),
            Self::CapUsage { .. } => None,
        }
    }
}

/// A rule's condition has begun or ceased to hold after a block.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Alert {
    pub bank: BankId,
    pub rule: AlertRule,
    pub is_raised: bool,
    /// The available balance, or the used part of the cap.
    #[serde(with = "crate::decimal")]
    pub value: u64,
}

/// The figures of an account or a bank at one position.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct LiquidityReport {
    pub scope: PageScope,
    #[serde(with = "crate::decimal")]
    pub balance: u64,
    /// The part of `balance` that open reservations hold.
    #[serde(with = "crate::decimal")]
    pub reserved: u64,
    #[serde(with = "crate::decimal")]
    pub available: u64,
    /// Present if `scope` is a bank.
    pub bank: Option<BankLiquidity>,
    /// The open business day.
    pub day: Day,
    /// The date of that day and the time of its close, if a calendar sets them.
    pub date: Option<Date>,
    pub closes_at: Option<Micros>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BankLiquidity {
    #[serde(with = "crate::decimal::text")]
    pub net_position: i128,
    #[serde(with = "crate::decimal::optional")]
    pub debit_cap: Option<u64>,
    /// What the cap still lets the bank pay to other banks.
    #[serde(with = "crate::decimal::optional")]
    pub headroom: Option<u64>,
    /// The open reservations of the bank's debits.
    pub reservation_count: u32,
    /// The rules whose conditions held after the previous block.
    pub raised_alerts: Vec<AlertRule>,
}
