use wulan_types::*;

use crate::fixture::*;

const NEAR: Network = Network::Uniform { round_trip_ms: 20 };

fn count_switches(epochs: &[EpochConfiguration]) -> usize {
    let get_action = |epoch: &EpochConfiguration| {
        let arm = (epoch.protocol, epoch.tip_mode, epoch.replication, epoch.fast_path_wait_us > 0);
        (arm, epoch.leader_order[0])
    };
    epochs.windows(2).filter(|pair| get_action(&pair[0]) != get_action(&pair[1])).count()
}

fn count_protocol_switches(epochs: &[EpochConfiguration]) -> usize {
    epochs.windows(2).filter(|pair| pair[0].protocol != pair[1].protocol).count()
}

/// Returns a cluster with the default arms, and one without `leaderless`.
fn create_fixtures(network: Network) -> [Fixture; 2] {
    [Fixture::new, Fixture::create_with_leader].map(|create| create(Policy::Learned, network))
}

fn get_zyzzyva_overhead(configuration: &EpochConfiguration) -> u32 {
    if configuration.protocol == ProtocolKind::Zyzzyva { 60_000 } else { 0 }
}

#[test]
fn steady_cluster_that_meets_the_prediction_never_switches() {
    let expected = [ProtocolKind::Leaderless, ProtocolKind::Zyzzyva];
    for (mut fixture, expected) in create_fixtures(NEAR).into_iter().zip(expected) {
        let epochs = fixture.run_epochs(600);
        assert_eq!((epochs[0].protocol, count_switches(&epochs)), (expected, 0));
    }
}

#[test]
fn leader_moves_to_the_site_that_serves_the_worst_bank_best() {
    let mut fixture = Fixture::create_with_leader(Policy::Learned, Network::Sites);
    assert_eq!(get_site(fixture.run_epochs(1)[0].leader_order[0].into()), 'c');
    let mut fixture = Fixture::create_with_leader(Policy::Learned, NEAR);
    fixture.run_epochs(10);
    fixture.network = Network::Sites;
    let epochs = fixture.run_epochs(50);
    assert_eq!((get_site(epochs[0].leader_order[0].into()), count_switches(&epochs)), ('c', 0));
}

#[test]
fn rewards_correct_the_model_and_a_known_context_is_recognised_at_once() {
    let mut fixture = Fixture::create_with_leader(Policy::Learned, NEAR);
    fixture.get_overhead_us = get_zyzzyva_overhead;
    let epochs = fixture.run_epochs(30);
    assert!(epochs[6..].iter().all(|epoch| epoch.protocol != ProtocolKind::Zyzzyva));

    // On a long round trip the saved message delay outweighs the overhead.
    fixture.network = Network::Uniform { round_trip_ms: 400 };
    assert!(fixture.run_epochs(30).iter().all(|epoch| epoch.protocol == ProtocolKind::Zyzzyva));

    fixture.network = NEAR;
    let epochs = fixture.run_epochs(30);
    assert_ne!(epochs[0].protocol, ProtocolKind::Zyzzyva);
    assert_eq!(count_switches(&epochs), 0);
}

#[test]
fn cpu_pressure_leads_to_a_protocol_with_fewer_messages() {
    let mut fixture = Fixture::create_with_leader(Policy::Learned, NEAR);
    fixture.cpu_permille = 800;
    fixture.get_overhead_us =
        |configuration| if configuration.protocol == ProtocolKind::Sbft { 20_000 } else { 150_000 };
    let protocols: Vec<_> = fixture.run_epochs(40).iter().map(|epoch| epoch.protocol).collect();
    assert!(
        protocols[10..].iter().all(|&protocol| protocol == ProtocolKind::Sbft),
        "{protocols:?}"
    );
}

#[test]
fn sabotaged_fast_path_is_left_at_once() {
    let mut fixture = Fixture::create_with_leader(Policy::Learned, NEAR);
    fixture.cpu_permille = 700;
    fixture.get_overhead_us =
        |configuration| if configuration.protocol == ProtocolKind::Sbft { 0 } else { 60_000 };
    assert_eq!(fixture.run_epochs(20)[19].protocol, ProtocolKind::Sbft);
    fixture.get_overhead_us =
        |configuration| if configuration.protocol == ProtocolKind::Sbft { 300_000 } else { 60_000 };
    assert!(fixture.run_epochs(20).iter().all(|epoch| epoch.protocol != ProtocolKind::Sbft));
}

