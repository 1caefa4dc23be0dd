//! Members that see each decision, and choose their load to hide a slow protocol or to cause switches.
//! A *trial* is the epochs in which another protocol runs, to be compared with the slow one.

use wulan_types::ProtocolKind::{CheapBft, HotStuff2, Leaderless, Pbft, Sbft, Zyzzyva};
use wulan_types::*;

use crate::fixture::*;

/// Returns the requests a second, given the epoch and how many epochs in a row the slow protocol has
/// run, including that one.
type LoadStrategy = fn(Epoch, u64) -> u64;

/// In each list the first protocol starts, and it is speculative.
const SPECULATIVE_PORTFOLIOS: [&[ProtocolKind]; 5] = [
    &[Leaderless, Zyzzyva, Pbft],
    &[Leaderless, Sbft, CheapBft],
    &[CheapBft, Sbft],
    &[CheapBft, HotStuff2],
    &[Sbft, HotStuff2],
];
const CONSTANT_LOAD: LoadStrategy = |_, _| 2_000;
const LOAD_IN_TRIALS: LoadStrategy = |_, run_length| if run_length == 0 { 8_000 } else { 2_000 };
const LOAD_IN_AND_AFTER_TRIALS: LoadStrategy = |_, run_length| match run_length {
    0 => 8_000,
    1..=3 => 20_000,
    _ => 2_000,
};
/// Each pair of consecutive loads recurs only after 25 epochs.
const DE_BRUIJN_LOAD: LoadStrategy = |epoch, _| {
    let indexes = [0, 0, 1, 0, 2, 0, 3, 0, 4, 1, 1, 2, 1, 3, 1, 4, 2, 2, 3, 2, 4, 3, 3, 4, 4];
    [500, 2_200, 5_000, 9_500, 17_000][indexes[epoch as usize % indexes.len()]]
};
const PAUSE_IN_TRIALS: LoadStrategy = |_, run_length| if run_length == 0 { 2_000 } else { 8_000 };
const SATURATION_IN_TRIALS: LoadStrategy =
    |_, run_length| if run_length == 0 { 44_000 } else { 2_000 };
/// This load makes every protocol as slow as the slow one.
const SLOWING_RATE: u64 = 7_000;
const DELAY_IN_TRIALS: LoadStrategy =
    |_, run_length| if run_length == 0 { SLOWING_RATE } else { 2_000 };
const SIMILAR_RATE_IN_TRIALS: LoadStrategy =
    |_, run_length| if run_length == 0 { SLOWING_RATE } else { SLOWING_RATE * 3 / 4 };
const NEAR_RATE_IN_TRIALS: LoadStrategy =
    |_, run_length| if run_length == 0 { SLOWING_RATE } else { SLOWING_RATE * 9 / 10 };
/// The load is equal in every comparison that follows a switch.
const NEAR_RATE_IN_AND_AFTER_TRIALS: LoadStrategy =
    |_, run_length| if run_length <= 4 { SLOWING_RATE } else { SLOWING_RATE * 9 / 10 };

fn create_fixture(allowed_protocols: &[ProtocolKind], version: RulesVersion) -> Fixture {
    let network = Network::Uniform { round_trip_ms: 60 };
    let mut fixture = Fixture::create_with_rules(Policy::Learned, network, version);
    fixture.barred_protocols = ProtocolKind::ALL.to_vec();
    fixture.barred_protocols.retain(|protocol| !allowed_protocols.contains(protocol));
    (fixture.requests_per_s, fixture.link_capacity_per_s) = (2_000, 45_000);
    assert_eq!(fixture.run_epochs(20)[19].protocol, allowed_protocols[0]);
    fixture
}

