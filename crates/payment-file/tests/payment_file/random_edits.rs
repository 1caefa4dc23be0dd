//! Three machines run copies and edits of lists, messages and returns, at the same time and long after every
//! lifetime. Copies are truncated, retyped and redated. Runs are killed, history is pruned, lifetimes
//! change, tag keys are replaced and lost, and one replica lies.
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
use wulan_payment_file::{Row, RowResult, RowStatus, RunError};
use wulan_types::{
    BankId, ConsortiumAction, Date, EntryPosition, Height, Micros, Operation, Outcome, Receipt,
    ReferenceLimits, SECOND, TimeZone,
};

use crate::harness::{Harness, ONE_DAY, format_results};
use crate::messages::{INSTANT, format_message, format_transaction};
use crate::model_ledger::{Fault, ModelLedger, VALIDITY};
use crate::returns::format_returns;

const STEP_COUNT: usize = 40;
/// The seeds run in this many tests, which can use as many cores.
const SHARD_COUNT: u64 = 8;
/// All amounts have four digits, so a truncated one is below this.
const FIRST_AMOUNT: u64 = 1_000;
const DELAYS_S: [u64; 8] = [0, 0, 1, 40, 600, 1_200, 3 * 86_400, 9 * 86_400];
/// What spreadsheets, operators and relays change. They keep the list id's words and the date.
const EDITS: [(&str, &str); 9] = [
    (",000", ","),
    ("1-999999", "1-2"),
    ("1-999999", "1-3"),
    ("rent", "rent May"),
    (",note", ",reference"),
    ("wages", "Wages"),
    ("ages-", "ages "),
    ("Payee", "Other payee"),
    ("><", "> <"),
];

/// Parts of the errors that some run must give.
const REFUSALS: [&str; 5] =
    ["other rows", "added.csv", "because its id", "lacks the key", "no line terminator"];

/// The accounts of a message depend on the machine's account map.
fn is_same_payment(left: &Operation, right: &Operation) -> bool {
    match left.get_terms().content_tag {
        Some(_) => {
            (left.get_reference(), left.get_terms()) == (right.get_reference(), right.get_terms())
        }
        None => left == right,
    }
}

/// Returns the number in the id of a list, unless a run has written that list.
fn find_list_number(text: &str) -> Option<u64> {
    text.strip_prefix("list,")?.lines().next()?.get("wages-".len()..)?.parse().ok()
}

