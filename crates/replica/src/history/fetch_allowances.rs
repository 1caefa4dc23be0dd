//! What each bank's queries may fetch beyond the background rate.
//!
//! A feed must keep up with its bank's payments, however busy the cluster is. So those payments
//! earn the allowance, and a reader cannot cause more traffic than a multiple of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use wulan_types::{BankId, Batch};

use crate::transfer::{FetchPolicy, MissingPayload};

/// Enough for two readers, or for one that catches up.
const TRAFFIC_FACTOR: usize = 2;
const MAX_ALLOWANCE_BYTES: usize = 32 << 20;

#[derive(Default)]
pub(super) struct FetchAllowances(BTreeMap<BankId, usize>);

impl FetchAllowances {
    /// Raises the allowances of the parties to those transfers in the executed `batches` that a
    /// query may have to fetch.
    pub fn add_batches(&mut self, batches: &[Arc<Batch>]) {
        for batch in batches.iter().filter(|batch| batch.is_coded() && !batch.is_full()) {
            let byte_count = TRAFFIC_FACTOR * batch.get_full_length() / batch.requests.len().max(1);
            let transfers = batch.requests.iter().filter_map(|own| own.operation.get_transfer());
            for (from, to, _) in transfers {
                for bank in [from.bank, to.bank] {
                    self.raise_allowance(bank, byte_count);
                }
            }
        }
    }

    pub fn add_allowances(&mut self, earned: Self) {
        for (bank, byte_count) in earned.0 {
            self.raise_allowance(bank, byte_count);
        }
    }

    fn raise_allowance(&mut self, bank: BankId, byte_count: usize) {
        // A rejected transfer may name any bank, but there are only 2^16 ids.
        let allowance = self.0.entry(bank).or_default();
        *allowance = MAX_ALLOWANCE_BYTES.min(*allowance + byte_count);
    }

    /// Charges `missing` to the allowance of `bank`, if that suffices. Returns the fetch's policy.
    pub fn charge_fetch(&mut self, bank: BankId, missing: &[MissingPayload]) -> FetchPolicy {
        let byte_count = missing.iter().map(MissingPayload::estimate_bytes).sum();
        match self.0.get_mut(&bank) {
            Some(allowance) if *allowance >= byte_count => {
                *allowance -= byte_count;
                FetchPolicy::Prepaid
            }
            _ => FetchPolicy::Interactive,
        }
    }
}
