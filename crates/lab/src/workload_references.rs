//! Gives transfers of the workload a reference: a new one, or one that their bank has used.

use std::collections::{BTreeMap, VecDeque};

use rand::{Rng, RngExt};
use rand_chacha::ChaCha8Rng;
use wulan_types::{AccountId, Micros, Operation, Reference, ReplicaId, SECOND};

use crate::scenario::WorkloadMix;

/// Few enough that a reuse often races the first request.
const RECENT_PAYMENT_COUNT: usize = 16;
/// Over two default snapshot intervals.
const LATE_REPEAT_DELAY: Micros = 40 * SECOND;
/// The encoded size of a sampled reference and of the remittance's digest.
const REFERENCE_OVERHEAD_BYTES: usize = 4 + 32 + 32;

#[derive(Debug, Clone)]
struct Payment {
    transfer: (AccountId, AccountId, u64),
    reference: Reference,
    remittance: Vec<u8>,
}

/// The references of one stream of arrivals.
#[derive(Debug, Clone)]
pub(crate) struct ReferenceSource {
    mix: WorkloadMix,
    remittance_length: usize,
    /// Separate from the arrivals', which therefore do not depend on `reference_fraction`.
    rng: ChaCha8Rng,
    recent_payments: BTreeMap<ReplicaId, Vec<Payment>>,
    /// Each bank's payments to repeat, with their earliest times.
    late_repeats: BTreeMap<ReplicaId, VecDeque<(Micros, Payment)>>,
}

impl ReferenceSource {
    /// `remittance_length` is that of a transfer without a reference.
    pub fn new(mix: WorkloadMix, remittance_length: usize, rng: ChaCha8Rng) -> Self {
        let remittance_length = remittance_length.saturating_sub(REFERENCE_OVERHEAD_BYTES);
        Self {
            mix,
            remittance_length,
            rng,
            recent_payments: BTreeMap::new(),
            late_repeats: BTreeMap::new(),
        }
    }

    /// Returns the operation and the remittance that replace `operation`, if it gets a reference.
    pub fn sample_replacement(
        &mut self,
        due: Micros,
        operation: &Operation,
    ) -> Option<(Operation, Vec<u8>)> {
        let transfer = operation.get_transfer()?;
        if !self.rng.random_bool(self.mix.reference_fraction) {
            return None;
        }
        let bank = transfer.0.bank;
        let Payment { transfer: (from, to, amount), reference, remittance } =
            (self.late_repeats.get_mut(&bank.0))
                .and_then(|repeats| Some(repeats.pop_front_if(|repeat| repeat.0 <= due)?.1))
                .or_else(|| self.sample_reuse(bank.0))
                .unwrap_or_else(|| self.sample_payment(due, transfer));
        let operation = Operation::create_transfer(from, to, amount, Some(reference), &remittance);
        Some((operation, remittance))
    }

    fn sample_payment(&mut self, due: Micros, transfer: (AccountId, AccountId, u64)) -> Payment {
        let text = format!("{:032x}", self.rng.random::<u128>());
        let mut remittance = vec![0; self.remittance_length];
        self.rng.fill_bytes(&mut remittance);
        let reference = text.parse().expect("32 digits are a valid reference");
        let payment = Payment { transfer, reference, remittance };
        let recent_payments = self.recent_payments.entry(transfer.0.bank.0).or_default();
        if recent_payments.len() == RECENT_PAYMENT_COUNT {
            // A random eviction lets some payments outlast a fault or the window.
            recent_payments.swap_remove(self.rng.random_range(0..RECENT_PAYMENT_COUNT));
        }
        recent_payments.push(payment.clone());
        // Without late repeats nothing is drawn, so that stored plans keep their workloads.
        let fraction = self.mix.reference_late_repeat_fraction;
        if fraction > 0.0 && self.rng.random_bool(fraction) {
            let repeats = self.late_repeats.entry(transfer.0.bank.0).or_default();
            repeats.push_back((due + LATE_REPEAT_DELAY, payment.clone()));
        }
        payment
    }

    /// Half of the reuses are the same payment. The others differ in the amount or the remittance.
    fn sample_reuse(&mut self, bank: ReplicaId) -> Option<Payment> {
        let recent_payments = self.recent_payments.get(&bank)?;
        if !self.rng.random_bool(self.mix.reference_reuse_fraction) {
            return None;
        }
        let mut payment = recent_payments[self.rng.random_range(0..recent_payments.len())].clone();
        match self.rng.random_range(0..4) {
            0 => payment.transfer.2 += 1,
            1 if payment.remittance.pop().is_none() => payment.remittance.push(0),
            _ => {}
        }
        Some(payment)
    }
}
