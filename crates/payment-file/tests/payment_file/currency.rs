//! A CSV's currency column and amount format must match the ledger's currency.

use crate::harness::{Harness, add_titles};

#[tokio::test(start_paused = true)]
async fn a_currency_column_must_match_the_ledger() {
    for (ledger_currency, cell, expected) in [
        (Some("EUR:2"), "EUR", "settled"),
        (Some("EUR:2"), " eur", "settled"),
        (None, "", "settled"),
        (Some("EUR:2"), "USD", "line 4: currency is \"USD\", but the ledger's is EUR:2"),
        (None, "EUR", "line 4: currency is \"EUR\", but the ledger has no currency"),
    ] {
        let harness = Harness::new();
        harness.ledger.0.lock().currency = ledger_currency.map(|text| text.parse().unwrap());
        let text = format!("reference,from,to,amount,Currency\nA,0-1,1-1,5,{cell}\n");
        let result = harness.pay_text(&add_titles("may", &text)).await;
        assert!(result.starts_with(expected), "{result}");
        assert_eq!(harness.ledger.compute_paid_total(), if expected == "settled" { 5 } else { 0 });
    }
}

#[tokio::test(start_paused = true)]
async fn the_decimals_of_the_amount_format_must_match_the_exponent() {
    let (mut harness, text) =
        (Harness::new(), &add_titles("may", "reference,from,to,amount\nA,0-1,1-1,12\n"));
    harness.amount_format = "1234.56".parse().unwrap();
    harness.ledger.0.lock().currency = "JPY:0".parse().ok();
    assert!(harness.pay_text(text).await.starts_with("--amount-format has 2 decimals"));
    harness.ledger.0.lock().currency = "EUR:2".parse().ok();
    assert_eq!(harness.pay_text(text).await, "settled");
    assert_eq!(harness.ledger.compute_paid_total(), 1200);
}

#[tokio::test(start_paused = true)]
async fn a_currency_above_the_header_must_match_the_ledger() {
    let mismatch = "line 3: currency is \"USD\", but the ledger's is EUR:2";
    for (title, expected) in [
        ("currency,EUR,,", "settled"),
        ("currency,USD", mismatch),
        ("Currency: USD", mismatch),
        (",Currency code;USD", mismatch),
        ("CCY,USD,checked", mismatch),
        ("currency,EUR\ncurrency,USD", "line 4: currency is \"USD\", but \"EUR\" on line 3"),
    ] {
        let harness = Harness::new();
        harness.ledger.0.lock().currency = "EUR:2".parse().ok();
        let text = add_titles("may", &format!("{title}\nfrom,to,amount\n0-1,1-1,5\n"));
        assert_eq!(harness.pay_text(&text).await, expected);
    }
}
