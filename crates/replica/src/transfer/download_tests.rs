use wulan_types::testing::TestCluster;
use wulan_types::{Digest, Height, MILLISECOND, Recipients, ReplicaId, ReplicaSet};

use super::{Downloader, Purpose};
use crate::context::Context;
use crate::{Action, PeerMessage, ReplicaConfig, Setup};

pub(crate) fn create_context() -> Context {
    create_member_context(0)
}

pub(crate) fn create_member_context(id: ReplicaId) -> Context {
    let cluster = TestCluster::new(10);
    let (keyring, config) = (cluster.create_keyring(id), ReplicaConfig::default());
    Context::new(Setup {
        node_id: id,
        bank: Some(wulan_types::BankId(id)),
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
    let link =
        LinkMeasurement { is_connected: true, round_trip_us: 5 * SECOND, ..Default::default() };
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

/// One cut may hold the windows of all lanes.
#[test]
fn results_of_the_largest_block_arrive_in_messages_that_fit_a_link() {
    use wulan_storage::{Recovery, StorageConfig};
    use wulan_types::{
        AccountId, BankId, BlockCertificate, Entry, Operation, Outcome, Record, Request,
    };

    use super::FetchTag;
    const MAX_MESSAGE_BYTES: usize = 16 << 20;
    let cluster = TestCluster::new(10);
    let signer = cluster.create_signer("terminal", 0, 0);
    let read = Operation::Balance { account: AccountId { bank: BankId(0), number: 0 } };
    let request = Request::sign(&*signer, &Default::default(), 1, read, b"").unwrap();
    let window_bytes = wulan_mempool::MempoolConfig::default().cluster_window_bytes;
    let request_count = window_bytes / (request.get_bytes().len() + size_of::<Request>());
    let entries =
        (0..request_count).map(|index| Entry::new(&request, Outcome::Balance(index as _)));
    let mut block = wulan_types::testing::create_bare_block(1, entries.collect());
    block.header.cut_digest = block.cut.compute_digest();
    block.header.summary_digest =
        wulan_types::compute_summary_digest(&[], &block.net_positions, None);
    let header = block.header.clone();
    let sign_as = |id| (id, cluster.create_keyring(id).sign_value(header.clone()).signature);
    let certificate = BlockCertificate { signatures: (0..4).map(sign_as).collect(), header };
    let expected = wulan_types::encode(&super::responses::create_results(&block));
    assert!(expected.len() > MAX_MESSAGE_BYTES);

    let (directory, config) = (tempfile::tempdir().unwrap(), StorageConfig::default());
    let config = StorageConfig { log_file_bytes: 1 << 20, ..config };
    let recovery =
        Recovery::open_directory(directory.path(), Digest::default(), 1, config).unwrap();
    let store = recovery.get_store();
    let log = recovery.start_log(Box::new(drop)).unwrap();
    log.append(vec![Record::Block(block.into()), Record::Certificate(certificate)]);

    let (mut context, mut downloader) = (create_context(), Downloader::new(Purpose::History));
    for _ in 0..8 {
        downloader.send_requests(&mut context, 1..=1, |_| 1);
        for action in Vec::from_iter(context.actions.drain(..)) {
            let Action::Send {
                to: Recipients::One(peer),
                message: PeerMessage::TransferRequest { id, request },
            } = action
            else {
                continue;
            };
            let (response, _) = super::read_response(&*store, &Default::default(), (0, 0), request);
            let message = PeerMessage::TransferResponse { id, response: response.clone() };
            let byte_count = borsh::object_length(&message).unwrap();
            assert!(byte_count <= MAX_MESSAGE_BYTES, "a message has {byte_count} bytes");
            if let Some((FetchTag::Blocks(_, tag), is_late)) =
                super::take_request(&mut context, peer, id, &response)
            {
                downloader.handle_response(&mut context, peer, (tag, is_late), response, |_| false);
            }
        }
    }
    let block = downloader.take_block(1).unwrap();
    assert!(
        block.is_complete() && wulan_types::encode(&block.metadata.results.unwrap()) == expected
    );
}
