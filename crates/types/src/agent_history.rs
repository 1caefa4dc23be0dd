//! The directory with its recent changes. References belong to a bank while messages name an agent, so
//! only these show that another bank may have paid a message.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountId, AgentDirectory, AgentId, BankId, DAY, MAX_REFERENCE_WINDOW, Micros};

/// With this many changes, a full directory and its history still fit one server message.
pub const MAX_AGENT_CHANGES: usize = 20_000;
/// Outlasts every payment that is dated on or before the day of a change.
const CHANGE_RETENTION: Micros = MAX_REFERENCE_WINDOW + 2 * DAY;

/// An entry that was removed, was added below a head office, or has moved to another bank.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct AgentChange {
    pub agent: AgentId,
    pub former_account: Option<AccountId>,
    pub time: Micros,
}

#[derive(
    Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct AgentHistory {
    pub directory: Arc<AgentDirectory>,
    /// The oldest first.
    pub changes: Vec<AgentChange>,
}

impl AgentHistory {
    /// Returns the history after `directory` has replaced the present one at `time`.
    pub fn add_directory(&self, directory: Arc<AgentDirectory>, time: Micros) -> Self {
        let mut changes = self.list_changes_since(time.saturating_sub(CHANGE_RETENTION)).to_vec();
        let (old, new) = (&self.directory.entries, &directory.entries);
        let moved_agents = old.iter().filter_map(|(agent, account)| {
            new.get(agent).is_none_or(|other| other.bank != account.bank).then_some(agent)
        });
        // A new entry needs no record unless it overrides that of a head office.
        let new_branches = new.keys().filter(|&agent| {
            !old.contains_key(agent)
                && agent.find_head_office().is_some_and(|office| {
                    old.contains_key(&office) || self.changes.iter().any(|row| row.agent == office)
                })
        });
        changes.extend(moved_agents.chain(new_branches).map(|agent| AgentChange {
            agent: agent.clone(),
            former_account: old.get(agent).copied(),
            time,
        }));
        Self { directory, changes }
    }

    pub fn list_changes_since(&self, min_time: Micros) -> &[AgentChange] {
        &self.changes[self.changes.partition_point(|change| change.time < min_time)..]
    }

    /// Returns the entry of `agent` just before `time`.
    fn find_entry(&self, agent: &AgentId, time: Micros) -> Option<AccountId> {
        let next_change = self.list_changes_since(time).iter().find(|row| row.agent == *agent);
        next_change
            .map_or_else(|| self.directory.entries.get(agent).copied(), |row| row.former_account)
    }

    /// Lists the banks that `agent` has belonged to before each of its changes since `min_time`.
    pub fn list_former_banks(&self, agent: &AgentId, min_time: Micros) -> Vec<BankId> {
        let head_office = agent.find_head_office();
        let identifiers = || [agent].into_iter().chain(&head_office);
        (self.list_changes_since(min_time).iter())
            .filter(|change| identifiers().any(|id| *id == change.agent))
            .filter_map(|change| identifiers().find_map(|id| self.find_entry(id, change.time)))
            .map(|account| account.bank)
            .collect()
    }

    /// Returns a directory in which each agent has the bank that it had just before `time`.
    pub fn restore_directory(&self, time: Micros) -> AgentDirectory {
        let mut entries = self.directory.entries.clone();
        for change in self.list_changes_since(time).iter().rev() {
            match change.former_account {
                Some(account) => entries.insert(change.agent.clone(), account),
                None => entries.remove(&change.agent),
            };
        }
        AgentDirectory { entries }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OFFICE: &str = "AAAADEFFXXX";
    const BRANCH: &str = "AAAADEFF100";

    /// The directory at index `i` takes effect at the time `10 * i`.
    fn create_history(directories: &[&[(&str, &str)]]) -> AgentHistory {
        (0..).zip(directories).fold(AgentHistory::default(), |history, (index, entries)| {
            let entries = entries.iter().map(|(id, to)| (id.parse().unwrap(), to.parse().unwrap()));
            history.add_directory(AgentDirectory { entries: entries.collect() }.into(), 10 * index)
        })
    }

    fn list_banks(history: &AgentHistory, agent: &str, min_time: Micros) -> Vec<u16> {
        let banks = history.list_former_banks(&agent.parse().unwrap(), min_time);
        banks.into_iter().map(|bank| bank.0).collect()
    }

    #[test]
    fn a_branch_moves_with_its_head_office_unless_it_has_an_entry() {
        let history = create_history(&[
            &[(OFFICE, "0-1")],
            &[(OFFICE, "0-2"), (BRANCH, "1-1")],
            &[(OFFICE, "2-1"), (BRANCH, "1-1")],
        ]);
        assert_eq!(list_banks(&history, OFFICE, 0), [0]);
        assert_eq!(list_banks(&history, "AAAADEFF200", 20), [0]);
        assert_eq!(list_banks(&history, BRANCH, 10), [0, 1]);
        assert_eq!(list_banks(&history, BRANCH, 11), [1]);
        assert!(list_banks(&history, OFFICE, 21).is_empty());
        let find_bank = |time| {
            let account = history.restore_directory(time).find_account(&BRANCH.parse().unwrap());
            account.unwrap().bank.0
        };
        assert_eq!([10, 11, 21].map(find_bank), [0, 1, 1]);
    }

    #[test]
    fn a_removal_and_a_later_addition_are_a_move() {
        let history = create_history(&[&[(OFFICE, "0-1")], &[], &[(BRANCH, "2-1")]]);
        assert_eq!(list_banks(&history, BRANCH, 0), [0]);
        assert!(list_banks(&history, BRANCH, 11).is_empty());
    }

    #[test]
    fn a_change_expires_after_the_longest_lifetime() {
        let history = create_history(&[&[(OFFICE, "0-1")], &[(OFFICE, "1-1")]]);
        let count_changes =
            |time| history.add_directory(history.directory.clone(), time).changes.len();
        assert_eq!([10, 11].map(|time| count_changes(CHANGE_RETENTION + time)), [1, 0]);
    }

    #[test]
    fn a_full_history_fits_one_server_message() {
        let name = "A".repeat(35);
        let agent = AgentId::from_clearing_member(Some(&name), &name).unwrap();
        let change = AgentChange { agent, former_account: Some("0-1".parse().unwrap()), time: 0 };
        let row_count = crate::MAX_AGENTS + MAX_AGENT_CHANGES;
        assert!(row_count * crate::encode(&change).len() < crate::MAX_SERVER_MESSAGE_BYTES);
    }
}
