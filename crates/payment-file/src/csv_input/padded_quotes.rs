//! Refuses the cells for which white space before a quotation mark makes a reference ambiguous.
//!
//! RFC 4180 does not quote such a cell, and release 0.2.0 sent its marks as text. A row that it paid
//! would get another reference now, and be paid again. `text_columns` are the indexes of the
//! reference and of the remittance, from which a missing reference is derived.

use anyhow::{Result, bail, ensure};

use super::sheet::{Sheet, SheetRow};

const AMBIGUITY_MESSAGE: &str = "is ambiguous, because white space precedes its quotation mark. Unless release 0.2.0 has run this file, remove that white space. If it has,";
const STATEMENT_ADVICE: &str =
    "check the rows with `wulan statement`, and put only the unpaid ones into a new list";

/// A column whose name kept its quotation marks was not sent.
pub(super) fn check_padded_header<R>(
    sheet: &Sheet<R>,
    text_columns: [Option<usize>; 2],
) -> Result<()> {
    for &index in &sheet.padded_header_indexes {
        ensure!(
            !text_columns.contains(&Some(index)),
            "the column name {:?} {AMBIGUITY_MESSAGE} {STATEMENT_ADVICE}",
            &sheet.header[index]
        );
    }
    Ok(())
}

pub(super) fn check_padded_cells(
    row: &SheetRow,
    text_columns: [Option<usize>; 2],
    delimiter: char,
) -> Result<()> {
    for &index in &row.padded_quote_indexes {
        let (cell, number) = (&row.cells[index], index + 1);
        // Without quoting, this cell is split, which shifts the later columns.
        ensure!(
            !cell.contains([delimiter, '\n']),
            "cell {number} {AMBIGUITY_MESSAGE} {STATEMENT_ADVICE}"
        );
        if text_columns.contains(&Some(index)) {
            bail!(
                "cell {number} {AMBIGUITY_MESSAGE} replace the white space and the cell with {}",
                quote_cell(&quote_cell(cell))
            );
        }
    }
    Ok(())
}

fn quote_cell(text: &str) -> String {
    format!("\"{}\"", text.replace('"', "\"\""))
}
