//! The entries that execution generates, and that therefore have no request in their block.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Alert, Date, Day, LiquidityReport};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LedgerEvent {
    /// The calendar ends `day` with this block.
    DayClose {
        day: Day,
        date: Date,
    },
    Alert(Alert),
    /// Follows the entry of a `ReadLiquidity`, and has its id and its digest.
    Liquidity(LiquidityReport),
}
