//! Gateways' bundles among single copies of their payments, under faults and across the activation.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use wulan_lab::scenario::{FaultKind, Rate};
use wulan_lab::simulation::{DisruptionKind, NEVER, Plan, RunOutcome, Transit};
use wulan_replica::PeerMessage;
use wulan_types::*;

use crate::rules_versions::inject_proposal;
use crate::support::*;

fn create_gateway_plan(replica_count: usize, policy: Policy, duration: Micros) -> Plan {
    let mut plan = create_plan(replica_count, policy, duration);
    let (phase, mix) = (&mut plan.scenario.phases[0], &mut plan.scenario.workload);
    (phase.rate, phase.rtt_ms) = (Rate::Constant(1_500.0), 40.0);
    (mix.gateway_fraction, mix.bank_zipf, mix.overdraft_fraction) = (0.9, 1.5, 0.1);
    (mix.reference_fraction, mix.reference_reuse_fraction) = (0.5, 0.2);
    (plan.scenario.request_bytes, plan.parameters.epoch_duration_us) = (1_024, SECOND / 2);
    plan
}

/// Counts, for each request that a lane has carried, its bundles and its single copies.
#[derive(Default)]
struct CopyCounts {
    batch_ids: BTreeSet<BatchId>,
    counts: BTreeMap<Digest, (usize, usize)>,
}

impl CopyCounts {
    fn record_message(&mut self, transit: &Transit) {
        let PeerMessage::Batch(batch) = &transit.message else { return };
        if !self.batch_ids.insert(batch.id) {
            return;
        }
        let signed_digests = BTreeSet::from_iter(batch.list_signed_digests());
        for request in batch.requests.iter() {
            let (bundled_count, single_count) = self.counts.entry(request.digest).or_default();
            *if signed_digests.contains(&request.digest) { single_count } else { bundled_count } +=
                1;
        }
    }

    fn count_requests(&self, condition: impl Fn(usize, usize) -> bool) -> usize {
        self.counts.values().filter(|&&(bundled, single)| condition(bundled, single)).count()
    }
}

fn run_with_counts(plan: &Plan) -> (RunOutcome, CopyCounts) {
    let mut counts = CopyCounts::default();
    (run_scripted(plan, |transit| counts.record_message(transit)), counts)
}

/// The checker compares each entry with its model, and finds a second execution of an id.
#[test]
fn payment_executes_once_in_several_bundles_and_alone() {
    for replication in [Replication::Full, Replication::Coded] {
        let policy = Policy::FixedWith(ProtocolKind::Pbft, replication);
        let mut plan = create_gateway_plan(4, policy, 3 * SECOND);
        plan.scenario.workload.retry_fraction = 0.5;
        let (_, counts) = run_with_counts(&plan);
        assert!(counts.count_requests(|bundled, _| bundled > 0) > 1_000);
        assert!(counts.count_requests(|bundled, _| bundled > 1) > 0);
        assert!(counts.count_requests(|bundled, single| bundled > 0 && single > 0) > 0);
    }
}

#[test]
fn bundled_payments_and_reservations_survive_a_wipe_a_power_loss_and_a_crash() {
    let mut plan = create_gateway_plan(
        4,
        Policy::FixedWith(ProtocolKind::Zyzzyva, Replication::Coded),
        4 * SECOND,
    );
    plan.parameters.snapshot_interval_us = 500 * MILLISECOND;
    (plan.scenario.workload.two_phase_fraction, plan.scenario.workload.acceptance_timeout_s) =
        (0.2, Some(1.0));
    add_disruption(&mut plan, SECOND / 2..SECOND, create_fault(FaultKind::Wipe, &[3]));
    let power_loss = DisruptionKind::PowerLoss { replicas: vec![0, 1, 2] };
    add_disruption(&mut plan, 5 * SECOND / 2..5 * SECOND / 2 + 1, power_loss);
    add_disruption(&mut plan, 7 * SECOND / 2..4 * SECOND, create_fault(FaultKind::Crash, &[0]));
    assert!(run_with_counts(&plan).1.count_requests(|bundled, _| bundled > 0) > 1_000);
}

