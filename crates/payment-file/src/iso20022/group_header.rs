//! Checks the transactions of a payment message against its group header.

use std::io::{Read, Seek};

use anyhow::{Context, Result, anyhow, bail};
use wulan_types::{MAX_REMITTANCE_BYTES, PaymentTerms, Reference};

use super::agents::{Agent, INSTRUCTION_AGENTS, find_agent};
use super::content::compute_content_tag;
use super::document::DocumentBuilder;
use super::elements::check_elements;
use super::fault::{
    FORBIDDEN_ELEMENT, Fault, INVALID_DATE, MISSING_ELEMENT, UNKNOWN_AGENT, WRONG_CONTROL_SUM,
    WRONG_TRANSACTION_COUNT, WithCode, ZERO_AMOUNT,
};
use super::kind::MessageKind;
use super::origin::MessageIds;
use super::original_groups::OriginalGroups;
use super::record::{Attributes, Record};
use super::references::parse_reference;
use super::terms::{Timing, find_creation_time};
use super::xml_reader::MessageReader;
use super::{AccountMap, MessageRules};
use crate::amount::parse_decimal;
use crate::list::{MessageIdentity, MessageTimes};

/// Bounds the memory of the list.
const MAX_TRANSACTION_COUNT: usize = 5_000_000;

/// What transfers and returns have in common.
pub struct Transaction<'a> {
    pub kind: MessageKind,
    pub record: &'a Record,
    pub reference: Reference,
    pub amount: u64,
    pub terms: PaymentTerms,
    /// The `OrgnlMsgId` of a return or of its message.
    pub(super) original_message_ids: MessageIds,
    /// Whether `record` carries the message's supplementary data, which release 0.5.0 drops.
    pub has_message_supplement: bool,
    header: &'a Record,
    documents: Option<&'a DocumentBuilder>,
}

impl Transaction<'_> {
    pub fn create_document(&self) -> Option<Box<str>> {
        Some(self.documents?.create_document(self.record).into())
    }

    pub fn find_attributes(&self) -> Option<Box<Attributes>> {
        self.documents.and(self.record.find_attributes())
    }

    pub fn get_preamble_length(&self) -> usize {
        self.documents.map_or(0, DocumentBuilder::get_preamble_length)
    }

    /// Passes the [`INSTRUCTION_AGENTS`] of the transaction, or else of the header, to `use_agents`.
    /// Then it fails if the two name different ones.
    pub fn with_agents<T>(
        &self,
        account_map: &AccountMap,
        use_agents: impl FnOnce([Option<&Agent>; 2]) -> Result<T>,
    ) -> Result<T> {
        let find_agents = |record| {
            let [first, second] =
                INSTRUCTION_AGENTS.map(|path| find_agent(record, path, account_map));
            anyhow::Ok([first?, second?])
        };
        let (stated, inherited) = (find_agents(self.record)?, find_agents(self.header)?);
        let value =
            use_agents([0, 1].map(|side| stated[side].as_ref().or(inherited[side].as_ref())))?;
        for (name, pair) in INSTRUCTION_AGENTS.into_iter().zip(stated.iter().zip(&inherited)) {
            if matches!(pair, (Some(own), Some(other)) if own != other) {
                bail!(Fault::new(
                    UNKNOWN_AGENT,
                    format_args!("{name} differs from that of GrpHdr")
                ));
            }
        }
        Ok(value)
    }
}

struct GroupHeader {
    kind: MessageKind,
    record: Record,
    timing: Timing,
    transaction_count: usize,
    original_groups: OriginalGroups,
    has_supplement: bool,
}

impl GroupHeader {
    fn parse_record(kind: MessageKind, record: Record) -> Result<Self> {
        let method = record.require_text("SttlmInf/SttlmMtd")?;
        if method != "CLRG" {
            let message = format!(
                "SttlmMtd is {method:?}, expected CLRG; other methods settle outside the ledger"
            );
            bail!(Fault::new(FORBIDDEN_ELEMENT, message));
        }
        check_elements(&record).with_code(FORBIDDEN_ELEMENT)?;
        let count = record.require_text("NbOfTxs")?;
        let transaction_count = (count.parse().ok())
            .filter(|count| (1..=MAX_TRANSACTION_COUNT).contains(count))
            .with_context(|| format!("NbOfTxs is {count:?}, expected 1 to {MAX_TRANSACTION_COUNT}"))
            .with_code(WRONG_TRANSACTION_COUNT)?;
        record.require_text("MsgId")?;
        record.get_id("MsgId")?;
        Ok(Self {
            kind,
            timing: Timing::default().merge_record(&record).with_code(INVALID_DATE)?,
            transaction_count,
            record,
            original_groups: OriginalGroups::default(),
            has_supplement: false,
        })
    }

