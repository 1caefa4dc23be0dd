//! What identifies a CSV and its rows in the ledger.
//!
//! The ledger stores these hashes. After a change of one, a half-paid list cannot be finished.

use std::borrow::Cow;
use std::collections::HashMap;
use std::str::FromStr;

use anyhow::{Error, Result, anyhow, ensure};
use unicode_normalization::UnicodeNormalization;
use wulan_client::Secret;
use wulan_types::{
    ContentRule, ContentTag, Date, Digest, ListDeclaration, PaymentDate, PaymentTerms, Reference,
    check_unambiguous_text, hash_value,
};

use super::{Payment, Row};
use crate::AmountFormat;
use crate::spreadsheet::{decode_text_cell, may_be_reformatted};

pub fn normalize_text(text: &str) -> Cow<'_, str> {
    if text.is_ascii() { text.into() } else { text.nfkc().collect::<String>().into() }
}

/// The payer's name for a list of payments.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ListId(pub String);

impl FromStr for ListId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        if let Some(id) = decode_text_cell(text).filter(|id| !id.is_empty()) {
            return Ok(Self(id));
        }
        ensure!(
            !may_be_reformatted(text),
            "list id {text:?} has no word, so a spreadsheet could rewrite it as a number or a date; use a name such as wages-2027-01, or keep it text with an apostrophe: '{text}"
        );
        check_unambiguous_text("list id", text).map_err(|error| anyhow!(error.0))?;
        Ok(Self(text.into()))
    }
}

/// A retyped id names the same list.
fn hash_list_id(text: &str) -> Digest {
    let id = text.to_lowercase();
    let words = id.split(|symbol: char| !symbol.is_alphanumeric());
    hash_value("list-id", &Vec::from_iter(words.filter(|word| !word.is_empty())))
}

impl ListId {
    /// Lists the distinct digests of its Unicode forms. Only an id after an apostrophe can be in another.
    pub fn list_digests(&self) -> Vec<Digest> {
        let forms: [String; 3] = [self.0.clone(), self.0.nfc().collect(), self.0.nfd().collect()];
        let mut digests = Vec::from_iter(forms.iter().map(|form| hash_list_id(form)));
        digests.sort_unstable();
        digests.dedup();
        digests
    }
}

#[derive(Debug)]
pub struct CsvIdentity {
    pub id: ListId,
    pub declaration: ListDeclaration,
    pub has_derived_references: bool,
    /// Whether a run wrote the file, as the unpaid or added rows of another list.
    pub is_offered: bool,
    pub amount_format: AmountFormat,
    /// The hash of the file's bytes.
    pub input_digest: Digest,
    /// By row index.
    row_digests: Vec<Digest>,
}

fn hash_rows(sorted_digests: &[Digest]) -> Digest {
    hash_value("list-rows", &sorted_digests)
}

/// Binds the `secret` of the references too, so that no copy pays them under another one.
fn bind_secret(mut declaration: ListDeclaration, secret: Option<Secret>) -> ListDeclaration {
    if let Some(secret) = secret {
        declaration.rows.digest = hash_value("hidden-rows", &(secret.0, declaration.rows.digest));
    }
    declaration
}

/// Returns the form of a derived `reference` that lets no rival confirm a guess of its row.
pub fn hide_reference(reference: &Reference, secret: Secret) -> Reference {
    let digest = hash_value("hidden-row", &(secret.0, reference));
    format!("H{}", hex::encode(&digest.0[..15]))
        .try_into()
        .expect("31 ASCII characters are a reference")
}

/// Returns whether `text` has the form of a derived, a hidden or a successor reference.
pub fn is_generated_reference(text: &str) -> bool {
    let is_hash =
        |own: &str, length| own.len() == length && own.bytes().all(|byte| byte.is_ascii_hexdigit());
    let derived_parts = text.strip_prefix('B').and_then(|own| own.split_once('-'));
    derived_parts.is_some_and(|(hash, count)| is_hash(hash, 25) && count.parse::<u32>().is_ok())
        || text.strip_prefix(['H', 'U']).is_some_and(|hash| is_hash(hash, 30))
}

impl CsvIdentity {
    pub fn create_declaration(&self, secret: Option<Secret>) -> ListDeclaration {
        bind_secret(self.declaration.clone(), secret)
    }

