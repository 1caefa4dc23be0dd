//! The rejections that a bank has asked to be final. Each is a record of its reference table, under
//! a key that only requests with [`FINAL_NONCE_TAG`] look up. So it takes no reference.

use wulan_types::{
    CompactRequest, EntryPosition, FINAL_NONCE_TAG, Rejection, decode, encode, hash_value,
};

use super::PaymentDigests;
use crate::state::{Authority, State};

/// Where the rejection of one reference is, or would be.
#[derive(Clone, Copy)]
pub(crate) struct RejectionKey(PaymentDigests);

impl State {
    /// Returns `None` unless `request` has the tag, and its key may debit the account.
    pub fn find_rejection_key(
        &self,
        authority: Authority,
        CompactRequest { id, operation, .. }: &CompactRequest,
    ) -> Option<RejectionKey> {
        if id.nonce as u32 != FINAL_NONCE_TAG || self.rules_version < 4 {
            return None;
        }
        let transfer = (operation.get_referenced_transfer())
            .filter(|transfer| authority.get_access().can_debit_account(transfer.from))?;
        let digest = hash_value("rejected-reference", &transfer.reference);
        Some(RejectionKey(PaymentDigests {
            bank: transfer.from.bank,
            key: std::array::from_fn(|index| digest.0[index]),
            content: Default::default(),
            may_be_stored: true,
        }))
    }

    /// Fails with the recorded rejection, if there is one.
    pub fn require_no_rejection(
        &mut self,
        RejectionKey(key): RejectionKey,
    ) -> Result<(), Rejection> {
        let record = self.references[usize::from(key.bank)]
            .look_up_key(key.key, true, self.totals.ledger_time)
            .find_record(&self.loaded_extents)
            .map_err(|reads| self.defer_block(reads))?;
        record.map_or(Ok(()), |record| {
            Err(decode(&record.content[..1]).unwrap_or(Rejection::ReferenceConflict))
        })
    }

    /// Returns `reason`, or `ReferenceTableFull` if it could not be recorded. A repeated rejection is
    /// recorded again, because each must hold for a window.
    pub fn record_rejection(
        &mut self,
        key_row: u32,
        RejectionKey(mut key): RejectionKey,
        reason: Rejection,
        position: EntryPosition,
    ) -> Rejection {
        if reason.is_recordable() {
            if let Err(rejection) = self.require_reference_capacity(key.bank, key_row) {
                return rejection;
            }
            key.content[0] = encode(&reason)[0];
            self.insert_reference(key_row, key, position);
        }
        reason
    }
}