    fn parse_transaction<'a>(
        &'a self,
        record: &'a Record,
        amount: Result<u64>,
        documents: &'a DocumentBuilder,
        rules: &MessageRules,
    ) -> Result<Transaction<'a>> {
        let Self { kind, record: ref header, .. } = *self;
        check_elements(record).with_code(FORBIDDEN_ELEMENT)?;
        let timing = self.timing.merge_record(record).with_code(INVALID_DATE)?;
        let terms = PaymentTerms {
            date: Some(timing.select_date(&rules.time_zone).with_code(INVALID_DATE)?),
            deadline: timing.deadline,
            is_rejection_final: true,
            is_payee_omitted: false,
            content_tag: Some(compute_content_tag(header, record)),
        };
        let amount = amount?;
        if amount == 0 {
            bail!(Fault::new(ZERO_AMOUNT, "amount is zero"));
        }
        let reference = parse_reference(kind, header, record)?;
        Ok(Transaction {
            kind,
            record,
            reference,
            amount,
            terms,
            original_message_ids: self.original_groups.get_message_ids(record),
            has_message_supplement: self.has_supplement,
            header,
            documents: rules.is_encrypted.then_some(documents),
        })
    }

    /// `total` is `None` if an amount is invalid, which only that transaction is rejected for.
    fn check_totals(&self, count: usize, total: Option<i128>, rules: &MessageRules) -> Result<()> {
        if count != self.transaction_count {
            let message =
                format!("it has {count} transactions, but NbOfTxs is {}", self.transaction_count);
            bail!(Fault::new(WRONG_TRANSACTION_COUNT, message));
        }
        let (Some(total), currency) = (total, rules.currency) else { return Ok(()) };
        let total_name = self.kind.get_amount_names()[1];
        let read_totals = || {
            let control_sum =
                self.record.find_text("CtrlSum")?.map(|text| parse_decimal(text, currency));
            let control_sum =
                control_sum.transpose().context("CtrlSum").with_code(WRONG_CONTROL_SUM)?;
            anyhow::Ok([
                (total_name, self.record.find_amount(total_name, currency)?),
                ("CtrlSum", control_sum),
            ])
        };
        for (name, expected) in
            read_totals().with_context(|| format!("line {}, GrpHdr", self.record.line))?
        {
            if let Some(expected) = expected.map(i128::from).filter(|&expected| expected != total) {
                let [total, expected] = [total, expected].map(|sum| currency.format_amount(sum));
                let message = format!("its amounts total {total}, but {name} is {expected}");
                bail!(Fault::new(WRONG_CONTROL_SUM, message));
            }
        }
        Ok(())
    }
}

/// Passes the header and each transaction's record, with the transaction or its fault, to
/// `add_transaction`. The message is valid only if this succeeds.
pub fn read_transactions(
    mut reader: MessageReader<impl Read + Seek>,
    rules: &MessageRules,
    mut add_transaction: impl FnMut([&Record; 2], Result<Transaction>) -> Result<()>,
) -> Result<MessageIdentity> {
    let (kind, record) = (reader.get_kind()?, reader.read_header()?);
    let (mut documents, line) = (DocumentBuilder::new(kind, &reader.definition), record.line);
    documents.add_record(&record);
    let mut header =
        GroupHeader::parse_record(kind, record).with_context(|| format!("line {line}, GrpHdr"))?;
    let (transaction_name, [amount_name, _]) =
        (kind.get_layout().transaction, kind.get_amount_names());
    let (mut count, mut total, expected_count) = (0, Some(0), header.transaction_count);
    let (mut supplement, mut only_record) = (String::new(), None);
    let mut add_record =
        |header: &GroupHeader, record: &Record, count: usize, documents: &DocumentBuilder| {
            let amount = record.find_amount(amount_name, rules.currency).and_then(|amount| {
                amount
                    .with_context(|| format!("{amount_name} is missing"))
                    .with_code(MISSING_ELEMENT)
            });
            total = total.zip(amount.as_ref().ok()).map(|(sum, &amount)| sum + i128::from(amount));
            let result = match count <= expected_count {
                true => add_transaction(
                    [&header.record, record],
                    header.parse_transaction(record, amount, documents, rules),
                ),
                false => Err(anyhow!("NbOfTxs is only {expected_count}"))
                    .with_code(WRONG_TRANSACTION_COUNT),
            };
            result.with_context(|| format!("line {}, transaction {count}", record.line))
        };
    while let Some(record) = reader.read_record()? {
        match record.name.as_str() {
            name if name == transaction_name => count += 1,
            "OrgnlGrpInf" => {
                (check_elements(record).with_code(FORBIDDEN_ELEMENT))
                    .with_context(|| format!("line {}, OrgnlGrpInf", record.line))?;
                if documents.add_record(record) {
                    header.original_groups.add_group(record);
                }
                continue;
            }
            "SplmtryData" => {
                // Any longer text fails the check of the request's size.
                if supplement.len() <= MAX_REMITTANCE_BYTES {
                    supplement.push_str(record.get_xml());
                }
                continue;
            }
            name => bail!("line {}: found {name:?}, expected {transaction_name}", record.line),
        }
        match (count, expected_count) {
            (1, 1) => only_record = Some(record.clone()),
            _ => add_record(&header, record, count, &documents)?,
        }
    }
    // The message's supplementary data concerns its only transaction, in which every release reads it.
    if let Some(mut record) = only_record {
        header.has_supplement = !supplement.is_empty();
        record.append_unhashed_xml(&std::mem::take(&mut supplement));
        add_record(&header, &record, 1, &documents)?;
    }
    let message = "the SplmtryData of a message of several transactions could reveal the others to a payee; put it into each transaction";
    header.check_totals(count, total, rules)?;
    Ok(MessageIdentity {
        id: header.record.get_id("MsgId")?.into(),
        definition: reader.definition,
        digest: reader.digest,
        fault: (rules.is_encrypted && !supplement.is_empty())
            .then(|| Fault::new(FORBIDDEN_ELEMENT, message)),
        times: MessageTimes {
            created_at: find_creation_time(&header.record),
            unrecorded_until: rules.unrecorded_until,
        },
    })
}
