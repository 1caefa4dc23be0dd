//! When requests wait for a current ledger time.

use std::sync::Arc;

use wulan_mempool::Mempool;
use wulan_types::testing::TestCluster;
use wulan_types::*;

use crate::context::Context;
use crate::executor::BlockExecutor;
use crate::{ReplicaConfig, Setup};

/// Replica 0 at time `SECOND`, after a block with one request.
struct Fixture {
    context: Context,
    mempool: Mempool,
    executor: BlockExecutor,
    block: Arc<Block>,
}

impl Fixture {
    fn new() -> Self {
        let cluster = TestCluster::new(4);
        let (keyring, committee) = (cluster.create_keyring(0), &cluster.committee);
        let operation = Operation::Balance { account: AccountId { bank: BankId(0), number: 0 } };
        let signer = cluster.create_signer("terminal", 0, 0);
        let request = Request::sign(&*signer, &committee.cluster_id, SECOND, operation, b"");
        let batch =
            Batch::sign(&keyring, Tip::default(), SECOND, Vec::new(), vec![request.unwrap()]);
        let mut executor = BlockExecutor::from_genesis(&cluster.genesis, committee.cluster_id);
        executor.execute_tentatively(committee, Default::default(), vec![batch.into()]).unwrap();
        let block = executor.commit_block(committee, &cluster.genesis.parameters).unwrap().block;
        let mempool = Mempool::new(keyring.clone(), Default::default(), &[]);
        let mut context = Context::new(Setup {
            node_id: 0,
            bank: Some(BankId(0)),
            secret: [1; 32],
            genesis: cluster.genesis.clone(),
            keyring,
            key_changes: Vec::new(),
            config: ReplicaConfig::default(),
            nonce: Digest::default(),
        });
        context.now = SECOND;
        Self { context, mempool, executor, block }
    }
}

/// A block from before an outage can be certified seconds before the lanes start again.
#[test]
fn requests_wait_for_several_blocks_while_ledger_time_is_stale() {
    let mut fixture = Fixture::new();
    let mut detector = crate::idle::IdleDetector::new(4);
    let Fixture { context, mempool, executor, block } = &mut fixture;
    let states = [10, 12, 13, 14, 15].map(|second| {
        context.now = second * SECOND;
        detector.handle_certified(context, mempool, &executor.state, block, &mut Vec::new());
        detector.is_ledger_time_stale(context, &executor.state)
    });
    assert_eq!(states, [true, true, true, true, false]);
}

/// The stall is shorter than 3 s, but long enough for a block to refuse a new request.
#[test]
fn requests_wait_after_a_short_stall_only_if_the_lanes_of_a_quorum_did_not_run() {
    for (live_peer_count, check_interval, is_stale) in
        [(2, SECOND / 2, false), (1, SECOND / 2, true), (2, 5 * SECOND / 2, true)]
    {
        let mut fixture = Fixture::new();
        let mut detector = crate::idle::IdleDetector::new(4);
        let Fixture { context, mempool, executor, block } = &mut fixture;
        detector.record_activity(context);
        detector.handle_certified(context, mempool, &executor.state, block, &mut Vec::new());
        let activity = crate::idle::Activity {
            stalled_lane_count: 0,
            has_pending_work: false,
            needs_time: false,
            unresponsive_member_count: 0,
        };
        for now in (SECOND..=7 * SECOND / 2).step_by(check_interval as usize) {
            context.now = now;
            (1..=live_peer_count).for_each(|id| context.peers.get_peer_mut(id).heard_at = now);
            detector.check_activity(context, mempool, &executor.state, &activity);
        }
        assert_eq!(detector.is_ledger_time_stale(context, &executor.state), is_stale);
    }
}
