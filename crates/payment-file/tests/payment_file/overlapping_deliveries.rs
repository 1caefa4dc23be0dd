//! A seeded sender repeats UETRs in later messages, dates some ahead, and delivers each message to
//! several paths, at once or windows apart, with any white space. The operator passes `--new-list`
//! whenever a run asks. `WULAN_FILE_SEEDS` sets the number of seeds.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::future::pending;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::advance;
use wulan_payment_file::{Report, RowStatus};

use crate::deliveries::{Scenario, Transaction, create_offline_ledger, format_message};
use crate::harness::Harness;
use crate::model_ledger::{ModelLedger, WINDOW};
use crate::random_edits::get_seed_count;

const STEP_COUNT: usize = 14;
const PATH_NAMES: [&str; 5] = ["a.xml", "b.xml", "c.xml", "d.xml", "e.xml"];

/// A transaction, and the `CreDtTm` of its message.
type Message = (Transaction, jiff::Timestamp);

/// What the reports have stated.
#[derive(Default)]
struct History {
    /// Whether the final status was ACSC.
    statuses: HashMap<Message, bool>,
    /// The path and the UETR of each ACSC.
    settled_uetrs: HashSet<(&'static str, u8)>,
}

impl History {
    fn add_report(&mut self, message: Message, name: &'static str, report: &Report) {
        let result = report.results[0];
        let is_settled = result.status == RowStatus::Settled;
        if is_settled {
            self.settled_uetrs.insert((name, message.0.0));
        }
        // After exit code 5 the ledger may lack the record.
        if (is_settled || result.is_recorded_rejection()) && !report.is_recording_incomplete {
            self.statuses.entry(message).or_insert(is_settled);
        }
    }
}

async fn run_seed(scenario: &mut Scenario<'_>, seed: u64) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let (mut history, mut messages) = (History::default(), Vec::<Message>::new());
    let mut paid_messages = HashSet::new();
    let ledger = scenario.harness.ledger.clone();
    ledger.0.lock().masks_conflicts = seed.is_multiple_of(3);
    for _ in 0..STEP_COUNT {
        {
            let mut state = ledger.0.lock();
            state.max_amount = *[0, u64::MAX].choose(&mut random).unwrap();
            state.fault_probability = *[0.0, 0.0, 0.0, 0.5].choose(&mut random).unwrap();
            state.has_receipts = random.random_bool(0.9);
        }
        if messages.is_empty() || random.random_bool(0.4) {
            let lead =
                *[Duration::ZERO, Duration::ZERO, WINDOW / 8, WINDOW].choose(&mut random).unwrap();
            let amount = *[1, 1, 1, 2].choose(&mut random).unwrap();
            messages.push(((0, amount), scenario.get_time() + lead));
        }
        let message @ (transaction, created_at) =
            *messages[messages.len().saturating_sub(2)..].choose(&mut random).unwrap();
        let (mut runs, path_count) = (Vec::new(), random.random_range(1..3));
        for name in Vec::from_iter(PATH_NAMES.sample(&mut random, path_count).copied()) {
            let remittance = ["a b", "a  b"].choose(&mut random).unwrap();
            let text = format_message(&[transaction], created_at, remittance);
            runs.extend(scenario.prepare_delivery(name, &text).await.map(|run| (name, run)));
        }
        for (name, run) in runs {
            let earlier_count = scenario.count_settlements(transaction);
            let report = run.pay_rows(pending(), &|_| {}).await;
            ledger.0.lock().execute_delayed_requests();
            if scenario.count_settlements(transaction) > earlier_count {
                match history.statuses.get(&message) {
                    Some(true) => panic!("seed {seed}: paid after ACSC"),
                    Some(false) => panic!("seed {seed}: paid after RJCT"),
                    None => assert!(paid_messages.insert(message), "seed {seed}: paid twice"),
                }
                let is_listed = history.settled_uetrs.contains(&(name, transaction.0));
                assert!(!is_listed, "seed {seed}: paid at a path that lists it as settled");
                *scenario.event_counts.entry("paid").or_default() += 1;
            }
            if report.results[0].is_recorded_rejection() {
                assert!(!paid_messages.contains(&message), "seed {seed}: RJCT after its payment");
                *scenario.event_counts.entry("rejected").or_default() += 1;
            }
            history.add_report(message, name, &report);
        }
        let delays = [Duration::from_secs(60), WINDOW / 3, WINDOW * 2 / 3, WINDOW * 9 / 8];
        advance(*delays.choose(&mut random).unwrap()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_delivery_contradicts_another_of_its_message() {
    let (offline_ledger, mut event_counts) = (&create_offline_ledger(), BTreeMap::new());
    for seed in 0..get_seed_count() {
        let mut harness = Harness::new(None);
        harness.ledger = ModelLedger::new(!seed);
        run_seed(&mut Scenario { harness, offline_ledger, event_counts: &mut event_counts }, seed)
            .await;
    }
    println!("{event_counts:?}");
    assert!(event_counts.into_keys().eq(["new list", "paid", "refused", "rejected"]));
}
