//! Shards after execution, among 7 members of which any 3 decode. Each run also checks that every
//! correct member ends with its own shards, and has cached no forged request.

use std::sync::Arc;

use wulan_lab::scenario::{FaultKind, Rate};
use wulan_lab::simulation::{
    DisruptionKind, NEVER, Plan, StorageFault, Transit, run_scripted_plan,
};
use wulan_replica::{
    MemberHealth, PayloadKey, PeerMessage, ReplicaStatus, TransferRequest, TransferResponse,
};
use wulan_types::{
    Batch, BatchForm, Control, Micros, Payload, Policy, ProtocolKind, ReplicaId, Replication,
    Request, SECOND, Tip,
};

use crate::coded_lanes::create_coded_plan;
use crate::restarted_ackers::create_coded_batch;
use crate::support::{
    add_disruption, create_ack, create_fault, create_plan, mark_byzantine, run_scripted,
};

fn create_repair_plan(duration: Micros) -> Plan {
    let mut plan = create_coded_plan(ProtocolKind::Pbft, duration);
    plan.scenario.phases[0].rate = Rate::Constant(20.0);
    plan
}

/// Ten members tolerate three faults, and four shards decode.
fn create_large_plan(duration: Micros) -> Plan {
    let mut plan =
        create_plan(10, Policy::FixedWith(ProtocolKind::Pbft, Replication::Coded), duration);
    (plan.parameters.epoch_duration_us, plan.scenario.request_bytes) = (SECOND, 1_024);
    plan.scenario.phases[0].rate = Rate::Constant(20.0);
    plan
}

pub fn add_idle_phase(plan: &mut Plan, duration_s: f64) {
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

/// Wipes f members at a time, until all but one have lost their disk.
fn create_wiping_plan() -> Plan {
    let mut plan = create_large_plan(56 * SECOND);
    for (start_s, replicas) in [(4, [0, 1, 2]), (29, [3, 4, 5]), (54, [6, 7, 8])] {
        let interval = start_s * SECOND..start_s * SECOND + SECOND / 2;
        add_disruption(&mut plan, interval, create_fault(FaultKind::Wipe, &replicas));
    }
    plan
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

fn get_payloads<'a>(transit: &'a Transit) -> Option<&'a [Option<Payload>]> {
    match &transit.message {
        PeerMessage::TransferResponse {
            response: TransferResponse::Payloads(payloads), ..
        } => Some(payloads),
        _ => None,
    }
}

#[test]
fn shards_survive_wipes_in_turn_only_if_they_are_rebuilt() {
    let mut plan = create_repair_plan(56 * SECOND);
    for (start_s, replicas) in [(4, [0, 1]), (29, [2, 3]), (54, [4, 5])] {
        let interval = start_s * SECOND..start_s * SECOND + SECOND / 2;
        add_disruption(&mut plan, interval, create_fault(FaultKind::Wipe, &replicas));
    }
    let statuses = record_statuses(&plan, 6, |_| {});
    assert!([20, 45].iter().all(|&second| statuses[second].fault_margin == 2));
    let violations = run_scripted_plan(&plan, remove_payloads).summary.check.violations;
    assert!(violations.iter().any(|text| text.contains("payload lost")), "{violations:?}");
}

#[test]
fn returning_members_vote_first_and_then_get_only_their_own_shards_from_busy_owners() {
    let mut plan = create_repair_plan(20 * SECOND);
    add_disruption(&mut plan, 2 * SECOND..12 * SECOND, create_fault(FaultKind::Crash, &[5, 6]));
    let (mut first_answer_at, mut share_count) = ([None; 7], 0);
    let statuses = record_statuses(&plan, 0, |transit| {
        let Some(payloads) = get_payloads(transit) else { return };
        let forms = Vec::from_iter(payloads.iter().filter_map(|payload| match payload {
            Some(Payload::Batch(batch)) => Some((batch.id.lane, batch.get_form())),
            _ => None,
        }));
        if forms.is_empty() {
            return;
        }
        assert!(transit.to >= 5, "member {} fetches a share", transit.to);
        let expected = (transit.from, BatchForm::Shard(transit.to as u8));
        assert!(forms.iter().all(|form| *form == expected), "{forms:?}, expected {expected:?}");
        let busy_until =
            *first_answer_at[usize::from(transit.to)].get_or_insert(transit.time) + SECOND;
        if transit.time >= busy_until {
            assert!((transit.get_status)(transit.to).unwrap().is_ready);
            share_count += forms.len();
        } else if let PeerMessage::TransferResponse { response, .. } = &mut transit.message {
            *response = TransferResponse::Unavailable;
        }
    });
    assert!(share_count > 100, "{share_count}");
    assert_eq!(statuses[19].fault_margin, 2);
}

