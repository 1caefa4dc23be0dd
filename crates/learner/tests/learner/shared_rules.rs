//! The tuning and the leader rules that every policy shares.

use std::collections::BTreeSet;

use wulan_types::*;

use crate::fixture::*;

const NEAR: Network = Network::Uniform { round_trip_ms: 5 };
const PBFT: Policy = Policy::Fixed(ProtocolKind::Pbft);

#[test]
fn rotation_visits_all_ordered_pairs_even_without_reports() {
    let mut fixture = Fixture::new(Policy::Rotate, NEAR);
    let mut pairs = BTreeSet::new();
    for _ in 0..49 {
        let previous = fixture.get_configuration().protocol;
        let record = fixture.decide_with(|input| input.reports.clear());
        pairs.insert((previous, record.decision.configuration.protocol));
    }
    assert_eq!(pairs.len(), 49);
}

#[test]
fn forest_tries_every_protocol_and_settles_on_the_best() {
    for has_tail in [true, false] {
        let mut fixture = Fixture::new(Policy::Forest, Network::Uniform { round_trip_ms: 50 });
        let epochs = fixture
            .run_altered_epochs(80, |_, report| report.tail_latency_us *= u32::from(has_tail));
        let early: BTreeSet<_> = epochs[..60].iter().map(|epoch| epoch.protocol).collect();
        assert_eq!(early.len(), ProtocolKind::ALL.len());
        assert!(epochs[60..].iter().all(|epoch| epoch.protocol == ProtocolKind::Leaderless));
    }
}

#[test]
fn leader_stays_until_it_fails_and_then_goes_to_the_back() {
    let failures: [fn(&mut DecisionInput, &[ReplicaId]); 5] = [
        |input, order| input.alarms.push(Alarm::SlowLeader(order[0])),
        |input, order| {
            (input.alarms, input.reports) = (vec![Alarm::Equivocation(order[0])], Vec::new())
        },
        |input, order| input.last_proposer = Some(order[1]),
        |input, order| input.barred_leaders.push(order[0]),
        |input, order| {
            (input.lane_batch_counts[usize::from(order[0])], input.last_proposer) = (0, None)
        },
    ];
    for fail_leader in failures {
        let mut fixture = Fixture::new(PBFT, Network::Sites);
        assert!(fixture.run_epochs(5).iter().all(|epoch| epoch.leader_order[0] == 2));
        let order = fixture.get_configuration().leader_order.clone();
        let record = fixture.decide_with(|input| fail_leader(input, &order));
        let next = record.decision.configuration;
        assert_eq!((next.leader_order[30], next.trusted_count), (2, 23));
        let epochs = fixture.run_epochs(100);
        // A successor that was chosen without reports may be moved once.
        let mut leaders: Vec<_> =
            [&next].into_iter().chain(&epochs).map(|epoch| epoch.leader_order[0]).collect();
        leaders.dedup();
        assert!(leaders.len() <= 1 + usize::from(record.input.reports.is_empty()), "{leaders:?}");
        assert!(epochs[4..].iter().all(|epoch| epoch.leader_order[0] == fixture.get_leader()));
        assert_eq!(
            (get_site(fixture.get_leader().into()), fixture.get_leader() == 2),
            ('c', false)
        );
        // The seven members of sites d and e are remote.
        assert_eq!(fixture.get_configuration().trusted_count, 24);
    }
}

#[test]
fn successor_is_not_replaced_by_a_member_that_has_crashed_with_the_leader() {
    let mut fixture = Fixture::new(PBFT, Network::Sites);
    fixture.run_epochs(5);
    let is_crashed = |member: ReplicaId| get_site(member.into()) == 'c';
    let order = fixture.get_configuration().leader_order.clone();
    let record = fixture.decide_with(|input| {
        input.last_proposer = order.iter().copied().find(|&member| !is_crashed(member));
        input.reports.retain(|report| !is_crashed(report.signer));
    });
    assert!(!is_crashed(record.decision.configuration.leader_order[0]));
}

#[test]
fn failing_leaders_never_repeat_before_all_have_led() {
    let mut fixture = Fixture::new(PBFT, NEAR);
    let mut leaders = BTreeSet::new();
    for _ in 0..REPLICA_COUNT {
        let leader = fixture.get_leader();
        assert!(leaders.insert(leader));
        fixture.decide_with(|input| input.alarms.push(Alarm::SlowLeader(leader)));
    }
    assert_eq!(fixture.get_configuration().trusted_count, 21);
}

