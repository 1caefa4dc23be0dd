//! A seeded user edits, saves, truncates and reruns a file during outages. In a second set of seeds,
//! earlier releases also begin files, one replica lies, receipts are pruned, and the reference window
//! changes and ends during runs. No row may be paid twice,
//! paid wrongly, or reported as paid while unpaid. `WULAN_FILE_SEEDS` sets the number of seeds.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{advance, sleep, timeout};
use wulan_payment_file::{Payment, Report, RowStatus, RunError, StopReason};
use wulan_types::{AccountId, BankId, RequestId};

use crate::harness::{Harness, RESULTS_NAME, create_list_options, format_results};
use crate::model_ledger::{ModelLedger, WINDOW};
use crate::old_formats::{JOURNAL_NAME, OldOutcome, convert_to_version_2, run_version_1};

const DEFAULT_SEED_COUNT: u64 = 400;
const STEP_COUNT: usize = 25;
const EVENTS: [&str; 7] =
    ["copied", "finished", "killed", "refused", "settled", "stopped", "too old"];

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Violation {
    PaidTwice,
    PaidWrongly,
    UnpaidReportedAsPaid,
    /// A file that was accepted before does not settle on a healthy ledger.
    Blocked(String),
}

/// A row as the user means it. Its edits keep `payment_index`, and identical rows share it.
#[derive(Clone)]
struct UserRow {
    payment_index: usize,
    payment: Payment,
    reference: String,
    invoice: String,
    is_reported_settled: bool,
}

#[derive(Clone, Default)]
struct UserFile {
    rows: Vec<UserRow>,
    batch_id: Option<String>,
    /// The `payment_index` of each row that the user deleted because it had settled.
    deleted_payments: Vec<usize>,
}

struct Scenario {
    random: ChaCha8Rng,
    harness: Harness,
    is_rule_enabled: bool,
    has_ledger_changes: bool,
    checked_request_count: usize,
    file: UserFile,
    /// The version of the last run that started. The user restores it after a stop.
    accepted_file: Option<UserFile>,
    /// Whether the list is unedited and within its reference window.
    is_copy_safe: bool,
    /// How often the user means each payment to be made.
    intended_counts: Vec<usize>,
    payment_indexes: HashMap<RequestId, usize>,
    events: Vec<&'static str>,
}

impl Scenario {
    fn add_rows(&mut self) {
        let (random, payment_index) = (&mut self.random, self.intended_counts.len());
        let payment = Payment {
            from: AccountId { bank: BankId(0), number: 11 },
            to: AccountId { bank: BankId(1), number: random.random_range(10..12) },
            amount: *[125, 125, 9_000].choose(random).unwrap(),
            remittance: ["", "", "rent, \"é\"; 1|2"].choose(random).unwrap().to_string(),
        };
        let is_repeated = self.file.batch_id.is_some() && random.random_bool(0.3);
        let row_count = if is_repeated { random.random_range(2..4) } else { 1 };
        self.intended_counts.push(row_count);
        self.file.rows.extend((0..row_count).map(|copy_index| UserRow {
            payment_index,
            payment: payment.clone(),
            reference: format!("00{}{copy_index}", payment_index + 1),
            invoice: format!("INV-{payment_index}"),
            is_reported_settled: false,
        }));
    }

    fn start_list(&mut self) {
        let batch_id = format!("list-{}", self.intended_counts.len());
        let batch_id = self.random.random_bool(0.5).then_some(batch_id);
        self.file = UserFile { batch_id, ..UserFile::default() };
        (self.accepted_file, self.is_copy_safe) = (None, true);
        (0..self.random.random_range(1..5)).for_each(|_| self.add_rows());
    }

    /// Release 0.1.0 sends every row. The user continues a batch as the manual says for a
    /// corrected file, and gives it up after a stop.
    async fn begin_with_version_1(&mut self) -> Result<(), Violation> {
        let choices = [OldOutcome::Settled, OldOutcome::SettledWithoutReceipt, OldOutcome::Lost];
        let UserFile { rows, batch_id, .. } = &mut self.file;
        let outcomes =
            Vec::from_iter(rows.iter().map(|_| *choices.choose(&mut self.random).unwrap()));
        let old_rows = rows.iter().zip(&outcomes).map(|(row, &outcome)| {
            (&row.payment, batch_id.is_none().then_some(row.reference.as_str()), outcome)
        });
        let request_ids = run_version_1(&self.harness, &Vec::from_iter(old_rows));
        self.payment_indexes
            .extend(request_ids.into_iter().zip(rows.iter().map(|row| row.payment_index)));
        let mut outcomes = outcomes.into_iter();
        rows.retain(|_| outcomes.next() != Some(OldOutcome::Settled) || batch_id.is_none());
        self.is_copy_safe = false;
        self.add_rows();
        advance(Duration::from_secs(60)).await;
        self.save_file(false);
        if self.run_file(false).await?.is_ok() {
            self.events.push("version 1");
        } else {
            self.harness.remove_results();
            std::fs::remove_file(self.harness.get_path(JOURNAL_NAME)).unwrap();
            self.start_list();
        }
        Ok(())
    }

