//! pacs.008: customer credit transfers.

use std::io::{Read, Seek};

use anyhow::{Context, Result, bail, ensure};
use csv::StringRecord;
use wulan_types::AccountId;

use super::account_map::normalize_identifier;
use super::content::format_remittance;
use super::group_header::{AGENT_PATHS, Agent, ElementNames, Transaction, read_transactions};
use super::xml_reader::{MessageReader, Record};
use super::{AccountMap, MessageRules, fill_cells, parse_uetr};
use crate::list::{Payment, PaymentList, Row, Source};

const NAMES: ElementNames = ElementNames {
    transaction: "CdtTrfTxInf",
    amount: "IntrBkSttlmAmt",
    total: "TtlIntrBkSttlmAmt",
};
/// By side: the debtor's, then the creditor's.
const IBAN_PATHS: [&str; 2] = ["DbtrAcct/Id/IBAN", "CdtrAcct/Id/IBAN"];
const BIC_PATHS: [&str; 2] = ["DbtrAgt/FinInstnId/BICFI", "CdtrAgt/FinInstnId/BICFI"];
const OWN_AGENT_PREFIXES: [&str; 2] = ["DbtrAgt/", "CdtrAgt/"];

/// An instructing or instructed agent that is not the bank of its side's `account` is an intermediary.
fn check_agent(record: &Record, side: usize, agent: Agent, account: AccountId) -> Result<()> {
    let (path, own_path) = (AGENT_PATHS[side], BIC_PATHS[side]);
    match agent {
        Agent::Bank(bank) => {
            ensure!(
                bank == account.bank,
                "{path} maps to bank {bank}, but the account is {account}"
            )
        }
        Agent::WithoutBic(fields) => ensure!(
            fields == record.list_fields(OWN_AGENT_PREFIXES[side]),
            "{path} is missing, and that agent differs from {}; the ledger settles between two banks",
            OWN_AGENT_PREFIXES[side].trim_end_matches('/')
        ),
        Agent::UnmappedBic(bic) => ensure!(
            record.find_text(own_path)?.map(normalize_identifier).transpose()?.as_ref()
                == Some(&bic),
            "{path} is {bic}, which is neither {own_path} nor in the account map; the ledger settles between two banks"
        ),
    }
    Ok(())
}

fn resolve_account(record: &Record, account_map: &AccountMap, side: usize) -> Result<AccountId> {
    let (iban_path, bic_path) = (IBAN_PATHS[side], BIC_PATHS[side]);
    let (iban, bic) = (record.find_text(iban_path)?, record.find_text(bic_path)?);
    let find_account =
        |text: Option<&str>| text.map_or(Ok(None), |text| account_map.find_account(text));
    match (find_account(iban).context(iban_path)?, find_account(bic).context(bic_path)?) {
        (Some(account), Some(agent)) if account.bank != agent.bank => {
            bail!("{iban_path} maps to {account}, but {bic_path} to bank {}", agent.bank)
        }
        (Some(account), _) | (None, Some(account)) => Ok(account),
        (None, None) => {
            let [iban, bic] = [iban, bic].map(|text| text.unwrap_or("absent"));
            bail!("the account map has neither {iban_path} ({iban}) nor {bic_path} ({bic})")
        }
    }
}

pub fn read_transfers(
    reader: MessageReader<impl Read + Seek>,
    rules: &MessageRules,
    account_map: &AccountMap,
) -> Result<PaymentList> {
    let (mut builder, mut cells) = (rules.create_builder(), StringRecord::new());
    let identity = read_transactions(reader, &NAMES, rules, account_map, |transaction| {
        let Transaction { record, amount, terms, agents } = transaction;
        let reference = parse_uetr(record.require_text("PmtId/UETR")?)?;
        let [from, to] = [0, 1].map(|side| resolve_account(record, account_map, side));
        let (from, to) = (from?, to?);
        for (side, (agent, account)) in agents.into_iter().zip([from, to]).enumerate() {
            agent.map_or(Ok(()), |agent| check_agent(record, side, agent, account))?;
        }
        let ids = [
            record.get_id("PmtId/InstrId")?,
            record.get_id("PmtId/EndToEndId")?,
            record.get_id("PmtId/TxId")?,
            "",
        ];
        fill_cells(&mut cells, (from, to, amount), ids);
        let payment = Payment { from, to, amount, remittance: format_remittance(record) };
        builder.add_row(
            Row { line: record.line, payment, reference, terms, credit_return: None },
            &cells,
        )
    })?;
    builder.build_list(Source::Message(identity))
}
