//! The tables that operations change, and their undo log.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{
    AcceptanceRule, Access, AgentDirectory, AgentHistory, BankId, Day, Digest, Entry,
    EntryPosition, Genesis, Height, Micros, Participants, Permissions, ProtocolRules, PublicKey,
    Rules, RulesVersion, WriteTime,
};

use crate::accounts::{Account, Accounts};
use crate::append::push_with_prefetch;
use crate::liquidity::{AgentState, CalendarState, FundingFingerprint, WatchedRule};
use crate::paged_array::PagedArray;
use crate::references::{
    KeyUsage, ReferenceExtents, ReferencePolicy, ReferenceReads, ReferenceTables, TableId,
};
use crate::registry::{Change, Registry};
use crate::reservations::{Reservation, ReservationTable};
use crate::returns::ReturnTable;
use crate::used_approvals::UsedApprovals;

#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Role {
    Admin,
    Terminal,
    #[default]
    Revoked,
}

/// What a key may do. Its bank never changes, so no other bank can read its history.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Authority {
    pub(crate) bank: BankId,
    pub(crate) role: Role,
    /// A snapshot item of its own, which version 1 lacks.
    #[borsh(skip)]
    pub(crate) permissions: Permissions,
}

impl Authority {
    pub(crate) fn new(bank: BankId, role: Role) -> Self {
        Self { bank, role, permissions: Permissions::UNRESTRICTED }
    }

    /// Requires that the key is not revoked.
    pub(crate) fn get_access(self) -> Access {
        Access {
            bank: self.bank,
            is_admin: self.role == Role::Admin,
            permissions: self.permissions,
        }
    }
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct BankTotals {
    /// Credits minus debits against other banks during the open business day.
    pub net_position: i128,
    /// The sum of the bank's balances minus `net_position`, so that no transfer changes it.
    #[borsh(skip)]
    pub base_balance: i128,
    pub debit_cap: Option<u64>,
    pub opened_account_count: u32,
    pub enrolled_key_count: u32,
}

/// The state that is small enough to copy for every block.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Totals {
    pub(crate) ledger_time: Micros,
    /// The sum of all balances. It fits a `u64`, so no credit overflows.
    pub(crate) supply: u64,
    pub(crate) banks: Vec<BankTotals>,
    pub(crate) protocol_rules: ProtocolRules,
    /// Zero before the first proposal. It is a snapshot item of its own, which version 1 lacks.
    #[borsh(skip)]
    pub(crate) approved_rules_version: RulesVersion,
    /// Also a snapshot item of its own.
    #[borsh(skip)]
    pub(crate) pinned_replication: Option<wulan_types::Replication>,
    /// One snapshot item for each bank and each node.
    #[borsh(skip)]
    pub(crate) participants: Arc<Participants>,
    #[borsh(skip)]
    pub(crate) currency: Option<wulan_types::Currency>,
    /// One table for each bank.
    #[borsh(skip)]
    pub(crate) returns: Arc<[ReturnTable]>,
    #[borsh(skip)]
    pub(crate) reference_policy: Arc<ReferencePolicy>,
    #[borsh(skip)]
    pub(crate) key_directory: Arc<wulan_types::KeyDirectory>,
    #[borsh(skip)]
    pub(crate) agents: Arc<AgentHistory>,
    /// By bank, up to the last one that has had a rule.
    #[borsh(skip)]
    pub(crate) acceptance_rules: Arc<Vec<Option<AcceptanceRule>>>,
    #[borsh(skip)]
    pub(crate) settlement_agent: AgentState,
    #[borsh(skip)]
    pub(crate) calendar: CalendarState,
    #[borsh(skip)]
    pub(crate) alert_rules: Arc<BTreeMap<BankId, Vec<WatchedRule>>>,
    /// By bank, the debit cap at the latest close. It is empty until the rules need it.
    #[borsh(skip)]
    pub(crate) opening_caps: Arc<[Option<u64>]>,
    #[borsh(skip)]
    pub(crate) used_approvals: UsedApprovals,
}

