//! Clusters whose replicas support different rules versions.

use std::ops::Range;

use wulan_lab::scenario::{FaultKind, Rate};
use wulan_lab::simulation::{NEVER, Plan, RunOutcome, Transit, run_scripted_plan};
use wulan_replica::PeerMessage;
use wulan_types::*;

use crate::support::*;

const NEXT_VERSION: RulesVersion = LATEST_RULES_VERSION + 1;
const PROPOSAL_TIME: Micros = 500 * MILLISECOND;
const RESTART_DURATION: Micros = 100 * MILLISECOND;

/// Plans four seconds in which the first `supporter_count` replicas support the next version.
fn create_mixed_plan(replica_count: usize, policy: Policy, supporter_count: ReplicaId) -> Plan {
    let mut plan = create_plan(replica_count, policy, 4 * SECOND);
    plan.next_rules = (0..supporter_count).map(|id| (id, 0..NEVER)).collect();
    plan
}

fn restart_replica(plan: &mut Plan, replica: ReplicaId, time: Micros) {
    add_disruption(plan, time - RESTART_DURATION..time, create_fault(FaultKind::Crash, &[replica]));
}

/// Runs a program that supports the next version on `replica` during `interval`.
fn install_next_version(plan: &mut Plan, replica: ReplicaId, interval: Range<Micros>) {
    for time in [interval.start, interval.end].into_iter().filter(|time| (1..NEVER).contains(time))
    {
        restart_replica(plan, replica, time);
    }
    plan.next_rules.push((replica, interval));
}

/// Has replica 1 forward an approved proposal for `action` to replica 0.
pub fn inject_proposal(transit: &mut Transit, action: ConsortiumAction) {
    let requests = vec![sign_proposal(transit, action)];
    let forward = wulan_mempool::Message::Forward { sequence_number: 0, requests };
    transit.injections.push((1, 0, PeerMessage::Mempool(forward)));
}

fn sign_proposal(transit: &Transit, action: ConsortiumAction) -> Request {
    let (keys, created_at) = (transit.keys, transit.unix_time);
    let proposal =
        ConsortiumProposal { created_at: None, action, nonce: 0, expires_at: Micros::MAX };
    let cluster_id = keys.committee.cluster_id;
    let approve = |bank| {
        let signer = keys.create_signer("admin", bank, 0);
        let signature = signer.sign_digest(&proposal.compute_digest(&cluster_id));
        Approval { key: signer.get_public_key(), signature }
    };
    let approvals = keys.committee.get_ids().map(approve).collect();
    let operation = Operation::Consortium(Box::new(ConsortiumRequest { proposal, approvals }));
    let signer = keys.create_signer("admin", 0, 0);
    Request::sign(&*signer, &cluster_id, created_at, operation, &[]).unwrap()
}

/// Runs `plan` with forced proposals, each of a time and a version.
fn run_with_proposals(plan: &Plan, proposals: &[(Micros, RulesVersion)]) -> RunOutcome {
    let force = |&(time, version)| (time, ConsortiumAction::ForceRules { version });
    run_with_actions(plan, proposals.iter().map(force))
}

fn run_with_actions(
    plan: &Plan,
    actions: impl Iterator<Item = (Micros, ConsortiumAction)>,
) -> RunOutcome {
    let mut actions = actions.peekable();
    run_scripted(plan, |transit| {
        if let Some((_, action)) = actions.next_if(|(time, _)| *time <= transit.time) {
            inject_proposal(transit, action);
        }
    })
}

/// Returns the time of the decision that activated the next version, since the proposal executed.
fn find_activation_delay(outcome: &RunOutcome) -> Option<Micros> {
    let has_proposal = |block: &&std::sync::Arc<Block>| {
        block.entries.iter().any(|entry| entry.outcome == Outcome::Applied)
    };
    let approved_at = outcome.chain.iter().find(has_proposal).unwrap().header.ledger_time;
    let mut decisions = outcome.chain.iter().filter_map(|block| block.decision.get_record());
    let activation =
        decisions.find(|own| own.decision.configuration.rules_version == NEXT_VERSION)?;
    assert!(activation.decision.reasons.contains(&Reason::RulesActivated(NEXT_VERSION)));
    assert!(decisions.all(|own| own.decision.configuration.rules_version == NEXT_VERSION));
    Some(activation.input.ledger_time - approved_at)
}

