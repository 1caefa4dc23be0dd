//! The proof of a business day's net positions.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::commitments::hash_positions;
use crate::{
    BatchId, BlockSummary, CertifiedBlock, ConsortiumAction, Date, Digest, Entry, LedgerEvent,
    Operation, Outcome, Receipt, compute_summary_digest,
};

/// The number of a business day. Day 1 starts at the genesis.
pub type Day = u32;

impl Entry {
    /// Returns the business day that ends with this entry's block, if this entry closed one.
    pub fn get_closed_day(&self) -> Option<Day> {
        if let Some(&LedgerEvent::DayClose { day, .. }) = self.operation.get_event() {
            return Some(day);
        }
        let Operation::Consortium(request) = &self.operation else { return None };
        let ConsortiumAction::CloseDay { day, .. } = request.proposal.action else { return None };
        (self.outcome == Outcome::Applied).then_some(day)
    }

    /// Returns the date of that day, if the calendar closed it.
    pub fn get_closed_date(&self) -> Option<Date> {
        let &LedgerEvent::DayClose { date, .. } = self.operation.get_event()? else { return None };
        Some(date)
    }
}

/// The receipt of a close, with the values that its header's `summary_digest` covers.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClosedDay {
    pub day: Day,
    /// Each bank's credits minus debits against other banks during the day.
    #[serde(with = "crate::decimal::signed_list")]
    pub positions: Vec<i128>,
    pub batches: Vec<BatchId>,
    pub receipt: Receipt,
    /// `None` for a day that closed before rules version 5.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub positions_proof: Option<PositionsProof>,
}

/// Links a block's batches and net positions to its `summary_digest`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PositionsProof {
    pub salt: Digest,
    pub summary: BlockSummary,
}

impl ClosedDay {
    /// Returns `None` unless `block` closed a day.
    pub fn from_block(certified: &CertifiedBlock) -> Option<Self> {
        let block = &certified.block;
        let mut entries = (0..).zip(&block.entries);
        let (index, day) =
            entries.find_map(|(index, entry)| Some((index, entry.get_closed_day()?)))?;
        let (positions, batches) = (block.net_positions.clone(), block.batches.clone());
        let positions_proof = (block.commitments.as_ref().zip(block.create_summary()))
            .map(|(own, summary)| PositionsProof { salt: own.compute_salt(), summary });
        let receipt = certified.create_receipt(index)?;
        Some(Self { day, positions, batches, receipt, positions_proof })
    }

    /// Returns whether `receipt` closes `day` with `positions`, and those sum to zero. The caller
    /// verifies `receipt`.
    pub fn verify_positions(&self) -> bool {
        let summary_digest = match &self.positions_proof {
            Some(PositionsProof { salt, summary }) => {
                if summary.positions_digest != hash_positions(&self.batches, &self.positions, salt)
                {
                    return false;
                }
                summary.compute_digest()
            }
            None => compute_summary_digest(&self.batches, &self.positions, None),
        };
        self.receipt.proof.entry.get_closed_day() == Some(self.day)
            && self.receipt.certificate.header.summary_digest == summary_digest
            && self.positions.iter().copied().try_fold(0, i128::checked_add) == Some(0)
    }
}
