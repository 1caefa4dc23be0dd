//! The history checker.
//!
//! Each host checks its own history with [`check_host`] and keeps a small [`Witness`] of it.
//! [`check_witnesses`] then checks the hosts against each other. A receipt's Merkle path ties a
//! request to a header, the witnesses tie that header to every replica's chain, and a host that
//! holds the entries of that chain replays them through a separate ledger model.

mod authority;
mod chain;
mod commitments;
mod feeds;
mod members;
mod model;
mod receipts;
mod replay;
mod returns;
mod tables;
mod violations;
pub(crate) mod witness;

use rayon::prelude::*;
use wulan_types::Genesis;

pub use self::feeds::check_feeds;
pub use self::witness::Witness;
use crate::records::{RecordStream, ReplicaHistory, RequestRecord, RunDescription};
use crate::statistics::{LoadStatistics, Traces};
use receipts::ReceiptChecker;
use replay::Replay;

pub use violations::{ViolationKind, Violations};
pub use witness::EpochRecord;

/// How far the clocks of two hosts may differ. Within one host the tolerance is zero.
pub const CLOCK_TOLERANCE_MS: u32 = 50;
const REPLAY_QUEUE_BLOCKS: usize = 128;

/// Checks the history of one host, and counts its requests. Every stream gets its own thread.
pub fn check_host(
    run: &RunDescription,
    genesis: &Genesis,
    replicas: Vec<ReplicaHistory>,
    requests: Vec<RecordStream<RequestRecord>>,
) -> (Witness, LoadStatistics) {
    let cluster_id = genesis.compute_cluster_id();
    let first_protocol = wulan_learner::Learner::new(genesis).get_configuration().protocol;
    let mut witness = Witness::default();
    let mut replay = Replay::new(genesis, !requests.is_empty());
    if run.scenario.workload.follows_feeds {
        replay.feeds.resize(genesis.members.len(), Default::default());
    }
    std::thread::scope(|scope| {
        let mut readers = Vec::new();
        let mut receivers = Vec::new();
        for history in replicas {
            let (sender, receiver) = std::sync::mpsc::sync_channel(REPLAY_QUEUE_BLOCKS);
            readers.push(
                scope.spawn(move || {
                    chain::check_chain(&cluster_id, first_protocol, history, sender)
                }),
            );
            receivers.push(receiver);
        }
        replay.replay_blocks(receivers, &mut witness.violations);
        for reader in readers {
            witness.merge_witness(reader.join().expect("a chain reader does not panic"));
        }
    });
    witness.replayed_height = replay.get_height();
    witness.feeds = std::mem::take(&mut replay.feeds);
    let checker = ReceiptChecker::new(run, genesis, &replay);
    let results: Vec<_> =
        requests.into_par_iter().map(|records| checker.check_records(records)).collect();
    let mut statistics = LoadStatistics::default();
    // A host without terminals still selects its replicas' traces.
    statistics.traces = Traces::new(run);
    for (stream_witness, stream_statistics) in results {
        witness.merge_witness(stream_witness);
        statistics.merge_statistics(&stream_statistics);
    }
    witness.match_receipt_headers();
    witness.order.check_order(0, &mut witness.violations);
    (witness, statistics)
}

/// Merges the witnesses of all hosts and checks them against each other.
pub fn check_witnesses(witnesses: Vec<Witness>) -> Witness {
    let host_count = witnesses.len();
    let mut merged = Witness::default();
    witnesses.into_iter().for_each(|witness| merged.merge_witness(witness));
    merged.match_receipt_headers();
    let violations = &mut merged.violations;
    if host_count > 1 {
        merged.order.check_order(CLOCK_TOLERANCE_MS, violations);
    }
    let saved_height = merged.highest_receipt_height;
    if let Some(height) = merged.receipt_headers.find_first_height() {
        violations.add_violation(ViolationKind::LostRequest, || {
            format!("a receipt names height {height}, which no replica has")
        });
    }
    for (replica_id, &height) in &merged.final_heights {
        if height < saved_height {
            violations.add_violation(ViolationKind::LostRequest, || {
                format!(
                    "replica {replica_id} ends at height {height}, below a receipt at height {saved_height}"
                )
            });
        }
    }
    if merged.replayed_height < saved_height {
        let replayed_height = merged.replayed_height;
        violations.add_violation(ViolationKind::IncompleteHistory, || {
            format!(
                "the exported entries end at height {replayed_height}, below a receipt at height {saved_height}"
            )
        });
    }
    merged
}
