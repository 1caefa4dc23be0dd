//! Which entries move money, and so are in a statement.

use crate::{
    AccountId, BankAction, BankId, Block, ConsortiumAction, Entry, EntryPosition, FundingDirection,
    Operation, Outcome, Page, PageScope, Posting, QueryKind, StatementRow,
};

/// A page ends with the row that reaches this size, so that it fits one server message.
const MAX_PAGE_BYTES: usize = crate::MAX_SERVER_MESSAGE_BYTES / 4;

/// The money that one entry moved.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Movement {
    /// `None` for an issue or a funding.
    pub from: Option<AccountId>,
    /// `None` for a withdrawal or a defunding.
    pub to: Option<AccountId>,
    pub amount: u64,
}

impl PageScope {
    pub fn contains_account(self, account: AccountId) -> bool {
        match self {
            Self::Account(expected) => account == expected,
            Self::Bank(bank) => account.bank == bank,
        }
    }

    /// Returns the query for a page of this scope.
    pub fn create_query(self, start: EntryPosition, row_limit: u32) -> QueryKind {
        match self {
            Self::Account(account) => QueryKind::Statement { account, start, row_limit },
            Self::Bank(bank) => QueryKind::Feed { bank, start, row_limit },
        }
    }

    pub fn get_bank(self) -> BankId {
        match self {
            Self::Account(AccountId { bank, .. }) | Self::Bank(bank) => bank,
        }
    }
}

impl Entry {
    /// Returns the money that this entry moved. Statements, feeds, their index, the cache and
    /// read permissions all derive from it.
    // No arm is a wildcard, so a new outcome, operation or action does not compile until it is here.
    #[deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]
    pub fn get_movement(&self) -> Option<Movement> {
        match self.outcome {
            Outcome::Settled | Outcome::Applied => {}
            Outcome::Balance(_)
            | Outcome::Rejected(_)
            | Outcome::AlreadySettled { .. }
            | Outcome::Reserved { .. }
            | Outcome::AlreadyReserved { .. }
            | Outcome::AlreadyApplied => {
                return None;
            }
        }
        let (from, to, amount) = match &self.operation {
            Operation::Transfer { .. }
            | Operation::ReferencedTransfer(_)
            | Operation::Resolution(_)
            | Operation::Return(_) => {
                let (from, to, amount) = self.operation.get_transfer()?;
                (Some(from), Some(to), amount)
            }
            Operation::Funding(order) => match order.direction {
                FundingDirection::Fund => (None, Some(order.account), order.amount),
                FundingDirection::Defund => (Some(order.account), None, order.amount),
            },
            Operation::Recall(_)
            | Operation::AnswerReservations(_)
            | Operation::ReadLiquidity { .. }
            | Operation::Event(_)
            | Operation::Balance { .. }
            | Operation::DeclareList(_)
            | Operation::ImportVerdict(_) => {
                return None;
            }
            Operation::Bank(action) | Operation::RenewedBank(action, _) => match **action {
                BankAction::OpenAccount { .. }
                | BankAction::SetFrozen { .. }
                | BankAction::EnrolTerminal { .. }
                | BankAction::RevokeTerminal { .. }
                | BankAction::EnrolRestricted { .. }
                | BankAction::EnrolPartial { .. }
                | BankAction::SetAddresses(_)
                | BankAction::BarAdminPayments
                | BankAction::BarWithApprover { .. }
                | BankAction::EnrolApproved(_)
                | BankAction::PublishKeys { .. }
                | BankAction::SetAcceptance(_)
                | BankAction::SetAlertRules(_)
                | BankAction::Enrol(_) => return None,
            },
            Operation::Consortium(request) => match request.proposal.action {
                ConsortiumAction::Issue { account, amount } => (None, Some(account), amount),
                ConsortiumAction::Withdraw { account, amount } => (Some(account), None, amount),
                ConsortiumAction::SetDebitCap { .. }
                | ConsortiumAction::CloseDay { .. }
                | ConsortiumAction::SetCurrency(_)
                | ConsortiumAction::SetProtocolRules(_)
                | ConsortiumAction::PinReplication(_)
                | ConsortiumAction::SetRetention(_)
                | ConsortiumAction::ExcludeHistory(_)
                | ConsortiumAction::AddBank { .. }
                | ConsortiumAction::CloseBank { .. }
                | ConsortiumAction::AddNode(_)
                | ConsortiumAction::RemoveNode { .. }
                | ConsortiumAction::SetMember { .. }
                | ConsortiumAction::RemoveMember { .. }
                | ConsortiumAction::ReplaceKeys(_)
                | ConsortiumAction::SetSuspended { .. }
                | ConsortiumAction::ForceRules { .. }
                | ConsortiumAction::ActivateRules { .. }
                | ConsortiumAction::SetReferenceShare { .. }
                | ConsortiumAction::SetInstantReferenceLimits { .. }
                | ConsortiumAction::SetTimeZone(_)
                | ConsortiumAction::SetApprover { .. }
                | ConsortiumAction::RequireEncryption
                | ConsortiumAction::SetRegulator { .. }
                | ConsortiumAction::UpdateAgents(_)
                | ConsortiumAction::SetSettlementAgent(_)
                | ConsortiumAction::SetCalendar(_)
                | ConsortiumAction::SetReferenceLimits { .. } => return None,
            },
        };
        Some(Movement { from, to, amount })
    }

