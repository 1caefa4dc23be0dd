//! The choice of replication mode, of `leaderless` and of its active lanes.

use wulan_types::*;

use crate::fixture::*;

const FAR: Network = Network::Uniform { round_trip_ms: 200 };
const REGIONAL: Network = Network::Uniform { round_trip_ms: 50 };
const FIXED_LEADERLESS: Policy = Policy::Fixed(ProtocolKind::Leaderless);

/// Creates a cluster at 5,000 requests a second whose links carry a full copy of 100,000.
fn create_fixture(policy: Policy, network: Network) -> Fixture {
    let mut fixture = Fixture::new(policy, network);
    (fixture.requests_per_s, fixture.link_capacity_per_s) = (5_000, 100_000);
    fixture.run_epochs(6);
    fixture
}

fn is_leaderless(configuration: &EpochConfiguration) -> bool {
    configuration.protocol == ProtocolKind::Leaderless
}

fn is_coded(configuration: &EpochConfiguration) -> bool {
    configuration.replication == Replication::Coded
}

fn is_leaderless_and_full(configuration: &EpochConfiguration) -> bool {
    is_leaderless(configuration) && configuration.replication == Replication::Full
}

#[test]
fn stable_links_get_leaderless_from_the_first_decision() {
    for network in [FAR, REGIONAL] {
        let mut fixture = Fixture::new(Policy::Learned, network);
        assert!(fixture.run_epochs(300).iter().all(is_leaderless));
    }
}

#[test]
fn load_too_low_to_keep_the_rounds_running_gets_a_leader() {
    let mut fixture = Fixture::new(Policy::Learned, REGIONAL);
    for (requests_per_s, expected) in [(4, false), (100, true), (4, false)] {
        fixture.requests_per_s = requests_per_s;
        assert!(fixture.run_epochs(10)[2..].iter().all(|epoch| is_leaderless(epoch) == expected));
    }
}

#[test]
fn step_of_the_load_postpones_leaderless_by_one_decision() {
    let mut fixture = Fixture::new(Policy::Learned, REGIONAL);
    fixture.requests_per_s = 0;
    fixture.run_epochs(5);
    fixture.requests_per_s = 8_000;
    assert_eq!(Vec::from_iter(fixture.run_epochs(2).iter().map(is_leaderless)), [false, true]);
}

#[test]
fn ramp_leads_to_coded_before_the_links_saturate_and_full_returns_afterwards() {
    // Without queueing in the latency, a higher utilisation is accepted.
    for (queueing_us, max_full_per_s) in [(30_000, 60_000), (0, 70_000)] {
        let mut fixture = create_fixture(Policy::Learned, REGIONAL);
        for requests_per_s in (10_000..=150_000).step_by(10_000) {
            fixture.requests_per_s = requests_per_s;
            assert!(requests_per_s <= max_full_per_s || is_coded(fixture.get_configuration()));
            assert!(
                requests_per_s >= 50_000 || is_leaderless_and_full(fixture.get_configuration())
            );
            fixture.run_altered_epochs(1, |_, report| report.tail_latency_us += queueing_us);
        }
        assert!(fixture.run_epochs(100).iter().all(is_coded));
        fixture.requests_per_s = 5_000;
        assert!(fixture.run_epochs(20)[2..].iter().all(is_leaderless_and_full));
    }
}

#[test]
fn limit_that_the_links_cannot_measure_is_learned_once() {
    let mut fixture = create_fixture(Policy::Learned, REGIONAL);
    (fixture.link_capacity_per_s, fixture.measured_link_percent) = (50_000, 30);
    fixture.requests_per_s = 50_000;
    assert!(fixture.run_epochs(30)[1..].iter().all(is_coded));
    fixture.network = FAR;
    assert!(fixture.run_epochs(60).iter().all(is_coded));
    fixture.requests_per_s = 20_000;
    assert!(fixture.run_epochs(20)[2..].iter().all(is_leaderless_and_full));
}

