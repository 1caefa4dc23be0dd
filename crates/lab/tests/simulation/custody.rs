//! Payloads under partial replication: repair, acks, substitutes and spot checks.

use std::collections::BTreeSet;
use std::sync::Arc;

use wulan_lab::scenario::{FaultKind, Rate};
use wulan_lab::simulation::{DisruptionKind, NEVER, Plan, Transit, run_scripted_plan};
use wulan_replica::{MemberHealth, PeerMessage, ReplicaStatus, TransferRequest, TransferResponse};
use wulan_types::{
    Batch, Control, Micros, Payload, Policy, ProtocolKind, ReplicaId, Replication, Request, SECOND,
};

use crate::support::{
    add_disruption, create_ack, create_fault, create_plan, mark_byzantine, run_scripted,
};

/// Ten members tolerate three faults, and six of them hold each batch.
fn create_partial_plan(duration: Micros) -> Plan {
    let mut plan =
        create_plan(10, Policy::FixedWith(ProtocolKind::Pbft, Replication::Partial), duration);
    plan.parameters.epoch_duration_us = SECOND;
    plan.scenario.phases[0].rate = Rate::Constant(20.0);
    plan
}

fn add_idle_phase(plan: &mut Plan, duration_s: f64) {
    let mut phase = plan.scenario.phases[0].clone();
    (phase.name, phase.rate, phase.duration_s) = ("idle".into(), Rate::Constant(0.0), duration_s);
    plan.scenario.phases.push(phase);
}

/// Returns the status of `member` in each whole second.
pub fn record_statuses(
    plan: &Plan,
    member: ReplicaId,
    mut script: impl FnMut(&mut Transit),
) -> Vec<ReplicaStatus> {
    let mut statuses = Vec::new();
    run_scripted(plan, |transit| {
        script(transit);
        if transit.time >= statuses.len() as Micros * SECOND {
            statuses.extend((transit.get_status)(member));
        }
    });
    statuses
}

#[track_caller]
fn assert_replicated_within(statuses: &[ReplicaStatus], duration_s: usize) {
    assert!(statuses.len() > duration_s + 2);
    for (second, (earlier, later)) in statuses.iter().zip(&statuses[duration_s..]).enumerate() {
        assert!(
            later.replicated_height >= earlier.certified_height,
            "from second {second}: {later:?}"
        );
    }
}

/// Wipes f members at a time, until all but one have lost their disk.
fn create_wiping_plan() -> Plan {
    let mut plan = create_partial_plan(56 * SECOND);
    for (start_s, replicas) in [(4, [0, 1, 2]), (29, [3, 4, 5]), (54, [6, 7, 8])] {
        let interval = start_s * SECOND..start_s * SECOND + SECOND / 2;
        add_disruption(&mut plan, interval, create_fault(FaultKind::Wipe, &replicas));
    }
    plan
}

#[test]
fn no_payload_is_lost_when_members_are_wiped_in_turn() {
    let statuses = record_statuses(&create_wiping_plan(), 9, |_| {});
    assert!([20, 45].iter().all(|&second| statuses[second].fault_margin == 3));
}

pub fn remove_payloads(transit: &mut Transit) {
    let PeerMessage::TransferResponse { response, .. } = &mut transit.message else { return };
    match response {
        TransferResponse::Payloads(payloads) => payloads.fill(None),
        TransferResponse::Batches(batches) => {
            for batch in batches {
                *batch = batch.create_compact_form().map_or(batch.clone(), Into::into);
            }
        }
        _ => {}
    }
}

#[test]
fn without_repair_the_same_wipes_lose_a_payload() {
    let outcome = run_scripted_plan(&create_wiping_plan(), remove_payloads);
    let violations = outcome.summary.check.violations;
    assert!(
        violations.iter().any(|violation| violation.contains("payload lost")),
        "{violations:?}"
    );
}

#[test]
fn loss_is_detected_although_the_fault_bound_was_exceeded_earlier() {
    let mut plan = create_wiping_plan();
    for replica in 6..10 {
        add_disruption(&mut plan, 1..2, DisruptionKind::DiscardPayloads { replica });
    }
    let outcome = run_scripted_plan(&plan, remove_payloads);
    assert!(outcome.coverage.marks.contains_key("payload_faults_exceed_bound"));
    let violations = outcome.summary.check.violations;
    assert!(
        violations.iter().any(|violation| violation.contains("payload lost")),
        "{violations:?}"
    );
}

