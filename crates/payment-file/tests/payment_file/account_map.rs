//! The account map is read exactly, or refused. `python/tests/test_iso_20022.py` covers the messages.

use anyhow::Result;
use wulan_payment_file::iso20022::AccountMap;
use wulan_types::BankId;

const CLEAN_MAP: &str = "identifier,account\nAAAADEFF,0-1\nDE89370400440532013000,0-2\n";

fn read_map(text: &str) -> Result<AccountMap> {
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, format!("{text}\n"))?;
    AccountMap::read_file(file.path())
}

#[test]
fn a_spreadsheet_export_equals_the_clean_map() {
    let text = "\u{feff}Members\r\nAccount;Name;IDENTIFIER\r\n0-1;A;aaaadeffxxx\r\n;;\r\n0-2;B;DE89 3704 0044 0532 0130 00";
    let map = read_map(text).unwrap();
    assert_eq!(map, read_map(CLEAN_MAP).unwrap());
    assert_eq!(map.find_account("AAAADEFF").unwrap(), "0-1".parse().ok());
    assert_eq!(map.find_account("AAAADEFF100").unwrap(), None);
}

#[test]
fn a_bank_with_several_bics_has_no_reverse_mapping() {
    assert_eq!(read_map(CLEAN_MAP).unwrap().find_bic(BankId(0)), Some("AAAADEFFXXX"));
    assert_eq!(read_map(&format!("{CLEAN_MAP}AAAADEFF100,0-3")).unwrap().find_bic(BankId(0)), None);
}

#[test]
fn an_invalid_row_is_refused_with_its_line() {
    for (row, expected) in [
        ("AAAADEFFXXX,1-1", "maps to both 0-1 and 1-1"),
        ("DE89370400440532013001,1-1", "wrong check digits"),
        ("BANK,1-1", "neither a BIC nor an IBAN"),
        ("BBBBDEFF,Jan-01", "expected BANK-NUMBER"),
    ] {
        let message = format!("{:#}", read_map(&format!("{CLEAN_MAP}{row}")).unwrap_err());
        assert!(message.contains("line 4") && message.contains(expected), "{message}");
    }
}

#[test]
fn a_row_above_the_header_is_not_taken_for_a_title() {
    for row in ["BBBBDEFF,1-1", "BBBBDEFF;1-1", "FR1420041010050500013M02606,Jan-02"] {
        let message = format!("{:#}", read_map(&format!("{row}\n{CLEAN_MAP}")).unwrap_err());
        assert!(message.contains("line 1: a row of data precedes the header"), "{message}");
    }
    assert_eq!(read_map(&format!("Accounts\n{CLEAN_MAP}")).unwrap(), read_map(CLEAN_MAP).unwrap());
}

#[test]
fn a_map_that_may_be_cut_inside_an_account_is_refused() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, CLEAN_MAP.trim_end()).unwrap();
    let message = format!("{:#}", AccountMap::read_file(file.path()).unwrap_err());
    assert!(message.contains("line 3: it has no line terminator"), "{message}");
}
