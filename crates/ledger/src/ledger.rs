//! Block execution, commit and rollback.

use std::borrow::Borrow;
use std::collections::VecDeque;
use std::sync::Arc;

use prefetch_index::prefetch_index;
use wulan_types::{
    Access, AccountId, BankId, BarredBank, CompactRequest, Day, Digest, Entry, EntryPosition,
    Genesis, Height, Lifetime, Micros, Outcome, PageScope, Parameters, Participants, ProtocolRules,
    PublicKey, ReferenceLimits, Refusal, Rejection, RequestId, Rules, RulesVersion,
};

use crate::append::PREFETCH_DISTANCE;
use crate::checkpoint::CheckpointKey;
use crate::duplicates::{DuplicateTable, Execution, get_fingerprint};
use crate::generation_budget::{
    GenerationBudget, MAX_GENERATED_ENTRIES, REPORT_WEIGHT, count_generated_entries,
};
use crate::paged_array::PAGE_LENGTH;
use crate::references::{
    ClaimDigests, PrefetchedBatch, ReferenceEviction, ReferenceExtents, ReferencePrefetch,
    ReferenceReads, TableId, prefetch_operation,
};
use crate::state::{Authority, Role, State, Totals, Undo};
use crate::{BalanceCheckpoint, CommittedView};

/// Few enough requests that their state stays in the first-level cache.
const PREFETCH_LENGTH: usize = 32;
/// How long before its creation a request may execute: 1 s for its clock, and 1 s for ledger time's lag.
pub const MAX_BACKDATING: Micros = 2 * wulan_types::SECOND;

/// The result of one block.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BlockExecution {
    pub entries: Vec<Entry>,
    /// Ordered requests that yield no entry and consume no id, by request digest.
    pub refusals: Vec<(Digest, Refusal)>,
    pub net_positions: Vec<i128>,
    /// The rules after this block.
    pub protocol_rules: ProtocolRules,
    /// The rules version that the latest proposal names, or zero.
    pub approved_rules_version: RulesVersion,
    pub pinned_replication: Option<wulan_types::Replication>,
    pub participants: Arc<Participants>,
    pub closed_day_count: Day,
}

/// What an entry replica does with a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Admission {
    /// Ordering the request yields its receipt. Conflicts and expired requests are new.
    New,
    /// This id has executed with this body. The block may be uncommitted.
    Executed {
        height: Height,
    },
    Refused(Refusal),
}

/// How a request relates to the key registry and the duplicate table.
enum IdStatus {
    Unused { key_row: u32, authority: Authority },
    Conflict,
    Executed { height: Height },
}

struct UncommittedBlock {
    height: Height,
    ledger_time: Micros,
    entry_count: usize,
    previous_totals: Totals,
    undo_log: Vec<Undo>,
    /// The rows of the keys that were valid before it, and that it has changed.
    changed_key_rows: Vec<u32>,
    checkpoint: Option<Box<BalanceCheckpoint>>,
}

/// The replicated ledger, with a stack of uncommitted blocks. Reads see those blocks.
pub struct Ledger {
    pub(crate) parameters: Parameters,
    pub(crate) state: State,
    pub(crate) duplicates: DuplicateTable,
    pub(crate) page_cache: crate::execution_pages::PageCache,
    pub(crate) account_pages: crate::account_pages::AccountPages,
    pub(crate) balance_layers: crate::balance_layers::BalanceLayers,
    uncommitted_blocks: VecDeque<UncommittedBlock>,
    evictions: Vec<ReferenceEviction>,
    checkpoint: Option<Box<BalanceCheckpoint>>,
}

