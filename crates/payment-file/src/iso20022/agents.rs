//! The banks that a message names.

use anyhow::{Context, Result, anyhow};
use wulan_types::{AccountId, AgentId, BankId};

use super::AccountMap;
use super::account_map::normalize_identifier;
use super::fault::{UNKNOWN_AGENT, WithCode};
use super::record::{Field, Record};

/// The instructing agent, then the instructed one.
pub const INSTRUCTION_AGENTS: [&str; 2] = ["InstgAgt", "InstdAgt"];
const MEMBER_ID_PATH: &str = "/FinInstnId/ClrSysMmbId/MmbId";

#[derive(Debug, Clone, Eq)]
pub enum Agent {
    /// The map or the directory has its BIC or its clearing member id.
    Mapped(AccountId),
    /// With its branch code.
    UnmappedBic(String),
    /// The [`Record::list_fields`] of any other agent.
    WithoutBic(Vec<(String, String)>),
}

impl PartialEq for Agent {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Mapped(own), Self::Mapped(other)) => own.bank == other.bank,
            (Self::UnmappedBic(own), Self::UnmappedBic(other)) => own == other,
            (Self::WithoutBic(own), Self::WithoutBic(other)) => own == other,
            _ => false,
        }
    }
}

impl Agent {
    pub fn get_account(&self) -> Option<AccountId> {
        if let Self::Mapped(account) = self { Some(*account) } else { None }
    }

    pub fn get_bank(&self) -> Option<BankId> {
        self.get_account().map(|account| account.bank)
    }
}

/// Returns the BIC of the agent at `path`, and its clearing member id.
pub fn find_identifiers<'a>(
    record: &'a Record,
    path: &str,
) -> Result<(Option<&'a str>, Option<AgentId>)> {
    let find_text = |name| record.find_text(&[path, "/FinInstnId/", name].concat());
    let Some(member) = find_text("ClrSysMmbId/MmbId")? else {
        return Ok((find_text("BICFI")?, None));
    };
    let system = find_text("ClrSysMmbId/ClrSysId/Cd")?.or(find_text("ClrSysMmbId/ClrSysId/Prtry")?);
    Ok((find_text("BICFI")?, AgentId::from_clearing_member(system, member).ok()))
}

/// Resolves the element at `path`, if `record` has it.
pub fn find_agent(record: &Record, path: &str, account_map: &AccountMap) -> Result<Option<Agent>> {
    let prefix = [path, "/"].concat();
    if !record.has_path_prefix(&prefix) {
        return Ok(None);
    }
    let (bic, member) = find_identifiers(record, path)?;
    let bic = (bic.map(normalize_identifier).transpose())
        .with_context(|| format!("{path}/FinInstnId/BICFI"))
        .with_code(UNKNOWN_AGENT)?;
    let bic_account = bic.as_deref().and_then(|bic| account_map.find_bic_account(bic));
    let member_account = member.and_then(|id| account_map.get_directory().find_account(&id));
    Ok(Some(match (bic_account, member_account, bic) {
        (Some(first), Some(second), _) if first.bank != second.bank => {
            let error = anyhow!(
                "{path} has the BIC of bank {}, but the clearing member id of bank {}",
                first.bank,
                second.bank
            );
            return Err(error).with_code(UNKNOWN_AGENT);
        }
        (Some(account), ..) | (_, Some(account), _) => Agent::Mapped(account),
        (None, None, Some(bic)) => Agent::UnmappedBic(bic),
        (None, None, None) => Agent::WithoutBic(record.list_fields(&prefix)),
    }))
}

/// Returns the agent at `path` as it is written, which no change of the directory affects.
pub fn find_unresolved_agent(record: &Record, path: &str) -> Option<Agent> {
    find_agent(record, path, &AccountMap::default()).ok()?
}

/// Returns whether the element at `path` is ambiguous, or has an identifier of another bank than `bank`.
pub fn has_other_bank(record: &Record, path: &str, bank: BankId, account_map: &AccountMap) -> bool {
    let is_other = |account: AccountId| account.bank != bank;
    let is_other_bic = |text: &str| {
        let bic = normalize_identifier(text).ok();
        bic.and_then(|bic| account_map.find_bic_account(&bic)).is_some_and(is_other)
    };
    let agent_path = if path.starts_with("Assgn") { [path, "/Agt"].concat() } else { path.into() };
    // Earlier versions have the BIC in `BIC`, and a party has it in `AnyBIC`.
    let is_other_field = |field: Field| match field.path.strip_prefix(path) {
        Some(rest) if rest.is_empty() || rest.starts_with('/') => {
            let is_member_id = field.path.strip_prefix(&agent_path) == Some(MEMBER_ID_PATH);
            is_other_bic(field.text)
                || (rest.split('/').any(|name| name == "MmbId") && !is_member_id)
                || ["BIC", "BICFI", "AnyBIC"]
                    .iter()
                    .any(|own| rest.rsplit('/').skip(1).any(|name| name == *own))
        }
        _ => false,
    };
    record.list_all_fields().any(is_other_field)
        || find_agent(record, &agent_path, account_map)
            .map_or(true, |agent| agent.and_then(|own| own.get_account()).is_some_and(is_other))
}

/// Returns the account of the first of `paths` that `record` has and `account_map` resolves.
pub fn find_agent_account(
    record: &Record,
    paths: &[&str],
    account_map: &AccountMap,
) -> Option<AccountId> {
    paths.iter().find_map(|path| find_agent(record, path, account_map).ok()??.get_account())
}