#[test]
fn passing_slowness_of_hosts_moves_no_leader() {
    let mut fixture = Fixture::create_with_leader(Policy::Learned, NEAR);
    fixture.run_epochs(5);
    let epochs = fixture.run_altered_epochs(100, |member, report| {
        let slow_member = (report.epoch / 2 * 7 % 30) as usize + 1;
        for (peer, round_trip) in report.round_trip_us.iter_mut().enumerate() {
            if peer != member
                && (peer == slow_member || member == slow_member || peer == 0 || member == 0)
            {
                *round_trip += if report.epoch % 4 < 2 { 15_000 } else { 0 };
            }
        }
    });
    assert_eq!(count_switches(&epochs), 0);
}

#[test]
fn racing_zyzzyva_is_resumed_even_if_its_fast_path_fails() {
    let mut fixture = Fixture::create_with_leader(Policy::Learned, NEAR);
    fixture.get_overhead_us =
        |configuration| if configuration.protocol == ProtocolKind::Zyzzyva { 5_000 } else { 0 };
    fixture.decide_with(|input| input.protocol_rules.pinned = Some(ProtocolKind::Pbft));
    let epochs = fixture.run_altered_epochs(10, |_, report| report.vote_lag_us[4] = u32::MAX);
    assert_eq!(
        (epochs[0].protocol, epochs[9].protocol),
        (ProtocolKind::Pbft, ProtocolKind::Zyzzyva)
    );
}

#[test]
fn futile_trials_take_under_one_percent_of_epochs() {
    let mut fixture = Fixture::create_with_leader(Policy::Learned, NEAR);
    fixture.get_overhead_us = |_| 100_000;
    let epochs = fixture.run_epochs(1_500);
    let trial_count = epochs.iter().filter(|epoch| epoch.protocol != ProtocolKind::Zyzzyva).count();
    assert!((1..15).contains(&trial_count), "{trial_count} epochs were trials");
}

#[test]
fn disturbance_that_hits_every_arm_leaves_no_lasting_choice() {
    for disturbed_epoch_count in 1..20 {
        let mut fixture = Fixture::create_with_leader(Policy::Learned, NEAR);
        fixture.run_epochs(10);
        fixture.get_overhead_us = |_| 100_000;
        fixture.run_epochs(disturbed_epoch_count);
        fixture.get_overhead_us = |_| 0;
        let protocol = fixture.run_epochs(20)[19].protocol;
        assert_eq!(
            protocol,
            ProtocolKind::Zyzzyva,
            "after {disturbed_epoch_count} disturbed epochs"
        );
    }
}

#[test]
fn arm_that_degrades_later_is_left() {
    let mut fixture = Fixture::create_with_leader(Policy::Learned, NEAR);
    fixture.run_epochs(50);
    fixture.get_overhead_us = get_zyzzyva_overhead;
    assert!(
        fixture.run_epochs(100)[10..].iter().all(|epoch| epoch.protocol != ProtocolKind::Zyzzyva)
    );
}

