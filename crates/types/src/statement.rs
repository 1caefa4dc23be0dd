//! Which entries a statement or a feed lists.

use crate::{
    AccountId, BankAction, Block, ConsortiumAction, Entry, EntryPosition, Operation, Outcome, Page,
    PageScope, ReplicaId, StatementRow,
};

impl Entry {
    /// Returns the accounts whose balance this entry changed, the debited one first.
    // No arm is a wildcard, so a new outcome, operation or action does not compile until it is here.
    pub fn get_moved_accounts(&self) -> impl Iterator<Item = AccountId> + use<> {
        let has_effect = match self.outcome {
            Outcome::Settled | Outcome::Applied => true,
            Outcome::Balance(_) | Outcome::Rejected(_) | Outcome::AlreadySettled { .. } => false,
        };
        let (debited, credited) = match &self.operation {
            &Operation::Transfer { from, to, .. } => (Some(from), Some(to)),
            Operation::ReferencedTransfer(transfer) => (Some(transfer.from), Some(transfer.to)),
            Operation::Balance { .. } => (None, None),
            Operation::Bank(action) => match **action {
                BankAction::OpenAccount { .. }
                | BankAction::SetFrozen { .. }
                | BankAction::EnrolTerminal { .. }
                | BankAction::RevokeTerminal { .. }
                | BankAction::Enrol(_) => (None, None),
            },
            Operation::Consortium(request) => match request.proposal.action {
                ConsortiumAction::Issue { account, .. } => (None, Some(account)),
                ConsortiumAction::Withdraw { account, .. } => (Some(account), None),
                ConsortiumAction::SetDebitCap { .. }
                | ConsortiumAction::SetProtocolRules(_)
                | ConsortiumAction::PinReplication(_)
                | ConsortiumAction::ActivateRules { .. }
                | ConsortiumAction::SetReferenceLimits { .. } => (None, None),
            },
        };
        [debited, credited].into_iter().flatten().filter(move |_| has_effect)
    }

    /// Returns whether this entry debited or credited an account of `bank`.
    pub fn has_party(&self, bank: ReplicaId) -> bool {
        self.is_in_scope(PageScope::Bank(bank))
    }

    fn is_in_scope(&self, scope: PageScope) -> bool {
        self.get_moved_accounts().any(|account| match scope {
            PageScope::Account(expected) => account == expected,
            PageScope::Bank(bank) => account.bank == bank,
        })
    }
}

impl EntryPosition {
    /// The `start` that asks for an empty page, whose `next` is the first position that the replica
    /// has not pruned. Every other position at height 0 stands for the start of block 1.
    pub const OLDEST_RETAINED: Self = Self { height: 0, index: u32::MAX };
}

impl Page {
    /// Adds the rows of `block` from `self.next` on. Returns false if one exceeds `row_limit`.
    pub fn append_rows(&mut self, block: &Block, scope: PageScope, row_limit: usize) -> bool {
        let entries = (0..).zip(&block.entries).skip(self.next.index as usize);
        for (index, entry) in entries.filter(|(_, entry)| entry.is_in_scope(scope)) {
            let position = EntryPosition { height: block.header.height, index };
            if self.rows.len() == row_limit {
                self.next = position;
                return false;
            }
            let ledger_time = block.header.ledger_time;
            self.rows.push(StatementRow { position, ledger_time, entry: entry.clone() });
        }
        true
    }
}
