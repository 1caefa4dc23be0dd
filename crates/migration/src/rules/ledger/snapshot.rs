//! Snapshots. The first chunks are pages of references and of the duplicate table, most of which
//! the previous snapshot has too. Each later chunk is a sequence of whole [`Item`]s,
//! and the last item is `End`.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use wulan_types::{
    BankId, Chunk, DEFAULT_REFERENCE_SHARE_PERCENT, Day, DecodeError, Digest, Genesis, Height,
    Micros, Permissions, PublicKey, ReferenceLimits, RulesVersion,
};

use crate::rules::ledger::Ledger;
use crate::rules::ledger::accounts::AccountKey;
use crate::rules::ledger::duplicates::Execution;
use crate::rules::ledger::execution_pages::{EXECUTION_PAGE_TAG, ExecutionPages, restore_page};
use crate::rules::ledger::paged_array::PagedArray;
use crate::rules::ledger::references::log::{Page, REFERENCE_PAGE_TAG};
use crate::rules::ledger::references::{KeyUsage, ReferenceTable, TableSnapshot};
use crate::rules::ledger::registry::Rows;
use crate::rules::ledger::returns::{ReturnItem, iterate_return_items};
use crate::rules::ledger::settings::WriteTime;
use crate::rules::ledger::state::{Authority, Totals};

/// One peer supplies a whole chunk, so the longest one decides when a transfer ends.
pub(crate) const MAX_ENCODED_CHUNK_BYTES: usize = 1024 * 1024;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Item {
    Key(PublicKey, Authority),
    OpenedAccount(AccountKey),
    Frozen(AccountKey, bool),
    AppliedProposal(Digest),
    /// The balance offsets of one page that are not zero, by index in the page.
    Balances {
        first_index: u64,
        offsets: Vec<(u8, u64)>,
    },
    /// Only earlier releases write this and `ExecutionWithNonce`.
    Execution(Execution),
    End(Totals),
    ReferenceLimits(BankId, ReferenceLimits),
    ApprovedRulesVersion(RulesVersion),
    ExecutionWithNonce(Execution, u64),
    PinnedReplication(wulan_types::Replication),
    RestrictedKey(PublicKey, Authority, Permissions),
    ClosedDay(Day, Height),
    EnrolmentTime(PublicKey, Micros),
    Member(BankId, crate::rules::ledger::MemberRecord),
    ReferenceShare(BankId, u8),
    /// With the row of its key.
    KeyUsage(u32, KeyUsage),
    SettingTime(Digest, WriteTime),
    Currency(wulan_types::Currency),
    Return((BankId, ReturnItem)),
}

/// One chunk of a snapshot that is being written.
pub struct SnapshotChunk {
    pub digest: Digest,
    /// `None` for a full reference page that only an earlier snapshot holds.
    pub bytes: Option<Bytes>,
}

impl From<Chunk> for SnapshotChunk {
    fn from(Chunk { bytes, digest }: Chunk) -> Self {
        Self { digest, bytes: Some(bytes) }
    }
}

/// The ledger at one height. It shares unchanged pages with the live ledger.
pub struct LedgerSnapshot {
    pub(super) totals: Totals,
    pub(super) keys: Rows<PublicKey, Authority>,
    enrolment_times: Rows<PublicKey, Micros>,
    opened: Rows<AccountKey, ()>,
    frozen: Rows<AccountKey, bool>,
    applied_proposals: Rows<Digest, ()>,
    setting_times: Rows<Digest, WriteTime>,
    closed_days: Rows<Day, Height>,
    balance_offsets: PagedArray<u64>,
    pub executions: ExecutionPages,
    pub references: Vec<TableSnapshot>,
    pub(super) key_usages: PagedArray<KeyUsage>,
}

