//! Queries for receipts, against scripted replicas that lack or forge them.
#![allow(clippy::unwrap_used)]

mod support;

use std::sync::Arc;

use support::{READ, create_receipt};
use wulan_client::{Cluster, Completion, Output, Terminal};
use wulan_types::testing::TestCluster;
use wulan_types::*;

const REPLICA_COUNT: usize = 31;

/// Asks for one receipt. `create_answer` gets the number of replicas asked before and the valid
/// answer; `None` refuses as `TooOld`. Returns the completion and the number of replicas asked.
fn run_query(
    create_answer: impl Fn(usize, BlockReceipts) -> Option<Vec<BlockReceipts>>,
) -> (Completion, usize) {
    let keys = TestCluster::new(REPLICA_COUNT);
    let cluster = Cluster::with_scheme(keys.genesis.clone(), Arc::clone(&keys.committee.scheme));
    let mut terminal = Terminal::new(cluster.unwrap(), keys.create_signer("terminal", 0, 0), 0);
    let receipt = create_receipt(&keys, &terminal.sign_request(1, READ, b"invoice").unwrap());
    let positions = vec![receipt.get_position()];
    let proofs = vec![(receipt.proof, Remittance(b"invoice".into()))];
    let valid = BlockReceipts { certificate: receipt.certificate, proofs };
    terminal.submit_query(1, 2, QueryKind::Receipts { positions }, SECOND);
    for asked_count in 0.. {
        let (replica, message) = match terminal.drain_outputs().last().unwrap() {
            Output::Complete { completion, .. } => return (completion, asked_count),
            Output::Send { replica, message, .. } => (replica, message),
        };
        let digest = message.compute_digest(&keys.committee.cluster_id);
        let reply = match create_answer(asked_count, valid.clone()) {
            Some(answer) => ServerMessage::Answer { digest, answer: QueryAnswer::Receipts(answer) },
            None => ServerMessage::Refusal { digest, reason: Refusal::TooOld },
        };
        terminal.handle_message(1, replica, reply);
    }
    unreachable!()
}

#[test]
fn every_replica_is_asked_for_a_remittance_that_the_others_lack() {
    let (completion, _) =
        run_query(|index, valid| (index == REPLICA_COUNT - 1).then(|| vec![valid]));
    assert!(matches!(completion, Completion::Answer(_)), "{completion:?}");
    assert_eq!(run_query(|_, _| None), (Completion::Refused(Refusal::TooOld), REPLICA_COUNT));
}

#[test]
fn a_forged_or_empty_answer_moves_the_query_to_another_replica() {
    let forgeries: [fn(&mut Vec<BlockReceipts>); 5] = [
        |answer| answer[0].proofs[0].1.0[0] ^= 1,
        |answer| answer[0].proofs[0].0.entry.outcome = Outcome::Settled,
        |answer| answer[0].certificate.signatures.truncate(1),
        |answer| answer[0].proofs.clear(),
        Vec::clear,
    ];
    for forge_answer in forgeries {
        let (completion, asked_count) = run_query(|index, valid| {
            let mut answer = vec![valid];
            if index == 0 {
                forge_answer(&mut answer);
            }
            Some(answer)
        });
        assert!(matches!((completion, asked_count), (Completion::Answer(_), 2)));
    }
}

#[test]
fn pruned_replicas_do_not_end_a_lookup_that_another_has_not_decided() {
    let keys = TestCluster::new(4);
    let cluster = Cluster::with_scheme(keys.genesis.clone(), Arc::clone(&keys.committee.scheme));
    let mut terminal = Terminal::new(cluster.unwrap(), keys.create_signer("terminal", 0, 0), 0);
    let id = terminal.sign_request(1, READ, &[]).unwrap().id;
    terminal.submit_query(1, 2, QueryKind::Lookup { id }, SECOND);
    let completion = loop {
        let (replica, message) = match terminal.drain_outputs().last().unwrap() {
            Output::Complete { completion, .. } => break completion,
            Output::Send { replica, message, .. } => (replica, message),
        };
        let digest = message.compute_digest(&keys.committee.cluster_id);
        let reason = if replica == 0 { Refusal::Undecided } else { Refusal::TooOld };
        terminal.handle_message(1, replica, ServerMessage::Refusal { digest, reason });
    };
    assert_eq!(completion, Completion::Refused(Refusal::Undecided));
}
