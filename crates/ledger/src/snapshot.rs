//! Snapshots. The first chunks are pages of references or their lists, pages of the duplicate table, of balances and of accounts, most
//! of which the previous snapshot has too. Each later chunk is a sequence of whole [`Item`]s,
//! and the last item is `End`.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use wulan_types::{
    AcceptanceRule, AccountId, AgentId, BankId, BankRecord, Chunk, Day, DecodeError, Digest,
    Genesis, Height, Micros, NodeId, NodeRecord, Permissions, PublicKey, RecordStore, RulesVersion,
    WriteTime, encode_into,
};

use crate::Ledger;
use crate::account_pages::{ACCOUNT_PAGE_LENGTH, ACCOUNT_PAGE_TAG, AccountPages};
use crate::accounts::AccountKey;
use crate::balance_layers::{
    BALANCE_PAGE_TAG, BalanceLayers, LayerCounts, iterate_changes, restore_offset,
};
use crate::encryption::{DirectoryItem, iterate_directory_items};
use crate::execution_pages::{EXECUTION_PAGE_TAG, ExecutionPages, PageCache, restore_page};
use crate::liquidity::{AgentState, CalendarState, FundingFingerprint, WatchedRule};
use crate::paged_array::{PAGE_LENGTH, PagedArray};
use crate::references::ReferenceRecord;
use crate::references::{
    REFERENCE_CHUNK_TAGS, ReferenceEviction, ReferenceItem, ReferenceSnapshot, StoredReferences,
};
use crate::registry::Rows;
use crate::reservations::Reservation;
use crate::returns::{ReturnItem, iterate_return_items};
use crate::snapshot_chunk::{MAX_ENCODED_CHUNK_BYTES, SnapshotChunk};
use crate::state::{Authority, Totals};
use crate::used_approvals::ApprovalKey;

/// Exceeds the largest item, which is the totals of 128 banks.
const MAX_ITEM_BYTES: usize = 8 * 1024;

/// One value of a snapshot. A migration writes its first snapshot from these.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Item {
    Key(PublicKey, Authority),
    OpenedAccount(AccountKey),
    Frozen(AccountKey, bool),
    AppliedProposal(Digest),
    /// The balance offsets of one page that differ from those of the layers, by index in the page.
    Balances {
        first_index: u64,
        offsets: Vec<(u8, u64)>,
    },

    End(Totals),
    Reference(ReferenceItem),
    ApprovedRulesVersion(RulesVersion),
    PinnedReplication(wulan_types::Replication),
    RestrictedKey(PublicKey, Authority, Permissions),
    ClosedDay(Day, Height),
    EnrolmentTime(PublicKey, Micros),
    Bank(BankId, BankRecord),
    SettingTime(Digest, WriteTime),
    Currency(wulan_types::Currency),
    Return(ReturnItem),
    Approver(BankId, PublicKey),
    KeyDirectory(DirectoryItem),
    LayerCounts(LayerCounts),
    Node(NodeId, NodeRecord),
    Agent(AgentId, AccountId),
    AcceptanceRule(BankId, AcceptanceRule),
    Reservation(Arc<Reservation>),
    SettlementAgent(AgentState),
    Funding(FundingFingerprint, FundingFingerprint),
    Calendar(CalendarState),
    AlertRules(BankId, Vec<WatchedRule>),
    /// Only snapshots from rules version 6 on have it.
    OpeningCaps(Arc<[Option<u64>]>),
    /// Likewise. It has the approver.
    UsedApproval(ApprovalKey, PublicKey),
    /// Likewise. It replaces the `Reservation` of one that has a record in both tables.
    RenewedReservation(Reservation, ReferenceRecord),
    /// Only snapshots from rules version 7 on have it.
    AgentChange(wulan_types::AgentChange),
}

/// Packs `items` into chunks.
pub fn encode_snapshot_items(mut items: impl Iterator<Item = Item>) -> impl Iterator<Item = Chunk> {
    std::iter::from_fn(move || {
        let mut chunk = Vec::new();
        while chunk.len() + MAX_ITEM_BYTES <= MAX_ENCODED_CHUNK_BYTES
            && let Some(item) = items.next()
        {
            encode_into(&mut chunk, &item);
        }
        (!chunk.is_empty()).then(|| Chunk::new(chunk))
    })
}

