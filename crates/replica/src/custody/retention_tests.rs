//! Ten members tolerate three faults. Member 0 has released the blocks below [`RELEASED_HEIGHT`].

use std::ops::Range;

use wulan_types::{CustodyAck, Height, Micros, ReplicaId, SECOND};

use super::CustodyState;
use super::retention::{Claims, MAX_FULL_DISK_DELAY, MAX_PRUNING_DELAY, ReleaseLog};
use crate::Holdings;
use crate::context::Context;
use crate::transfer::download_tests::create_context;

const LATEST_HEIGHT: Height = 1_000;
const RELEASED_HEIGHT: Height = 900;

struct Fixture {
    context: Context,
    state: CustodyState,
    holdings: Vec<Holdings>,
}

impl Fixture {
    /// The first `release_count` members have the same retention, and the others keep everything.
    fn new(release_count: usize) -> Self {
        let mut state = CustodyState::create_unacknowledged(10, [1, LATEST_HEIGHT]);
        let ack = CustodyAck { named_height: LATEST_HEIGHT, ..CustodyAck::default() };
        (0..10).for_each(|member| state.apply_ack(member, ack));
        let holdings = Holdings {
            oldest_height: 1,
            released_height: 1,
            needed_height: LATEST_HEIGHT + 1,
            held_height: LATEST_HEIGHT + 1,
            held_copy_height: LATEST_HEIGHT + 1,
            ..Holdings::default()
        };
        let mut fixture = Self { context: create_context(), state, holdings: vec![holdings; 10] };
        fixture.context.environment.links.iter_mut().for_each(|link| link.is_connected = true);
        fixture.update_claims(0..release_count, |claim| claim.released_height = RELEASED_HEIGHT);
        fixture
    }

    fn update_claims(&mut self, members: Range<usize>, update: impl Fn(&mut Holdings)) {
        self.holdings[members].iter_mut().for_each(update);
    }

    fn receive_claims(&mut self, now: Micros) -> Claims<'_> {
        self.context.now = now;
        let own_id = self.context.keyring.own_id;
        for id in (0..10 as ReplicaId).filter(|&id| id != own_id) {
            self.context.peers.get_peer_mut(id).heard_at = now;
            self.context.peers.record_holdings(now, id, self.holdings[usize::from(id)].clone());
        }
        Claims { context: &self.context, own: &self.holdings[usize::from(own_id)] }
    }

    /// Returns the lowest height that member 0 keeps at `now`, if the claims arrived at `claimed_at`.
    fn find_kept_height(&mut self, claimed_at: Micros, now: Micros) -> Height {
        let mut releases = ReleaseLog::new(0);
        releases.record_height(0, RELEASED_HEIGHT);
        self.receive_claims(claimed_at);
        self.context.now = now;
        let claims = Claims { context: &self.context, own: &self.holdings[0] };
        let limit = releases.compute_pruning_limit(&claims, &self.state, LATEST_HEIGHT).unwrap();
        RELEASED_HEIGHT.min(limit + 1)
    }

    fn get_kept_height(&mut self, now: Micros) -> Height {
        self.find_kept_height(now, now)
    }
}

#[test]
fn third_release_waits_until_all_but_f_members_have_released_or_copied_the_payloads() {
    assert_eq!(Fixture::new(2).get_kept_height(5 * SECOND), RELEASED_HEIGHT);
    assert_eq!(Fixture::new(7).get_kept_height(5 * SECOND), RELEASED_HEIGHT);
    let mut fixture = Fixture::new(3);
    fixture.context.environment.is_disk_full = true;
    fixture.update_claims(3..6, |claim| claim.copied_heights = [LATEST_HEIGHT; 2]);
    assert_eq!(fixture.get_kept_height(2 * MAX_PRUNING_DELAY), 1);
    fixture.update_claims(6..7, |claim| claim.copied_heights = [499; 2]);
    assert_eq!(fixture.get_kept_height(2 * MAX_PRUNING_DELAY), 500);
}

