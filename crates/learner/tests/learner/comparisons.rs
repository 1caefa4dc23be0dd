//! What the estimator compares, and what it learns from that.

use wulan_types::*;

use crate::fixture::*;

const NEAR: Network = Network::Uniform { round_trip_ms: 20 };

/// Runs one epoch for each of `delays_ms`, which every action suffers, and lists the decisions.
fn run_shared_delays(fixture: &mut Fixture, delays_ms: &[u32], lagging: &[usize]) -> Vec<Decision> {
    let run_epoch = |delay_ms: &u32| {
        let input = fixture.create_input(|_, report| {
            report.tail_latency_us += 1_000 * delay_ms;
            report.vote_lag_us.fill(5_000);
            lagging.iter().for_each(|&member| report.vote_lag_us[member] = u32::MAX);
        });
        fixture.learner.decide(&input)
    };
    delays_ms.iter().map(run_epoch).collect()
}

/// Measures `protocol` in stable conditions after `zyzzyva`, which then starts again.
fn measure_protocol(fixture: &mut Fixture, protocol: ProtocolKind) {
    let barred_protocols = fixture.barred_protocols.clone();
    for (allowed, epoch_count) in
        [(ProtocolKind::Zyzzyva, 4), (protocol, 4), (ProtocolKind::Zyzzyva, 1)]
    {
        fixture.barred_protocols = ProtocolKind::ALL.to_vec();
        fixture.barred_protocols.retain(|&other| other != allowed);
        run_shared_delays(fixture, &vec![0; epoch_count], &[]);
    }
    fixture.barred_protocols = barred_protocols;
}

fn assert_zyzzyva_stays(decisions: &[Decision]) {
    for Decision { configuration, reasons, .. } in decisions {
        assert_eq!(configuration.protocol, ProtocolKind::Zyzzyva, "{reasons:?}");
    }
}

#[test]
fn backlog_after_a_jump_of_the_round_trip_is_not_charged_to_the_running_arm() {
    let far = Network::Uniform { round_trip_ms: 50 };
    let mut fixture = Fixture::create_with_leader(Policy::Learned, far);
    measure_protocol(&mut fixture, ProtocolKind::HotStuff2);
    fixture.network = Network::Uniform { round_trip_ms: 5 };
    measure_protocol(&mut fixture, ProtocolKind::HotStuff2);
    // The latency shows the jump before the reported round trips do.
    assert_zyzzyva_stays(&run_shared_delays(&mut fixture, &[30, 60, 90], &[]));
    fixture.network = far;
    assert_zyzzyva_stays(&run_shared_delays(&mut fixture, &[900, 700, 450, 250, 90, 0, 0], &[]));
}

#[test]
fn overload_while_ten_members_catch_up_is_not_charged_to_the_running_arm() {
    let mut fixture = Fixture::new(Policy::Learned, Network::Uniform { round_trip_ms: 50 });
    (fixture.requests_per_s, fixture.link_capacity_per_s) = (150_000, 70_000);
    fixture.get_overhead_us =
        |configuration| 40_000 * u32::from(configuration.protocol == ProtocolKind::Leaderless);
    measure_protocol(&mut fixture, ProtocolKind::Leaderless);
    assert_zyzzyva_stays(&run_shared_delays(&mut fixture, &[600; 30], &COLLUDERS));
}

#[test]
fn rewards_correct_the_replay_of_leaderless_and_model_ignores_them() {
    let cases = [
        (Policy::Learned, 0, ProtocolKind::Leaderless),
        (Policy::Learned, 60_000, ProtocolKind::Zyzzyva),
        (Policy::Model, 60_000, ProtocolKind::Leaderless),
    ];
    for (has_jitter, (policy, overhead_us, expected)) in
        [true, false].into_iter().flat_map(|has_jitter| cases.map(|case| (has_jitter, case)))
    {
        let mut fixture = Fixture::new(policy, Network::Uniform { round_trip_ms: 56 });
        for epoch in 0..200 {
            // What was learned under one load holds under a higher one.
            fixture.requests_per_s = if epoch < 100 { 5_000 } else { 40_000 };
            let protocol = fixture.get_configuration().protocol;
            assert!(epoch < 10 || protocol == expected, "{policy}: {protocol} in epoch {epoch}");
            let delay_ms = overhead_us / 1_000 * u32::from(protocol == ProtocolKind::Leaderless);
            if has_jitter {
                // The reported jitter of 5 ms delays every protocol.
                run_shared_delays(&mut fixture, &[30 + delay_ms], &[]);
            } else {
                fixture.run_altered_epochs(1, |_, own| own.tail_latency_us += 1_000 * delay_ms);
            }
        }
    }
}