/// The parts of a ledger whose chunks later snapshots share.
pub struct LedgerPages {
    references: ReferenceSnapshot,
    executions: ExecutionPages,
    balance_layers: BalanceLayers,
}

impl LedgerPages {
    /// Encodes lazily.
    pub fn encode_chunks(&self) -> impl Iterator<Item = SnapshotChunk<'_>> {
        (self.references.tables.iter().flat_map(|table| table.encode_chunks()))
            .chain(self.executions.encode_chunks())
            .chain(self.balance_layers.encode_chunks().map(SnapshotChunk::from))
    }
}

/// The ledger at one height. It shares unchanged pages with the live ledger.
pub struct LedgerSnapshot {
    totals: Totals,
    keys: Rows<PublicKey, Authority>,
    enrolment_times: Rows<PublicKey, Micros>,
    approvers: Rows<BankId, PublicKey>,
    opened: Rows<AccountKey, ()>,
    account_pages: AccountPages,
    frozen: Rows<AccountKey, bool>,
    applied_proposals: Rows<Digest, ()>,
    setting_times: Rows<Digest, WriteTime>,
    closed_days: Rows<Day, Height>,
    fundings: Rows<FundingFingerprint, FundingFingerprint>,
    reservations: Vec<Arc<Reservation>>,
    balance_offsets: PagedArray<u64>,
    pages: LedgerPages,
}

