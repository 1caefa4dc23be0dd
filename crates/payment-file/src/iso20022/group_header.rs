//! Checks a message's transactions against its group header.

use std::io::{Read, Seek};

use anyhow::{Context, Result, bail, ensure};
use wulan_types::{BankId, PaymentTerms};

use super::account_map::normalize_identifier;
use super::content::compute_content_tag;
use super::elements::check_elements;
use super::terms::{Timing, find_creation_time};
use super::xml_reader::{MessageReader, Record};
use super::{AccountMap, MessageRules};
use crate::amount::parse_decimal;
use crate::list::{MessageIdentity, MessageTimes};

/// Bounds the memory of the list.
const MAX_TRANSACTION_COUNT: usize = 5_000_000;
pub const AGENT_PATHS: [&str; 2] = ["InstgAgt/FinInstnId/BICFI", "InstdAgt/FinInstnId/BICFI"];
const AGENT_PREFIXES: [&str; 2] = ["InstgAgt/", "InstdAgt/"];

/// The element names that differ between pacs.008 and pacs.004.
pub struct ElementNames {
    pub transaction: &'static str,
    pub amount: &'static str,
    pub total: &'static str,
}

pub struct Transaction<'a> {
    pub record: &'a Record,
    pub amount: u64,
    pub terms: PaymentTerms,
    /// Those of [`AGENT_PATHS`] in the transaction or else the header.
    pub agents: [Option<Agent>; 2],
}

#[derive(Clone, PartialEq)]
pub enum Agent {
    /// The map has its BIC.
    Bank(BankId),
    /// With its branch code.
    UnmappedBic(String),
    /// The [`Record::list_fields`] of an agent that has another identifier, such as an LEI.
    WithoutBic(Vec<(String, String)>),
}

struct GroupHeader {
    message_id: String,
    record: Record,
    timing: Timing,
    transaction_count: usize,
    /// Each stated sum with its element's name.
    totals: [(&'static str, Option<u64>); 2],
    agents: [Option<Agent>; 2],
}

fn find_agents(
    record: &Record,
    account_map: &AccountMap,
    mut agents: [Option<Agent>; 2],
) -> Result<[Option<Agent>; 2]> {
    for ((agent, path), prefix) in agents.iter_mut().zip(AGENT_PATHS).zip(AGENT_PREFIXES) {
        if let Some(bic) = record.find_text(path)? {
            let bic = normalize_identifier(bic).context(path)?;
            let bank = account_map.find_account(&bic)?.map(|account| account.bank);
            *agent = Some(bank.map_or(Agent::UnmappedBic(bic), Agent::Bank));
        } else if record.has_path_prefix(prefix) {
            *agent = Some(Agent::WithoutBic(record.list_fields(prefix)));
        }
    }
    Ok(agents)
}

/// Passes each transaction to `add_transaction`. The message is valid only if this succeeds.
pub fn read_transactions(
    mut reader: MessageReader<impl Read + Seek>,
    names: &ElementNames,
    rules: &MessageRules,
    account_map: &AccountMap,
    mut add_transaction: impl FnMut(Transaction) -> Result<()>,
) -> Result<MessageIdentity> {
    let currency = rules.currency;
    let record = (reader.read_record()?.filter(|record| record.name == "GrpHdr"))
        .context("the message does not start with GrpHdr")?;
    let parse_header = || {
        let method = record.require_text("SttlmInf/SttlmMtd")?;
        ensure!(
            method == "CLRG",
            "SttlmMtd is {method:?}, expected CLRG; other methods settle outside the ledger"
        );
        check_elements(record)?;
        let count = record.require_text("NbOfTxs")?;
        let transaction_count = (count.parse().ok())
            .filter(|count| (1..=MAX_TRANSACTION_COUNT).contains(count))
            .with_context(|| {
                format!("NbOfTxs is {count:?}, expected 1 to {MAX_TRANSACTION_COUNT}")
            })?;
        let control_sum = record.find_text("CtrlSum")?.map(|text| parse_decimal(text, currency));
        record.require_text("MsgId")?;
        Ok(GroupHeader {
            message_id: record.get_id("MsgId")?.into(),
            record: record.clone(),
            timing: Timing::default().merge_record(record)?,
            transaction_count,
            totals: [
                (names.total, record.find_amount(names.total, currency)?),
                ("CtrlSum", control_sum.transpose().context("CtrlSum")?),
            ],
            agents: find_agents(record, account_map, [None, None])?,
        })
    };
    let header = parse_header().with_context(|| format!("line {}, GrpHdr", record.line))?;
    let (mut count, mut total, expected_count) = (0, 0, header.transaction_count);
    while let Some(record) = reader.read_record()? {
        match record.name.as_str() {
            name if name == names.transaction => count += 1,
            "OrgnlGrpInf" => {
                check_elements(record)
                    .with_context(|| format!("line {}, OrgnlGrpInf", record.line))?;
                continue;
            }
            "SplmtryData" => continue,
            name => bail!("line {}: found {name:?}, expected {}", record.line, names.transaction),
        }
        let mut parse_transaction = || {
            ensure!(count <= expected_count, "NbOfTxs is only {expected_count}");
            check_elements(record)?;
            let timing = header.timing.merge_record(record)?;
            let terms = PaymentTerms {
                date: Some(timing.select_date(&rules.time_zone)?),
                deadline: timing.deadline,
                is_rejection_final: true,
                content_tag: Some(compute_content_tag(&header.record, record)),
            };
            let amount = (record.find_amount(names.amount, currency)?)
                .with_context(|| format!("{} is missing", names.amount))?;
            total += i128::from(amount);
            let agents = find_agents(record, account_map, header.agents.clone())?;
            let replaced_side = (0..agents.len())
                .find(|&side| header.agents[side].is_some() && header.agents[side] != agents[side]);
            add_transaction(Transaction { record, amount, terms, agents })?;
            match replaced_side.map(|side| AGENT_PREFIXES[side].trim_end_matches('/')) {
                Some(name) => bail!("{name} differs from that of GrpHdr"),
                None => Ok(()),
            }
        };
        parse_transaction()
            .with_context(|| format!("line {}, transaction {count}", record.line))?;
    }
    ensure!(
        count == expected_count,
        "it has {count} transactions, but NbOfTxs is {expected_count}"
    );
    for (name, expected) in header.totals {
        if let Some(expected) = expected.map(i128::from).filter(|&expected| expected != total) {
            let [total, expected] = [total, expected].map(|sum| currency.format_amount(sum));
            bail!("its amounts total {total}, but {name} is {expected}");
        }
    }
    Ok(MessageIdentity {
        id: header.message_id,
        definition: reader.definition,
        digest: reader.digest,
        times: MessageTimes {
            created_at: find_creation_time(&header.record),
            unrecorded_until: rules.unrecorded_until,
        },
    })
}
