//! Reads any message that a bank's hub sends. Unlike a file, each of its transactions stands alone.

use std::collections::{HashMap, HashSet};
use std::io::Cursor;

use anyhow::{Context, Result, bail, ensure};
use wulan_types::{BankId, ContentTag, Digest, PaymentTerms};

use super::content::compute_content_tag;
use super::derivation::separate_equal_returns;
use super::fault::{DUPLICATE, FORBIDDEN_TRANSACTION, Fault, INVALID_FORMAT};
use super::followups::{Followup, FollowupReader};
use super::group_header::{Transaction, read_transactions};
use super::kind::MessageKind;
use super::predecessors::find_predecessor_fault;
use super::record::Record;
use super::references::{
    TransactionIds, check_spelling, has_derived_reference, list_possible_references, read_ids,
};
use super::returns::{ReturnInstruction, find_payer_bank};
use super::status_report::{ReportedMessage, TransactionStatus};
use super::terms::{convert_return_terms, find_stated_date, has_zone_fault};
use super::xml_reader::MessageReader;
use super::{AccountMap, DerivationInput, DerivedReturn, MessageRules, Original, transfers};
use crate::list::{MessageTimes, Row, check_row};

/// The most transactions of one message.
pub const MAX_DELIVERY_TRANSACTIONS: usize = 10_000;

/// Each transaction hashes the header and carries a copy. The copies may total this many times the
/// message's bytes, which bounds the time and the memory for it.
const MAX_EXPANSION: usize = 16;

/// The bytes that a message's transactions may still repeat.
#[derive(Clone, Copy)]
struct CopyBudget(usize);

impl CopyBudget {
    fn charge_bytes(&mut self, byte_count: usize) -> Result<()> {
        self.0 = self.0.checked_sub(byte_count).with_context(|| {
            format!("a copy of its header for each transaction would exceed {MAX_EXPANSION} times its size; send fewer transactions in a message")
        })?;
        Ok(())
    }
}

/// What one transaction asks for.
pub enum Instruction {
    Pay(Row),
    Return(Box<ReturnInstruction>),
    Followup(Box<Followup>),
    /// The transaction is invalid, but a copy may have settled.
    Reject(InvalidTransaction),
    /// Another bank may have paid it, so it is neither paid nor rejected.
    Hold(InvalidTransaction),
}

pub struct InvalidTransaction {
    pub fault: Fault,
    /// A [`Row::create_unpayable`] for each reference that a copy can have.
    pub rows: Vec<Row>,
    /// Whether the same transaction may be valid later or elsewhere, so that only the ledger can reject it.
    pub needs_record: bool,
    /// Whether it is a return without `RtrId`. Its credit and the claims then decide the reference of a
    /// copy, which `rows` may lack.
    pub has_derived_reference: bool,
    /// Present for such a return, unless its ids are malformed.
    pub derived_return: Option<Box<DerivedReturn>>,
}

impl InvalidTransaction {
    /// Creates the rejection of the transfer `row` for a `fault` that another delivery may not have.
    pub fn from_row(row: &Row, fault: Fault) -> Self {
        let unpayable =
            Row::create_unpayable(row.payment.from.bank, row.reference.clone(), row.terms);
        Self {
            fault,
            rows: vec![Row { attributes: row.attributes.clone(), ..unpayable }],
            needs_record: true,
            has_derived_reference: false,
            derived_return: None,
        }
    }
}

impl Instruction {
    /// Returns the input, the original and the content tag of a return without `RtrId`, valid or not.
    fn get_derivation_parts(&mut self) -> Option<(&mut DerivationInput, &Original, ContentTag)> {
        match self {
            Self::Return(own) => own.get_derivation_parts(),
            Self::Reject(InvalidTransaction { rows, derived_return: Some(own), .. }) => {
                Some((&mut own.input, &own.original, rows.first()?.terms.content_tag?))
            }
            _ => None,
        }
    }
}

