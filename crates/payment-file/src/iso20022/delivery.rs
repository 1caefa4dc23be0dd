//! Reads any message that a bank's hub sends. Unlike a file, each of its transactions stands alone.

use std::collections::hash_map::{Entry, HashMap};
use std::io::Cursor;

use anyhow::{Context, Result, bail, ensure};
use wulan_types::{BankId, Digest, PaymentTerms};

use super::content::compute_content_tag;
use super::fault::{DUPLICATE, FORBIDDEN_TRANSACTION, Fault, INVALID_FORMAT};
use super::followups::{Followup, FollowupReader};
use super::group_header::{Transaction, read_transactions};
use super::kind::MessageKind;
use super::record::Record;
use super::references::{TransactionIds, check_spelling, list_possible_references, read_ids};
use super::returns::{ReturnInstruction, separate_instructions};
use super::status_report::{ReportedMessage, TransactionStatus};
use super::terms::{find_stated_date, has_zone_fault};
use super::xml_reader::MessageReader;
use super::{AccountMap, MessageRules, transfers};
use crate::list::{Row, check_row};

/// The most transactions of one message.
pub const MAX_DELIVERY_TRANSACTIONS: usize = 10_000;

/// What one transaction asks for.
pub enum Instruction {
    Pay(Row),
    Return(Box<ReturnInstruction>),
    Followup(Box<Followup>),
    /// The transaction is invalid, but a copy may have settled.
    Reject(InvalidTransaction),
}

pub struct InvalidTransaction {
    pub fault: Fault,
    /// A [`Row::create_unpayable`] for each reference that a copy can have.
    pub rows: Vec<Row>,
    /// Whether the same transaction may be valid later or elsewhere, so that only the ledger can reject it.
    pub needs_record: bool,
}

/// What the answer to a message repeats of it.
pub struct DeliveryHeader {
    pub kind: MessageKind,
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
    Instruction::Reject(InvalidTransaction { fault, rows: Vec::new(), needs_record: false })
}

/// Rejects a second return of one credit without `RtrId`, which would share the first one's movement.
fn separate_returns(instructions: &mut [Instruction]) {
    let mut first_terms = HashMap::new();
    for instruction in instructions.iter_mut() {
        let Instruction::Return(own) = instruction else { continue };
        let Some(name) = own.find_credit_name() else { continue };
        let row = own.create_unpayable_row();
        match first_terms.entry(name) {
            Entry::Vacant(entry) => _ = entry.insert(row.terms.content_tag),
            Entry::Occupied(first) => {
                let message = "an earlier transaction of the message returns the same credit; give each an RtrId";
                // One with other content may have been the first to arrive in an earlier delivery.
                let rows = Vec::from_iter((*first.get() != row.terms.content_tag).then_some(row));
                let fault = Fault::new(DUPLICATE, message);
                *instruction =
                    Instruction::Reject(InvalidTransaction { fault, rows, needs_record: false });
            }
        }
    }
    separate_instructions(instructions.iter_mut().filter_map(|instruction| match instruction {
        Instruction::Return(own) => Some(&mut **own),
        _ => None,
    }));
}

