//! Which receipts count as unavailable for good, against scripted servers.
#![allow(clippy::unwrap_used)]

#[path = "support/servers.rs"]
mod servers;

use std::time::Duration;

use servers::{certify_row, create_client, start_refusing_servers};
use wulan_client::ClientError;
use wulan_types::*;

/// Returns the heights of the fetched receipts among those of blocks 1 to 5. The servers refuse
/// every query that includes block 3 with `reason`.
async fn fetch_heights(reason: Refusal, timeout: Duration) -> Result<Vec<Height>, ClientError> {
    let keys = start_refusing_servers(move |keyring, kind| {
        let QueryKind::Receipts { positions } = kind else { return Err(Refusal::Malformed) };
        if positions.iter().any(|position| position.height == 3) {
            return Err(reason);
        }
        let [from, to] = [0, 1].map(|bank| AccountId { bank: BankId(bank), number: 0 });
        let signer = Ed25519.create_signer(&[1; 32]);
        let operation = Operation::Transfer { from, to, amount: 1 };
        let request =
            Request::sign(&*signer, &keyring.committee.cluster_id, 1, operation.clone(), b"")
                .unwrap();
        let entry = Entry {
            id: request.id,
            request_digest: request.digest,
            operation,
            outcome: Outcome::Settled,
        };
        let mut receipt =
            certify_row(keyring, StatementRow { position: positions[0], ledger_time: 1, entry });
        receipt.attach_remittance(&request);
        let proofs = vec![(receipt.proof, receipt.remittance.unwrap())];
        Ok(QueryAnswer::Receipts(vec![BlockReceipts { certificate: receipt.certificate, proofs }]))
    })
    .await;
    let positions = (1..=5).map(|height| EntryPosition { height, index: 0 }).collect();
    let receipts = create_client(&keys, timeout).fetch_stored_receipts(positions).await?;
    Ok(receipts.keys().map(|position| position.height).collect())
}

#[tokio::test]
async fn an_unreadable_position_does_not_hide_the_other_receipts() {
    let heights = fetch_heights(Refusal::NotAuthorized, Duration::from_secs(120)).await;
    assert_eq!(heights.unwrap(), [1, 2, 4, 5]);
}

#[tokio::test]
async fn only_too_old_means_that_receipts_are_pruned() {
    assert!(fetch_heights(Refusal::TooOld, Duration::from_secs(120)).await.is_ok());
    for reason in [Refusal::Busy, Refusal::Undecided, Refusal::UnknownTerminal] {
        let result = fetch_heights(reason, Duration::from_secs(1)).await;
        assert!(result.is_err(), "{reason:?}: {result:?}");
    }
}