fn list_stopped_replicas(outcome: &RunOutcome) -> Vec<ReplicaId> {
    for (_, reason) in &outcome.stops {
        assert!(reason.contains(&format!("activated rules version {NEXT_VERSION}")), "{reason}");
    }
    let mut replicas: Vec<_> = outcome.stops.iter().map(|(id, _)| *id).collect();
    replicas.sort_unstable();
    replicas
}

#[test]
fn version_activates_at_the_next_decision_under_every_protocol() {
    for protocol in ProtocolKind::ALL {
        let plan = create_mixed_plan(4, Policy::Fixed(protocol), 4);
        let outcome = run_with_proposals(&plan, &[(PROPOSAL_TIME, NEXT_VERSION)]);
        assert!(find_activation_delay(&outcome).unwrap() < 400 * MILLISECOND, "{protocol}");
        assert_eq!((outcome.stops.len(), outcome.summary.phases[0].view_changes), (0, 0));
    }
}

/// Checks that an unforced proposal is rejected at the first of `times`, and applied at the second.
fn check_rejection_and_activation(plan: &Plan, times: [Micros; 2]) {
    let action = ConsortiumAction::ActivateRules { version: NEXT_VERSION };
    let outcome = run_with_actions(plan, times.into_iter().map(|time| (time, action.clone())));
    let entries = outcome.chain.iter().flat_map(|block| &block.entries);
    let proposals = entries.filter(|entry| matches!(entry.operation, Operation::Consortium(_)));
    let outcomes: Vec<_> = proposals.map(|entry| entry.outcome).collect();
    assert_eq!(outcomes, [Outcome::Rejected(Rejection::RulesUnsupported), Outcome::Applied]);
    assert!(find_activation_delay(&outcome).is_some() && outcome.stops.is_empty());
}

#[test]
fn unforced_proposal_is_rejected_until_every_running_member_supports_the_version() {
    let mut plan = create_mixed_plan(4, Policy::Learned, 3);
    install_next_version(&mut plan, 3, 1_500 * MILLISECOND..NEVER);
    check_rejection_and_activation(&plan, [SECOND, 3 * SECOND]);
}

/// Member 3 goes back at 4 s, and an epoch lasts 3 s.
fn run_downgrade(script: impl FnMut(&mut Transit)) -> RunOutcome {
    let mut plan = create_mixed_plan(4, Policy::Fixed(ProtocolKind::Pbft), 3);
    plan.parameters.epoch_duration_us = 3 * SECOND;
    plan.scenario.phases[0].duration_s = 10.0;
    install_next_version(&mut plan, 3, 0..4 * SECOND);
    run_scripted_plan(&plan, script)
}

const ACTIVATION: ConsortiumAction = ConsortiumAction::ActivateRules { version: NEXT_VERSION };

#[test]
fn replica_orders_no_activation_before_the_epoch_of_a_downgrade_has_ended() {
    let mut submitted_at = [5 * SECOND, 9 * SECOND].into_iter().peekable();
    let outcome = run_downgrade(|transit| {
        if submitted_at.next_if(|&time| transit.time >= time).is_some() {
            transit.submissions.push((0, sign_proposal(transit, ACTIVATION)));
        }
    });
    assert!(list_stopped_replicas(&outcome).is_empty());
    let entries = outcome.chain.iter().flat_map(|block| &block.entries);
    let proposals = entries.filter(|entry| matches!(entry.operation, Operation::Consortium(_)));
    let outcomes = Vec::from_iter(proposals.map(|entry| entry.outcome));
    assert_eq!(outcomes, [Outcome::Rejected(Rejection::RulesUnsupported)]);
}

/// Known issue: `journal/bugs/b1575-activation-after-a-downgrade.md`. The proposal has passed the
/// admission, as it does at a replica of 0.5.0.
#[test]
#[should_panic(expected = "the activation has stopped a running member")]
fn unforced_proposal_in_the_epoch_of_a_downgrade_stops_no_member() {
    let mut action = Some(ACTIVATION);
    let outcome = run_downgrade(|transit| {
        if let Some(action) = action.take_if(|_| transit.time >= 5 * SECOND) {
            inject_proposal(transit, action);
        }
    });
    assert!(
        list_stopped_replicas(&outcome).is_empty(),
        "the activation has stopped a running member"
    );
}