#[test]
fn cpu_use_that_does_not_follow_the_load_selects_no_mode() {
    let mut fixture = create_fixture(Policy::Learned, REGIONAL);
    fixture.cpu_permille = 850;
    assert!(fixture.run_epochs(30).iter().all(is_leaderless_and_full));
}

#[test]
fn cpu_use_that_follows_the_load_leads_to_coded() {
    let mut fixture = create_fixture(Policy::Learned, REGIONAL);
    for step in 1..=7 {
        (fixture.requests_per_s, fixture.cpu_permille) = (4_000 * step, 250 + 100 * step as u16);
        fixture.run_epochs(1);
    }
    assert_eq!(fixture.get_configuration().replication, Replication::Coded);
}

#[test]
fn coded_replication_stays_while_the_cpu_is_scarce_or_members_are_down() {
    for policy in [Policy::Learned, Policy::Model, Policy::FixedAuto(ProtocolKind::Pbft)] {
        let mut fixture = create_fixture(policy, REGIONAL);
        fixture.link_capacity_per_s = 200_000;
        for (requests_per_s, cpu_permille, absent_count, expected) in [
            (150_000, 700, 0, Replication::Coded),
            (150_000, 950, 0, Replication::Coded),
            (150_000, 950, 10, Replication::Coded),
            (95_000, 600, 0, Replication::Coded),
            (5_000, 300, 0, Replication::Full),
        ] {
            (fixture.requests_per_s, fixture.cpu_permille) = (requests_per_s, cpu_permille);
            for index in 0..10 {
                fixture.decide_with(|input| input.lane_batch_counts[..absent_count].fill(0));
                let mode = fixture.get_configuration().replication;
                assert!(index == 0 || mode == expected, "{policy}: {mode}, expected {expected}");
            }
        }
    }
}

#[test]
fn overload_with_a_busy_cpu_and_idle_links_leads_to_coded() {
    let mut fixture = Fixture::new(Policy::FixedAuto(ProtocolKind::Zyzzyva), REGIONAL);
    (fixture.requests_per_s, fixture.cpu_permille) = (110_000, 800);
    fixture.get_overhead_us = |_| 300_000;
    assert_eq!(fixture.run_epochs(10)[9].replication, Replication::Coded);
}

/// The figures are those of a burst on 31 virtual machines with 1,450-byte packets.
#[test]
fn hosts_whose_packets_take_the_cpu_time_keep_coded_replication_in_a_burst() {
    for policy in [Policy::Learned, Policy::Model] {
        let mut fixture = Fixture::new(policy, REGIONAL);
        for (requests_per_s, cpu_permille, egress_permille, jitter_ms, tail_ms, epoch_count) in [
            (0, 140, 10, 1, 0, 2),
            (7_000, 300, 160, 6, 153, 2),
            (18_000, 560, 240, 6, 160, 2),
            (35_000, 600, 320, 6, 151, 2),
            (60_000, 640, 400, 6, 175, 10),
            (150_000, 670, 420, 13, 177, 2),
            (150_000, 810, 750, 26, 911, 3),
            (186_000, 790, 630, 52, 972, 2),
            (150_000, 740, 600, 12, 242, 30),
        ] {
            (fixture.requests_per_s, fixture.cpu_permille) = (requests_per_s, cpu_permille);
            let epochs = fixture.run_altered_epochs(epoch_count, |_, report| {
                (report.egress_permille, report.tail_latency_us) =
                    (egress_permille, 1_000 * tail_ms);
                report.vote_lag_us.fill(1_000 * jitter_ms);
            });
            for epoch in epochs.iter().filter(|_| requests_per_s >= 60_000) {
                assert!(is_coded(epoch), "{policy}: {epoch:?}");
            }
        }
    }
}

