//! The rule for ledger time, with 31 lanes of which the first ten lie.

use std::ops::Range;
use std::sync::Arc;

use wulan_types::testing::TestCluster;
use wulan_types::*;

use crate::executor::BlockExecutor;
use crate::ledger_time::LaneClocks;

const START_TIME: Micros = 1_800_000_000 * SECOND;
const DAY: Micros = 86_400 * SECOND;
const BYZANTINE_COUNT: u16 = 10;

struct Lanes {
    cluster: TestCluster,
    clocks: LaneClocks,
    ledger_time: Micros,
    rules: Rules,
}

impl Lanes {
    fn new() -> Self {
        let clocks = LaneClocks::new([START_TIME; 31].into_iter());
        let rules = Rules::from_version(LATEST_RULES_VERSION);
        Self { cluster: TestCluster::new(31), clocks, ledger_time: START_TIME, rules }
    }

    /// Executes one batch of each lane. Lane 0 carries `terminal_time`.
    fn run_block(&mut self, get_timestamp: impl Fn(u16) -> Micros, terminal_time: Option<Micros>) {
        let sign_batch = |lane| {
            let controls = terminal_time.filter(|_| lane == 0).map(Control::TerminalTime);
            let (keyring, controls) = (self.cluster.create_keyring(lane), Vec::from_iter(controls));
            Arc::new(Batch::sign(&keyring, Tip::default(), get_timestamp(lane), controls, vec![]))
        };
        let batches: Vec<_> = (0..31).map(sign_batch).collect();
        self.execute_batches(&batches);
    }

    fn execute_batches(&mut self, batches: &[Arc<Batch>]) {
        let (committee, rules) = (&self.cluster.committee, self.rules);
        let time = self.clocks.advance_time(committee, rules, self.ledger_time, 0, batches);
        self.ledger_time = time.ledger_time;
    }

    fn sign_readings(&self, timestamp: Micros) -> Vec<Signed<ClockReading>> {
        let sign_reading = |lane| {
            self.cluster
                .create_keyring(lane)
                .sign_value(self.clocks.create_reading(lane, timestamp))
        };
        (BYZANTINE_COUNT..31).map(sign_reading).collect()
    }

    /// Returns by how much a batch of `lane` with `readings` advances ledger time.
    fn carry_readings(&mut self, lane: u16, readings: &[Signed<ClockReading>]) -> Micros {
        let (keyring, time) = (self.cluster.create_keyring(lane), self.ledger_time);
        let controls = vec![Control::ClockReadings(readings.to_vec())];
        self.execute_batches(&[Arc::new(Batch::sign(
            &keyring,
            Tip::default(),
            time,
            controls,
            vec![],
        ))]);
        self.ledger_time - time
    }
}

#[test]
fn jump_needs_its_hold_and_a_terminal_that_agrees() {
    let (jumped_time, hold_s) = (START_TIME + 3 * DAY, 18);
    let mut lanes = Lanes::new();
    for second in 0..hold_s {
        lanes.run_block(|_| jumped_time + second * SECOND, Some(jumped_time));
        assert_eq!(lanes.ledger_time, START_TIME);
        assert!(!lanes.clocks.find_pending_jump(START_TIME).unwrap().is_hold_complete);
    }
    let time = jumped_time + hold_s * SECOND;
    lanes.run_block(|_| time, Some(START_TIME + hold_s * SECOND));
    assert!(lanes.clocks.find_pending_jump(lanes.ledger_time).unwrap().is_hold_complete);
    lanes.run_block(|_| time, Some(time));
    assert_eq!((lanes.ledger_time, lanes.clocks.find_pending_jump(time)), (time, None));
}

#[test]
fn byzantine_replicas_cannot_shorten_the_hold_of_a_jump() {
    let jumped_time = START_TIME + 3_600 * SECOND;
    let mut lanes = Lanes::new();
    // The Byzantine replicas reach the new time in small steps, and supply the terminal's time too.
    for minute in 1..=60 {
        let byzantine_time = START_TIME + minute * 60 * SECOND;
        lanes.run_block(
            |lane| if lane < BYZANTINE_COUNT { byzantine_time } else { START_TIME },
            None,
        );
    }
    for second in 0..5 {
        lanes.run_block(|_| jumped_time + second * SECOND, Some(jumped_time));
        assert_eq!(lanes.ledger_time, START_TIME);
    }
}