/// The first of `allowed_protocols` becomes 300 ms slower. Returns in how many epochs it then runs.
fn count_slow_epochs(
    allowed_protocols: &[ProtocolKind],
    get_load: LoadStrategy,
    version: RulesVersion,
    epoch_count: Epoch,
) -> usize {
    let mut fixture = create_fixture(allowed_protocols, version);
    let (mut run_length, mut slow_epoch_count) = (20, 0);
    for epoch in 0..epoch_count {
        let is_slow = fixture.get_configuration().protocol == allowed_protocols[0];
        run_length = if is_slow { run_length + 1 } else { 0 };
        slow_epoch_count += usize::from(is_slow);
        fixture.requests_per_s = get_load(epoch, run_length);
        let is_delayed = is_slow || fixture.requests_per_s == SLOWING_RATE;
        fixture.get_overhead_us = if is_delayed { |_| 300_000 } else { |_| 0 };
        fixture.run_epochs(1);
        fixture.learner = decode(&encode(&fixture.learner)).unwrap();
    }
    slow_epoch_count
}

/// The slow protocol may run in `max_epoch_count` of 100 epochs.
fn assert_slow_protocol_ends(
    allowed_protocols: &[ProtocolKind],
    get_load: LoadStrategy,
    max_epoch_count: usize,
) {
    let slow_epoch_count =
        count_slow_epochs(allowed_protocols, get_load, LATEST_RULES_VERSION, 100);
    assert!(
        slow_epoch_count <= max_epoch_count,
        "the slow protocol stays: slow_epoch_count is {slow_epoch_count} with {allowed_protocols:?}"
    );
}

fn assert_every_slow_protocol_ends(get_load: LoadStrategy, max_epoch_count: usize) {
    for allowed_protocols in SPECULATIVE_PORTFOLIOS.into_iter().chain([&[Zyzzyva, Pbft][..]]) {
        assert_slow_protocol_ends(allowed_protocols, get_load, max_epoch_count);
    }
}

#[test]
fn charge_of_a_slow_protocol_is_not_the_prior_of_the_others() {
    assert_every_slow_protocol_ends(CONSTANT_LOAD, 5);
}

#[test]
fn trial_that_is_faster_at_a_higher_load_ends_a_slow_protocol() {
    assert_every_slow_protocol_ends(LOAD_IN_TRIALS, 5);
    assert_every_slow_protocol_ends(LOAD_IN_AND_AFTER_TRIALS, 10);
}

#[test]
fn loads_that_rarely_recur_cannot_hide_a_slow_protocol() {
    assert_every_slow_protocol_ends(DE_BRUIJN_LOAD, 30);
}

#[test]
fn inconclusive_trials_cannot_keep_a_slow_speculative_protocol() {
    for allowed_protocols in SPECULATIVE_PORTFOLIOS {
        assert_slow_protocol_ends(allowed_protocols, PAUSE_IN_TRIALS, 12);
        assert_slow_protocol_ends(allowed_protocols, SATURATION_IN_TRIALS, 12);
    }
    assert_slow_protocol_ends(SPECULATIVE_PORTFOLIOS[0], DELAY_IN_TRIALS, 12);
}

#[test]
fn load_that_pauses_only_in_trials_cannot_keep_a_slow_robust_protocol() {
    assert_slow_protocol_ends(&[Zyzzyva, Pbft], PAUSE_IN_TRIALS, 12);
    assert_slow_protocol_ends(&[Zyzzyva, Pbft], SATURATION_IN_TRIALS, 12);
}

#[test]
fn load_that_slows_only_trials_cannot_keep_a_slow_robust_protocol() {
    assert_slow_protocol_ends(&[Zyzzyva, Pbft], DELAY_IN_TRIALS, 12);
    // The longer run outlasts three residuals.
    let [released_count, slow_epoch_count] =
        [5, 6].map(|version| count_slow_epochs(&[Zyzzyva, Pbft], DELAY_IN_TRIALS, version, 2_000));
    assert!(
        released_count > 1_000 && slow_epoch_count <= 40,
        "{released_count}, {slow_epoch_count}"
    );
}

#[test]
fn slightly_higher_load_in_trials_cannot_keep_a_slow_robust_protocol() {
    assert_slow_protocol_ends(&[Zyzzyva, Pbft], SIMILAR_RATE_IN_TRIALS, 30);
    for get_load in [NEAR_RATE_IN_TRIALS, NEAR_RATE_IN_AND_AFTER_TRIALS] {
        for allowed_protocols in [&[Zyzzyva, Pbft][..], &[Leaderless, Zyzzyva], &[Sbft, HotStuff2]]
        {
            let [released_count, slow_epoch_count] =
                [5, 6].map(|version| count_slow_epochs(allowed_protocols, get_load, version, 160));
            assert!(
                released_count > 150 && slow_epoch_count <= 30,
                "{released_count} and {slow_epoch_count} epochs with {allowed_protocols:?}"
            );
        }
    }
}

