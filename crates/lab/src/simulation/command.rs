//! `wulan lab simulate`.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use wulan_types::{MAX_REPLICAS, MILLISECOND, MIN_REPLICAS, Policy};

use super::stored_plans::refresh_plans;
use super::{
    ClusterHardware, Plan, RunOutcome, SampleOptions, Sweep, run_plan, run_sweep, sample_plan,
};
use crate::report::publish_summary;
use crate::scenario::{Scenario, ScenarioOptions};
use crate::summary::{Summary, convert_to_seconds};

/// The arguments of `wulan lab simulate`.
#[derive(Debug, Clone, clap::Args)]
pub struct SimulateArguments {
    /// The scenario file; without one, each seed samples its own
    pub scenario: Option<PathBuf>,
    /// Runs the plan.json that a run of one seed wrote
    #[arg(long, value_name = "FILE", conflicts_with_all = ["scenario", "seeds", "policy", "rate_scale", "replicas", "terminals", "all_byzantine"])]
    pub plan: Option<PathBuf>,
    /// Replaces each stored plan that misses a coverage mark with the next seed that reaches it
    #[arg(long, value_name = "D", conflicts_with_all = ["scenario", "plan", "seeds"])]
    pub refresh_plans: Option<PathBuf>,
    /// The seeds to run; B is excluded
    #[arg(long, value_name = "A..B", default_value = "0..1", value_parser = parse_seeds)]
    pub seeds: Range<u64>,
    /// Where a run of one seed writes plan.json, summary.json and report.html
    #[arg(long, value_name = "D", default_value = "target/simulation")]
    pub output_directory: PathBuf,
    /// learned, model, forest, rotate or fixed:<protocol>[:full|:coded|:auto] [default: sampled, or the product's with a scenario]
    #[arg(long)]
    pub policy: Option<Policy>,
    /// Multiplies every rate
    #[arg(long, default_value_t = 1.0, value_name = "X")]
    pub rate_scale: f64,
    /// Replaces the replica count
    #[arg(long, value_name = "N")]
    pub replicas: Option<usize>,
    /// Replaces the terminal count
    #[arg(long, value_name = "N")]
    pub terminals: Option<u32>,
    /// Replaces the shortest planned epoch, to measure what epoch boundaries cost
    #[arg(long, value_name = "MS", requires = "scenario", value_parser = clap::value_parser!(u64).range(1..=60_000))]
    pub epoch_duration_ms: Option<u64>,
    /// Simulates these machines, with the CPU time, bytes and packets of the unscaled rates
    #[arg(long, value_name = "FILE", requires = "scenario")]
    pub hardware: Option<PathBuf>,
    /// Makes f replicas collude in every sampled run, and never heals them
    #[arg(long, alias = "all-liars", conflicts_with = "scenario")]
    pub all_byzantine: bool,
    /// Gives every sampled run the adversary
    #[arg(long, conflicts_with_all = ["scenario", "plan"])]
    pub adversary: bool,
    /// Makes every sampled run add, remove or replace members
    #[arg(long, conflicts_with_all = ["scenario", "plan"])]
    pub member_changes: bool,
    /// The runs in parallel [default: one for each core]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
    /// Stops after this many failed seeds
    #[arg(long, value_name = "N", default_value = "20")]
    pub max_failures: NonZeroUsize,
    /// Prints the plan and every message of one seed to standard error
    #[arg(long)]
    pub trace: bool,
}

fn parse_seeds(text: &str) -> Result<Range<u64>> {
    let (start, end) = text.split_once("..").context("expected A..B, such as 0..100")?;
    let seeds = start.trim().parse()?..end.trim().parse()?;
    ensure!(!seeds.is_empty(), "the range is empty, since B is excluded");
    Ok(seeds)
}

impl SimulateArguments {
    /// Validates the arguments, and returns the function from a seed to its plan.
    fn create_planner(&self) -> Result<impl Fn(u64) -> Plan + Sync> {
        let policy = self.policy.unwrap_or(Policy::DEFAULT);
        let (rate_scale, replicas, terminals) = (self.rate_scale, self.replicas, self.terminals);
        ensure!(
            replicas.is_none_or(|count| (MIN_REPLICAS..=MAX_REPLICAS).contains(&count)),
            "--replicas is {}, expected {MIN_REPLICAS} to {MAX_REPLICAS}",
            replicas.unwrap_or_default()
        );
        let options = ScenarioOptions { policy, rate_scale, replicas, terminals };
        let scenario = self.scenario.as_deref().map(Scenario::read_file).transpose()?;
        let scenario = scenario.map(|scenario| options.apply_overrides(scenario)).transpose()?;
        let sample_options = SampleOptions {
            replica_count: replicas,
            policy: self.policy,
            has_max_byzantine: self.all_byzantine,
            has_adversary: self.adversary,
            has_seat_changes: self.member_changes,
        };
        options.apply_overrides(sample_plan(0, sample_options).scenario)?;
        let epoch_duration_ms = self.epoch_duration_ms;
        let hardware = ClusterHardware::read_file(self.hardware.as_deref(), rate_scale)?;
        Ok(move |seed| match &scenario {
            Some(scenario) => {
                let mut plan = Plan::create_measurement(scenario.clone(), policy, seed, &hardware);
                if let Some(duration_ms) = epoch_duration_ms {
                    plan.parameters.epoch_duration_us = duration_ms * MILLISECOND;
                }
                plan
            }
            None => {
                let plan = sample_plan(seed, sample_options);
                let scenario =
                    options.apply_overrides(plan.scenario.clone()).unwrap_or(plan.scenario);
                Plan { scenario, ..plan }
            }
        })
    }

