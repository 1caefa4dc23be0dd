//! Finds the requests that were ordered in plaintext although encryption was required, or
//! without the regulator.
//!
//! Only the replica that admits a request checks it, and that one may be faulty or cut off.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use wulan_types::{Batch, BlockHeader, DAY, EncryptionDefects, Height, KeyDirectory, Micros};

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

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct EncryptionReports {
    pub plaintext: Option<PlaintextReport>,
    pub omitted_regulator: Option<PlaintextReport>,
}

impl EncryptionReports {
    /// `directory` is the one after the block with `header` and `batches`.
    pub fn add_block(
        &mut self,
        directory: &KeyDirectory,
        header: &BlockHeader,
        batches: &[Arc<Batch>],
    ) {
        let BlockHeader { height, ledger_time, .. } = *header;
        let mut defects = EncryptionDefects::default();
        if directory.required_since.is_some_and(|time| time < ledger_time) {
            for batch in batches {
                batch.count_encryption_defects(&directory.regulator, ledger_time, &mut defects);
            }
        }
        for (report, count) in [
            (&mut self.plaintext, defects.plaintext_count),
            (&mut self.omitted_regulator, defects.omission_count),
        ] {
            report.take_if(|own| ledger_time >= own.ledger_time + REPORT_LIFETIME);
            if count > 0 {
                let request_count = count + report.map_or(0, |own| own.request_count);
                *report = Some(PlaintextReport { request_count, height, ledger_time });
            }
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
        let add_block = |plaintext, required_since, ledger_time, batches: &[Arc<Batch>]| {
            let mut reports = EncryptionReports { plaintext, omitted_regulator: None };
            let header = BlockHeader { ledger_time, ..create_header(7, &[]) };
            reports.add_block(
                &KeyDirectory { required_since, ..Default::default() },
                &header,
                batches,
            );
            reports.plaintext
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

    #[test]
    fn an_envelope_without_an_accepted_key_of_the_regulator_is_reported() {
        let cluster = TestCluster::new(4);
        let [from, to] = [0, 1].map(|bank| AccountId { bank: BankId(bank), number: 0 });
        let signer = cluster.create_signer("terminal", 0, 0);
        let requests = [&[1, 2][..], &[1, 2, 3], &[1, 2, 4], &[1, 2, 5]].map(|key_bytes| {
            let readers =
                key_bytes.iter().map(|&byte| (ReadingKey([byte; 32]), [0; SEALED_SEED_BYTES]));
            let mut envelope = encode_envelope_header(&Vec::from_iter(readers));
            envelope.resize(get_envelope_length(key_bytes.len(), 0), 0);
            let transfer = Operation::Transfer { from, to, amount: 1 };
            Request::sign_for_committee(&*signer, &cluster.committee, 1, 1, transfer, &envelope)
                .unwrap()
        });
        let batch =
            Batch::sign(&cluster.create_keyring(0), Tip::default(), 0, Vec::new(), requests.into());
        let batches = [Arc::new(batch)];
        let count_omissions = |current: Option<u8>, ledger_time| {
            let [current, previous] = [current, Some(4)].map(|byte| Some(ReadingKey([byte?; 32])));
            let regulator = KeySlot { current, previous, previous_expires_at: 10 };
            let directory =
                KeyDirectory { required_since: Some(0), regulator, ..Default::default() };
            let mut reports = EncryptionReports::default();
            reports.add_block(
                &directory,
                &BlockHeader { ledger_time, ..create_header(7, &[]) },
                &batches,
            );
            assert_eq!(reports.plaintext, None);
            reports.omitted_regulator.map(|report| report.request_count)
        };
        let counts =
            [(Some(3), 9), (Some(3), 10), (None, 10)].map(|(key, time)| count_omissions(key, time));
        assert_eq!(counts, [Some(2), Some(3), None]);
    }
}
