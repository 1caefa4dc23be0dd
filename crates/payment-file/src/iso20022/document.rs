//! What the other bank receives of a message: a remittance that is a message of one transaction, on
//! one line of XML. Its text comes from that bank, so the receiver parses and writes it again.

use std::io::Cursor;

use anyhow::{Context, Result, ensure};
use wulan_types::{
    BankId, Currency, Date, Digest, Operation, RecallKind, ReferencedTransfer, hash_value,
};

use super::agents::{Agent, find_agent_account, find_unresolved_agent, has_other_bank};
use super::content::{compute_content_tag, format_remittance};
use super::elements::check_elements;
use super::kind::MessageKind;
use super::named_elements::{
    CheckedPaths, FIRST_RETURN_AGENT_PATH, ORIGINAL_AMOUNT_PATHS, get_name,
};
use super::record::{Attributes, Record};
use super::references::{TransactionIds, parse_reference, read_ids};
use super::terms::parse_date;
use super::xml_reader::MessageReader;
use super::{AccountMap, DerivationInput, MAX_ID_CHARACTERS, NAMESPACE_PREFIX, Original};

const START: &str = "<Document xmlns=\"";
/// The records before the transactions that concern each of them.
const PREAMBLE_NAMES: [&str; 6] = ["GrpHdr", "OrgnlGrpInf", "Assgnmt", "Case", "RslvdCase", "Sts"];
/// They would reveal the message's other payments.
const TOTAL_NAMES: [&str; 7] = [
    "CtrlSum",
    "TtlIntrBkSttlmAmt",
    "TtlRtrdIntrBkSttlmAmt",
    "OrgnlNbOfTxs",
    "OrgnlCtrlSum",
    "NbOfTxsPerCxlSts",
    "NbOfTxsPerSts",
];
/// The records that concern the transactions after them in their container, such as a recall's reason.
pub(super) const GROUP_NAMES: [&str; 2] = ["OrgnlGrpInfAndCxl", "OrgnlGrpInfAndSts"];

/// Returns the XML of `record` as if its message had one transaction.
fn format_without_totals(record: &Record) -> String {
    let children = record.list_children().map(|(name, xml)| match name {
        "NbOfTxs" => "<NbOfTxs>1</NbOfTxs>",
        _ if TOTAL_NAMES.contains(&name) => "",
        _ => xml,
    });
    format!("<{0}>{1}</{0}>", record.name, String::from_iter(children))
}

pub(super) struct DocumentBuilder {
    kind: MessageKind,
    preamble: String,
    record_names: Vec<&'static str>,
    /// The latest of [`GROUP_NAMES`], with its [`Record::container_count`].
    group: Option<(String, usize)>,
}

impl DocumentBuilder {
    /// `kind` is that of `definition`.
    pub fn new(kind: MessageKind, definition: &str) -> Self {
        let root = kind.get_layout().root;
        let preamble = [START, NAMESPACE_PREFIX, definition, "\"><", root, ">"].concat();
        Self { kind, preamble, record_names: Vec::new(), group: None }
    }

    pub fn get_preamble_length(&self) -> usize {
        self.preamble.len()
    }

    /// Adds `record` to later documents if it is a group, or the first of one of [`PREAMBLE_NAMES`].
    /// Returns whether it has.
    pub fn add_record(&mut self, record: &Record) -> bool {
        if GROUP_NAMES.contains(&&*record.name) && record.container_count > 0 {
            self.group = Some((format_without_totals(record), record.container_count));
            return true;
        }
        let name = PREAMBLE_NAMES.into_iter().find(|&name| name == record.name);
        let Some(name) = name.filter(|name| !self.record_names.contains(name)) else {
            return false;
        };
        self.record_names.push(name);
        self.preamble.push_str(&format_without_totals(record));
        true
    }

    pub fn create_document(&self, transaction: &Record) -> String {
        let (layout, xml) = (self.kind.get_layout(), transaction.get_xml());
        let group = self.group.as_ref().filter(|(_, count)| *count == transaction.container_count);
        let start = layout.container.map_or([""; 3], |name| ["<", name, ">"]);
        let end = layout.container.map_or([""; 3], |name| ["</", name, ">"]);
        let parts = [
            [&*self.preamble, "", ""],
            start,
            [group.map_or("", |(text, _)| text), xml, ""],
            end,
            ["</", layout.root, "></Document>"],
        ];
        parts.as_flattened().concat()
    }
}

