//! Leaders that are reported late after false reports have used up the back-off of replacements.

use std::ops::Range;

use wulan_types::*;

use crate::fixture::*;

const PBFT: Policy = Policy::Fixed(ProtocolKind::Pbft);
const UNIFORM: Network = Network::Uniform { round_trip_ms: 40 };
/// Within the limit of a monitor, so it draws no complaint.
const EXCESS_US: u32 = 40_000;

/// Runs an epoch in which every member reports the leader late, as faulty lanes can make them do.
/// Returns whether the leader is replaced.
fn run_reported_epoch(fixture: &mut Fixture, alter_report: impl Fn(usize, &mut Report)) -> bool {
    let leader = fixture.get_leader();
    fixture.run_altered_epochs(1, |member, report| {
        report.leader_delay = Some(LeaderDelay { leader, excess_us: EXCESS_US.into() });
        alter_report(member, report);
    });
    fixture.learner = decode(&encode(&fixture.learner)).unwrap();
    fixture.get_leader() != leader
}

fn run_slow_epoch(fixture: &mut Fixture, slowed_members: Range<usize>) -> bool {
    run_reported_epoch(fixture, |member, report| {
        report.median_latency_us += EXCESS_US * u32::from(slowed_members.contains(&member));
    })
}

/// Returns a cluster whose leader has just been replaced, with the longest back-off.
fn use_up_backoff(policy: Policy, network: Network, version: RulesVersion) -> Fixture {
    let mut fixture = Fixture::create_with_rules(policy, network, version);
    fixture.barred_protocols = vec![ProtocolKind::Leaderless];
    (0..120).for_each(|_| _ = run_slow_epoch(&mut fixture, 0..0));
    while !run_slow_epoch(&mut fixture, 0..0) {}
    fixture
}

/// Returns for how many epochs the leader slows `slowed_members` until it is replaced.
fn measure_term(fixture: &mut Fixture, slowed_members: Range<usize>) -> usize {
    1 + (0..200).take_while(|_| !run_slow_epoch(fixture, slowed_members.clone())).count()
}

#[test]
fn leader_that_f_plus_one_members_report_late_is_replaced_soon_after_false_reports() {
    for (policy, slowed_members) in [(PBFT, 10..31), (PBFT, 20..31), (Policy::Learned, 10..31)] {
        let [released_count, epoch_count] = [5, 6].map(|version| {
            measure_term(&mut use_up_backoff(policy, UNIFORM, version), slowed_members.clone())
        });
        assert!(
            released_count == 128 && epoch_count <= 4,
            "{released_count} and {epoch_count} epochs under {policy} with {slowed_members:?}"
        );
    }
}

#[test]
fn each_of_five_slow_leaders_in_a_row_is_replaced_within_ten_epochs() {
    let mut fixture = use_up_backoff(PBFT, UNIFORM, LATEST_RULES_VERSION);
    let epoch_counts = [(); 5].map(|()| measure_term(&mut fixture, 10..31));
    assert!(epoch_counts.iter().all(|&count| count <= 10), "{epoch_counts:?}");
}

/// The members' load slows the cluster for four epochs at a time, and once overloads it.
#[test]
fn short_slowdowns_do_not_protect_a_later_slow_leader() {
    let mut fixture = use_up_backoff(PBFT, UNIFORM, LATEST_RULES_VERSION);
    let replacements = (0..1_000).filter(|epoch| {
        run_slow_epoch(&mut fixture, if epoch % 6 < 4 { 0..REPLICA_COUNT } else { 0..0 })
    });
    let replacement_count = replacements.count();
    assert!(replacement_count <= 108, "replacement_count is {replacement_count}");
    for _ in 0..5 {
        run_reported_epoch(&mut fixture, |_, report| report.median_latency_us = u32::MAX);
    }
    let epoch_count = measure_term(&mut fixture, 10..31);
    assert!(epoch_count <= 10, "epoch_count is {epoch_count}");
}

/// Returns the replacements in the second 500 of 1,000 epochs.
fn count_late_replacements(
    network: Network,
    alter_report: impl Fn(Epoch, usize, &mut Report),
) -> usize {
    let mut fixture = use_up_backoff(PBFT, network, LATEST_RULES_VERSION);
    let replacements = (0..1_000).filter(|&epoch| {
        run_reported_epoch(&mut fixture, |member, report| alter_report(epoch, member, report))
    });
    replacements.filter(|&epoch| epoch >= 500).count()
}

#[test]
fn slowdown_that_no_leader_ends_stops_causing_replacements() {
    let count = count_late_replacements(UNIFORM, |_, _, report| report.median_latency_us *= 5);
    assert!(count <= 4, "count is {count}");
}

#[test]
fn false_latencies_and_links_cannot_churn_leaders() {
    for network in [UNIFORM, Network::Sites] {
        let count = count_late_replacements(network, |epoch, member, report| {
            if COLLUDERS.contains(&member) {
                let is_raised = epoch % 10 < 5;
                report.median_latency_us = if is_raised { u32::MAX } else { 1 };
                let get_claim = |us: u32| if is_raised { us / 2 } else { 2 * us };
                report.round_trip_us.iter_mut().for_each(|us| *us = get_claim(*us));
            }
        });
        assert!(count <= 4, "count is {count}");
    }
}

#[test]
fn false_latencies_and_one_slow_link_move_the_leader_once_more_in_128_epochs() {
    let count = count_late_replacements(UNIFORM, |epoch, member, report| {
        let slow_member = 10 + epoch as usize / 10 % 21;
        let is_slowed = (member < 10 || member == slow_member) && epoch % 10 < 5;
        report.median_latency_us += EXCESS_US * u32::from(is_slowed);
    });
    assert!(count <= 8, "count is {count}");
}

#[test]
fn slowdown_without_reports_of_the_leader_replaces_nobody() {
    let mut fixture = use_up_backoff(PBFT, UNIFORM, LATEST_RULES_VERSION);
    let leader = fixture.get_leader();
    let epochs = fixture.run_altered_epochs(30, |member, report| {
        report.median_latency_us += EXCESS_US;
        report.leader_delay = (member < 10).then_some(LeaderDelay { leader, excess_us: 45_000 });
    });
    assert!(epochs.iter().all(|epoch| epoch.leader_order[0] == leader));
}

#[test]
#[should_panic(expected = "the slow leader stays")] // journal/bugs/k30-bounded-slowdowns.md
fn leader_that_slows_a_minority_again_is_replaced_soon() {
    let mut fixture = use_up_backoff(PBFT, UNIFORM, LATEST_RULES_VERSION);
    for _ in 0..8 {
        (0..4).for_each(|_| _ = run_slow_epoch(&mut fixture, 0..0));
        let epoch_count = measure_term(&mut fixture, 20..31);
        assert!(epoch_count <= 10, "the slow leader stays for {epoch_count} epochs");
    }
}
