//! Ledger time while lanes are closed, for a fork or for their excess over the quota.

use super::*;

/// Returns a chain with ledger time, whose lanes are all over the quota.
fn create_chain(replica_count: u16, rules_version: RulesVersion) -> Chain {
    let mut cluster = TestCluster::new(replica_count.into());
    let parameters = &mut Arc::make_mut(&mut cluster.genesis).parameters;
    parameters.rules_version = Some(rules_version);
    parameters.retention = Some(RetentionPolicy { quota_bytes: Some(1), ..Default::default() });
    let mut chain = Chain::from_cluster(cluster);
    chain.run_block(&[(0, Control::TerminalTime(START_TIME))], false);
    chain
}

/// Raises the excess of `lane` above its allowance, so that its next batch closes it.
fn add_excess(chain: &mut Chain, block: &Block, lane: ReplicaId, batch: &Batch) {
    let mut batch = batch.clone();
    batch.id.lane = lane;
    let (rules, history) = (chain.executor.state.get_rules(), &mut chain.executor.state.history);
    let batches = [Arc::new(batch)];
    while history.add_block(block, Digest::default(), &batches, 0, rules, 4).is_empty() {}
}

/// Has the first lanes fork, and the next ones exceed their allowance. Returns the lanes that this closes.
fn close_lanes(chain: &mut Chain, fork_count: u16, excess_count: u16) -> usize {
    let cluster = &chain.cluster;
    let operation = Operation::Balance { account: AccountId { bank: BankId(0), number: 0 } };
    let (signer, cluster_id) =
        (cluster.create_signer("terminal", 0, 0), cluster.committee.cluster_id);
    let request = Request::sign(&*signer, &cluster_id, 0, operation, &[7; 30_000]).unwrap();
    let keyring = cluster.create_keyring(0);
    let batch = Batch::sign(&keyring, Tip::default(), 0, Vec::new(), vec![request; 32]);
    let block = chain.run_block(&[], false);
    for lane in fork_count..fork_count + excess_count {
        add_excess(chain, &block, lane, &batch);
    }
    let evidence = (0..fork_count).map(|lane| (lane, chain.create_fork_evidence(lane)));
    chain.run_block(&Vec::from_iter(evidence), false);
    let lanes = chain.executor.state.get_lane_progress();
    assert!(lanes[..fork_count.into()].iter().all(|lane| lane.executed.position == 1 << 40));
    lanes.iter().filter(|lane| lane.is_closed).count()
}

#[track_caller]
fn assert_time_advances(chain: &mut Chain) {
    chain.time += SECOND;
    assert_eq!(
        chain.run_block(&[], false).header.ledger_time,
        chain.time,
        "ledger time has stopped"
    );
}

#[test]
fn ledger_time_advances_while_up_to_f_lanes_are_closed_for_any_causes() {
    for (replica_count, version) in [(4, 5), (4, 6), (7, 5), (7, 6), (31, 6)] {
        for closed_count in 1..=(replica_count - 1) / 3 {
            for fork_count in 0..=closed_count {
                let mut chain = create_chain(replica_count, version);
                let count = close_lanes(&mut chain, fork_count, closed_count - fork_count);
                assert_eq!(count, usize::from(closed_count));
                assert_time_advances(&mut chain);
            }
        }
    }
}

#[test]
fn at_most_f_lanes_are_closed() {
    for (replica_count, fork_count, excess_count) in
        [(4, 2, 0), (4, 1, 1), (4, 0, 2), (4, 0, 4), (7, 2, 2), (31, 10, 6), (31, 0, 31)]
    {
        let mut chain = create_chain(replica_count, 6);
        let count = close_lanes(&mut chain, fork_count, excess_count);
        assert_time_advances(&mut chain);
        assert_eq!(count, get_fault_bound(replica_count.into()));
    }
}

#[test]
#[should_panic(expected = "ledger time has stopped")] // journal/bugs/b4500-closed-lanes-stop-ledger-time.md
fn ledger_time_advances_after_half_of_the_lanes_have_forked_under_version_5() {
    let mut chain = create_chain(4, 5);
    close_lanes(&mut chain, 2, 0);
    assert_time_advances(&mut chain);
}
