//! The directory's earlier entries that this process has read. The ledger keeps only the present ones.

use std::collections::{BTreeSet, VecDeque};

use wulan_types::{AccountId, AgentDirectory, AgentId, BankId, Micros};

/// The oldest moves are dropped first.
const MAX_MOVE_COUNT: usize = 20_000;

#[derive(Clone)]
struct AgentMove {
    agent: AgentId,
    former_account: AccountId,
    /// The last time at which this process took `former_account` for the current one.
    valid_until: Micros,
}

/// The identifiers that a bank has lost.
#[derive(Clone, Default)]
pub(crate) struct FormerAgents(VecDeque<AgentMove>);

impl FormerAgents {
    /// Adds what has moved between two consecutive reads, the first of which was valid until `valid_until`.
    pub fn add_moves(&mut self, old: &AgentDirectory, new: &AgentDirectory, valid_until: Micros) {
        let removed_agents = old.entries.keys().filter(|&own| !new.entries.contains_key(own));
        for agent in new.entries.keys().chain(removed_agents) {
            // A branch moves too if its entry is added or removed.
            if let Some(former_account) = old.find_account(agent)
                && new.find_account(agent).is_none_or(|own| own.bank != former_account.bank)
            {
                self.0.push_back(AgentMove { agent: agent.clone(), former_account, valid_until });
            }
        }
        self.0.drain(..self.0.len().saturating_sub(MAX_MOVE_COUNT));
    }

    /// Lists the banks that have lost any identifier.
    pub fn list_all_banks(&self) -> BTreeSet<BankId> {
        self.0.iter().map(|own| own.former_account.bank).collect()
    }

    /// Lists the banks that have lost any branch of `bic`.
    pub fn list_banks(&self, bic: &str) -> BTreeSet<BankId> {
        let is_branch = |own: &&AgentMove| matches!(&own.agent, AgentId::Bic(other) if other.as_str().get(..8) == bic.get(..8));
        self.0.iter().filter(is_branch).map(|own| own.former_account.bank).collect()
    }

    /// Returns `directory` with the identifiers that `bank` has lost since `time`, if there are any.
    pub fn restore_entries(
        &self,
        directory: &AgentDirectory,
        bank: BankId,
        time: Micros,
    ) -> Option<AgentDirectory> {
        let later_moves = || self.0.iter().filter(|own| time <= own.valid_until);
        later_moves().find(|own| own.former_account.bank == bank)?;
        let mut directory = directory.clone();
        // The first move after `time` shows the account of that time.
        let entries = later_moves().rev().map(|own| (own.agent.clone(), own.former_account));
        directory.entries.extend(entries);
        Some(directory)
    }
}

#[test]
fn an_identifier_is_restored_only_for_times_before_its_move() {
    let create_directory = |entries: &[(&str, &str)]| {
        let entries = entries.iter().map(|(id, own)| (id.parse().unwrap(), own.parse().unwrap()));
        AgentDirectory { entries: entries.collect() }
    };
    let branch = "AAAADEFF100";
    let directories = [
        create_directory(&[("AAAADEFF", "0-1")]),
        create_directory(&[("AAAADEFF", "0-1"), (branch, "1-1")]),
        create_directory(&[("AAAADEFF", "0-1"), (branch, "2-1")]),
    ];
    let mut agents = FormerAgents::default();
    agents.add_moves(&directories[0], &directories[1], 10);
    agents.add_moves(&directories[1], &directories[2], 20);
    let has_branch = |bank, time| {
        let directory = agents.restore_entries(&directories[2], BankId(bank), time);
        let account = directory.and_then(|own| own.find_account(&branch.parse().unwrap()));
        account.is_some_and(|own| own.bank == BankId(bank))
    };
    assert_eq!([10, 11, 21].map(|time| has_branch(0, time)), [true, false, false]);
    assert_eq!([10, 11, 21].map(|time| has_branch(1, time)), [false, true, false]);
}
