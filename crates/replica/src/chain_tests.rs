//! The rules for epochs and control records, on one executor.

use std::sync::Arc;

use wulan_types::testing::TestCluster;
use wulan_types::*;

use crate::executor::BlockExecutor;

mod closed_lanes;

const START_TIME: Micros = 1_800_000_000 * SECOND;

struct Chain {
    cluster: TestCluster,
    executor: BlockExecutor,
    time: Micros,
    view: usize,
}

impl Chain {
    fn new() -> Self {
        Self::from_cluster(TestCluster::new(4))
    }

    fn from_cluster(cluster: TestCluster) -> Self {
        let executor = BlockExecutor::from_genesis(&cluster.genesis, cluster.committee.cluster_id);
        Self { cluster, executor, time: START_TIME, view: 0 }
    }

    fn get_leader(&self) -> ReplicaId {
        self.executor.state.configuration.leader_order[self.view]
    }

    /// Runs one batch of each open lane. `controls` pairs a lane with a record that it carries.
    fn speculate_block(
        &mut self,
        controls: &[(ReplicaId, Control)],
        requests: &[Request],
        closes_epoch: bool,
    ) -> Arc<Cut> {
        let (mut tips, lanes) =
            (self.executor.get_tentative_tips(), self.executor.state.get_lane_progress());
        let batches: Vec<_> = (0..)
            .zip(tips.clone())
            .filter(|&(lane, _)| !lanes[usize::from(lane)].is_closed)
            .map(|(lane, tip)| {
                let carried = controls
                    .iter()
                    .filter(|(carrier, _)| *carrier == lane)
                    .map(|(_, control)| control.clone());
                let requests = if lane == 0 { requests.to_vec() } else { Vec::new() };
                Arc::new(Batch::sign(
                    &self.cluster.create_keyring(lane),
                    tip,
                    self.time,
                    carried.collect(),
                    requests,
                ))
            })
            .collect();
        batches.iter().for_each(|batch| tips[usize::from(batch.id.lane)] = batch.id.get_tip());
        let cut = Arc::new(Cut { proposer: self.get_leader(), tips, closes_epoch, timestamp: 0 });
        self.executor.execute_tentatively(&self.cluster.committee, cut.clone(), batches).unwrap();
        cut
    }

    fn commit_block(&mut self) -> Arc<Block> {
        self.executor
            .commit_block(&self.cluster.committee, &self.cluster.genesis.parameters)
            .unwrap()
            .block
    }

    fn run_block(&mut self, controls: &[(ReplicaId, Control)], closes_epoch: bool) -> Arc<Block> {
        self.speculate_block(controls, &[], closes_epoch);
        self.commit_block()
    }

    fn run_until_decision(&mut self) -> Arc<Block> {
        std::iter::repeat_with(|| self.run_block(&[], false))
            .find(|block| block.decision.get_record().is_some())
            .unwrap()
    }

    fn sign_transfer(&self, amount: u64) -> Request {
        let (from, to) =
            (AccountId { bank: BankId(0), number: 0 }, AccountId { bank: BankId(1), number: 0 });
        let signer = self.cluster.create_signer("terminal", 0, 0);
        Request::sign(
            &*signer,
            &self.cluster.committee.cluster_id,
            self.time + amount,
            Operation::Transfer { from, to, amount },
            b"",
        )
        .unwrap()
    }

    fn create_double_proposal(&self, signer: ReplicaId) -> Control {
        let sign = |byte| {
            self.cluster.create_keyring(signer).sign_value(Vote {
                epoch: 0,
                configuration_digest: Digest::default(),
                kind: VoteKind::Proposal,
                view: 0,
                slot: 1,
                digest: Digest([byte; 32]),
            })
        };
        Control::Evidence(Box::new(Evidence::Votes(sign(1), sign(2))))
    }

    fn create_fork_evidence(&self, lane: ReplicaId) -> Control {
        let keyring = self.cluster.create_keyring(lane);
        let sign = |time| Batch::sign(&keyring, Tip::default(), time, vec![], vec![]).header;
        Control::Evidence(Box::new(Evidence::Batches(sign(1), sign(2))))
    }
}

#[test]
fn closing_cut_counts_only_after_the_decision() {
    let mut chain = Chain::new();
    assert!(!chain.run_block(&[], true).header.ends_epoch);
    let configuration = chain.executor.state.configuration.clone();
    let decision = chain.run_until_decision();
    assert_eq!(decision.header.slot, configuration.block_count - configuration.overlap);
    assert!(!decision.header.ends_epoch);
    assert!(chain.run_block(&[], true).header.ends_epoch);
    let next = chain.run_block(&[], false);
    assert_eq!((next.header.epoch, next.header.slot), (1, 1));
}

