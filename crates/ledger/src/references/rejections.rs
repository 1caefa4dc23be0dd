//! The rejections that a bank has asked to be final. Each is a record of its reference table, under
//! a key that only requests with [`FINAL_NONCE_TAG`] look up. So it takes no reference.

use wulan_types::{
    CompactRequest, EntryPosition, FINAL_NONCE_TAG, Micros, REJECTION_RENEWALS_PER_WINDOW,
    Rejection, decode, encode, hash_value,
};

use super::PaymentDigests;
use super::log::Record;
use crate::state::{Authority, State};

/// Where the rejection of one reference is, or would be.
#[derive(Clone, Copy)]
pub(crate) struct RejectionKey(pub(super) PaymentDigests);

impl RejectionKey {
    /// Returns `None` unless the request has the tag and a reference.
    pub(super) fn from_request(
        CompactRequest { id, operation, .. }: &CompactRequest,
    ) -> Option<Self> {
        if id.nonce as u32 != FINAL_NONCE_TAG {
            return None;
        }
        let transfer = operation.get_referenced_transfer()?;
        let digest = hash_value("rejected-reference", &transfer.reference);
        Some(Self(PaymentDigests {
            bank: transfer.from.bank,
            key: std::array::from_fn(|index| digest.0[index]),
            content: Default::default(),
            may_be_stored: true,
        }))
    }
}

impl State {
    /// Returns `None` unless `request` has the tag, and its key may debit the account.
    pub fn find_rejection_key(
        &self,
        authority: Authority,
        request: &CompactRequest,
    ) -> Option<RejectionKey> {
        let key = RejectionKey::from_request(request)?;
        let account = request.operation.get_referenced_transfer()?.from;
        (self.rules_version >= 4 && authority.get_access().can_debit_account(account))
            .then_some(key)
    }

    /// Returns a record that is still held at `time`. All held ones have the same reason.
    fn find_rejection(
        &mut self,
        key: PaymentDigests,
        time: Micros,
    ) -> Result<Option<Record>, Rejection> {
        self.references[usize::from(key.bank)]
            .look_up_key(key.key, true, time)
            .find_record(&self.loaded_extents)
            .map_err(|reads| self.defer_block(reads))
    }

    /// Fails with the recorded rejection, if there is one.
    pub fn require_no_rejection(
        &mut self,
        RejectionKey(key): RejectionKey,
    ) -> Result<(), Rejection> {
        self.find_rejection(key, self.totals.ledger_time)?.map_or(Ok(()), |record| {
            Err(decode(&record.content[..1]).unwrap_or(Rejection::ReferenceConflict))
        })
    }

    /// Returns `reason`, or `ReferenceTableFull` if it could not be recorded. A repeat renews the
    /// record, up to [`REJECTION_RENEWALS_PER_WINDOW`] times in a window.
    pub fn record_rejection(
        &mut self,
        key_row: u32,
        RejectionKey(mut key): RejectionKey,
        reason: Rejection,
        position: EntryPosition,
    ) -> Rejection {
        let window_us = self.references[usize::from(key.bank)].limits.window_us;
        let min_expiry = (self.totals.ledger_time)
            .saturating_add(window_us - window_us / REJECTION_RENEWALS_PER_WINDOW);
        let mut insert_record = || {
            if reason.is_recordable() && self.find_rejection(key, min_expiry)?.is_none() {
                self.require_reference_capacity(key.bank, key_row)?;
                key.content[0] = encode(&reason)[0];
                self.insert_reference(key_row, key, position);
            }
            Ok(())
        };
        insert_record().err().unwrap_or(reason)
    }
}