#[test]
fn ten_colluders_cannot_change_the_choice() {
    let falsifications: [fn(usize, &mut Report); 6] = [
        |_, report| (report.tail_latency_us, report.backlog_request_count) = (u32::MAX, u32::MAX),
        |_, report| report.round_trip_us.fill(u32::MAX),
        |_, report| report.round_trip_us.fill(0),
        |_, report| COLLUDERS.iter().for_each(|&peer| report.round_trip_us[peer] = 0),
        // Ten disputes each are the most that do not expose a colluder.
        |_, report| {
            [2, 5, 8, 11, 14, 17, 0, 3, 6, 9]
                .iter()
                .for_each(|&peer| report.round_trip_us[peer] *= 5)
        },
        |_, report| {
            report.vote_lag_us.fill(u32::MAX);
            report.leader_delay = Some(LeaderDelay { leader: 0, excess_us: Micros::MAX });
            report.loss_ppm.fill(u32::MAX);
            (report.cpu_permille, report.sync_us) = (u16::MAX, u32::MAX);
        },
    ];
    for network in [NEAR, Network::Sites] {
        for (index, falsify) in falsifications.into_iter().enumerate() {
            for mut fixture in create_fixtures(network) {
                let mut epochs = fixture.run_epochs(5).split_off(4);
                epochs.extend(fixture.run_altered_epochs(40, |member, report| {
                    if COLLUDERS.contains(&member) {
                        falsify(member, report);
                    }
                }));
                assert_eq!(count_switches(&epochs), 0, "falsify {index}");
                assert!(epochs.iter().all(|epoch| epoch.active_lanes.len() == REPLICA_COUNT));
            }
        }
    }
}

/// In each attempt, up to ten members claim a delay of zero to each other and to some correct ones.
#[test]
fn colluders_that_shorten_their_links_cannot_make_a_slower_protocol_win() {
    let mut fixture = Fixture::create_with_leader(Policy::Learned, Network::Sites);
    fixture.run_epochs(5);
    for attempt in 0..300_u64 {
        let ids = hash_value("colluders", &attempt).0.map(|id| usize::from(id) % REPLICA_COUNT);
        let (colluders, targets) = (&ids[..10], &ids[10..]);
        let decision = fixture.learner.clone().decide(&fixture.create_input(|member, report| {
            for &peer in colluders.iter().chain(targets).filter(|_| colluders.contains(&member)) {
                report.round_trip_us[peer] = 0;
            }
        }));
        let fastest = decision.scores.iter().min_by_key(|score| score.predicted_us).unwrap();
        assert_eq!(fastest.protocol, ProtocolKind::Zyzzyva, "attempt {attempt}");
    }
}

#[test]
fn colluders_cannot_hide_a_slow_protocol() {
    let overheads: [fn(&EpochConfiguration) -> u32; 2] = [
        |configuration| if configuration.protocol == ProtocolKind::Leaderless { 60_000 } else { 0 },
        get_zyzzyva_overhead,
    ];
    for (mut fixture, get_overhead_us) in create_fixtures(NEAR).into_iter().zip(overheads) {
        fixture.get_overhead_us = get_overhead_us;
        let mut slow_epochs = Vec::new();
        for epoch in 0..30 {
            let is_slow = get_overhead_us(fixture.get_configuration()) > 0;
            slow_epochs.extend(is_slow.then_some(epoch));
            fixture.run_altered_epochs(1, |member, report| {
                if COLLUDERS.contains(&member) {
                    report.tail_latency_us = if is_slow { 0 } else { u32::MAX };
                }
            });
        }
        assert!(
            matches!(slow_epochs[..], [first @ 0..=1, .., last] if last - first < 7),
            "{slow_epochs:?}"
        );
    }
}

#[test]
fn colluders_that_pause_their_lanes_in_turn_cannot_hide_a_slow_protocol() {
    for pausing_members in [&[4][..], &COLLUDERS] {
        let mut fixture = Fixture::new(Policy::Learned, NEAR);
        fixture.get_overhead_us =
            |configuration| 60_000 * u32::from(configuration.protocol == ProtocolKind::Leaderless);
        for epoch in 0..300 {
            let record = fixture.decide_with(|input| {
                if let Some(&member) = pausing_members.get(epoch % (pausing_members.len() + 1)) {
                    input.lane_batch_counts[member] = 0;
                }
            });
            let protocol = record.decision.configuration.protocol;
            assert!(epoch < 30 || protocol != ProtocolKind::Leaderless, "epoch {epoch}");
        }
    }
}