#[test]
fn busy_links_get_coded_replication_although_the_cpu_is_saturated() {
    for requests_per_s in [80_000, 240_000] {
        let mut fixture = create_fixture(Policy::Learned, REGIONAL);
        (fixture.requests_per_s, fixture.cpu_permille) = (requests_per_s, 950);
        // The costs are unknown until the load has been steady.
        assert!(fixture.run_epochs(60)[3..].iter().all(is_coded));
    }
}

#[test]
fn view_that_f_plus_one_reports_attribute_to_a_lane_delays_it_and_bars_no_leader() {
    for (reporter_count, expected_epoch_counts) in [(10, [0, 0]), (11, [64, 128])] {
        let mut fixture = create_fixture(Policy::Fixed(ProtocolKind::Zyzzyva), REGIONAL);
        for expected_epoch_count in expected_epoch_counts {
            let EpochConfiguration { epoch, leader_order, .. } =
                fixture.get_configuration().clone();
            let view = BlockedView { epoch, lanes: vec![20] };
            let mut records =
                vec![fixture.decide_with(|input| input.last_proposer = Some(leader_order[1]))];
            records.push(fixture.decide_with(|input| {
                for report in &mut input.reports[..reporter_count] {
                    report.value.blocked_view = Some(view.clone());
                }
            }));
            records.extend((0..130).map(|_| fixture.decide_with(|_| {})));
            let decisions = records.iter().map(|record| &record.decision);
            let mut reasons = decisions.clone().flat_map(|decision| &decision.reasons);
            assert!(!reasons.any(|reason| matches!(reason, Reason::LeaderFailed { .. })));
            let delayed = decisions.filter(|decision| decision.configuration.delayed_lanes == [20]);
            assert_eq!(delayed.count(), expected_epoch_count);
        }
    }
}

#[test]
fn colluders_cannot_force_a_replication_mode() {
    let cases = [(150_000, 0, Replication::Coded), (5_000, u32::MAX, Replication::Full)];
    for (requests_per_s, claim, expected) in cases {
        let mut fixture = create_fixture(Policy::Learned, REGIONAL);
        fixture.requests_per_s = requests_per_s;
        let epochs = fixture.run_altered_epochs(300, |member, report| {
            if COLLUDERS.contains(&member) {
                (report.egress_permille, report.cpu_permille) = (claim as u16, claim as u16);
                (report.egress_queue_us, report.offered_per_s) = (claim, claim);
                report.tail_latency_us = u32::MAX;
            }
        });
        assert!(epochs.iter().all(|epoch| epoch.replication == expected), "{requests_per_s}/s");
    }
}

#[test]
fn lane_is_dropped_only_if_a_majority_reports_it_late() {
    for (reporter_count, expected) in [(15, vec![]), (16, vec![20])] {
        let mut fixture = create_fixture(FIXED_LEADERLESS, REGIONAL);
        let epochs = fixture.run_altered_epochs(20, |member, report| {
            report.round_lag_us[20] = if member < reporter_count { u32::MAX } else { 0 };
        });
        assert!(epochs.iter().all(|epoch| epoch.list_inactive_lanes() == expected));
        assert!(fixture.run_epochs(1)[0].list_inactive_lanes().is_empty());
    }
}

#[test]
fn late_lane_stays_active_while_the_other_lanes_lack_capacity() {
    for (egress_permille, expected) in [(300, vec![12, 20]), (800, vec![20])] {
        let mut fixture = create_fixture(FIXED_LEADERLESS, REGIONAL);
        let epochs = fixture.run_altered_epochs(10, |_, report| {
            (report.round_lag_us[12], report.round_lag_us[20]) = (80_000, u32::MAX);
            report.egress_permille = egress_permille;
        });
        assert_eq!(epochs.last().unwrap().list_inactive_lanes(), expected);
    }
}