/// Blocks 1 to 20 are never served while every member is wiped in turn, which exceeds the fault bound.
#[test]
fn acks_resume_above_the_blocks_that_all_members_have_lost() {
    let policy = Policy::FixedWith(ProtocolKind::Pbft, Replication::Coded);
    let mut plan = create_plan(4, policy, 25 * SECOND);
    plan.parameters.snapshot_interval_us = SECOND / 2;
    plan.scenario.phases[0].rate = Rate::Constant(20.0);
    for replica in 0..4 {
        let start = (2 + 2 * Micros::from(replica)) * SECOND;
        add_disruption(&mut plan, start..start + 1, create_fault(FaultKind::Wipe, &[replica]));
    }
    let mut resumed_members = BTreeSet::new();
    let outcome = run_scripted_plan(&plan, |transit| match &mut transit.message {
        PeerMessage::TransferResponse { response: TransferResponse::Metadata(blocks), .. } => {
            blocks.retain(|block| block.certificate.header.height > 20)
        }
        PeerMessage::Batch(batch) => {
            let is_resumed = |control: &Control| matches!(control, Control::CustodyAck(ack) if (21..=ack.named_height).contains(&ack.oldest_height));
            resumed_members.extend(batch.controls.iter().any(is_resumed).then_some(batch.id.lane));
        }
        _ => {}
    });
    assert!(outcome.summary.check.passed, "{:?}", outcome.summary.check.violations);
    assert_eq!(resumed_members, [0, 1, 2, 3].into());
}

#[test]
fn holders_fetch_the_batches_that_their_owners_withhold() {
    let mut plan = create_partial_plan(10 * SECOND);
    add_disruption(&mut plan, 0..10 * SECOND, create_fault(FaultKind::WithholdData, &[0, 1]));
    let mut repaired_count = 0;
    // Members 8 and 9 get no full form of those lanes before they execute.
    let statuses = record_statuses(&plan, 9, |transit| match &mut transit.message {
        PeerMessage::Batch(batch) if batch.id.lane < 2 && transit.to >= 8 => {
            *batch = batch.create_compact_form().map_or(batch.clone(), Into::into)
        }
        PeerMessage::TransferResponse {
            response: TransferResponse::Payloads(payloads), ..
        } => {
            repaired_count +=
                payloads.iter().filter(|payload| matches!(payload, Some(Payload::Batch(_)))).count()
        }
        _ => {}
    });
    assert!(repaired_count > 0);
    assert_replicated_within(&statuses, 5);
}

#[test]
fn substitutes_acknowledge_the_share_of_members_that_stay_down() {
    let mut plan = create_partial_plan(16 * SECOND);
    add_disruption(&mut plan, 3 * SECOND..NEVER, create_fault(FaultKind::Crash, &[1, 2, 3]));
    let statuses = record_statuses(&plan, 9, |_| {});
    assert_replicated_within(&statuses, 10);
    assert_eq!(statuses[15].replaced_holders, (1..=3).collect());
}

/// Its own pruning, and that of all others, waits for these acks.
#[test]
fn member_with_a_full_disk_acknowledges_its_share() {
    let mut plan = create_partial_plan(8 * SECOND);
    add_disruption(&mut plan, SECOND..8 * SECOND, DisruptionKind::FullDisk { replica: 3 });
    assert_replicated_within(&record_statuses(&plan, 9, |_| {}), 3);
}

#[test]
fn spot_checks_expose_a_holder_that_discards_and_its_scrub_rebuilds_the_share() {
    let mut plan = create_partial_plan(40 * SECOND);
    add_disruption(
        &mut plan,
        3 * SECOND..39 * SECOND,
        DisruptionKind::DiscardPayloads { replica: 2 },
    );
    let statuses = record_statuses(&plan, 9, |_| {});
    let status = &statuses[38];
    assert_eq!((status.member_health[2], status.fault_margin), (MemberHealth::MissingPayloads, 2));
    assert_eq!(status.replaced_holders, (2..=2).collect());
    assert!(status.replicated_height > statuses[30].certified_height);
}

/// Member 3 repeats `create_request` to each peer with every message, which uses up its quotas.
fn run_with_exhausted_quotas(
    create_request: impl Fn(&Batch) -> TransferRequest,
    mut script: impl FnMut(&mut Transit),
) {
    let mut plan =
        create_plan(4, Policy::FixedWith(ProtocolKind::Pbft, Replication::Coded), 20 * SECOND);
    plan.scenario.phases[0].rate = Rate::Constant(20.0);
    (plan.config.served_bytes_per_s, plan.config.min_served_bytes_per_s) = (100_000, 50_000);
    let mut latest_request = None;
    run_scripted(&plan, |transit| {
        if let PeerMessage::Batch(batch) = &transit.message {
            latest_request = Some(create_request(batch));
        }
        if let (3, Some(request)) = (transit.from, latest_request.clone()) {
            let message = PeerMessage::TransferRequest { id: 0, request };
            transit.injections.push((3, transit.to, message));
        }
        script(transit);
    });
}