#[test]
fn token_bucket_bounds_switches_when_members_sabotage_only_the_fast_path() {
    for mut fixture in create_fixtures(NEAR) {
        fixture.cpu_permille = 800;
        fixture.get_overhead_us =
            |configuration| if configuration.protocol == ProtocolKind::Sbft { 0 } else { 30_000 };
        let mut epochs = Vec::new();
        for _ in 0..1_000 {
            let is_sabotaged = fixture.get_configuration().fast_path_wait_us > 0;
            epochs.extend(fixture.run_altered_epochs(1, |_, report| {
                if is_sabotaged && report.epoch > 10 {
                    report.vote_lag_us[4] = 500_000;
                    report.tail_latency_us += 100_000;
                }
            }));
        }
        assert!(count_switches(&epochs[..10]) > 0);
        assert!(
            count_switches(&epochs[500..]) <= 10,
            "{} switches",
            count_switches(&epochs[500..])
        );
    }
}

#[test]
fn fewer_than_a_quorum_of_reports_change_nothing() {
    let mut fixture = Fixture::create_with_leader(Policy::Learned, Network::Sites);
    let expected = EpochConfiguration { epoch: 1, ..fixture.get_configuration().clone() };
    assert_eq!(
        fixture.decide_with(|input| input.reports.truncate(20)).decision.configuration,
        expected
    );
}

/// 6,000 more requests a second saturate the first, and not the second.
const LINK_CAPACITIES_PER_S: [u64; 2] = [2_500, u64::MAX];

/// Creates a cluster at 2,000 requests a second.
fn create_limited_fixture(link_capacity_per_s: u64) -> Fixture {
    let mut fixture = Fixture::new(Policy::Learned, Network::Uniform { round_trip_ms: 60 });
    (fixture.requests_per_s, fixture.link_capacity_per_s) = (2_000, link_capacity_per_s);
    fixture
}

/// Runs an epoch in which `colluders` have late lanes. If it is a `leaderless` one, each of them adds
/// `request_count` requests, whose queues count against that protocol.
fn run_loaded_epoch(
    fixture: &mut Fixture,
    colluders: &[usize],
    request_count: u32,
) -> EpochConfiguration {
    let is_leaderless = fixture.get_configuration().protocol == ProtocolKind::Leaderless;
    let request_count = request_count * u32::from(is_leaderless);
    fixture.requests_per_s = 2_000 + 2 * u64::from(request_count) * colluders.len() as u64;
    let mut input = fixture.create_input(|_, report| {
        for &lane in colluders {
            (report.round_lag_us[lane], report.vote_lag_us[lane]) = (140_000, 140_000);
        }
    });
    colluders.iter().for_each(|&lane| input.lane_request_counts[lane] = request_count);
    fixture.learner.decide(&input).configuration
}

#[test]
fn members_that_load_only_leaderless_epochs_cannot_make_the_protocol_thrash() {
    for colluders in [&COLLUDERS[..1], &COLLUDERS] {
        let mut fixture = create_limited_fixture(LINK_CAPACITIES_PER_S[0]);
        let mut epochs = Vec::new();
        for _ in 0..1_000 {
            epochs.push(run_loaded_epoch(&mut fixture, colluders, 3_000));
            fixture.learner = decode(&encode(&fixture.learner)).unwrap();
        }
        let counts = [count_switches(&epochs[..100]), count_switches(&epochs)];
        assert!((2..=15).contains(&counts[0]) && counts[1] <= 70, "{counts:?} switches");
    }
}

#[test]
fn load_in_inactive_lanes_causes_no_switch_while_the_links_have_capacity() {
    for colluders in [&COLLUDERS[..1], &COLLUDERS] {
        let mut fixture = Fixture::new(Policy::Learned, Network::Uniform { round_trip_ms: 60 });
        let epochs =
            Vec::from_iter((0..1_000).map(|_| run_loaded_epoch(&mut fixture, colluders, 3_000)));
        let is_leaderless = |epoch: &EpochConfiguration| epoch.protocol == ProtocolKind::Leaderless;
        assert!(epochs.iter().all(is_leaderless), "{} switches", count_switches(&epochs));
    }
}