#[test]
fn remote_lane_stays_active_and_at_most_f_lanes_are_dropped() {
    let mut fixture = create_fixture(FIXED_LEADERLESS, Network::Sites);
    let epochs = fixture.run_altered_epochs(10, |_, report| {
        let mut round_trips = report.round_trip_us.clone();
        round_trips.sort_unstable();
        report.round_lag_us[30] = report.round_trip_us[30].saturating_sub(round_trips[20]) / 2;
    });
    assert!(epochs.iter().all(|epoch| epoch.active_lanes.len() == REPLICA_COUNT));
    let record = fixture.decide_with(|input| input.barred_leaders.extend(0..12));
    assert_eq!(record.decision.configuration.active_lanes.len(), 21);
}

#[test]
fn slow_lane_is_dropped_in_one_decision_and_a_second_one_ends_leaderless_in_one() {
    let mut fixture = create_fixture(Policy::Learned, REGIONAL);
    let mut run_with_slow_members = |members: &[usize]| {
        fixture.run_altered_epochs(30, |_, report| {
            for &member in members {
                (report.round_lag_us[member], report.vote_lag_us[member]) = (80_000, 80_000);
                report.tail_latency_us += 25_000;
            }
        })
    };
    let epochs = run_with_slow_members(&[12]);
    assert!(epochs.iter().all(|epoch| is_leaderless(epoch) && epoch.list_inactive_lanes() == [12]));
    let epochs = run_with_slow_members(&[12, 13]);
    assert!(!epochs[..8].iter().any(is_leaderless) && is_leaderless(&epochs[29]));
    assert!(epochs.iter().all(|epoch| epoch.list_inactive_lanes() == [12, 13]));
    let next = &run_with_slow_members(&[])[0];
    assert!(is_leaderless(next) && next.list_inactive_lanes().is_empty());
}

#[test]
fn colluders_whose_lanes_stall_in_turn_affect_under_one_percent_of_epochs() {
    let mut fixture = create_fixture(Policy::Learned, FAR);
    let mut stall_count = 0;
    for _ in 0..1_400 {
        let configuration = fixture.get_configuration();
        let is_awaited = |&lane: &usize| {
            is_leaderless(configuration)
                && configuration.active_lanes.contains(&(lane as ReplicaId))
        };
        let lane = COLLUDERS.into_iter().find(is_awaited);
        stall_count += usize::from(lane.is_some());
        fixture.run_altered_epochs(1, |_, report| {
            lane.into_iter().for_each(|lane| report.round_lag_us[lane] = u32::MAX);
        });
    }
    assert!((2..=7).contains(&stall_count), "stall_count is {stall_count}");
}

#[test]
fn leader_is_chosen_where_a_round_would_make_all_banks_wait_for_a_few_remote_ones() {
    let mut fixture = Fixture::new(Policy::Learned, Network::Uniform { round_trip_ms: 10 });
    fixture.requests_per_s = 5_000;
    let epochs = fixture.run_altered_epochs(20, |member, report| {
        for (peer, round_trip_us) in report.round_trip_us.iter_mut().enumerate() {
            *round_trip_us += 180_000 * u32::from((member >= 27) != (peer >= 27));
        }
    });
    assert!(epochs.iter().all(|epoch| epoch.protocol == ProtocolKind::Zyzzyva));
}

#[test]
fn colluders_that_stall_leaderless_whenever_it_runs_affect_under_one_percent_of_epochs() {
    // They may also behave for a while, so that the back-off decays.
    for stable_epoch_count in [0, 10, 250, 1_300] {
        let mut fixture = create_fixture(Policy::Learned, FAR);
        let (mut stall_count, mut run_length) = (0, 0);
        for _ in 0..1_400 {
            run_length =
                if is_leaderless(fixture.get_configuration()) { run_length + 1 } else { 0 };
            let leader = (run_length > stable_epoch_count).then_some(fixture.get_leader());
            stall_count += usize::from(leader.is_some());
            fixture.decide_with(|input| input.last_proposer = input.last_proposer.or(leader));
        }
        assert!((1..=7).contains(&stall_count), "{stall_count} stalls after {stable_epoch_count}");
    }
}

