//! Writes the files that a run of an earlier release leaves.

use serde_json::{Value, json};
use wulan_payment_file::{Payment, SettledTransfer};
use wulan_types::{
    Digest, EntryPosition, Operation, PublicKey, Request, RequestId, Signature, hash_bytes,
};

use crate::harness::{Harness, RESULTS_NAME};

pub const JOURNAL_NAME: &str = "payments.csv.journal";

/// What became of a request of release 0.1.0.
#[derive(Clone, Copy, PartialEq)]
pub enum OldOutcome {
    Settled,
    SettledWithoutReceipt,
    Lost,
}

fn format_record(record: Value) -> String {
    let text = record.to_string();
    format!("{} {text}\n", hex::encode(&hash_bytes("journal", text.as_bytes()).0[..4]))
}

/// Pays each payment without its reference, and returns the ids of the requests.
pub fn run_version_1(
    harness: &Harness,
    rows: &[(&Payment, Option<&str>, OldOutcome)],
) -> Vec<RequestId> {
    let mut journal = format_record(json!({"cluster": Digest::default()}));
    let mut results = String::from("reference,line,status,code,height,index,wulan_request_id\n");
    let mut request_ids = Vec::new();
    for &(payment, reference, outcome) in rows {
        let mut state = harness.ledger.0.lock();
        let created_at = state.get_time() + request_ids.len() as u64;
        let request_id = RequestId { terminal: PublicKey::default(), created_at, nonce: 0 };
        let Payment { from, to, amount, ref remittance } = *payment;
        let operation = Operation::Transfer { from, to, amount };
        let create_signature = |_: &Digest| anyhow::Ok(Signature::default());
        let request = Request::create_signed(
            &state.cluster_id,
            None,
            request_id,
            operation,
            remittance.as_bytes(),
            create_signature,
        )
        .unwrap();
        journal += &format_record(json!({"signed": hex::encode(request.get_bytes())}));
        let position = EntryPosition { height: 1_000 + state.settlements.len() as u64, index: 0 };
        if outcome != OldOutcome::Lost {
            let transfer = SettledTransfer {
                request_id,
                payment: payment.clone(),
                reference: None,
                return_link: None,
            };
            state.settlements.push((position, transfer));
        }
        let mut cells = String::from("unknown,,,");
        if outcome == OldOutcome::Settled {
            journal += &format_record(json!({"finished": [request.digest, {"settled": position}]}));
            cells = format!("settled,,{},0", position.height);
        }
        results += &format!("{},,{cells},{request_id}\n", reference.unwrap_or_default());
        request_ids.push(request_id);
    }
    harness.write_file(JOURNAL_NAME, journal);
    harness.write_file(RESULTS_NAME, results);
    request_ids
}

/// Converts the results to those of release 0.2.0, which lack the last column.
pub fn convert_to_version_2(harness: &Harness) {
    let remove_state = |line: &str| {
        format!(
            "{}\n",
            line.rsplitn(3, '"').last().unwrap().trim_end_matches([',', ';', '\t', '|'])
        )
    };
    harness.write_file(
        RESULTS_NAME,
        String::from_iter(harness.read_results().lines().map(remove_state)),
    );
}
