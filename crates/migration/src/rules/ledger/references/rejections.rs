//! The rejections that a bank has asked to be final. Each is a record of its reference table, under
//! a key that only requests with [`FINAL_NONCE_TAG`] look up. So it takes no reference.

use wulan_types::{
    Access, AccountId, CompactRequest, EntryPosition, Micros, Reference, Rejection, decode, encode,
    hash_value,
};

use super::log::{Record, ReferenceKey};
use super::{PaymentDigests, ReferenceExtents, ReferenceLookup, ReferenceReads, ReferenceTable};
use crate::rules::ledger::state::{Authority, State};

const FINAL_NONCE_TAG: u32 = u32::from_le_bytes(*b"last");
const REJECTION_RENEWALS_PER_WINDOW: u64 = 32;

/// Returns whether a record with `reason` was made because a payment had settled under its reference.
pub(super) fn implies_settlement(reason: Rejection) -> bool {
    matches!(reason, Rejection::ReferenceConflict | Rejection::SameAccount)
}

/// Returns the reason that the upper half of a nonce states.
fn decode_renewal_tag(tag: u32) -> Option<Rejection> {
    use Rejection::*;
    let reasons = [
        InsufficientFunds,
        UnknownAccount,
        AccountFrozen,
        DebitCapExceeded,
        LimitReached,
        ReferenceConflict,
        AmountLimitExceeded,
        ReturnExceedsOriginal,
    ];
    reasons.into_iter().find(|&reason| tag.to_le_bytes() == [b'r', b's', b'n', reason as u8])
}

fn compute_rejection_key(reference: &Reference) -> ReferenceKey {
    let digest = hash_value("rejected-reference", reference);
    std::array::from_fn(|index| digest.0[index])
}

/// A record's content starts with the reason and the number of the debited account.
pub(super) const CONTENT_BYTES: usize = 5;

pub(super) fn decode_content(record: Record) -> (Rejection, u32) {
    decode(&record.content[..CONTENT_BYTES]).unwrap_or((Rejection::ReferenceConflict, 0))
}

/// Returns the reason of `record` if the key may learn it. Any key of the bank may learn that a
/// reference was taken.
fn read_reason(record: Record, access: Access) -> Option<Rejection> {
    let (reason, number) = decode_content(record);
    let account = AccountId { bank: access.bank, number };
    (implies_settlement(reason) || access.can_read_account(account)).then_some(reason)
}

impl ReferenceTable {
    /// Like [`Self::look_up_key`], for a key that may have several records.
    fn look_up_latest_record(&self, key: ReferenceKey, ledger_time: Micros) -> ReferenceLookup {
        let record = (self.index.iterate_rows(self.hasher.hash_one(key)))
            .map(|row| self.log.get_record(row as usize))
            .filter(|record| record.holds_key(key, ledger_time))
            .max_by_key(|record| record.position);
        let candidates = self.stored.list_candidates(&key, ledger_time);
        ReferenceLookup { key, ledger_time, record, candidates }
    }
}

impl ReferenceLookup {
    /// Only the latest record counts, so that replicas agree whichever of them are on disk.
    fn find_latest_record(
        &self,
        extents: &ReferenceExtents,
    ) -> Result<Option<Record>, ReferenceReads> {
        if self.record.is_some() {
            return Ok(self.record);
        }
        Ok((extents.iterate_records(&self.candidates)?)
            .filter(|record| record.holds_key(self.key, self.ledger_time))
            .max_by_key(|record| record.position))
    }
}

/// Where the rejection of one reference is or would be, and what a request would record there.
#[derive(Clone, Copy)]
pub(crate) struct RejectionKey {
    pub(super) digests: PaymentDigests,
    account_number: u32,
    /// A transfer from an account to itself states that a payment has settled under the reference.
    states_settlement: bool,
    /// What a request for an amount of zero asks to get instead of `InvalidAmount`.
    stated_reason: Option<Rejection>,
}

impl RejectionKey {
    /// Returns `None` unless the request has the tag and a reference.
    pub(super) fn from_request(
        CompactRequest { id, operation, .. }: &CompactRequest,
    ) -> Option<Self> {
        if id.nonce as u32 != FINAL_NONCE_TAG {
            return None;
        }
        let transfer = operation.get_referenced_transfer()?;
        let renewal_tag = (transfer.amount == 0).then_some((id.nonce >> u32::BITS) as u32);
        Some(Self {
            digests: PaymentDigests {
                bank: transfer.from.bank,
                key: compute_rejection_key(&transfer.reference),
                content: Default::default(),
            },
            account_number: transfer.from.number,
            states_settlement: transfer.from == transfer.to,
            stated_reason: renewal_tag.and_then(decode_renewal_tag),
        })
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

    fn find_rejection(&mut self, key: PaymentDigests) -> Result<Option<Record>, Rejection> {
        self.references[usize::from(key.bank)]
            .look_up_latest_record(key.key, self.totals.ledger_time)
            .find_latest_record(&self.loaded_extents)
            .map_err(|reads| self.defer_block(reads))
    }

    /// Fails if the reference has a recorded rejection.
    pub fn require_no_rejection(
        &mut self,
        authority: Authority,
        key: RejectionKey,
    ) -> Result<(), Rejection> {
        let Some(record) = self.find_rejection(key.digests)? else { return Ok(()) };
        Err(match read_reason(record, authority.get_access()) {
            Some(reason) if implies_settlement(reason) => reason,
            // Clients would report the settled payment as rejected for the recorded reason.
            _ if key.states_settlement => Rejection::SameAccount,
            reason => reason.unwrap_or(Rejection::NotAuthorized),
        })
    }

    /// Returns the request's rejection, or `ReferenceTableFull` if it could not be recorded. A repeat
    /// renews the record, up to [`REJECTION_RENEWALS_PER_WINDOW`] times in a window.
    pub fn record_rejection(
        &mut self,
        key_row: u32,
        RejectionKey { mut digests, account_number, stated_reason, .. }: RejectionKey,
        reason: Rejection,
        position: EntryPosition,
    ) -> Rejection {
        if matches!(
            reason,
            Rejection::NotAuthorized | Rejection::BankSuspended | Rejection::ReferenceTableFull
        ) {
            return reason;
        }
        let window_us = self.references[usize::from(digests.bank)].limits.window_us;
        let min_expiry = (self.totals.ledger_time)
            .saturating_add(window_us - window_us / REJECTION_RENEWALS_PER_WINDOW);
        let mut insert_record = || {
            let content = match self.find_rejection(digests)? {
                Some(record) if decode_content(record).0 == reason => {
                    if record.expires_at >= min_expiry {
                        return Ok(reason);
                    }
                    decode_content(record)
                }
                None if reason == Rejection::InvalidAmount => {
                    (stated_reason.unwrap_or(reason), account_number)
                }
                _ => (reason, account_number),
            };
            self.require_reference_capacity(digests.bank, key_row)?;
            digests.content[..CONTENT_BYTES].copy_from_slice(&encode(&content));
            self.insert_reference(key_row, digests, position);
            Ok(content.0)
        };
        insert_record().unwrap_or_else(|failure| failure)
    }
}
