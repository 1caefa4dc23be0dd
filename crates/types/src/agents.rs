//! The identifiers by which ISO 20022 messages name banks, and their accounts in the ledger.

use std::collections::BTreeMap;
use std::fmt;
use std::io;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountId, DecodeError};

/// With this many entries, the directory still fits one server message.
pub const MAX_AGENTS: usize = 20_000;
/// The most updates in one proposal.
pub const MAX_AGENT_UPDATES: usize = 24;
const MAX_IDENTIFIER_BYTES: usize = 35;
const HEAD_OFFICE_BRANCH: &str = "XXX";

/// A business identifier code of ISO 9362, with its branch.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Bic(String);

impl Bic {
    /// Returns the 11 characters.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

/// Its text is `AAAADEFFXXX`, `USABA:011000015`, or `:12345` for a member of no named system.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum AgentId {
    Bic(Bic),
    ClearingMember { system: Option<String>, member: String },
}

fn check_identifier(name: &str, text: &str) -> Result<(), DecodeError> {
    let is_printable = text.bytes().all(|byte| (b' '..=b'~').contains(&byte));
    if is_printable && (1..=MAX_IDENTIFIER_BYTES).contains(&text.len()) && text.trim() == text {
        return Ok(());
    }
    Err(DecodeError(format!(
        "the {name} is {text:?}, expected 1 to {MAX_IDENTIFIER_BYTES} ASCII characters without a space at either end"
    )))
}

impl AgentId {
    /// Accepts either letter case. A code of 8 characters names the head office.
    pub fn from_bic(text: &str) -> Result<Self, DecodeError> {
        let bytes = text.as_bytes();
        if !matches!(bytes.len(), 8 | 11)
            || !bytes.iter().all(u8::is_ascii_alphanumeric)
            || !bytes[4..6].iter().all(u8::is_ascii_alphabetic)
        {
            return Err(DecodeError(format!(
                "{text:?} is not a BIC of 8 or 11 characters, such as AAAADEFFXXX"
            )));
        }
        let branch = if bytes.len() == 8 { HEAD_OFFICE_BRANCH } else { "" };
        Ok(Self::Bic(Bic(text.to_ascii_uppercase() + branch)))
    }

    /// Returns `None` unless this is the BIC of a branch.
    pub fn find_head_office(&self) -> Option<Self> {
        let Self::Bic(Bic(code)) = self else { return None };
        let (institution, branch) = code.split_at(8);
        (branch != HEAD_OFFICE_BRANCH)
            .then(|| Self::Bic(Bic([institution, HEAD_OFFICE_BRANCH].concat())))
    }

    /// Ignores the letter case of `system`, but not that of `member`.
    pub fn from_clearing_member(system: Option<&str>, member: &str) -> Result<Self, DecodeError> {
        if let Some(system) = system {
            check_identifier("clearing system", system)?;
            if system.contains(':') {
                return Err(DecodeError(format!("clearing system {system:?} contains a colon")));
            }
        }
        check_identifier("clearing member id", member)?;
        Ok(Self::ClearingMember {
            system: system.map(str::to_ascii_uppercase),
            member: member.into(),
        })
    }
}

impl FromStr for AgentId {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        match text.split_once(':') {
            Some(("", member)) => Self::from_clearing_member(None, member),
            Some((system, member)) => Self::from_clearing_member(Some(system), member),
            None => Self::from_bic(text),
        }
    }
}

impl fmt::Display for AgentId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Bic(bic) => formatter.write_str(bic.as_str()),
            Self::ClearingMember { system, member } => {
                write!(formatter, "{}:{member}", system.as_deref().unwrap_or_default())
            }
        }
    }
}

impl TryFrom<String> for AgentId {
    type Error = DecodeError;

    fn try_from(text: String) -> Result<Self, DecodeError> {
        text.parse()
    }
}

impl From<AgentId> for String {
    fn from(agent: AgentId) -> Self {
        agent.to_string()
    }
}

impl BorshSerialize for AgentId {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&self.to_string(), writer)
    }
}

/// Accepts only the normal form, so that an identifier has one encoding.
impl BorshDeserialize for AgentId {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let text = String::deserialize_reader(reader)?;
        match text.parse::<Self>() {
            Ok(agent) if agent.to_string() == text => Ok(agent),
            Ok(agent) => Err(io::Error::other(format!("the agent is {text:?}, expected {agent}"))),
            Err(error) => Err(io::Error::other(error.0)),
        }
    }
}

/// Maps `agent` to `account`, or removes it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct AgentUpdate {
    pub agent: AgentId,
    pub account: Option<AccountId>,
}

/// The accounts that messages debit and credit. Only a quorum changes it.
#[derive(
    Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct AgentDirectory {
    pub entries: BTreeMap<AgentId, AccountId>,
}

impl AgentDirectory {
    /// A branch without an entry has the account of its head office.
    pub fn find_account(&self, agent: &AgentId) -> Option<AccountId> {
        self.entries.get(agent).or_else(|| self.entries.get(&agent.find_head_office()?)).copied()
    }

    /// Lists the identifiers of `account`, BICs first.
    pub fn list_agents(&self, account: AccountId) -> impl Iterator<Item = &AgentId> {
        self.entries.iter().filter(move |(_, own)| **own == account).map(|(agent, _)| agent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BankId, decode, encode};

    #[test]
    fn an_identifier_has_one_normal_form() {
        for (text, expected) in
            [("aaaadeff", "AAAADEFFXXX"), ("usaba:Ab:1", "USABA:Ab:1"), (":12345", ":12345")]
        {
            let agent: AgentId = text.parse().unwrap();
            assert_eq!(agent.to_string(), expected);
            assert_eq!(decode(&encode(&agent)), Ok(agent));
            assert_eq!(decode::<AgentId>(&encode(&text)).is_ok(), text == expected);
        }
        for text in ["", "AAAADEF", "AAAA12FF", "AAAADEFFXX", "AAAADÉF", "USABA:", "USABA: 1"] {
            assert!(text.parse::<AgentId>().is_err(), "{text}");
        }
    }

    #[test]
    fn only_a_branch_falls_back_to_its_head_office() {
        let create_account = |number| AccountId { bank: BankId(0), number };
        let entries = [("AAAADEFF", 1), ("AAAADEFF100", 2), ("BBBBFRPP100", 3), ("USABA:1", 4)];
        let entries = entries.map(|(text, number)| (text.parse().unwrap(), create_account(number)));
        let directory = AgentDirectory { entries: entries.into() };
        for (text, number) in [
            ("AAAADEFF100", Some(2)),
            ("AAAADEFF200", Some(1)),
            ("BBBBFRPP", None),
            (":1", None),
            ("USABA:1", Some(4)),
        ] {
            assert_eq!(directory.find_account(&text.parse().unwrap()), number.map(create_account));
        }
    }
}