/// Runs `plan` without the owners' copies, and checks that every correct member fetches all requests of its bank.
fn run_and_check_caches(plan: &Plan, mut script: impl FnMut(&mut Transit)) {
    let outcome = run_scripted(plan, |transit| {
        transit.drop_if(matches!(
            transit.message,
            PeerMessage::Mempool(wulan_mempool::Message::PartyCopies { .. })
        ));
        script(transit);
    });
    assert_eq!(outcome.coverage.marks.get("own_request_is_not_cached"), None);
}

#[test]
fn payees_fetch_only_the_requests_whose_copies_have_a_forged_signature() {
    let (mut plan, mut fetched_lanes) =
        (create_repair_plan(2 * SECOND), std::collections::BTreeSet::new());
    mark_byzantine(&mut plan, &[6]);
    add_idle_phase(&mut plan, 5.0);
    let outcome = run_scripted(&plan, |transit| match &mut transit.message {
        PeerMessage::Mempool(wulan_mempool::Message::PartyCopies { requests, .. })
            if transit.from == 6 =>
        {
            let mut bytes = requests[0].get_bytes().to_vec();
            *bytes.iter_mut().nth_back(63).unwrap() ^= 1;
            requests[0] = Request::decode(bytes.into()).unwrap();
        }
        PeerMessage::TransferRequest { request: TransferRequest::Payloads(keys), .. } => {
            fetched_lanes.extend(keys.iter().map(|key| key.batch.lane))
        }
        _ => {}
    });
    assert_eq!(outcome.coverage.marks.get("own_request_is_not_cached"), None);
    assert_eq!(fetched_lanes, [6].into());
}

/// Only members 0 to 2 answer, so each of them needs its own shard too.
#[test]
fn payees_decode_from_exactly_enough_shards_when_the_owners_refuse() {
    let (mut plan, mut shard_count) = (create_repair_plan(2 * SECOND), 0);
    mark_byzantine(&mut plan, &[5, 6]);
    add_idle_phase(&mut plan, 10.0);
    run_and_check_caches(&plan, |transit| {
        let Some(payloads) = get_payloads(transit) else { return };
        shard_count +=
            payloads.iter().filter(|payload| matches!(payload, Some(Payload::Shards(_)))).count();
        if transit.from > 2
            && let PeerMessage::TransferResponse { response, .. } = &mut transit.message
        {
            *response = TransferResponse::Unavailable;
        }
    });
    assert!(shard_count > 0);
}

/// No payee gets a copy, and only members 0 to 2 answer.
#[test]
fn payees_decode_their_payments_from_the_shards_of_bundles() {
    let (mut plan, mut bundle_shard_count) = (create_repair_plan(2 * SECOND), 0);
    (plan.scenario.workload.gateway_fraction, plan.bundles_eagerly) = (1.0, true);
    plan.scenario.phases[0].rate = Rate::Constant(300.0);
    mark_byzantine(&mut plan, &[5, 6]);
    add_idle_phase(&mut plan, 10.0);
    run_and_check_caches(&plan, |transit| {
        let Some(payloads) = get_payloads(transit) else { return };
        for payload in payloads {
            if let Some(Payload::Shards(records)) = payload {
                bundle_shard_count += records.iter().filter(|own| own.get_bytes()[0] == 0).count();
            }
        }
        if transit.from > 2
            && let PeerMessage::TransferResponse { response, .. } = &mut transit.message
        {
            *response = TransferResponse::Unavailable;
        }
    });
    assert!(bundle_shard_count > 0);
}

/// Returns how many batches, and how many payloads, `forger` has replaced with member 0's shard form.
fn run_with_foreign_shard_forms(forger: u16) -> [usize; 2] {
    let mut plan = create_repair_plan(6 * SECOND);
    mark_byzantine(&mut plan, &[forger]);
    add_disruption(&mut plan, 4 * SECOND..5 * SECOND, create_fault(FaultKind::Wipe, &[5]));
    let (mut forms, mut replaced_counts) = (std::collections::BTreeMap::new(), [0; 2]);
    run_scripted(&plan, |transit| {
        let (kind, batches) = match &mut transit.message {
            PeerMessage::Batch(batch) if batch.get_form() == BatchForm::Shard(0) => {
                return drop(forms.insert(batch.id, batch.clone()));
            }
            PeerMessage::TransferResponse {
                response: TransferResponse::Batches(batches), ..
            } => (0, Vec::from_iter(batches)),
            PeerMessage::TransferResponse {
                response: TransferResponse::Payloads(payloads),
                ..
            } => {
                let batches = payloads.iter_mut().filter_map(|payload| match payload {
                    Some(Payload::Batch(batch)) => Some(batch),
                    _ => None,
                });
                (1, batches.collect())
            }
            _ => return,
        };
        for batch in batches.into_iter().filter(|_| transit.from == forger) {
            if let Some(form) = forms.get(&batch.id) {
                *batch = form.clone();
                replaced_counts[kind] += 1;
            }
        }
    });
    replaced_counts
}