#[test]
fn byzantine_replicas_and_five_wrong_clocks_neither_move_nor_stop_ledger_time() {
    for byzantine_time in [0, START_TIME + 59 * SECOND, START_TIME + DAY, Micros::MAX] {
        let mut lanes = Lanes::new();
        for time in (1..20).map(|second| START_TIME + second * SECOND) {
            let get_timestamp = |lane| match lane {
                ..BYZANTINE_COUNT => byzantine_time,
                BYZANTINE_COUNT..15 => time + DAY,
                _ => time,
            };
            lanes.run_block(get_timestamp, Some(time + DAY));
            assert_eq!((lanes.ledger_time, lanes.clocks.find_pending_jump(time)), (time, None));
        }
    }
}

#[test]
fn only_valid_readings_of_the_latest_batches_advance_ledger_time() {
    let mut lanes = Lanes::new();
    let readings = lanes.sign_readings(START_TIME + 20 * SECOND);
    let later_readings = lanes.sign_readings(START_TIME + 50 * SECOND);
    let mut forged = readings.clone();
    forged[20].value.timestamp += 1;
    assert_eq!(lanes.carry_readings(0, &forged), 0);
    assert_eq!(lanes.carry_readings(0, &readings), 0);
    assert_eq!(lanes.carry_readings(1, &lanes.sign_readings(START_TIME + DAY)), 0);
    assert_eq!(lanes.clocks.find_pending_jump(START_TIME), None);
    assert_eq!(lanes.carry_readings(1, &readings), 20 * SECOND);
    lanes.run_block(|_| START_TIME + 21 * SECOND, None);
    assert_eq!(lanes.carry_readings(1, &later_readings), 0);
}

/// Lanes 0 to 9 are down, and lanes 10 to 15 execute batches that have queued for 8 s.
#[test]
fn readings_of_queued_lanes_advance_ledger_time_to_that_of_the_other_lanes() {
    for (reading_lead_us, expected_step) in [(9 * SECOND, 8 * SECOND), (50 * SECOND, 9 * SECOND)] {
        let mut lanes = Lanes::new();
        let readings = &lanes.sign_readings(START_TIME + reading_lead_us)[..6];
        assert_eq!(lanes.carry_readings(0, readings), 0, "no lane lags yet");
        let get_timestamp = |lane| match lane {
            ..BYZANTINE_COUNT => START_TIME,
            BYZANTINE_COUNT..16 => START_TIME + SECOND,
            _ => START_TIME + 10 * SECOND,
        };
        lanes.run_block(get_timestamp, None);
        let mut forged = readings.to_vec();
        forged[5].value.timestamp += 1;
        assert_eq!(lanes.carry_readings(1, &forged), 0);
        assert_eq!(lanes.carry_readings(0, readings), expected_step);
    }
}

/// A leader chooses the first cut. With 16 of 31 lanes in it, the median is their lowest timestamp.
#[test]
fn one_early_timestamp_in_the_first_block_does_not_stop_a_new_cluster() {
    // The first time needs a terminal unless all clocks agree.
    let terminal_time = Some(START_TIME);
    let clocks = LaneClocks::new([0; 31].into_iter());
    let mut lanes = Lanes { clocks, ledger_time: 0, ..Lanes::new() };
    lanes.run_block(|lane| [1, START_TIME, 0][usize::from(lane).div_ceil(15)], terminal_time);
    lanes.run_block(|lane| if lane == 0 { 1 } else { START_TIME + SECOND }, terminal_time);
    assert_eq!(lanes.ledger_time, START_TIME + SECOND);
}

/// Six members lie, and get new keys. Before those seal a batch, ten others lie: 16 of 31 timestamps.
#[test]
fn timestamps_of_retired_keys_do_not_move_ledger_time() {
    let cluster = TestCluster::new(31);
    let (committee, genesis) = (&cluster.committee, &cluster.genesis);
    let mut executor = BlockExecutor::from_genesis(genesis, committee.cluster_id);
    let mut run_block = |lanes: Range<ReplicaId>, time, requests: &[Request]| {
        let sign_batch = |lane| {
            let (keyring, tip) =
                (cluster.create_keyring(lane), executor.state.get_member(lane).executed);
            Batch::sign(&keyring, tip, time, vec![Control::TerminalTime(time)], requests.into())
                .into()
        };
        let batches = lanes.map(sign_batch).collect();
        executor.execute_tentatively(committee, Arc::default(), batches).unwrap();
        executor.commit_block(committee, &genesis.parameters).unwrap().block
    };
    let sign_replacement = |bank| {
        let admins: Vec<_> = (10..31).map(|bank| cluster.create_signer("admin", bank, 0)).collect();
        let action = ConsortiumAction::ReplaceKeys(cluster.create_key_replacement(bank, 1).into());
        let operation = cluster.approve_action(action, 0, admins.clone());
        let admin = &*admins[usize::from(bank)];
        Request::sign(admin, &committee.cluster_id, START_TIME, operation, &[]).unwrap()
    };
    let false_times = [START_TIME + DAY, START_TIME + DAY + 30 * SECOND];
    run_block(0..31, START_TIME, &[]);
    for time in false_times {
        run_block(0..6, time, &[]);
    }
    let block = run_block(30..31, START_TIME, &Vec::from_iter((0..6).map(sign_replacement)));
    assert_eq!(block.decision.get_key_change().unwrap().members.len(), 6);
    for time in false_times {
        assert_eq!(run_block(6..6 + BYZANTINE_COUNT, time, &[]).header.ledger_time, START_TIME);
    }
}