#[test]
fn leader_stays_although_every_member_has_failed_before() {
    let mut fixture = Fixture::new(PBFT, NEAR);
    for _ in 0..REPLICA_COUNT {
        let leader = fixture.get_leader();
        fixture.decide_with(|input| input.alarms.push(Alarm::SlowLeader(leader)));
    }
    let leader = fixture.get_leader();
    assert!(fixture.run_epochs(10).iter().all(|epoch| epoch.leader_order[0] == leader));
}

/// Returns the leader after an epoch in which `reporter_count` members report the present one late.
fn report_late_leader(fixture: &mut Fixture, reporter_count: usize) -> ReplicaId {
    let delay = LeaderDelay { leader: fixture.get_leader(), excess_us: 45_000 };
    fixture.decide_with(|input| {
        for report in &mut input.reports[..reporter_count] {
            report.value.leader_delay = Some(delay);
        }
    });
    fixture.get_leader()
}

#[test]
fn leader_that_f_plus_one_members_report_late_is_replaced_but_reports_cannot_churn_leaders() {
    let mut fixture = Fixture::new(PBFT, NEAR);
    fixture.run_epochs(3);
    assert!((0..20).all(|_| report_late_leader(&mut fixture, 10) == 0));
    let mut leaders: Vec<_> = (0..1_000).map(|_| report_late_leader(&mut fixture, 11)).collect();
    assert_ne!(leaders[0], 0);
    leaders.drain(..500);
    leaders.dedup();
    assert!(leaders.len() <= 5, "{leaders:?}");
}

#[test]
fn lost_view_without_complaints_excludes_nobody() {
    let mut fixture = Fixture::new(PBFT, NEAR);
    let successor = fixture.run_epochs(3)[2].leader_order[2];
    let record = fixture.decide_with(|input| input.last_proposer = Some(successor));
    assert_eq!(usize::from(record.decision.configuration.trusted_count), REPLICA_COUNT - 2);
    let next = &fixture.run_epochs(2)[1];
    assert_eq!((next.leader_order[0], usize::from(next.trusted_count)), (successor, REPLICA_COUNT));
}

#[test]
fn excluded_leader_ranks_behind_a_slow_voter() {
    let mut fixture = Fixture::new(Policy::Fixed(ProtocolKind::HotStuff2), NEAR);
    fixture.decide_with(|input| input.alarms.push(Alarm::SlowLeader(5)));
    let next = &fixture.run_altered_epochs(5, |_, report| report.vote_lag_us[3] = 150_000)[4];
    assert_eq!(next.leader_order[29..], [3, 5]);
}

#[test]
fn mute_member_ranks_behind_an_excluded_leader_from_rules_version_7() {
    for (version, expected) in [(6, [3, 5]), (7, [5, 3])] {
        let mut fixture = Fixture::create_with_rules(PBFT, NEAR, version);
        fixture.decide_with(|input| input.alarms.push(Alarm::SlowLeader(5)));
        let next = &fixture.run_altered_epochs(5, |_, report| report.vote_lag_us[3] = u32::MAX)[4];
        assert_eq!(next.leader_order[29..], expected);
    }
}

#[test]
fn censor_cannot_put_its_colluders_at_the_front() {
    let mut fixture = Fixture::new(PBFT, NEAR);
    fixture.run_epochs(2);
    let record = fixture.decide_with(|input| input.lane_batch_counts[10..].fill(0));
    assert_eq!(usize::from(record.decision.configuration.trusted_count), REPLICA_COUNT);
}

#[test]
fn slow_voter_leaves_the_active_quorum_and_ends_the_fast_path_wait() {
    let mut fixture = Fixture::new(Policy::Fixed(ProtocolKind::Sbft), NEAR);
    assert!(fixture.run_epochs(2)[1].fast_path_wait_us > 0);
    let next = &fixture.run_altered_epochs(1, |_, report| report.vote_lag_us[3] = 150_000)[0];
    assert_eq!((next.leader_order[30], next.fast_path_wait_us), (3, 0));
    assert!(fixture.run_epochs(1)[0].fast_path_wait_us > 0);
}

#[test]
fn vote_lags_of_a_leader_change_blame_nobody() {
    let mut fixture = Fixture::new(PBFT, NEAR);
    fixture.decide_with(|input| input.alarms.push(Alarm::SlowLeader(0)));
    let leader = fixture.get_leader();
    let epochs = fixture
        .run_altered_epochs(2, |_, report| report.vote_lag_us[usize::from(leader)] = 150_000);
    assert_eq!(epochs[0].leader_order[0], leader);
    assert_ne!(epochs[1].leader_order[0], leader);
}

