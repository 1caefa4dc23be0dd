//! Checks what the terminals saw against the replayed log.

use wulan_types::{Genesis, PublicKey, ReplicaId, RequestId};

use super::ViolationKind;
use super::replay::{Fingerprint, Replay};
use crate::checker::witness::{Witness, get_elapsed_ms};
use crate::records::{Answer, RecordStream, RequestRecord, RunDescription};
use crate::statistics::{LoadCounter, LoadStatistics};

pub(super) struct ReceiptChecker<'a> {
    run: &'a RunDescription,
    replay: &'a Replay<'a>,
    /// By terminal index.
    terminals: Vec<(ReplicaId, PublicKey)>,
}

impl<'a> ReceiptChecker<'a> {
    pub fn new(run: &'a RunDescription, genesis: &Genesis, replay: &'a Replay<'a>) -> Self {
        let terminals = (0..)
            .zip(&genesis.members)
            .flat_map(|(bank, member)| member.terminals.iter().map(move |key| (bank, *key)));
        Self { run, replay, terminals: terminals.collect() }
    }

    pub fn check_records(&self, records: RecordStream<RequestRecord>) -> (Witness, LoadStatistics) {
        let mut witness = Witness::default();
        let mut counter = LoadCounter::new(self.run);
        let mut buffer = Vec::new();
        for record in records {
            let record = record.map_err(|error| error.to_string()).and_then(|record| {
                let terminal = self.terminals.get(record.terminal as usize);
                Ok((terminal.ok_or("its terminal is not in the genesis")?, record))
            });
            match record {
                Ok((&(bank, terminal), record)) => {
                    let id = RequestId::new(terminal, record.created_at);
                    self.check_record(id, &record, &mut witness, &mut buffer);
                    counter.count_record(bank, &record);
                }
                Err(error) => {
                    witness.violations.add_violation(ViolationKind::IncompleteHistory, || {
                        format!("a request record is unreadable: {error}")
                    });
                    break;
                }
            }
        }
        (witness, counter.finish_statistics())
    }

    fn check_record(
        &self,
        id: RequestId,
        record: &RequestRecord,
        witness: &mut Witness,
        buffer: &mut Vec<u8>,
    ) {
        let violations = &mut witness.violations;
        if record.answer == Answer::InvalidReceipt {
            violations.add_violation(ViolationKind::InvalidReceipt, || {
                format!("the client accepted a receipt that does not prove request {id}")
            });
        }
        let Answer::Receipt { position, header_prefix, outcome } = record.answer else { return };
        let height = position.height;
        witness.receipt_count += 1;
        witness.highest_receipt_height = witness.highest_receipt_height.max(height);
        if !witness.receipt_headers.insert_prefix(height, header_prefix) {
            violations.add_violation(ViolationKind::Fork, || {
                format!("the receipt of request {id} has a second header for height {height}")
            });
        }
        let sent_ms = get_elapsed_ms(self.run, record.sent_at);
        let answered_ms = get_elapsed_ms(self.run, record.answered_at) + 1;
        witness.order.insert_receipt(height, sent_ms, answered_ms);
        if height > self.replay.get_height() {
            return;
        }
        let seen = Fingerprint::new(id, record.digest_prefix, &record.operation, outcome, buffer);
        match self.replay.get_fingerprint(position) {
            Some(logged) if logged == seen => {}
            Some(logged) if logged.request == seen.request => {
                violations.add_violation(ViolationKind::WrongOutcome, || {
                    format!(
                        "the terminal of request {id} saw {outcome:?}, the log has another outcome"
                    )
                });
            }
            _ => violations.add_violation(ViolationKind::LostRequest, || {
                format!("request {id} is not in the log at {position:?}")
            }),
        }
    }
}
