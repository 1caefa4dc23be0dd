use std::fs;
use std::path::Path;

use wulan_types::{Digest, EntryPosition, PublicKey, RequestId};

use super::amount::AmountFormat;
use super::batch::BatchId;
use super::journal::Journal;
use super::plan::compare_unsent_cells;
use super::results::{PreviousResults, RowResult, RowStatus, write_results};
use super::table::{Payment, Row, RowParser, Table};
use crate::spreadsheet::escape_cell;

/// Written by release 0.1.0: three settled rows, a rejected one, and two without a result.
const SAMPLE_FILE: &str = include_str!("../../tests/samples/payment-journal/payments.csv");
const SAMPLE_JOURNAL: &str =
    include_str!("../../tests/samples/payment-journal/payments.csv.journal");

fn create_parser(batch_id: Option<&str>) -> RowParser {
    RowParser {
        bank_count: 4,
        batch_id: batch_id.map(|id| id.parse().unwrap()),
        ..RowParser::default()
    }
}

fn parse_table(bytes: impl AsRef<[u8]>) -> anyhow::Result<Table> {
    create_parser(Some("may")).parse_table(bytes.as_ref())
}

fn parse_rows(text: &str) -> Vec<Row> {
    parse_table(text).unwrap().rows
}

fn list_payments(table: Table) -> Vec<Payment> {
    table.rows.into_iter().map(|row| row.payment).collect()
}

fn list_references(rows: &[Row]) -> Vec<&str> {
    rows.iter().map(|row| row.reference.as_str()).collect()
}

