//! Keeps users' text from being evaluated when a spreadsheet opens a CSV file.

use std::borrow::Cow;

/// Makes spreadsheets read the file as UTF-8.
pub const BYTE_ORDER_MARK: &str = "\u{feff}";
/// The delimiters with which spreadsheets save.
pub const DELIMITERS: [u8; 4] = *b",;\t|";
/// A spreadsheet may split a cell at any of these, whatever the file's delimiter is.
const SEPARATORS: [char; 5] = [',', ';', '\t', '|', '\n'];
const FORMULA_PREFIXES: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];
const MONTHS: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];

/// Returns the number of the month whose English name starts with the lower-case `word`.
pub(crate) fn parse_month(word: &str) -> Option<i8> {
    let mut months = (1..).zip(MONTHS).filter(|_| word.len() >= 3);
    months.find(|(_, name)| name.starts_with(word)).map(|(number, _)| number)
}

/// Returns whether a spreadsheet may read `text` as a number, a date or a time, and save it otherwise.
pub(crate) fn may_be_reformatted(text: &str) -> bool {
    let has_digit = text.contains(|symbol: char| symbol.is_ascii_digit());
    let is_notation =
        |word: &str| parse_month(word).is_some() || ["e", "t", "z", "am", "pm"].contains(&word);
    let text = text.to_lowercase();
    let mut words = text.split(|symbol: char| !symbol.is_alphabetic());
    words.all(|word| word.is_empty() || (has_digit && is_notation(word)))
}

/// Yields each character's offset, the character, and whether a formula could start with it.
fn mark_formula_starts(
    text: &str,
    mut is_at_start: bool,
) -> impl Iterator<Item = (usize, char, bool)> {
    text.char_indices().map(move |(offset, symbol)| {
        let is_formula_start = is_at_start && FORMULA_PREFIXES.contains(&symbol);
        let is_padding = symbol.is_whitespace() || symbol == '"';
        is_at_start = SEPARATORS.contains(&symbol) || (is_at_start && is_padding);
        (offset, symbol, is_formula_start)
    })
}

/// Inserts an apostrophe wherever a spreadsheet could start a formula.
pub fn escape_cell(text: &str) -> Cow<'_, str> {
    let (mut escaped, mut copied_length) = (String::new(), 0);
    for (offset, ..) in mark_formula_starts(text, true).filter(|&(.., is_start)| is_start) {
        escaped.extend([&text[copied_length..offset], "'"]);
        copied_length = offset;
    }
    if escaped.is_empty() { text.into() } else { (escaped + &text[copied_length..]).into() }
}

/// A reversible [`escape_cell`]: an apostrophe, which also keeps `007` from becoming a number, and
/// then `text` with JSON's escapes for backslashes, control characters and starts of formulas.
pub fn encode_text_cell(text: &str) -> String {
    let mut cell = String::with_capacity(text.len() + 1);
    cell.push('\'');
    for (_, symbol, is_formula_start) in mark_formula_starts(text, false) {
        match symbol {
            '\\' | '\n' | '\r' | '\t' => cell.extend(symbol.escape_default()),
            _ if is_formula_start || symbol.is_control() => {
                cell += &format!("\\u{:04x}", u32::from(symbol));
            }
            _ => cell.push(symbol),
        }
    }
    cell
}

/// Reverses [`encode_text_cell`].
pub fn decode_text_cell(cell: &str) -> Option<String> {
    let escaped = cell.strip_prefix('\'')?.replace('"', "\\\"");
    serde_json::from_str(&format!("\"{escaped}\"")).ok()
}

#[test]
fn a_text_cell_decodes_to_its_text_and_starts_no_formula() {
    for text in ["", "007", "=1+1", "'=1", "a; \"=1\",@b\r\n-c\t＋d", "\\u003d\\\"\0\u{85}é😀"]
    {
        let cell = encode_text_cell(text);
        assert_eq!(decode_text_cell(&cell).as_deref(), Some(text));
        assert_eq!(escape_cell(&cell), cell);
        assert!(cell.starts_with('\'') && !cell.contains(char::is_control), "{cell:?}");
    }
}
