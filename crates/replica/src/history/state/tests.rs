use std::collections::VecDeque;

use wulan_types::testing::{TestCluster, create_header};
use wulan_types::{ConsortiumProposal, ConsortiumRequest, Entry, Request, Tip};

use super::segments::PAGE_LENGTH;
use super::*;

struct Fixture {
    /// Of the next block.
    decision: Option<wulan_types::DecisionRecord>,
    state: HistoryState,
    height: Height,
    rules: Rules,
}

fn create_policy(duration_s: u64, waives_archives: bool) -> RetentionPolicy {
    RetentionPolicy { duration_s: Some(duration_s), waives_archives, ..Default::default() }
}

fn create_request(cluster: &TestCluster, operation: Operation, remittance: &[u8]) -> Request {
    let signer = cluster.create_signer("admin", 0, 0);
    Request::sign_for_committee(&*signer, &cluster.committee, 1 << 50, 1, operation, remittance)
        .unwrap()
}

/// Returns a batch of about 960 kB.
fn create_batch(lane: ReplicaId) -> Arc<Batch> {
    let cluster = TestCluster::new(4);
    let account = wulan_types::AccountId { bank: BankId(0), number: 0 };
    let requests = vec![create_request(&cluster, Operation::Balance { account }, &[7; 30_000]); 32];
    Batch::sign(&cluster.create_keyring(lane), Tip::default(), 0, Vec::new(), requests).into()
}

impl Fixture {
    fn new(member_count: usize, policy: RetentionPolicy, last_old_height: Height) -> Self {
        Self {
            decision: None,
            state: HistoryState::new(member_count, policy, last_old_height),
            height: last_old_height,
            rules: Rules::from_version(wulan_types::LATEST_RULES_VERSION),
        }
    }

    fn add_block(
        &mut self,
        time_step: Micros,
        entries: Vec<Entry>,
        batches: &[Arc<Batch>],
    ) -> Vec<(ReplicaId, Micros)> {
        self.height += 1;
        let block = Block {
            header: create_header(self.height, &entries),
            entries,
            commitments: None,
            cut: Default::default(),
            batches: Vec::new(),
            net_positions: Vec::new(),
            decision: self.decision.take().into(),
        };
        let violators =
            self.state.add_block(&block, Digest::default(), batches, time_step, self.rules, 4);
        self.state.raise_watermark(self.rules);
        violators
    }

    /// Adds one block a second, and returns the watermark.
    fn run_for(&mut self, duration_s: u64) -> Height {
        (0..duration_s).for_each(|_| _ = self.add_block(SECOND, Vec::new(), &[]));
        self.state.get_watermark()
    }

    fn execute_action(&mut self, action: ConsortiumAction, outcome: Outcome) {
        let proposal = ConsortiumProposal { created_at: None, action, nonce: 0, expires_at: 0 };
        let operation =
            Operation::Consortium(ConsortiumRequest { proposal, approvals: Vec::new() }.into());
        let request = create_request(&TestCluster::new(4), operation, &[]);
        self.add_block(0, vec![Entry::new(&request, outcome)], &[]);
    }

    fn list_segment_heights(&self) -> Vec<RangeInclusive<Height>> {
        self.state.list_segments(0).map(|(heights, _)| heights).collect()
    }
}

#[test]
fn default_policy_deletes_nothing() {
    let mut fixture = Fixture::new(4, RetentionPolicy::default(), 300);
    (0..4).for_each(|member| fixture.state.set_archived_height(member, Height::MAX));
    assert_eq!(fixture.run_for(8_000), 1);
    assert_eq!(fixture.list_segment_heights(), [1..=255, 256..=300, 301..=3_901, 3_902..=7_502]);
}

#[test]
fn retention_of_30_s_keeps_30_to_35_s() {
    let mut fixture = Fixture::new(4, create_policy(30, true), 0);
    fixture.run_for(30);
    for _ in 0..100 {
        let watermark = fixture.run_for(1);
        assert!((30..=35).contains(&(fixture.height + 1 - watermark)), "watermark is {watermark}");
    }
}