impl Ledger {
    /// Creates the ledger before block 1 of a validated genesis.
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let mut ledger = Self::create_without_references(genesis);
        let count = genesis.parameters.synthetic_reference_count / genesis.members.len() as u32;
        let State { totals, references, rules, .. } = &mut ledger.state;
        for (bank, policy) in
            BankId::enumerate_rows(&mut Arc::make_mut(&mut totals.reference_policy).banks)
        {
            let limits = &mut policy.lifetimes[Lifetime::Standard as usize].limits;
            *limits =
                ReferenceLimits::new(limits.window_us, limits.get_capacity() + u64::from(count));
            references[TableId { bank, lifetime: Lifetime::Standard }]
                .add_synthetic_records(count, rules.keeps_all_records);
        }
        ledger
    }

    pub(crate) fn create_without_references(genesis: &Genesis) -> Self {
        Self {
            parameters: genesis.parameters.clone(),
            state: State::from_genesis(genesis),
            duplicates: DuplicateTable::default(),
            page_cache: Default::default(),
            account_pages: Default::default(),
            balance_layers: Default::default(),
            uncommitted_blocks: VecDeque::new(),
            evictions: Vec::new(),
            checkpoint: None,
        }
    }

    /// Names the signing keys with which the members' replicas have started, for the next blocks.
    pub fn set_active_keys(&mut self, keys: Vec<PublicKey>) {
        self.state.active_keys = keys;
    }

    /// Names the rules of the next blocks' epoch.
    pub fn set_rules(&mut self, rules: Rules) {
        self.state.rules = rules;
    }

    /// Names the latest rules version that every running member supports, for the next blocks.
    pub fn set_common_rules_version(&mut self, version: RulesVersion) {
        self.state.common_rules_version = version;
    }

    /// Names the committee of the next blocks' epoch. It tells whose signatures prove a returned credit.
    pub fn set_committee(&mut self, committee: &wulan_types::Committee) {
        if committee.get_change_count() != self.state.committee.get_change_count() {
            self.state.committee = committee.clone();
        }
    }

    /// Executes verified requests as an uncommitted block, above all earlier heights.
    ///
    /// If an outcome depends on references that are only on disk, it changes nothing and returns
    /// the reads. The caller passes their result to [`Self::add_extents`], and calls again.
    pub fn execute_block<'a, R: Borrow<CompactRequest> + 'a>(
        &mut self,
        height: Height,
        ledger_time: Micros,
        requests: impl Iterator<Item = &'a R>,
    ) -> Result<BlockExecution, ReferenceReads> {
        let requests = Vec::from_iter(requests.map(|request| (request.borrow(), None)));
        self.execute_requests(height, ledger_time, &requests)
    }

    /// Like [`Self::execute_block`], for batches with the lookups of exactly their requests.
    pub fn execute_batches<'a>(
        &mut self,
        height: Height,
        ledger_time: Micros,
        batches: impl Iterator<Item = (&'a [CompactRequest], Option<&'a PrefetchedBatch>)>,
    ) -> Result<BlockExecution, ReferenceReads> {
        let (mut requests, mut prefetch) = (Vec::new(), None);
        for (batch, prefetched) in batches {
            if let Some(prefetched) = prefetched {
                let get_digests = |index| prefetched.get_digests(index, &self.state.references);
                requests.extend(batch.iter().zip((0..batch.len()).map(get_digests)));
            } else {
                let prefetch = prefetch.get_or_insert_with(|| self.state.create_prefetch());
                requests.extend(
                    batch.iter().zip(prefetch.look_up_requests(batch, &mut Default::default())),
                );
            }
        }
        self.execute_requests(height, ledger_time, &requests)
    }

    fn execute_requests(
        &mut self,
        height: Height,
        ledger_time: Micros,
        requests: &[(&CompactRequest, Option<ClaimDigests>)],
    ) -> Result<BlockExecution, ReferenceReads> {
        let previous_totals = self.state.totals.clone();
        let ledger_time = ledger_time.max(previous_totals.ledger_time);
        self.state.totals.ledger_time = ledger_time;
        self.state.prune_returned_amounts();
        self.state.totals.used_approvals.prune_approvals(ledger_time);
        self.state.advance_retention_horizons(previous_totals.ledger_time);
        self.state.undo_log.reserve(3 * requests.len());
        let mut entries = Vec::with_capacity(requests.len());
        let mut refusals = Vec::new();
        self.state.time_out_reservations(height, &mut entries);
        let mut generation_budget = self.create_generation_budget(entries.len(), requests);
        for (index, &(request, digests)) in requests.iter().enumerate() {
            if index % PREFETCH_LENGTH == 0 {
                self.prefetch_state(&requests[index..requests.len().min(index + PREFETCH_LENGTH)]);
            }
            let position = EntryPosition { height, index: entries.len() as u32 };
            match self.execute_request(position, request, digests, &generation_budget) {
                Ok(Some(outcome)) => {
                    entries.push(Entry::new(request, outcome));
                    // An entry has two cache lines.
                    let (digest, offset) = (
                        &entries[position.index as usize].request_digest.0,
                        PREFETCH_DISTANCE * size_of::<Entry>(),
                    );
                    prefetch_index(digest, offset);
                    prefetch_index(digest, offset + 64);
                    let generated = &mut self.state.generated_entries;
                    if let Some(first) = generated.first() {
                        let is_report = first.get_liquidity_report().is_some();
                        let entry_count = if is_report { REPORT_WEIGHT } else { generated.len() };
                        entries.append(generated);
                        if let Some(bank) = self.get_owner(&request.id.terminal) {
                            generation_budget.charge_entries(bank, entry_count);
                        }
                    }
                }
                Ok(None) => {}
                Err(refusal) => refusals.push((request.digest, refusal)),
            }
        }
        if !self.state.missing_reads.is_empty() {
            let undo_log = std::mem::take(&mut self.state.undo_log);
            self.revert_block(height, undo_log, previous_totals);
            return Err(std::mem::take(&mut self.state.missing_reads));
        }
        self.state.loaded_extents.evict_extents();
        entries.extend(self.state.close_due_day(height));
        let net_positions = self.state.totals.banks.iter().map(|bank| bank.net_position).collect();
        let checkpoint = self.state.is_day_end(height).then(|| {
            self.state.start_day();
            BalanceCheckpoint::new(height, &self.state).into()
        });
        self.state.report_alerts(&mut entries);
        let changed_key_rows = self.state.undo_log.iter().filter_map(|undo| match undo {
            Undo::Key(change) if change.previous_value?.role != Role::Revoked => Some(change.row),
            _ => None,
        });
        self.uncommitted_blocks.push_back(UncommittedBlock {
            height,
            ledger_time,
            entry_count: entries.len(),
            previous_totals,
            changed_key_rows: changed_key_rows.collect(),
            undo_log: std::mem::take(&mut self.state.undo_log),
            checkpoint,
        });
        let totals = &self.state.totals;
        Ok(BlockExecution {
            entries,
            refusals,
            net_positions,
            protocol_rules: totals.protocol_rules.clone(),
            approved_rules_version: totals.approved_rules_version,
            pinned_replication: totals.pinned_replication,
            participants: totals.participants.clone(),
            closed_day_count: self.count_closed_days(),
        })
    }

    fn create_generation_budget(
        &self,
        timeout_count: usize,
        requests: &[(&CompactRequest, Option<ClaimDigests>)],
    ) -> GenerationBudget {
        let requests = if self.state.rules.shares_generated_entries { requests } else { &[] };
        let demands = requests.iter().filter_map(|(request, _)| {
            let count = Some(count_generated_entries(&request.operation)).filter(|&own| own > 0)?;
            Some((self.get_owner(&request.id.terminal)?, count))
        });
        GenerationBudget::new(MAX_GENERATED_ENTRIES - timeout_count, demands)
    }

    /// Reads what `requests` will need in short independent loops, so that cache misses overlap.
    fn prefetch_state(&self, requests: &[(&CompactRequest, Option<ClaimDigests>)]) {
        requests.iter().for_each(|(request, _)| prefetch_operation(&request.operation));
        let key_rows =
            self.state.keys.prefetch_rows(requests.iter().map(|(request, _)| &request.id.terminal));
        for ((request, _), key_row) in requests.iter().zip(&key_rows) {
            key_row.inspect(|&row| self.duplicates.prefetch_id(row, &request.id));
        }
        let claims = requests
            .iter()
            .zip(key_rows)
            .filter_map(|((_, digests), row)| digests.as_ref().zip(row));
        self.state.prefetch_claims(claims);
        let transfers = requests.iter().filter_map(|(request, _)| request.operation.get_transfer());
        self.state.accounts.prefetch_accounts(transfers.flat_map(|(from, to, _)| [from, to]));
    }

    /// Returns no outcome for a repeat of an executed request.
    fn execute_request(
        &mut self,
        position: EntryPosition,
        request: &CompactRequest,
        digests: Option<ClaimDigests>,
        generation_budget: &GenerationBudget,
    ) -> Result<Option<Outcome>, Refusal> {
        let (key_row, authority) = match self.classify_request(request)? {
            IdStatus::Unused { key_row, authority } => (key_row, authority),
            IdStatus::Conflict => return Ok(Some(Outcome::Rejected(Rejection::Conflict))),
            IdStatus::Executed { .. } => return Ok(None),
        };
        let RequestId { created_at, nonce, .. } = request.id;
        let window = self.parameters.get_validity_window(created_at);
        if self.state.totals.ledger_time < *window.start() {
            return Err(Refusal::TooEarly);
        }
        // Whoever orders a request can withhold the timestamps that would make its block current.
        if created_at.saturating_sub(self.state.totals.ledger_time) > MAX_BACKDATING {
            return Err(Refusal::Busy);
        }
        if self.state.totals.ledger_time > *window.end() {
            return Ok(Some(Outcome::Rejected(Rejection::Expired)));
        }
        // A refusal leaves the id unused, so the client can encrypt the payment again.
        self.state.totals.key_directory.check_omitted_payee(&request.operation)?;
        if !generation_budget
            .permits_entries(authority.bank, count_generated_entries(&request.operation))
        {
            return Err(Refusal::Busy);
        }
        let (height, fingerprint) = (position.height, get_fingerprint(&request.digest));
        self.duplicates.insert_execution(Execution {
            key_row,
            created_at,
            height,
            fingerprint,
            nonce,
        });
        let state = &mut self.state;
        let result = state.apply_operation(key_row, authority, request, digests, position);
        Ok(Some(result.unwrap_or_else(|reason| {
            state.apply_repeat(authority, request).unwrap_or(Outcome::Rejected(reason))
        })))
    }

    fn classify_request(&self, request: &CompactRequest) -> Result<IdStatus, Refusal> {
        let (key_row, authority) =
            self.state.keys.find_row(&request.id.terminal).ok_or(Refusal::UnknownTerminal)?;
        if request.id.created_at < self.get_horizon() {
            return Err(Refusal::TooOld);
        }
        match self.duplicates.find_execution(key_row, &request.id) {
            // A revoked terminal still gets the receipt of what it paid before.
            Some(execution) if execution.fingerprint == get_fingerprint(&request.digest) => {
                Ok(IdStatus::Executed { height: execution.height })
            }
            _ if authority.role == Role::Revoked => Err(Refusal::UnknownTerminal),
            _ if request.id.has_retired_tag(&request.operation) => Err(Refusal::Malformed),
            // Its entry would pass for one that execution has generated.
            _ if request.operation.is_generated() => Err(Refusal::Malformed),
            Some(_) => Ok(IdStatus::Conflict),
            None => Ok(IdStatus::Unused { key_row, authority }),
        }
    }

    /// Commits the oldest uncommitted block.
    pub fn commit_block(&mut self) {
        if let Some(block) = self.uncommitted_blocks.pop_front() {
            self.checkpoint = block.checkpoint.or(self.checkpoint.take());
            let horizon = self.compute_horizon(block.ledger_time);
            self.duplicates.prune_executions(horizon, block.entry_count);
            // One table for each block bounds the work of a commit.
            if let Some(eviction) = self.evictions.pop() {
                self.state.references.apply_eviction(eviction);
            }
        }
    }

    /// Frees, during the next commits, the pages of a snapshot whose chunks are all written.
    pub fn evict_references(&mut self, evictions: Vec<ReferenceEviction>) {
        self.evictions = evictions;
    }

    /// Supplies the reads that [`Self::execute_block`] has asked for.
    pub fn add_extents(&mut self, extents: ReferenceExtents) {
        self.state.loaded_extents.add_extents(extents);
    }

    /// Returns the balances at the latest committed close of a day, once.
    pub fn take_checkpoint(&mut self) -> Option<Box<BalanceCheckpoint>> {
        self.checkpoint.take()
    }

    /// Undoes all uncommitted blocks.
    pub fn roll_back(&mut self) {
        while let Some(block) = self.uncommitted_blocks.pop_back() {
            self.revert_block(block.height, block.undo_log, block.previous_totals);
        }
    }

    fn revert_block(&mut self, height: Height, undo_log: Vec<Undo>, previous_totals: Totals) {
        self.duplicates.remove_executions_from(height);
        self.state.revert_changes(undo_log);
        self.state.references.truncate_tables(previous_totals.banks.len());
        self.state.totals = previous_totals;
    }

    /// Classifies a request before it is ordered. The caller checks `TooEarly` by its own clock.
    pub fn check_admission(&self, request: &CompactRequest) -> Admission {
        match self.classify_request(request) {
            Ok(IdStatus::Unused { .. } | IdStatus::Conflict) => Admission::New,
            Ok(IdStatus::Executed { height }) => Admission::Executed { height },
            Err(refusal) => Admission::Refused(refusal),
        }
    }

    /// Returns whether a rollback could restore rights of `key`, such as by undoing its revocation.
    pub fn has_uncommitted_key_change(&self, key: &PublicKey) -> bool {
        self.state.keys.find_row(key).is_some_and(|(row, _)| {
            self.uncommitted_blocks.iter().any(|block| block.changed_key_rows.contains(&row))
        })
    }

    /// Returns the height at which `id` executed, if it was created at [`Self::get_horizon`] or later.
    pub fn find_execution(&self, id: &RequestId) -> Option<Height> {
        let (key_row, _) = self.state.keys.find_row(&id.terminal)?;
        let execution = self.duplicates.find_execution(key_row, id)?;
        (id.created_at >= self.get_horizon()).then_some(execution.height)
    }

    /// Returns the ledger time of the latest block, committed or not.
    pub fn get_ledger_time(&self) -> Micros {
        self.state.totals.ledger_time
    }

    /// Returns the ledger time from which a block has an entry even without a request.
    pub fn get_next_event_time(&self) -> Option<Micros> {
        let timeout = self.state.reservations.get_first_deadline().map(|(time, _)| time);
        timeout.into_iter().chain(self.state.totals.calendar.open_day.map(|(_, time)| time)).min()
    }

    /// Returns the oldest creation time that the duplicate table covers.
    pub fn get_horizon(&self) -> Micros {
        self.compute_horizon(self.state.totals.ledger_time)
    }

    pub(crate) fn compute_horizon(&self, ledger_time: Micros) -> Micros {
        ledger_time
            .saturating_sub(self.parameters.validity_after_us)
            .saturating_sub(self.parameters.duplicate_grace_us)
    }

    /// Returns whether the consortium has suspended `bank`.
    pub fn is_suspended(&self, bank: BankId) -> bool {
        self.state.require_active_bank(bank).is_err()
    }

    /// Returns the banks and the nodes of the committed state.
    pub fn get_participants(&self) -> &Arc<Participants> {
        let oldest = self.uncommitted_blocks.front();
        &oldest.map_or(&self.state.totals, |block| &block.previous_totals).participants
    }

    pub fn list_barred_banks(&self) -> Vec<BarredBank> {
        let banks = BankId::list_first(self.state.totals.banks.len());
        (banks.filter(|&bank| self.state.is_admin_barred(bank)))
            .map(|bank| BarredBank { bank, approver: self.state.find_approver(bank) })
            .collect()
    }

    /// Returns whether `account` exists.
    pub fn has_account(&self, account: AccountId) -> bool {
        self.state.accounts.find_account(account).is_some()
    }

    /// Returns the replication mode that the consortium has pinned.
    pub fn get_pinned_replication(&self) -> Option<wulan_types::Replication> {
        self.state.totals.pinned_replication
    }

    /// Returns the rules version that the latest proposal names, or zero.
    pub fn get_approved_rules_version(&self) -> RulesVersion {
        self.state.totals.approved_rules_version
    }

    /// Returns the number of closed business days.
    pub fn count_closed_days(&self) -> Day {
        self.state.closed_days.get_row_count()
    }

    /// Returns the state without the uncommitted blocks.
    pub fn view_committed(&self) -> CommittedView<'_> {
        let blocks = &self.uncommitted_blocks;
        CommittedView {
            state: &self.state,
            totals: blocks.front().map_or(&self.state.totals, |block| &block.previous_totals),
            undo_logs: blocks.iter().map(|block| &block.undo_log[..]).collect(),
        }
    }

    /// Returns the bank of an enrolled terminal or an admin key.
    pub fn get_bank(&self, key: &PublicKey) -> Option<BankId> {
        self.get_access(key).map(|access| access.bank)
    }

    /// Returns the rights of an enrolled terminal or an admin key.
    pub fn get_access(&self, key: &PublicKey) -> Option<Access> {
        let authority = self.state.find_authority(key)?;
        (authority.role != Role::Revoked).then_some(authority.get_access())
    }

    /// Returns the bank of a key, also after its revocation.
    pub fn get_owner(&self, key: &PublicKey) -> Option<BankId> {
        self.state.find_authority(key).map(|authority| authority.bank)
    }

    /// Returns where every checkpoint holds the balance of `scope`.
    pub fn find_checkpoint_key(&self, scope: PageScope) -> Option<CheckpointKey> {
        match scope {
            PageScope::Bank(bank) => Some(CheckpointKey { index: bank.0.into(), base: 0 }),
            PageScope::Account(account) => {
                self.state.accounts.find_account(account).map(|account| CheckpointKey {
                    index: (PAGE_LENGTH + account.index) as u64,
                    base: account.genesis_balance,
                })
            }
        }
    }

    /// Returns `None` while all records are in memory.
    pub fn create_prefetch(&self) -> Option<ReferencePrefetch> {
        let mut tables = self.state.references.iterate_tables();
        tables.any(|table| !table.stored.is_empty()).then(|| self.state.create_prefetch())
    }

    /// Like [`Self::add_extents`], but drops `extents` if the cache is full.
    pub fn add_prefetched_extents(&mut self, extents: ReferenceExtents) {
        if !self.state.loaded_extents.is_full() {
            self.add_extents(extents);
        }
    }
}