/// A remittance that is a well-formed message of one transaction.
pub struct Document {
    kind: MessageKind,
    header: Record,
    /// The records between the header and the transaction.
    preamble: Vec<Record>,
    transaction: Record,
    /// Without a line end, a comment or a namespace prefix.
    pub xml: String,
}

impl Document {
    pub fn parse_remittance(text: &str) -> Result<Self> {
        ensure!(text.starts_with(START), "the remittance is no document");
        let mut reader = MessageReader::new(Cursor::new(text))?;
        let (kind, header) = (reader.get_kind()?, reader.read_header()?);
        let (mut builder, mut document) = (DocumentBuilder::new(kind, &reader.definition), None);
        let mut preamble = Vec::new();
        builder.add_record(&header);
        while let Some(record) = reader.read_record()? {
            ensure!(document.is_none(), "{} follows the transaction", record.name);
            match record.name == kind.get_layout().transaction {
                true => document = Some((builder.create_document(record), record.clone())),
                false => {
                    builder.add_record(record);
                    preamble.push(record.clone());
                }
            }
        }
        let (xml, transaction) = document.context("it has no transaction")?;
        Ok(Self { kind, header, preamble, transaction, xml })
    }

    /// Returns whether it states the kind, the amount and the references that the ledger has executed.
    pub fn is_message_of(&self, operation: &Operation, currency: Currency) -> bool {
        let Self { kind, header, transaction, .. } = self;
        let has_amount = |transfer: &ReferencedTransfer| {
            let amount = transaction.find_amount(kind.get_amount_names()[0], currency);
            amount.is_ok_and(|amount| amount == Some(transfer.amount))
        };
        let has_reference = |transfer: &ReferencedTransfer| {
            parse_reference(*kind, header, transaction).is_ok_and(|own| own == transfer.reference)
        };
        if !self.is_unambiguous(operation, currency) {
            return false;
        } else if let Some(recall) = operation.get_recall() {
            return match recall.kind {
                RecallKind::Request => *kind == MessageKind::Recall,
                RecallKind::Answer => *kind == MessageKind::RecallAnswer,
            };
        }
        let Some(credit_return) = operation.get_return() else {
            return kind.is_transfer()
                && operation
                    .get_referenced_transfer()
                    .is_some_and(|own| has_amount(own) && has_reference(own));
        };
        let (credit, position) =
            (&credit_return.original.entry.operation, credit_return.get_original_position());
        let transfer = &credit_return.transfer;
        let derives_reference =
            |input: DerivationInput| input.has_reference(&transfer.reference, credit, position);
        let has_position = transaction.list_texts("OrgnlClrSysRef").next().is_some();
        let has_original_amount = |path: &&str| {
            let amount = transaction.find_amount(path, currency);
            amount.is_ok_and(|own| own.is_none_or(|own| own == credit_return.get_original_amount()))
        };
        let has_reason = |code: &str| code.parse().ok() == Some(credit_return.reason);
        *kind == MessageKind::Return
            && ORIGINAL_AMOUNT_PATHS.iter().all(has_original_amount)
            && transaction.find_text("RtrRsnInf/Rsn/Cd").is_ok_and(|own| own.is_none_or(has_reason))
            && has_amount(transfer)
            && (has_reference(transfer)
                || DerivationInput::parse_record(*kind, header, transaction)
                    .is_ok_and(|own| own.is_some_and(derives_reference)))
            && Original::parse_record(transaction, "OrgnlClrSysRef", currency).is_ok_and(|own| {
                // The ledger has no `TxId` beside a UETR, so another value must name such a credit.
                let name_length = credit.get_reference().map(|own| own.as_str().chars().count());
                own.position.is_some() == has_position
                    && !(own.has_reusable_name() && name_length > Some(MAX_ID_CHARACTERS))
                    && own.check_transfer(credit, position).is_ok()
            })
    }

    /// Returns whether another XML reader finds the same values, and no element that changes their meaning.
    fn is_unambiguous(&self, operation: &Operation, currency: Currency) -> bool {
        let Self { kind, header, preamble, transaction, .. } = self;
        let records = Vec::from_iter([header].into_iter().chain(preamble).chain([transaction]));
        let is_payment = kind.is_transfer() || *kind == MessageKind::Return;
        // A return may quote its original in supplementary data.
        let has_ledger_value = |record: &Record, path: &str| {
            let Some(credit_return) = operation.get_return() else { return false };
            let expected = match get_name(path) {
                "OrgnlIntrBkSttlmAmt" | "IntrBkSttlmAmt" => {
                    let amount = record.find_amount(path, currency);
                    return amount
                        .is_ok_and(|own| own == Some(credit_return.get_original_amount()));
                }
                "OrgnlUETR" | "OrgnlTxId" => {
                    credit_return.original.entry.operation.get_reference().map(ToString::to_string)
                }
                "OrgnlClrSysRef" => Some(credit_return.get_original_position().to_string()),
                _ => None,
            };
            expected.is_some_and(|own| record.find_text(path).is_ok_and(|text| text == Some(&own)))
        };
        CheckedPaths::new(*kind, transaction).has_unique_elements(*kind, &records, has_ledger_value)
            && !(is_payment && [header, transaction].iter().any(|own| check_elements(own).is_err()))
    }