pub(crate) enum Undo {
    Balance(Account),
    Opened(Change<()>),
    Frozen(Change<bool>),
    Key(Change<Authority>),
    EnrolmentTime(Change<Micros>),
    /// Boxed, so that it does not enlarge the entries of transfers.
    Approver(Box<Change<PublicKey>>),
    Proposal(Change<()>),
    SettingTime(Change<WriteTime>),
    ClosedDay(Change<Height>),
    Reserved(EntryPosition),
    Resolved(Arc<Reservation>),
    Funding(Box<Change<FundingFingerprint>>),
    /// With the previous counter of the key that added it.
    Record {
        id: TableId,
        key_row: u32,
        usage: KeyUsage,
    },
}

pub(crate) struct State {
    pub cluster_id: Digest,
    pub totals: Totals,
    pub accounts: Accounts,
    pub keys: Registry<PublicKey, Authority>,
    /// The ledger time of each terminal's latest enrolment.
    pub enrolment_times: Registry<PublicKey, Micros>,
    /// The key that approves each bank's enrolments.
    pub approvers: Registry<BankId, PublicKey>,
    /// The digests of the consortium proposals that took effect, and of the approvals used before rules version 6.
    pub applied_proposals: Registry<Digest, ()>,
    /// The time of the latest write of each [`wulan_types::Setting`], by its digest.
    pub setting_times: Registry<Digest, WriteTime>,
    /// Whether the genesis is so old that some writes may have no such time.
    pub may_have_unrecorded_writes: bool,
    /// An input of each block, and so in no snapshot. See [`crate::Ledger::set_active_keys`].
    pub active_keys: Vec<PublicKey>,
    /// Likewise. See [`crate::Ledger::set_common_rules_version`].
    pub common_rules_version: RulesVersion,
    /// Likewise. See [`crate::Ledger::set_rules`].
    pub rules: Rules,
    /// Also an input. See [`crate::Ledger::set_committee`].
    pub committee: wulan_types::Committee,
    /// The last block of each closed business day.
    pub closed_days: Registry<Day, Height>,
    /// By lifetime, and by row of `keys`.
    pub key_usages: [PagedArray<KeyUsage>; 2],
    pub references: ReferenceTables,
    pub loaded_extents: ReferenceExtents,
    pub reservations: ReservationTable,
    /// The content of each order of a settlement agent, by its reference.
    pub fundings: Registry<FundingFingerprint, FundingFingerprint>,
    /// The entries that follow that of the executing request.
    pub generated_entries: Vec<Entry>,
    /// What the executing block needs and `loaded_extents` lacks.
    pub missing_reads: ReferenceReads,
    /// The changes of the block that is executing.
    pub undo_log: Vec<Undo>,
}