/// What the answer to a message repeats of it.
pub struct DeliveryHeader {
    pub kind: MessageKind,
    /// `None` for a message that pays nothing.
    pub times: Option<MessageTimes>,
    id: String,
    definition: String,
    digest: Digest,
    /// With it, no transaction gets a status: each may have settled in another message.
    fault: Option<Fault>,
    ids: Vec<TransactionIds>,
}

impl DeliveryHeader {
    /// Returns the pacs.002. `statuses` has one element for each instruction.
    pub fn format_report(&self, statuses: &[TransactionStatus]) -> Vec<u8> {
        let Self { id, definition, digest, fault, ids, .. } = self;
        let mut output = Vec::with_capacity(1024);
        let get_ids = |index: usize| ids[index].each_ref().map(String::as_str);
        ReportedMessage { id, definition, digest: *digest, fault: fault.as_ref() }
            .write_report(&mut output, ids.len(), get_ids, |index| statuses[index].clone())
            .expect("a write to memory succeeds");
        output
    }
}

pub struct Delivery {
    pub header: DeliveryHeader,
    /// One for each transaction.
    pub instructions: Vec<Instruction>,
}

/// Reads the messages of one bank, without access to the ledger.
#[derive(Clone, Copy)]
pub struct DeliveryReader<'a> {
    pub rules: &'a MessageRules,
    pub account_map: &'a AccountMap,
    pub bank: BankId,
}

fn check_count(count: usize) -> Result<()> {
    ensure!(
        count < MAX_DELIVERY_TRANSACTIONS,
        "it has more than {MAX_DELIVERY_TRANSACTIONS} transactions"
    );
    Ok(())
}

fn create_rejection(error: &anyhow::Error) -> Instruction {
    let fault = Fault::from_error(error, INVALID_FORMAT);
    Instruction::Reject(InvalidTransaction {
        fault,
        rows: Vec::new(),
        needs_record: false,
        has_derived_reference: false,
        derived_return: None,
    })
}

/// Rejects a second, equal return of one credit without `RtrId`, which would share the first one's
/// movement. Between returns with different content, only the ledger's claim can decide.
fn separate_returns(instructions: &mut [Instruction]) {
    let mut keys = HashSet::new();
    // A malformed return moves nothing, so it must not displace a later valid one.
    let (malformed, others): (Vec<_>, Vec<_>) = (instructions.iter_mut())
        .partition(|own| matches!(own, Instruction::Reject(invalid) if !invalid.needs_record));
    for instruction in others.into_iter().chain(malformed) {
        let Some((_, original, content_tag)) = instruction.get_derivation_parts() else { continue };
        // The tag covers the agents and the position, but not the spaces inside an id.
        let name =
            original.list_references().into_iter().next().filter(|_| original.position.is_none());
        if !keys.insert((name, content_tag.digest)) {
            let message =
                "another transaction of the message returns the same credit; give each an RtrId";
            *instruction = create_rejection(&Fault::new(DUPLICATE, message).into());
        }
    }
    separate_equal_returns(instructions.iter_mut().filter_map(Instruction::get_derivation_parts));
}