    /// Returns whether it names another bank than `bank` as the one that sends it. A hub that repeats
    /// that agent in its answer would otherwise answer the other bank's payment.
    pub fn has_other_payer(&self, bank: BankId, account_map: &AccountMap) -> bool {
        let records = [&self.header, &self.transaction];
        let is_sender = |record: &Record, path| {
            find_agent_account(record, &[path], account_map).is_some_and(|own| own.bank == bank)
        };
        let [mut paths, _] = CheckedPaths::new(self.kind, &self.transaction).agents;
        // These may precede the sender in the chain, but only if a later agent identifies it.
        paths.retain(|&path| match path {
            FIRST_RETURN_AGENT_PATH => !records.iter().any(|own| is_sender(own, "InstgAgt")),
            "Dbtr" => !is_sender(&self.transaction, "DbtrAgt"),
            _ => true,
        });
        (records.iter())
            .any(|record| paths.iter().any(|path| has_other_bank(record, path, bank, account_map)))
    }

    pub(super) fn read_ids(&self) -> TransactionIds {
        read_ids(self.kind, &self.transaction)
    }

    /// Returns whether it names the unresolved `agent` as the payer's (side 0) or the payee's (side 1).
    /// Those of a return are the sides of its credit.
    pub(super) fn has_agent(&self, side: usize, agent: &Agent) -> bool {
        let paths: [&[&str]; 2] = match self.kind {
            MessageKind::Return => {
                [&["OrgnlTxRef/DbtrAgt", "InstdAgt"], &["OrgnlTxRef/CdtrAgt", "InstgAgt"]]
            }
            MessageKind::BankTransfer => [&["DbtrAgt", "Dbtr"], &["CdtrAgt", "Cdtr"]],
            _ => [&["DbtrAgt"], &["CdtrAgt"]],
        };
        let find_first = |path| {
            [&self.transaction, &self.header]
                .into_iter()
                .find_map(|own| find_unresolved_agent(own, path))
        };
        paths[side].iter().copied().find_map(find_first).as_ref() == Some(agent)
    }

    pub(super) fn get_message_id(&self) -> &str {
        self.header.get_id(self.kind.get_layout().message_id).unwrap_or_default()
    }

    /// Hashes what no content tag covers: the header's receiver, the records between the header and the
    /// transaction, and the attributes of supplementary data.
    pub(super) fn hash_untagged_parts(&self) -> Digest {
        let mut receiver = self.header.clone();
        receiver.fields.retain(|(path, ..)| self.header.arena[path.clone()].starts_with("Assgne/"));
        let records = [&receiver].into_iter().chain(&self.preamble);
        let digests = records.map(|own| compute_content_tag(&self.header, own).digest);
        hash_value("untagged-parts", &(Vec::from_iter(digests), &self.transaction.attributes))
    }

    /// `attributes` are those of a transaction with the same content tag. The supplementary data of a
    /// whole message follows them here, and is no part of the transaction.
    pub(crate) fn has_attributes(&self, attributes: &Attributes) -> bool {
        self.transaction.attributes.iter().zip(attributes).all(|(own, other)| own == other)
    }

    pub(super) fn find_settlement_date(&self) -> Option<Date> {
        let records = [&self.transaction, &self.header].into_iter();
        parse_date(records.flat_map(|own| own.list_texts("IntrBkSttlmDt")).next()?.trim_ascii())
            .ok()
    }

    /// Returns the text that a statement shows.
    pub(super) fn format_text(&self) -> String {
        format_remittance(self.kind, &self.transaction)
    }

    pub(super) fn get_end_to_end_id(&self) -> &str {
        let path = if self.kind.is_transfer() { "PmtId/EndToEndId" } else { "OrgnlEndToEndId" };
        self.transaction.get_id(path).unwrap_or_default()
    }
}
