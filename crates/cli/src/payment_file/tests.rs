use wulan_types::testing::TestCluster;
use wulan_types::{Digest, EntryPosition, Rejection, Request};

use super::amount::AmountFormat;
use super::journal::{Attempt, FinalResult, Journal};
use super::matching::match_rows;
use super::table::{Payment, RowParser, Table};

const SETTLED: Option<FinalResult> =
    Some(FinalResult::Settled(EntryPosition { height: 1, index: 0 }));
const REJECTED: Option<FinalResult> = Some(FinalResult::Rejected(
    Rejection::InsufficientFunds,
    EntryPosition { height: 1, index: 0 },
));

fn parse_table(bytes: impl AsRef<[u8]>) -> anyhow::Result<Table> {
    RowParser { amount_format: AmountFormat::default(), bank_count: 4 }.parse_table(bytes.as_ref())
}

fn parse_rows(text: &str) -> Table {
    parse_table(format!("from,to,amount,remittance\n{text}")).unwrap()
}

fn list_payments(table: Table) -> Vec<Payment> {
    table.rows.into_iter().map(|row| row.payment).collect()
}

fn create_attempt(row: &str, created_at: u64, result: Option<FinalResult>) -> Attempt {
    let payment = list_payments(parse_rows(row)).remove(0);
    let signer = TestCluster::new(4).create_signer("terminal", 0, 0);
    let (operation, remittance) = (payment.create_operation(), payment.remittance.as_bytes());
    let request =
        Request::sign(&*signer, &Digest::default(), created_at, operation, remittance).unwrap();
    Attempt { payment, request, result }
}

#[test]
fn spreadsheet_exports_equal_the_clean_file() {
    let clean = "from,to,amount,remittance\n0-1,1-2,1250,café\n0-1,2-3,7,\n";
    let expected = list_payments(parse_table(clean).unwrap());
    assert_eq!((expected[0].amount, expected[0].remittance.as_str()), (1250, "café"));
    let utf16 = format!("\u{feff}{}", clean.replace(',', "\t"));
    let variants: [Vec<u8>; 7] = [
        format!("\u{feff}{}", clean.replace('\n', "\r\n")).into(),
        clean.replace('\n', "\r").into(),
        format!("sep=;\nPayroll, May\n\n{}", clean.replace(',', ";")).into(),
        utf16.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        "Amount , To Account,Name,FROM,Remittance,,\n1250, 1-2 ,A,0-1,café,,\n,,,\n\n7,2-3,B,0-1"
            .into(),
        "\"from\",\"to\",\"amount\",\"remittance\"\n\"0-1\",\"1-2\",\"1250\",\"café\"\n0-1,2-3,7"
            .into(),
        clean.replace(',', "|").into(),
    ];
    for variant in variants {
        assert_eq!(list_payments(parse_table(&variant).unwrap()), expected);
    }
}