impl DeliveryReader<'_> {
    /// Fails unless `bytes` are a well-formed message of a known definition, with an id.
    pub fn parse_message(self, bytes: &[u8]) -> Result<Delivery> {
        let reader = MessageReader::new(Cursor::new(bytes))?;
        let (kind, budget) = (reader.get_kind()?, CopyBudget(MAX_EXPANSION * bytes.len()));
        if !kind.is_transfer() && kind != MessageKind::Return {
            return self.read_followups(reader, budget);
        }
        self.read_payments(reader, budget).or_else(|error| {
            // Reading on finds any later error in the XML.
            let reader = MessageReader::new(Cursor::new(bytes))?;
            let mut header = read_each_record(reader, budget, |_| Ok(None))?.header;
            (header.fault, header.ids) =
                (Some(Fault::from_error(&error, INVALID_FORMAT)), Vec::new());
            Ok(Delivery { header, instructions: Vec::new() })
        })
    }

    fn read_followups(
        self,
        reader: MessageReader<Cursor<&[u8]>>,
        budget: CopyBudget,
    ) -> Result<Delivery> {
        let mut followups = FollowupReader::new(
            self.rules,
            self.account_map,
            self.bank,
            reader.get_kind()?,
            &reader.definition,
        );
        let mut delivery = read_each_record(reader, budget, |record| {
            let followup = followups.read_record(record)?;
            Ok(followup.map(|own| Instruction::Followup(own.into())))
        })?;
        for (instruction, fault) in
            delivery.instructions.iter_mut().zip(followups.find_fault().iter().cycle())
        {
            if let Instruction::Followup(followup) = instruction
                && let Followup::Recall(message) = &mut **followup
            {
                message.fault.get_or_insert_with(|| fault.clone());
            }
        }
        if delivery.instructions.is_empty() {
            let name = delivery.header.kind.get_layout().transaction;
            delivery.header.fault =
                Some(Fault::new(INVALID_FORMAT, format_args!("it has no {name}")));
        }
        Ok(delivery)
    }

    fn read_payments(
        self,
        reader: MessageReader<Cursor<&[u8]>>,
        mut budget: CopyBudget,
    ) -> Result<Delivery> {
        let (kind, mut ids, mut instructions) = (reader.get_kind()?, Vec::new(), Vec::new());
        let identity = read_transactions(reader, self.rules, |[header, record], transaction| {
            check_count(ids.len())?;
            let preamble_length = transaction.as_ref().map_or(0, Transaction::get_preamble_length);
            budget.charge_bytes(preamble_length.max(header.get_xml().len()))?;
            ids.push(read_ids(kind, record));
            instructions.push(self.create_instruction(kind, [header, record], transaction));
            Ok(())
        })?;
        separate_returns(&mut instructions);
        for (instruction, fault) in instructions.iter_mut().zip(identity.fault.iter().cycle()) {
            let invalid = match instruction {
                Instruction::Pay(row) => InvalidTransaction::from_row(row, fault.clone()),
                Instruction::Return(own) => own.create_rejection(fault.clone()),
                Instruction::Followup(_) | Instruction::Reject(_) | Instruction::Hold(_) => {
                    continue;
                }
            };
            *instruction = Instruction::Reject(invalid);
        }
        let (id, definition, digest) = (identity.id, identity.definition, identity.digest);
        Ok(Delivery {
            header: DeliveryHeader {
                kind,
                times: Some(identity.times),
                id,
                definition,
                digest,
                fault: None,
                ids,
            },
            instructions,
        })
    }

    fn create_instruction(
        self,
        kind: MessageKind,
        records @ [header, _]: [&Record; 2],
        transaction: Result<Transaction>,
    ) -> Instruction {
        let Self { rules, account_map, bank } = self;
        if let Some(fault) =
            find_predecessor_fault(kind, records, bank, &rules.time_zone, account_map)
        {
            return Instruction::Hold(self.describe_invalid_payment(kind, records, &fault.into()));
        }
        transaction.and_then(|valid| self.resolve_transaction(header, &valid)).unwrap_or_else(
            |error| Instruction::Reject(self.describe_invalid_payment(kind, records, &error)),
        )
    }

    fn describe_invalid_payment(
        self,
        kind: MessageKind,
        records @ [header, record]: [&Record; 2],
        error: &anyhow::Error,
    ) -> InvalidTransaction {
        let fault = Fault::from_error(error, INVALID_FORMAT);
        let terms = PaymentTerms {
            date: find_stated_date(records),
            is_rejection_final: true,
            content_tag: Some(compute_content_tag(header, record)),
            ..PaymentTerms::default()
        };
        let terms = if kind == MessageKind::Return {
            convert_return_terms(terms, &self.rules.time_zone)
        } else {
            terms
        };
        let references = list_possible_references(kind, header, record).into_iter();
        let rows = Vec::from_iter(references.map(|own| Row {
            attributes: record.find_attributes(),
            ..Row::create_unpayable(self.bank, own, terms)
        }));
        let needs_record = fault.depends_on_state()
            || fault.is_ambiguous
            || has_zone_fault(records, &self.rules.time_zone)
            || check_spelling(kind, record).is_err();
        let needs_record = needs_record && !rows.is_empty();
        let has_derived_reference = has_derived_reference(kind, record);
        let parse_derived_return = || {
            let input = DerivationInput::parse_record(kind, header, record).ok()??;
            let original =
                Original::parse_record(record, "OrgnlClrSysRef", self.rules.currency).ok()?;
            let payer_bank = find_payer_bank(header, record, self.account_map)
                .filter(|&own| !needs_record && own != self.bank);
            Some(DerivedReturn { input, original, payer_bank }.into())
        };
        let derived_return = has_derived_reference.then(parse_derived_return).flatten();
        InvalidTransaction { fault, rows, needs_record, has_derived_reference, derived_return }
    }

    fn resolve_transaction(
        self,
        header: &Record,
        transaction: &Transaction,
    ) -> Result<Instruction> {
        check_spelling(transaction.kind, transaction.record)?;
        let (bank, instruction) = if transaction.kind == MessageKind::Return {
            let instruction = ReturnInstruction::parse_transaction(
                header,
                transaction,
                self.rules,
                self.account_map,
            )?;
            (instruction.get_returning_bank(), Instruction::Return(instruction.into()))
        } else {
            let row = transfers::create_row(transaction, self.account_map)?;
            if row.payment.from == row.payment.to {
                bail!(Fault::new(
                    FORBIDDEN_TRANSACTION,
                    format_args!("both agents have the account {}", row.payment.to)
                ));
            }
            check_row(&row).map_err(|error| Fault {
                is_ambiguous: transaction.has_message_supplement,
                ..Fault::from_error(&error, INVALID_FORMAT)
            })?;
            (row.payment.from.bank, Instruction::Pay(row))
        };
        if bank != self.bank {
            let message =
                format!("it debits bank {bank}, but this is the gateway of bank {}", self.bank);
            bail!(Fault::new(FORBIDDEN_TRANSACTION, message));
        }
        Ok(instruction)
    }
}