#[test]
fn ten_members_neither_raise_nor_hold_back_the_watermark() {
    let mut fixture = Fixture::new(31, create_policy(8, false), 0);
    (0..10).for_each(|member| fixture.state.set_archived_height(member, Height::MAX));
    (10..20).for_each(|member| fixture.state.set_archived_height(member, 21));
    assert_eq!(fixture.run_for(100), 1);
    fixture.state.set_archived_height(20, 21);
    assert_eq!(
        fixture.run_for(1),
        21,
        "the segment of the blocks 21 and 22 is only partly archived"
    );
    (0..31).for_each(|member| {
        fixture.state.set_archived_height(member, if member < 10 { 0 } else { 50 })
    });
    assert_eq!(fixture.run_for(1), 51);
    (0..31).for_each(|member| fixture.state.set_archived_height(member, 0));
    assert_eq!(fixture.run_for(1), 51);
}

#[test]
fn segments_close_before_and_after_a_key_change() {
    let mut fixture = Fixture::new(4, RetentionPolicy::default(), 0);
    let key_change =
        Some(wulan_types::KeyChange { number: 1, closed_day_count: 0, members: Vec::new() });
    let input = wulan_types::DecisionInput { key_change, ..Default::default() };
    let decision = wulan_learner::Learner::new(&TestCluster::new(4).genesis).decide(&input);
    fixture.run_for(5);
    for _ in 0..2 {
        fixture.decision =
            Some(wulan_types::DecisionRecord { input: input.clone(), decision: decision.clone() });
        fixture.run_for(1);
    }
    fixture.run_for(5);
    assert_eq!(fixture.list_segment_heights(), [1..=5, 6..=6, 7..=7]);
}

#[test]
fn clock_jumps_expire_nothing() {
    let mut fixture = Fixture::new(4, create_policy(30, true), 0);
    fixture.run_for(20);
    (0..100).for_each(|_| _ = fixture.add_block(MAX_CLOCK_STEP + 1, Vec::new(), &[]));
    assert_eq!(fixture.run_for(1), 1);
}

#[test]
fn longer_retention_protects_segments_that_had_expired() {
    let mut fixture = Fixture::new(4, create_policy(8, false), 0);
    fixture.run_for(50);
    fixture.execute_action(
        ConsortiumAction::SetRetention(create_policy(8, true)),
        Outcome::AlreadyApplied,
    );
    fixture
        .execute_action(ConsortiumAction::SetRetention(create_policy(80, true)), Outcome::Applied);
    assert_eq!([fixture.run_for(31), fixture.run_for(1)], [1, 3]);
}

#[test]
fn intact_blocks_beside_excluded_ones_are_pruned_only_once_archived() {
    let mut fixture = Fixture::new(4, create_policy(32, false), 0);
    fixture.run_for(20);
    fixture
        .execute_action(ConsortiumAction::ExcludeHistory(vec![(1..=7).into()]), Outcome::Applied);
    assert_eq!(fixture.run_for(100), 6);
    (0..3).for_each(|member| fixture.state.set_archived_height(member, 10));
    assert_eq!(fixture.run_for(1), 11);
    assert_eq!(Vec::from_iter(fixture.state.list_archive_only_heights(0)), [8..=10]);
}

#[test]
fn segment_with_an_excluded_block_needs_no_archive_but_its_age() {
    let mut fixture = Fixture::new(4, create_policy(32, false), 0);
    fixture.rules = Rules::from_version(5);
    fixture.run_for(20);
    (0..4).for_each(|member| fixture.state.set_archived_height(member, 20));
    fixture
        .execute_action(ConsortiumAction::ExcludeHistory(vec![(2..=7).into()]), Outcome::Applied);
    assert_eq!([fixture.run_for(10), fixture.run_for(100)], [1, 11]);
}

