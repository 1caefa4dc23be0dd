//! Which entries a statement or a feed lists.

use crate::{
    AccountId, Block, ConsortiumAction, Entry, EntryPosition, Operation, Outcome, Page, PageScope,
    StatementRow,
};

impl Entry {
    /// Returns the accounts whose balance this entry changed. The matches are exhaustive, so that
    /// a new operation cannot be missing from statements.
    pub fn get_moved_accounts(&self) -> impl Iterator<Item = AccountId> + use<> {
        let accounts = match &self.operation {
            _ if !matches!(self.outcome, Outcome::Settled | Outcome::Applied) => [None; 2],
            Operation::Transfer { from, to, .. } => [Some(*from), Some(*to)],
            Operation::Consortium(request) => match request.proposal.action {
                ConsortiumAction::Issue { account, .. }
                | ConsortiumAction::Withdraw { account, .. } => [Some(account), None],
                ConsortiumAction::SetDebitCap { .. } | ConsortiumAction::SetProtocolRules(_) => {
                    [None; 2]
                }
            },
            Operation::Balance { .. } | Operation::Bank(_) => [None; 2],
        };
        accounts.into_iter().flatten()
    }

    fn is_in_scope(&self, scope: PageScope) -> bool {
        self.get_moved_accounts().any(|account| match scope {
            PageScope::Account(expected) => account == expected,
            PageScope::Bank(bank) => account.bank == bank,
        })
    }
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