#[test]
fn leader_that_loses_its_view_after_the_decision_is_replaced_by_the_next() {
    // In view 0, the leader has committed all of the next epoch before it lost its view.
    for next_view in [0, 1] {
        let mut chain = Chain::new();
        let leader = chain.get_leader();
        chain.run_until_decision();
        chain.view = 1;
        chain.run_block(&[], true);
        chain.view = next_view;
        let complaints = [1, 2, 3].map(|lane| (lane, Control::Complaint { epoch: 0, leader }));
        let mut block = chain.run_block(&complaints, false);
        // The alarm voids no proposals of a successor.
        assert_eq!(block.header.ends_epoch, next_view == 0);
        if next_view == 1 {
            block = chain.run_until_decision();
        }
        let record = block.decision.get_record().unwrap();
        assert_eq!(record.input.alarms, [Alarm::SlowLeader(leader)]);
        assert_eq!(record.decision.configuration.leader_order[3], leader);
    }
}

#[test]
fn overlap_ends_an_epoch_that_ledger_time_decided() {
    let mut chain = Chain::new();
    let configuration = chain.executor.state.configuration.clone();
    chain.run_block(&[], false);
    chain.time += configuration.max_duration_us;
    assert!(chain.run_block(&[], false).decision.get_record().is_some());
    let last = std::iter::repeat_with(|| chain.run_block(&[], false))
        .find(|block| block.header.ends_epoch)
        .unwrap();
    assert_eq!(last.header.slot, 2 + configuration.overlap);
}

#[test]
fn alarm_needs_a_majority_of_distinct_complainants() {
    let mut chain = Chain::new();
    let leader = chain.get_leader();
    let complain = |lane| (lane, Control::Complaint { epoch: 0, leader });
    assert!(!chain.run_block(&[complain(1), complain(1), complain(2)], false).header.ends_epoch);
    assert!(!chain.run_block(&[complain(2)], false).header.ends_epoch);
    let block = chain.run_block(&[complain(3)], false);
    assert!(block.header.ends_epoch);
    assert_eq!(block.decision.get_record().unwrap().input.alarms, [Alarm::SlowLeader(leader)]);
    assert!(!chain.run_block(&[complain(0), complain(1)], false).header.ends_epoch);
}

#[test]
fn complaints_expire_by_ledger_time_and_not_by_epochs() {
    for (delay, is_alarm_expected) in [(0, true), (4 * SECOND, false)] {
        let mut chain = Chain::new();
        let leader = chain.get_leader();
        let complain = |lane| (lane, Control::Complaint { epoch: 0, leader });
        chain.run_block(&[complain(1), complain(2)], false);
        for _ in 0..8 {
            chain.time += delay / 8;
            while !chain.run_block(&[], true).header.ends_epoch {}
        }
        assert_eq!(chain.run_block(&[complain(3)], false).header.ends_epoch, is_alarm_expected);
    }
}

#[test]
fn only_a_leaders_equivocation_ends_the_epoch_and_only_once() {
    let mut chain = Chain::new();
    let leader = chain.get_leader();
    let backup = (leader + 1) % 4;
    assert!(
        !chain.run_block(&[(0, chain.create_double_proposal(backup))], false).header.ends_epoch
    );
    let evidence = [(0, chain.create_double_proposal(leader))];
    let block = chain.run_block(&evidence, false);
    assert!(block.header.ends_epoch);
    assert_eq!(block.decision.get_record().unwrap().input.barred_leaders.len(), 2);
    chain.time += 2 * chain.cluster.genesis.parameters.lane_closure_us;
    chain.run_block(&evidence, false);
    assert_eq!(chain.executor.state.get_member(leader).violation_count, 1);
}

#[test]
fn forked_lane_closes_for_a_time_and_its_evidence_cannot_be_replayed() {
    let mut chain = Chain::new();
    let evidence = [(1, chain.create_fork_evidence(2))];
    chain.run_block(&evidence, false);
    let lane = chain.executor.state.get_lane_progress()[2];
    assert!(lane.is_closed);
    assert_eq!(lane.executed.position, 1 << 40);
    chain.time += chain.cluster.genesis.parameters.lane_closure_us;
    chain.run_block(&evidence, false);
    assert!(!chain.executor.state.get_lane_progress()[2].is_closed);
}