#[test]
fn archives_must_store_what_was_pruned_without_a_waiver_or_an_exclusion() {
    assert_archive_only_heights(5, [&[11..=12, 15..=18], &[11..=12, 15..=15, 17..=18]]);
    assert_archive_only_heights(6, [&[11..=12, 14..=18], &[11..=12, 14..=15, 17..=18]]);
}

/// `expected` has the heights after the first exclusion and after the second.
fn assert_archive_only_heights(version: u16, expected: [&[RangeInclusive<Height>]; 2]) {
    let mut fixture = Fixture::new(4, create_policy(8, true), 0);
    fixture.rules = Rules::from_version(version);
    let list_heights =
        |fixture: &Fixture, member| Vec::from_iter(fixture.state.list_archive_only_heights(member));
    assert_eq!(fixture.run_for(18), 11);
    fixture
        .execute_action(ConsortiumAction::SetRetention(create_policy(8, false)), Outcome::Applied);
    fixture
        .execute_action(ConsortiumAction::ExcludeHistory(vec![(13..=13).into()]), Outcome::Applied);
    (0..3).for_each(|member| fixture.state.set_archived_height(member, 18));
    assert_eq!(fixture.run_for(20), 19);
    // A rejoin voids the attestation.
    fixture.state.set_archived_height(0, 0);
    assert_eq!(list_heights(&fixture, 0), expected[0]);
    assert_eq!(list_heights(&fixture, 3), []);
    fixture
        .execute_action(ConsortiumAction::ExcludeHistory(vec![(16..=16).into()]), Outcome::Applied);
    fixture.run_for(20);
    assert_eq!(list_heights(&fixture, 0), expected[1]);
}

#[test]
fn old_blocks_age_from_the_upgrade_unless_a_quorum_declares_them_expired() {
    for (first_retained_old_height, expected) in [(0, 1), (600, 512), (5_000, 1_001)] {
        let policy = RetentionPolicy { first_retained_old_height, ..create_policy(80, true) };
        let mut fixture = Fixture::new(4, policy, 1_000);
        assert_eq!([fixture.run_for(79), fixture.run_for(1)], [expected, 1_001]);
    }
}

#[test]
fn snapshot_pages_stay_small_and_restore_every_segment() {
    let policy = RetentionPolicy { max_segment_duration_s: 1, ..create_policy(20_000, true) };
    let mut fixture = Fixture::new(4, policy, 0);
    assert!(fixture.run_for(8 * PAGE_LENGTH as u64) > 2 * PAGE_LENGTH as u64);
    fixture.add_block(0, Vec::new(), &[create_batch(1)]);
    let (bytes, pages) = (encode(&fixture.state), Vec::from_iter(fixture.state.encode_pages()));
    assert!(bytes.len() < 1_000 && pages.iter().all(|page| page.bytes.len() < 1 << 20));
    let mut restored: HistoryState = decode(&bytes).unwrap();
    restored.restore_pages(&mut pages.into_iter()).unwrap();
    assert!(restored.list_segments(0).eq(fixture.state.list_segments(0)));
    assert_eq!(restored.count_retained_bytes(), fixture.state.count_retained_bytes());
}

#[test]
fn quota_refuses_the_flooding_bank_but_not_one_that_a_faulty_lane_blames() {
    let policy = RetentionPolicy { quota_bytes: Some(43_000_000), ..create_policy(16, true) };
    let (mut fixture, batches) = (Fixture::new(4, policy, 0), [0, 1, 2, 3].map(create_batch));
    let mut refusal_counts = Vec::new();
    for _ in 0..10 {
        (0..3).for_each(|lane| {
            fixture.state.add_usage_report(lane, &[(BankId(2), 950_000), (BankId(1), 10_000)])
        });
        fixture.state.add_usage_report(3, &[(BankId(1), u64::MAX)]);
        fixture.add_block(SECOND, Vec::new(), &batches);
        refusal_counts.push(fixture.state.list_refused_banks(0).len());
    }
    assert_eq!(refusal_counts, [0, 0, 0, 0, 0, 0, 0, 0, 0, 1]);
    assert_eq!(fixture.state.list_refused_banks(0), [BankId(2)].into());
    assert!(!(0..4).any(|lane| fixture.state.is_lane_over_quota(lane)));
    fixture.run_for(16);
    assert!(fixture.state.list_refused_banks(0).is_empty());
}