/// The wiped member asks only some of its peers for batches.
#[test]
fn another_members_shard_form_is_neither_stored_nor_counted_twice() {
    let counts = [6, 4, 3, 2, 1].map(run_with_foreign_shard_forms);
    assert!(counts.iter().any(|counts| !counts.contains(&0)), "{counts:?}");
}

#[test]
fn payees_decode_the_requests_whose_owner_always_serves_forgeries() {
    run_with_forged_requests(create_repair_plan(2 * SECOND), &[0, 1]);
}

#[test]
fn no_payload_is_lost_when_members_are_wiped_in_turn() {
    let statuses = record_statuses(&create_wiping_plan(), 9, |_| {});
    assert!([20, 45].iter().all(|&second| statuses[second].fault_margin == 3));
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
    plan.storage.scrub_period_s = 1;
    for replica in 6..10 {
        let fault = StorageFault::ReadErrors { fraction: 1.0 };
        add_disruption(&mut plan, 1..2, DisruptionKind::Storage { replica, fault });
    }
    let outcome = run_scripted_plan(&plan, remove_payloads);
    assert!(outcome.coverage.marks.contains_key("payload_faults_exceed_bound"));
    let violations = outcome.summary.check.violations;
    assert!(
        violations.iter().any(|violation| violation.contains("payload lost")),
        "{violations:?}"
    );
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
fn flood_of_payload_requests_is_limited_by_the_quota() {
    let (mut served_count, mut refused_count) = (0, 0);
    let create_request = |batch: &Batch| {
        TransferRequest::Payloads(vec![PayloadKey {
            height: 1,
            batch: batch.id,
            request_indexes: vec![0],
        }])
    };
    run_with_exhausted_quotas(create_request, |transit| {
        if let PeerMessage::TransferResponse { id: 0, response } = &transit.message
            && (transit.from, transit.to) == (0, 3)
        {
            served_count += usize::from(matches!(response, TransferResponse::Payloads(_)));
            refused_count += usize::from(matches!(response, TransferResponse::Unavailable));
        }
    });
    // A lookup costs 4 KiB, so the quota allows 25 a second.
    assert!(
        served_count <= 25 * 25 && refused_count > 100,
        "served_count is {served_count}, refused_count is {refused_count}"
    );
}

#[test]
fn requests_with_a_forged_signature_or_remittance_are_fetched_again() {
    run_with_forged_requests(create_large_plan(4 * SECOND), &[0, 1, 2]);
}

/// Member 0 alters the signatures of the requests that it serves, and the other `forgers` their remittances.
fn run_with_forged_requests(mut plan: Plan, forgers: &[ReplicaId]) {
    let mut forged_count = 0;
    mark_byzantine(&mut plan, forgers);
    run_and_check_caches(&plan, |transit| {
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
fn without_faults_no_share_is_fetched_and_nothing_is_ordered_about_the_history() {
    let mut plan = create_large_plan(4 * SECOND);
    add_idle_phase(&mut plan, 10.0);
    let statuses =
        record_statuses(&plan, 9, |transit| match &transit.message {
            PeerMessage::Batch(batch) => assert!(!batch.controls.iter().any(|control| matches!(
                control,
                Control::ArchivedHeight(_) | Control::LaneUsage(_)
            ))),
            PeerMessage::TransferRequest { request: TransferRequest::Payloads(keys), .. } => {
                assert!(keys.iter().all(|key| !key.request_indexes.is_empty()))
            }
            _ => {}
        });
    assert!(statuses[1..14].iter().all(|status| status.fault_margin == 3));
}

#[test]
fn members_rebuild_the_shards_that_owners_withhold() {
    let mut plan = create_large_plan(10 * SECOND);
    mark_byzantine(&mut plan, &[0, 1]);
    let mut repaired_count = 0;
    // Members 8 and 9 get no shard of those lanes before they execute.
    let statuses = record_statuses(&plan, 9, |transit| {
        if let PeerMessage::Batch(batch) = &mut transit.message
            && batch.id.lane < 2
            && transit.to >= 8
        {
            *batch = batch.create_compact_form().map_or(batch.clone(), Into::into)
        } else if transit.from < 2 {
            remove_payloads(transit);
        }
        let payloads = get_payloads(transit).unwrap_or_default().iter();
        repaired_count += payloads.filter(|own| matches!(own, Some(Payload::Batch(_)))).count();
    });
    assert!(repaired_count > 0);
    for (earlier, later) in statuses.iter().zip(&statuses[5..]) {
        let first_gap = later.history.incomplete_heights.first();
        assert!(
            first_gap.is_none_or(|gap| gap.first_height > earlier.certified_height),
            "{later:?}"
        );
    }
}

#[test]
fn ten_crashes_under_load_cause_no_repair() {
    let policy = Policy::FixedWith(ProtocolKind::Zyzzyva, Replication::Coded);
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
    assert!(batch_bytes > 0 && repair_bytes == 0, "{repair_bytes} of {batch_bytes}");
    assert_eq!(statuses[9].fault_margin, 0);
}

#[test]
fn slow_jobs_do_not_limit_a_rebuild_to_one_block_each() {
    let mut plan = create_large_plan(20 * SECOND);
    (plan.noise.mean_job_us, plan.parameters.snapshot_interval_us) = (SECOND / 10, SECOND);
    plan.scenario.phases[0].rate = Rate::Constant(100.0);
    add_disruption(&mut plan, 6 * SECOND..7 * SECOND, create_fault(FaultKind::Wipe, &[1]));
    let statuses = record_statuses(&plan, 9, |_| {});
    assert!(statuses[6].certified_height > 200);
    assert_eq!(statuses[19].member_health[1], MemberHealth::Healthy);
}

#[test]
fn a_wiped_member_counts_as_faulty_until_it_has_its_share_also_across_a_restart() {
    let mut plan = create_large_plan(29 * SECOND);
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
            (MemberHealth::MissingHistory, 2)
        );
    }
    assert_eq!(statuses[28].fault_margin, 3);
}

/// Members 10 to 12 of 13 are Byzantine, and five shards decode. They send the shards of a batch to
/// six members, and certify it only at two of those. They release it once two others were wiped in turn.
#[test]
fn hidden_batch_keeps_its_payload_while_its_ackers_are_wiped_in_turn() {
    let mut plan = create_large_plan(20 * SECOND);
    plan.scenario.replicas = 13;
    let (byzantine_members, owner) = ([10, 11, 12], 12);
    mark_byzantine(&mut plan, &byzantine_members);
    for (start, member) in [(3 * SECOND, 3), (11 * SECOND, 4)] {
        let wipe = create_fault(FaultKind::Wipe, &[member]);
        add_disruption(&mut plan, start..start + SECOND / 10, wipe);
    }
    let (mut hidden, mut is_released) = (None::<Arc<Batch>>, false);
    let outcome = run_scripted(&plan, |transit| {
        let create_acks =
            |batch: &Batch, to| byzantine_members.map(|from| (from, to, create_ack(batch.id)));
        match (&hidden, transit.message.clone()) {
            (None, PeerMessage::Batch(batch)) if batch.id.lane == owner && transit.time > 0 => {
                let parent =
                    Tip { position: batch.id.position - 1, digest: batch.header.value.parent };
                let batch = create_coded_batch(transit, owner, parent);
                for to in 3..9 {
                    let share =
                        batch.create_forms(&[batch.get_assigned_form(to)]).unwrap().remove(0);
                    transit.injections.push((owner, to, PeerMessage::Batch(share.into())));
                }
                transit.injections.extend((5..7).flat_map(|to| create_acks(&batch, to)));
                hidden = Some(batch.into());
            }
            (Some(batch), _) if transit.time >= 18 * SECOND && !is_released => {
                for to in 0..10 {
                    let message = PeerMessage::Batch(batch.create_compact_form().unwrap().into());
                    transit.injections.push((owner, to, message));
                    transit.injections.extend(create_acks(batch, to));
                }
                is_released = true;
            }
            _ => {}
        }
        transit.drop_if(hidden.is_some() && transit.from == owner);
    });
    let id = hidden.unwrap().id;
    assert!(outcome.chain.iter().any(|block| block.batches.contains(&id)));
}
