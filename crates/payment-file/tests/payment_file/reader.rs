//! A file is read exactly, or refused.

use std::io::Cursor;

use anyhow::Result;
use wulan_payment_file::spreadsheet::escape_cell;
use wulan_payment_file::{AmountFormat, CsvOptions, ListOptions, Payment, Row, read_csv};

use crate::harness::{LIST_OPTIONS, add_titles};

fn read_file(bytes: impl AsRef<[u8]>, ignored: &[&str], options: &ListOptions) -> Result<Vec<Row>> {
    let ignored_columns = ignored.iter().map(|&name| name.into()).collect();
    let csv_options = CsvOptions { ignored_columns, ..CsvOptions::default() };
    Ok(read_csv(Cursor::new(bytes), &csv_options, options)?.get_rows().to_vec())
}

/// Reads `table` below two title lines, and ends its last line.
fn read_rows(table: impl AsRef<[u8]>, ignored: &[&str], options: &ListOptions) -> Result<Vec<Row>> {
    read_file([add_titles("may", "").as_bytes(), table.as_ref(), b"\n"].concat(), ignored, options)
}

fn parse_table(bytes: impl AsRef<[u8]>) -> Result<Vec<Row>> {
    read_rows(bytes, &["note"], &LIST_OPTIONS)
}

fn parse_rows(text: &str) -> Vec<Row> {
    parse_table(text).unwrap()
}

fn list_payments(rows: Vec<Row>) -> Vec<Payment> {
    rows.into_iter().map(|row| row.payment).collect()
}

fn list_references(rows: &[Row]) -> Vec<&str> {
    rows.iter().map(|row| row.reference.as_str()).collect()
}

#[test]
fn spreadsheet_exports_equal_the_clean_file() {
    let clean = "from,to,amount,remittance\n0-1,1-2,1250,café\n0-1,2-3,7,\n";
    let expected = list_payments(parse_table(clean).unwrap());
    assert_eq!((expected[0].amount, expected[0].remittance.as_str()), (1250, "café"));
    let utf16 = format!("\u{feff}{}", add_titles("may", clean).replace(',', "\t"));
    for bytes in [
        format!("\u{feff}{}", add_titles("may", clean).replace('\n', "\r\n")).into(),
        Vec::from_iter(utf16.encode_utf16().flat_map(u16::to_le_bytes)),
    ] {
        assert_eq!(list_payments(read_file(bytes, &[], &LIST_OPTIONS).unwrap()), expected);
    }
    let variants: [Vec<u8>; 6] = [
        clean.replace('\n', "\r").into(),
        format!("sep=;\nPayroll, May\n\n{}", clean.replace(',', ";")).into(),
        "Amount , To Account,Note,FROM,Remittance,,\n1250, 1-2 ,A,0-1,café,,\n,,,\n\n7,2-3,B,0-1,,,"
            .into(),
        "\"from\",\"to\",\"amount\",\"remittance\"\n\"0-1\",\"1-2\",\"1250\",\"café\"\n0-1,2-3,7,"
            .into(),
        clean.replace(',', "|").into(),
        "from, to, \"amount\", remittance\n0-1, 1-2, \"1250\" ,\"café\" \n0-1, 2-3, 7, ".into(),
    ];
    for variant in variants {
        assert_eq!(list_payments(parse_table(&variant).unwrap()), expected);
    }
}