#[test]
fn rejoin_bars_every_decided_epoch_and_cannot_be_replayed_or_forged() {
    let mut chain = Chain::new();
    chain.run_until_decision();
    let rejoin = chain
        .cluster
        .create_keyring(3)
        .sign_value(Rejoin { incarnation: 0, nonce: Digest([7; 32]) });
    chain.run_block(&[(1, Control::Rejoin(Signed { signer: 2, ..rejoin.clone() }))], false);
    assert_eq!(chain.executor.state.get_member(2).first_voting_epoch, 0);
    let controls = [(0, Control::Rejoin(rejoin))];
    chain.run_block(&controls, true);
    assert_eq!(chain.executor.state.get_member(3).first_voting_epoch, 2);
    chain.run_until_decision();
    chain.run_block(&controls, true);
    assert_eq!(chain.executor.state.get_member(3).executed.position >> 40, 1);
}

#[test]
fn rejoin_voids_the_attestations_of_the_lost_disk_also_if_they_execute_after_it() {
    let mut chain = Chain::new();
    chain.run_block(&[(3, Control::ArchivedHeight(5))], false);
    let rejoin = Rejoin { incarnation: 0, nonce: Digest([7; 32]) };
    let rejoin = Control::Rejoin(chain.cluster.create_keyring(3).sign_value(rejoin));
    let attestation = Control::ArchivedHeight(9);
    chain.run_block(&[(0, rejoin), (2, attestation.clone()), (3, attestation)], false);
    let history = &chain.executor.state.history;
    assert_eq!([2, 3].map(|member| history.get_archived_height(member)), [9, 0]);
}

#[test]
fn decision_uses_one_verified_report_of_each_lane() {
    let mut chain = Chain::new();
    let sign = |signer, sync_us| {
        chain.cluster.create_keyring(signer).sign_value(Report { sync_us, ..Report::default() })
    };
    let forged = Signed { signer: 2, ..sign(1, 5) };
    let reports = [(1, sign(1, 10)), (1, sign(1, 20)), (1, sign(3, 30)), (2, forged)];
    let expected = [reports[1].1.clone()];
    chain.run_block(&reports.map(|(lane, report)| (lane, Control::Report(report))), false);
    assert_eq!(chain.run_until_decision().decision.get_record().unwrap().input.reports, expected);
}

#[test]
fn one_clock_cannot_move_ledger_time() {
    let mut chain = Chain::new();
    chain.run_block(&[], false);
    for timestamp in [Micros::MAX, 0] {
        let tip = chain.executor.get_tentative_tips()[0];
        let batch =
            Batch::sign(&chain.cluster.create_keyring(0), tip, timestamp, Vec::new(), Vec::new());
        chain
            .executor
            .execute_tentatively(&chain.cluster.committee, Arc::default(), vec![Arc::new(batch)])
            .unwrap();
        assert_eq!(chain.commit_block().header.ledger_time, START_TIME);
    }
}

#[test]
fn undone_speculation_leaves_no_trace() {
    let (mut speculating, mut reference) = (Chain::new(), Chain::new());
    let payment = reference.sign_transfer(TestCluster::BALANCE);
    speculating.speculate_block(&[], &[speculating.sign_transfer(1)], false);
    speculating.speculate_block(&[], std::slice::from_ref(&payment), false);
    let committed = reference.speculate_block(&[], std::slice::from_ref(&payment), false);
    assert!(!speculating.executor.retain_speculation(&committed));
    assert_eq!(speculating.executor.rollback_count, 2);
    speculating.speculate_block(&[], &[payment], false);
    let block = speculating.commit_block();
    assert_eq!(block.entries[0].outcome, Outcome::Settled);
    assert_eq!(block, reference.commit_block());
}

#[test]
fn speculation_past_the_last_block_is_undone() {
    let mut chain = Chain::new();
    chain.run_until_decision();
    let payment = chain.sign_transfer(5);
    chain.speculate_block(&[], &[], true);
    chain.speculate_block(&[], std::slice::from_ref(&payment), false);
    assert!(chain.commit_block().header.ends_epoch);
    assert_eq!(chain.executor.ledger.find_execution(&payment.id), None);
    assert_eq!(chain.executor.get_tentative_slot(), 1);
}

#[test]
fn lane_that_carries_a_forgery_causes_no_further_verification_until_the_next_decision() {
    let mut chain = Chain::new();
    let rejoin = chain
        .cluster
        .create_keyring(3)
        .sign_value(Rejoin { incarnation: 0, nonce: Digest::default() });
    let forged = (0, Control::Rejoin(Signed { signer: 2, ..rejoin.clone() }));
    let valid = [(0, Control::Rejoin(rejoin)), (0, chain.create_double_proposal(2))];
    let get_effects = |chain: &Chain| {
        let state = &chain.executor.state;
        (state.get_member(3).first_voting_epoch, state.get_member(2).violation_count)
    };
    chain.run_block(&[forged], false);
    chain.run_block(&valid, false);
    assert_eq!(get_effects(&chain), (0, 0));
    chain.run_until_decision();
    chain.run_block(&valid, false);
    assert_eq!(get_effects(&chain), (2, 1));
}