    async fn begin_with_version_2(&mut self) -> Result<(), Violation> {
        self.save_file(false);
        let run = self
            .harness
            .prepare_run()
            .await
            .map_err(|error| Violation::Blocked(error.to_string()))?;
        self.harness.ledger.0.lock().fault_probability = 0.7;
        run.pay_rows(std::future::pending(), &|_| {}).await;
        convert_to_version_2(&self.harness);
        self.accepted_file = Some(self.file.clone());
        self.events.push("version 2");
        self.check_requests()
    }

    async fn change_ledger(&mut self) {
        let (ledger, random) = (&self.harness.ledger.0, &mut self.random);
        ledger.lock().has_liar = random.random();
        ledger.lock().has_receipts = random.random_bool(0.7);
        ledger.lock().signing_delay = Duration::from_secs(*[0, 0, 50].choose(random).unwrap());
        ledger.lock().execution_delay = Duration::from_secs(*[0, 0, 25].choose(random).unwrap());
        let delay = match random.random_range(0..8) {
            0 => {
                ledger
                    .lock()
                    .set_window(*[WINDOW / 7, WINDOW, 50 * WINDOW].choose(random).unwrap());
                Duration::ZERO
            }
            1 => ledger
                .lock()
                .get_remaining_window()
                .saturating_sub(Duration::from_secs(random.random_range(0..90))),
            2 => ledger.lock().get_remaining_window() + Duration::from_secs(1),
            _ => return,
        };
        self.is_copy_safe = false;
        advance(delay).await;
        // A copy of the directory has new modification times.
        if let Ok(results) = std::fs::read(self.harness.get_path(RESULTS_NAME)) {
            self.harness.write_file(RESULTS_NAME, results);
        }
    }

    fn edit_file(&mut self) {
        self.is_copy_safe = false;
        let UserFile { rows, batch_id, deleted_payments } = &mut self.file;
        let index = self.random.random_range(0..rows.len());
        match self.random.random_range(0..10) {
            0 => rows[index].payment.amount = self.random.random_range(200..5_000),
            1 => rows[index].payment.to.number = self.random.random(),
            2 => rows[index].invoice = format!("INV-{}", self.random.random::<u64>()),
            3 => rows
                .iter_mut()
                .for_each(|row| row.reference = row.reference.trim_start_matches('0').into()),
            4 => *batch_id = batch_id.as_ref().map(|id| id.to_uppercase()),
            5 => *batch_id = None,
            6 | 7 if rows.len() > 1 => {
                let row = rows.remove(index);
                deleted_payments.extend(row.is_reported_settled.then_some(row.payment_index));
            }
            _ => self.add_rows(),
        }
    }

    /// Encodes `rows` as one of many programs would.
    fn encode_rows(&mut self, rows: &[Vec<String>]) -> Vec<u8> {
        let random = &mut self.random;
        let separator = *[",", ", ", ";", "\t", " | "].choose(random).unwrap();
        let terminator = *["\n", "\r\n", "\r"].choose(random).unwrap();
        let quotes_all = random.random();
        let encode_cell = |cell: &String| match quotes_all || cell.contains([',', '"']) {
            true => format!("\"{}\"", cell.replace('"', "\"\"")),
            false => cell.clone(),
        };
        let mut columns: Vec<_> = (0..rows[0].len()).collect();
        columns.shuffle(random);
        let encode_row = |row: &Vec<String>| {
            let cells: Vec<_> = columns.iter().map(|&index| encode_cell(&row[index])).collect();
            cells.join(separator) + terminator
        };
        let text: String = rows.iter().map(encode_row).collect();
        match random.random_range(0..3) {
            0 => text.into(),
            1 => format!("\u{feff}{text}").into(),
            _ => format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
        }
    }

    fn save_file(&mut self, is_truncated: bool) {
        self.file.rows.shuffle(&mut self.random);
        let header = ["from", "to", "amount", "remittance", "invoice", "reference"];
        let mut rows = vec![header.map(String::from).to_vec()];
        rows.extend(self.file.rows.iter().cloned().map(|row| {
            let Payment { from, to, amount, remittance } = row.payment;
            vec![
                from.to_string(),
                to.to_string(),
                amount.to_string(),
                remittance,
                row.invoice,
                row.reference,
            ]
        }));
        if self.file.batch_id.is_some() {
            rows.iter_mut().for_each(|row| _ = row.pop());
        }
        let mut bytes = self.encode_rows(&rows);
        self.harness.list_options = create_list_options(self.file.batch_id.as_deref());
        if is_truncated {
            let max_removed_count = *[8, bytes.len()].choose(&mut self.random).unwrap();
            bytes.truncate(bytes.len() - self.random.random_range(1..=max_removed_count));
            let total = self.file.rows.iter().map(|row| row.payment.amount).sum();
            self.harness.list_options.expected_total = Some(total);
        }
        self.harness.write_file("payments.csv", bytes);
    }

