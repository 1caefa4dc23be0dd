//! The credits that await this bank's acceptance.

use std::collections::HashMap;

use parking_lot::Mutex;
use wulan_payment_file::iso20022::{AnsweredCredit, CreditName};
use wulan_types::{BankId, EntryPosition, Reference};

/// The index has up to twice as many references. A miss costs only a query.
const GENERATION_LENGTH: usize = 250_000;

type Generation = HashMap<Reference, Vec<(BankId, EntryPosition)>>;

/// The reservations that this process has sent to a hub as events, the latest generation first.
#[derive(Default)]
pub(crate) struct ReservationIndex(Mutex<[Generation; 2]>);

impl ReservationIndex {
    pub fn add_reservation(
        &self,
        payer_bank: BankId,
        reference: &Reference,
        position: EntryPosition,
    ) {
        let mut generations = self.0.lock();
        if generations[0].len() >= GENERATION_LENGTH {
            let current = std::mem::take(&mut generations[0]);
            let expired = std::mem::replace(&mut generations[1], current);
            // Freeing it takes tens of milliseconds.
            std::thread::spawn(move || drop(expired));
        }
        let reservations = generations[0].entry(reference.clone()).or_default();
        if !reservations.contains(&(payer_bank, position)) {
            reservations.push((payer_bank, position));
        }
    }

    pub fn find_reservation(&self, credit: &AnsweredCredit) -> Option<EntryPosition> {
        let (AnsweredCredit::Name(CreditName { reference, .. })
        | AnsweredCredit::Position(_, reference)) = credit;
        let is_match = |&&(bank, position): &&(_, _)| match credit {
            AnsweredCredit::Name(name) => name.payer_bank == bank,
            AnsweredCredit::Position(expected, _) => *expected == position,
        };
        let generations = self.0.lock();
        let reservations = generations.iter().flat_map(|own| own.get(reference)).flatten();
        reservations.filter(is_match).map(|&(_, position)| position).max()
    }
}