#[test]
fn an_ambiguous_file_is_an_error_that_names_the_cause() {
    let cases: [(&[u8], &str); _] = [
        (b"from,to,amount\n\n\n0-1,1-1,12.50", "line 6: amount \"12.50\""),
        (
            b"from,to,amount\r\n0-1,1-1,1\r\n0-1,1-1,1,000",
            "line 5: it has 4 cells, the header has 3",
        ),
        (b"from,to,amount,remittance\n0-1,1-1,7,250,", "line 4: it has 5 cells"),
        (b"from,to,amount,remittance\n0-1,1-1,7", "line 4: it has 3 cells"),
        (b"from,to,amount\n0-1,1-1,\"12\"00", "line 4: \"00\" follows the closing quotation mark"),
        (b"from,to,amount\n0-1,1-1,\"125", "line 4: the quotation mark of cell 3 is not closed"),
        (b"from,to,amount,remittance\n0-1,1-1,5,a\"b", "line 4: the unquoted cell"),
        (
            b"remittance,from,to,amount\n\"a,0-7,1-7,10\n\"b\",0-7,2-7,20",
            "line 4: \"b\\\"\" follows",
        ),
        (b"from,remittance,to,amount\n0-7,\"a,1-7,10\n0-7,b\",2-7,20", "line 4: a quotation mark"),
        (b"from,to,amount,State,Hold\n0-1,1-1,5,REVERTED,yes", "--ignore-column \"Hold\""),
        (b"from,to,amount,\n0-1,1-1,7,250", "line 4: column \"\" is \"250\""),
        (b"from,to,amount\n0-1,1-1,1E+3", "exponent"),
        (b"from,to,amount\n0-1,1-1,0", "amount is zero"),
        (b"from,to,amount\n0-1,1-Jan,5", "date"),
        (b"from,to,amount\n0-1,4-1,5", "bank below 4"),
        (b"from,to,amount\n0-1,1-1,5\n,,5", "totals"),
        (b"from,to,amount,Amount\n0-1,1-1,5,6", "2 columns named amount"),
        (b"0-1,1-1,5\nfrom,to,amount\n0-1,1-2,5", "precedes the header"),
        (b"from,to,amount,remittance\n0-1,1-1,5,\"a\n0-1,1-2,5,b", "not closed"),
        (b"from,to,amount,remittance\n0-1,1-1,5,caf\xe9", "line 4 is not UTF-8"),
        (b"May\nfrom;to;sum\n0-1;1-1;5", "line 4: the header lacks the column amount"),
        (b"from,to,amount,Currency\n0-1,1-1,5,EUR\n0-1,1-1,5,USD", "line 5: currency is \"USD\""),
        (b"from,to,amount,Ccy\n0-1,1-1,5,\n0-1,1-1,5,USD", "line 5: column \"Ccy\""),
        (b"from,to,amount,Value Date\n0-1,1-1,5,2030-01-01", "--ignore-column \"Value Date\""),
        (b"from,to,amount,status\n0-1,1-1,5,cancelled", "\"cancelled\""),
        (b"from,to,amount\n0-1,1-1,5\n2-1,1-1,5", "line 5: from is 2-1, but line 4 debits bank 0"),
        (b"0-1,Jan-07,5\nfrom,to,amount\n0-1,1-2,5", "precedes the header"),
        (b"0-1;1-7;5\nfrom,to,amount\n0-1,1-2,5", "precedes the header"),
        ("from,to,Amount (£)\n0-1,1-1,5".as_bytes(), "lacks the column amount"),
        (b"from,to,Amount $\n0-1,1-1,5", "lacks the column amount"),
        (b"from,to,Amount %\n0-1,1-1,5", "lacks the column amount"),
        (b"from,to,Account amount\n0-1,1-1,5", "lacks the column amount"),
        (b"from,to,amount,wulan_reference\n0-1,1-1,5,", "results"),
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
fn quoting_does_not_change_a_remittance() {
    let text = "note,from,to,amount,remittance\n\"a \"\"b\"\"\", 0-1 ,\" 1-1\",5,\" rent \"\n\n x ,0-1,1-1,5, rent ";
    let remittances: Vec<_> =
        parse_rows(text).into_iter().map(|row| row.payment.remittance).collect();
    assert_eq!(remittances, ["rent", "rent"]);
}

#[test]
fn an_unsent_column_is_accepted_if_it_is_empty_or_named() {
    let options = LIST_OPTIONS;
    let is_accepted = |text: &str| read_rows(text, &["CURRENCY", "#"], &options).is_ok();
    assert!(is_accepted("from,to,amount,status\n0-1,1-1,5,"));
    assert!(is_accepted("#,from,to,amount,currency\n1,0-1,1-1,5,EUR"));
    assert!(!is_accepted("from,to,amount,currency,status\n0-1,1-1,5,EUR,held"));
    assert!(!is_accepted("from,to,amount,account\n0-1,1-1,5,2-1"));
}

#[test]
fn ignoring_a_column_ignores_no_other_with_a_similar_name() {
    for (ignored_name, other_name) in [("Account hold", "Hold"), ("Hold*", "Hold"), ("$", "£")] {
        let text = format!("from,to,amount,{ignored_name},{other_name}\n0-1,1-1,5,no,yes");
        let error = read_rows(text, &[ignored_name], &LIST_OPTIONS).unwrap_err();
        assert!(error.to_string().contains(&format!("column {other_name:?}")), "{error}");
    }
}

#[test]
fn an_expected_total_detects_every_truncation_that_changes_a_payment() {
    let options = ListOptions { expected_total: Some(130), ..LIST_OPTIONS };
    for (text, accepted_count) in [
        ("from,to,amount\n0-1,1-1,5\n0-1,1-17,125\n", 1),
        ("from,amount,to\n0-1,5,1-1\n0-1,125,1-17\n", 0),
        ("from,to,amount,remittance\n0-1,1-1,130,\"a\"\"b\nc\"\n", 0),
    ] {
        let accepted: Vec<_> = (0..text.len())
            .filter_map(|length| read_file(add_titles("may", &text[..length]), &[], &options).ok())
            .map(list_payments)
            .collect();
        assert_eq!(accepted, vec![list_payments(parse_rows(text)); accepted_count]);
    }
}

#[test]
fn a_file_that_is_cut_inside_a_row_is_refused() {
    for table in [
        "from,to,amount\n0-1,1-1,5\n0-1,1-17,125000\n",
        "from,amount,to\r\n0-1,5,1-1\r\n0-1,125,1-17\r\n",
        "from,to,amount,reference\n0-1,1-1,5,INV-1\n0-1,1-1,5,INV-17\n",
        "from,to,amount,remittance\n0-1,1-1,5,\"a\"\n\"0-1\",1-1,5,rent\n",
    ] {
        let read_table = |table| read_file(add_titles("may", table), &[], &LIST_OPTIONS);
        let list_operations =
            |rows: Vec<Row>| Vec::from_iter(rows.iter().map(Row::create_operation));
        let complete = list_operations(read_table(table).unwrap());
        for rows in (0..table.len()).filter_map(|length| read_table(&table[..length]).ok()) {
            assert!(complete.starts_with(&list_operations(rows)), "{table}");
        }
    }
    let read_amount = |cell: &str| {
        read_file(add_titles("may", &format!("from,to,amount\n0-1,1-1,{cell}")), &[], &LIST_OPTIONS)
    };
    let error = read_amount("125").unwrap_err().to_string();
    assert!(error.contains("line 4: it has no line terminator") && error.contains("\"125\""));
    assert_eq!(read_amount("\"125\"").unwrap()[0].payment.amount, 125);
}

#[test]
fn a_character_or_a_line_terminator_may_span_two_chunks() {
    let row = "0-1,1-1,5,\"é\r\n😀\"\r\n";
    for padding_length in 0..row.len() {
        let padding = " ".repeat(padding_length);
        let rows =
            parse_rows(&format!("{padding}from,to,amount,remittance\r\n{}", row.repeat(4_000)));
        assert!(rows.iter().all(|row| row.payment.remittance == "é\n😀"));
        assert_eq!((rows.len(), rows[3_999].line), (4_000, 8_002));
    }
}

#[test]
fn every_row_needs_its_own_valid_reference() {
    let parse_text = |text: &str| read_rows(text, &[], &LIST_OPTIONS);
    let table =
        parse_text("from,to,amount,Reference\n0-1,1-1,5,\" INV-1\"\n0-1,1-1,5,007").unwrap();
    assert_eq!(list_references(&table), ["INV-1", "007"]);
    let long_row = format!(",reference\n0-1,1-1,5,{}", "é".repeat(37));
    for (text, expected) in [
        (",reference\n0-1,1-1,5,", "line 4: reference is empty"),
        (",reference\n0-1,1-1,5,a\n0-1,1-1,5,a", "line 5: reference \"a\" is also on line 4"),
        (",reference\n0-1,1-1,5,1.23457E+15", "rounded"),
        (",reference\n0-1,1-1,5,e\u{301}", "NFC"),
        (",reference\n0-1,1-1,5,a\u{a0}b", "plain spaces"),
        (",reference\n0-1,1-1,5,a\u{200d}", "invisible"),
        (",reference\n0-1,1-1,5,a\u{e0020}", "invisible"),
        (&long_row, "37 characters"),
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
        "To;From;Amount;Remittance;Note\n1-3;0-1;9;;\n1-2;0-1;7;b;x\n1-1;0-1;5;a;\n1-1;0-1;5;a;\n";
    assert_eq!(list_references(&parse_rows(edited))[1..], [first[2], first[0], first[1]]);
    let accents = parse_rows("from,to,amount,remittance\n0-1,1-1,5,é a\n0-1,1-1,5,e\u{301}\u{a0}a");
    assert!(accents[1].reference.as_str().ends_with("-2"), "both forms are one payment");
    let other_batch = read_file(add_titles("june", edited), &["note"], &LIST_OPTIONS).unwrap();
    assert!(list_references(&other_batch).iter().all(|reference| !first.contains(reference)));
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
fn a_list_id_that_may_change_unnoticed_is_refused() {
    let read_id = |id| read_file(add_titles(id, "from,to,amount\n0-1,1-1,5\n"), &[], &LIST_OPTIONS);
    assert!(read_id("löhne 2027").is_ok() && read_id("'2027-01").is_ok());
    assert_eq!(read_id("'may").unwrap()[0].reference, read_id("may").unwrap()[0].reference);
    for id in ["lo\u{308}hne", "\u{feff}löhne", "löhne\u{a0}2027"] {
        assert!(format!("{:#}", read_id(id).unwrap_err()).contains("looks the same"));
    }
    for id in ["2027-01", "Jan-27", "0042", "1E5", "9:30 AM", "-"] {
        assert!(format!("{:#}", read_id(id).unwrap_err()).contains("a spreadsheet could rewrite"));
    }
}

#[test]
fn the_list_id_and_the_date_are_titles_or_columns() {
    let read_declaration = |text: &str| {
        let list = read_csv(Cursor::new(text), &CsvOptions::default(), &LIST_OPTIONS);
        list.map(|list| list.get_declaration().cloned()).map_err(|error| format!("{error:#}"))
    };
    let table = "from,to,amount\n0-1,1-1,5\n0-1,1-1,6\n";
    let expected = read_declaration(&add_titles("may", table)).unwrap();
    let columns = "List,Date,from,to,amount\nmay,2027-01-10,0-1,1-1,5\nmay,10.1.2027,0-1,1-1,6\n";
    for text in [
        &format!("Payroll\nDate: January 10, 2027\n\nList ID:,may,\n{table}"),
        &add_titles("may", &table.replace(',', ";")),
        columns,
    ] {
        assert_eq!(read_declaration(text), Ok(expected.clone()), "{text}");
    }
    for (text, expected) in [
        (table.into(), "above the header:\nlist,YOUR-UNIQUE-NAME\ndate,20"),
        (format!("list,may\n{table}"), "above the header:\ndate,20"),
        (format!("list,may\ndate,1/10/2027\n{table}"), "write 2027-01-10 or 2027-10-01"),
        (add_titles("may,,checked", table), "line 1: the line of the list id also has \"checked\""),
        (format!("List: may,checked\n{table}"), "also has \"checked\""),
        (columns.replace("10.1.", "11.1."), "line 3: date is \"11.1.2027\", but"),
        (add_titles("june", columns), "line 4: list is \"may\", but \"june\" on line 1"),
    ] {
        let error = read_declaration(&text).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}