    /// Saves the results as a spreadsheet does, which drops leading zeros.
    fn resave_results(&mut self) {
        let text = self.harness.read_results();
        let convert_cell =
            |cell: &str| cell.parse().map_or(cell.into(), |number: u64| number.to_string());
        let reader = csv::ReaderBuilder::new()
            .has_headers(false)
            .delimiter(text.split('"').nth(2).unwrap().as_bytes()[0])
            .from_reader(text.as_bytes());
        let rows: Vec<_> = reader
            .into_records()
            .map(|row| row.unwrap().iter().map(convert_cell).collect())
            .collect();
        let bytes = self.encode_rows(&rows);
        self.harness.write_file(RESULTS_NAME, bytes);
    }

    /// Runs the saved file. Returns its report, or why it has none.
    async fn run_file(&mut self, has_faults: bool) -> Result<Result<Report, String>, Violation> {
        self.harness.ledger.0.lock().fault_probability = if has_faults { 0.7 } else { 0.0 };
        // Declaring every file as a new list disables the rule.
        let is_declared = self.accepted_file.is_none() || !self.is_rule_enabled;
        let list = self.harness.read_list().ok().filter(|_| is_declared);
        self.harness.rerun_options.new_list = list.map(|list| list.get_id());
        let run = match self.harness.prepare_run().await {
            Ok(run) => run,
            Err(error) => {
                let is_stop = matches!(error, RunError::ListChanged { .. });
                self.events.push(if is_stop { "stopped" } else { "refused" });
                if let Some(file) = self.accepted_file.as_ref().filter(|_| is_stop) {
                    self.file = file.clone();
                }
                return Ok(Err(format!("{error:#}")));
            }
        };
        let [interrupt_delay, kill_delay] =
            [(); 2].map(|()| match has_faults && self.random.random_bool(0.3) {
                true => Duration::from_millis(self.random.random_range(0..60)),
                false => WINDOW,
            });
        let report = timeout(kill_delay, run.pay_rows(sleep(interrupt_delay), &|_| {})).await;
        self.events.push(if report.is_ok() { "finished" } else { "killed" });
        self.check_requests()?;
        if let Ok(report) = &report {
            self.check_report(report)?;
        }
        // An edit of a paid row under the same reference can never settle.
        if !report
            .as_ref()
            .is_ok_and(|report| format_results(report).contains("reference_conflict"))
        {
            self.accepted_file = Some(self.file.clone());
        }
        if self.random.random_bool(0.2) {
            self.resave_results();
        }
        Ok(report.map_err(|error| error.to_string()))
    }

    /// Checks that each new request is what the user means by its line.
    fn check_requests(&mut self) -> Result<(), Violation> {
        for (id, row) in &self.harness.ledger.0.lock().requests[self.checked_request_count..] {
            self.checked_request_count += 1;
            let expected = &self.file.rows[row.line as usize - 2];
            let has_reference =
                self.file.batch_id.is_some() || row.reference.as_str() == expected.reference;
            if row.payment != expected.payment || !has_reference {
                return Err(Violation::PaidWrongly);
            }
            self.payment_indexes.insert(*id, expected.payment_index);
        }
        self.count_settlements().map(drop)
    }

    fn count_settlements(&self) -> Result<Vec<usize>, Violation> {
        let mut counts = vec![0; self.intended_counts.len()];
        for (_, transfer) in &self.harness.ledger.0.lock().settlements {
            let index = self.payment_indexes[&transfer.request_id];
            counts[index] += 1;
            if counts[index] > self.intended_counts[index] {
                return Err(Violation::PaidTwice);
            }
        }
        Ok(counts)
    }

    /// Checks that each row that is reported as settled has a settlement of its own.
    fn check_report(&mut self, report: &Report) -> Result<(), Violation> {
        let mut reported_payments = self.file.deleted_payments.clone();
        for (row, result) in self.file.rows.iter_mut().zip(&report.results) {
            row.is_reported_settled = result.status == RowStatus::Settled;
            reported_payments.extend(row.is_reported_settled.then_some(row.payment_index));
        }
        let mut counts = self.count_settlements()?;
        for index in reported_payments {
            counts[index] = counts[index].checked_sub(1).ok_or(Violation::UnpaidReportedAsPaid)?;
        }
        Ok(())
    }