#[test]
fn member_that_has_used_up_its_quotas_accuses_only_a_holder_that_never_serves() {
    let (mut accused_holders, mut busy_count) = (BTreeSet::new(), 0);
    let request = TransferRequest::Metadata { first_height: 1, count: 4, with_results: true };
    run_with_exhausted_quotas(
        |_| request.clone(),
        |transit| match &mut transit.message {
            PeerMessage::TransferResponse { response, .. } if transit.to == 3 => {
                busy_count += usize::from(matches!(response, TransferResponse::Busy));
                if transit.from == 2 {
                    *response = TransferResponse::Busy;
                }
            }
            PeerMessage::Batch(batch) => {
                for control in batch.controls.iter() {
                    if let &Control::CustodyAccusation { holder } = control {
                        accused_holders.insert((batch.id.lane, holder));
                    }
                }
            }
            _ => {}
        },
    );
    assert!(busy_count > 100, "busy_count is {busy_count}");
    assert_eq!(accused_holders, [(3, 2)].into());
}

#[test]
fn flood_of_spot_checks_is_limited_by_the_quota() {
    let (mut served_count, mut refused_count) = (0, 0);
    let create_request =
        |batch: &Batch| TransferRequest::SpotCheck { height: 1, batch: batch.id, request_index: 0 };
    run_with_exhausted_quotas(create_request, |transit| {
        if let PeerMessage::TransferResponse { id: 0, response } = &transit.message
            && (transit.from, transit.to) == (0, 3)
        {
            served_count += usize::from(matches!(response, TransferResponse::Payloads(_)));
            refused_count += usize::from(matches!(response, TransferResponse::Unavailable));
        }
    });
    // A lookup costs 4 KiB, so the quota allows 25 a second, and 2 more are exempt.
    assert!(
        served_count <= 27 * 25 && refused_count > 100,
        "served_count is {served_count}, refused_count is {refused_count}"
    );
}

#[test]
fn requests_with_a_forged_signature_or_remittance_are_fetched_again() {
    run_with_forged_requests(create_partial_plan(4 * SECOND), &[0, 1, 2]);
}

/// Member 0 alters the signatures of the requests that it serves, and the other `forgers` their remittances.
pub fn run_with_forged_requests(mut plan: Plan, forgers: &[ReplicaId]) {
    let mut forged_count = 0;
    mark_byzantine(&mut plan, forgers);
    run_scripted(&plan, |transit| {
        let PeerMessage::TransferResponse {
            response: TransferResponse::Payloads(payloads), ..
        } = &mut transit.message
        else {
            return;
        };
        for payload in payloads.iter_mut().filter(|_| forgers.contains(&transit.from)) {
            let Some(Payload::Requests(requests)) = payload else { continue };
            let mut bytes = requests[0].get_bytes().to_vec();
            *bytes.iter_mut().nth_back(if transit.from == 0 { 64 } else { 63 }).unwrap() ^= 1;
            requests[0] = Request::decode(bytes.into()).unwrap();
            forged_count += 1;
        }
    });
    assert!(forged_count > 0);
}

#[test]
fn without_faults_no_batch_is_fetched_and_an_idle_cluster_orders_no_ack() {
    let mut plan = create_partial_plan(4 * SECOND);
    add_idle_phase(&mut plan, 10.0);
    let mut ack_times = Vec::new();
    let statuses = record_statuses(&plan, 9, |transit| match &transit.message {
        PeerMessage::Batch(batch)
            if (transit.from, transit.to) == (0, 1) && transit.time < 14 * SECOND =>
        {
            let acks =
                batch.controls.iter().filter(|control| matches!(control, Control::CustodyAck(_)));
            ack_times.extend(acks.map(|_| transit.time));
        }
        PeerMessage::TransferRequest { request: TransferRequest::Payloads(keys), .. } => {
            assert!(keys.iter().all(|key| !key.request_indexes.is_empty()))
        }
        _ => {}
    });
    assert!(
        (3..=6).contains(&ack_times.len()) && ack_times.last() < Some(&(6 * SECOND)),
        "{ack_times:?}"
    );
    assert_replicated_within(&statuses[..14], 2);
    assert!(statuses[1..14].iter().all(|status| status.fault_margin == 3));
}