/// One member has an inactive lane, with `lane_request_count` requests in each `leaderless` epoch.
/// From the first such epoch after 140 on, `leaderless` adds 300 ms for all banks. Returns how many
/// epochs pass until the first switch.
fn count_slow_leaderless_epochs(
    link_capacity_per_s: u64,
    lane_request_count: u32,
    barred_protocols: &[ProtocolKind],
) -> usize {
    let mut fixture = create_limited_fixture(link_capacity_per_s);
    fixture.barred_protocols = barred_protocols.to_vec();
    let mut slow_epoch_count = 0;
    for epoch in 0..1_000 {
        let is_leaderless = fixture.get_configuration().protocol == ProtocolKind::Leaderless;
        if is_leaderless && epoch >= 140 {
            slow_epoch_count += 1;
            fixture.get_overhead_us = |_| 300_000;
        } else if slow_epoch_count > 0 {
            break;
        }
        run_loaded_epoch(&mut fixture, &COLLUDERS[..1], lane_request_count);
    }
    slow_epoch_count
}

#[test]
fn slow_leaderless_is_left_within_five_epochs() {
    for capacity_per_s in LINK_CAPACITIES_PER_S {
        let epoch_count = count_slow_leaderless_epochs(capacity_per_s, 0, &[]);
        assert!((1..=5).contains(&epoch_count), "epoch_count is {epoch_count}");
    }
}

#[test]
fn slow_leaderless_is_left_within_five_epochs_after_one_member_has_caused_reversals() {
    for capacity_per_s in LINK_CAPACITIES_PER_S {
        let epoch_count = count_slow_leaderless_epochs(capacity_per_s, 3_000, &[]);
        assert!(
            epoch_count <= 5,
            "the token bucket keeps a slow protocol for {epoch_count} epochs"
        );
    }
}

/// Returns the protocols that have an arm that is not speculative.
fn list_non_speculative_protocols() -> Vec<ProtocolKind> {
    let speculative = [ProtocolKind::Leaderless, ProtocolKind::Sbft, ProtocolKind::CheapBft];
    ProtocolKind::ALL.into_iter().filter(|protocol| !speculative.contains(protocol)).collect()
}

#[test]
fn slow_leaderless_is_left_within_five_epochs_for_a_speculative_protocol() {
    for capacity_per_s in LINK_CAPACITIES_PER_S {
        let epoch_count =
            count_slow_leaderless_epochs(capacity_per_s, 0, &list_non_speculative_protocols());
        assert!((1..=5).contains(&epoch_count), "epoch_count is {epoch_count}");
    }
}

#[test]
fn slow_leaderless_is_left_within_five_epochs_for_a_speculative_protocol_after_reversals() {
    for capacity_per_s in LINK_CAPACITIES_PER_S {
        let epoch_count =
            count_slow_leaderless_epochs(capacity_per_s, 3_000, &list_non_speculative_protocols());
        assert!(
            epoch_count <= 5,
            "the token bucket keeps a slow protocol for {epoch_count} epochs"
        );
    }
}

/// From epoch 50 on, `leaderless` adds 300 ms for all banks, and one member adds `request_count`
/// requests to each epoch of another protocol. Returns how many of the next 350 epochs are slow.
fn count_slow_epochs_with_trial_load(request_count: u32) -> usize {
    let mut fixture = Fixture::new(Policy::Learned, Network::Uniform { round_trip_ms: 60 });
    fixture.requests_per_s = 2_000;
    fixture.run_epochs(50);
    fixture.get_overhead_us =
        |configuration| 300_000 * u32::from(configuration.protocol == ProtocolKind::Leaderless);
    let mut slow_epoch_count = 0;
    for _ in 0..350 {
        let is_leaderless = fixture.get_configuration().protocol == ProtocolKind::Leaderless;
        slow_epoch_count += usize::from(is_leaderless);
        let added_count = request_count * u32::from(!is_leaderless);
        fixture.decide_with(|input| {
            input.lane_request_counts[COLLUDERS[0]] += added_count;
            input.request_count += u64::from(added_count);
        });
    }
    slow_epoch_count
}

#[test]
fn trial_at_a_constant_load_ends_a_slow_leaderless() {
    let epoch_count = count_slow_epochs_with_trial_load(0);
    assert!((1..=5).contains(&epoch_count), "epoch_count is {epoch_count}");
}