#[test]
fn third_release_waits_for_the_copies_of_the_last_responsive_member_for_a_limited_time() {
    let mut fixture = Fixture::new(3);
    fixture.update_claims(3..9, |claim| claim.copied_heights = [LATEST_HEIGHT; 2]);
    assert_eq!(fixture.get_kept_height(5 * SECOND), 1);
    assert_eq!(fixture.get_kept_height(MAX_PRUNING_DELAY), RELEASED_HEIGHT);
}

#[test]
fn new_data_directory_prunes_nothing_before_it_knows_the_claims() {
    let mut fixture = Fixture::new(1);
    let (state, claims) = (fixture.state.clone(), fixture.receive_claims(0));
    let get_limit = |snapshot_height| {
        ReleaseLog::new(snapshot_height).compute_pruning_limit(&claims, &state, LATEST_HEIGHT)
    };
    assert_eq!([get_limit(0), get_limit(500)], [Some(0), None]);
}

/// The last `pruned_count` members have pruned without waiting, and the others retain from `first_height`.
fn create_early_pruning(pruned_count: usize, first_height: Height) -> Fixture {
    let mut fixture = Fixture::new(0);
    for (members, height) in [(0..10, first_height), (10 - pruned_count..10, RELEASED_HEIGHT)] {
        fixture.update_claims(members, |claim| {
            (claim.oldest_height, claim.released_height) = (height, height)
        });
    }
    fixture
}

#[test]
fn copies_stay_due_while_a_member_refills_its_pruned_blocks() {
    let mut fixture = create_early_pruning(3, 1);
    for (gaps, expected) in [(vec![1..=899], 900), (vec![1..=499], 500), (Vec::new(), 1)] {
        fixture.update_claims(9..10, |claim| (claim.oldest_height, claim.gaps) = (1, gaps.clone()));
        assert_eq!(fixture.receive_claims(SECOND).get_max_pruned_height(0), expected);
    }
}

/// A known issue: an empty disk claims no gap until it has a snapshot.
#[test]
#[should_panic(expected = "the due copies are cleared")]
fn copies_stay_due_after_a_member_replaces_its_disk() {
    let mut fixture = create_early_pruning(3, 1);
    fixture.holdings[9] =
        Holdings { oldest_height: 1, released_height: 1, needed_height: 1, ..Holdings::default() };
    let height = fixture.receive_claims(SECOND).get_max_pruned_height(0);
    assert!(height >= RELEASED_HEIGHT, "the due copies are cleared");
}

fn count_early_pruning_faults(fixture: &mut Fixture) -> usize {
    let is_faulty = |&own_id: &ReplicaId| {
        fixture.context.keyring.own_id = own_id;
        fixture.receive_claims(SECOND).is_faulty_for_early_pruning(
            0,
            &(1..=LATEST_HEIGHT),
            LATEST_HEIGHT,
        )
    };
    (0..10).filter(is_faulty).count()
}

/// Two shares of a partial batch can be spared.
#[test]
fn pruning_before_the_copies_counts_as_faults_until_they_are_made() {
    for (pruned_count, expected) in [(2, 0), (3, 1), (5, 3), (6, 4), (7, 0)] {
        let mut fixture = create_early_pruning(pruned_count, 1);
        assert_eq!(
            count_early_pruning_faults(&mut fixture),
            expected,
            "{pruned_count} have pruned"
        );
        fixture.update_claims(3..10, |claim| claim.copied_heights[0] = RELEASED_HEIGHT - 1);
        assert_eq!(count_early_pruning_faults(&mut fixture), 0);
    }
    let mut fixture = create_early_pruning(3, 850);
    assert_eq!(count_early_pruning_faults(&mut fixture), 1);
    fixture.context.keyring.own_id = 0;
    assert_eq!(fixture.receive_claims(SECOND).get_copy_heights(0, LATEST_HEIGHT), 850..900);
}

