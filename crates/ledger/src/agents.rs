//! The changes of the directory of BICs and clearing member ids. No payment's outcome depends on it.

use std::sync::Arc;

use wulan_types::{
    AgentDirectory, AgentHistory, AgentUpdate, MAX_AGENT_CHANGES, MAX_AGENT_UPDATES, MAX_AGENTS,
    Rejection,
};

use crate::CommittedView;
use crate::limits::require_condition;
use crate::state::State;

impl State {
    pub fn update_agents(&mut self, updates: &[AgentUpdate]) -> Result<(), Rejection> {
        let has_valid_length = (1..=MAX_AGENT_UPDATES).contains(&updates.len());
        require_condition(has_valid_length, Rejection::InvalidArgument)?;
        let mut entries = self.totals.agents.directory.entries.clone();
        for AgentUpdate { agent, account } in updates {
            match *account {
                Some(account) => {
                    self.get_account(account)?;
                    entries.insert(agent.clone(), account)
                }
                None => entries.remove(agent),
            };
        }
        require_condition(entries.len() <= MAX_AGENTS, Rejection::LimitReached)?;
        let directory = Arc::new(AgentDirectory { entries });
        let history = if self.rules.records_agent_changes {
            self.totals.agents.add_directory(directory, self.totals.ledger_time)
        } else {
            AgentHistory { directory, changes: Vec::new() }
        };
        require_condition(history.changes.len() <= MAX_AGENT_CHANGES, Rejection::LimitReached)?;
        self.totals.agents = history.into();
        Ok(())
    }
}

impl CommittedView<'_> {
    pub fn get_agent_directory(&self) -> Arc<AgentDirectory> {
        self.totals.agents.directory.clone()
    }

    pub fn get_agent_history(&self) -> Arc<AgentHistory> {
        self.totals.agents.clone()
    }
}