    /// Checks that the last accepted version settles completely once the faults have ended.
    async fn finish_list(&mut self) -> Result<(), Violation> {
        let Some(file) = self.accepted_file.clone() else { return Ok(()) };
        self.file = file;
        self.harness.ledger.0.lock().max_amount = u64::MAX;
        self.harness.ledger.0.lock().has_receipts = true;
        if self.is_copy_safe {
            self.events.push("copied");
            self.harness.remove_results();
        }
        self.save_file(false);
        match self.run_file(false).await? {
            Ok(_) if self.file.rows.iter().all(|row| row.is_reported_settled) => {
                self.events.push("settled")
            }
            Err(message) if message.contains("--allow-old-file") => self.events.push("too old"),
            Ok(Report { stop_reason: Some(StopReason::WindowEnded), .. })
                if self.has_ledger_changes =>
            {
                self.events.push("too old")
            }
            Ok(report) => return Err(Violation::Blocked(format_results(&report))),
            Err(message) => return Err(Violation::Blocked(message)),
        }
        Ok(())
    }

    async fn run_step(&mut self) -> Result<(), Violation> {
        if self.has_ledger_changes {
            self.change_ledger().await;
        }
        match self.random.random_range(0..20) {
            0 | 1 => {
                self.finish_list().await?;
                self.start_list();
            }
            2 => {
                self.is_copy_safe = false;
                advance(2 * WINDOW).await;
            }
            3..14 => (0..self.random.random_range(1..3)).for_each(|_| self.edit_file()),
            _ => {}
        }
        let (is_truncated, has_faults) = (self.random.random_bool(0.15), self.random.random());
        self.save_file(is_truncated);
        self.run_file(has_faults).await?.ok();
        let mut state = self.harness.ledger.0.lock();
        state.max_amount = *[0, 5_000, u64::MAX].choose(&mut self.random).unwrap();
        if self.random.random_bool(0.4) {
            state.execute_delayed_requests();
        }
        Ok(())
    }
}

/// Returns the events of a scenario without a violation.
async fn run_seed(
    seed: u64,
    is_rule_enabled: bool,
    has_ledger_changes: bool,
) -> Result<Vec<&'static str>, Violation> {
    let mut scenario = Scenario {
        random: ChaCha8Rng::seed_from_u64(seed),
        harness: Harness::new(None),
        is_rule_enabled,
        has_ledger_changes,
        checked_request_count: 0,
        file: UserFile::default(),
        accepted_file: None,
        is_copy_safe: true,
        intended_counts: Vec::new(),
        payment_indexes: HashMap::new(),
        events: Vec::new(),
    };
    scenario.harness.ledger = ModelLedger::new(!seed);
    scenario.start_list();
    match seed % 3 {
        1 if has_ledger_changes => scenario.begin_with_version_1().await?,
        2 if has_ledger_changes => scenario.begin_with_version_2().await?,
        _ => {}
    }
    for _ in 0..STEP_COUNT {
        scenario.run_step().await?;
    }
    scenario.finish_list().await?;
    scenario.harness.ledger.0.lock().execute_delayed_requests();
    scenario.count_settlements()?;
    Ok(scenario.events)
}

pub fn get_seed_count() -> u64 {
    std::env::var("WULAN_FILE_SEEDS").map_or(DEFAULT_SEED_COUNT, |text| text.parse().unwrap())
}

/// Returns the kinds of events of all seeds.
async fn run_seeds(has_ledger_changes: bool) -> Vec<&'static str> {
    let mut event_counts = BTreeMap::<_, usize>::new();
    for seed in 0..get_seed_count() {
        let events = run_seed(seed, true, has_ledger_changes)
            .await
            .unwrap_or_else(|violation| panic!("seed {seed}: {violation:?}"));
        events.into_iter().for_each(|event| *event_counts.entry(event).or_default() += 1);
    }
    println!("{event_counts:?}");
    event_counts.into_keys().collect()
}

#[tokio::test(start_paused = true)]
async fn no_row_is_paid_twice_paid_wrongly_or_misreported() {
    assert_eq!(run_seeds(false).await, EVENTS);
}

#[tokio::test(start_paused = true)]
async fn no_window_pruning_liar_or_earlier_release_makes_a_row_pay_twice() {
    assert_eq!(run_seeds(true).await, [&EVENTS[..], &["version 1", "version 2"]].concat());
}

#[tokio::test(start_paused = true)]
async fn rows_are_paid_twice_without_the_rerun_rule() {
    let mut violation_count = 0;
    for seed in 0..100 {
        violation_count +=
            usize::from(run_seed(seed, false, false).await == Err(Violation::PaidTwice));
    }
    println!("{violation_count} of 100 seeds paid a row twice");
    assert!(violation_count >= 50);
}
