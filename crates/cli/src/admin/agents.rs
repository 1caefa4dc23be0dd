//! `agents`, and the options that map BICs and clearing member ids to accounts.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use clap::Args;
use wulan_types::{AccountId, AgentId, AgentUpdate, MAX_AGENT_UPDATES};

use crate::output::{Exit, Printer, format_table};
use crate::receipts::RequestResult;
use crate::terminal::TerminalArguments;

#[derive(Args)]
#[group(required = true)]
pub struct AgentUpdateArguments {
    /// Map a BIC or a SYSTEM:MEMBER id to an account, such as AAAADEFFXXX=0-5 or USABA:011000015=1-5
    #[arg(long, value_name = "AGENT=ACCOUNT", value_parser = parse_agent_entry)]
    set: Vec<(AgentId, AccountId)>,
    /// Remove an identifier
    #[arg(long, value_name = "AGENT")]
    remove: Vec<AgentId>,
}

pub fn parse_agent_entry(text: &str) -> Result<(AgentId, AccountId)> {
    let (agent, account) =
        text.rsplit_once('=').context("expected AGENT=ACCOUNT, such as AAAADEFFXXX=0-5")?;
    Ok((agent.parse()?, account.parse()?))
}

/// Fails if `entries` name an identifier twice, since one of its values would be lost.
pub fn collect_agents<T>(
    entries: impl IntoIterator<Item = (AgentId, T)>,
) -> Result<BTreeMap<AgentId, T>> {
    let mut agents = BTreeMap::new();
    for (agent, value) in entries {
        ensure!(!agents.contains_key(&agent), "agent {agent} is named twice");
        agents.insert(agent, value);
    }
    Ok(agents)
}

impl AgentUpdateArguments {
    pub fn into_updates(self) -> Result<Vec<AgentUpdate>> {
        let additions = self.set.into_iter().map(|(agent, account)| (agent, Some(account)));
        let agents =
            collect_agents(additions.chain(self.remove.into_iter().map(|own| (own, None))))?;
        let count = agents.len();
        ensure!(
            count <= MAX_AGENT_UPDATES,
            "the proposal has {count} agents, the limit is {MAX_AGENT_UPDATES}"
        );
        Ok(agents.into_iter().map(|(agent, account)| AgentUpdate { agent, account }).collect())
    }
}

pub async fn run_agents(arguments: TerminalArguments, printer: Printer) -> Result<Exit> {
    let directory = match arguments.create_terminal(None)?.client.read_agent_directory().await {
        Ok(directory) => directory,
        Err(error) => {
            return Ok(RequestResult::from_error(None, error).print_with_advice("", printer));
        }
    };
    let rows =
        directory.entries.iter().map(|(agent, account)| [agent.to_string(), account.to_string()]);
    printer.print_result(&directory, &format_table(["Agent", "Account"], rows));
    Ok(Exit::Success)
}
