//! `lab regrets`: each policy's latency in each steady phase, as a ratio to the best fixed policy's.

use std::num::{NonZeroU64, NonZeroUsize};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use rayon::prelude::*;
use wulan_types::{Policy, ProtocolKind};

use super::INFINITE_LATENCY_MS;
use crate::report::write_report;
use crate::scenario::{ONSET_SUFFIX, Scenario, ScenarioOptions};
use crate::simulation::{ClusterHardware, simulate_scenario};
use crate::summary::{Summary, format_table};
use crate::workload::Workload;

/// With a higher weight, a lane's limits would be a few simulated requests.
const MAX_REQUEST_WEIGHT: f64 = 50.0;
/// Each simulated request is a batch of its weight, so a lower simulated rate would have too few batches.
const MIN_SIMULATED_RATE: f64 = 300.0;
const TERMINALS_PER_BANK: u32 = 20;

/// The arguments of `lab regrets`.
#[derive(Debug, Clone, clap::Args)]
pub struct RegretArguments {
    /// The scenario files; each phase whose name does not end in _onset is a row
    #[arg(required = true)]
    pub scenarios: Vec<PathBuf>,
    /// The simulated machines
    #[arg(long, value_name = "FILE")]
    pub hardware: PathBuf,
    /// The columns, separated by commas [default: learned, model and fixed:<protocol>:auto for every protocol]
    #[arg(long, value_name = "LIST", value_delimiter = ',')]
    pub policies: Vec<Policy>,
    /// Each cell is the median of this many runs
    #[arg(long, value_name = "N", default_value = "3")]
    pub seed_count: NonZeroU64,
    /// Simulates enough of the load for about this many requests of the smallest bank in a typical row
    #[arg(long, value_name = "N", default_value = "300")]
    pub bank_samples: NonZeroU64,
    /// Replaces the replica count
    #[arg(long, value_name = "N")]
    pub replicas: Option<usize>,
    /// The runs in parallel; one takes up to 1 GB for every 10 s of a scenario with 31 replicas
    #[arg(long, value_name = "N", default_value = "4")]
    pub threads: NonZeroUsize,
    /// Receives the report of each run, in SCENARIO/POLICY/SEED
    #[arg(long, value_name = "D", default_value = "target/regrets")]
    pub output_directory: PathBuf,
}

/// One steady phase.
struct Row {
    name: String,
    min_sample_count: u64,
    /// The worst correct bank's p99 under each policy.
    latencies_ms: Vec<f64>,
}

fn compute_median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or(0.0)
}

impl RegretArguments {
    fn list_policies(&self) -> Vec<Policy> {
        if !self.policies.is_empty() {
            return self.policies.clone();
        }
        [&[Policy::Learned, Policy::Model][..], &ProtocolKind::ALL.map(Policy::FixedAuto)].concat()
    }

    /// Returns the inverse of an integer, since the learner multiplies counts by the weight.
    fn choose_rate_scale(&self, scenario: &Scenario) -> f64 {
        let smallest_bank = Workload::new(scenario).get_terminals(scenario.replicas as u16 - 1);
        let share = smallest_bank.len() as f64 / f64::from(scenario.terminals);
        let phases = scenario.phases.iter().filter(|phase| !phase.name.ends_with(ONSET_SUFFIX));
        let weight = compute_median(phases.map(|phase| {
            let required_rate = self.bank_samples.get() as f64 / (share * phase.duration_s);
            phase.rate.get_bounds()[1] / required_rate.max(MIN_SIMULATED_RATE)
        }));
        weight.floor().clamp(1.0, MAX_REQUEST_WEIGHT).recip()
    }

    fn simulate_run(&self, scenario: &Scenario, policy: Policy, seed: u64) -> Result<Summary> {
        let bank_count = self.replicas.unwrap_or(scenario.replicas) as u32;
        let terminals = Some(scenario.terminals.min(TERMINALS_PER_BANK.saturating_mul(bank_count)));
        let mut options =
            ScenarioOptions { policy, rate_scale: 1.0, replicas: self.replicas, terminals };
        options.rate_scale = self.choose_rate_scale(&options.apply_overrides(scenario.clone())?);
        let hardware = ClusterHardware::read_file(Some(&self.hardware), options.rate_scale)?;
        simulate_scenario(&options.apply_overrides(scenario.clone())?, &options, &hardware, seed)
    }
}