/// Calls `read_record` with the header and each further record. It may fail only for a transaction.
fn read_each_record(
    mut reader: MessageReader<Cursor<&[u8]>>,
    mut budget: CopyBudget,
    mut read_record: impl FnMut(&Record) -> Result<Option<Instruction>>,
) -> Result<Delivery> {
    let (kind, header) = (reader.get_kind()?, reader.read_header()?);
    let (layout, mut ids, mut instructions) = (kind.get_layout(), Vec::new(), Vec::new());
    let id = (header.require_text(layout.message_id))
        .and_then(|_| header.get_id(layout.message_id))
        .context(layout.header)?
        .to_owned();
    read_record(&header)?;
    // A transaction repeats at most one record of each name.
    let mut lengths = HashMap::from([(header.name.clone(), header.get_xml().len())]);
    let (mut preamble_length, mut other_count) = (header.get_xml().len(), 0);
    while let Some(record) = reader.read_record()? {
        if record.name == layout.transaction {
            check_count(ids.len())?;
            budget.charge_bytes(preamble_length)?;
            ids.push(read_ids(kind, record));
        } else {
            check_count(other_count)?;
            other_count += 1;
            let length = lengths.entry(record.name.clone()).or_default();
            preamble_length += record.get_xml().len().saturating_sub(*length);
            *length = record.get_xml().len().max(*length);
        }
        instructions
            .extend(read_record(record).unwrap_or_else(|error| Some(create_rejection(&error))));
    }
    let (definition, digest) = (reader.definition, reader.digest);
    Ok(Delivery {
        header: DeliveryHeader { kind, times: None, id, definition, digest, fault: None, ids },
        instructions,
    })
}
