//! The remittance that earlier releases sent for a row.

use unicode_normalization::UnicodeNormalization;
use wulan_payment_file::PaymentList;
use wulan_payment_file::sheet::find_columns;

/// They kept the white space of a quoted cell, and dropped a message's structured values.
pub fn create_old_remittance(list: &PaymentList, row_index: usize) -> String {
    let row = &list.get_rows()[row_index];
    let remittance = &*row.payment.remittance;
    if list.get_declaration().is_some() {
        let columns = find_columns(list.get_header(), "remittance").into_iter();
        let mut cells = columns.filter_map(|column| list.list_cells(row_index).nth(column));
        return cells.find(|cell| cell.trim() == remittance).unwrap_or(remittance).into();
    }
    let has_label = |line: &str| line.starts_with("Strd/") || line.starts_with("RltdRmtInf/");
    if row.credit_return.is_some() || !remittance.split('\n').any(has_label) {
        return remittance.into();
    }
    Vec::from_iter(remittance.split('\n').filter(|line| !line.is_empty() && !has_label(line)))
        .join("\n")
}

/// Returns the form in which they compared remittances.
pub fn normalize_remittance(text: &str) -> String {
    text.nfkc().filter(|symbol| !symbol.is_whitespace()).collect()
}