#[test]
fn ten_crashes_under_load_cause_less_repair_than_one_second_of_batches() {
    let policy = Policy::FixedWith(ProtocolKind::Zyzzyva, Replication::Partial);
    let mut plan = create_plan(31, policy, 10 * SECOND);
    plan.parameters.epoch_duration_us = SECOND;
    plan.scenario.request_bytes = 1_024;
    plan.scenario.terminals = 124;
    (plan.scenario.phases[0].rate, plan.scenario.phases[0].rtt_ms) = (Rate::Constant(300.0), 50.0);
    let crashed = Vec::from_iter((1..31).step_by(3));
    add_disruption(&mut plan, 2 * SECOND..NEVER, create_fault(FaultKind::Crash, &crashed));
    let (mut batch_bytes, mut repair_bytes) = (0, 0);
    let statuses = record_statuses(&plan, 0, |transit| match &transit.message {
        PeerMessage::Batch(batch) if transit.time / SECOND == 1 => {
            batch_bytes += batch.get_bytes().len()
        }
        PeerMessage::TransferResponse {
            response: TransferResponse::Payloads(payloads), ..
        } => {
            let batches =
                payloads.iter().flatten().filter(|payload| matches!(payload, Payload::Batch(_)));
            repair_bytes += batches.map(Payload::count_bytes).sum::<usize>();
        }
        _ => {}
    });
    assert!((1..batch_bytes).contains(&repair_bytes), "{repair_bytes} of {batch_bytes}");
    assert_replicated_within(&statuses, 8);
}

#[test]
fn slow_jobs_do_not_limit_a_rebuild_to_one_block_each() {
    let mut plan = create_partial_plan(20 * SECOND);
    (plan.noise.mean_job_us, plan.parameters.snapshot_interval_us) = (SECOND / 10, SECOND);
    plan.scenario.phases[0].rate = Rate::Constant(100.0);
    add_disruption(&mut plan, 6 * SECOND..7 * SECOND, create_fault(FaultKind::Wipe, &[1]));
    let statuses = record_statuses(&plan, 9, |_| {});
    assert!(statuses[6].certified_height > 200);
    assert_eq!(statuses[19].member_health[1], MemberHealth::Healthy);
}

/// The snapshot that the member fetches, and restarts from, holds its acks from before the wipe.
#[test]
fn a_wiped_member_counts_as_faulty_until_it_has_its_share_also_across_a_restart() {
    let mut plan = create_partial_plan(29 * SECOND);
    plan.parameters.snapshot_interval_us = 12 * SECOND;
    add_disruption(&mut plan, 14 * SECOND..15 * SECOND, create_fault(FaultKind::Wipe, &[1]));
    add_disruption(&mut plan, 19 * SECOND..20 * SECOND, create_fault(FaultKind::Crash, &[1]));
    let statuses = record_statuses(&plan, 9, |transit| {
        if transit.to == 1 && (14 * SECOND..23 * SECOND).contains(&transit.time) {
            remove_payloads(transit);
        }
    });
    for status in [&statuses[18], &statuses[22]] {
        assert_eq!(
            (status.member_health[1], status.fault_margin),
            (MemberHealth::MissingPayloads, 2)
        );
    }
    assert_eq!(statuses[28].fault_margin, 3);
}

/// Members 10 to 12 of 13 are Byzantine. They show a batch in full to members 3 and 4, and with their
/// acks make members 5 and 6 ack its compact form. They release it once 3 and 4 were wiped in turn.
fn run_with_hidden_batch(mut script: impl FnMut(&mut Transit)) {
    let mut plan = create_partial_plan(20 * SECOND);
    plan.scenario.replicas = 13;
    let (byzantine_members, owner) = ([10, 11, 12], 12);
    mark_byzantine(&mut plan, &byzantine_members);
    for (start, member) in [(3 * SECOND, 3), (11 * SECOND, 4)] {
        let wipe = create_fault(FaultKind::Wipe, &[member]);
        add_disruption(&mut plan, start..start + SECOND / 10, wipe);
    }
    let (mut hidden, mut is_released) = (None::<Arc<Batch>>, false);
    let outcome = run_scripted(&plan, |transit| {
        let send_compact_form = |transit: &mut Transit, batch: &Batch, receivers| {
            for to in receivers {
                let message = PeerMessage::Batch(batch.create_compact_form().unwrap().into());
                transit.injections.push((owner, to, message));
                let acks = byzantine_members.map(|from| (from, to, create_ack(batch.id)));
                transit.injections.extend(acks);
            }
        };
        match (&hidden, transit.message.clone()) {
            (None, PeerMessage::Batch(batch))
                if batch.id.lane == owner && batch.is_full() && !batch.requests.is_empty() =>
            {
                let full_forms = [3, 4].map(|to| (owner, to, PeerMessage::Batch(batch.clone())));
                transit.injections.extend(full_forms);
                send_compact_form(transit, &batch, 5..7);
                hidden = Some(batch);
            }
            (Some(batch), _) if transit.time >= 18 * SECOND && !is_released => {
                send_compact_form(transit, batch, 0..10);
                is_released = true;
            }
            _ => {}
        }
        transit.drop_if(hidden.is_some() && transit.from == owner);
        script(transit);
    });
    let id = hidden.unwrap().id;
    assert!(outcome.chain.iter().any(|block| block.batches.contains(&id)));
}

