//! Which entries are in a bank's feed: its debits and credits, and the rows that move no money.

use serde::Serialize;

use crate::{AccountId, BankId, Entry, Height, Movement, Operation, Outcome};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RowKind {
    /// It has moved money. An accepted reservation is one.
    Posting,
    Reservation,
    /// A reservation has ended without a payment.
    Release,
    Recall,
    DayClose,
    Alert,
}

impl Entry {
    /// Returns the kind of a row between accounts, and those accounts.
    #[inline]
    fn classify_account_row(&self) -> Option<(RowKind, [Option<AccountId>; 2])> {
        if let Some(Movement { from, to, .. }) = self.get_movement() {
            return Some((RowKind::Posting, [from, to]));
        }
        let kind = match (&self.operation, self.outcome) {
            (_, Outcome::Reserved { .. }) => RowKind::Reservation,
            (Operation::Resolution(_), _) => RowKind::Release,
            (Operation::Recall(_), Outcome::Applied) => RowKind::Recall,
            _ => return None,
        };
        let (from, to, _) = self.operation.get_endpoints()?;
        Some((kind, [Some(from), Some(to)]))
    }

    /// Returns `None` for an entry that is in no feed.
    pub fn classify_row(&self) -> Option<RowKind> {
        (self.classify_account_row().map(|(kind, _)| kind))
            .or(self.get_alert().map(|_| RowKind::Alert))
            .or(self.get_closed_day().map(|_| RowKind::DayClose))
    }

    /// Returns the accounts of a posting, a reservation, a release or a recall.
    pub fn get_party_accounts(&self) -> impl Iterator<Item = AccountId> + use<> {
        self.classify_account_row().map_or([None; 2], |(_, own)| own).into_iter().flatten()
    }

    /// Calls `visit` once for each bank that has this entry in its feed. `bank_count` banks exist.
    #[inline]
    pub fn visit_parties(&self, bank_count: usize, mut visit: impl FnMut(BankId)) {
        if let Some((_, accounts)) = self.classify_account_row() {
            let [first, second] = accounts.map(|account| Some(account?.bank));
            first.into_iter().for_each(&mut visit);
            second.filter(|_| second != first).into_iter().for_each(visit);
        } else if let Some(alert) = self.get_alert() {
            visit(alert.bank);
        } else if self.get_closed_day().is_some() {
            BankId::list_first(bank_count).for_each(visit);
        }
    }

    /// Returns whether the feed of `bank` has this entry, provided that the bank exists in its block.
    #[inline]
    pub fn has_party(&self, bank: BankId) -> bool {
        let mut is_party = false;
        self.visit_parties(usize::from(bank) + 1, |party| is_party |= party == bank);
        is_party
    }

    /// Returns whether the feed of `bank` needs a remittance from the request of this entry's block.
    pub fn has_request_for(&self, bank: BankId) -> bool {
        !self.is_generated() && self.get_party_accounts().any(|account| account.bank == bank)
    }

    /// Returns whether the remittance is empty by definition, so that no replica reads a request.
    pub fn has_empty_remittance(&self) -> bool {
        self.operation.get_event().is_some() || self.get_closed_day().is_some()
    }

    /// Returns the block whose batches have the request of this entry of block `height`.
    pub fn get_request_height(&self, height: Height) -> Height {
        self.operation.get_resolution().map_or(height, |own| own.reservation.height)
    }
}