impl LedgerSnapshot {
    /// Encodes lazily. The bytes depend only on the committed blocks.
    pub fn encode_chunks(&self) -> impl Iterator<Item = SnapshotChunk<'_>> {
        self.pages
            .encode_chunks()
            .chain(self.account_pages.encode_chunks(&self.opened, self.count_account_pages()))
            .chain(encode_snapshot_items(self.iterate_items()).map(SnapshotChunk::from))
    }

    /// They begin together with the page store.
    fn count_account_pages(&self) -> u32 {
        let page_count = self.opened.get_row_count() / ACCOUNT_PAGE_LENGTH;
        self.totals.reference_policy.keeps_records_since.map_or(0, |_| page_count)
    }

    /// Writes the new full pages of references that the chunks only list. The snapshot has `height`.
    pub fn store_pages(&self, store: &dyn RecordStore, height: Height) -> io::Result<()> {
        let tables = self.pages.references.tables.iter();
        store.register_pages(height, tables.map(|table| table.store_pages(store)).try_collect()?);
        Ok(())
    }

    /// Indexes the new full pages once they are written, for [`Ledger::evict_references`].
    pub fn prepare_evictions(&self, store: &dyn RecordStore) -> io::Result<Vec<ReferenceEviction>> {
        let tables = &self.pages.references.tables;
        let total_count = tables.iter().map(|table| table.count_listed_records()).sum();
        tables
            .iter()
            .filter_map(|table| table.prepare_eviction(store, total_count).transpose())
            .collect()
    }

    /// A ledger that uses none of these features has no such item.
    fn iterate_scheme_items(&self) -> impl Iterator<Item = Item> {
        let Totals { agents, acceptance_rules, settlement_agent, calendar, alert_rules, .. } =
            &self.totals;
        let acceptance_rules = BankId::enumerate_rows(acceptance_rules.iter());
        let agent = Some(*settlement_agent).filter(|own| *own != AgentState::default());
        let calendar = Some(calendar.clone()).filter(|own| *own != CalendarState::default());
        let entries = agents.directory.entries.iter();
        (entries.map(|(agent, &account)| Item::Agent(agent.clone(), account)))
            .chain(agents.changes.iter().cloned().map(Item::AgentChange))
            .chain(
                acceptance_rules
                    .filter_map(|(bank, &rule)| Some(Item::AcceptanceRule(bank, rule?))),
            )
            .chain(agent.map(Item::SettlementAgent))
            .chain(self.fundings.iterate_rows().map(|row| Item::Funding(row.0, row.1)))
            .chain(calendar.map(Item::Calendar))
            .chain(alert_rules.iter().map(|(&bank, rules)| Item::AlertRules(bank, rules.clone())))
            .chain(self.reservations.iter().map(|own| match own.other_record {
                Some(record) => Item::RenewedReservation(Reservation::clone(own), record),
                None => Item::Reservation(own.clone()),
            }))
            .chain(
                Some(self.totals.opening_caps.clone())
                    .filter(|caps| !caps.is_empty())
                    .map(Item::OpeningCaps),
            )
    }

    fn iterate_items(&self) -> impl Iterator<Item = Item> {
        let layers = &self.pages.balance_layers;
        let changes = iterate_changes(&layers.offsets, &self.balance_offsets).peekable();
        let balances = changes.batching(|changes| {
            let first_index = changes.peek()?.0 / PAGE_LENGTH * PAGE_LENGTH;
            let offsets = (changes
                .peeking_take_while(|(index, _)| *index < first_index + PAGE_LENGTH))
            .map(|(index, offset)| ((index - first_index) as u8, offset));
            Some(Item::Balances { first_index: first_index as u64, offsets: offsets.collect() })
        });
        let layer_counts = Some(layers.counts).filter(|counts| *counts != LayerCounts::default());
        let keys = self.keys.iterate_rows().map(|(key, authority)| match authority.permissions {
            Permissions::UNRESTRICTED => Item::Key(key, authority),
            permissions => Item::RestrictedKey(key, authority, permissions),
        });
        let opened =
            self.opened.iterate_rows_from(self.count_account_pages() * ACCOUNT_PAGE_LENGTH);
        let participants = &self.totals.participants;
        (BankId::enumerate_rows(&participants.banks)
            .map(|(bank, record)| Item::Bank(bank, record.clone())))
        .chain(participants.nodes.iter().map(|(&node, record)| Item::Node(node, record.clone())))
        .chain(keys)
        .chain(opened.map(|(key, ())| Item::OpenedAccount(key)))
        .chain(self.frozen.iterate_rows().map(|(key, is_frozen)| Item::Frozen(key, is_frozen)))
        .chain(self.applied_proposals.iterate_rows().map(|row| Item::AppliedProposal(row.0)))
        .chain(self.closed_days.iterate_rows().map(|(day, height)| Item::ClosedDay(day, height)))
        .chain(self.enrolment_times.iterate_rows().map(|row| Item::EnrolmentTime(row.0, row.1)))
        .chain(self.setting_times.iterate_rows().map(|row| Item::SettingTime(row.0, row.1)))
        .chain(self.approvers.iterate_rows().map(|(bank, key)| Item::Approver(bank, key)))
        .chain(
            (self.totals.used_approvals.approvers.into_iter())
                .map(|(&key, &approver)| Item::UsedApproval(key, approver)),
        )
        .chain(balances)
        .chain(layer_counts.map(Item::LayerCounts))
        .chain(self.pages.references.iterate_items(&self.totals, &self.keys).map(Item::Reference))
        .chain([Item::ApprovedRulesVersion(self.totals.approved_rules_version)])
        .chain(self.totals.pinned_replication.map(Item::PinnedReplication))
        .chain(self.totals.currency.map(Item::Currency))
        .chain(iterate_return_items(&self.totals.returns).map(Item::Return))
        .chain(iterate_directory_items(&self.totals.key_directory).map(Item::KeyDirectory))
        .chain(self.iterate_scheme_items())
        .chain([Item::End(self.totals.clone())])
    }
}

impl Ledger {
    /// Returns the sum of each bank's balances. It reads every account.
    pub fn sum_bank_balances(&self) -> Vec<u64> {
        self.state.accounts.sum_balances(self.state.totals.banks.len())
    }