impl LedgerSnapshot {
    /// Omits zero offsets and expired counters, whose presence in memory depends on local history.
    pub fn iterate_items(&self) -> impl Iterator<Item = Item> {
        let balances = self.balance_offsets.iterate_pages().filter_map(|(first_index, page)| {
            let offsets: Vec<_> =
                (0..).zip(*page).filter(|&(_, offset): &(u8, u64)| offset != 0).collect();
            (!offsets.is_empty())
                .then_some(Item::Balances { first_index: first_index as u64, offsets })
        });
        let keys = self.keys.iterate_rows().map(|(key, authority)| match authority.permissions {
            Permissions::UNRESTRICTED => Item::Key(key, authority),
            permissions => Item::RestrictedKey(key, authority, permissions),
        });
        let shares = (0..).zip(&self.references).filter_map(|(bank, table)| {
            let percent = table.share_percent;
            (percent != DEFAULT_REFERENCE_SHARE_PERCENT)
                .then_some(Item::ReferenceShare(BankId(bank), percent))
        });
        let key_usages = (self.key_usages.iterate_pages())
            .flat_map(|(first_row, page)| (first_row as u32..).zip(page))
            .filter(|(_, usage)| usage.count_references(self.totals.ledger_time) > 0)
            .map(|(row, usage)| Item::KeyUsage(row, *usage));
        keys.chain(self.opened.iterate_rows().map(|(key, ())| Item::OpenedAccount(key)))
            .chain(self.frozen.iterate_rows().map(|(key, is_frozen)| Item::Frozen(key, is_frozen)))
            .chain(self.applied_proposals.iterate_rows().map(|row| Item::AppliedProposal(row.0)))
            .chain(
                self.closed_days.iterate_rows().map(|(day, height)| Item::ClosedDay(day, height)),
            )
            .chain(self.enrolment_times.iterate_rows().map(|row| Item::EnrolmentTime(row.0, row.1)))
            .chain(
                (0..)
                    .zip(self.totals.members.iter().cloned())
                    .map(|row| Item::Member(BankId(row.0), row.1)),
            )
            .chain(self.setting_times.iterate_rows().map(|row| Item::SettingTime(row.0, row.1)))
            .chain(balances)
            .chain(
                (0..)
                    .zip(&self.references)
                    .map(|(bank, table)| Item::ReferenceLimits(BankId(bank), table.limits)),
            )
            .chain(shares)
            .chain(key_usages)
            .chain([Item::ApprovedRulesVersion(self.totals.approved_rules_version)])
            .chain(self.totals.pinned_replication.map(Item::PinnedReplication))
            .chain(self.totals.currency.map(Item::Currency))
            .chain(iterate_return_items(&self.totals.returns).map(Item::Return))
            .chain([Item::End(self.totals.clone())])
    }
}

impl Ledger {
    /// Returns the sum of each bank's balances. It reads every account.
    pub fn sum_bank_balances(&self) -> Vec<u64> {
        self.state.accounts.sum_balances()
    }

    /// Captures the state. The caller has committed or rolled back every block.
    pub fn create_snapshot(&self) -> LedgerSnapshot {
        let state = &self.state;
        LedgerSnapshot {
            totals: state.totals.clone(),
            keys: state.keys.share_rows(),
            enrolment_times: state.enrolment_times.share_rows(),
            opened: state.accounts.opened.share_rows(),
            frozen: state.accounts.frozen.share_rows(),
            applied_proposals: state.applied_proposals.share_rows(),
            setting_times: state.setting_times.share_rows(),
            closed_days: state.closed_days.share_rows(),
            balance_offsets: state.accounts.balance_offsets.clone(),
            executions: self.share_execution_pages(state.totals.ledger_time),
            key_usages: state.key_usages.clone(),
            references: (state.references.iter())
                .map(|table| table.create_snapshot(state.totals.ledger_time))
                .collect(),
        }
    }

    /// Captures the ids that have not expired by `ledger_time`. A snapshot of that time has their pages.
    pub fn share_execution_pages(&self, ledger_time: Micros) -> ExecutionPages {
        ExecutionPages {
            log: self.duplicates.share_log(),
            horizon: self.compute_horizon(ledger_time),
        }
    }

