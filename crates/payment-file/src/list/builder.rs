//! The checks that apply to the rows of every file format.

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};
use csv::StringRecord;
use wulan_types::{
    Digest, MAX_ENVELOPE_OVERHEAD_BYTES, MAX_REMITTANCE_BYTES, MAX_REQUEST_BYTES, PublicKey,
    Reference, Request, RequestId, Signature,
};

use super::{InputCells, Payment, PaymentList, Row, Source};
use crate::amount::DeclaredCurrency;

/// The requirements on a list.
#[derive(Debug, Clone, Copy, Default)]
pub struct ListOptions {
    pub bank_count: usize,
    pub expected_count: Option<usize>,
    /// In minor units.
    pub expected_total: Option<u64>,
}

/// Collects the rows that a reader finds.
pub(crate) struct ListBuilder {
    options: ListOptions,
    rows: Vec<Row>,
    cells: InputCells,
    reference_lines: HashMap<Reference, u64>,
}

/// The proof of the credit leaves less space for the remittance than a transfer has.
fn check_request_size(row: &Row) -> Result<()> {
    let id = RequestId { terminal: PublicKey::default(), created_at: 1, nonce: 1 };
    let (operation, remittance) = (row.create_operation(), row.get_remittance().as_bytes());
    let create_signature = |_: &Digest| anyhow::Ok(Signature::default());
    Request::create_signed(&Digest::default(), None, id, operation, remittance, create_signature)
        .ok()
        .filter(|request| {
            request.get_bytes().len() + MAX_ENVELOPE_OVERHEAD_BYTES <= MAX_REQUEST_BYTES
        })
        .map(drop)
        .with_context(|| {
            format!("a remittance of {} bytes does not fit this return", remittance.len())
        })
}

/// Fails unless the row fits a request.
pub(crate) fn check_row(row: &Row) -> Result<()> {
    if row.credit_return.is_some() {
        check_request_size(row)?;
    }
    let length = row.get_remittance().len();
    ensure!(
        length <= MAX_REMITTANCE_BYTES,
        "remittance has {length} bytes, the limit is {MAX_REMITTANCE_BYTES}"
    );
    Ok(())
}

impl ListBuilder {
    /// The results repeat `header` and each row's cells, separated by `delimiter`.
    pub fn new(options: ListOptions, header: StringRecord, delimiter: u8) -> Self {
        let cells = InputCells { header, delimiter, ..InputCells::default() };
        Self { options, rows: Vec::new(), cells, reference_lines: HashMap::new() }
    }

    pub fn add_row(&mut self, row: Row, cells: &StringRecord) -> Result<()> {
        check_row(&row)?;
        self.check_payment(&row.payment)?;
        assert_eq!(cells.len(), self.cells.header.len(), "the cell counts of row and header");
        if let Some(derivation) = &row.derivation {
            if let Some(line) = self.reference_lines.insert(derivation.claim.clone(), row.line) {
                bail!("line {line} returns the same credit; give each an RtrId");
            }
        } else if let Some(line) = self.reference_lines.insert(row.reference.clone(), row.line) {
            bail!("reference {:?} is also on line {line}", row.reference.as_str());
        }
        for cell in cells {
            self.cells.text.push_str(cell);
            self.cells.end_offsets.push(self.cells.text.len().try_into()?);
        }
        self.rows.push(row);
        Ok(())
    }

    fn check_payment(&self, Payment { from, to, amount, .. }: &Payment) -> Result<()> {
        let bank_count = self.options.bank_count;
        for (name, account) in [("from", from), ("to", to)] {
            ensure!(
                usize::from(account.bank) < bank_count,
                "{name} is {account}, expected a bank below {bank_count}"
            );
        }
        ensure!(*amount > 0, "amount is zero");
        ensure!(from != to, "from and to are both {to}");
        if let Some(first) = self.rows.first() {
            ensure!(
                from.bank == first.payment.from.bank,
                "from is {from}, but line {} debits bank {}, and a key pays for one bank only",
                first.line,
                first.payment.from.bank
            );
        }
        Ok(())
    }

    pub fn build_list(self, source: Source) -> Result<PaymentList> {
        let Self { options, rows, cells, .. } = self;
        let (currency, possible_references) = (DeclaredCurrency::default(), Vec::new());
        let list = PaymentList { source, rows, currency, cells, possible_references };
        let (row_count, total) = (list.rows.len(), list.compute_total());
        ensure!(row_count > 0, "no payment follows the header");
        if let Some(expected) = options.expected_count {
            ensure!(
                row_count == expected,
                "it has {row_count} rows, --expected-count is {expected}"
            );
        }
        if let Some(expected) = options.expected_total {
            ensure!(
                total == u128::from(expected),
                "its total is {total} minor units, --expected-total is {expected}"
            );
        }
        Ok(list)
    }
}