struct Simulation {
    random: ChaCha8Rng,
    ledger: ModelLedger,
    machines: [Harness; 3],
    /// Every version of every file.
    texts: Vec<String>,
    /// Those that arrive after the next runs.
    delayed_texts: Vec<String>,
    credits: Vec<Receipt>,
    last_amount: u64,
    settled_reports: Vec<(u64, EntryPosition)>,
    final_rejections: Vec<Operation>,
    /// Each reported rejection, with the start of its run and the height at the run's end.
    rejections: Vec<(Operation, Micros, Height)>,
    /// The first amounts of the lists that exist with two dates.
    redated_lists: HashSet<u64>,
    tag_generation: u16,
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
            delayed_texts: Vec::new(),
            credits: Vec::new(),
            last_amount: FIRST_AMOUNT,
            settled_reports: Vec::new(),
            final_rejections: Vec::new(),
            rejections: Vec::new(),
            redated_lists: HashSet::new(),
            tag_generation: 0,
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
                    format!("0-1,{to},rent,000{amount},{amount}\n")
                }));
                let column = if kind == 2 { "reference" } else { "note" };
                format!(
                    "list,wages-{first_amount}\ndate,{date}\nfrom,to,remittance,{column},amount\n{rows}"
                )
            }
        };
        // The first copy of a list may lack its last row.
        let end = text.trim_end().rfind('\n').filter(|_| text.starts_with("list"));
        match end.filter(|_| self.last_amount > first_amount && self.random.random_bool(0.3)) {
            Some(end) => {
                self.texts.push(text[..=end].into());
                self.delayed_texts.push(text);
            }
            None => self.texts.push(text),
        }
    }

    /// The credit is large enough for the return to settle twice.
    fn create_return(&mut self) {
        self.last_amount += 1;
        let (amount, mut state) = (self.last_amount, self.ledger.0.lock());
        let uetr = format!("00000000-0000-4000-8000-{amount:012}");
        let Some(credit) = state.receive_credit(3 * amount, &uetr) else { return };
        let date = TimeZone::default().get_date(state.get_time());
        self.texts.extend(format_returns(&credit, amount, date, self.random.random_bool(0.3)));
        self.credits.push(credit);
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
        if text.starts_with("list") && text.ends_with('\n') && lines.len() > 3 {
            lines[3..].shuffle(&mut self.random);
        }
        self.texts.push(lines.concat());
    }

    fn truncate_file(&mut self) {
        let text = self.choose_text();
        let ends =
            text.char_indices().map(|(offset, _)| offset).filter(|&end| end + 70 > text.len());
        let ends = Vec::from_iter(ends.filter(|&end| end > 0));
        // Only a cut near the end of a row leaves the right number of cells.
        let is_near_line_end = |end: &&usize| {
            text[..**end].ends_with('\n') || text[**end..].chars().take(4).any(|own| own == '\n')
        };
        let end =
            Vec::from_iter(ends.iter().filter(is_near_line_end)).choose(&mut self.random).copied();
        self.texts.extend(end.map(|&end| text[..end].into()));
    }

    /// Gives a copy of one of today's lists the previous day's date.
    fn redate_file(&mut self) {
        let today: Date = TimeZone::default().get_date(self.ledger.0.lock().get_time());
        let (text, line) = (self.choose_text(), format!("date,{today}\n"));
        if let Some(number) = find_list_number(&text).filter(|_| text.contains(&line)) {
            self.redated_lists.insert(number);
            self.texts.push(text.replace(&line, &format!("date,{}\n", today.add_days(-1))));
        }
    }

    /// After one date has expired, only the results on the same machine stop the other.
    async fn advance_time(&mut self) {
        let delay = Duration::from_secs(*DELAYS_S.choose(&mut self.random).unwrap());
        if delay >= ONE_DAY {
            let is_redated = |text: &String| {
                find_list_number(text).is_some_and(|number| self.redated_lists.contains(&number))
            };
            self.texts.retain(|text| !is_redated(text));
        }
        sleep(delay).await;
        if self.texts.is_empty() {
            self.create_file();
        }
    }

    /// The first key starts the encryption. A machine may miss a later one, or lose the earlier ones.
    fn replace_tag_key(&mut self) {
        for machine in &mut self.machines {
            let generations = &mut machine.ledger.1;
            match self.random.random_range(0..4) {
                0 if !generations.is_empty() => continue,
                1 => generations.clear(),
                _ => {}
            }
            generations.insert(0, self.tag_generation);
        }
        self.tag_generation += 1;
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
            // A first run sends its claims before its rows, and each request takes 10 ms.
            let [interrupt_ms, kill_ms] = [(); 2].map(|()| {
                if self.random.random_bool(0.2) {
                    self.random.random_range(0..120)
                } else {
                    600_000
                }
            });
            (
                self.choose_text(),
                Duration::from_millis(interrupt_ms),
                Duration::from_millis(kill_ms),
            )
        }));
        let (ledger, started_at) = (self.ledger.clone(), self.ledger.0.lock().get_time());
        let runs = self.machines.iter().zip(&jobs).map(async |(machine, job)| {
            let (text, interrupt_delay, kill_delay) = job;
            let run = async {
                if text.contains("pacs.004") {
                    return Ok(Vec::from_iter(machine.deliver_return(text, &self.credits).await));
                }
                let report = machine.run_text(text, sleep(*interrupt_delay)).await?;
                let rows = report.list.get_rows().iter().cloned();
                Ok::<_, RunError>(rows.zip(report.results).collect())
            };
            let outcome = timeout(*kill_delay, run).await;
            Some((outcome.ok()?, ledger.0.lock().entries.len() as Height))
        });
        for (outcome, height) in join_all(runs).await.into_iter().flatten() {
            match outcome {
                Ok(results) => self.record_results(&results, started_at, height),
                Err(error) => {
                    let message = format!("{error:#}");
                    let causes = REFUSALS.into_iter().filter(|cause| message.contains(cause));
                    self.outcomes.extend(causes.map(String::from));
                }
            }
        }
        self.texts.append(&mut self.delayed_texts);
        for suffix in ["unpaid.csv", "added.csv"] {
            for text in self.machines.iter().filter_map(|machine| machine.read_output(suffix)) {
                if !self.texts.contains(&text) {
                    self.texts.push(text);
                }
            }
        }
    }

    fn record_results(&mut self, results: &[(Row, RowResult)], started_at: Micros, height: Height) {
        for (row, result) in results {
            if row.credit_return.is_some() && result.status == RowStatus::Settled {
                let word = if result.is_from_earlier_run { "returned earlier" } else { "returned" };
                self.outcomes.push(word.into());
            }
            self.outcomes.push(format_results(&[*result]));
            match result.status {
                RowStatus::Settled => {
                    self.settled_reports.push((row.payment.amount, result.position.unwrap()))
                }
                RowStatus::Rejected if row.terms.is_rejection_final || result.is_conflict() => {
                    self.final_rejections.push(row.create_operation());
                }
                RowStatus::Rejected => {
                    self.rejections.push((row.create_operation(), started_at, height))
                }
                _ => {}
            }
        }
    }

    fn list_violations(&self) -> Vec<String> {
        let (state, mut positions, mut violations) =
            (self.ledger.0.lock(), HashMap::new(), Vec::new());
        for (position, _, entry) in
            state.list_entries().filter(|(.., entry)| entry.outcome == Outcome::Settled)
        {
            let (from, _, amount) = entry.operation.get_transfer().unwrap();
            if from.bank != BankId(0) {
                continue;
            }
            let overturns = |(operation, started_at, height): &(Operation, Micros, Height)| {
                *operation == entry.operation
                    && entry.id.created_at < *started_at
                    && position.height > *height
            };
            let is_rejected = self.rejections.iter().any(overturns)
                || self
                    .final_rejections
                    .iter()
                    .any(|other| is_same_payment(other, &entry.operation));
            for (is_violated, text) in [
                (amount <= FIRST_AMOUNT, "is a truncated amount"),
                (positions.insert(amount, position).is_some(), "was paid twice"),
                (is_rejected, "was rejected and paid"),
            ] {
                violations.extend(is_violated.then(|| format!("{amount} {text}")));
            }
        }
        for (amount, position) in &self.settled_reports {
            if positions.get(amount) != Some(position) {
                violations.push(format!("{amount} was reported as settled at {position}"));
            }
        }
        violations
    }

    async fn run_steps(&mut self, seed: u64) {
        self.create_file();
        for _ in 0..STEP_COUNT {
            match self.random.random_range(0..4) {
                0 => self.create_file(),
                1 => self.advance_time().await,
                _ => {}
            }
            if self.random.random_bool(0.08) {
                self.create_return();
            }
            if self.random.random_bool(0.4) {
                self.edit_file();
            }
            if self.random.random_bool(0.15) {
                self.truncate_file();
            }
            if self.random.random_bool(0.2) {
                if seed % 2 == 1 { self.change_lifetimes() } else { self.redate_file() }
            }
            if !seed.is_multiple_of(3) && self.random.random_bool(0.15) {
                self.replace_tag_key();
            }
            self.change_conditions();
            self.run_files().await;
        }
        sleep(2 * VALIDITY).await;
    }
}

