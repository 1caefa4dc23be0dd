//! The rows of a payment file, and the checks that apply in every file format.

use std::collections::HashMap;
use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use csv::StringRecord;
use wulan_types::{
    AccountId, BankId, CreditReturn, Digest, MAX_REMITTANCE_BYTES, Operation, PublicKey, Reference,
    ReferencedTransfer, Rejection, Request, RequestId, Signature, hash_bytes, hash_value,
};

use crate::amount::DeclaredCurrency;
use crate::batch::{BatchId, UnsentColumns, create_column_key, normalize_text};
use crate::iso20022::MessageIdentity;
use crate::row_result::{RowResult, UNKNOWN_TAG};
use crate::spreadsheet::escape_cell;

/// Returns the first 64 bits of `digest`. They detect accidental changes only.
pub(crate) fn truncate_digest(digest: Digest) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| digest.0[index]))
}

/// Hashes the escaped form, which is all that the results of format version 2 contain.
pub(crate) fn hash_reference(reference: &str) -> u64 {
    truncate_digest(hash_bytes("row-reference", escape_cell(reference).as_bytes()))
}

fn hash_referenced_content(reference: &Reference, identity: PaymentIdentity) -> u64 {
    truncate_digest(hash_value("row-content", &(reference, identity)))
}

/// Returns what identifies the remittance of a transaction.
pub(crate) fn normalize_message_text(text: &str) -> String {
    normalize_text(text).split_whitespace().collect()
}

type PaymentIdentity<'a> = (AccountId, AccountId, u64, &'a str);

/// What a row pays.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Payment {
    pub from: AccountId,
    pub to: AccountId,
    pub amount: u64,
    pub remittance: String,
}

impl Payment {
    /// Returns what identifies a payment besides its reference. Saving a file again may add or
    /// remove the quotes that keep white space, so the remittance is trimmed.
    pub(crate) fn get_identity(&self) -> PaymentIdentity<'_> {
        (self.from, self.to, self.amount, self.remittance.trim())
    }
}

#[derive(Debug, Clone)]
pub struct Row {
    pub line: u64,
    pub payment: Payment,
    pub reference: Reference,
    /// Whether it is a transaction of a message, whose rejection the ledger is to record.
    pub has_status_report: bool,
    /// Covers the payment, and either the reference or the batch id and the unsent cells.
    pub(crate) content_hash: u64,
    /// Present if the payment returns a credit.
    pub(crate) credit_return: Option<Box<CreditReturn>>,
}

impl Row {
    /// Returns the content hash that release 0.3.0 stored for a referenced row, if it differs.
    pub(crate) fn compute_untrimmed_hash(&self) -> Option<u64> {
        let Payment { from, to, amount, ref remittance } = self.payment;
        (remittance.trim() != remittance)
            .then(|| hash_referenced_content(&self.reference, (from, to, amount, remittance)))
    }

    pub(crate) fn create_operation(&self) -> Operation {
        match &self.credit_return {
            Some(credit_return) => Operation::Return(credit_return.clone()),
            None => Operation::ReferencedTransfer(self.create_transfer().into()),
        }
    }

    /// Returns what the ledger's reference table compares.
    pub fn create_transfer(&self) -> ReferencedTransfer {
        if let Some(credit_return) = &self.credit_return {
            return credit_return.create_payment();
        }
        let Payment { from, to, amount, ref remittance } = self.payment;
        ReferencedTransfer::new(from, to, amount, self.reference.clone(), remittance.as_bytes())
    }
}

/// A hash of the content of all rows. It depends neither on their order nor on the file's format.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ListId(u64);

impl fmt::Display for ListId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for ListId {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let id = u64::from_str_radix(text, 16).ok().map(Self);
        id.context("expected the 16 hexadecimal digits that the stopped run printed")
    }
}

/// The text of all cells, row by row, without an allocation for each.
#[derive(Debug, Default)]
struct CellArena {
    text: String,
    end_offsets: Vec<u32>,
}

/// At least one row. All are valid, have distinct references, and debit one bank.
#[derive(Debug, Default)]
pub struct PaymentList {
    pub(crate) id: ListId,
    pub(crate) batch_id: Option<BatchId>,
    pub(crate) rows: Vec<Row>,
    /// The index of the row with each [`hash_reference`], until reconciliation takes them.
    pub(crate) row_indexes: HashMap<u64, usize>,
    pub(crate) delimiter: u8,
    pub(crate) header: StringRecord,
    /// The [`create_column_key`] of each column that is sent.
    pub(crate) sent_names: Vec<String>,
    pub(crate) currency: DeclaredCurrency,
    /// Present if the list is an ISO 20022 message, which gets a status report.
    pub(crate) message: Option<MessageIdentity>,
    /// The valid rows that release 0.2.0 read from the same file, if it read a cell differently.
    pub(crate) version_2_list: Option<Box<Self>>,
    cells: CellArena,
}

