use wulan_types::testing::TestCluster;
use wulan_types::{Digest, Height, MILLISECOND, Recipients, ReplicaId, ReplicaSet};

use super::{Downloader, Purpose};
use crate::context::Context;
use crate::{Action, PeerMessage, ReplicaConfig, Setup};

pub(crate) fn create_context() -> Context {
    let cluster = TestCluster::new(10);
    let (keyring, config) = (cluster.create_keyring(0), ReplicaConfig::default());
    Context::new(Setup {
        node_id: 0,
        bank: Some(wulan_types::BankId(0)),
        secret: [1; 32],
        genesis: cluster.genesis,
        keyring,
        key_changes: Vec::new(),
        config,
        nonce: Digest::default(),
    })
}

/// Returns the peer of each request since the last call.
fn take_requests(context: &mut Context) -> Vec<ReplicaId> {
    let parse_action = |action| match action {
        Action::Send {
            to: Recipients::One(peer),
            message: PeerMessage::TransferRequest { .. },
        } => Some(peer),
        _ => None,
    };
    context.actions.drain(..).filter_map(parse_action).collect()
}

#[test]
fn unanswered_metadata_is_requested_from_two_and_then_f_plus_one_peers() {
    let (mut context, mut downloader) = (create_context(), Downloader::new(Purpose::Execution));
    let mut asked_peers = ReplicaSet::default();
    for (time_ms, expected_count) in [(0, 1), (19, 1), (20, 2), (39, 2), (40, 4), (99, 4)] {
        context.now = time_ms * MILLISECOND;
        downloader.send_requests(&mut context, 1..=Height::MAX, |_| 1);
        assert!(take_requests(&mut context).into_iter().all(|peer| asked_peers.insert(peer)));
        assert_eq!(asked_peers.get_count(), expected_count, "at {time_ms} ms");
    }
}

#[test]
fn peer_that_times_out_in_one_fetch_is_avoided_by_another() {
    let mut context = create_context();
    Downloader::new(Purpose::History).send_requests(&mut context, 1..=1, |_| 1);
    let unresponsive_peers = take_requests(&mut context);
    context.now = 1_000 * MILLISECOND;
    assert_eq!(context.fetches.take_expired(context.now).len(), 1);
    for peer in 1..10 {
        context.peers.get_peer_mut(peer).heard_at = context.now;
        // This makes the unresponsive peer the least recently asked.
        if !unresponsive_peers.contains(&peer) {
            context.fetches.peers.record_request(peer);
        }
    }
    Downloader::new(Purpose::Execution).send_requests(&mut context, 1..=Height::MAX, |_| 1);
    assert_eq!((unresponsive_peers, take_requests(&mut context)), (vec![1], vec![2]));
}

#[test]
fn request_to_a_silent_peer_expires_whatever_the_round_trip_was() {
    use super::requests::{send_request, take_expired_requests};
    use super::tags::FetchTag;
    use wulan_types::{LinkMeasurement, SECOND};

    let mut context = create_context();
    let link = LinkMeasurement { is_connected: true, round_trip_us: 5 * SECOND, loss_ppm: 0 };
    context.environment.links.fill(link);
    for peer in [1, 2] {
        let request = crate::TransferRequest::SnapshotCertificate;
        send_request(&mut context, peer, request, FetchTag::SnapshotCertificate, 0);
    }
    context.now = 2 * SECOND;
    context.peers.get_peer_mut(2).heard_at = context.now;
    assert_eq!(take_expired_requests(&mut context).len(), 1);
    assert!(context.fetches.list_in_flight().map(|request| request.peer).eq([2]));
}

#[test]
fn request_for_a_pruned_block_gets_a_job_for_the_archive() {
    for (first_height, is_pruned) in [(9, true), (10, false)] {
        let (mut context, mut server) = (create_context(), super::TransferServer::default());
        let recent_blocks = &Default::default();
        let sources = super::MemorySources { snapshot: None, recent_blocks, watermark: 10 };
        let request =
            crate::TransferRequest::Metadata { first_height, count: 8, with_results: true };
        context.now = wulan_types::SECOND;
        server.handle_request(&mut context, sources, 1, 0, request);
        let [crate::Action::Run(job)] = &context.actions[..] else { panic!("no job has started") };
        assert_eq!(job.serves_pruned_blocks(), is_pruned);
    }
}

/// Known issue B921. One cut may hold the windows of all lanes, and a gap at that block stays unfilled.
#[test]
#[should_panic(expected = "exceeds a message")]
fn metadata_of_the_largest_block_fits_a_message() {
    use wulan_types::{AccountId, BankId, BlockCertificate, Entry, Operation, Outcome, Request};
    const MAX_MESSAGE_BYTES: usize = 16 << 20;
    let signer = wulan_types::testing::TestCluster::new(4).create_signer("terminal", 0, 0);
    let read = Operation::Balance { account: AccountId { bank: BankId(0), number: 0 } };
    let request = Request::sign(&*signer, &Default::default(), 1, read, b"").unwrap();
    let [empty_bytes, single_bytes] = [0, 1].map(|count| {
        let entries = vec![Entry::new(&request, Outcome::Balance(0)); count];
        let block = wulan_types::testing::create_bare_block(1, entries);
        let certificate = BlockCertificate { header: block.header.clone(), signatures: Vec::new() };
        let metadata = super::responses::create_metadata(&block, certificate, true);
        borsh::object_length(&metadata).unwrap()
    });
    let window_bytes = wulan_mempool::MempoolConfig::default().cluster_window_bytes;
    let request_count = window_bytes / (request.get_bytes().len() + size_of::<Request>());
    let byte_count = request_count * (single_bytes - empty_bytes);
    assert!(
        byte_count <= MAX_MESSAGE_BYTES,
        "the metadata of {request_count} requests, {byte_count} bytes, exceeds a message"
    );
}
