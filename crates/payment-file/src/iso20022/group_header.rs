//! Checks a message's transactions against its group header.

use anyhow::{Context, Result, bail, ensure};
use jiff::civil::{Date, DateTime};
use jiff::{Timestamp, Zoned};
use wulan_types::{BankId, Currency, Micros};

use super::account_map::normalize_identifier;
use super::xml_reader::{MessageReader, Record};
use super::{AccountMap, MessageIdentity};
use crate::amount::parse_decimal;

/// Bounds the memory of the list.
const MAX_TRANSACTION_COUNT: usize = 5_000_000;
pub const AGENT_PATHS: [&str; 2] = ["InstgAgt/FinInstnId/BICFI", "InstdAgt/FinInstnId/BICFI"];
const AGENT_PREFIXES: [&str; 2] = ["InstgAgt/", "InstdAgt/"];
/// These change who settles, or when.
const UNSUPPORTED_PATHS: [&str; 7] = [
    "IntrmyAgt",
    "PrvsInstgAgt",
    "RtrChain/IntrmyAgt",
    "RtrChain/PrvsInstgAgt",
    "SttlmTmReq/FrTm",
    "SttlmTmReq/TillTm",
    "SttlmTmReq/RjctTm",
];

/// The element names that differ between pacs.008 and pacs.004.
pub struct ElementNames {
    pub transaction: &'static str,
    pub amount: &'static str,
    pub total: &'static str,
}

pub struct Transaction<'a> {
    pub record: &'a Record,
    pub amount: u64,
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
    created_at: Option<Micros>,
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

/// The ledger settles at once, so it cannot hold a payment until a later date.
fn check_settlement_date(record: &Record, today: Date) -> Result<()> {
    if let Some(text) = record.find_text("IntrBkSttlmDt")? {
        let date = (text.split_at_checked(10))
            .filter(|(_, offset)| {
                offset.is_empty()
                    || format!("2000-01-01T00:00{offset}").parse::<Timestamp>().is_ok()
            })
            .and_then(|(date, _)| date.parse::<Date>().ok());
        ensure!(
            date.is_some_and(|date| date <= today),
            "IntrBkSttlmDt is {text:?}, expected a date up to today, {today}"
        );
    }
    Ok(())
}

/// Returns the earliest time that the `xs:dateTime` can mean, in whole seconds, or `None` for the
/// year 9999, which is a placeholder.
fn parse_creation_time(text: &str) -> Result<Option<Micros>> {
    let parse_time = || {
        let (date, rest) = text.split_once('T')?;
        let (time, offset) = rest.split_at(rest.find(['Z', '+', '-']).unwrap_or(rest.len()));
        let time = time.split('.').next()?.replace("24:00:00", "23:59:59");
        // A `Timestamp` lacks the last day of 9999, and no time zone is east of +14:00.
        let offset = if offset.is_empty() { "+14:00" } else { offset };
        let local_epoch: Timestamp = format!("1970-01-01T00:00{offset}").parse().ok()?;
        let local_time: DateTime = format!("{date}T{time}").parse().ok()?;
        Some(
            local_time.duration_since(DateTime::constant(1970, 1, 1, 0, 0, 0, 0))
                + local_epoch.as_duration(),
        )
    };
    let time =
        parse_time().with_context(|| format!("CreDtTm is {text:?}, expected a date and a time"))?;
    Ok((!text.starts_with("9999-")).then(|| time.as_micros().try_into().unwrap_or_default()))
}

/// Passes each transaction to `add_transaction`. The message is valid only if this succeeds.
pub fn read_transactions(
    mut reader: MessageReader,
    names: &ElementNames,
    currency: Currency,
    account_map: &AccountMap,
    mut add_transaction: impl FnMut(Transaction) -> Result<()>,
) -> Result<MessageIdentity> {
    let today = Zoned::now().date();
    let record = (reader.read_record()?.filter(|record| record.name == "GrpHdr"))
        .context("the message does not start with GrpHdr")?;
    let parse_header = || {
        check_settlement_date(record, today)?;
        let method = record.require_text("SttlmInf/SttlmMtd")?;
        ensure!(
            method == "CLRG",
            "SttlmMtd is {method:?}, expected CLRG; other methods settle outside the ledger"
        );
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
            created_at: record.find_text("CreDtTm")?.map_or(Ok(None), parse_creation_time)?,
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
            "OrgnlGrpInf" | "SplmtryData" => continue,
            name => bail!("line {}: found {name:?}, expected {}", record.line, names.transaction),
        }
        let mut parse_transaction = || {
            ensure!(count <= expected_count, "NbOfTxs is only {expected_count}");
            check_settlement_date(record, today)?;
            ensure!(
                !record.has_path_prefix(names.transaction),
                "it contains another {}",
                names.transaction
            );
            for path in UNSUPPORTED_PATHS {
                ensure!(
                    !record.has_path_prefix(path),
                    "it has {path}, but the ledger settles at once, and between two banks"
                );
            }
            let amount = (record.find_amount(names.amount, currency)?)
                .with_context(|| format!("{} is missing", names.amount))?;
            total += i128::from(amount);
            let agents = find_agents(record, account_map, header.agents.clone())?;
            let replaced_side = (0..agents.len())
                .find(|&side| header.agents[side].is_some() && header.agents[side] != agents[side]);
            add_transaction(Transaction { record, amount, agents })?;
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
        created_at: header.created_at,
    })
}