async fn check_shard(shard: u64) {
    let seed_count = std::env::var("WULAN_FILE_SEEDS").map_or(400, |text| text.parse().unwrap());
    let mut counts = BTreeMap::<_, u64>::new();
    // Adjacent seeds differ in their kinds of fault.
    for seed in (0..seed_count).filter(|seed| seed / 2 % SHARD_COUNT == shard) {
        let mut simulation = Simulation::new(seed);
        simulation.run_steps(seed).await;
        assert_eq!(simulation.list_violations(), [""; 0], "seed {seed}");
        for outcome in simulation.outcomes {
            *counts.entry(outcome).or_default() += 1;
        }
    }
    println!("{counts:?}");
    let results = [
        "settled",
        "earlier",
        "returned",
        "returned earlier",
        "account_frozen",
        "reference_conflict",
        "unknown:payment_expired",
        "unknown:content_not_comparable",
    ];
    for outcome in results.into_iter().chain(REFUSALS) {
        assert!(counts.contains_key(outcome), "no run had the outcome {outcome}");
    }
}

macro_rules! define_shards {
    ($($name:ident: $shard:literal),*) => {$(
        #[tokio::test(start_paused = true)]
        async fn $name() {
            super::check_shard($shard).await;
        }
    )*};
}

mod no_payment_is_made_twice_or_misreported {
    define_shards!(shard_0: 0, shard_1: 1, shard_2: 2, shard_3: 3, shard_4: 4, shard_5: 5, shard_6: 6, shard_7: 7);
}

#[tokio::test(start_paused = true)]
async fn rows_are_paid_twice_without_declarations() {
    for seed in 0..20 {
        let mut simulation = Simulation::new(seed);
        simulation.ledger.0.lock().ignores_declarations = true;
        simulation.run_steps(seed).await;
        if simulation.list_violations().iter().any(|text| text.ends_with("was paid twice")) {
            return;
        }
    }
    panic!("no seed paid twice, so the simulation cannot show that declarations prevent it");
}
