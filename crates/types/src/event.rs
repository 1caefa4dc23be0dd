//! The entries that execution generates, and that therefore have no request in their block.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Alert, Date, Day, Digest, Entry, LiquidityReport, Micros, Operation, Outcome, PublicKey,
    RequestId,
};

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

impl Operation {
    /// Returns whether only execution may create it. The ledger refuses a request that has one.
    pub fn is_generated(&self) -> bool {
        matches!(self, Self::Resolution(_) | Self::Event(_))
    }

    pub fn get_event(&self) -> Option<&LedgerEvent> {
        let Self::Event(event) = self else { return None };
        Some(event)
    }
}

impl Entry {
    /// Creates the entry of an event that no request has caused. Its key and its digest are zero.
    pub fn from_event(ledger_time: Micros, event: LedgerEvent) -> Self {
        Self {
            id: RequestId::new(PublicKey::default(), ledger_time),
            request_digest: Digest::default(),
            operation: Operation::Event(event.into()),
            outcome: Outcome::Applied,
        }
    }

    pub fn is_generated(&self) -> bool {
        self.operation.is_generated()
    }

    pub fn get_alert(&self) -> Option<&Alert> {
        let LedgerEvent::Alert(alert) = self.operation.get_event()? else { return None };
        Some(alert)
    }

    pub fn get_liquidity_report(&self) -> Option<&LiquidityReport> {
        let LedgerEvent::Liquidity(report) = self.operation.get_event()? else { return None };
        Some(report)
    }
}