/// `summaries` are those of one scenario, by policy and then by seed.
fn list_rows(summaries: &[Summary], seed_count: usize) -> Vec<Row> {
    let Summary { scenario, phases, .. } = &summaries[0];
    let create_row = |index: usize| {
        let get_latency = |summary: &Summary| {
            summary.phases[index].worst_correct_bank_p99_ms.unwrap_or(INFINITE_LATENCY_MS)
        };
        let name = &phases[index].name;
        Row {
            name: if name == scenario { name.clone() } else { format!("{scenario}: {name}") },
            min_sample_count: phases[index].min_bank_offered,
            latencies_ms: (summaries.chunks(seed_count))
                .map(|runs| compute_median(runs.iter().map(get_latency)))
                .collect(),
        }
    };
    let is_steady =
        |&index: &usize| phases[index].offered > 0 && !phases[index].name.ends_with(ONSET_SUFFIX);
    (0..phases.len()).filter(is_steady).map(create_row).collect()
}

fn create_table(policies: &[Policy], rows: &[Row]) -> Vec<Vec<String>> {
    let create_line = |name: &str, samples: String, format_cell: &dyn Fn(usize) -> String| {
        [name.into(), samples].into_iter().chain((0..policies.len()).map(format_cell)).collect()
    };
    let compute_regret = |row: &Row, column: usize| {
        let fixed = row.latencies_ms.iter().zip(policies).filter(|(_, policy)| policy.is_fixed());
        row.latencies_ms[column] / fixed.map(|(ms, _)| *ms).fold(f64::INFINITY, f64::min)
    };
    let compute_mean = |get_value: &dyn Fn(&Row) -> f64| {
        (rows.iter().map(|row| get_value(row).ln()).sum::<f64>() / rows.len() as f64).exp()
    };
    let format_policy = |column: usize| policies[column].to_string().replace("fixed:", "");
    let mut table = vec![create_line("p99 in ms", "samples".into(), &format_policy)];
    table.extend(rows.iter().map(|row| {
        let format_latency = |column: usize| format!("{:.0}", row.latencies_ms[column]);
        create_line(&row.name, row.min_sample_count.to_string(), &format_latency)
    }));
    table.push(create_line("geometric mean", String::new(), &|column| {
        format!("{:.0}", compute_mean(&|row| row.latencies_ms[column]))
    }));
    table.push(create_line("mean regret", String::new(), &|column| {
        format!("{:.3}", compute_mean(&|row| compute_regret(row, column)))
    }));
    table.push(create_line("worst regret", String::new(), &|column| {
        format!("{:.2}", rows.iter().map(|row| compute_regret(row, column)).fold(0.0, f64::max))
    }));
    table
}

/// Simulates every run and prints the table. Returns success only if every run passed its check.
pub fn run_regrets(arguments: &RegretArguments) -> Result<ExitCode> {
    let (policies, seed_count) = (arguments.list_policies(), arguments.seed_count.get());
    ensure!(policies.iter().any(|policy| policy.is_fixed()), "--policies has no fixed policy");
    let mut runs = Vec::new();
    for path in &arguments.scenarios {
        let scenario = Scenario::read_file(path)?;
        for &policy in &policies {
            let directory = (arguments.output_directory.join(path.file_stem().unwrap_or_default()))
                .join(policy.to_string().replace(':', "-"));
            let create_run =
                |seed: u64| (scenario.clone(), policy, seed, directory.join(seed.to_string()));
            runs.extend((0..seed_count).map(create_run));
        }
    }
    let simulate_run = |(scenario, policy, seed, directory): (Scenario, Policy, u64, PathBuf)| {
        let summary = arguments.simulate_run(&scenario, policy, seed)?;
        write_report(&summary, &directory)?;
        eprintln!("{}: {}", directory.display(), summary.format_last_line());
        Ok(summary)
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(arguments.threads.get()).build()?;
    let summaries: Vec<Summary> = pool.install(|| {
        runs.into_par_iter().with_max_len(1).map(simulate_run).collect::<Result<_>>()
    })?;
    let scenarios = summaries.chunks(policies.len() * seed_count as usize);
    let rows = Vec::from_iter(scenarios.flat_map(|runs| list_rows(runs, seed_count as usize)));
    ensure!(!rows.is_empty(), "no phase without {ONSET_SUFFIX} in its name has requests");
    println!("{}", format_table(&create_table(&policies, &rows)));
    let failure_count = summaries.iter().filter(|summary| !summary.check.passed).count();
    println!("runs={} failed={failure_count}", summaries.len());
    Ok(if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn regret_refers_to_the_best_fixed_policy_of_each_row() {
        let [pbft, sbft] = [ProtocolKind::Pbft, ProtocolKind::Sbft].map(Policy::FixedAuto);
        let rows = [[50.0, 100.0, 400.0], [800.0, 900.0, 100.0]].map(|latencies_ms| Row {
            name: String::new(),
            min_sample_count: 0,
            latencies_ms: latencies_ms.into(),
        });
        let table = create_table(&[Policy::Learned, pbft, sbft], &rows);
        assert_eq!(table[3][2..], ["200", "300", "200"]);
        assert_eq!(table[4][2..], ["2.000", "3.000", "2.000"]);
        assert_eq!(table[5][2..], ["8.00", "9.00", "4.00"]);
    }
}
