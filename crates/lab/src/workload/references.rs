//! Gives transfers of the workload a reference: a new one, or one that their bank has used.

use std::collections::{BTreeMap, VecDeque};

use rand::{Rng, RngExt};
use rand_chacha::ChaCha8Rng;
use wulan_types::{
    AccountId, ContentRule, ContentTag, Digest, Micros, Operation, PaymentDate, PaymentTerms,
    Reference, ReplicaId, SECOND, TimeZone,
};

use super::encryption::remove_envelope_marker;
use crate::scenario::WorkloadMix;

/// Few enough that a reuse often races the first request.
const RECENT_PAYMENT_COUNT: usize = 16;
/// Over two default snapshot intervals.
const LATE_REPEAT_DELAY: Micros = 40 * SECOND;
/// The encoded size of a sampled reference, the remittance's digest and an instant payment's terms.
const REFERENCE_OVERHEAD_BYTES: usize = 4 + 32 + 32 + 13;
/// A keyed tag and its rule replace the digest.
pub(crate) const KEYED_REFERENCE_OVERHEAD_BYTES: usize = REFERENCE_OVERHEAD_BYTES + 2;

#[derive(Debug, Clone)]
struct Payment {
    transfer: (AccountId, AccountId, u64),
    reference: Reference,
    remittance: Vec<u8>,
    terms: PaymentTerms,
}

/// The references of one stream of arrivals.
#[derive(Debug, Clone)]
pub(crate) struct ReferenceSource {
    /// The Unix time from which arrivals are due.
    pub started_at: Micros,
    mix: WorkloadMix,
    pub remittance_length: usize,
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
            started_at: 0,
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
        needs_reference: bool,
    ) -> Option<(Operation, Vec<u8>)> {
        let transfer = operation.get_transfer()?;
        if !self.rng.random_bool(self.mix.reference_fraction) && !needs_reference {
            return None;
        }
        let bank = transfer.0.bank;
        let Payment { transfer: (from, to, amount), reference, remittance, terms } =
            (self.late_repeats.get_mut(&bank.0))
                .and_then(|repeats| Some(repeats.pop_front_if(|repeat| repeat.0 <= due)?.1))
                .or_else(|| self.sample_reuse(due, bank.0))
                .unwrap_or_else(|| self.sample_payment(due, transfer));
        let operation = Operation::create_transfer(from, to, amount, Some(reference), &remittance);
        Some((operation.with_terms(terms), remittance))
    }

    fn sample_terms(&mut self, due: Micros) -> PaymentTerms {
        let (now, rng) = (self.started_at + due, &mut self.rng);
        if !rng.random_bool(self.mix.reference_terms_fraction) {
            return PaymentTerms::from_date(PaymentDate::AcceptedAt(now));
        }
        let near_time = (now + SECOND).saturating_sub(rng.random_range(0..2 * SECOND));
        let date = match rng.random_range(0..20) {
            0 => Some(PaymentDate::Day(
                TimeZone::default().get_date(now).add_days(rng.random_range(-1..=1)),
            )),
            1..10 => Some(PaymentDate::AcceptedAt(near_time)),
            _ => None,
        };
        let tag = ContentTag {
            rule: ContentRule::ISO_TRANSACTION,
            digest: Digest([rng.random_range(0..2); 32]),
        };
        PaymentTerms {
            date,
            deadline: rng.random_bool(0.2).then_some(near_time),
            is_rejection_final: rng.random(),
            is_payee_omitted: false,
            content_tag: rng.random_bool(0.2).then_some(tag),
        }
    }

    fn sample_payment(&mut self, due: Micros, transfer: (AccountId, AccountId, u64)) -> Payment {
        let text = format!("{:032x}", self.rng.random::<u128>());
        let mut remittance = vec![0; self.remittance_length];
        self.rng.fill_bytes(&mut remittance);
        remove_envelope_marker(&mut remittance);
        crate::due_time::write_due_time(&self.mix, &mut remittance, due);
        let reference = text.try_into().expect("32 digits are a valid reference");
        let payment = Payment { transfer, reference, remittance, terms: self.sample_terms(due) };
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

    /// Half of the reuses differ in the amount or the remittance. Some others have new terms.
    fn sample_reuse(&mut self, due: Micros, bank: ReplicaId) -> Option<Payment> {
        let recent_payments = self.recent_payments.get(&bank)?;
        if !self.rng.random_bool(self.mix.reference_reuse_fraction) {
            return None;
        }
        let mut payment = recent_payments[self.rng.random_range(0..recent_payments.len())].clone();
        match self.rng.random_range(0..4) {
            0 => payment.transfer.2 += 1,
            1 if payment.remittance.pop().is_none() => payment.remittance.push(0),
            2 if self.mix.reference_terms_fraction > 0.0 => payment.terms = self.sample_terms(due),
            _ => {}
        }
        Some(payment)
    }
}