#[test]
fn faulty_owners_withhold_shards_and_order_inconsistent_bundles() {
    let policy = Policy::FixedWith(ProtocolKind::Pbft, Replication::Coded);
    let mut plan = create_gateway_plan(7, policy, 3 * SECOND);
    add_disruption(&mut plan, 0..NEVER, create_fault(FaultKind::WithholdFullForms, &[0, 1]));
    let (outcome, counts) = run_with_counts(&plan);
    assert!(counts.count_requests(|bundled, _| bundled > 0) > 1_000);
    assert!(outcome.coverage.marks.contains_key("faulty_owner_orders_inconsistent_bundle"));
}

#[test]
fn gateways_send_single_requests_until_the_activation() {
    let mut plan = create_gateway_plan(4, Policy::Fixed(ProtocolKind::Pbft), 3 * SECOND);
    plan.parameters.rules_version = Some(6);
    let (mut is_proposed, mut bundle_batch_ids) = (false, BTreeSet::new());
    let outcome = run_scripted(&plan, |transit| {
        if transit.time >= SECOND && !std::mem::replace(&mut is_proposed, true) {
            inject_proposal(transit, ConsortiumAction::ForceRules { version: 7 });
        }
        if let PeerMessage::Batch(batch) = &transit.message
            && batch.has_bundles()
        {
            assert!(is_proposed, "a bundle was sealed at {} µs", transit.time);
            bundle_batch_ids.insert(batch.id);
        }
    });
    assert!(outcome.coverage.marks.contains_key("declined_payment_is_sent_alone"));
    let is_activation = |block: &Arc<Block>| {
        block.decision.get_record().is_some_and(|own| own.decision.configuration.rules_version == 7)
    };
    let has_bundle =
        |block: &Arc<Block>| block.batches.iter().any(|id| bundle_batch_ids.contains(id));
    let activation_index = outcome.chain.iter().position(is_activation).unwrap();
    assert!(outcome.chain.iter().position(has_bundle).unwrap() > activation_index);
}

/// Returns a batch of member 3 with a bundle, in place of `original`.
fn create_bundle_batch(transit: &Transit, original: &Batch) -> Arc<Batch> {
    let (committee, signer) = (&transit.keys.committee, transit.keys.create_signer("admin", 3, 0));
    let read = Operation::Balance { account: AccountId { bank: BankId(3), number: 0 } };
    let payments = [1, 2].map(|nonce| {
        Request::sign_for_committee(
            &*signer,
            committee,
            transit.unix_time,
            nonce,
            read.clone(),
            &[],
        )
        .unwrap()
    });
    let sign_digest = |digest: &Digest| Ok::<_, DecodeError>(signer.sign_digest(digest));
    let bundle =
        Request::create_bundle(committee.get_shard_code(), [0; 16], &payments, sign_digest);
    let header = &original.header.value;
    let parent = Tip { position: header.position - 1, digest: header.parent };
    let keyring = transit.keys.create_keyring(3);
    Batch::sign(&keyring, parent, header.timestamp, Vec::new(), vec![bundle.unwrap()]).into()
}

#[test]
fn faulty_owners_bundle_is_committed_only_after_the_activation() {
    for (rules_version, is_committed) in [(6, false), (7, true)] {
        let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), 2 * SECOND);
        plan.parameters.rules_version = Some(rules_version);
        mark_byzantine(&mut plan, &[3]);
        let mut substitute: Option<Arc<Batch>> = None;
        let outcome = run_scripted(&plan, |transit| {
            if let PeerMessage::Batch(batch) = &transit.message
                && (transit.from, batch.id.lane) == (3, 3)
                && transit.time > SECOND / 2
            {
                let batch = substitute.get_or_insert_with(|| create_bundle_batch(transit, batch));
                transit.message = PeerMessage::Batch(batch.clone());
            }
        });
        let id = substitute.unwrap().id;
        assert_eq!(outcome.chain.iter().any(|block| block.batches.contains(&id)), is_committed);
    }
}