    /// Captures the state. The caller has committed or rolled back every block.
    pub fn create_snapshot(&self) -> LedgerSnapshot {
        let state = &self.state;
        LedgerSnapshot {
            totals: state.totals.clone(),
            keys: state.keys.share_rows(),
            enrolment_times: state.enrolment_times.share_rows(),
            approvers: state.approvers.share_rows(),
            opened: state.accounts.opened.share_rows(),
            account_pages: self.account_pages.clone(),
            frozen: state.accounts.frozen.share_rows(),
            applied_proposals: state.applied_proposals.share_rows(),
            setting_times: state.setting_times.share_rows(),
            closed_days: state.closed_days.share_rows(),
            fundings: state.fundings.share_rows(),
            reservations: state.reservations.share_reservations(),
            balance_offsets: state.accounts.balance_offsets.clone(),
            pages: self.capture_pages(state.totals.ledger_time, self.page_cache.clone()),
        }
    }

    /// Ends a layer of balances, after `request_count` requests. Every replica calls this wherever a
    /// snapshot is due, also if it writes none. The caller has committed or rolled back every block.
    pub fn add_balance_layer(&mut self, request_count: u64) {
        if request_count > 0 {
            self.balance_layers.add_layer(&self.state.accounts, request_count);
        }
    }

    /// Captures the pages that a later snapshot of `ledger_time` may have.
    pub fn share_pages(&self, ledger_time: Micros) -> LedgerPages {
        let mut pages = self.capture_pages(ledger_time, self.page_cache.create_copy());
        pages.references.tables.iter_mut().for_each(|table| table.omit_synthetic_pages());
        pages
    }

    fn capture_pages(&self, ledger_time: Micros, cache: PageCache) -> LedgerPages {
        let (log, horizon) = (self.duplicates.share_log(), self.compute_horizon(ledger_time));
        LedgerPages {
            references: self.state.share_references(),
            executions: ExecutionPages { log, horizon, cache },
            balance_layers: self.balance_layers.clone(),
        }
    }

    /// Returns what [`Self::restore_stored`] can reuse for a later snapshot.
    pub fn share_stored_references(&self) -> StoredReferences {
        self.state.references.share_stored_pages()
    }

    /// Rebuilds a ledger from the chunks of a certified snapshot. It reads no chunk after the last.
    /// The references in them are in memory, so only the page store can cause a read.
    pub fn restore(
        genesis: &Genesis,
        chunks: impl Iterator<Item = Chunk>,
    ) -> Result<Self, DecodeError> {
        Self::restore_chunks(Self::create_without_references(genesis), chunks, false)
    }

    /// Like [`Self::restore`], but the full reference pages stay on disk. `chunks` omits those
    /// that [`StoredReferences::retain_pages`] has returned for `known`. Of the others, the index suffices.
    pub fn restore_stored(
        genesis: &Genesis,
        known: StoredReferences,
        chunks: impl Iterator<Item = Chunk>,
    ) -> Result<Self, DecodeError> {
        let mut ledger = Self::create_without_references(genesis);
        ledger.state.references.restore_stored_pages(known);
        Self::restore_chunks(ledger, chunks, true)
    }

    /// Follows a restore from the snapshot at `height`. Returns the pages that `store` lacks.
    /// If there is none, it loads or builds their index.
    pub fn open_pages(
        &self,
        store: &dyn RecordStore,
        height: Height,
    ) -> io::Result<Vec<crate::MissingPage>> {
        let tables = self.state.references.iterate_tables();
        store.register_pages(height, tables.map(|own| own.stored.listed.get_numbers()).collect());
        self.state.references.open_pages(store)
    }

