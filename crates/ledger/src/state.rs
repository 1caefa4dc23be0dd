//! The tables that operations change, and their undo log.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{
    Digest, Genesis, Micros, ProtocolRules, PublicKey, ReferenceLimits, ReplicaId, RulesVersion,
};

use crate::accounts::{Account, Accounts};
use crate::references::ReferenceTable;
use crate::registry::{Change, Registry};

#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Role {
    Admin,
    Terminal,
    #[default]
    Revoked,
}

/// What a key may do. Its bank never changes, so no other bank can read its history.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Authority {
    pub bank: ReplicaId,
    pub role: Role,
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct BankTotals {
    pub net_position: i128,
    pub debit_cap: Option<u64>,
    pub opened_account_count: u32,
    pub enrolled_key_count: u32,
}

/// The state that is small enough to copy for every block.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Totals {
    pub ledger_time: Micros,
    /// The sum of all balances. It fits a `u64`, so no credit overflows.
    pub supply: u64,
    pub banks: Vec<BankTotals>,
    pub protocol_rules: ProtocolRules,
    /// Zero before the first proposal. It is a snapshot item of its own, which version 1 lacks.
    #[borsh(skip)]
    pub approved_rules_version: RulesVersion,
    /// Also a snapshot item of its own.
    #[borsh(skip)]
    pub pinned_replication: Option<wulan_types::Replication>,
}

pub(crate) enum Undo {
    Balance(Account),
    Opened(Change<()>),
    Frozen(Change<bool>),
    Key(Change<Authority>),
    Proposal(Change<()>),
    Reference(ReplicaId),
    ReferenceLimits(ReplicaId, ReferenceLimits),
}

pub(crate) struct State {
    pub cluster_id: Digest,
    pub totals: Totals,
    pub accounts: Accounts,
    pub keys: Registry<PublicKey, Authority>,
    /// The digests of consortium proposals that took effect.
    pub applied_proposals: Registry<Digest, ()>,
    /// One table for each bank.
    pub references: Vec<ReferenceTable>,
    /// The changes of the block that is executing.
    pub undo_log: Vec<Undo>,
}

impl State {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let mut keys = Registry::default();
        for (bank, member) in (0..).zip(&genesis.members) {
            keys.set_value(member.admin_key, Authority { bank, role: Role::Admin });
            for terminal in &member.terminals {
                keys.set_value(*terminal, Authority { bank, role: Role::Terminal });
            }
        }
        let supply = (genesis.members.iter().flat_map(|member| &member.accounts))
            .map(|range| range.balance.saturating_mul(range.count.into()))
            .fold(0, u64::saturating_add);
        Self {
            cluster_id: genesis.compute_cluster_id(),
            totals: Totals {
                ledger_time: 0,
                supply,
                banks: vec![BankTotals::default(); genesis.members.len()],
                protocol_rules: ProtocolRules::default(),
                approved_rules_version: 0,
                pinned_replication: None,
            },
            accounts: Accounts::from_genesis(genesis),
            keys,
            applied_proposals: Registry::default(),
            references: (0..genesis.members.len() as ReplicaId)
                .map(|bank| ReferenceTable::new(bank, genesis.get_reference_limits()))
                .collect(),
            undo_log: Vec::new(),
        }
    }

    pub fn set_balance(&mut self, account: Account, balance: u64) {
        self.undo_log.push(Undo::Balance(account));
        self.accounts.set_balance(account, balance);
    }

    pub fn revert_changes(&mut self, undo_log: Vec<Undo>) {
        for undo in undo_log.into_iter().rev() {
            match undo {
                Undo::Balance(account) => self.accounts.set_balance(account, account.balance),
                Undo::Opened(change) => self.accounts.opened.revert_change(change),
                Undo::Frozen(change) => self.accounts.frozen.revert_change(change),
                Undo::Key(change) => self.keys.revert_change(change),
                Undo::Proposal(change) => self.applied_proposals.revert_change(change),
                Undo::Reference(bank) => self.references[usize::from(bank)].revert_insertion(),
                Undo::ReferenceLimits(bank, limits) => {
                    self.references[usize::from(bank)].limits = limits;
                }
            }
        }
    }
}
