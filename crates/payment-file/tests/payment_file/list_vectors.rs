//! What release 0.5.0 sends for a list. After a change of any value, two releases pay one row twice.

use wulan_types::{Operation, hash_value};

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
    let mut lines =
        Vec::from_iter(state.list_entries().map(|(.., own)| describe_operation(&own.operation)));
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