#[test]
fn member_that_loads_only_trials_cannot_hide_a_slow_protocol() {
    let epoch_count = count_slow_epochs_with_trial_load(3_000);
    assert!(epoch_count <= 10, "load during trials keeps a slow protocol for {epoch_count} epochs");
}

/// The member stops its load in epoch 140, so the slowdown can begin at any time of the next stay.
#[test]
fn leaderless_that_slows_down_while_the_token_bucket_is_empty_is_left_within_five_epochs() {
    let cases = [1, 5, 20, 60].map(|count| LINK_CAPACITIES_PER_S.map(|capacity| (count, capacity)));
    for &(fast_epoch_count, capacity_per_s) in cases.as_flattened() {
        let mut fixture = create_limited_fixture(capacity_per_s);
        let mut stay_epoch_count = 0;
        let mut protocols = Vec::new();
        for epoch in 0..600 {
            let protocol = fixture.get_configuration().protocol;
            let is_leaderless = protocol == ProtocolKind::Leaderless;
            stay_epoch_count += usize::from(is_leaderless && epoch >= 140);
            if stay_epoch_count > fast_epoch_count {
                fixture.get_overhead_us = |configuration| {
                    300_000 * u32::from(configuration.protocol == ProtocolKind::Leaderless)
                };
                protocols.push(protocol);
            }
            run_loaded_epoch(&mut fixture, &COLLUDERS[..1], 3_000 * u32::from(epoch < 140));
        }
        let slow_epoch_count = protocols[..100]
            .iter()
            .filter(|&&protocol| protocol == ProtocolKind::Leaderless)
            .count();
        assert!(
            slow_epoch_count <= 5,
            "slow_epoch_count is {slow_epoch_count} with fast_epoch_count {fast_epoch_count} and \
             capacity_per_s {capacity_per_s}"
        );
    }
}

/// A first slowdown of 3 or 4 epochs causes a trial, and has ended when `leaderless` runs again.
#[test]
fn slowdown_that_ends_during_its_trial_does_not_hide_the_next() {
    for first_epoch_count in 0..8 {
        let mut fixture = Fixture::new(Policy::Learned, Network::Uniform { round_trip_ms: 60 });
        fixture.requests_per_s = 2_000;
        let mut slow_epoch_count = 0;
        for epoch in 0..150 {
            let is_leaderless = fixture.get_configuration().protocol == ProtocolKind::Leaderless;
            let is_slow = epoch >= 50 || (30..30 + first_epoch_count).contains(&epoch);
            fixture.get_overhead_us = if is_leaderless && is_slow { |_| 300_000 } else { |_| 0 };
            slow_epoch_count += usize::from(is_leaderless && epoch >= 50);
            fixture.decide_with(|_| {});
        }
        assert!(
            slow_epoch_count <= 5 && (slow_epoch_count > 0 || first_epoch_count > 4),
            "slow_epoch_count is {slow_epoch_count} with first_epoch_count {first_epoch_count}"
        );
    }
}

/// `leaderless` is the best protocol unless the colluders saturate the links. Their load also calls
/// for coded replication.
#[test]
fn members_whose_load_also_changes_the_replication_mode_cannot_make_the_protocol_thrash() {
    let switch_counts = [150_000, 40_000].map(|attack_per_s| {
        let mut fixture = Fixture::new(Policy::Learned, Network::Uniform { round_trip_ms: 60 });
        fixture.link_capacity_per_s = 45_000;
        let mut epochs = Vec::new();
        for _ in 0..1_000 {
            let is_leaderless = fixture.get_configuration().protocol == ProtocolKind::Leaderless;
            fixture.requests_per_s = if is_leaderless { attack_per_s } else { 2_000 };
            let mut input = fixture.create_input(|_, report| {
                for lane in COLLUDERS {
                    (report.round_lag_us[lane], report.vote_lag_us[lane]) = (140_000, 140_000);
                }
            });
            for lane in COLLUDERS {
                input.lane_request_counts[lane] = 1_900 * u32::from(is_leaderless);
            }
            epochs.push(fixture.learner.decide(&input).configuration);
        }
        count_protocol_switches(&epochs)
    });
    assert!(switch_counts.iter().all(|count| (2..=70).contains(count)), "{switch_counts:?}");
}
