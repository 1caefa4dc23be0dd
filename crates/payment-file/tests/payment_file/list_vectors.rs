//! What release 0.5.0 sends for a list. After a change of any value, two releases pay one row twice.

use wulan_types::{Operation, decode, hash_value};

use crate::harness::{Harness, add_titles};

const DERIVED: &str = "from,to,amount,remittance,note\n0-1,1-1,5,Cafe\u{301} ①,b\n0-1,1-1,5,Cafe\u{301} ①,a\n0-1,1-999999,7,,\n";
const REFERENCED: &str =
    "from,to,amount,remittance,reference\n0-1,1-1,5,rent,INV-1\n0-1,1-999999,7,,007\n";

/// Returns each distinct operation's reference, content tag and hash, and then the file of unpaid rows.
async fn describe_run(table: &str, tag_generations: &[u16]) -> String {
    let mut harness = Harness::new();
    harness.ledger.1 = tag_generations.into();
    harness.pay_text(&add_titles("Löhne 2027-01", table)).await;
    let describe_operation = |operation: &Operation| {
        let name = match operation {
            Operation::DeclareList(list) => format!("list {:.16}", list.list_id.to_string()),
            _ => operation.get_reference().unwrap().to_string(),
        };
        let tag = operation.get_content_tag().map_or("-".into(), |tag| tag.digest.to_string());
        format!("{name} {tag:.16} {:.16}\n", hash_value("vector", operation).to_string())
    };
    let state = harness.ledger.0.lock();
    // Release 0.5.0 has no claims and no start marker, which precede the declaration.
    let claim_count =
        if table == DERIVED { 1 + usize::from(!tag_generations.is_empty()) } else { 0 };
    let entries = state.list_entries().skip(claim_count + 1);
    let mut lines = Vec::from_iter(entries.map(|(.., own)| describe_operation(&own.operation)));
    lines.sort();
    lines.dedup();
    lines.concat() + &harness.read_output("unpaid.csv").unwrap().replace(['"', '\u{feff}'], "")
}

#[tokio::test(start_paused = true)]
async fn plain_derived_references_equal_those_of_0_5_0() {
    let expected = "\
Bd5d03571a7cf79301f552aac3-1 dca86719f77ab750 358c788200f60a06
Bd5d03571a7cf79301f552aac3-2 dca86719f77ab750 ac1a480caa29d46b
Bd5d03634ee74a63de7bde04e0-1 dca86719f77ab750 8f5cfe2ce1f27c5c
list bd7d8c3a43cd886a 1e8f5d16db7c32ea 04696190dfabbf3b
list,'Löhne 2027-01-unpaid-0e01f5
date,'2027-01-10
wulan_unpaid_rows_of,'Löhne 2027-01
from,to,amount,remittance,note,reference
'0-1,'1-999999,'7,,,'U6205ddd6338f886bab7c389f4b4682
";
    assert_eq!(describe_run(DERIVED, &[]).await, expected);
}

#[tokio::test(start_paused = true)]
async fn hidden_derived_references_equal_those_of_0_5_0() {
    let expected = "\
H129ec3fe68032da9a9ed4ca9993ee8 dca86719f77ab750 ce13d30914ca56c1
H22e1a2c662a1034fce2d17a47fde1f dca86719f77ab750 dadf8348c80ac819
H6b8d56815d73505a12bb1a9450871b dca86719f77ab750 aa10adc32b430c54
list bd7d8c3a43cd886a 32e635a9ac7fef77 b08ff7160f684a16
list,'Löhne 2027-01-unpaid-70c762
date,'2027-01-10
wulan_unpaid_rows_of,'Löhne 2027-01
from,to,amount,remittance,note,reference
'0-1,'1-999999,'7,,,'U948b0ada56f7326489032a543e9c17
";
    assert_eq!(describe_run(DERIVED, &[1, 0]).await, expected);
}

#[tokio::test(start_paused = true)]
async fn the_declaration_of_own_references_equals_that_of_0_5_0() {
    let expected = "\
007 - ea0dd67662b81a9d
INV-1 - b5c8a0f4a242df2c
list bd7d8c3a43cd886a 6045e38dce579be6 1b5d6d878beebb0c
list,'Löhne 2027-01-unpaid-6149fd
date,'2027-01-10
wulan_unpaid_rows_of,'Löhne 2027-01
from,to,amount,remittance,reference
'0-1,'1-999999,'7,,'007
";
    assert_eq!(describe_run(REFERENCED, &[]).await, expected);
}

/// The declaration and the first row of `DERIVED` under tag key 1, as release 0.5.0 encodes them.
const HALF_PAID_OPERATIONS: [(&str, &str); 2] = [
    (
        "08bd7d8c3a43cd886a598412cf02af7a04ddcf6436918ef24f54e52bf02b139eb21e4c3501078032e635a9ac7fef776aae0284016fc5d7e2eebac30d9b25034000410c41ed9d87",
        "",
    ),
    (
        "0600000100000001000100000005000000000000001f000000483132396563336665363830333264613961396564346361393939336565386ef9542f8c11d74b884d2cd40a7a94ae9d0b12c1a28979df76d0205310bc3bea01001e4c35010001010300dca86719f77ab7507662246c6d545015ab1b62d627d719c864726c956df4c4d0",
        "Cafe\u{301} ①",
    ),
];

#[tokio::test(start_paused = true)]
async fn a_list_that_0_5_0_has_half_paid_is_finished_with_each_row_paid_once() {
    for tag_generations in [vec![1], vec![2, 1, 0]] {
        let mut harness = Harness::new();
        for (text, remittance) in HALF_PAID_OPERATIONS {
            let operation = decode(&hex::decode(text).unwrap()).unwrap();
            harness.ledger.0.lock().execute_operation(operation, remittance);
        }
        harness.ledger.1 = tag_generations;
        let text = add_titles("Löhne 2027-01", DERIVED);
        assert_eq!(harness.pay_text(&text).await, "earlier settled unknown_account");
        assert_eq!(harness.ledger.compute_paid_total(), 10);
    }
}
