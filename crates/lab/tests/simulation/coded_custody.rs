//! Shards after execution, among 7 members of which any 3 decode. Each run also checks that every
//! correct member ends with its own shards and its bank's requests.

use wulan_lab::scenario::{FaultKind, Rate};
use wulan_lab::simulation::{DisruptionKind, Plan, Transit, run_scripted_plan};
use wulan_replica::{MemberHealth, PeerMessage, TransferResponse};
use wulan_types::{BatchForm, Micros, Payload, ProtocolKind, SECOND};

use crate::coded_lanes::create_coded_plan;
use crate::custody::{record_statuses, remove_payloads, run_with_forged_requests};
use crate::support::{add_disruption, create_fault, mark_byzantine, run_scripted};

fn create_custody_plan(duration: Micros) -> Plan {
    let mut plan = create_coded_plan(ProtocolKind::Pbft, duration);
    plan.scenario.phases[0].rate = Rate::Constant(20.0);
    plan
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
    let mut plan = create_custody_plan(56 * SECOND);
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
    let mut plan = create_custody_plan(20 * SECOND);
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
        assert!(transit.to >= 5, "member {} acts as a substitute", transit.to);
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

/// Only members 0 to 2 answer, so each of them needs its own shard too.
#[test]
fn payees_decode_from_exactly_enough_shards_when_the_owners_refuse() {
    let (mut plan, mut shard_count) = (create_custody_plan(2 * SECOND), 0);
    mark_byzantine(&mut plan, &[5, 6]);
    run_scripted(&plan, |transit| {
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

/// Returns how many batches, and how many payloads, `forger` has replaced with member 0's shard form.
fn run_with_foreign_shard_forms(forger: u16) -> [usize; 2] {
    let mut plan = create_custody_plan(6 * SECOND);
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
fn spot_checks_expose_only_the_member_that_discards_its_shards() {
    let mut plan = create_custody_plan(30 * SECOND);
    add_disruption(
        &mut plan,
        3 * SECOND..29 * SECOND,
        DisruptionKind::DiscardPayloads { replica: 2 },
    );
    let mut shard_count = 0;
    let statuses = record_statuses(&plan, 6, |transit| {
        let is_shard = matches!(get_payloads(transit), Some([Some(Payload::Shards(_))]));
        shard_count += usize::from(is_shard && transit.time < 3 * SECOND);
    });
    assert!(shard_count > 0);
    let status = &statuses[28];
    assert_eq!((status.member_health[2], status.fault_margin), (MemberHealth::MissingPayloads, 1));
}

#[test]
fn payees_decode_the_requests_whose_owner_always_serves_forgeries() {
    run_with_forged_requests(create_custody_plan(2 * SECOND), &[0, 1]);
}