/// An executor whose lanes are all at `START_TIME`.
struct Chain {
    cluster: TestCluster,
    executor: BlockExecutor,
    /// How long after ledger time the requests are created.
    request_lead_us: Micros,
    /// That of the next cuts.
    timestamp: Micros,
}

impl Chain {
    fn new() -> Self {
        let genesis = Genesis::clone(&TestCluster::new(31).genesis);
        let cluster = TestCluster::from_genesis(genesis, Arc::new(testing::HashScheme));
        let executor = BlockExecutor::from_genesis(&cluster.genesis, cluster.committee.cluster_id);
        let mut chain = Self { cluster, executor, request_lead_us: 0, timestamp: START_TIME };
        chain.run_block((0..31).map(|lane| (lane, START_TIME)));
        chain
    }

    /// Executes a batch for each pair of a lane and a timestamp. All carry one new request.
    fn run_block(&mut self, batches: impl Iterator<Item = (ReplicaId, Micros)>) -> Arc<Block> {
        let Self { cluster, executor, request_lead_us, timestamp } = self;
        let (committee, state) = (&cluster.committee, &executor.state);
        let operation = Operation::Balance { account: AccountId { bank: BankId(0), number: 0 } };
        let signer = cluster.create_signer("terminal", 0, 0);
        let created_at = state.ledger_time + state.height + *request_lead_us;
        let request = Request::sign(&*signer, &committee.cluster_id, created_at, operation, &[]);
        let requests = vec![request.unwrap()];
        let batches = batches.map(|(lane, time)| {
            let (keyring, tip) = (cluster.create_keyring(lane), state.get_member(lane).executed);
            Batch::sign(&keyring, tip, time, Vec::new(), requests.clone()).into()
        });
        let batches = batches.collect();
        let cut = Arc::new(Cut { timestamp: *timestamp, ..Cut::default() });
        executor.execute_tentatively(committee, cut, batches).unwrap();
        executor.commit_block(committee, &cluster.genesis.parameters).unwrap().block
    }
}

#[test]
fn fifteen_fast_clocks_neither_move_ledger_time_nor_stop_requests() {
    let mut chain = Chain::new();
    for round in 1..20 {
        let true_time = START_TIME + round * 100 * MILLISECOND;
        let fast_times = (1..=4).map(|step| START_TIME + (4 * (round - 1) + step) * 2 * SECOND);
        let fast_batches = fast_times.flat_map(|time| (0..15).map(move |lane| (lane, time)));
        let block = chain.run_block(fast_batches.chain((15..31).map(|lane| (lane, true_time))));
        assert_eq!(block.header.ledger_time, true_time);
        assert!(round <= 2 || block.entries.len() == 1, "round {round}");
    }
}

#[test]
fn request_gets_the_end_of_a_stall_or_no_entry_before_most_lanes_confirm_it() {
    for (stall_s, expected_step_s) in [(32, 31), (62, 0)] {
        let end_time = START_TIME + stall_s * SECOND;
        let mut chain = Chain { timestamp: end_time, ..Chain::new() };
        let times = (1..=stall_s / 2).map(|step| START_TIME + step * 2 * SECOND);
        let list_batches = |lanes: Range<ReplicaId>| {
            times.clone().flat_map(move |time| lanes.clone().map(move |lane| (lane, time)))
        };
        let first_block = chain.run_block(list_batches(0..11));
        assert_eq!(first_block.header.ledger_time, START_TIME + expected_step_s * SECOND);
        assert_eq!(first_block.entries.is_empty(), expected_step_s == 0);
        let expired = Outcome::Rejected(Rejection::Expired);
        assert!(first_block.entries.iter().all(|entry| entry.outcome == expired));
        assert_eq!(chain.run_block(list_batches(11..16)).header.ledger_time, end_time);
    }
}