#[test]
fn an_ambiguous_file_is_an_error_that_names_the_cause() {
    let cases: [(&[u8], &str); 12] = [
        (b"from,to,amount\n\n\n0-1,1-1,12.50", "line 4: amount \"12.50\""),
        (b"from,to,amount\r\n0-1,1-1,1\r\n0-1,1-1,1,000", "line 3: cell \"000\" has no column"),
        (b"from,to,amount\n0-1,1-1,1E+3", "exponent"),
        (b"from,to,amount\n0-1,1-1,0", "amount is zero"),
        (b"from,to,amount\n0-1,1-Jan,5", "date"),
        (b"from,to,amount\n0-1,4-1,5", "bank below 4"),
        (b"from,to,amount\n0-1,1-1,5\n,,5", "totals"),
        (b"from,to,amount,Amount\n0-1,1-1,5,6", "2 columns named amount"),
        (b"0-1,1-1,5\nfrom,to,amount\n0-1,1-2,5", "precedes the header"),
        (b"from,to,amount,remittance\n0-1,1-1,5,\"a\n0-1,1-2,5,b", "not closed"),
        (b"from,to,amount,remittance\n0-1,1-1,5,caf\xe9", "not UTF-8"),
        (b"from,to,amount,wulan_request_id\n0-1,1-1,5,", "results"),
    ];
    for (bytes, expected) in cases {
        let message = format!("{:#}", parse_table(bytes).unwrap_err());
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn amounts_follow_the_named_format_exactly() {
    for (example, text, expected) in [
        ("1234", "18446744073709551615", Some(u64::MAX)),
        ("1234", "18446744073709551616", None),
        ("1234", "+5", None),
        ("1,234", "1,000,000", Some(1_000_000)),
        ("1,234.56", "12", Some(1_200)),
        ("1,234.56", "1,000.5", Some(100_050)),
        ("1,234.56", "1.000", None),
        ("1,234.56", "12,50", None),
        ("1,234.56", "0,500", None),
        ("1,234.56", "-1.00", None),
        ("1,234.56", "", None),
        ("1.234,56", "1.000", Some(100_000)),
        ("1 234,567", "1\u{a0}000,25", Some(1_000_250)),
    ] {
        let format: AmountFormat = example.parse().unwrap();
        assert_eq!(format.parse_amount(text).ok(), expected, "{text} as {example}");
    }
    for example in ["12.50", "1,234,56", "1234.", "1234x56", "1234.00"] {
        assert!(example.parse::<AmountFormat>().is_err(), "{example}");
    }
}

#[test]
fn equal_rows_are_paid_as_often_as_they_appear() {
    let results = [Some(FinalResult::NeverExecuted), REJECTED, None, SETTLED];
    let attempts = results.map(|result| create_attempt("0-1,1-1,5", 0, result));
    let rows = parse_rows(&"0-1,1-1,5\n".repeat(4)).rows;
    assert_eq!(match_rows(&rows, &attempts, false).row_attempts, [Some(3), Some(2), Some(1), None]);
    assert_eq!(match_rows(&rows, &attempts, true).row_attempts, [Some(3), Some(2), None, None]);
}

#[test]
fn an_edit_of_a_row_that_may_be_paid_stops_the_run() {
    for (result, text, is_allowed) in [
        (SETTLED, "0-1,1-1,6,rent", false),
        (SETTLED, "0-1,1-1,5,Rent", false),
        (SETTLED, "0-1,1-2,5,rent", false),
        (None, "0-2,1-1,5,rent", false),
        (REJECTED, "0-1,1-1,6,rent", true),
        (SETTLED, "0-1,1-2,6,wages", true),
        (SETTLED, "0-1,1-1,6,rent\n0-1,1-1,5,rent", true),
    ] {
        let (attempts, rows) =
            ([create_attempt("0-1,1-1,5,rent", 0, result)], parse_rows(text).rows);
        let verdict = match_rows(&rows, &attempts, false).check_edits(&rows, &attempts);
        assert_eq!(verdict.is_ok(), is_allowed, "{text}");
    }
}

#[test]
fn a_journal_survives_truncation_and_detects_damage() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("journal");
    let open_journal = || Journal::open_file(&path, Digest::default());
    let request = create_attempt("0-1,1-1,5,rent", 1, None).request;
    let (mut journal, _) = open_journal().unwrap();
    assert!(open_journal().is_err(), "the lock is held");
    journal.append_request(&request).unwrap();
    journal.sync_records().unwrap();
    let request_end = path.metadata().unwrap().len() as usize;
    journal.append_result(&request, FinalResult::NeverExecuted).unwrap();
    drop(journal);
    assert!(Journal::open_file(&path, Digest([1; 32])).is_err(), "another cluster");
    let mut bytes = std::fs::read(&path).unwrap();
    for (length, expected) in [
        (3, vec![]),
        (request_end - 1, vec![]),
        (request_end, vec![None]),
        (bytes.len() - 1, vec![None]),
        (bytes.len(), vec![Some(FinalResult::NeverExecuted)]),
    ] {
        std::fs::write(&path, &bytes[..length]).unwrap();
        open_journal().unwrap().0.append_request(&request).unwrap();
        let results: Vec<_> =
            open_journal().unwrap().1.iter().map(|attempt| attempt.result).collect();
        assert_eq!(results, [expected, vec![None]].concat());
    }
    bytes[request_end - 20] = if bytes[request_end - 20] == b'0' { b'1' } else { b'0' };
    std::fs::write(&path, bytes).unwrap();
    assert!(open_journal().err().unwrap().to_string().contains("line 2 is damaged"));
}