#[test]
fn rewards_select_coded_replication_below_the_load_limit() {
    let mut fixture = Fixture::create_with_leader(Policy::Learned, NEAR);
    (fixture.requests_per_s, fixture.link_capacity_per_s) = (30_000, 100_000);
    fixture.get_overhead_us =
        |configuration| 80_000 * u32::from(configuration.replication == Replication::Full);
    let epochs = fixture.run_epochs(100);
    assert_eq!(epochs[0].replication, Replication::Full);
    assert!(epochs[10..].iter().all(|epoch| epoch.replication == Replication::Coded));
}

/// With two cores, the thread that verifies saturates at a utilisation of 60%.
#[test]
fn rewards_lower_the_cpu_limit_so_that_lanes_anticipate_the_next_burst() {
    for (policy, is_learned) in [(Policy::Learned, true), (Policy::Model, false)] {
        let mut fixture = Fixture::create_with_leader(policy, NEAR);
        fixture.coded_cpu_percent = 60;
        for (requests_per_s, cpu_permille) in [(20_000, 240), (50_000, 600), (20_000, 240)] {
            (fixture.requests_per_s, fixture.cpu_permille) = (requests_per_s, cpu_permille);
            for index in 0..10 {
                let is_overloaded = cpu_permille == 600
                    && fixture.get_configuration().replication != Replication::Coded;
                assert!(index < 2 || is_overloaded == (cpu_permille == 600 && !is_learned));
                fixture.run_altered_epochs(1, |_, report| {
                    report.tail_latency_us += 200_000 * u32::from(is_overloaded);
                });
            }
        }
        let threshold = fixture.get_configuration().full_load_limit.unwrap();
        assert_eq!(threshold < 50_000 * 1_024, is_learned, "{policy}: {threshold}");
    }
}

#[test]
fn colluders_cannot_lower_a_limit_or_hide_an_overload() {
    for (overload_us, claim, expected) in
        [(0, u32::MAX, Replication::Full), (200_000, 1, Replication::Coded)]
    {
        let mut fixture = Fixture::create_with_leader(Policy::Learned, NEAR);
        (fixture.cpu_permille, fixture.coded_cpu_percent) = (600, 60);
        for epoch in 0..40 {
            let mode = fixture.get_configuration().replication;
            assert!(epoch < 6 || mode == expected, "{mode} in epoch {epoch}");
            fixture.run_altered_epochs(1, |member, report| {
                report.tail_latency_us += overload_us * u32::from(mode != Replication::Coded);
                if COLLUDERS.contains(&member) {
                    (report.tail_latency_us, report.backlog_request_count) = (claim, claim);
                    report.cpu_permille = claim as u16;
                }
            });
        }
    }
}

#[test]
fn busy_leader_is_replaced_only_if_the_terminals_wait_longer_under_it() {
    let overheads: [fn(&EpochConfiguration) -> u32; 2] =
        [|_| 25_000, |configuration| 25_000 * u32::from(configuration.leader_order[0] == 0)];
    for (get_overhead_us, is_kept) in overheads.into_iter().zip([true, false]) {
        let mut fixture = Fixture::create_with_leader(Policy::Learned, NEAR);
        fixture.get_overhead_us = get_overhead_us;
        let epochs = fixture.run_altered_epochs(100, |member, report| {
            report.cpu_permille = if member == 0 { 900 } else { 300 };
        });
        assert!(epochs[12..].iter().all(|epoch| (epoch.leader_order[0] == 0) == is_kept));
    }
}