    fn restore_chunks(
        mut ledger: Self,
        chunks: impl Iterator<Item = Chunk>,
        is_stored: bool,
    ) -> Result<Self, DecodeError> {
        // The snapshot has those of the genesis that still apply.
        let totals = &mut ledger.state.totals;
        (totals.agents, totals.acceptance_rules) = Default::default();
        let (mut balance_pages, mut max_bank) = (Vec::new(), BankId(0));
        for chunk in chunks {
            if chunk.bytes.first().is_some_and(|tag| REFERENCE_CHUNK_TAGS.contains(tag)) {
                max_bank = max_bank.max(ledger.state.references.restore_chunk(&chunk, is_stored)?);
                continue;
            }
            if chunk.bytes.starts_with(&[EXECUTION_PAGE_TAG]) {
                restore_page(&mut ledger.duplicates, &ledger.page_cache, &chunk)?;
                continue;
            }
            if chunk.bytes.starts_with(&[ACCOUNT_PAGE_TAG]) {
                ledger.account_pages.restore_page(&mut ledger.state.accounts, &chunk)?;
                continue;
            }
            if chunk.bytes.starts_with(&[BALANCE_PAGE_TAG]) {
                balance_pages.push(chunk);
                continue;
            }
            let mut rest = &chunk.bytes[..];
            while !rest.is_empty() {
                let item = Item::deserialize(&mut rest)?;
                let is_last = matches!(item, Item::End(_));
                // The opened accounts precede these items.
                if (is_last || matches!(item, Item::Balances { .. })) && !balance_pages.is_empty() {
                    let pages = std::mem::take(&mut balance_pages);
                    ledger.balance_layers.restore_layers(&mut ledger.state.accounts, pages)?;
                }
                ledger.restore_item(item)?;
                if is_last {
                    let bank_count = ledger.state.totals.banks.len();
                    if usize::from(max_bank) >= bank_count {
                        return Err(DecodeError(format!("bank {max_bank} does not exist")));
                    }
                    ledger.state.references.truncate_tables(bank_count);
                    ledger.state.references.finish_restore();
                    ledger.state.derive_base_balances();
                    return Ok(ledger);
                }
            }
        }
        Err(DecodeError("the ledger snapshot lacks its last chunk".into()))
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
            Item::Approver(bank, key) => _ = state.approvers.set_value(bank, key),
            Item::SettingTime(digest, time) => _ = state.setting_times.set_value(digest, time),
            Item::Bank(bank, record) => state.restore_bank(bank, record)?,
            Item::Node(node, record) => state.restore_node(node, record),
            Item::OpenedAccount(key) => _ = state.accounts.opened.set_value(key, ()),
            Item::Frozen(key, is_frozen) => _ = state.accounts.frozen.set_value(key, is_frozen),
            Item::AppliedProposal(digest) => _ = state.applied_proposals.set_value(digest, ()),
            Item::Balances { first_index, offsets } => {
                for (index_in_page, offset) in offsets {
                    let index = (first_index as usize).saturating_add(index_in_page.into());
                    restore_offset(&mut state.accounts, index, offset)?;
                }
            }

            Item::Reference(item) => state.restore_reference_item(item)?,
            Item::ApprovedRulesVersion(version) => state.totals.approved_rules_version = version,
            Item::PinnedReplication(mode) => state.totals.pinned_replication = Some(mode),
            Item::Currency(currency) => state.totals.currency = Some(currency),
            Item::Return(item) => state.restore_return_item(item)?,
            Item::KeyDirectory(item) => state.restore_directory_item(item)?,
            Item::LayerCounts(counts) => self.balance_layers.counts = counts,
            Item::Agent(agent, account) => {
                let history = Arc::make_mut(&mut state.totals.agents);
                Arc::make_mut(&mut history.directory).entries.insert(agent, account);
            }
            Item::AgentChange(change) => {
                Arc::make_mut(&mut state.totals.agents).changes.push(change)
            }
            Item::AcceptanceRule(bank, rule) => state
                .set_acceptance_rule(bank, Some(rule))
                .map_err(|_| DecodeError(format!("bank {bank} has the invalid {rule:?}")))?,
            Item::Reservation(reservation) => state.restore_reservation(reservation)?,
            Item::RenewedReservation(reservation, record) => state.restore_reservation(
                Reservation { other_record: Some(record), ..reservation }.into(),
            )?,
            Item::SettlementAgent(agent) => state.totals.settlement_agent = agent,
            Item::Funding(reference, content) => _ = state.fundings.set_value(reference, content),
            Item::Calendar(calendar) => state.totals.calendar = calendar,
            Item::AlertRules(bank, rules) => {
                Arc::make_mut(&mut state.totals.alert_rules).insert(bank, rules);
            }
            Item::UsedApproval(key, approver) => {
                state.totals.used_approvals.insert_approval(key, approver)
            }
            Item::OpeningCaps(caps) => state.totals.opening_caps = caps,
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
