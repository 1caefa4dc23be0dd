//! The open reservations, and the sums that they hold.

use std::collections::hash_map::Entry as MapEntry;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{
    AccountId, BankId, CompactRequest, EntryPosition, Micros, Operation, ReferencedTransfer,
};

use crate::accounts::{AccountKey, pack_account};
use crate::references::ReferenceRecord;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Reservation {
    /// Its operation is a referenced transfer.
    pub(crate) request: CompactRequest,
    pub(crate) key_row: u32,
    /// The record that says it is reserved. The resolution appends a copy with the verdict.
    pub(crate) record: ReferenceRecord,
    pub(crate) deadline: Micros,
    /// Its copy in the other lifetime's table, after a repeat with that lifetime. It has a snapshot
    /// item of its own, so that the bytes of rules version 5 stay.
    #[borsh(skip)]
    pub(crate) other_record: Option<ReferenceRecord>,
}

impl Reservation {
    pub(crate) fn get_transfer(&self) -> &Arc<ReferencedTransfer> {
        let Operation::ReferencedTransfer(transfer) = &self.request.operation else {
            unreachable!("only a referenced transfer is reserved or restored")
        };
        transfer
    }
}

/// What the reservations of one bank's debits hold.
#[derive(Clone, Copy, Default)]
pub(crate) struct BankHold {
    pub amount: u64,
    pub count: u32,
}

/// Only `open` is in snapshots. The sums fit a `u64`, as the supply does.
#[derive(Default)]
pub(crate) struct ReservationTable {
    open: BTreeMap<EntryPosition, Arc<Reservation>>,
    deadlines: BTreeSet<(Micros, EntryPosition)>,
    account_holds: HashMap<AccountKey, u64, ahash::RandomState>,
    bank_holds: Vec<BankHold>,
}

impl ReservationTable {
    pub fn find_reservation(&self, position: EntryPosition) -> Option<&Reservation> {
        self.open.get(&position).map(Arc::as_ref)
    }

    pub fn get_first_deadline(&self) -> Option<(Micros, EntryPosition)> {
        self.deadlines.first().copied()
    }

    #[inline]
    pub fn get_account_hold(&self, account: AccountId) -> u64 {
        if self.account_holds.is_empty() {
            return 0;
        }
        self.account_holds.get(&pack_account(account)).copied().unwrap_or(0)
    }

    #[inline]
    pub fn get_bank_hold(&self, bank: BankId) -> BankHold {
        self.bank_holds.get(usize::from(bank)).copied().unwrap_or_default()
    }

    pub fn insert_reservation(&mut self, reservation: Arc<Reservation>) {
        let position = reservation.record.position;
        let ReferencedTransfer { from, amount, .. } = **reservation.get_transfer();
        let index = usize::from(from.bank);
        self.bank_holds.resize(self.bank_holds.len().max(index + 1), BankHold::default());
        self.bank_holds[index].amount += amount;
        self.bank_holds[index].count += 1;
        *self.account_holds.entry(pack_account(from)).or_default() += amount;
        self.deadlines.insert((reservation.deadline, position));
        self.open.insert(position, reservation);
    }

    pub fn remove_reservation(&mut self, position: EntryPosition) -> Option<Arc<Reservation>> {
        let reservation = self.open.remove(&position)?;
        let ReferencedTransfer { from, amount, .. } = **reservation.get_transfer();
        self.deadlines.remove(&(reservation.deadline, position));
        let bank_hold = &mut self.bank_holds[usize::from(from.bank)];
        (bank_hold.amount, bank_hold.count) = (bank_hold.amount - amount, bank_hold.count - 1);
        if let MapEntry::Occupied(mut hold) = self.account_holds.entry(pack_account(from)) {
            *hold.get_mut() -= amount;
            if *hold.get() == 0 {
                hold.remove();
            }
        }
        Some(reservation)
    }

    pub fn share_reservations(&self) -> Vec<Arc<Reservation>> {
        self.open.values().cloned().collect()
    }
}
