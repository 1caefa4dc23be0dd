use std::collections::BTreeMap;
use std::sync::Arc;

use wulan_types::testing::TestCluster;
use wulan_types::{
    AccountId, BankId, Batch, Height, MILLISECOND, Micros, Operation, Payload, Recipients,
    ReplicaId, Request, SECOND, Tip,
};

use super::download_tests::create_context;
use super::{FetchPolicy, FetchTag, MissingPayload, PayloadFetcher, take_request};
use crate::{Action, PeerMessage, TransferRequest, TransferResponse};

const OWNER: ReplicaId = 1;

/// The batches of all lanes have the same request.
pub(crate) fn create_coded_batch(cluster: &TestCluster, lane: ReplicaId) -> Arc<Batch> {
    let signer = cluster.create_signer("terminal", 0, 0);
    let read = Operation::Balance { account: AccountId { bank: BankId(0), number: 0 } };
    let request =
        Request::sign_for_committee(&*signer, &cluster.committee, 1 << 50, 1, read, &[7; 900]);
    let requests = vec![request.unwrap()];
    Batch::sign_coded(&cluster.create_keyring(lane), Tip::default(), 0, Vec::new(), requests).into()
}

/// Repeats a fetch of `height_count` shares, of which the owner has the last and no peer any other.
/// Returns when that share is delivered, if within a minute.
fn fetch_only_available_share(
    height_count: Height,
    get_delay: impl Fn(ReplicaId) -> Micros,
) -> Option<Micros> {
    let (mut context, mut fetcher) = (create_context(), PayloadFetcher::default());
    let share = create_coded_batch(&TestCluster::new(10), OWNER).create_share(0).unwrap();
    let mut responses = BTreeMap::new();
    (0..60 * SECOND).step_by(10 * MILLISECOND as usize).find(|&now| {
        context.now = now;
        (1..10).for_each(|peer| context.peers.get_peer_mut(peer).heard_at = now);
        if fetcher.list_tags().next().is_none() {
            let missing = (1..=height_count).map(|height| MissingPayload::for_batch(height, &share));
            fetcher.start_fetch(now, (), FetchPolicy::Background, missing.collect());
        }
        for ((_, id), (peer, payloads)) in responses.extract_if(..(now, 0), |_, _| true) {
            let response = TransferResponse::Payloads(payloads);
            if let Some((FetchTag::Payloads(fetch_id, indexes), is_late)) = take_request(&mut context, peer, id, &response) {
                fetcher.handle_response(&mut context, peer, (fetch_id, indexes), is_late, response);
            }
        }
        for tag in context.fetches.take_expired(now) {
            if let FetchTag::Payloads(fetch_id, indexes) = tag {
                fetcher.handle_timeout(fetch_id, indexes);
            }
        }
        let finished = fetcher.advance_fetches(&mut context);
        for action in context.actions.drain(..) {
            if let Action::Send { to: Recipients::One(peer), message } = action
                && let PeerMessage::TransferRequest { id, request: TransferRequest::Payloads(keys) } = message
            {
                let payloads = Vec::from_iter(keys.iter().map(|key| {
                    ((peer, key.height) == (OWNER, height_count)).then(|| Payload::Batch(share.clone()))
                }));
                responses.insert((now + get_delay(peer), id), (peer, payloads));
            }
        }
        finished.iter().any(|fetch| !fetch.payloads.is_empty())
    })
}

#[test]
fn owner_that_lacks_some_payloads_is_asked_for_the_others_without_back_off() {
    let delivered_at = fetch_only_available_share(1_000, |_| 10 * MILLISECOND);
    assert!(delivered_at.is_some_and(|time| time < SECOND), "{delivered_at:?}");
}

#[test]
fn peer_that_never_answers_does_not_hold_back_a_fetched_payload() {
    let get_delay = |peer| if peer == 9 { 60 * SECOND } else { 10 * MILLISECOND };
    let delivered_at = fetch_only_available_share(100, get_delay);
    assert!(delivered_at.is_some_and(|time| time < 10 * SECOND), "{delivered_at:?}");
}

#[test]
fn later_fetch_does_not_wait_for_an_owner_that_has_left_a_request_unanswered() {
    let (mut context, mut fetcher) = (create_context(), PayloadFetcher::default());
    let share = create_coded_batch(&TestCluster::new(10), OWNER).create_share(0).unwrap();
    let asked_peers = [0, 10 * SECOND].map(|now| {
        context.now = now;
        (1..10).for_each(|peer| context.peers.get_peer_mut(peer).heard_at = now);
        context.fetches.take_expired(now);
        let missing = vec![MissingPayload::for_batch(1, &share)];
        fetcher.start_fetch(now, (), FetchPolicy::Background, missing);
        fetcher.advance_fetches(&mut context);
        Vec::from_iter(context.actions.drain(..).filter_map(|action| match action {
            Action::Send { to: Recipients::One(peer), .. } => Some(peer),
            _ => None,
        }))
    });
    assert_eq!(asked_peers[0], [OWNER]);
    assert!(asked_peers[1].len() >= 4 && !asked_peers[1].contains(&OWNER), "{asked_peers:?}");
}

#[test]
fn retries_of_a_stalled_fetch_reach_its_last_payload() {
    assert!(fetch_only_available_share(300, |_| 900 * MILLISECOND).is_some());
}

#[test]
fn share_from_its_owner_costs_the_background_rate_only_its_shards() {
    let batch = create_coded_batch(&TestCluster::new(31), OWNER);
    let share_bytes = batch.create_share(0).unwrap().get_bytes().len();
    assert!(MissingPayload::for_batch(1, &batch).estimate_cost_bytes(OWNER) <= share_bytes);
}