/// Its batch omits the peers' clock readings.
#[test]
fn faulty_lane_cannot_back_date_a_request_in_an_idle_cluster() {
    let mut chain = Chain { request_lead_us: 9 * SECOND, ..Chain::new() };
    let block = chain.run_block([(0, START_TIME)].into_iter());
    let is_current = |entry: &Entry| entry.id.created_at < block.header.ledger_time + 2 * SECOND;
    assert!(block.entries.iter().all(is_current), "the receipt is back-dated");
}

#[test]
fn request_executes_once_ledger_time_is_within_two_seconds_of_its_creation() {
    for (lag_us, entry_count) in [(2 * SECOND + 1, 0), (2 * SECOND, 1)] {
        let mut chain = Chain { request_lead_us: 9 * SECOND, ..Chain::new() };
        let created_at = START_TIME + 1 + chain.request_lead_us;
        let block = chain.run_block((0..31).map(|lane| (lane, created_at - lag_us)));
        assert_eq!(block.entries.len(), entry_count);
    }
}

/// The lane has held the request for 20 s. The voters require a current timestamp of the cut.
#[test]
fn faulty_lane_cannot_date_a_delayed_request_at_its_creation() {
    let true_time = START_TIME + 20 * SECOND;
    let block =
        Chain { timestamp: true_time, ..Chain::new() }.run_block([(0, true_time)].into_iter());
    let is_current = block.entries.is_empty() || block.header.ledger_time + 2 * SECOND > true_time;
    assert!(is_current, "the receipt is dated before its block");
}

/// Runs 70 s with correct clocks, after which a new request must be valid.
fn assert_recovery_after_correction(mut lanes: Lanes) {
    let true_time = START_TIME + 80 * SECOND;
    for time in (START_TIME + 10 * SECOND..=true_time).step_by(2 * SECOND as usize) {
        lanes.run_block(|_| time, Some(time));
    }
    let validity = lanes.cluster.genesis.parameters.get_validity_window(true_time);
    assert!(validity.contains(&lanes.ledger_time), "requests expire after the correction");
}

/// An open bug: see `journal/bugs/k16-wrong-majority-clocks.md`.
#[test]
#[should_panic(expected = "requests expire after the correction")]
fn payments_resume_after_a_confirmed_jump_is_corrected() {
    let mut lanes = Lanes::new();
    for second in 0..10 {
        let [true_time, wrong_time] =
            [0, 3_600].map(|offset| START_TIME + (offset + second) * SECOND);
        lanes.run_block(|lane| if lane < 16 { wrong_time } else { true_time }, Some(wrong_time));
    }
    assert_recovery_after_correction(lanes);
}

#[test]
fn first_block_with_requests_is_at_most_a_second_behind_its_cut() {
    let Lanes { cluster, mut clocks, rules, .. } = Lanes::new();
    let (now, terminal) = (START_TIME + 25 * SECOND, cluster.create_signer("terminal", 0, 0));
    let operation = Operation::Balance { account: AccountId { bank: BankId(0), number: 0 } };
    let request = Request::sign(&*terminal, &cluster.committee.cluster_id, now, operation, &[]);
    let (keyring, controls) = (cluster.create_keyring(0), vec![Control::TerminalTime(now)]);
    let batch = Batch::sign(&keyring, Tip::default(), now, controls, vec![request.unwrap()]);
    let time = clocks.advance_time(&cluster.committee, rules, 0, now, &[Arc::new(batch)]);
    assert_eq!(time.ledger_time, now - SECOND);
}

#[test]
fn unanimous_clocks_start_ledger_time_under_version_5() {
    let (clocks, rules) = (LaneClocks::new([0; 31].into_iter()), Rules::from_version(5));
    let mut lanes = Lanes { clocks, ledger_time: 0, rules, ..Lanes::new() };
    lanes.run_block(|_| START_TIME, None);
    assert_eq!(lanes.ledger_time, START_TIME);
}

#[test]
fn payments_resume_after_every_clock_was_ahead_at_the_first_start() {
    let clocks = LaneClocks::new([0; 31].into_iter());
    let mut lanes = Lanes { clocks, ledger_time: 0, ..Lanes::new() };
    lanes.run_block(|_| START_TIME + 3_600 * SECOND, None);
    assert_recovery_after_correction(lanes);
}

#[test]
fn payments_resume_after_a_wrong_first_time_is_corrected() {
    let clocks = LaneClocks::new([0; 31].into_iter());
    let mut lanes = Lanes { clocks, ledger_time: 0, ..Lanes::new() };
    lanes.run_block(|lane| START_TIME + if lane < 16 { 3_600 * SECOND } else { 0 }, None);
    assert_recovery_after_correction(lanes);
}
