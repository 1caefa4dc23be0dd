//! Three machines run copies and edits of lists and messages, at the same time and long after every
//! lifetime. Runs are killed, history is pruned, lifetimes change, and one replica lies.
//! `WULAN_FILE_SEEDS` sets the number of seeds.
//!
//! Each intended payment has its own amount, which no edit changes, so the ledger's entries show how
//! often it was paid.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use futures_util::future::join_all;
use jiff::Timestamp;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{sleep, timeout};
use wulan_payment_file::{Report, RowStatus};
use wulan_types::{
    BankId, ConsortiumAction, EntryPosition, Operation, Outcome, ReferenceLimits, SECOND, TimeZone,
};

use crate::harness::{Harness, format_results};
use crate::messages::{INSTANT, format_message, format_transaction};
use crate::model_ledger::{Fault, ModelLedger, VALIDITY};

const STEP_COUNT: usize = 40;
const DELAYS_S: [u64; 8] = [0, 0, 1, 40, 600, 1_200, 3 * 86_400, 9 * 86_400];
/// What spreadsheets, operators and relays change. They keep the list id's words and the date.
const EDITS: [(&str, &str); 8] = [
    (",000", ","),
    ("1-999999", "1-2"),
    ("1-999999", "1-3"),
    ("rent", "rent May"),
    (",note", ",reference"),
    ("wages", "Wages"),
    ("Payee", "Other payee"),
    ("><", "> <"),
];

/// The accounts of a message depend on the machine's account map.
fn is_same_payment(left: &Operation, right: &Operation) -> bool {
    match left.get_terms().content_tag {
        Some(_) => {
            (left.get_reference(), left.get_terms()) == (right.get_reference(), right.get_terms())
        }
        None => left == right,
    }
}

