//! The forms of a currency, and its part in the cluster id.

#![allow(clippy::unwrap_used)]

use wulan_types::testing::TestCluster;
use wulan_types::{Currency, Genesis, decode};

#[test]
fn amounts_are_formatted_exactly() {
    for (currency, minor_units, expected) in [
        ("EUR:2", 1250_i128, "12.50"),
        ("eur:2", 0, "0.00"),
        ("EUR:2", -5, "-0.05"),
        ("JPY:0", -7, "-7"),
        ("KWD:3", u64::MAX.into(), "18446744073709551.615"),
    ] {
        assert_eq!(currency.parse::<Currency>().unwrap().format_amount(minor_units), expected);
    }
}

#[test]
fn an_invalid_currency_is_refused_in_every_form() {
    for text in ["EUR", "EUR:", "EURO:2", "E1R:2", "€:2", "EUR:6", "EUR:-1"] {
        assert!(text.parse::<Currency>().is_err(), "{text}");
    }
    assert!(decode::<Currency>(b"EU\xff\x02").is_err());
    assert!(serde_json::from_str::<Currency>(r#"{"code":"=A1","exponent":2}"#).is_err());
}

#[test]
fn the_cluster_id_covers_the_code_and_the_exponent() {
    let mut genesis = Genesis::clone(&TestCluster::new(4).genesis);
    let cluster_ids = ["", "EUR:2", "EUR:3", "USD:2"].map(|text| {
        genesis.parameters.currency = text.parse().ok();
        genesis.compute_cluster_id()
    });
    assert_eq!(std::collections::BTreeSet::from(cluster_ids).len(), 4);
}