#[test]
fn no_arm_is_tried_whose_prediction_exceeds_the_measured_latency() {
    let far = Network::Uniform { round_trip_ms: 200 };
    let mut fixture = Fixture::create_with_leader(Policy::Learned, far);
    fixture.cpu_permille = 800;
    fixture.get_overhead_us = |_| 70_000;
    assert!(fixture.run_epochs(300).iter().all(|epoch| epoch.protocol == ProtocolKind::Zyzzyva));
}

#[test]
fn rewards_correct_the_prior_although_the_load_changes_in_every_epoch() {
    for rates in [[5_000, 5_000], [5_000, 20_000]] {
        let mut fixture = Fixture::new(Policy::Learned, Network::Uniform { round_trip_ms: 56 });
        for requests_per_s in rates.into_iter().cycle().take(100) {
            fixture.requests_per_s = requests_per_s;
            run_shared_delays(&mut fixture, &[0], &[]);
        }
        let protocol = fixture.get_configuration().protocol;
        assert!(protocol == ProtocolKind::Leaderless, "{protocol} runs at {rates:?}");
    }
}

/// Runs 300 epochs at the loads of `get_rate`, and lists their protocols. `slow_protocol` adds 100 ms,
/// and the load 1 ms for each 1,000 requests a second.
fn run_varying_load(
    fixture: &mut Fixture,
    slow_protocol: Option<ProtocolKind>,
    get_rate: impl Fn(&EpochConfiguration) -> u64,
) -> Vec<ProtocolKind> {
    let run_epoch = |_| {
        let protocol = fixture.get_configuration().protocol;
        fixture.requests_per_s = get_rate(fixture.get_configuration());
        let delay_ms = 100 * u32::from(Some(protocol) == slow_protocol);
        run_shared_delays(fixture, &[delay_ms + fixture.requests_per_s as u32 / 1_000], &[]);
        fixture.learner = decode(&encode(&fixture.learner)).unwrap();
        protocol
    };
    (0..300).map(run_epoch).collect()
}

#[test]
fn members_that_vary_the_load_cannot_hide_a_slow_protocol() {
    let loads: [fn(Epoch) -> u64; 8] = [
        |epoch| [5_000, 20_000][epoch as usize / 3 % 2],
        |epoch| [5_000, 20_000][epoch as usize / 4 % 2],
        |epoch| [5_000, 20_000][epoch as usize / 5 % 2],
        |epoch| [5_000, 20_000][epoch as usize % 2],
        |epoch| [20_000, 5_000][epoch as usize % 2],
        |epoch| [5_000, 12_000, 30_000][epoch as usize % 3],
        |epoch| [5_000, 20_000][epoch as usize / 2 % 2],
        |epoch| 5_000 + 100 * u64::from(hash_value("load", &epoch).0[0]),
    ];
    for (index, get_rate) in loads.into_iter().enumerate() {
        let mut fixture = Fixture::create_with_leader(Policy::Learned, NEAR);
        let slow_protocol = ProtocolKind::Zyzzyva;
        let protocols =
            run_varying_load(&mut fixture, Some(slow_protocol), |next| get_rate(next.epoch));
        let slow_count = protocols.iter().filter(|&&protocol| protocol == slow_protocol).count();
        assert!(slow_count <= 30, "load {index}: slow_count is {slow_count} of 300 epochs");
    }
}

/// The members load every epoch of the best protocol more than those of the others.
#[test]
fn members_that_vary_the_load_cannot_frame_a_protocol() {
    for rates in [[40_000, 5_000], [40_000, 15_000]] {
        let mut fixture = Fixture::create_with_leader(Policy::Learned, NEAR);
        let protocols = run_varying_load(&mut fixture, None, |next| match next.protocol {
            ProtocolKind::Zyzzyva => [rates[0], 100_000][next.epoch as usize % 2],
            _ => rates[1],
        });
        let other_count = protocols.iter().filter(|&&other| other != ProtocolKind::Zyzzyva).count();
        assert!(other_count <= 20, "other_count is {other_count} of 300 epochs at {rates:?}");
    }
}
