//! A list of payments, whatever its file format.

mod builder;
mod identity;

use csv::StringRecord;
use wulan_types::{
    AccountId, BankId, CreditReturn, Digest, ListDeclaration, Micros, Operation, PaymentTerms,
    Reference, ReferencedTransfer, StatusSubject,
};

pub use self::builder::ListOptions;
pub(crate) use self::builder::{ListBuilder, check_row};
pub(crate) use self::identity::{
    CsvIdentity, IdentityBuilder, ListId, hide_reference, is_generated_reference, normalize_text,
};
use crate::amount::DeclaredCurrency;
use crate::iso20022::Attributes;
use crate::iso20022::fault::Fault;
use crate::payment::Derivation;

/// What a row pays.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Payment {
    pub from: AccountId,
    pub to: AccountId,
    pub amount: u64,
    pub remittance: String,
}

#[derive(Debug, Clone)]
pub struct Row {
    pub line: u64,
    pub payment: Payment,
    pub reference: Reference,
    /// They always have a date.
    pub terms: PaymentTerms,
    /// Present if the payment returns a credit.
    pub credit_return: Option<Box<CreditReturn>>,
    /// The whole transaction of a message, which is sent instead of the payment's remittance.
    pub document: Option<Box<str>>,
    /// Those of the supplementary data in `document`, without that of its whole message, if it has any.
    pub attributes: Option<Box<Attributes>>,
    /// Present for a return without `RtrId`, which may be sent under another reference.
    pub derivation: Option<Box<Derivation>>,
}

impl Row {
    /// Creates a payment that the ledger rejects and records, unless `reference` has a record. The
    /// content tag in `terms` then tells whether that is of the same transaction.
    pub(crate) fn create_unpayable(
        bank: BankId,
        reference: Reference,
        terms: PaymentTerms,
    ) -> Self {
        let account = AccountId { bank, number: 0 };
        let payment = Payment { from: account, to: account, amount: 1, remittance: String::new() };
        Self {
            line: 0,
            payment,
            reference,
            terms,
            credit_return: None,
            document: None,
            attributes: None,
            derivation: None,
        }
    }

    /// Returns the text that its request carries.
    pub fn get_remittance(&self) -> &str {
        self.document.as_deref().unwrap_or(&self.payment.remittance)
    }

    pub fn replace_remittance(&mut self, text: String) {
        if let Some(credit_return) = &mut self.credit_return {
            credit_return.transfer.remittance_digest =
                wulan_types::hash_remittance(text.as_bytes());
        }
        (self.payment.remittance, self.document) = (text, None);
    }

    pub fn create_operation(&self) -> Operation {
        let Payment { from, to, amount, .. } = self.payment;
        let operation = match &self.credit_return {
            Some(credit_return) => Operation::Return(credit_return.clone()),
            None => {
                let (reference, remittance) =
                    (self.reference.clone(), self.get_remittance().as_bytes());
                let transfer = ReferencedTransfer::new(from, to, amount, reference, remittance);
                Operation::ReferencedTransfer(transfer.into())
            }
        };
        operation.with_terms(self.terms)
    }

    pub fn create_subject(&self) -> StatusSubject {
        StatusSubject::from_operation(&self.create_operation()).expect("a row has a reference")
    }
}

/// How a status report names the message that it answers.
#[derive(Debug)]
pub(crate) struct MessageIdentity {
    pub id: String,
    /// Such as `pacs.008.001.08`.
    pub definition: String,
    /// The hash of the message's bytes.
    pub digest: Digest,
    pub times: MessageTimes,
    /// Why no transaction may be paid. One that an earlier release has paid keeps its result.
    pub fault: Option<Fault>,
}

/// What shows that no earlier release has answered a message. It selects no lifetime.
#[derive(Debug, Clone, Copy)]
pub struct MessageTimes {
    /// The earliest meaning of `CreDtTm`.
    pub created_at: Option<Micros>,
    /// See [`wulan_types::ReferenceRules::unrecorded_until`].
    pub unrecorded_until: Option<Micros>,
}

#[derive(Debug)]
pub(crate) enum Source {
    Csv(CsvIdentity),
    Message(MessageIdentity),
}

/// The input's cells, which the results repeat. They are stored without an allocation for each.
#[derive(Debug, Default)]
pub(crate) struct InputCells {
    pub header: StringRecord,
    pub delimiter: u8,
    text: String,
    end_offsets: Vec<u32>,
}

/// At least one row. All are valid, have distinct references, and debit one bank.
#[derive(Debug)]
pub struct PaymentList {
    pub(crate) source: Source,
    pub(crate) rows: Vec<Row>,
    pub(crate) currency: DeclaredCurrency,
    pub(crate) cells: InputCells,
    /// See [`Self::get_possible_references`]. It is empty, or has a text for each row.
    pub(crate) possible_references: Vec<String>,
}

impl PaymentList {
    pub fn get_rows(&self) -> &[Row] {
        &self.rows
    }

    pub fn get_bank(&self) -> BankId {
        self.rows[0].payment.from.bank
    }

    pub fn compute_total(&self) -> u128 {
        self.rows.iter().map(|row| u128::from(row.payment.amount)).sum()
    }

    /// Returns what binds a CSV's list id and date to its rows, or `None` for an ISO 20022 message.
    pub fn get_declaration(&self) -> Option<&ListDeclaration> {
        match &self.source {
            Source::Csv(identity) => Some(&identity.declaration),
            Source::Message(_) => None,
        }
    }

    /// Returns whether it is a CSV without references, whose copy with a new id and date pays again.
    pub fn has_derived_references(&self) -> bool {
        matches!(&self.source, Source::Csv(identity) if identity.has_derived_references)
    }

    /// Returns `None` for a CSV.
    pub fn get_message_times(&self) -> Option<MessageTimes> {
        match &self.source {
            Source::Csv(_) => None,
            Source::Message(identity) => Some(identity.times),
        }
    }

    /// Returns the reference to report, or `None` if the row may have been paid under another one.
    pub fn get_certain_reference(&self, row_index: usize) -> Option<&Reference> {
        self.possible_references.is_empty().then(|| &self.rows[row_index].reference)
    }

    /// Returns a row's derived reference under each tag key, separated by spaces, if the list has
    /// expired and the ledger shows none of them. The first run may have had yet another key or id.
    pub fn get_possible_references(&self, row_index: usize) -> Option<&str> {
        self.possible_references.get(row_index).map(String::as_str)
    }

    pub(crate) fn get_input_digest(&self) -> Digest {
        match &self.source {
            Source::Csv(identity) => identity.input_digest,
            Source::Message(identity) => identity.digest,
        }
    }

    /// Returns the names of the input's columns.
    pub fn get_header(&self) -> &StringRecord {
        &self.cells.header
    }

    pub fn list_cells(&self, row_index: usize) -> impl Iterator<Item = &str> {
        let InputCells { header, text, end_offsets, .. } = &self.cells;
        (row_index * header.len()..(row_index + 1) * header.len()).map(|index| {
            let start = index.checked_sub(1).map_or(0, |previous| end_offsets[previous]);
            &text[start as usize..end_offsets[index] as usize]
        })
    }
}
