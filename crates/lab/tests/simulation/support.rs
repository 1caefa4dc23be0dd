//! Plans for directed tests.

use std::sync::Arc;

use wulan_consensus::Message;
use wulan_lab::scenario::{Fault, FaultKind, FaultTargets, Scenario};
use wulan_lab::simulation::{
    Disruption, DisruptionKind, Plan, RunOutcome, Traffic, Transit, run_plan, run_scripted_plan,
};
use wulan_replica::PeerMessage;
use wulan_types::{
    AccountId, BankId, Batch, BatchId, BlockHeader, Cut, Keyring, MILLISECOND, Micros, Operation,
    Policy, ReplicaId, Request, SECOND, Tip, Vote, get_fault_bound,
};

/// No transfer of the workload has this amount.
const FORGED_AMOUNT: u64 = 7_777;

/// Plans 100 requests a second on links with a round trip of 10 ms, and epochs of 100 ms.
pub fn create_plan(replica_count: usize, policy: Policy, duration: Micros) -> Plan {
    let duration_s = duration as f64 / SECOND as f64;
    let text = format!(
        "name = 'test'\nseed = 1\nreplicas = {replica_count}\nterminals = 28\naccounts = 100\nrequest_bytes = 200\n\
         [workload]\nretry_fraction = 0.1\nread_fraction = 0.1\n\
         [[phase]]\nname = 'load'\nduration_s = {duration_s}\nrate = 100\nrtt_ms = 10\njitter_ms = 2"
    );
    let mut plan = Plan::from_scenario(Scenario::parse_toml(&text).unwrap(), policy, 0);
    plan.noise.tick_us = MILLISECOND;
    plan.parameters.epoch_duration_us = 100 * MILLISECOND;
    plan.parameters.lane_closure_us = SECOND;
    plan
}

/// Returns a fault of `replicas`. A slow one has a delay of 150 ms.
pub fn create_fault(kind: FaultKind, replicas: &[ReplicaId]) -> DisruptionKind {
    let delay_ms = kind.has_delay().then_some(150.0);
    Fault { delay_ms, ..Fault::new(kind, FaultTargets::List(replicas.to_vec())) }.into()
}

pub fn create_partition(
    sources: &[ReplicaId],
    targets: &[ReplicaId],
    traffic: Traffic,
) -> DisruptionKind {
    DisruptionKind::Partition { sources: sources.to_vec(), targets: targets.to_vec(), traffic }
}

pub fn create_ack(id: BatchId) -> PeerMessage {
    PeerMessage::Mempool(wulan_mempool::Message::from_acks(vec![id], 0, Default::default()))
}

pub fn add_disruption(plan: &mut Plan, interval: std::ops::Range<Micros>, kind: DisruptionKind) {
    plan.disruptions.push(Disruption { start: interval.start, end: interval.end, kind });
}

/// Runs `plan`, and asserts that it passes the check and that every request is saved.
pub fn run_checked(plan: &Plan) -> RunOutcome {
    check_outcome(plan, run_plan(plan, false))
}

/// Does the same as [`run_checked`], and passes every message through `script`.
pub fn run_scripted(plan: &Plan, script: impl FnMut(&mut Transit)) -> RunOutcome {
    check_outcome(plan, run_scripted_plan(plan, script))
}

/// Exempts `byzantine_ids` from the demand for progress, so that a script can speak for them.
pub fn mark_byzantine(plan: &mut Plan, byzantine_ids: &[ReplicaId]) {
    add_disruption(plan, 0..1, create_fault(FaultKind::WrongReplies, byzantine_ids));
}

/// Returns the proposal or the vote that `message` carries, with the cut of a proposal.
pub fn get_vote(message: &PeerMessage) -> Option<(Vote, Option<Arc<Cut>>)> {
    let PeerMessage::Consensus { message, .. } = message else { return None };
    match message {
        Message::Proposal(proposal) => Some((proposal.vote.value, Some(proposal.cut.clone()))),
        Message::Block(block) => Some((block.vote.value, Some(block.cut.clone()))),
        Message::Vote(vote) => Some((vote.value, None)),
        _ => None,
    }
}

pub fn list_last_headers(outcome: &RunOutcome) -> impl Iterator<Item = &BlockHeader> {
    outcome.chain.iter().map(|block| &block.header).filter(|header| header.ends_epoch)
}

/// Lists f members: 0, and those from 4 upwards.
pub fn list_byzantine_members(replica_count: usize) -> Vec<ReplicaId> {
    [0].into_iter().chain(4..).take(get_fault_bound(replica_count)).collect()
}

/// Returns a compact batch of lane 0 that debits bank 2 without the terminal's signature. Its
/// header is signed with the genesis key of member 1.
pub fn create_forged_batch(transit: &Transit, parent: Tip) -> Arc<Batch> {
    let (keys, time) = (transit.keys, transit.unix_time);
    let [from, to] = [2, 0].map(|bank| AccountId { bank: BankId(bank), number: 0 });
    let transfer = Operation::Transfer { from, to, amount: FORGED_AMOUNT };
    let terminal = keys.create_signer("terminal", 2, 0);
    let request = Request::sign(&*terminal, &keys.committee.cluster_id, time, transfer, &[]);
    let mut bytes = request.unwrap().get_bytes().to_vec();
    bytes.last_chunk_mut::<64>().unwrap().fill(0);
    let requests = vec![Request::decode(bytes.into()).unwrap()];
    let keyring = Keyring { signer: keys.create_signer("signing", 1, 0), ..keys.create_keyring(0) };
    Batch::sign(&keyring, parent, time, Vec::new(), requests).into()
}

/// Asserts that the run passed the check, and executed no batch of [`create_forged_batch`].
#[track_caller]
pub fn assert_no_violation(outcome: &RunOutcome) {
    let forged_entry = (outcome.chain.iter().flat_map(|block| &block.entries))
        .find(|entry| matches!(entry.operation, Operation::Transfer { amount: FORGED_AMOUNT, .. }));
    let (replica_count, violations) = (outcome.summary.replicas, &outcome.summary.check.violations);
    assert!(
        forged_entry.is_none() && violations.is_empty(),
        "replica_count: {replica_count}, violations: {violations:?}, forged_entry: {forged_entry:?}"
    );
}

fn check_outcome(plan: &Plan, outcome: RunOutcome) -> RunOutcome {
    let (summary, disruptions) = (&outcome.summary, &plan.disruptions);
    assert!(summary.check.passed, "{:?} with {disruptions:?}", summary.check.violations);
    assert_eq!(summary.phases[0].saved, summary.phases[0].offered, "with {disruptions:?}");
    outcome
}
