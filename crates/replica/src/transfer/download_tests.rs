use wulan_types::testing::TestCluster;
use wulan_types::{
    BlockHeader, Cut, Digest, Height, MILLISECOND, ProtocolKind, Recipients, ReplicaId, ReplicaSet,
    SECOND, Signable,
};

use super::Downloader;
use crate::context::Context;
use crate::{Action, PeerMessage, ReplicaConfig, Setup, TransferResponse};

fn create_context() -> Context {
    let cluster = TestCluster::new(10);
    let (keyring, config) = (cluster.create_keyring(0), ReplicaConfig::default());
    Context::new(Setup {
        genesis: cluster.genesis,
        keyring,
        key_changes: Vec::new(),
        config,
        nonce: Digest::default(),
    })
}

/// Returns the peer and the id of each request since the last call.
fn take_requests(context: &mut Context) -> Vec<(ReplicaId, u64)> {
    let parse_action = |action| match action {
        Action::Send {
            to: Recipients::One(peer),
            message: PeerMessage::TransferRequest { id, .. },
        } => Some((peer, id)),
        _ => None,
    };
    context.actions.drain(..).filter_map(parse_action).collect()
}

#[test]
fn unanswered_metadata_are_requested_from_two_and_then_f_plus_one_peers() {
    let (mut context, mut downloader) = (create_context(), Downloader::new(false, 12));
    let mut asked_peers = ReplicaSet::default();
    for (time_ms, expected_count) in [(0, 1), (19, 1), (20, 2), (39, 2), (40, 4), (99, 4)] {
        context.now = time_ms * MILLISECOND;
        downloader.send_requests(&mut context, 1..=Height::MAX, |_| 1);
        assert!(take_requests(&mut context).into_iter().all(|(peer, _)| asked_peers.insert(peer)));
        assert_eq!(asked_peers.get_count(), expected_count, "at {time_ms} ms");
    }
}

#[test]
fn only_ancestors_that_chain_to_the_checkpoint_prove_a_cut() {
    let (mut context, mut downloader) = (create_context(), Downloader::new(false, 12));
    let (cluster_id, mut parent) = (context.get_committee().cluster_id, Digest::default());
    let create_block = |height| {
        let cut = Cut { proposer: height as ReplicaId, ..Cut::default() };
        let header = BlockHeader {
            height,
            epoch: 0,
            slot: height,
            protocol: ProtocolKind::Pbft,
            parent,
            cut_digest: cut.compute_digest(),
            ledger_time: 0,
            entry_count: 0,
            entries_root: Digest::default(),
            summary_digest: Digest::default(),
            decision_digest: None,
            ends_epoch: false,
        };
        parent = header.compute_digest(&cluster_id);
        (header, cut)
    };
    let mut blocks: Vec<_> = (1..=3).map(create_block).collect();
    blocks[0].1.proposer = 9;
    context.peers.record_checkpoint(1, 3, parent);
    context.now = SECOND;
    downloader.request_ancestors(&mut context, 0, 0);
    let requests = take_requests(&mut context);
    assert!(
        requests.len() == 9 && requests.iter().all(|&(peer, id)| downloader.has_request(peer, id))
    );

    let (peer, id) = requests[4];
    downloader.handle_response(&context, peer, id, TransferResponse::Ancestors(blocks), |_| false);
    let proposers =
        [1, 2, 3].map(|height| downloader.get_proven_cut(height).map(|cut| cut.proposer));
    assert_eq!(proposers, [None, Some(2), Some(3)]);
}
