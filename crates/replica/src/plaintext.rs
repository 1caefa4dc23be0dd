//! Finds the requests that were ordered in plaintext although encryption was required.
//!
//! Only the replica that admits a request checks it, and that one may be faulty or cut off.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use wulan_types::{Batch, BlockHeader, DAY, Height, Micros};

/// A report ends after this long without a further request.
const REPORT_LIFETIME: Micros = DAY;

/// Such requests since this process started.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlaintextReport {
    pub request_count: usize,
    /// The block of the latest one.
    pub height: Height,
    pub ledger_time: Micros,
}

/// Returns `report` after the block with `header` and `batches`.
pub(crate) fn update_report(
    report: Option<PlaintextReport>,
    required_since: Option<Micros>,
    header: &BlockHeader,
    batches: &[Arc<Batch>],
) -> Option<PlaintextReport> {
    let BlockHeader { height, ledger_time, .. } = *header;
    let report = report.filter(|own| ledger_time < own.ledger_time + REPORT_LIFETIME);
    let batches = batches.iter().filter(|_| required_since.is_some_and(|time| time < ledger_time));
    match batches.map(|batch| batch.count_plaintext_requests()).sum() {
        0 => report,
        count => {
            let request_count = count + report.map_or(0, |own| own.request_count);
            Some(PlaintextReport { request_count, height, ledger_time })
        }
    }
}

#[cfg(test)]
mod tests {
    use wulan_types::testing::{TestCluster, create_header};
    use wulan_types::*;

    use super::*;

    #[test]
    fn plaintext_is_reported_for_a_day_once_encryption_is_required() {
        let cluster = TestCluster::new(4);
        let [from, to] = [0, 1].map(|bank| AccountId { bank: BankId(bank), number: 0 });
        let signer = cluster.create_signer("terminal", 0, 0);
        let transfer = Operation::Transfer { from, to, amount: 1 };
        let mut tagged = ReferencedTransfer::new(from, to, 1, "R".parse().unwrap(), b"");
        tagged.terms.content_tag =
            Some(ContentTag { rule: ContentRule::ISO_TRANSACTION, digest: Digest::default() });
        let tagged = Operation::ReferencedTransfer(tagged.into());
        let requests = [(transfer.clone(), &b""[..]), (transfer, b"text"), (tagged, b"")].map(
            |(operation, text)| {
                Request::sign_for_committee(&*signer, &cluster.committee, 1, 1, operation, text)
                    .unwrap()
            },
        );
        let batch = Batch::sign_coded(
            &cluster.create_keyring(0),
            Tip::default(),
            0,
            Vec::new(),
            requests.into(),
        );
        let full = Arc::new(batch);
        let add_block = |report, required_since, ledger_time, batches: &[Arc<Batch>]| {
            update_report(
                report,
                required_since,
                &BlockHeader { ledger_time, ..create_header(7, &[]) },
                batches,
            )
        };
        let batches = [full.clone(), full.create_compact_form().unwrap().into()];
        assert_eq!([None, Some(10)].map(|since| add_block(None, since, 10, &batches)), [None; 2]);
        let report = add_block(None, Some(9), 10, &batches);
        assert_eq!(report, Some(PlaintextReport { request_count: 3, height: 7, ledger_time: 10 }));
        assert_eq!(
            [DAY, DAY + 10].map(|time| add_block(report, Some(9), time, &[])),
            [report, None]
        );
    }
}