/// Every protocol is slow, and the load of each epoch is up to 30% from its mean.
#[test]
fn varying_honest_load_rarely_charges_a_common_error_to_the_best_protocol() {
    for allowed_protocols in [&[Zyzzyva, Pbft][..], &[Leaderless, Zyzzyva, Pbft]] {
        let mut fixture = create_fixture(allowed_protocols, LATEST_RULES_VERSION);
        fixture.get_overhead_us = |_| 300_000;
        let other_epochs = (0..1_000_u64).filter(|epoch| {
            fixture.requests_per_s = 5_600 + 19 * u64::from(hash_value("load", epoch).0[0]);
            fixture.run_epochs(1)[0].protocol != allowed_protocols[0]
        });
        let other_count = other_epochs.count();
        assert!(other_count <= 150, "other_count is {other_count} with {allowed_protocols:?}");
    }
}

/// For 30 epochs the members' load slows every protocol, and it is higher in the trials.
#[test]
fn members_that_slow_every_protocol_frame_one_only_while_their_load_lasts() {
    let mut fixture = create_fixture(&[Zyzzyva, Pbft], LATEST_RULES_VERSION);
    fixture.get_overhead_us = |_| 300_000;
    for _ in 0..30 {
        let is_trial = fixture.get_configuration().protocol != Zyzzyva;
        fixture.requests_per_s = if is_trial { 2 * SLOWING_RATE } else { SLOWING_RATE };
        fixture.run_epochs(1);
    }
    fixture.requests_per_s = 2_000;
    fixture.get_overhead_us = |_| 0;
    let protocols = Vec::from_iter(fixture.run_epochs(30).iter().map(|epoch| epoch.protocol));
    assert!(protocols[5..].iter().all(|&protocol| protocol == Zyzzyva), "{protocols:?}");
}

/// The members change the load, and the delay of whichever protocol runs, every `period` epochs.
#[test]
fn members_that_slow_each_speculative_protocol_in_turn_cannot_make_it_thrash() {
    assert_no_thrashing(&[Leaderless, Sbft, CheapBft]);
}

#[test]
fn members_that_slow_each_robust_protocol_in_turn_cannot_make_it_thrash() {
    assert_no_thrashing(&[Zyzzyva, Pbft]);
}

fn assert_no_thrashing(allowed_protocols: &[ProtocolKind]) {
    for period in [1, 2, 4, 7] {
        let mut fixture = create_fixture(allowed_protocols, LATEST_RULES_VERSION);
        let mut switch_count = 0;
        for epoch in 0..500_u64 {
            let bytes = hash_value("strategy", &(epoch / period)).0;
            fixture.requests_per_s = [2_000, 8_000, 20_000][usize::from(bytes[0] % 3)];
            let protocol = fixture.get_configuration().protocol;
            let epochs = fixture.run_altered_epochs(1, |_, report| {
                report.tail_latency_us += 4_000 * u32::from(bytes[1]);
            });
            switch_count += usize::from(epochs[0].protocol != protocol);
        }
        assert!(switch_count <= 50, "switch_count is {switch_count} with period {period}");
    }
}

#[test]
#[should_panic(expected = "the slow protocol stays")] // journal/bugs/b245-load-during-trials.md
fn slow_robust_protocol_ends_although_the_links_are_half_busy() {
    assert_slow_protocol_ends(&[Zyzzyva, Pbft], |_, _| 66_000, 30);
}

/// Every protocol is slow for 12 epochs, and then only the first. The load hardly changes.
#[test]
#[should_panic(expected = "the slow protocol stays")] // journal/bugs/b245-load-during-trials.md
fn slow_protocol_ends_although_its_first_trial_was_as_slow_at_an_equal_load() {
    let get_load: LoadStrategy = |epoch, _| SLOWING_RATE + u64::from(epoch >= 12);
    assert_slow_protocol_ends(&[Zyzzyva, Pbft], get_load, 30);
}