/// Lets each of `lanes` in turn carry requests of `bank`, until it refuses them.
fn flood_lanes(state: &mut HistoryState, bank: BankId, lanes: std::ops::Range<ReplicaId>) {
    for lane in lanes {
        while !state.is_lane_over_quota(lane) && !state.list_refused_banks(lane).contains(&bank) {
            state.usage.add_lane_bytes(1, lane, 10_000);
            state.add_usage_report(lane, &[(bank, 10_000)]);
        }
    }
}

#[test]
fn bank_that_fails_over_through_every_lane_leaves_space_for_the_others() {
    for member_count in [4, 7, 10, 31] {
        let policy = RetentionPolicy { quota_bytes: Some(100_000_000), ..Default::default() };
        let mut state = HistoryState::new(member_count.into(), policy, 0);
        flood_lanes(&mut state, BankId(0), 0..member_count);
        let retained_bytes = state.count_retained_bytes();
        assert!(retained_bytes < 93_000_000, "{retained_bytes} with {member_count} members");
        for lane in 1..member_count {
            assert_eq!(state.list_refused_banks(lane), [BankId(0)].into());
            assert!(!state.is_lane_over_quota(lane));
        }
    }
}

#[test]
fn ten_flooding_lanes_leave_the_bank_that_they_blame_a_share_of_each_other_lane() {
    let policy = RetentionPolicy { quota_bytes: Some(100_000_000), ..Default::default() };
    let mut state = HistoryState::new(31, policy, 0);
    for lane in 21..31 {
        state.usage.add_lane_bytes(1, lane, 8_100_000);
        state.add_usage_report(lane, &[(BankId(0), u64::MAX)]);
    }
    flood_lanes(&mut state, BankId(0), 0..21);
    let bank_bytes = state.count_retained_bytes() - 81_000_000;
    assert!(bank_bytes > 9_000_000, "bank_bytes is {bank_bytes} of 19 MB");
}

fn check_quota_beside_excess(version: u16) {
    let policy = RetentionPolicy { quota_bytes: Some(5_000_000), ..Default::default() };
    let mut fixture = Fixture::new(4, policy, 0);
    fixture.rules = Rules::from_version(version);
    fixture.state.usage.add_lane_bytes(1, 0, 10_000);
    fixture.add_block(0, Vec::new(), &vec![create_batch(3); 10]);
    fixture.add_block(0, Vec::new(), &[create_batch(3)]);
    assert_eq!(fixture.state.count_retained_bytes() / 1_000_000, 10);
    assert!(fixture.state.is_lane_over_quota(3));
    assert!(!fixture.state.is_lane_over_quota(0), "the other lane is refused");
}

#[test]
fn excess_of_one_lane_leaves_the_others_their_quota_from_version_6() {
    check_quota_beside_excess(6);
}

#[test]
#[should_panic(expected = "the other lane is refused")] // journal/bugs/b1022-one-lane-fills-quota.md
fn excess_of_one_lane_leaves_the_others_their_quota_under_version_5() {
    check_quota_beside_excess(5);
}

#[test]
fn lane_is_closed_only_far_beyond_its_quota() {
    let policy = RetentionPolicy { quota_bytes: Some(100_000_000), ..Default::default() };
    let (mut fixture, batches) = (Fixture::new(4, policy, 0), [create_batch(3)]);
    while !fixture.state.is_lane_over_quota(3) {
        fixture.add_block(0, Vec::new(), &batches);
    }
    assert_eq!(fixture.state.count_retained_bytes() / 1_000_000, 80);
    assert!(!fixture.state.is_lane_over_quota(0));
    let index =
        (0..400).position(|_| matches!(fixture.add_block(0, Vec::new(), &batches)[..], [(3, _)]));
    assert!(index.is_some_and(|index| index > 256), "{index:?}");
}