#[test]
fn uncertified_batch_keeps_a_payload_while_its_holders_are_wiped_in_turn() {
    run_with_hidden_batch(|_| {});
}

#[test]
fn repair_is_pending_until_the_ackers_of_a_compact_batch_have_its_full_form() {
    let mut healths = Vec::new();
    run_with_hidden_batch(|transit| {
        let is_relayed = matches!(&transit.message, PeerMessage::Batch(batch) if batch.is_full() && batch.id.lane == 12 && transit.from != 12);
        transit.drop_if(is_relayed && transit.time < 8 * SECOND);
        // An unresponsive owner would keep every repair pending.
        if matches!(transit.message, PeerMessage::Progress(_)) {
            transit.delay = Some(0);
        }
        if transit.time >= healths.len() as Micros * SECOND {
            healths.extend((transit.get_status)(0).map(|status| status.member_health[3]));
        }
    });
    assert_eq!(
        [healths[8], healths[17]],
        [MemberHealth::RepairPending, MemberHealth::Healthy],
        "{healths:?}"
    );
}

/// Member 1 crashes, and member 2 gets no payload as its substitute.
fn run_with_late_substitute(
    rules_version: Option<wulan_types::RulesVersion>,
) -> Vec<ReplicaStatus> {
    let mut plan = create_partial_plan(4 * SECOND);
    plan.parameters.rules_version = rules_version;
    plan.scenario.phases[0].rate = Rate::Constant(200.0);
    add_idle_phase(&mut plan, 40.0);
    mark_byzantine(&mut plan, &[2]);
    add_disruption(&mut plan, 3 * SECOND..NEVER, create_fault(FaultKind::Crash, &[1]));
    record_statuses(&plan, 9, |transit| {
        if transit.to == 2 {
            remove_payloads(transit);
        }
    })
}

#[test]
fn substitute_that_never_acknowledges_is_replaced_under_rules_version_4() {
    let statuses = run_with_late_substitute(Some(4));
    let status = &statuses[42];
    assert!(statuses.iter().any(|status| status.late_substitutes == (2..=2).collect()));
    assert_eq!(status.replicated_height, status.certified_height);
    assert!(status.is_idle);
    assert_eq!(status.replaced_holders, (1..=2).collect());
    assert_eq!((status.member_health[2], status.fault_margin), (MemberHealth::MissingPayloads, 1));
}

#[test]
fn substitute_that_never_acknowledges_is_named_and_does_not_prevent_idleness() {
    let statuses = run_with_late_substitute(None);
    let status = &statuses[42];
    assert!(status.replicated_height < statuses[4].certified_height);
    assert!(status.is_idle);
    assert_eq!(status.late_substitutes, (2..=2).collect());
}

#[test]
fn restart_does_not_forget_the_missing_requests_of_the_own_bank() {
    let mut plan = create_partial_plan(4 * SECOND);
    plan.scenario.phases[0].rate = Rate::Constant(200.0);
    add_idle_phase(&mut plan, 5.0);
    plan.parameters.snapshot_interval_us = SECOND;
    add_disruption(&mut plan, 7 * SECOND..7 * SECOND + 1, create_fault(FaultKind::Crash, &[1]));
    let mut statuses = Vec::new();
    run_scripted(&plan, |transit| {
        if let PeerMessage::TransferRequest { request: TransferRequest::Payloads(_), .. } =
            transit.message
        {
            transit.drop_if(transit.from == 1 && transit.time < 9 * SECOND);
        }
        if (7 * SECOND + 1..9 * SECOND).contains(&transit.time) {
            statuses.extend((transit.get_status)(1).filter(|status| status.is_ready));
        }
    });
    assert!(!statuses.is_empty());
    for status in statuses {
        assert!(status.payload_backlog_blocks > 0, "{status:?}");
        assert_eq!(status.member_health[1], MemberHealth::MissingPayloads);
    }
}