#[test]
fn rotation_uses_both_replication_modes() {
    let epochs = create_fixture(Policy::Rotate, REGIONAL).run_epochs(100);
    assert!(epochs.iter().any(is_coded) && !epochs.iter().all(is_coded));
    assert!(epochs.iter().any(is_leaderless));
}

#[test]
fn step_of_the_load_leads_to_coded_before_any_report_shows_it() {
    for policy in [Policy::Learned, Policy::Forest] {
        for initial_per_s in [0, 30_000] {
            let mut fixture = create_fixture(policy, REGIONAL);
            fixture.requests_per_s = initial_per_s;
            let limit_per_s = fixture.run_epochs(10)[9].full_load_limit.unwrap() / 1_024;
            assert!((40_000..95_000).contains(&limit_per_s), "{policy}: {limit_per_s}");
            fixture.requests_per_s = 95_000;
            let record = fixture.decide_with(|input| input.reports.clear());
            assert!(is_coded(&record.decision.configuration), "{policy}");
        }
    }
}

#[test]
fn fixed_policy_never_lets_a_lane_change_its_mode() {
    let mut fixture = create_fixture(FIXED_LEADERLESS, REGIONAL);
    fixture.requests_per_s = 150_000;
    let epochs = fixture.run_epochs(10);
    assert!(epochs.iter().all(|epoch| !is_coded(epoch) && epoch.full_load_limit.is_none()));
}

#[test]
fn burst_on_regional_links_gets_leaderless_with_coded_replication() {
    let mut fixture = create_fixture(Policy::Learned, REGIONAL);
    fixture.requests_per_s = 150_000;
    assert!(fixture.run_epochs(30).iter().all(|epoch| is_leaderless(epoch) && is_coded(epoch)));
}

#[test]
fn links_that_coded_replication_saturates_end_leaderless_at_once() {
    for policy in [Policy::Learned, Policy::Model] {
        let mut fixture = create_fixture(policy, REGIONAL);
        (fixture.requests_per_s, fixture.link_capacity_per_s) = (30_000, 45_000);
        assert!(fixture.run_epochs(10).iter().all(is_leaderless));
        fixture.requests_per_s = 150_000;
        assert!(!fixture.run_epochs(30).iter().any(is_leaderless), "{policy}");
    }
}

#[test]
fn limit_follows_the_bandwidth_down_and_up() {
    let mut fixture = create_fixture(Policy::Learned, REGIONAL);
    fixture.requests_per_s = 30_000;
    for (capacity_per_s, expected) in [(100_000, false), (30_000, true), (100_000, false)] {
        fixture.link_capacity_per_s = capacity_per_s;
        assert!(fixture.run_epochs(100).iter().all(|epoch| is_coded(epoch) == expected));
    }
}

#[test]
fn overload_causes_at_most_one_trial_and_no_return_to_full() {
    let mut fixture = create_fixture(Policy::Learned, REGIONAL);
    (fixture.requests_per_s, fixture.cpu_permille) = (130_000, 750);
    fixture.get_overhead_us = |_| 300_000;
    let protocol = fixture.run_epochs(1)[0].protocol;
    let mut trial_epoch_count = 0;
    for epoch in 0..40 {
        // Every fourth epoch orders little, as if it had stalled.
        let divisor = if epoch % 4 == 3 { 10 } else { 1 };
        let record = fixture.decide_with(|input| {
            input.request_count /= divisor;
            input.request_bytes /= divisor;
            input.coded_request_bytes /= divisor;
        });
        let next = record.decision.configuration;
        trial_epoch_count += usize::from(next.protocol != protocol);
        assert!(
            is_coded(&next) && trial_epoch_count <= 4,
            "epoch {epoch} chose {}",
            next.replication
        );
    }
}

