//! Golden vectors, restores, and arbitrary input.

use proptest::prelude::*;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wulan_learner::{Learner, explain_decision};
use wulan_types::*;

use crate::fixture::*;

/// Runs through networks, overheads and alarms, and returns a digest of all decisions and the state.
fn run_golden_history(policy: Policy, version: RulesVersion, is_restored: bool) -> String {
    let mut fixture = Fixture::create_with_rules(policy, Network::Sites, version);
    fixture.link_capacity_per_s = 100_000;
    fixture.get_overhead_us =
        |configuration| [9, 40, 3, 0, 7, 1, 5][configuration.protocol as usize] * 2_000;
    let mut hasher = Hasher::new("golden");
    for epoch in 0..120 {
        let networks = [5, 200, 20].map(|round_trip_ms| Network::Uniform { round_trip_ms });
        fixture.network = networks.get(epoch / 15 % 4).copied().unwrap_or(Network::Sites);
        fixture.cpu_permille = if epoch / 10 % 3 == 2 { 900 } else { 300 };
        fixture.requests_per_s = [5_000, 60_000, 150_000][epoch / 7 % 3];
        let alarm = (epoch % 23 == 22).then_some(Alarm::SlowLeader(fixture.get_leader()));
        hasher.add_value(&fixture.decide_with(|input| input.alarms.extend(alarm)).decision);
        if is_restored {
            fixture.learner = decode(&encode(&fixture.learner)).unwrap();
        }
    }
    hasher.add_value(&fixture.learner).finish().to_string()[..16].into()
}

/// A change of these digests is a change of the replicated rules: replicas of the two versions disagree.
#[test]
fn golden_vectors_hold_with_and_without_restores() {
    let policies = [Policy::Learned, Policy::Forest, Policy::Fixed(ProtocolKind::Sbft)];
    for (version, expected) in [
        (5, ["264276c2e2965593", "28e53a1d71fdd8da", "08e2be93ec58e35e"]),
        (6, ["cc3148b04ad76bad", "a46ea473e371cb19", "a7dc9590648294fe"]),
    ] {
        for is_restored in [false, true] {
            let digests = policies.map(|policy| run_golden_history(policy, version, is_restored));
            assert_eq!(digests, expected, "rules version {version}");
        }
    }
}

fn sample_number(random: &mut ChaCha8Rng) -> u32 {
    *[0, 1, 900, 5_000, 20_000, 300_000, 3_900_000, u32::MAX].choose(random).unwrap()
}

fn sample_vector(random: &mut ChaCha8Rng, replica_count: usize) -> Vec<u32> {
    let length = if random.random_bool(0.95) { replica_count } else { random.random_range(0..200) };
    let (usual_value, noise_share) = (sample_number(random), random.random_range(0.0..1.0));
    let sample_element =
        |_| if random.random_bool(noise_share) { sample_number(random) } else { usual_value };
    (0..length).map(sample_element).collect()
}

fn sample_report(random: &mut ChaCha8Rng, epoch: Epoch, replica_count: usize) -> Report {
    Report {
        epoch: *[epoch, epoch, epoch, epoch.wrapping_sub(1), epoch + 1, u64::MAX]
            .choose(random)
            .unwrap(),
        round_trip_us: sample_vector(random, replica_count),
        loss_ppm: sample_vector(random, replica_count),
        vote_lag_us: sample_vector(random, replica_count),
        lane_fetch_counts: sample_vector(random, replica_count)
            .iter()
            .map(|&count| count as u16)
            .collect(),
        offered_per_s: sample_number(random),
        cpu_permille: sample_number(random) as u16,
        sync_us: sample_number(random),
        median_latency_us: sample_number(random),
        tail_latency_us: sample_number(random),
        latency_sample_count: sample_number(random),
        backlog_request_count: sample_number(random),
        fast_commit_permille: sample_number(random) as u16,
        proposal_gap_us: sample_number(random),
        egress_permille: sample_number(random) as u16,
        egress_queue_us: sample_number(random),
        round_lag_us: sample_vector(random, replica_count),
        leader_delay: random.random_bool(0.1).then(|| LeaderDelay {
            leader: sample_number(random) as u16,
            excess_us: u64::from(sample_number(random)).pow(2),
        }),
        blocked_view: random.random_bool(0.1).then(|| BlockedView {
            epoch,
            lanes: sample_vector(random, 2).iter().map(|&lane| lane as u16).collect(),
        }),
    }
}

fn sample_input(random: &mut ChaCha8Rng, epoch: Epoch, replica_count: usize) -> DecisionInput {
    let members = 0..replica_count as ReplicaId + 1;
    // A shared report makes a consistent network, which the learner needs before it learns.
    let shared_report = Report {
        round_trip_us: vec![sample_number(random); replica_count],
        epoch,
        ..sample_report(random, epoch, replica_count)
    };
    let is_shared = random.random_bool(0.7);
    let reports = members.clone().map(|signer| {
        let value = if is_shared {
            shared_report.clone()
        } else {
            sample_report(random, epoch, replica_count)
        };
        Signed { value, signer, signature: Signature::default() }
    });
    let reports = reports.collect();
    let mut sample_member =
        || random.random_bool(0.1).then(|| random.random_range(members.clone()));
    DecisionInput {
        epoch,
        reports,
        last_proposer: sample_member(),
        alarms: Vec::from_iter(sample_member().map(Alarm::SlowLeader)),
        barred_leaders: Vec::from_iter(sample_member()),
        duration_us: sample_number(random).into(),
        request_count: u64::from(sample_number(random)).pow(2),
        request_bytes: u64::from(sample_number(random)).pow(2),
        partial_request_bytes: u64::from(sample_number(random)).pow(2),
        coded_request_bytes: u64::from(sample_number(random)).pow(2),
        ledger_time: epoch * SECOND,
        lane_request_counts: sample_vector(random, replica_count),
        lane_batch_counts: sample_vector(random, replica_count),
        ..DecisionInput::default()
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 40, max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn any_input_yields_a_valid_configuration_and_bounded_state(seed: u64) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let replica_count = *[4, 5, 6, 7, 13, 31].choose(&mut random).unwrap();
        let policy = *[Policy::Learned, Policy::Learned, Policy::Forest, Policy::Rotate].choose(&mut random).unwrap();
        let mut learner = Learner::new(&create_cluster(policy, replica_count).genesis);
        for epoch in 0..300 {
            let input = sample_input(&mut random, epoch, replica_count);
            let record = DecisionRecord { decision: learner.decide(&input), input };
            let next = &record.decision.configuration;
            let mut members = next.leader_order.clone();
            members.sort_unstable();
            prop_assert!(members.into_iter().eq(0..replica_count as ReplicaId));
            prop_assert!((get_quorum(replica_count)..=replica_count).contains(&next.trusted_count.into()));
            prop_assert!(next.active_lanes.is_sorted() && next.active_lanes.len() >= get_quorum(replica_count));
            prop_assert!(next.epoch == epoch + 1 && 0 < next.overlap && next.overlap < next.block_count);
            prop_assert!((MILLISECOND..=90 * MILLISECOND).contains(&next.block_interval_us));
            prop_assert!(encode(&learner).len() < 100_000 && explain_decision(&record).len() < 10_000);
        }
    }
}
