//! Predicts whether a request makes every replica read records from its disk.

use wulan_types::{BankId, CompactRequest, Lifetime};

use super::TableId;
use super::claim::Claim;
use super::record::{ReferenceKey, truncate_key};
use super::table::TableLookup;
use crate::Ledger;

/// One request in this many also probes the filters with a key that no record has.
const SAMPLE_PERIOD: u8 = 8;

/// What the filters say of some requests.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ReadEstimate {
    /// The requests that need a read.
    pub read_count: u32,
    /// Its mean is how many would need one if all their references were new.
    pub false_positive_count: u32,
}

impl std::iter::Sum for ReadEstimate {
    fn sum<I: Iterator<Item = Self>>(estimates: I) -> Self {
        estimates.fold(Self::default(), |sum, own| Self {
            read_count: sum.read_count + own.read_count,
            false_positive_count: sum.false_positive_count + own.false_positive_count,
        })
    }
}

impl Ledger {
    /// The key of `request` belongs to `bank`.
    pub fn estimate_read(&self, bank: BankId, request: &CompactRequest) -> ReadEstimate {
        let Some(claim) = Claim::from_operation(&request.operation) else {
            return ReadEstimate::default();
        };
        // The prefetch also looks up a payment from another bank's account.
        let bank = claim.get_account().map_or(bank, |account| account.bank);
        let (state, ids) = (&self.state, Lifetime::ALL.map(|lifetime| TableId { bank, lifetime }));
        if usize::from(bank) >= state.references.count_banks()
            || ids.iter().all(|&id| state.references[id].stored.is_empty())
        {
            return ReadEstimate::default();
        }
        let needs_read = |key: ReferenceKey| {
            ids.iter().any(|&id| {
                let mut lookup = TableLookup::new(key, state.get_retention_horizon(id));
                state.references[id].stored.extend_lookup(&mut lookup);
                lookup.needs_reads()
            })
        };
        let second_key = claim.remove_spaces().map(|own| Claim::from_subject(&own).compute_key());
        let is_sampled = request.digest.0[31].is_multiple_of(SAMPLE_PERIOD);
        let is_false_positive = is_sampled && needs_read(truncate_key(&request.digest));
        ReadEstimate {
            read_count: (needs_read(claim.compute_key()) || second_key.is_some_and(needs_read))
                .into(),
            false_positive_count: u32::from(is_false_positive) * u32::from(SAMPLE_PERIOD),
        }
    }
}