    /// Returns the command that runs only `seed`.
    fn format_command(&self, seed: u64) -> String {
        let words = [
            self.scenario.as_ref().map(|path| format!("{path:?}")),
            Some(format!("--seeds {seed}..{}", seed + 1)),
            self.policy.map(|policy| format!("--policy {policy}")),
            (self.rate_scale != 1.0).then(|| format!("--rate-scale {}", self.rate_scale)),
            self.replicas.map(|count| format!("--replicas {count}")),
            self.terminals.map(|count| format!("--terminals {count}")),
            self.epoch_duration_ms.map(|duration| format!("--epoch-duration-ms {duration}")),
            self.hardware.as_ref().map(|path| format!("--hardware {path:?}")),
            self.all_byzantine.then(|| "--all-byzantine".into()),
            self.adversary.then(|| "--adversary".into()),
            self.member_changes.then(|| "--member-changes".into()),
        ];
        format!("wulan lab simulate {}", words.into_iter().flatten().collect::<Vec<_>>().join(" "))
    }

    fn print_sweep(&self, sweep: &Sweep, elapsed_s: f64) {
        for (seed, violations) in &sweep.failures {
            println!(
                "seed {seed} failed: {}\n  repeat with: {}",
                violations.join("\n  "),
                self.format_command(*seed)
            );
        }
        let counts = sweep.coverage.counts.iter().map(|(name, count)| format!("{name}={count} "));
        println!("{}protocol_pairs={}", counts.collect::<String>(), sweep.coverage.switches.len());
        let marks = sweep.coverage.marks.iter().map(|(name, count)| format!(" {name}={count}"));
        println!("runs by coverage mark:{}", marks.collect::<String>());
        for (name, (duration, seed)) in [
            ("recovery", sweep.slowest_recovery),
            ("request on a stable network", sweep.slowest_settlement),
        ] {
            println!("slowest {name}: {:.2} s, with seed {seed}", convert_to_seconds(duration));
        }
        let (event_count, seed) = sweep.largest_run;
        println!("largest run: {event_count} events, with seed {seed}");
        let result = if sweep.failures.is_empty() { "passed" } else { "failed" };
        println!(
            "seeds={} failed={} elapsed_s={elapsed_s:.1} check={result}",
            sweep.run_count,
            sweep.failures.len()
        );
    }
}

/// Measures the latencies of a `scenario` that has the overrides of `options` already.
pub fn simulate_scenario(
    scenario: &Scenario,
    options: &ScenarioOptions,
    hardware: &ClusterHardware,
    seed: u64,
) -> Result<Summary> {
    scenario.validate_contents()?;
    let mut plan = Plan::create_measurement(scenario.clone(), options.policy, seed, hardware);
    // Reading back every disk takes a fifth of a run's time, and changes no latency.
    plan.storage.permits_gaps = true;
    let summary = run_plan(&plan, false).summary;
    Ok(Summary { rate_scale: options.rate_scale, ..summary })
}

/// Runs the seeds. Returns success only if every one passed.
pub fn run_simulate(arguments: SimulateArguments) -> Result<ExitCode> {
    let thread_count = arguments.threads.map_or_else(std::thread::available_parallelism, Ok)?;
    if let Some(directory) = &arguments.refresh_plans {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count.get()).build()?;
        return pool.install(|| refresh_plans(directory)).map(|()| ExitCode::SUCCESS);
    }
    let (create_plan, seeds) = (arguments.create_planner()?, arguments.seeds.clone());
    if seeds.end - seeds.start == 1 {
        let plan = arguments.plan.as_deref().map(Plan::read_file).transpose()?;
        let plan = plan.unwrap_or_else(|| create_plan(seeds.start));
        let output_directory = &arguments.output_directory;
        std::fs::create_dir_all(output_directory)
            .with_context(|| format!("cannot create {}", output_directory.display()))?;
        plan.write_file(&output_directory.join("plan.json"))?;
        if arguments.trace {
            eprintln!("{plan:?}");
        }
        let RunOutcome { mut summary, missed_marks, .. } = run_plan(&plan, arguments.trace);
        missed_marks.iter().for_each(|name| println!("missed the coverage mark {name}"));
        summary.rate_scale = arguments.rate_scale;
        if !summary.check.passed && arguments.plan.is_none() {
            println!("repeat with: {}", arguments.format_command(seeds.start));
        }
        return publish_summary(&summary, output_directory);
    }
    ensure!(!arguments.trace, "--trace needs one seed, but --seeds is {seeds:?}");
    let started_at = Instant::now();
    let sweep = run_sweep(seeds, thread_count.get(), arguments.max_failures.get(), create_plan)?;
    arguments.print_sweep(&sweep, started_at.elapsed().as_secs_f64());
    Ok(if sweep.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
