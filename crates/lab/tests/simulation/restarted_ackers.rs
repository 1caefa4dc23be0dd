//! Replicas restart after acking a certified batch that no voted cut covers yet.

use wulan_lab::scenario::FaultKind;
use wulan_lab::simulation::{DisruptionKind, NEVER, Plan, Traffic, Transit, run_scripted_plan};

use wulan_replica::PeerMessage;
use wulan_types::*;

use crate::support::*;

/// From this time until the restart, consensus messages are lost.
const PARTITION_START: Micros = 500 * MILLISECOND;

fn add_restart(plan: &mut Plan, start: Micros, replicas: Vec<ReplicaId>) {
    add_disruption(plan, start..start + 20 * MILLISECOND, DisruptionKind::PowerLoss { replicas });
}

pub fn create_coded_batch(transit: &Transit, owner: ReplicaId, parent: Tip) -> Batch {
    let (keys, time) = (transit.keys, transit.unix_time);
    let operation = Operation::Balance { account: AccountId { bank: BankId(0), number: 0 } };
    let terminal = keys.create_signer("terminal", 0, 0);
    let request = Request::sign(&*terminal, &keys.committee.cluster_id, time, operation, &[]);
    Batch::sign_coded(&keys.create_keyring(owner), parent, time, Vec::new(), vec![request.unwrap()])
}

/// Member 0 sends a valid batch in full to f correct members, and as shards if `sends_shards`
/// to the other f + 1, who
/// restart. The first f members are Byzantine, and send nothing more.
fn run_restart_of_ackers(protocol: ProtocolKind, sends_shards: bool) {
    for replica_count in [4, 31] {
        let members = Vec::from_iter(0..replica_count as ReplicaId);
        let (byzantine_members, correct_members) = members.split_at(get_fault_bound(replica_count));
        let restarting_members = &correct_members[byzantine_members.len()..];
        let policy = Policy::FixedWith(protocol, Replication::Full);
        let mut plan = create_plan(replica_count, policy, 3 * SECOND);
        plan.parameters.epoch_duration_us = 2 * SECOND;
        plan.scenario.terminals = plan.scenario.terminals.max(replica_count as u32);
        // With 31 replicas this stage takes 20 s more. Only `leaderless` slows down without a stall.
        let needs_stable_stage = protocol == ProtocolKind::Leaderless && sends_shards;
        plan.stable_duration_us = (replica_count == 4 || needs_stable_stage).then_some(SECOND);
        mark_byzantine(&mut plan, byzantine_members);
        let restart_at = PARTITION_START + 50 * MILLISECOND;
        let partition = create_partition(correct_members, correct_members, Traffic::Consensus);
        add_disruption(&mut plan, PARTITION_START..restart_at, partition);
        add_restart(&mut plan, restart_at, restarting_members.to_vec());

        let (mut tip, mut batch_id, mut ackers) = (Tip::default(), None, ReplicaSet::default());
        let outcome = run_scripted_plan(&plan, |transit| {
            if transit.time >= PARTITION_START && batch_id.is_none() {
                let full = create_coded_batch(transit, 0, tip);
                batch_id = Some(full.id);
                for &to in correct_members {
                    let batch = match sends_shards && restarting_members.contains(&to) {
                        true => full.create_forms(&[full.get_assigned_form(to)]).unwrap().remove(0),
                        false => full.clone(),
                    };
                    transit.injections.push((0, to, PeerMessage::Batch(batch.into())));
                }
            }
            if let PeerMessage::Batch(batch) = &transit.message
                && (transit.from, batch.id.lane) == (0, 0)
            {
                tip = batch.id.get_tip();
            }
            if let PeerMessage::Mempool(message) = &transit.message
                && transit.time < restart_at
                && batch_id.is_some_and(|id| message.contains_ack(&id))
            {
                ackers.insert(transit.from);
            }
            transit.drop_if(batch_id.is_some() && byzantine_members.contains(&transit.from));
        });
        assert!(
            correct_members.iter().all(|&member| ackers.contains(member)),
            "only {ackers:?} of {replica_count} members acked before the restart"
        );
        assert_no_violation(&outcome);
        assert!(outcome.chain.iter().any(|block| block.batches.contains(&batch_id.unwrap())));
    }
}

#[test]
fn restart_of_the_shard_ackers_of_a_certified_batch_does_not_halt_pbft() {
    run_restart_of_ackers(ProtocolKind::Pbft, true);
}

#[test]
fn restart_of_the_shard_ackers_of_a_certified_batch_does_not_slow_leaderless() {
    run_restart_of_ackers(ProtocolKind::Leaderless, true);
}

#[test]
fn restart_of_the_shard_ackers_of_a_certified_batch_does_not_halt_hotstuff2() {
    run_restart_of_ackers(ProtocolKind::HotStuff2, true);
}

#[test]
fn control_restart_of_the_full_ackers_of_a_certified_batch_halts_no_protocol() {
    for protocol in [ProtocolKind::Pbft, ProtocolKind::Leaderless, ProtocolKind::HotStuff2] {
        run_restart_of_ackers(protocol, false);
    }
}

/// No member is Byzantine. A batch's owner and f - 1 others crash for good, and all but three
/// of the rest restart.
#[test]
fn f_crashes_and_a_restart_of_most_ackers_do_not_halt_the_cluster() {
    for replica_count in [10, 31] {
        let policy = Policy::FixedWith(ProtocolKind::Pbft, Replication::Coded);
        let mut plan = create_plan(replica_count, policy, SECOND);
        plan.parameters.epoch_duration_us = 2 * SECOND;
        plan.scenario.request_bytes = 1_024;
        let mut members = Vec::from_iter(0..replica_count as ReplicaId);
        let crash_at = PARTITION_START + 150 * MILLISECOND;
        let partition = create_partition(&members, &members, Traffic::Consensus);
        add_disruption(&mut plan, PARTITION_START..crash_at, partition);

        let mut holders = Vec::new();
        run_scripted(&plan, |transit| {
            if let PeerMessage::Batch(batch) = &transit.message
                && batch.header.value.partial.is_some()
                && (PARTITION_START + 10 * MILLISECOND..crash_at).contains(&transit.time)
                && holders.is_empty()
            {
                holders.clone_from(&members);
                holders.sort_by_key(|&holder| holder != batch.id.lane);
                holders.truncate(get_fault_bound(replica_count) + 3);
            }
        });
        let crash = create_fault(FaultKind::Crash, &holders[..get_fault_bound(replica_count)]);
        add_disruption(&mut plan, crash_at..NEVER, crash);
        members.retain(|member| !holders.contains(member));
        add_restart(&mut plan, crash_at, members);
        assert_no_violation(&run_scripted_plan(&plan, |_| {}));
    }
}