#[test]
fn member_that_is_down_prevents_an_activation_for_two_minutes() {
    let mut plan = create_mixed_plan(4, Policy::Fixed(ProtocolKind::Pbft), 3);
    let phase = &mut plan.scenario.phases[0];
    (phase.duration_s, phase.rate) = (130.0, Rate::Constant(1.0));
    add_disruption(&mut plan, SECOND..128 * SECOND, create_fault(FaultKind::Crash, &[3]));
    plan.next_rules.push((3, 2 * SECOND..NEVER));
    check_rejection_and_activation(&plan, [100 * SECOND, 125 * SECOND]);
}

#[test]
fn approved_version_waits_for_a_quorum_and_stops_the_replicas_that_lack_it() {
    let mut plan = create_mixed_plan(7, Policy::Rotate, 4);
    install_next_version(&mut plan, 4, 2 * SECOND..NEVER);
    install_next_version(&mut plan, 5, 3 * SECOND..NEVER);
    install_next_version(&mut plan, 6, 3_500 * MILLISECOND..NEVER);
    let outcome = run_with_proposals(&plan, &[(PROPOSAL_TIME, NEXT_VERSION)]);
    assert!(find_activation_delay(&outcome).unwrap() > 1_400 * MILLISECOND);
    assert_eq!(list_stopped_replicas(&outcome), [5, 6]);
    assert_eq!(outcome.statuses.len(), 7);
    for status in &outcome.statuses {
        assert_eq!((status.rules_version, status.pending_rules_version), (NEXT_VERSION, None));
        assert!(status.members.iter().all(|own| own.supported_rules_version == NEXT_VERSION));
    }
}

#[test]
fn support_that_a_downgrade_withdrew_does_not_count() {
    let mut plan = create_mixed_plan(4, Policy::Learned, 2);
    install_next_version(&mut plan, 2, 0..SECOND);
    let outcome = run_with_proposals(&plan, &[(2 * SECOND, NEXT_VERSION)]);
    assert_eq!((find_activation_delay(&outcome), outcome.stops.len()), (None, 0));
    assert_eq!(outcome.statuses[0].pending_rules_version, Some(NEXT_VERSION));
}

#[test]
fn proposal_of_the_active_version_withdraws_a_pending_one() {
    let mut plan = create_mixed_plan(4, Policy::Learned, 2);
    install_next_version(&mut plan, 2, 2 * SECOND..NEVER);
    let proposals = [(PROPOSAL_TIME, NEXT_VERSION), (SECOND, LATEST_RULES_VERSION)];
    let outcome = run_with_proposals(&plan, &proposals);
    assert_eq!(find_activation_delay(&outcome), None);
    assert_eq!(outcome.statuses[0].pending_rules_version, None);
}

/// The older program meets the version in its log, or in its snapshot.
#[test]
fn downgrade_after_the_activation_stops_and_damages_nothing() {
    for snapshot_interval_us in [15 * SECOND, 200 * MILLISECOND] {
        let mut plan = create_mixed_plan(4, Policy::Learned, 3);
        plan.parameters.snapshot_interval_us = snapshot_interval_us;
        install_next_version(&mut plan, 3, 0..2 * SECOND);
        install_next_version(&mut plan, 3, 3 * SECOND..NEVER);
        let outcome = run_with_proposals(&plan, &[(PROPOSAL_TIME, NEXT_VERSION)]);
        assert_eq!(list_stopped_replicas(&outcome), [3]);
        assert_eq!(get_incarnation(outcome.statuses[0].members[3].lane_position), 0);
    }
}

/// The older program meets the version in downloaded blocks, or in a fetched snapshot.
#[test]
fn replica_that_missed_the_activation_stops_while_it_catches_up() {
    for snapshot_interval_us in [15 * SECOND, 200 * MILLISECOND] {
        let mut plan = create_mixed_plan(4, Policy::Learned, 3);
        plan.parameters.snapshot_interval_us = snapshot_interval_us;
        add_disruption(&mut plan, 1..2 * SECOND, create_fault(FaultKind::Crash, &[3]));
        install_next_version(&mut plan, 3, 3_800 * MILLISECOND..NEVER);
        let outcome = run_with_proposals(&plan, &[(PROPOSAL_TIME, NEXT_VERSION)]);
        assert_eq!(list_stopped_replicas(&outcome), [3]);
        assert_eq!(outcome.statuses[3].rules_version, NEXT_VERSION);
    }
}