#[test]
fn lane_is_delayed_only_on_the_report_of_a_correct_member() {
    for (reporter_count, expected) in [(10, vec![]), (11, vec![7])] {
        let epochs = Fixture::new(PBFT, NEAR).run_altered_epochs(1, |member, report| {
            report.lane_fetch_counts[7] = if member < reporter_count { 50 } else { 0 };
        });
        assert_eq!(epochs[0].delayed_lanes, expected);
    }
}

#[test]
fn intervals_follow_the_round_trip_and_leave_cpu_pressure_to_the_tick() {
    let get_interval = |fixture: &mut Fixture| fixture.run_epochs(30)[29].block_interval_us / 1_000;
    let mut fixture = Fixture::new(PBFT, Network::Uniform { round_trip_ms: 200 });
    assert!((15..=20).contains(&get_interval(&mut fixture)));
    assert!(fixture.get_configuration().max_duration_us > SECOND);
    fixture.network = NEAR;
    assert!((8..=10).contains(&get_interval(&mut fixture)));
    fixture.cpu_permille = 1_000;
    assert!((8..=10).contains(&get_interval(&mut fixture)));
}

#[test]
fn every_policy_obeys_the_protocol_rules() {
    let mut barred = ProtocolKind::ALL.to_vec();
    barred.retain(|&protocol| protocol != ProtocolKind::Prime);
    for policy in [Policy::Learned, Policy::Forest, Policy::Rotate, PBFT, Policy::WaitingZyzzyva] {
        let mut fixture = Fixture::new(policy, NEAR);
        for (rules, expected) in [
            (
                ProtocolRules { pinned: Some(ProtocolKind::Sbft), barred: vec![] },
                ProtocolKind::Sbft,
            ),
            (ProtocolRules { pinned: None, barred: barred.clone() }, ProtocolKind::Prime),
        ] {
            for _ in 0..8 {
                let previous = fixture.get_configuration().protocol;
                let record = fixture.decide_with(|input| input.protocol_rules = rules.clone());
                assert_eq!(record.decision.configuration.protocol, expected, "policy {policy}");
                let reasons = wulan_learner::describe_reasons(&record.decision.reasons);
                if previous != expected {
                    let cause = match rules.pinned {
                        Some(pinned) => format!("the consortium has pinned {pinned}"),
                        None => format!("the consortium's rules exclude {previous}"),
                    };
                    assert!(reasons.starts_with(&cause), "policy {policy}: {reasons}");
                }
            }
        }
    }
}

#[test]
fn every_policy_obeys_a_pinned_replication_mode() {
    let partial = Policy::FixedWith(ProtocolKind::Pbft, Replication::Partial);
    for policy in [Policy::Learned, Policy::Forest, Policy::Rotate, PBFT, partial] {
        let mut fixture = Fixture::new(policy, NEAR);
        for expected in Replication::ALL.into_iter().flat_map(|mode| [mode; 8]) {
            let record = fixture.decide_with(|input| input.pinned_replication = Some(expected));
            let next = record.decision.configuration;
            assert_eq!(
                (next.replication, next.full_load_limit),
                (expected, None),
                "policy {policy}"
            );
        }
    }
}

#[test]
fn stored_partial_policy_or_pin_runs_as_coded() {
    let partial = Replication::Partial;
    for (policy, pin) in [
        (Policy::FixedWith(ProtocolKind::Pbft, partial), None),
        (Policy::WaitingZyzzyvaWith(partial), None),
        (Policy::Learned, Some(partial)),
        (Policy::Rotate, Some(partial)),
        (PBFT, Some(partial)),
    ] {
        let record = Fixture::new(policy, NEAR).decide_with(|input| input.pinned_replication = pin);
        assert_eq!(record.decision.configuration.replication, Replication::Coded, "{policy}");
    }
}

