//! Files without results, whose padded quotation marks release 0.2.0 sent as text.

use wulan_payment_file::{Ledger, Payment};
use wulan_types::{Operation, ReferencedTransfer, hash_remittance};

use crate::harness::{Harness, add_titles};

/// Returns a harness whose ledger has the undated payment of `table`, but no declaration of its list.
async fn pay_undeclared_row(table: &str) -> Harness {
    let harness = Harness::new();
    let list = harness.parse_text(&add_titles("may", &format!("{table}\n"))).unwrap();
    let row = &list.get_rows()[0];
    let Payment { from, to, amount, ref remittance } = row.payment;
    let transfer = ReferencedTransfer {
        from,
        to,
        amount,
        reference: row.reference.clone(),
        remittance_digest: hash_remittance(remittance.as_bytes()),
        terms: Default::default(),
    };
    let operation = Operation::ReferencedTransfer(transfer.into());
    let request = harness.ledger.sign_request(operation, remittance.to_string()).await.unwrap();
    harness.ledger.submit_request(request).await;
    harness
}

#[tokio::test(start_paused = true)]
async fn rows_that_version_2_paid_with_their_quotation_marks_are_not_paid_again() {
    for column in ["reference", "remittance"] {
        let table = format!("from, to, amount, {column}\n0-1, 1-1, 5, \"a\"\n");
        let corrected_table = table.replace(r#" "a""#, r#""""a""""#);
        let harness = pay_undeclared_row(&corrected_table).await;
        let output = harness.pay_text(&add_titles("may", &table)).await;
        assert_eq!(harness.ledger.compute_paid_total(), 5, "{output}");
        assert!(output.contains("line 4: cell 4 is ambiguous"), "{output}");
        assert!(output.ends_with(r#"with """a""""#), "{output}");
        assert_eq!(harness.pay_text(&add_titles("may", &corrected_table)).await, "earlier");
    }
}

/// Release 0.2.0 split such a cell, accepted empty cells without a column, and ignored other columns.
#[tokio::test(start_paused = true)]
async fn a_row_that_version_2_split_inside_its_quotation_marks_is_not_paid_again() {
    for (columns, paid_cell) in [("remittance,note", r#""""a""#), ("note,remittance", r#""b""""#)] {
        let harness =
            pay_undeclared_row(&format!("from,to,amount,remittance\n0-1,1-1,5,{paid_cell}")).await;
        let table = format!("from,to,amount,{columns}\n0-1,1-1,5, \"a,b\",\n");
        let output = harness.pay_text(&add_titles("may", &table)).await;
        assert_eq!(harness.ledger.compute_paid_total(), 5, "{output}");
        assert!(output.contains("cell 4 is ambiguous") && output.contains("statement"), "{output}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_row_whose_column_version_2_ignored_is_not_paid_again() {
    let harness = pay_undeclared_row("from,to,amount\n0-1,1-1,5").await;
    let table = "from,to,amount, \"remittance\"\n0-1,1-1,5,a\n";
    let output = harness.pay_text(&add_titles("may", table)).await;
    assert_eq!(harness.ledger.compute_paid_total(), 5, "{output}");
    assert!(output.contains("the column name \"remittance\" is ambiguous"), "{output}");
}

#[tokio::test(start_paused = true)]
async fn a_row_that_both_readings_have_is_no_sign_of_version_2() {
    let table = "from,to,amount,remittance\n0-1,1-1,1, \"a\"\n0-1,1-1,1,a\n0-1,1-1,50, \"b\"\n";
    let (harness, text) = (Harness::new(), add_titles("may", table));
    let corrected_text = text.replace(", ", ",");
    assert_eq!(harness.pay_text(&corrected_text).await, "settled settled settled");
    let other_machine = Harness::from_ledger(harness.ledger.clone());
    assert!(other_machine.pay_text(&text).await.starts_with("errors: 2"));
    assert_eq!(other_machine.pay_text(&corrected_text).await, "earlier earlier earlier");
}