impl DeliveryReader<'_> {
    /// Fails unless `bytes` are a well-formed message of a known definition, with an id.
    pub fn parse_message(self, bytes: &[u8]) -> Result<Delivery> {
        let reader = MessageReader::new(Cursor::new(bytes))?;
        let kind = reader.get_kind()?;
        if !kind.is_transfer() && kind != MessageKind::Return {
            return self.read_followups(reader);
        }
        self.read_payments(reader).or_else(|error| {
            // Reading on finds any later error in the XML.
            let reader = MessageReader::new(Cursor::new(bytes))?;
            let mut header = read_each_record(reader, |_, _| bail!("it is not read"))?.header;
            (header.fault, header.ids) =
                (Some(Fault::from_error(&error, INVALID_FORMAT)), Vec::new());
            Ok(Delivery { header, instructions: Vec::new() })
        })
    }

    fn read_followups(self, reader: MessageReader<Cursor<&[u8]>>) -> Result<Delivery> {
        let mut followups = FollowupReader::new(
            self.rules,
            self.account_map,
            self.bank,
            reader.get_kind()?,
            &reader.definition,
        );
        let mut delivery = read_each_record(reader, |preamble, record| {
            Ok(Instruction::Followup(followups.parse_transaction(preamble, record)?.into()))
        })?;
        if delivery.instructions.is_empty() {
            let name = delivery.header.kind.get_layout().transaction;
            delivery.header.fault =
                Some(Fault::new(INVALID_FORMAT, format_args!("it has no {name}")));
        }
        Ok(delivery)
    }

    fn read_payments(self, reader: MessageReader<Cursor<&[u8]>>) -> Result<Delivery> {
        let (kind, mut ids, mut instructions) = (reader.get_kind()?, Vec::new(), Vec::new());
        let identity = read_transactions(reader, self.rules, |[header, record], transaction| {
            check_count(ids.len())?;
            ids.push(read_ids(kind, record));
            let instruction = transaction.and_then(|own| self.resolve_transaction(header, &own));
            instructions.push(
                instruction
                    .unwrap_or_else(|error| self.reject_payment(kind, [header, record], &error)),
            );
            Ok(())
        })?;
        separate_returns(&mut instructions);
        let (id, definition, digest) = (identity.id, identity.definition, identity.digest);
        Ok(Delivery {
            header: DeliveryHeader { kind, id, definition, digest, fault: None, ids },
            instructions,
        })
    }

    fn reject_payment(
        self,
        kind: MessageKind,
        records @ [header, record]: [&Record; 2],
        error: &anyhow::Error,
    ) -> Instruction {
        let fault = Fault::from_error(error, INVALID_FORMAT);
        let terms = PaymentTerms {
            date: find_stated_date(records),
            is_rejection_final: true,
            content_tag: Some(compute_content_tag(header, record)),
            ..PaymentTerms::default()
        };
        let references = list_possible_references(kind, header, record).into_iter();
        let rows =
            Vec::from_iter(references.map(|own| Row::create_unpayable(self.bank, own, terms)));
        let needs_record = fault.depends_on_state()
            || has_zone_fault(records, &self.rules.time_zone)
            || check_spelling(kind, record).is_err();
        let needs_record = needs_record && !rows.is_empty();
        Instruction::Reject(InvalidTransaction { fault, rows, needs_record })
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
            check_row(&row)?;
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

/// Calls `parse_transaction` with the records before the transactions, header first, and each transaction.
fn read_each_record(
    mut reader: MessageReader<Cursor<&[u8]>>,
    mut parse_transaction: impl FnMut(&[Record], &Record) -> Result<Instruction>,
) -> Result<Delivery> {
    let (kind, mut preamble) = (reader.get_kind()?, vec![reader.read_header()?]);
    let (layout, mut ids, mut instructions) = (kind.get_layout(), Vec::new(), Vec::new());
    let id = (preamble[0].require_text(layout.message_id))
        .and_then(|_| preamble[0].get_id(layout.message_id))
        .context(layout.header)?
        .to_owned();
    while let Some(record) = reader.read_record()? {
        check_count(ids.len().max(preamble.len()))?;
        if record.name == layout.transaction {
            ids.push(read_ids(kind, record));
            instructions.push(
                parse_transaction(&preamble, record)
                    .unwrap_or_else(|error| create_rejection(&error)),
            );
        } else if ids.is_empty() {
            preamble.push(record.clone());
        }
    }
    let (definition, digest) = (reader.definition, reader.digest);
    Ok(Delivery {
        header: DeliveryHeader { kind, id, definition, digest, fault: None, ids },
        instructions,
    })
}