    /// Returns for each of `selections` the declaration of a list with only the selected rows.
    pub fn list_partial_declarations(
        &self,
        selections: &[Vec<bool>],
        secret: Option<Secret>,
    ) -> Vec<ListDeclaration> {
        let mut rows = Vec::from_iter(self.row_digests.iter().copied().zip(0..));
        rows.sort_unstable();
        let create_declaration = |is_selected: &Vec<bool>| {
            let selected_rows = rows.iter().filter(|&&(_, index)| is_selected[index]);
            let mut declaration = self.declaration.clone();
            declaration.rows.digest = hash_rows(&Vec::from_iter(selected_rows.map(|row| row.0)));
            bind_secret(declaration, secret)
        };
        selections.iter().map(create_declaration).collect()
    }

    /// Returns the reference with which a row is tried again after a recorded rejection. It is equal
    /// on every machine.
    pub fn derive_successor(&self, reference: &Reference) -> String {
        let digest = hash_value("unpaid-row", &(reference, self.declaration.date));
        format!("U{}", hex::encode(&digest.0[..15]))
    }
}

/// Gives each row of a CSV its reference and terms, and hashes the rows.
pub struct IdentityBuilder {
    id: ListId,
    date: Date,
    reference_prefix: String,
    /// Makes a derived reference of another date a conflict, instead of a repeat that pays nothing.
    date_tag: ContentTag,
    occurrence_counts: HashMap<[u8; 10], u32>,
    row_digests: Vec<Digest>,
}

impl IdentityBuilder {
    pub fn new(id: ListId, date: Date) -> Self {
        let digest = hash_value("list-date", &date);
        Self {
            reference_prefix: format!("B{:.5}", hash_value("batch-id", &id.0).to_string()),
            date_tag: ContentTag { rule: ContentRule::LIST_ROWS, digest },
            id,
            date,
            occurrence_counts: HashMap::new(),
            row_digests: Vec::new(),
        }
    }

    pub fn create_row(&mut self, line: u64, payment: Payment, reference: Reference) -> Row {
        let Payment { from, to, amount, remittance } = &payment;
        self.row_digests.push(hash_value("list-row", &(&reference, from, to, amount, remittance)));
        let terms = PaymentTerms::from_date(PaymentDate::Day(self.date));
        Row {
            line,
            payment,
            reference,
            terms,
            credit_return: None,
            document: None,
            attributes: None,
            derivation: None,
        }
    }

    /// Derives the reference from the payment and its number among equal ones, so sorting keeps it.
    /// Only the `ignored_cells`, such as an invoice number, distinguish rows with equal payments.
    pub fn derive_row<'a>(
        &mut self,
        line: u64,
        payment: Payment,
        ignored_cells: impl Iterator<Item = &'a str>,
    ) -> Result<Row> {
        let (Payment { from, to, amount, .. }, text) =
            (&payment, normalize_text(&payment.remittance));
        let digest = hash_value("batch-row", &(&self.id.0, from, to, amount, &*text));
        let key = std::array::from_fn(|index| digest.0[index]);
        let count = self.occurrence_counts.entry(key).or_default();
        *count += 1;
        let reference = format!("{}{}-{count}", self.reference_prefix, hex::encode(key));
        let filled_cells = ignored_cells.map(str::trim).filter(|cell| !cell.is_empty());
        let mut cells = Vec::from_iter(filled_cells.map(normalize_text));
        cells.sort_unstable();
        self.row_digests.push(hash_value("derived-row", &(&reference, cells)));
        let terms = PaymentTerms {
            is_rejection_final: true,
            content_tag: Some(self.date_tag),
            ..PaymentTerms::from_date(PaymentDate::Day(self.date))
        };
        Ok(Row {
            line,
            payment,
            reference: reference.try_into()?,
            terms,
            credit_return: None,
            document: None,
            attributes: None,
            derivation: None,
        })
    }

    pub fn build_identity(
        self,
        input_digest: Digest,
        amount_format: AmountFormat,
        is_offered: bool,
    ) -> CsvIdentity {
        let Self { id, date, row_digests, occurrence_counts, .. } = self;
        let mut sorted_digests = row_digests.clone();
        sorted_digests.sort_unstable();
        let rows = ContentTag { rule: ContentRule::LIST_ROWS, digest: hash_rows(&sorted_digests) };
        CsvIdentity {
            declaration: ListDeclaration { list_id: hash_list_id(&id.0), date, rows },
            id,
            has_derived_references: !occurrence_counts.is_empty(),
            is_offered,
            amount_format,
            input_digest,
            row_digests,
        }
    }
}
