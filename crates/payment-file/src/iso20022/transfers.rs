//! pacs.008 and pacs.009: credit transfers of customers and of banks.

use std::io::{Read, Seek};

use anyhow::{Context, Result, bail, ensure};
use csv::StringRecord;
use wulan_types::AccountId;

use super::account_map::normalize_identifier;
use super::agents::{Agent, INSTRUCTION_AGENTS, find_agent, find_identifiers};
use super::content::format_plaintext_remittance;
use super::fault::{UNKNOWN_AGENT, WRONG_ACCOUNT_NUMBER, WithCode};
use super::group_header::{Transaction, read_transactions};
use super::kind::MessageKind;
use super::predecessors::find_predecessor_fault;
use super::record::Record;
use super::xml_reader::MessageReader;
use super::{AccountMap, MessageRules, fill_cells};
use crate::list::{Payment, PaymentList, Row, Source};

/// By side: the debtor's, then the creditor's.
const IBAN_PATHS: [&str; 2] = ["DbtrAcct/Id/IBAN", "CdtrAcct/Id/IBAN"];
const AGENT_PATHS: [&str; 2] = ["DbtrAgt", "CdtrAgt"];
/// In a pacs.009 these are banks, which need no agent.
const PARTY_PATHS: [&str; 2] = ["Dbtr", "Cdtr"];

/// The debtor's or the creditor's part of a transaction.
struct Side<'a> {
    record: &'a Record,
    index: usize,
    agent_path: &'static str,
}

impl<'a> Side<'a> {
    fn new(Transaction { kind, record, .. }: &Transaction<'a>, index: usize) -> Self {
        let is_own_agent = *kind == MessageKind::BankTransfer
            && !record.has_path_prefix(&[AGENT_PATHS[index], "/"].concat());
        Self {
            record,
            index,
            agent_path: if is_own_agent { PARTY_PATHS } else { AGENT_PATHS }[index],
        }
    }

    fn resolve_account(&self, account_map: &AccountMap) -> Result<AccountId> {
        let Self { record, agent_path, .. } = *self;
        let iban_path = IBAN_PATHS[self.index];
        let iban = record.find_text(iban_path)?;
        let account = iban.map_or(Ok(None), |text| account_map.find_account(text));
        let account = account.context(iban_path).with_code(WRONG_ACCOUNT_NUMBER)?;
        let agent = find_agent(record, agent_path, account_map)?;
        match (account, agent.as_ref().and_then(Agent::get_account)) {
            (Some(account), Some(agent)) if account.bank != agent.bank => bail!(
                "{iban_path} maps to {account}, but {agent_path}/FinInstnId/BICFI to bank {}",
                agent.bank
            ),
            (Some(account), _) | (None, Some(account)) => Ok(account),
            (None, None) => {
                let identifier = match find_identifiers(record, agent_path)? {
                    (None, Some(member)) => format!("ClrSysMmbId ({member})"),
                    (bic, _) => format!("BICFI ({})", bic.unwrap_or("absent")),
                };
                bail!(
                    "{agent_path}/FinInstnId/{identifier} is neither in the directory nor in the account map"
                )
            }
        }
    }

    /// An instructing or instructed agent that is not the bank of `account` is an intermediary.
    fn check_agent(&self, agent: &Agent, account: AccountId) -> Result<()> {
        let (name, own_name) = (INSTRUCTION_AGENTS[self.index], self.agent_path);
        match agent {
            Agent::Mapped(AccountId { bank, .. }) => {
                ensure!(
                    *bank == account.bank,
                    "{name} maps to bank {bank}, but the account is {account}"
                )
            }
            Agent::WithoutBic(fields) => ensure!(
                *fields == self.record.list_fields(&[own_name, "/"].concat()),
                "{name} is not in the directory, and differs from {own_name}; the ledger settles between two banks"
            ),
            Agent::UnmappedBic(bic) => {
                let own_bic = find_identifiers(self.record, own_name)?.0;
                ensure!(
                    own_bic.map(normalize_identifier).transpose()?.as_ref() == Some(bic),
                    "{name}/FinInstnId/BICFI is {bic}, which is neither that of {own_name} nor in the directory; the ledger settles between two banks"
                )
            }
        }
        Ok(())
    }
}

/// Resolves the accounts of a transfer. The row lacks the text of its remittance.
pub fn create_row(transaction: &Transaction, account_map: &AccountMap) -> Result<Row> {
    let Transaction { record, amount, terms, ref reference, .. } = *transaction;
    ["PmtId/InstrId", "PmtId/EndToEndId", "PmtId/TxId"]
        .into_iter()
        .try_for_each(|path| record.get_id(path).map(drop))?;
    let [from, to] = transaction.with_agents(account_map, |agents| {
        let [from, to] = [0, 1].map(|index| {
            let side = Side::new(transaction, index);
            let account = side.resolve_account(account_map)?;
            agents[index].map_or(Ok(()), |agent| side.check_agent(agent, account)).map(|()| account)
        });
        Ok([from.with_code(UNKNOWN_AGENT)?, to.with_code(UNKNOWN_AGENT)?])
    })?;
    Ok(Row {
        line: record.line,
        payment: Payment { from, to, amount, remittance: String::new() },
        reference: reference.clone(),
        terms,
        credit_return: None,
        document: transaction.create_document(),
        attributes: transaction.find_attributes(),
        derivation: None,
    })
}

pub fn read_transfers(
    reader: MessageReader<impl Read + Seek>,
    rules: &MessageRules,
    account_map: &AccountMap,
) -> Result<PaymentList> {
    let (mut builder, mut cells) = (rules.create_builder(), StringRecord::new());
    let mut predecessor_fault = None;
    let mut identity = read_transactions(reader, rules, |records @ [_, record], transaction| {
        let transaction = transaction?;
        let mut row = create_row(&transaction, account_map)?;
        predecessor_fault = predecessor_fault.take().or_else(|| {
            let (kind, bank) = (transaction.kind, row.payment.from.bank);
            find_predecessor_fault(kind, records, bank, &rules.time_zone, account_map)
        });
        row.payment.remittance = format_plaintext_remittance(transaction.kind, record);
        let [instruction, end_to_end, id] =
            ["PmtId/InstrId", "PmtId/EndToEndId", "PmtId/TxId"].map(|path| record.get_id(path));
        fill_cells(&mut cells, &row.payment, [instruction?, end_to_end?, id?, ""]);
        builder.add_row(row, &cells)
    })?;
    identity.fault = predecessor_fault.or(identity.fault);
    builder.build_list(Source::Message(identity))
}