impl PaymentList {
    pub fn get_id(&self) -> ListId {
        self.id
    }

    pub fn get_rows(&self) -> &[Row] {
        &self.rows
    }

    pub fn get_bank(&self) -> BankId {
        self.rows[0].payment.from.bank
    }

    pub fn compute_total(&self) -> u128 {
        self.rows.iter().map(|row| u128::from(row.payment.amount)).sum()
    }

    /// Returns the upper half of the nonce of `row`'s requests. A receipt then shows for which list
    /// and row it paid, which a derived reference does not. A row keeps its tag while `result` is
    /// pending, even if other rows change.
    pub(crate) fn select_tag(&self, row: &Row, result: &RowResult) -> u32 {
        let pending_tag =
            result.pending.map(|pending| pending.tag).filter(|&tag| tag != UNKNOWN_TAG);
        pending_tag.unwrap_or_else(|| {
            truncate_digest(hash_value("row-tag", &(self.id.0, row.content_hash, &row.reference)))
                as u32
        })
    }

    /// Returns whether no rerun sends a row with this rejection. A status report states RJCT as final.
    pub(crate) fn is_final_rejection(&self, reason: Rejection) -> bool {
        reason == Rejection::ReferenceConflict || (self.message.is_some() && reason.is_recordable())
    }

    pub(crate) fn is_same_payment(&self, left: &Payment, right: &Payment) -> bool {
        (left.from, left.to) == (right.from, right.to) && self.has_same_content(left, right)
    }

    /// Compares the amounts and the remittances. A batch numbers remittances that differ only in
    /// their Unicode form as equal. A system that relays a message may also indent or wrap its text.
    pub(crate) fn has_same_content(&self, left: &Payment, right: &Payment) -> bool {
        let [left, right] = [left, right].map(|payment| {
            let (.., amount, text) = payment.get_identity();
            let text = match (&self.message, &self.batch_id) {
                (Some(_), _) => normalize_message_text(text).into(),
                (_, Some(_)) => normalize_text(text),
                _ => text.into(),
            };
            (amount, text)
        });
        left == right
    }

    /// Returns whether a row has the reference and the payment of `other`.
    pub(crate) fn contains_row(&self, other: &Row) -> bool {
        let index = self.row_indexes.get(&hash_reference(other.reference.as_str()));
        index.is_some_and(|&index| self.is_same_payment(&self.rows[index].payment, &other.payment))
    }

    pub(crate) fn list_cells(&self, row_index: usize) -> impl Iterator<Item = &str> {
        let (CellArena { text, end_offsets }, width) = (&self.cells, self.header.len());
        (row_index * width..(row_index + 1) * width).map(|index| {
            let start = index.checked_sub(1).map_or(0, |previous| end_offsets[previous]);
            &text[start as usize..end_offsets[index] as usize]
        })
    }
}

/// The requirements on a list.
#[derive(Debug, Clone, Default)]
pub struct ListOptions {
    pub bank_count: usize,
    /// Derives the references of a file that has none.
    pub batch_id: Option<BatchId>,
    pub expected_count: Option<usize>,
    /// In minor units.
    pub expected_total: Option<u64>,
}

/// Collects the rows that a reader finds.
pub struct ListBuilder<'a> {
    options: &'a ListOptions,
    list: PaymentList,
    unsent_columns: UnsentColumns,
    occurrence_counts: HashMap<u64, u32>,
}

impl<'a> ListBuilder<'a> {
    /// The results repeat `header` and each row's cells, separated by `delimiter`. `sent_columns`
    /// are the indexes of the cells that make up the payment and its reference.
    pub fn new(
        options: &'a ListOptions,
        header: &StringRecord,
        sent_columns: &[usize],
        delimiter: u8,
    ) -> Self {
        let list = PaymentList {
            batch_id: options.batch_id.clone(),
            delimiter,
            header: header.clone(),
            sent_names: sent_columns
                .iter()
                .map(|&index| create_column_key(&header[index]))
                .collect(),
            ..PaymentList::default()
        };
        let unsent_columns = UnsentColumns::new(header.iter().enumerate(), &list.sent_names);
        Self { options, list, unsent_columns, occurrence_counts: HashMap::new() }
    }

