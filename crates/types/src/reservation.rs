//! Two-phase payments: which credits a bank accepts first, its answers, and their resolutions.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BlockCertificate, EntryPosition, EntryProof, Micros, Operation, Outcome, Receipt,
    ReferencedTransfer, ReturnReason, SECOND,
};

pub const DEFAULT_ACCEPTANCE_TIMEOUT: Micros = 20 * SECOND;
/// Bounds the time for which a payee can hold another bank's funds.
pub const MAX_ACCEPTANCE_TIMEOUT: Micros = 300 * SECOND;
/// The most answers in one request.
pub const MAX_ANSWERS: usize = 100;

/// The accounts of a bank whose credits from other banks it accepts first.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct AcceptanceRule {
    pub first_account: u32,
    /// Inclusive.
    pub last_account: u32,
    pub timeout_us: Micros,
}

impl AcceptanceRule {
    pub fn validate_ranges(&self) -> Result<(), String> {
        let Self { first_account, last_account, timeout_us } = *self;
        if first_account > last_account {
            return Err(format!(
                "first_account {first_account} exceeds last_account {last_account}"
            ));
        }
        if !(SECOND..=MAX_ACCEPTANCE_TIMEOUT).contains(&timeout_us) {
            return Err(format!(
                "the acceptance timeout is {} s, expected 1 to {} s",
                timeout_us as f64 / SECOND as f64,
                MAX_ACCEPTANCE_TIMEOUT / SECOND
            ));
        }
        Ok(())
    }
}

/// The payee's decision on one reservation.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct ReservationAnswer {
    /// The position of the entry with [`Outcome::Reserved`].
    pub reservation: EntryPosition,
    /// `None` accepts the payment.
    pub decline_reason: Option<ReturnReason>,
}

impl ReservationAnswer {
    pub fn accept(reservation: EntryPosition) -> Self {
        Self { reservation, decline_reason: None }
    }

    pub fn decline(reservation: EntryPosition, reason: ReturnReason) -> Self {
        Self { reservation, decline_reason: Some(reason) }
    }
}

/// The operation of the entry that ends a reservation. That entry has the id and the digest of the
/// payer's request, and the payment's final outcome.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResolvedReservation {
    pub reservation: EntryPosition,
    /// Present if the payee has declined.
    pub reason: Option<ReturnReason>,
    pub transfer: Arc<ReferencedTransfer>,
}

/// The resolutions in one block that a query has asked for.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BlockResolutions {
    pub certificate: BlockCertificate,
    pub proofs: Vec<EntryProof>,
}

impl BlockResolutions {
    pub fn into_receipts(self) -> impl Iterator<Item = Receipt> {
        self.proofs.into_iter().map(move |proof| Receipt::new(proof, self.certificate.clone()))
    }
}

impl Operation {
    pub fn get_resolution(&self) -> Option<&ResolvedReservation> {
        let Self::Resolution(resolution) = self else { return None };
        Some(resolution)
    }
}

impl Receipt {
    /// Returns the reservation whose resolution will be this request's result, if there is one.
    pub fn get_reservation_position(&self) -> Option<EntryPosition> {
        match self.proof.entry.outcome {
            Outcome::Reserved { .. } => Some(self.get_position()),
            Outcome::AlreadyReserved { height, index } => Some(EntryPosition { height, index }),
            _ => None,
        }
    }
}
