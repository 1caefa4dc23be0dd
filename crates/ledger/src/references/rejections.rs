//! The rejections that a bank has asked to be final. Each is a record of its reference table, under
//! a key that only requests with [`FINAL_NONCE_TAG`] look up. So it takes no reference.

use wulan_types::{
    CompactRequest, EntryPosition, FINAL_NONCE_TAG, Micros, REJECTION_RENEWALS_PER_WINDOW,
    RecordedRejection, Reference, Rejection, ReplicaId, decode, encode, hash_value,
};

use super::log::{Record, ReferenceKey};
use super::{PaymentDigests, ReferenceExtents, ReferenceLookup, ReferenceReads};
use crate::Ledger;
use crate::state::{Authority, State};

fn compute_rejection_key(reference: &Reference) -> ReferenceKey {
    let digest = hash_value("rejected-reference", reference);
    std::array::from_fn(|index| digest.0[index])
}

fn decode_reason(record: Record) -> Rejection {
    decode(&record.content[..1]).unwrap_or(Rejection::ReferenceConflict)
}

/// The recorded rejection of one reference as of one ledger state. It completes without the ledger.
pub struct RejectionLookup {
    lookup: ReferenceLookup,
    window_us: Micros,
}

impl RejectionLookup {
    /// Returns the latest record, so that replicas agree whichever of them are on disk.
    pub fn find_rejection(
        &self,
        extents: &ReferenceExtents,
    ) -> Result<Option<RecordedRejection>, ReferenceReads> {
        let ReferenceLookup { key, ledger_time, record, ref candidates } = self.lookup;
        let record = match record {
            None => (extents.iterate_records(candidates)?)
                .filter(|record| record.holds_key(key, ledger_time))
                .max_by_key(|record| record.expires_at),
            record => record,
        };
        Ok(record.map(|record| RecordedRejection {
            reason: decode_reason(record),
            position: record.position,
            expires_at: record.expires_at,
            window_us: self.window_us,
        }))
    }
}

impl Ledger {
    /// Looks up the recorded rejection of `reference` in the member `bank`, in the latest state.
    pub fn look_up_rejection(&self, bank: ReplicaId, reference: &Reference) -> RejectionLookup {
        let (table, key) =
            (&self.state.references[usize::from(bank)], compute_rejection_key(reference));
        let mut lookup = table.look_up_key(key, true, self.state.totals.ledger_time);
        let find_later = |record: &Record| {
            table.look_up_key(key, false, record.expires_at.checked_add(1)?).record
        };
        lookup.record = std::iter::successors(lookup.record, find_later).last();
        RejectionLookup { lookup, window_us: table.limits.window_us }
    }
}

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
        Some(Self(PaymentDigests {
            bank: transfer.from.bank,
            key: compute_rejection_key(&transfer.reference),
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
        self.find_rejection(key, self.totals.ledger_time)?
            .map_or(Ok(()), |record| Err(decode_reason(record)))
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