    /// Rebuilds a ledger from the chunks of a snapshot. The full reference pages stay on disk.
    pub fn restore(
        genesis: &Genesis,
        chunks: impl Iterator<Item = Chunk>,
    ) -> Result<Self, DecodeError> {
        let mut ledger = Self::create_without_references(genesis);
        for chunk in chunks {
            if chunk.bytes.starts_with(&[REFERENCE_PAGE_TAG]) {
                let (bank, page) = Page::decode_chunk(&chunk)?;
                ledger.get_reference_table(bank)?.restore_page(page)?;
                continue;
            }
            if let [EXECUTION_PAGE_TAG, page @ ..] = &chunk.bytes[..] {
                restore_page(&mut ledger.duplicates, page)?;
                continue;
            }
            let mut rest = &chunk.bytes[..];
            while !rest.is_empty() {
                let item = Item::deserialize(&mut rest)?;
                let is_last = matches!(item, Item::End(_));
                ledger.restore_item(item)?;
                if is_last {
                    ledger.state.references.iter_mut().for_each(ReferenceTable::finish_restore);
                    ledger.state.derive_base_balances();
                    return Ok(ledger);
                }
            }
        }
        Err(DecodeError("the ledger snapshot lacks its last chunk".into()))
    }

    fn get_reference_table(&mut self, bank: BankId) -> Result<&mut ReferenceTable, DecodeError> {
        let bank_count = self.state.references.len();
        (self.state.references.get_mut(usize::from(bank)))
            .ok_or_else(|| DecodeError(format!("bank is {bank}, expected less than {bank_count}")))
    }

    fn restore_item(&mut self, item: Item) -> Result<(), DecodeError> {
        let state = &mut self.state;
        match item {
            Item::Key(key, authority) => _ = state.keys.set_value(key, authority),
            Item::RestrictedKey(key, authority, permissions) => {
                state.keys.set_value(key, Authority { permissions, ..authority });
            }
            Item::ClosedDay(day, height) => _ = state.closed_days.set_value(day, height),
            Item::EnrolmentTime(key, time) => _ = state.enrolment_times.set_value(key, time),
            Item::SettingTime(digest, time) => _ = state.setting_times.set_value(digest, time),
            Item::Member(bank, record) => {
                let describe_error = |_| DecodeError(format!("member {bank} does not exist"));
                *state.get_member_mut(bank).map_err(describe_error)? = record;
            }
            Item::OpenedAccount(key) => _ = state.accounts.opened.set_value(key, ()),
            Item::Frozen(key, is_frozen) => _ = state.accounts.frozen.set_value(key, is_frozen),
            Item::AppliedProposal(digest) => _ = state.applied_proposals.set_value(digest, ()),
            Item::Balances { first_index, offsets } => {
                for (index_in_page, offset) in offsets {
                    let index = (first_index as usize).saturating_add(index_in_page.into());
                    let account_count = state.accounts.count_accounts();
                    if index >= account_count {
                        return Err(DecodeError(format!(
                            "account index is {index}, expected less than {account_count}"
                        )));
                    }
                    state.accounts.balance_offsets.set_element(index, offset);
                }
            }
            Item::Execution(execution) => self.duplicates.insert_execution(execution),
            Item::ExecutionWithNonce(execution, nonce) => {
                self.duplicates.insert_execution(Execution { nonce, ..execution });
            }
            Item::ReferenceLimits(bank, limits) => self.get_reference_table(bank)?.limits = limits,
            Item::ReferenceShare(bank, percent) => {
                self.get_reference_table(bank)?.share_percent = percent
            }
            Item::KeyUsage(row, usage) => {
                let row_count = state.keys.get_row_count();
                if row >= row_count {
                    return Err(DecodeError(format!(
                        "key row is {row}, expected less than {row_count}"
                    )));
                }
                state.key_usages.set_element(row as usize, usage);
            }
            Item::ApprovedRulesVersion(version) => state.totals.approved_rules_version = version,
            Item::PinnedReplication(mode) => state.totals.pinned_replication = Some(mode),
            Item::Currency(currency) => state.totals.currency = Some(currency),
            Item::Return((bank, item)) => state.restore_return_item(bank, item)?,
            Item::End(totals) => {
                let (bank_count, expected_count) = (totals.banks.len(), state.totals.banks.len());
                if bank_count != expected_count {
                    return Err(DecodeError(format!(
                        "the ledger snapshot has {bank_count} banks, expected {expected_count}"
                    )));
                }
                // The other fields have items of their own.
                let Totals { ledger_time, supply, banks, protocol_rules, .. } = totals;
                state.totals =
                    Totals { ledger_time, supply, banks, protocol_rules, ..state.totals.clone() };
            }
        }
        Ok(())
    }
}