#[test]
fn false_retention_beside_similar_ones_counts_once_and_an_empty_disk_not_at_all() {
    let mut fixture = create_early_pruning(7, 850);
    fixture.update_claims(9..10, |claim| (claim.oldest_height, claim.released_height) = (1, 1));
    assert_eq!(count_early_pruning_faults(&mut fixture), 1);
    fixture.update_claims(9..10, |claim| claim.gaps = vec![1..=950]);
    assert_eq!(count_early_pruning_faults(&mut fixture), 0);
}

#[test]
fn unannounced_pruning_counts_in_full_between_similar_retentions() {
    for (pruned_count, expected) in [(2, 0), (3, 1), (5, 3), (6, 4), (7, 0)] {
        // The members with the two spare shares have announced their release.
        let mut fixture = create_early_pruning(pruned_count, 850);
        fixture.update_claims(10 - pruned_count..8, |claim| {
            claim.unannounced_height = RELEASED_HEIGHT
        });
        assert_eq!(
            count_early_pruning_faults(&mut fixture),
            expected,
            "{pruned_count} have pruned"
        );
    }
}

/// Member 3 had released the blocks too, and has extended its retention. A liar can make the same claim.
#[test]
#[should_panic(expected = "the margin ignores the missing copies")]
fn blocks_that_an_extended_retention_regains_count_in_full() {
    let mut fixture = create_early_pruning(6, 850);
    assert_eq!(
        count_early_pruning_faults(&mut fixture),
        4,
        "the margin ignores the missing copies"
    );
}

#[test]
fn claims_from_before_the_own_release_do_not_permit_pruning() {
    assert_eq!(Fixture::new(1).find_kept_height(0, 5 * SECOND), 1);
}

#[test]
fn f_liars_delay_pruning_only_for_a_limited_time() {
    for (is_disk_full, delay) in [(false, MAX_PRUNING_DELAY), (true, MAX_FULL_DISK_DELAY)] {
        for release_count in 1..=7 {
            let mut fixture = Fixture::new(release_count);
            fixture.context.environment.is_disk_full = is_disk_full;
            fixture
                .update_claims(release_count..7, |claim| claim.copied_heights = [LATEST_HEIGHT; 2]);
            fixture.update_claims(7..10, |claim| *claim = Holdings::default());
            fixture.context.peers.get_peer_mut(9).progress.awaited_peers = (0..10).collect();
            if is_disk_full {
                (7..10).for_each(|liar| fixture.state.apply_ack(liar, CustodyAck::default()));
            }
            assert_eq!(fixture.get_kept_height(delay - 1), 1);
            assert_eq!(fixture.get_kept_height(delay), RELEASED_HEIGHT, "{release_count} releases");
        }
    }
}

fn find_held_height(fixture: &mut Fixture, member: ReplicaId, silence: Micros) -> Option<Height> {
    fixture.receive_claims(2 * MAX_PRUNING_DELAY);
    fixture.context.now += silence;
    let claims = Claims { context: &fixture.context, own: &fixture.holdings[0] };
    claims.list_held_heights().into_iter().find(|&(id, _)| id == member).unwrap().1
}

#[test]
fn spare_space_keeps_the_blocks_of_a_payee_that_trails_all_retentions_by_hours() {
    let mut fixture = Fixture::new(9);
    fixture.update_claims(9..10, |claim| claim.held_height = 300);
    for id in [8, 9] {
        fixture.context.peers.get_peer_mut(id).progress.snapshot_height = 949;
    }
    assert_eq!([8, 9].map(|id| find_held_height(&mut fixture, id, 0)), [Some(950), Some(300)]);
    assert_eq!(find_held_height(&mut fixture, 9, MAX_PRUNING_DELAY), Some(300));
}

