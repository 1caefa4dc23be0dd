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
fn proof_of_an_invalid_remittance_counts_only_for_its_own_request() {
    let keys = TestCluster::new(4);
    let signer = keys.create_signer("terminal", 0, 0);
    let correct =
        Request::sign_for_committee(&*signer, &keys.committee, 1, 1, READ, &[7; 200]).unwrap();
    let faulty = testing::sign_inconsistent_request(&*signer, &keys.committee, &correct);
    for (request, signature_count, is_accepted) in
        [(&faulty, 2, true), (&faulty, 1, false), (&correct, 2, false)]
    {
        let cluster = Cluster::with_scheme(keys.genesis.clone(), keys.committee.scheme.clone());
        let mut terminal = Terminal::new(cluster.unwrap(), signer.clone(), 0);
        let mut receipt = *create_receipt(&keys, request);
        receipt.certificate.signatures.truncate(signature_count);
        let positions = vec![receipt.get_position()];
        terminal.submit_query(1, 2, QueryKind::Receipts { positions }, SECOND);
        let Some(Output::Send { replica, message, .. }) = terminal.drain_outputs().last() else {
            panic!("expected a query");
        };
        let invalid = InvalidRemittance { receipt, proof: faulty.find_inconsistency().unwrap() };
        let digest = message.compute_digest(&keys.committee.cluster_id);
        let reply = ServerMessage::Answer {
            digest,
            answer: QueryAnswer::InvalidRemittance(invalid.into()),
        };
        terminal.handle_message(1, replica, decode(&encode(&reply)).unwrap());
        let output = terminal.drain_outputs().last();
        assert_eq!(matches!(output, Some(Output::Complete { .. })), is_accepted);
    }
}

/// Looks a request up at four replicas. One without a refusal returns the receipt.
fn run_lookup(get_refusal: impl Fn(ReplicaId) -> Option<Refusal>) -> Completion {
    let keys = TestCluster::new(4);
    let cluster = Cluster::with_scheme(keys.genesis.clone(), Arc::clone(&keys.committee.scheme));
    let mut terminal = Terminal::new(cluster.unwrap(), keys.create_signer("terminal", 0, 0), 0);
    let request = terminal.sign_request(1, READ, &[]).unwrap();
    terminal.submit_query(1, 2, QueryKind::Lookup { id: request.id }, SECOND);
    loop {
        let (replica, message) = match terminal.drain_outputs().last().unwrap() {
            Output::Complete { completion, .. } => break completion,
            Output::Send { replica, message, .. } => (replica, message),
        };
        let digest = message.compute_digest(&keys.committee.cluster_id);
        let answer = QueryAnswer::Receipt(create_receipt(&keys, &request));
        let reply = match get_refusal(replica) {
            Some(reason) => ServerMessage::Refusal { digest, reason },
            None => ServerMessage::Answer { digest, answer },
        };
        terminal.handle_message(1, replica, reply);
    }
}

#[test]
fn pruned_replicas_do_not_end_a_lookup_that_another_has_not_decided() {
    let completion =
        run_lookup(|replica| Some(if replica == 0 { Refusal::Undecided } else { Refusal::TooOld }));
    assert_eq!(completion, Completion::Refused(Refusal::Undecided));
}

#[test]
fn lookup_finds_the_only_replica_that_has_not_pruned() {
    for holder in 0..4 {
        let completion = run_lookup(|replica| (replica != holder).then_some(Refusal::TooOld));
        assert!(matches!(completion, Completion::Receipt(_)), "{holder}: {completion:?}");
    }
    assert_eq!(run_lookup(|_| Some(Refusal::TooOld)), Completion::Refused(Refusal::TooOld));
}

#[test]
fn a_lasting_refusal_needs_a_weak_quorum_and_too_old_needs_every_member() {
    use Refusal::{Busy, NotAuthorized, NotReady, TooOld};
    for absent_id in 0..4 {
        let completion = run_lookup(|id| Some(if id == absent_id { NotReady } else { TooOld }));
        let absent_replicas = ReplicaSet::from_iter([absent_id]);
        assert_eq!(completion, Completion::PartlyDenied { absent_replicas });
    }
    for refusals in [[TooOld, TooOld, TooOld, Busy], [Busy, NotReady, NotReady, NotAuthorized]] {
        let completion = run_lookup(|replica| Some(refusals[usize::from(replica)]));
        let is_transient =
            matches!(completion, Completion::Refused(reason) if reason.is_transient());
        assert!(is_transient, "{refusals:?}: {completion:?}");
    }
}