impl State {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let mut keys = Registry::default();
        for (bank, member) in (0..).zip(&genesis.members) {
            keys.set_value(member.admin_key, Authority::new(BankId(bank), Role::Admin));
            for terminal in &member.terminals {
                keys.set_value(*terminal, Authority::new(BankId(bank), Role::Terminal));
            }
        }
        let supply = (genesis.members.iter().flat_map(|member| &member.accounts))
            .map(|range| range.balance.saturating_mul(range.count.into()))
            .fold(0, u64::saturating_add);
        let mut state = Self {
            cluster_id: genesis.compute_cluster_id(),
            totals: Totals {
                ledger_time: 0,
                supply,
                banks: vec![BankTotals::default(); genesis.members.len()],
                protocol_rules: ProtocolRules::default(),
                approved_rules_version: 0,
                pinned_replication: None,
                participants: Participants::from_genesis(genesis).into(),
                currency: genesis.parameters.currency,
                returns: vec![ReturnTable::default(); genesis.members.len()].into(),
                reference_policy: ReferencePolicy::from_genesis(genesis).into(),
                key_directory: wulan_types::KeyDirectory::from_genesis(genesis).into(),
                agents: Arc::new(AgentHistory {
                    directory: AgentDirectory { entries: genesis.parameters.agents.clone() }.into(),
                    changes: Vec::new(),
                }),
                acceptance_rules: Arc::default(),
                settlement_agent: AgentState::default(),
                calendar: CalendarState::default(),
                alert_rules: Arc::default(),
                opening_caps: Arc::default(),
                used_approvals: UsedApprovals::default(),
            },
            accounts: Accounts::from_genesis(genesis),
            keys,
            enrolment_times: Registry::default(),
            approvers: Registry::default(),
            applied_proposals: Registry::default(),
            setting_times: Registry::default(),
            may_have_unrecorded_writes: genesis.parameters.rules_version.is_none(),
            common_rules_version: genesis.parameters.get_initial_rules_version(),
            rules: Rules::from_version(genesis.parameters.get_initial_rules_version()),
            active_keys: genesis.members.iter().map(|member| member.signing_key).collect(),
            committee: genesis.create_committee(Arc::new(wulan_types::Ed25519)),
            closed_days: Registry::default(),
            key_usages: Default::default(),
            references: ReferenceTables::new(genesis.members.len()),
            loaded_extents: ReferenceExtents::default(),
            reservations: ReservationTable::default(),
            fundings: Registry::default(),
            generated_entries: Vec::new(),
            missing_reads: ReferenceReads::default(),
            undo_log: Vec::new(),
        };
        state.derive_base_balances();
        for (&bank, &rule) in &genesis.parameters.acceptance_rules {
            state.set_acceptance_rule(bank, Some(rule)).expect("the genesis is validated");
        }
        state
    }

    /// Sets each `base_balance`, which snapshots omit, from the accounts.
    pub fn derive_base_balances(&mut self) {
        let sums = self.accounts.sum_balances(self.totals.banks.len());
        for (bank, sum) in self.totals.banks.iter_mut().zip(sums) {
            bank.base_balance = i128::from(sum).wrapping_sub(bank.net_position);
        }
    }

    /// Returns whether block `height` has closed a business day.
    pub fn is_day_end(&self, height: Height) -> bool {
        let latest_day = self.closed_days.find_row(&self.closed_days.get_row_count());
        latest_day.is_some_and(|(_, last_height)| last_height == height)
    }

    /// Returns the last block of the day before that of block `height`, which is executing.
    pub fn find_previous_close(&self, height: Height) -> Option<Height> {
        let day = self.closed_days.get_row_count() - Day::from(self.is_day_end(height));
        self.closed_days.find_row(&day).map(|(_, last_height)| last_height)
    }

    pub fn start_day(&mut self) {
        self.totals.settlement_agent.start_day();
        for bank in &mut self.totals.banks {
            bank.base_balance += std::mem::take(&mut bank.net_position);
        }
        if self.rules.checks_cap_after_close {
            self.totals.opening_caps =
                self.totals.banks.iter().map(|bank| bank.debit_cap).collect();
        }
    }

    pub fn set_balance(&mut self, account: Account, balance: u64) {
        push_with_prefetch(&mut self.undo_log, Undo::Balance(account));
        self.accounts.set_balance(account, balance);
    }

    pub fn revert_changes(&mut self, undo_log: Vec<Undo>) {
        for undo in undo_log.into_iter().rev() {
            match undo {
                Undo::Balance(account) => self.accounts.set_balance(account, account.balance),
                Undo::Opened(change) => self.accounts.opened.revert_change(change),
                Undo::Frozen(change) => self.accounts.frozen.revert_change(change),
                Undo::Key(change) => self.keys.revert_change(change),
                Undo::EnrolmentTime(change) => self.enrolment_times.revert_change(change),
                Undo::Approver(change) => self.approvers.revert_change(*change),
                Undo::Proposal(change) => self.applied_proposals.revert_change(change),
                Undo::SettingTime(change) => self.setting_times.revert_change(change),
                Undo::ClosedDay(change) => self.closed_days.revert_change(change),
                Undo::Reserved(position) => _ = self.reservations.remove_reservation(position),
                Undo::Resolved(reservation) => self.reservations.insert_reservation(reservation),
                Undo::Funding(change) => self.fundings.revert_change(*change),
                Undo::Record { id, key_row, usage } => {
                    self.references[id].revert_insertion();
                    self.key_usages[id.lifetime as usize].set_element(key_row as usize, usage);
                }
            }
        }
    }
}