struct Simulation {
    random: ChaCha8Rng,
    ledger: ModelLedger,
    machines: [Harness; 3],
    /// Every version of every file.
    texts: Vec<String>,
    last_amount: u64,
    settled_reports: Vec<(u64, EntryPosition)>,
    final_rejections: Vec<Operation>,
    outcomes: Vec<String>,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let ledger = ModelLedger::new();
        let mut machines = [(); 3].map(|()| Harness::from_ledger(ledger.clone()));
        machines[2].creditor_account = "1-2";
        Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            ledger,
            machines,
            texts: Vec::new(),
            last_amount: 0,
            settled_reports: Vec::new(),
            final_rejections: Vec::new(),
            outcomes: Vec::new(),
        }
    }

    fn create_file(&mut self) {
        let (time, first_amount) = (self.ledger.0.lock().get_time(), self.last_amount + 1);
        self.last_amount += self.random.random_range(1..=4);
        let (date, amounts) = (TimeZone::default().get_date(time), first_amount..=self.last_amount);
        let format_transactions = |elements: &str| {
            Vec::from_iter(
                amounts.clone().map(|amount| format_transaction(amount as u32, amount, elements)),
            )
        };
        let text = match self.random.random_range(0..4) {
            0 => format_message(
                &format!("<IntrBkSttlmDt>{date}</IntrBkSttlmDt>"),
                &format_transactions(""),
            ),
            1 => {
                let time = Timestamp::from_microsecond(time as i64).unwrap();
                format_message(
                    INSTANT,
                    &format_transactions(&format!("<AccptncDtTm>{time}</AccptncDtTm>")),
                )
            }
            kind => {
                let rows = String::from_iter(amounts.map(|amount| {
                    let to = ["1-1", "1-1", "1-999999"].choose(&mut self.random).unwrap();
                    format!("0-1,{to},{amount},rent,000{amount}\n")
                }));
                let column = if kind == 2 { "reference" } else { "note" };
                format!(
                    "list,wages-{first_amount}\ndate,{date}\nfrom,to,amount,remittance,{column}\n{rows}"
                )
            }
        };
        self.texts.push(text);
    }

    fn choose_text(&mut self) -> String {
        let start =
            if self.random.random_bool(0.7) { self.texts.len().saturating_sub(3) } else { 0 };
        self.texts[start..].choose(&mut self.random).unwrap().clone()
    }

    fn edit_file(&mut self) {
        let text = self.choose_text();
        let edits = Vec::from_iter(EDITS.iter().filter(|(old_text, _)| text.contains(old_text)));
        let (old_text, new_text) = edits.choose(&mut self.random).unwrap_or(&&EDITS[0]);
        let text = text.replace(old_text, new_text);
        let mut lines = Vec::from_iter(text.split_inclusive('\n'));
        if text.starts_with("list") {
            lines[3..].shuffle(&mut self.random);
        }
        self.texts.push(lines.concat());
    }

    fn change_conditions(&mut self) {
        let (mut state, random) = (self.ledger.0.lock(), &mut self.random);
        let delay = Duration::from_millis(random.random_range(0..35_000));
        let faults = [Fault::LostRequest, Fault::LostReceipt, Fault::FalseRefusal(delay)];
        state.faults = (0..12)
            .map(|_| faults.choose(random).copied().filter(|_| random.random_bool(0.15)))
            .collect();
        state.lag_block_count = *[0, 0, 3, 50].choose(random).unwrap();
        if random.random_bool(0.1) {
            state.pruned_height = state.entries.len() as u64;
        }
        state.set_frozen(1, random.random_bool(0.2));
    }

    fn change_lifetimes(&mut self) {
        let [standard, instant] =
            [[3_600, 2 * 86_400, 30 * 86_400], [60, 900, 3_600]].map(|durations_s| {
                let window_us = durations_s.choose(&mut self.random).unwrap() * SECOND;
                ReferenceLimits { window_us, capacity: 10_000 }
            });
        let (mut state, bank) = (self.ledger.0.lock(), BankId(0));
        state.apply_proposal(ConsortiumAction::SetReferenceLimits { bank, limits: standard });
        state.apply_proposal(ConsortiumAction::SetInstantReferenceLimits { bank, limits: instant });
    }

    async fn run_files(&mut self) {
        let jobs = Vec::from_iter((0..self.machines.len()).map(|_| {
            let [interrupt_ms, kill_ms] = [(); 2].map(|()| {
                if self.random.random_bool(0.1) { self.random.random_range(0..60) } else { 600_000 }
            });
            (
                self.choose_text(),
                Duration::from_millis(interrupt_ms),
                Duration::from_millis(kill_ms),
            )
        }));
        let runs = self.machines.iter().zip(&jobs).map(
            |(machine, (text, interrupt_delay, kill_delay))| {
                timeout(*kill_delay, machine.run_text(text, sleep(*interrupt_delay)))
            },
        );
        for outcome in join_all(runs).await.into_iter().flatten() {
            match outcome {
                Ok(report) => self.record_report(&report),
                Err(error) if error.to_string().contains("other rows") => {
                    self.outcomes.push("edited".into())
                }
                Err(_) => {}
            }
        }
        for text in self.machines.iter().filter_map(|machine| machine.read_output("unpaid.csv")) {
            if !self.texts.contains(&text) {
                self.texts.push(text);
            }
        }
    }

    fn record_report(&mut self, Report { list, results, .. }: &Report) {
        for (row, result) in list.get_rows().iter().zip(results) {
            self.outcomes.push(format_results(&[*result]));
            match result.status {
                RowStatus::Settled => {
                    self.settled_reports.push((row.payment.amount, result.position.unwrap()))
                }
                RowStatus::Rejected if row.terms.is_rejection_final || result.is_conflict() => {
                    self.final_rejections.push(row.create_operation());
                }
                _ => {}
            }
        }
    }

    fn check_ledger(&self, seed: u64) {
        let (state, mut positions) = (self.ledger.0.lock(), HashMap::new());
        for (position, _, entry) in
            state.list_entries().filter(|(.., entry)| entry.outcome == Outcome::Settled)
        {
            let (.., amount) = entry.operation.get_transfer().unwrap();
            assert_eq!(
                positions.insert(amount, position),
                None,
                "seed {seed}: {amount} was paid twice"
            );
            assert!(
                !self.final_rejections.iter().any(|other| is_same_payment(other, &entry.operation)),
                "seed {seed}: {amount} was rejected and paid"
            );
        }
        for (amount, position) in HashSet::<_>::from_iter(&self.settled_reports) {
            assert_eq!(
                positions.get(amount),
                Some(position),
                "seed {seed}: the settlement of {amount}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_payment_is_made_twice_or_misreported() {
    let seed_count = std::env::var("WULAN_FILE_SEEDS").map_or(30, |text| text.parse().unwrap());
    let mut counts = BTreeMap::<_, u64>::new();
    for seed in 0..seed_count {
        let mut simulation = Simulation::new(seed);
        simulation.create_file();
        for _ in 0..STEP_COUNT {
            match simulation.random.random_range(0..4) {
                0 => simulation.create_file(),
                1 => {
                    sleep(Duration::from_secs(*DELAYS_S.choose(&mut simulation.random).unwrap()))
                        .await
                }
                _ => {}
            }
            if simulation.random.random_bool(0.4) {
                simulation.edit_file();
            }
            if seed % 2 == 1 && simulation.random.random_bool(0.2) {
                simulation.change_lifetimes();
            }
            simulation.change_conditions();
            simulation.run_files().await;
        }
        sleep(2 * VALIDITY).await;
        simulation.check_ledger(seed);
        simulation
            .outcomes
            .into_iter()
            .for_each(|outcome| *counts.entry(outcome).or_default() += 1);
    }
    println!("{counts:?}");
    for outcome in [
        "settled",
        "earlier",
        "edited",
        "account_frozen",
        "reference_conflict",
        "unknown:payment_expired",
        "unknown:content_not_comparable",
    ] {
        assert!(counts.contains_key(outcome), "no run had the outcome {outcome}");
    }
}