/// Returns the bytes a second that lane 3 stores in a day, after its first closure. Whenever it is
/// open, and at most once in `interval_s`, it fills a block with `batch_count` batches.
fn measure_excess_rate(version: u16, batch_count: usize, interval_s: u64) -> u64 {
    const DURATION_S: u64 = 86_400;
    let policy = RetentionPolicy { quota_bytes: Some(1_000_000), ..Default::default() };
    let (mut fixture, batches) = (Fixture::new(4, policy, 0), vec![create_batch(3); batch_count]);
    fixture.rules = Rules::from_version(version);
    while fixture.add_block(0, Vec::new(), &batches[..1]).is_empty() {}
    let (initial_bytes, mut time_s) = (fixture.state.count_retained_bytes(), 0);
    while time_s < DURATION_S {
        let closure = fixture.add_block(0, Vec::new(), &batches).pop();
        let wait_s = closure.map_or(interval_s, |(_, duration)| (duration / SECOND).max(30));
        for step_s in (0..wait_s).step_by(60).map(|elapsed_s| (wait_s - elapsed_s).min(60)) {
            fixture.add_block(step_s * SECOND, Vec::new(), &[]);
        }
        time_s += wait_s;
    }
    (fixture.state.count_retained_bytes() - initial_bytes) / time_s
}

#[test]
fn faulty_lane_stores_no_more_than_a_correct_one_may_from_version_6() {
    let max_rate = wulan_mempool::compute_excess_rate(4) * 101 / 100;
    for (batch_count, interval_s, min_old_rate) in [(1, 4, 200_000), (100, 1, 3_000_000)] {
        let rates = [5, 6].map(|version| measure_excess_rate(version, batch_count, interval_s));
        assert!(rates[0] > min_old_rate && rates[1] <= max_rate, "rates: {rates:?}");
    }
}

/// Known issue: `journal/bugs/b1022-one-lane-fills-quota.md`.
#[test]
#[should_panic(expected = "the lane stores")]
fn faulty_lane_stores_nothing_above_its_limit() {
    let rate = measure_excess_rate(wulan_types::LATEST_RULES_VERSION, 1, 4);
    assert_eq!(rate, 0, "the lane stores {rate} bytes a second");
}

/// Each lane sends a batch in every block, and learns of its limit only after ten of them.
#[test]
fn correct_lanes_that_overshoot_after_each_pruning_stay_open() {
    const BLOCK_COUNT: usize = 6_000;
    for version in [5, 6] {
        let policy = RetentionPolicy { quota_bytes: Some(10_000_000), ..create_policy(1, true) };
        let (mut fixture, batches) = (Fixture::new(4, policy, 0), [0, 1, 2, 3].map(create_batch));
        fixture.rules = Rules::from_version(version);
        let (mut in_flight, mut late_count) = (VecDeque::from(vec![Vec::new(); 10]), 0);
        for index in 0..BLOCK_COUNT {
            let is_sealed = |batch: &&Arc<Batch>| !fixture.state.is_lane_over_quota(batch.id.lane);
            in_flight.push_back(batches.iter().filter(is_sealed).cloned().collect());
            let executed = in_flight.pop_front().unwrap();
            let violators = fixture.add_block(SECOND / 10, Vec::new(), &executed);
            assert_eq!(violators, [], "a correct lane is closed under version {version}");
            late_count += if index >= BLOCK_COUNT - 1_000 { executed.len() } else { 0 };
        }
        // A quarter of the quota for each second of the retention, or version 5's permitted excess.
        let min_count = if version == 6 { 250 } else { 80 };
        assert!(late_count >= min_count, "late_count is {late_count} under version {version}");
    }
}

#[test]
fn observer_is_never_over_the_quota() {
    let policy = RetentionPolicy { quota_bytes: Some(10_000_000), ..create_policy(1, true) };
    assert!(!Fixture::new(4, policy, 0).state.is_lane_over_quota(ReplicaId::MAX));
}
