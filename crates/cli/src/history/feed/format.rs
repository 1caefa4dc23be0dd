//! A page as a line of JSON, or as a table.

use serde::Serialize;
use wulan_client::VerifiedPage;
use wulan_types::{Receipt, Reference, Remittance, StatementRow};

use crate::descriptions::{describe_remittance, describe_row};
use crate::output::{format_table, format_time};

const REMITTANCE_PLACEHOLDER: char = '#';
/// The JSON of a row with a remittance of 1 KiB, and that of a receipt.
const ROW_BYTES: usize = 2_048;
const RECEIPT_BYTES: usize = 5_000;

#[derive(Serialize)]
struct PrintedRow<'a> {
    #[serde(flatten)]
    row: &'a StatementRow,
    kind: Option<wulan_types::RowKind>,
    request_id: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    reference: Option<&'a Reference>,
    #[serde(skip_serializing_if = "Option::is_none")]
    return_link: Option<wulan_types::ReturnLink>,
    #[serde(skip_serializing_if = "Option::is_none")]
    remittance: Option<&'a Remittance>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    has_invalid_remittance: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    has_pruned_remittance: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_unreadable: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    has_invalid_envelope: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    receipt: Option<&'a Receipt>,
}

impl<'a> PrintedRow<'a> {
    fn new(printed: &'a VerifiedPage, index: usize) -> Self {
        let (row, receipt) = (&printed.page.rows[index], printed.receipts.get(index));
        let (request_id, reference) =
            (row.entry.id.to_string(), row.entry.operation.get_reference());
        let mut remittance = printed.remittances.get(index).and_then(Option::as_ref);
        let is_unreadable = remittance.take_if(|own| own.is_encrypted()).is_some();
        let return_link = row.entry.operation.get_return().map(|own| own.create_link());
        let has_pruned_remittance = printed.pruned_positions.binary_search(&row.position).is_ok();
        let has_invalid_remittance =
            !has_pruned_remittance && printed.remittances.get(index) == Some(&None);
        Self {
            row,
            kind: row.entry.classify_row(),
            request_id,
            reference,
            return_link,
            remittance,
            has_invalid_remittance,
            has_pruned_remittance,
            is_unreadable,
            has_invalid_envelope: (printed.invalid_envelope_positions)
                .binary_search(&row.position)
                .is_ok(),
            receipt,
        }
    }

    fn format_cells(&self) -> [String; 5] {
        [
            self.row.position.to_string(),
            format_time(self.row.ledger_time),
            describe_row(&self.row.entry),
            self.request_id.clone(),
            REMITTANCE_PLACEHOLDER.into(),
        ]
    }

    fn format_remittance(&self) -> String {
        let remittance = self.remittance.filter(|remittance| !remittance.0.is_empty());
        match self.has_invalid_remittance {
            true => "invalid_remittance".into(),
            false if self.has_pruned_remittance => "pruned".into(),
            false if self.has_invalid_envelope => "invalid_envelope".into(),
            false if self.is_unreadable => "unreadable".into(),
            false => remittance.map(describe_remittance).unwrap_or_default(),
        }
    }
}

/// Adds the remittances after the layout, which takes quadratic time to wrap a long cell.
fn format_rows(rows: &[PrintedRow]) -> String {
    let headings = ["Position", "Ledger time", "Operation", "Request", "Remittance"];
    let table = format_table(headings, rows.iter().map(PrintedRow::format_cells));
    let mut remittances = rows.iter().map(PrintedRow::format_remittance);
    let lines = table.lines().map(|line| match line.strip_suffix(REMITTANCE_PLACEHOLDER) {
        Some(cells) => {
            format!("{cells}{}", remittances.next().unwrap_or_default()).trim_end().into()
        }
        None => line.to_owned(),
    });
    lines.collect::<Vec<_>>().join("\n")
}

/// Returns the output, with its last line break.
pub(super) fn format_page(printed: &VerifiedPage, is_json: bool) -> Vec<u8> {
    #[derive(Serialize)]
    struct PageResult<'a> {
        rows: Vec<PrintedRow<'a>>,
        next: String,
        is_complete: bool,
    }
    let page = &printed.page;
    let rows = Vec::from_iter((0..page.rows.len()).map(|index| PrintedRow::new(printed, index)));
    let (next, is_complete) = (page.next.to_string(), page.is_complete);
    if !is_json {
        let state = if is_complete { "No newer rows." } else { "More rows may follow." };
        return format!("{}\n{state} Continue with --start {next}\n", format_rows(&rows)).into();
    }
    let mut bytes =
        Vec::with_capacity(ROW_BYTES * rows.len() + RECEIPT_BYTES * printed.receipts.len());
    serde_json::to_writer(&mut bytes, &PageResult { rows, next, is_complete })
        .expect("a page has only string keys");
    bytes.push(b'\n');
    bytes
}