/// Returns the result that a rerun finds after `row` has settled at `height`.
fn create_settlement(row: &Row, height: u64) -> RowResult {
    let nonce = row.checksum.unwrap().create_nonce();
    let id = RequestId { terminal: PublicKey::default(), created_at: 1, nonce };
    RowResult::from_earlier_settlement(id, EntryPosition { height, index: 0 })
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
    let cases: [(&[u8], &str); 18] = [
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
        (b"from,to,amount,remittance\n0-1,1-1,5,caf\xe9", "line 2 is not UTF-8"),
        (b"May\nfrom;to;sum\n0-1;1-1;5", "line 2: the header lacks the column amount"),
        (b"from,to,amount,Currency\n0-1,1-1,5,\n0-1,1-1,5,USD", "line 3: column \"Currency\""),
        (b"from,to,amount,Value Date\n0-1,1-1,5,2030-01-01", "--ignore-column \"Value Date\""),
        (b"from,to,amount,status\n0-1,1-1,5,cancelled", "\"cancelled\""),
        (b"from,to,amount\n0-1,1-1,5\n2-1,1-1,5", "line 3: from is 2-1, but line 2 debits bank 0"),
        (b"from,to,amount,reference\n0-1,1-1,5,a", "remove --batch-id"),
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
fn only_unquoted_text_is_trimmed() {
    let text = "note,from,to,amount,remittance\n\"a \"\"b\"\"\", 0-1 ,\" 1-1\",5,\" rent \"\n\n x ,0-1,1-1,5, rent ";
    let remittances: Vec<_> =
        parse_rows(text).into_iter().map(|row| row.payment.remittance).collect();
    assert_eq!(remittances, [" rent ", "rent"]);
}

#[test]
fn a_condition_column_is_accepted_if_it_is_empty_or_named() {
    assert!(parse_table("from,to,amount,status\n0-1,1-1,5,").is_ok());
    let parser =
        RowParser { ignored_columns: vec!["CURRENCY".into()], ..create_parser(Some("may")) };
    assert!(parser.parse_table(b"from,to,amount,currency\n0-1,1-1,5,EUR").is_ok());
    assert!(parser.parse_table(b"from,to,amount,currency,status\n0-1,1-1,5,EUR,held").is_err());
}

#[test]
fn every_row_needs_its_own_valid_reference() {
    let parse_text = |text: &str| create_parser(None).parse_table(text.as_bytes());
    let table =
        parse_text("from,to,amount,Reference\n0-1,1-1,5,\" INV-1\"\n0-1,1-1,5,007").unwrap();
    assert_eq!(list_references(&table.rows), ["INV-1", "007"]);
    let long_row = format!(",reference\n0-1,1-1,5,{}", "é".repeat(36));
    for (text, expected) in [
        (
            ",invoice\n0-1,1-1,5,a",
            "needs a reference column with a unique name for each payment, or --batch-id",
        ),
        (",reference\n0-1,1-1,5,", "line 2: reference is empty"),
        (",reference\n0-1,1-1,5,a\n0-1,1-1,5,a", "line 3: reference \"a\" is also on line 2"),
        (",reference\n0-1,1-1,5,1.23457E+15", "rounded"),
        (",reference\n0-1,1-1,5,e\u{301}", "NFC"),
        (",reference\n0-1,1-1,5,a\u{a0}b", "plain spaces"),
        (&long_row, "36 characters"),
    ] {
        let message = format!("{:#}", parse_text(&format!("from,to,amount{text}")).unwrap_err());
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn a_batch_row_keeps_its_reference_when_the_file_changes() {
    let first = parse_rows("from,to,amount,remittance\n0-1,1-1,5,a\n0-1,1-1,5,a\n0-1,1-2,7,\" b\"");
    let first = list_references(&first);
    // A changed derivation would pay every earlier batch again.
    assert_eq!(first[0], "B6d2ec6f401dd283227063e61e-1");
    assert_ne!(first[0], first[1]);
    let edited =
        "To;From;Amount;Remittance;Note\n1-3;0-1;9;;\n1-2;0-1;7;b;x\n1-1;0-1;5;a\n1-1;0-1;5;a";
    assert_eq!(list_references(&parse_rows(edited))[1..], [first[2], first[0], first[1]]);
    let accents = parse_rows("from,to,amount,remittance\n0-1,1-1,5,é a\n0-1,1-1,5,e\u{301}\u{a0}a");
    assert!(accents[1].reference.as_str().ends_with("-2"), "both forms are one payment");
    let other_batch = create_parser(Some("june")).parse_table(edited.as_bytes()).unwrap();
    assert!(list_references(&other_batch.rows).iter().all(|reference| !first.contains(reference)));
}

#[test]
fn a_batch_row_is_settled_only_by_the_payment_of_its_own_cells() {
    let parse_invoices = |invoices: &str| {
        let rows: String = invoices.chars().map(|name| format!("0-1,1-1,5,{name}\n")).collect();
        parse_rows(&format!("from,to,amount,invoice\n{rows}"))
    };
    let paid = parse_invoices("ab");
    use RowStatus::{NotSent, Rejected, Settled};
    for (invoices, expected) in [
        ("ba", vec![(Settled, 2), (Settled, 1)]),
        ("cab", vec![(NotSent, 0), (Settled, 1), (Settled, 2)]),
        ("cb", vec![(Rejected, 1), (Settled, 2)]),
    ] {
        let mut rows = parse_invoices(invoices);
        let mut results = vec![create_settlement(&paid[0], 1), create_settlement(&paid[1], 2)];
        results.resize(rows.len(), RowResult::default());
        compare_unsent_cells(&mut rows, &mut results);
        for ((row, result), (status, height)) in rows.iter().zip(results).zip(expected) {
            assert_eq!(
                (result.status, result.position.unwrap_or_default().height),
                (status, height)
            );
            let paid_index = paid.iter().position(|paid| paid.reference == row.reference);
            assert_eq!(paid_index.map_or(0, |index| index as u64 + 1), height, "{invoices}");
        }
    }
}

#[test]
fn a_paid_batch_row_that_gives_way_to_a_new_or_equal_one_stops_the_run() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("results.csv");
    let parse_amounts = |batch_id, amounts: &str| {
        let rows: String = amounts.chars().map(|amount| format!("0-1,1-1,{amount}\n")).collect();
        create_parser(Some(batch_id))
            .parse_table(format!("from,to,amount\n{rows}").as_bytes())
            .unwrap()
    };
    // Of 1, 2, 2 and 3, only the 1 and the second 2 have settled.
    let table = parse_amounts("may", "1223");
    let paid = [0, 2].map(|index| &table.rows[index]);
    let [first, third] = paid.map(|row| create_settlement(row, 1));
    write_results(&path, &table, &[first, RowResult::default(), third, RowResult::default()])
        .unwrap();
    let previous = PreviousResults::read_file(&path).unwrap();
    for (batch_id, amounts, is_allowed) in [
        ("may", "3221", true),
        ("may", "12249", true),
        ("may", "3", true),
        ("june", "9", true),
        ("may", "9223", false),
        ("may", "123", false),
    ] {
        let rows = parse_amounts(batch_id, amounts).rows;
        let unpaid =
            rows.iter().filter(|row| paid.iter().all(|paid| paid.reference != row.reference));
        let result = batch_id.parse::<BatchId>().unwrap().check_edits(&rows, unpaid, &previous);
        assert_eq!(result.is_ok(), is_allowed, "{amounts}");
    }
}

#[test]
fn no_formula_survives_any_separator() {
    for (text, expected) in [
        ("=1+1", "'=1+1"),
        ("x;=1+1", "x;'=1+1"),
        (" @a,\"+b\t-c|＝d\n=e", " '@a,\"'+b\t'-c|'＝d\n'=e"),
        ("0-1, a - b", "0-1, a - b"),
    ] {
        assert_eq!(escape_cell(text), expected);
    }
}

#[test]
fn the_results_name_the_position_of_each_settled_reference() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("results.csv");
    let text = "from;to;amount;reference;height\n0-1;1-1;5;=a;x\n0-1;1-1;5;b;y";
    let table = create_parser(None).parse_table(text.as_bytes()).unwrap();
    let position = EntryPosition { height: 7, index: 3 };
    let settled =
        RowResult::from_earlier_settlement(RequestId::new(PublicKey::default(), 1), position);
    let rejected = RowResult { status: RowStatus::Rejected, ..settled.clone() };
    write_results(&path, &table, &[settled, rejected]).unwrap();
    let previous = PreviousResults::read_file(&path).unwrap();
    let positions = table.rows.iter().map(|row| previous.find_position(&row.reference));
    assert_eq!(positions.collect::<Vec<_>>(), [Some(position), None]);
}

fn open_journal(path: &Path) -> anyhow::Result<Journal> {
    let cluster_id = SAMPLE_JOURNAL.split('"').nth(3).unwrap().parse().unwrap();
    Journal::open_file(path, cluster_id).map(Option::unwrap)
}

/// Returns which rows of `text` the journal has paid, and records that.
fn list_paid_rows(path: &Path, batch_id: &str, text: &str) -> anyhow::Result<Vec<bool>> {
    let rows = create_parser(Some(batch_id)).parse_table(text.as_bytes())?.rows;
    let (mut journal, mut results) = (open_journal(path)?, vec![RowResult::default(); rows.len()]);
    journal.mark_paid_rows(&rows, &mut results)?;
    journal.write_records()?;
    Ok(results.iter().map(|result| result.status == RowStatus::Settled).collect())
}

#[test]
fn a_journal_of_the_first_release_pays_its_rows_in_one_batch_only() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("journal");
    fs::write(&path, format!("{SAMPLE_JOURNAL}0123 {{\"torn")).unwrap();
    let error = list_paid_rows(&path, "may", &SAMPLE_FILE.replace(",70,", ",71,")).unwrap_err();
    assert!(error.to_string().contains("transfer of 70 from 0-1 to 1-2"), "{error}");
    let extended = format!("{SAMPLE_FILE}0-1,1-1,5,rent");
    for _ in 0..2 {
        let expected = [true, true, true, false, false, false, false];
        assert_eq!(list_paid_rows(&path, "may", &extended).unwrap(), expected);
    }
    assert_eq!(list_paid_rows(&path, "june", SAMPLE_FILE).unwrap(), [false; 6]);
}

#[test]
fn a_journal_that_is_locked_foreign_or_damaged_is_an_error() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("journal");
    fs::write(&path, SAMPLE_JOURNAL).unwrap();
    let get_message = |error: Option<anyhow::Error>| error.unwrap().to_string();
    assert!(get_message(Journal::open_file(&path, Digest::default()).err()).contains("cluster"));
    let journal = open_journal(&path).unwrap();
    assert!(get_message(open_journal(&path).err()).contains("another process"));
    drop(journal);
    fs::write(&path, SAMPLE_JOURNAL.replacen("\"01", "\"02", 1)).unwrap();
    assert!(get_message(open_journal(&path).err()).contains("line 2 is damaged"));
}