#[test]
fn spare_space_keeps_the_blocks_after_the_snapshot_of_a_silent_member() {
    let mut fixture = Fixture::new(9);
    fixture.context.peers.get_peer_mut(9).progress.snapshot_height = 499;
    assert_eq!(find_held_height(&mut fixture, 9, MAX_PRUNING_DELAY), Some(500));
}

#[test]
fn shares_wait_for_the_copies_of_an_absent_payee_for_a_limited_time() {
    for (release_count, expected) in [(1, RELEASED_HEIGHT), (9, 300)] {
        let mut fixture = Fixture::new(release_count);
        fixture.update_claims(8..9, |claim| claim.held_copy_height = 300);
        assert_eq!(fixture.get_kept_height(MAX_FULL_DISK_DELAY - 1), expected);
        assert_eq!(fixture.get_kept_height(MAX_FULL_DISK_DELAY), RELEASED_HEIGHT);
    }
}

/// This limit applies without spare space, if the links cannot carry the copies.
#[test]
#[should_panic(expected = "the uncopied shares are pruned")]
fn shares_wait_for_copies_that_take_longer_than_a_minute() {
    let mut fixture = Fixture::new(9);
    fixture.update_claims(8..9, |claim| claim.held_copy_height = 300);
    assert_eq!(fixture.get_kept_height(MAX_FULL_DISK_DELAY), 300, "the uncopied shares are pruned");
}

#[test]
fn requests_are_copied_for_a_payee_that_is_down_or_full_or_lacks_history() {
    let mut fixture = Fixture::new(9);
    fixture.context.environment.links[7].is_connected = false;
    fixture.context.peers.get_peer_mut(8).progress.is_disk_full = true;
    fixture.context.peers.get_peer_mut(9).progress.lacks_history = true;
    let claims = fixture.receive_claims(SECOND);
    assert_eq!(Vec::from_iter((1..10).filter(|&id| claims.may_miss_requests(id))), [7, 8, 9]);
}

#[test]
fn f_members_that_die_while_they_lack_history_delay_pruning_only_for_a_limited_time() {
    let mut fixture = Fixture::new(7);
    fixture.update_claims(7..10, |claim| claim.needed_height = 300);
    for id in 7..10 {
        fixture.context.peers.get_peer_mut(id).progress.lacks_history = true;
        fixture.context.environment.links[usize::from(id)].is_connected = false;
    }
    assert_eq!(fixture.get_kept_height(MAX_PRUNING_DELAY - 1), 300);
    assert_eq!(fixture.get_kept_height(MAX_PRUNING_DELAY), RELEASED_HEIGHT);
}

/// This limit applies without spare space. The claim equals that of a liar who would fill the disk.
#[test]
#[should_panic(expected = "the payee's block is pruned")]
fn payee_that_trails_all_retentions_by_an_hour_keeps_its_remittances() {
    let mut fixture = Fixture::new(9);
    fixture.update_claims(9..10, |claim| claim.needed_height = 300);
    assert_eq!(fixture.get_kept_height(MAX_PRUNING_DELAY), 300, "the payee's block is pruned");
}

#[test]
fn block_that_more_than_f_members_fetch_is_kept_without_a_time_limit() {
    let mut fixture = Fixture::new(1);
    fixture.update_claims(6..10, |claim| claim.needed_height = 300);
    assert_eq!(fixture.get_kept_height(2 * MAX_PRUNING_DELAY), 300);
}

#[test]
fn payloads_are_copied_only_if_the_retentions_differ_by_a_factor_of_two() {
    for (longer_released_height, expected) in [(1, 1..900), (700, 700..900), (850, 0..0)] {
        let mut fixture = Fixture::new(10);
        fixture.update_claims(0..7, |claim| claim.released_height = longer_released_height);
        let claims = fixture.receive_claims(SECOND);
        assert!(claims.get_copy_heights(0, LATEST_HEIGHT).eq(expected));
        assert!(claims.get_copy_heights(1, LATEST_HEIGHT).is_empty());
    }
}