    /// Returns the accounts whose balance this entry changed, the debited one first.
    pub fn get_moved_accounts(&self) -> impl Iterator<Item = AccountId> + use<> {
        let accounts =
            self.get_movement().map_or([None; 2], |Movement { from, to, .. }| [from, to]);
        accounts.into_iter().flatten()
    }

    /// Returns whether this entry debited or credited an account of `scope`.
    pub fn is_in_scope(&self, scope: PageScope) -> bool {
        self.get_moved_accounts().any(|account| scope.contains_account(account))
    }
}

impl EntryPosition {
    /// The `start` for which an SDK returns an empty page, whose `next` is the first block that every
    /// member must store. Other positions at height 0 stand for block 1.
    pub const OLDEST_RETAINED: Self = Self { height: 0, index: u32::MAX };
}

impl std::fmt::Display for EntryPosition {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}:{}", self.height, self.index)
    }
}

impl std::str::FromStr for EntryPosition {
    type Err = crate::DecodeError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_parts = |(height, index): (&str, &str)| {
            Some(Self { height: height.parse().ok()?, index: index.parse().ok()? })
        };
        (text.split_once(':').and_then(parse_parts))
            .ok_or_else(|| crate::DecodeError("expected HEIGHT:INDEX, such as 1200:0".into()))
    }
}

impl Block {
    fn iterate_rows(
        &self,
        scope: PageScope,
        first_index: u32,
    ) -> impl Iterator<Item = StatementRow> {
        let entries = (0..).zip(&self.entries).skip(first_index as usize);
        entries.filter(move |(_, entry)| entry.is_in_scope(scope)).map(|(index, entry)| {
            StatementRow {
                position: EntryPosition { height: self.header.height, index },
                ledger_time: self.header.ledger_time,
                entry: entry.clone(),
            }
        })
    }

    /// Lists all rows of `scope`, however many pages they would fill.
    pub fn list_postings(&self, scope: PageScope) -> Vec<Posting> {
        self.iterate_rows(scope, 0).filter_map(|row| Posting::from_row(&row)).collect()
    }
}

impl Page {
    /// Adds the rows of `block` from `self.next` on. Returns false if one does not fit.
    #[must_use]
    pub fn append_rows(&mut self, block: &Block, scope: PageScope, row_limit: usize) -> bool {
        let measure_row = |row: &StatementRow| borsh::object_length(row).unwrap_or(MAX_PAGE_BYTES);
        let mut byte_count: Option<usize> = None;
        for row in block.iterate_rows(scope, self.next.index) {
            let byte_count =
                byte_count.get_or_insert_with(|| self.rows.iter().map(measure_row).sum());
            if self.rows.len() == row_limit || *byte_count >= MAX_PAGE_BYTES {
                self.next = row.position;
                return false;
            }
            *byte_count += measure_row(&row);
            self.rows.push(row);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{TestCluster, create_header};
    use crate::{Digest, MAX_SERVER_MESSAGE_BYTES, PublicKey, RequestId, encode};

    #[test]
    fn pages_of_the_largest_entries_fit_a_server_message() {
        let (keys, account) = (TestCluster::new(4), AccountId { bank: BankId(1), number: 0 });
        let admins = std::iter::repeat_n(keys.create_signer("admin", 0, 0), 1_360);
        let entry = Entry {
            id: RequestId::new(PublicKey::default(), 1),
            request_digest: Digest::default(),
            operation: keys.approve_action(
                ConsortiumAction::Issue { account, amount: 1 },
                0,
                admins,
            ),
            outcome: Outcome::Applied,
        };
        let create_block = |height| Block {
            header: create_header(height, &[]),
            entries: vec![entry.clone(); 5],
            cut: Default::default(),
            batches: Vec::new(),
            net_positions: Vec::new(),
            commitments: None,
            decision: Default::default(),
        };
        let (mut next, mut positions) = (EntryPosition { height: 1, index: 0 }, Vec::new());
        while next.height <= 10 {
            let mut page = Page { next, ..Page::default() };
            while page.next.height <= 10
                && page.append_rows(
                    &create_block(page.next.height),
                    PageScope::Bank(BankId(1)),
                    1_000,
                )
            {
                page.next = EntryPosition { height: page.next.height + 1, index: 0 };
            }
            assert!(encode(&page).len() < MAX_SERVER_MESSAGE_BYTES / 2);
            positions.extend(page.rows.iter().map(|row| row.position));
            next = page.next;
        }
        assert_eq!(positions.len(), 50);
        assert!(positions.is_sorted_by(|left, right| left < right));
    }
}
