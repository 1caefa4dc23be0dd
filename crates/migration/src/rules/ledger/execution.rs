//! Block execution, commit and rollback.

use std::collections::VecDeque;

use wulan_types::{
    CompactRequest, Day, Digest, Entry, EntryPosition, Genesis, Height, Micros, Outcome,
    Parameters, ProtocolRules, PublicKey, Refusal, Rejection, RequestId, RulesVersion,
};

use crate::rules::ledger::BalanceCheckpoint;
use crate::rules::ledger::duplicates::{DuplicateTable, Execution, get_fingerprint};
use crate::rules::ledger::references::{ReferenceExtents, ReferenceReads};
use crate::rules::ledger::state::{Authority, Role, State, Totals, Undo};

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
    pub members: std::sync::Arc<[crate::rules::ledger::MemberRecord]>,
    pub closed_day_count: Day,
}

/// How a request relates to the key registry and the duplicate table.
enum IdStatus {
    Unused { key_row: u32, authority: Authority },
    Conflict,
    Executed,
}

struct UncommittedBlock {
    height: Height,
    ledger_time: Micros,
    entry_count: usize,
    previous_totals: Totals,
    undo_log: Vec<Undo>,
    checkpoint: Option<Box<BalanceCheckpoint>>,
}

/// The replicated ledger, with a stack of uncommitted blocks. Reads see those blocks.
pub struct Ledger {
    parameters: Parameters,
    pub(crate) state: State,
    pub(crate) duplicates: DuplicateTable,
    uncommitted_blocks: VecDeque<UncommittedBlock>,
    checkpoint: Option<Box<BalanceCheckpoint>>,
}

impl Ledger {
    /// Creates the ledger before block 1 of a validated genesis.
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let mut ledger = Self::create_without_references(genesis);
        let count = genesis.parameters.synthetic_reference_count / genesis.members.len() as u32;
        ledger.state.references.iter_mut().for_each(|table| table.add_synthetic_references(count));
        ledger
    }

    pub(crate) fn create_without_references(genesis: &Genesis) -> Self {
        Self {
            parameters: genesis.parameters.clone(),
            state: State::from_genesis(genesis),
            duplicates: DuplicateTable::default(),
            uncommitted_blocks: VecDeque::new(),
            checkpoint: None,
        }
    }

    /// Selects the rules of the following blocks.
    pub fn set_rules_version(&mut self, version: RulesVersion) {
        self.state.rules_version = version;
    }

    /// Names the signing keys with which the members' replicas have started, for the next blocks.
    pub fn set_active_keys(&mut self, keys: Vec<PublicKey>) {
        self.state.active_keys = keys;
    }

    /// Names the committee of the next blocks' epoch. It tells whose signatures prove a returned credit.
    pub fn set_committee(&mut self, committee: &wulan_types::Committee) {
        if committee.get_change_count() != self.state.committee.get_change_count() {
            self.state.committee = committee.clone();
        }
    }

    /// Executes `requests` as an uncommitted block. If an outcome depends on references that are only
    /// on disk, it changes nothing and returns the reads for [`Self::add_extents`].
    pub fn execute_block(
        &mut self,
        height: Height,
        ledger_time: Micros,
        requests: &[&CompactRequest],
    ) -> Result<BlockExecution, ReferenceReads> {
        let previous_totals = self.state.totals.clone();
        let ledger_time = ledger_time.max(previous_totals.ledger_time);
        self.state.totals.ledger_time = ledger_time;
        self.state.prune_returned_amounts();
        self.state.undo_log.reserve(2 * requests.len());
        let mut entries = Vec::with_capacity(requests.len());
        let mut refusals = Vec::new();
        for &request in requests {
            let position = EntryPosition { height, index: entries.len() as u32 };
            match self.execute_request(position, request) {
                Ok(Some(outcome)) => entries.push(Entry {
                    id: request.id,
                    request_digest: request.digest,
                    operation: request.operation.clone(),
                    outcome,
                }),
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
        let net_positions = self.state.totals.banks.iter().map(|bank| bank.net_position).collect();
        let checkpoint = self.state.is_day_end(height).then(|| {
            self.state.reset_net_positions();
            BalanceCheckpoint::new(height, &self.state).into()
        });
        self.uncommitted_blocks.push_back(UncommittedBlock {
            height,
            ledger_time,
            entry_count: entries.len(),
            previous_totals,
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
            members: totals.members.clone(),
            closed_day_count: self.count_closed_days(),
        })
    }

    /// Returns no outcome for a repeat of an executed request.
    fn execute_request(
        &mut self,
        position: EntryPosition,
        request: &CompactRequest,
    ) -> Result<Option<Outcome>, Refusal> {
        let (key_row, authority) = match self.classify_request(request)? {
            IdStatus::Unused { key_row, authority } => (key_row, authority),
            IdStatus::Conflict => return Ok(Some(Outcome::Rejected(Rejection::Conflict))),
            IdStatus::Executed => return Ok(None),
        };
        let RequestId { created_at, nonce, .. } = request.id;
        let window = self.parameters.get_validity_window(created_at);
        if self.state.totals.ledger_time < *window.start() {
            return Err(Refusal::TooEarly);
        }
        // Whoever orders a request can withhold the timestamps that would make its block current.
        if self.state.rules_version >= 4
            && created_at.saturating_sub(self.state.totals.ledger_time) > MAX_BACKDATING
        {
            return Err(Refusal::Busy);
        }
        if self.state.totals.ledger_time > *window.end() {
            return Ok(Some(Outcome::Rejected(Rejection::Expired)));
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
        let rejection_key = state.find_rejection_key(authority, request);
        let result = (rejection_key
            .map_or(Ok(()), |key| state.require_no_rejection(authority, key)))
        .and_then(|()| state.apply_operation(key_row, authority, request, position));
        Ok(Some(result.unwrap_or_else(|reason| {
            state.apply_repeat(authority, request).unwrap_or_else(|| {
                Outcome::Rejected(
                    rejection_key.map_or(reason, |key| {
                        state.record_rejection(key_row, key, reason, position)
                    }),
                )
            })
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
                Ok(IdStatus::Executed)
            }
            _ if authority.role == Role::Revoked => Err(Refusal::UnknownTerminal),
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
        }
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
        while !self.uncommitted_blocks.is_empty() {
            self.revert_latest_block();
        }
    }

    pub fn revert_latest_block(&mut self) {
        if let Some(block) = self.uncommitted_blocks.pop_back() {
            self.revert_block(block.height, block.undo_log, block.previous_totals);
        }
    }

    pub fn get_protocol_rules(&self) -> &ProtocolRules {
        &self.state.totals.protocol_rules
    }

    fn revert_block(&mut self, height: Height, undo_log: Vec<Undo>, previous_totals: Totals) {
        self.duplicates.remove_executions_from(height);
        self.state.revert_changes(undo_log);
        self.state.totals = previous_totals;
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

    /// Returns the number of closed business days.
    pub fn count_closed_days(&self) -> Day {
        self.state.closed_days.get_row_count()
    }
}