    /// Adds a row. It has a `reference` unless the options have a batch id.
    pub fn add_row(
        &mut self,
        line: u64,
        payment: Payment,
        reference: Option<Reference>,
        cells: &StringRecord,
    ) -> Result<()> {
        let (content_hash, reference) = match (reference, &self.list.batch_id) {
            (Some(reference), None) => {
                (hash_referenced_content(&reference, payment.get_identity()), reference)
            }
            (None, Some(batch_id)) => {
                let reference = batch_id.derive_reference(&payment, &mut self.occurrence_counts);
                (self.unsent_columns.hash_content(&reference, cells), reference.try_into()?)
            }
            _ => bail!("expected either a reference or a batch id"),
        };
        self.push_row(
            Row {
                line,
                payment,
                reference,
                has_status_report: false,
                content_hash,
                credit_return: None,
            },
            cells,
        )
    }

    /// Adds a row for `credit_return`, which was created with `remittance`.
    pub(crate) fn add_return(
        &mut self,
        line: u64,
        credit_return: CreditReturn,
        remittance: String,
        cells: &StringRecord,
    ) -> Result<()> {
        let content = credit_return.create_payment();
        let content_hash = truncate_digest(hash_value("row-return", &content));
        let ReferencedTransfer { from, to, amount, reference, .. } = content;
        let payment = Payment { from, to, amount, remittance };
        let credit_return = Some(Box::new(credit_return));
        let row =
            Row { line, payment, reference, has_status_report: false, content_hash, credit_return };
        // The proof of the credit leaves less space for the remittance than a transfer has.
        let id = RequestId { terminal: PublicKey::default(), created_at: 1, nonce: 1 };
        let (operation, remittance) = (row.create_operation(), row.payment.remittance.as_bytes());
        let create_signature = |_: &Digest| anyhow::Ok(Signature::default());
        Request::create_signed(
            &Digest::default(),
            None,
            id,
            operation,
            remittance,
            create_signature,
        )
        .with_context(|| {
            format!("a remittance of {} bytes does not fit this return", remittance.len())
        })?;
        self.push_row(row, cells)
    }

    fn push_row(&mut self, row: Row, cells: &StringRecord) -> Result<()> {
        self.check_payment(&row.payment)?;
        let (list, reference) = (&mut self.list, &row.reference);
        assert_eq!(cells.len(), list.header.len(), "the cell counts of the row and the header");
        let row_count = list.rows.len();
        let index =
            *list.row_indexes.entry(hash_reference(reference.as_str())).or_insert(row_count);
        if let Some(other) = list.rows.get(index) {
            bail!("reference {:?} is also on line {}", reference.as_str(), other.line);
        }
        for cell in cells {
            list.cells.text.push_str(cell);
            list.cells.end_offsets.push(list.cells.text.len().try_into()?);
        }
        list.id.0 = list.id.0.wrapping_add(row.content_hash);
        list.rows.push(row);
        Ok(())
    }

    fn check_payment(&self, payment: &Payment) -> Result<()> {
        let (Payment { from, to, amount, remittance }, options) = (payment, self.options);
        for (name, account) in [("from", from), ("to", to)] {
            ensure!(
                usize::from(account.bank) < options.bank_count,
                "{name} is {account}, expected a bank below {}",
                options.bank_count
            );
        }
        ensure!(*amount > 0, "amount is zero");
        ensure!(from != to, "from and to are both {to}");
        ensure!(
            remittance.len() <= MAX_REMITTANCE_BYTES,
            "remittance has {} bytes, the limit is {MAX_REMITTANCE_BYTES}",
            remittance.len()
        );
        if let Some(first) = self.list.rows.first() {
            ensure!(
                from.bank == first.payment.from.bank,
                "from is {from}, but line {} debits bank {}, and a key pays for one bank only",
                first.line,
                first.payment.from.bank
            );
        }
        Ok(())
    }

    pub fn build_list(self) -> Result<PaymentList> {
        let (row_count, total) = (self.list.rows.len(), self.list.compute_total());
        ensure!(row_count > 0, "no payment follows the header");
        if let Some(expected) = self.options.expected_count {
            ensure!(
                row_count == expected,
                "it has {row_count} rows, --expected-count is {expected}"
            );
        }
        if let Some(expected) = self.options.expected_total {
            ensure!(
                total == u128::from(expected),
                "its total is {total} minor units, --expected-total is {expected}"
            );
        }
        Ok(self.list)
    }
}