#[test]
fn jitter_of_the_hosts_selects_a_leader_on_short_links_only() {
    for (round_trip_ms, expected) in [(5, false), (200, true)] {
        let mut fixture = Fixture::new(Policy::Learned, Network::Uniform { round_trip_ms });
        let epochs = fixture.run_altered_epochs(30, |_, report| report.vote_lag_us.fill(3_000));
        assert!(epochs.iter().all(|epoch| is_leaderless(epoch) == expected), "{round_trip_ms} ms");
    }
}

#[test]
fn few_noisy_hosts_select_a_leader_on_short_links_only() {
    for (network, expected) in [(REGIONAL, false), (FAR, true)] {
        let epochs = Fixture::new(Policy::Learned, network)
            .run_altered_epochs(30, |_, report| report.vote_lag_us[5..10].fill(20_000));
        assert!(epochs.iter().all(|epoch| epoch.active_lanes.len() == REPLICA_COUNT));
        assert!(epochs.iter().all(|epoch| is_leaderless(epoch) == expected));
    }
}

#[test]
fn stalls_on_one_network_do_not_suspend_leaderless_on_the_next() {
    let mut fixture = create_fixture(Policy::Learned, REGIONAL);
    for _ in 0..30 {
        let leader = fixture.get_leader();
        fixture.decide_with(|input| input.last_proposer = Some(leader));
    }
    assert!(!fixture.run_epochs(5).iter().any(is_leaderless));
    fixture.network = FAR;
    assert!(fixture.run_epochs(5).iter().all(is_leaderless));
}

#[test]
fn stall_leads_to_zyzzyva_although_it_was_slower_than_predicted() {
    let mut fixture = Fixture::create_with_leader(Policy::Learned, REGIONAL);
    fixture.get_overhead_us = |configuration| if is_leaderless(configuration) { 0 } else { 40_000 };
    fixture.run_epochs(6);
    fixture.barred_protocols.clear();
    assert!(is_leaderless(&fixture.run_epochs(10)[9]));
    let leader = fixture.get_leader();
    let record = fixture.decide_with(|input| input.last_proposer = Some(leader));
    assert_eq!(record.decision.configuration.protocol, ProtocolKind::Zyzzyva);
}

#[test]
fn leader_on_noisy_hosts_gets_coded_replication_at_a_moderate_load() {
    let mut fixture = Fixture::create_with_leader(Policy::Learned, REGIONAL);
    for (lag_us, requests_per_s, expected) in
        [(0, 30_000, false), (5_000, 30_000, true), (0, 30_000, true), (5_000, 5_000, false)]
    {
        fixture.requests_per_s = requests_per_s;
        let epochs = fixture.run_altered_epochs(5, |_, report| report.vote_lag_us.fill(lag_us));
        assert!(epochs.iter().all(|epoch| is_coded(epoch) == expected), "{lag_us} us");
    }
}

#[test]
fn lane_that_is_usually_late_gets_a_lead_which_colluders_cannot_cause() {
    let mut fixture = create_fixture(FIXED_LEADERLESS, REGIONAL);
    let epochs = fixture.run_altered_epochs(2, |member, report| {
        report.round_lag_us[12] = 15_000;
        report.round_lag_us[14] = if COLLUDERS.contains(&member) { 30_000 } else { 0 };
    });
    assert_eq!(epochs[0].round_leads_us, []);
    assert_eq!(epochs[1].round_leads_us, [(12, 15_000)]);
}

#[test]
fn back_off_of_a_lane_does_not_apply_on_longer_links() {
    for (network, expected_lanes) in [(REGIONAL, vec![12]), (FAR, vec![])] {
        let mut fixture = create_fixture(FIXED_LEADERLESS, REGIONAL);
        fixture.run_altered_epochs(1, |_, report| report.round_lag_us[12] = u32::MAX);
        fixture.network = network;
        assert_eq!(fixture.run_epochs(1)[0].list_inactive_lanes(), expected_lanes);
    }
}