/// The colluders have the shortest links. The one that leads lengthens them, or votes late.
#[test]
fn members_that_are_slow_only_while_they_lead_cannot_make_the_leader_thrash() {
    let attacks = [1, 2, 10].map(|count| [(count, 120_000, 0), (count, 20_000, 150_000)]);
    for attack @ (colluder_count, leader_round_trip_us, vote_lag_us) in attacks.concat() {
        let mut fixture = Fixture::new(PBFT, Network::Uniform { round_trip_ms: 60 });
        let (colluders, mut leaders) = (&COLLUDERS[..colluder_count], Vec::new());
        for _ in 0..1_000 {
            let leader = usize::from(fixture.get_leader());
            fixture.run_altered_epochs(1, |member, report| {
                for peer in (0..REPLICA_COUNT).filter(|&peer| peer != member) {
                    let ends = [member, peer].into_iter().filter(|end| colluders.contains(end));
                    let claims =
                        ends.map(|end| if end == leader { leader_round_trip_us } else { 20_000 });
                    report.round_trip_us[peer] = claims.max().unwrap_or(60_000);
                }
                report.vote_lag_us[leader] = vote_lag_us * u32::from(colluders.contains(&leader));
            });
            leaders.push(leader);
        }
        leaders.dedup();
        assert!((3..=100).contains(&leaders.len()), "{} terms with {attack:?}", leaders.len());
    }
}

#[test]
fn delays_that_faulty_lanes_explain_do_not_protect_a_leader_beyond_the_limit() {
    let mut fixture = Fixture::new(PBFT, NEAR);
    (0..150).for_each(|_| _ = report_late_leader(&mut fixture, 11));
    let mut report_delays = |beyond_limit_count: usize| {
        let leader = fixture.get_leader();
        fixture.run_altered_epochs(1, |member, report| {
            let excess_us = if member < beyond_limit_count { 200_000 } else { 50_000 };
            report.leader_delay = (member < 15).then_some(LeaderDelay { leader, excess_us });
        });
        fixture.learner = decode(&encode(&fixture.learner)).unwrap();
        fixture.get_leader() != leader
    };
    assert!(!(0..10).any(|_| report_delays(10)), "ten reports bypass the back-off");
    assert!(report_delays(11), "the leader beyond the limit stays");
    let replacement_count = (0..1_000).filter(|_| report_delays(11)).count();
    assert!(replacement_count <= 14, "replacement_count is {replacement_count}");
}

/// Returns whether the leader is replaced after `reporters` have reported it beyond the limit.
fn report_delay_beyond_limit(fixture: &mut Fixture, reporters: &[usize]) -> bool {
    let leader = fixture.get_leader();
    fixture.run_altered_epochs(1, |member, report| {
        let delay = LeaderDelay { leader, excess_us: 200_000 };
        report.leader_delay = reporters.contains(&member).then_some(delay);
    });
    fixture.learner = decode(&encode(&fixture.learner)).unwrap();
    fixture.get_leader() != leader
}

#[test]
fn false_reports_and_a_slow_link_do_not_protect_a_leader_that_other_members_report() {
    let mut fixture = Fixture::new(PBFT, NEAR);
    (0..150).for_each(|_| _ = report_delay_beyond_limit(&mut fixture, &Vec::from_iter(0..11)));
    let is_replaced = report_delay_beyond_limit(&mut fixture, &Vec::from_iter(0..21));
    assert!(!is_replaced, "ten further reports bypass the back-off");
    let is_replaced = report_delay_beyond_limit(&mut fixture, &Vec::from_iter(11..22));
    assert!(is_replaced, "the leader beyond the limit stays");
}

#[test]
fn liars_that_join_another_slow_link_in_each_epoch_cannot_churn_leaders() {
    let mut fixture = Fixture::new(PBFT, NEAR);
    let replacements = (10..REPLICA_COUNT).cycle().take(1_000).filter(|&slow_member| {
        report_delay_beyond_limit(&mut fixture, &Vec::from_iter((0..10).chain([slow_member])))
    });
    let replacement_count = replacements.count();
    assert!(replacement_count <= 14, "replacement_count is {replacement_count}");
}

#[test]
fn interval_fits_the_uplink_whatever_colluders_report() {
    for (policy, claim) in [(PBFT, 0), (PBFT, u16::MAX), (Policy::Learned, 0)] {
        let mut fixture = Fixture::new(policy, NEAR);
        fixture.requests_per_s = 0;
        // The time for which one block occupies the uplink.
        for (block_us, expected_us) in [(9_000, 27_000..90_000), (500, 9_000..10_000)] {
            for epoch in 0..30 {
                let interval_us = fixture.get_configuration().block_interval_us;
                assert!(epoch < 4 || expected_us.contains(&interval_us), "{policy}: {interval_us}");
                let permille = (1_000 * block_us / interval_us) as u16;
                fixture.run_altered_epochs(1, |member, report| {
                    report.egress_permille =
                        if COLLUDERS.contains(&member) { claim } else { permille };
                });
            }
        }
    }
}
