//! `lab compare`: one scenario under several policies, in a table and a chart.

mod regrets;
mod setup;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use maud::html;
use rayon::prelude::*;
use serde::Serialize;
use wulan_types::{Policy, ProtocolKind};

use crate::report::{
    COLORS, Chart, Scale, Series, render_page, render_table, write_output, write_report,
};
use crate::run::{HostOptions, ProcessOptions, RunArguments, run_host};
use crate::scenario::{Scenario, ScenarioOptions};
use crate::simulation::{ClusterHardware, simulate_scenario};
use crate::summary::{Summary, format_milliseconds, format_table};
pub use regrets::{RegretArguments, run_regrets};

/// An infinite p99 enters a geometric mean as the time after which a request expires.
const INFINITE_LATENCY_MS: f64 = 30_000.0;

/// The arguments of `lab compare`.
#[derive(Debug, Clone, clap::Args)]
pub struct CompareArguments {
    /// The scenario file
    pub scenario: PathBuf,
    /// Receives comparison.json, comparison.html, and a directory for each policy
    #[arg(long, value_name = "D")]
    pub output_directory: PathBuf,
    /// What --policy is compared with, separated by commas [default: learned, forest and every fixed protocol]
    #[arg(long, value_name = "LIST", value_delimiter = ',')]
    pub against: Vec<Policy>,
    /// Uses the simulator instead of real processes
    #[arg(long)]
    pub simulate: bool,
    /// Simulates these machines, with the CPU time, bytes and packets of the unscaled rates
    #[arg(long, value_name = "FILE", requires = "simulate")]
    pub hardware: Option<PathBuf>,
    /// Runs no policy whose directory already has a summary.json, such as one from `lab report`
    #[arg(long)]
    pub reuse: bool,
    #[command(flatten)]
    pub scenario_options: ScenarioOptions,
    #[command(flatten)]
    pub process_options: ProcessOptions,
}

/// One element of `comparison.json`.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct PolicyResult {
    pub policy: Policy,
    pub check_passed: bool,
    /// Whether no policy that passed its check ranks better: by the worst phase's p99, then by
    /// unsaved requests, then by the geometric mean.
    pub is_winner: bool,
    pub worst_p99_ms: Option<f64>,
    pub unsaved: u64,
    /// Of each second's p99, over the seconds with requests.
    pub geometric_mean_p99_ms: f64,
    /// The geometric mean divided by the lowest one of a fixed protocol.
    pub ratio_to_best_fixed: Option<f64>,
    pub infinite_seconds: usize,
    pub protocol_switches: usize,
    pub p99_ms: Vec<Option<f64>>,
    pub settled_p99_ms: Vec<Option<f64>>,
}

/// Computes each policy's result.
pub fn compare_summaries(summaries: &[Summary]) -> Vec<PolicyResult> {
    let compute_mean = |summary: &Summary| {
        let seconds = summary.seconds.iter().filter(|second| second.offered > 0);
        let logarithms: Vec<_> =
            seconds.map(|second| second.p99_ms.unwrap_or(INFINITE_LATENCY_MS).ln()).collect();
        (logarithms.iter().sum::<f64>() / logarithms.len() as f64).exp()
    };
    let is_fixed = |summary: &&Summary| summary.policy.is_fixed();
    let best_fixed_ms = summaries.iter().filter(is_fixed).map(compute_mean).reduce(f64::min);
    let compute_rank = |summary: &Summary| {
        (
            summary.get_worst_p99_ms().unwrap_or(f64::INFINITY),
            summary.count_unsaved_requests(),
            compute_mean(summary),
        )
    };
    let is_winner = |summary: &Summary| {
        let is_better =
            |other: &Summary| other.check.passed && compute_rank(other) < compute_rank(summary);
        summary.check.passed && !summaries.iter().any(is_better)
    };
    let results = summaries.iter().map(|summary| PolicyResult {
        policy: summary.policy,
        check_passed: summary.check.passed,
        is_winner: is_winner(summary),
        worst_p99_ms: summary.get_worst_p99_ms(),
        unsaved: summary.count_unsaved_requests(),
        geometric_mean_p99_ms: compute_mean(summary),
        ratio_to_best_fixed: best_fixed_ms.map(|best_ms| compute_mean(summary) / best_ms),
        infinite_seconds: summary.seconds.iter().filter(|second| second.p99_ms.is_none()).count(),
        protocol_switches: summary.phases.iter().map(|phase| phase.protocol_switches).sum(),
        p99_ms: summary.phases.iter().map(|phase| phase.p99_ms).collect(),
        settled_p99_ms: summary.phases.iter().map(|phase| phase.settled_p99_ms).collect(),
    });
    results.collect()
}

impl CompareArguments {
    fn list_policies(&self) -> Vec<Policy> {
        let mut others = self.against.clone();
        if others.is_empty() {
            others = vec![Policy::Learned, Policy::Forest];
            others.extend(ProtocolKind::ALL.map(Policy::Fixed));
            others.push(Policy::WaitingZyzzyva);
        }
        let mut policies = vec![self.scenario_options.policy];
        for policy in others {
            if !policies.contains(&policy) {
                policies.push(policy);
            }
        }
        policies
    }

    fn get_policy_directory(&self, policy: Policy) -> PathBuf {
        self.output_directory.join(policy.to_string().replace(':', "-"))
    }

    /// Returns the summary that `--reuse` takes for `policy`, if there is one.
    fn read_summary(&self, scenario: &Scenario, policy: Policy) -> Result<Option<Summary>> {
        let summary_file = self.get_policy_directory(policy).join("summary.json");
        if !self.reuse || !summary_file.exists() {
            return Ok(None);
        }
        let summary: Summary = serde_json::from_slice(&std::fs::read(&summary_file)?)
            .with_context(|| format!("cannot read {}", summary_file.display()))?;
        ensure!(
            summary.scenario == scenario.name && summary.policy == policy,
            "{} is not of scenario {:?} with policy {policy}",
            summary_file.display(),
            scenario.name
        );
        let ScenarioOptions { rate_scale, replicas, terminals, .. } = self.scenario_options;
        ensure!(
            replicas.is_none_or(|count| count == summary.replicas)
                && terminals.is_none_or(|count| count == summary.terminals)
                && [1.0, summary.rate_scale].contains(&rate_scale),
            "{policy} ran with {}, which contradicts --replicas, --terminals or --rate-scale; repeat the command without --reuse",
            crate::report::describe_setup(&summary)
        );
        Ok(Some(summary))
    }

    fn run_policy(&self, scenario: &Scenario, policy: Policy) -> Result<Summary> {
        if let Some(summary) = self.read_summary(scenario, policy)? {
            return Ok(summary);
        }
        let output_directory = self.get_policy_directory(policy);
        let scenario_options = ScenarioOptions { policy, ..self.scenario_options.clone() };
        let summary = if self.simulate {
            let scenario = scenario_options.apply_overrides(scenario.clone())?;
            let hardware =
                ClusterHardware::read_file(self.hardware.as_deref(), scenario_options.rate_scale)?;
            simulate_scenario(&scenario, &scenario_options, &hardware, 0)?
        } else {
            let arguments = RunArguments {
                scenario: self.scenario.clone(),
                output_directory: output_directory.clone(),
                scenario_options,
                process_options: self.process_options.clone(),
                host_options: HostOptions::default(),
            };
            Summary::from_hosts(vec![run_host(&arguments, scenario.clone(), false)?])?
        };
        write_report(&summary, &output_directory)?;
        println!("{policy}: {}", summary.format_last_line());
        Ok(summary)
    }
}

fn create_table(summaries: &[Summary], results: &[PolicyResult]) -> Vec<Vec<String>> {
    let columns = [
        "policy",
        "check",
        "worst phase",
        "not saved",
        "geometric mean",
        "of best fixed",
        "infinite s",
        "switches",
    ];
    let phase_names = summaries[0].phases.iter().map(|phase| phase.name.clone());
    let header = columns.map(String::from).into_iter().chain(phase_names).collect();
    let rows = results.iter().zip(summaries).map(|(result, summary)| {
        let cells = [
            result.policy.to_string(),
            if result.check_passed { "passed" } else { "failed" }.into(),
            format_milliseconds(result.worst_p99_ms),
            result.unsaved.to_string(),
            format!("{:.1}", result.geometric_mean_p99_ms),
            result
                .ratio_to_best_fixed
                .map(|ratio| format!("{:.0}%", ratio * 100.0))
                .unwrap_or_default(),
            result.infinite_seconds.to_string(),
            result.protocol_switches.to_string(),
        ];
        cells
            .into_iter()
            .chain(summary.phases.iter().map(|phase| phase.format_latency(phase.p99_ms)))
            .collect()
    });
    std::iter::once(header).chain(rows).collect()
}

/// Compares `best_ms` with the lowest figure of `others`.
fn describe_margin(best_ms: f64, others: impl Iterator<Item = (Policy, f64)>) -> String {
    match others.min_by(|left, right| left.1.total_cmp(&right.1)) {
        Some((policy, next_ms)) if next_ms.is_finite() => {
            format!(" ({:.1}% below {policy})", 100.0 * (1.0 - best_ms / next_ms))
        }
        _ => String::new(),
    }
}

fn describe_winner(results: &[PolicyResult]) -> String {
    let winners: Vec<_> = results.iter().filter(|result| result.is_winner).collect();
    let passed = results.iter().filter(|result| result.check_passed);
    let lowest = passed
        .clone()
        .min_by(|left, right| left.geometric_mean_p99_ms.total_cmp(&right.geometric_mean_p99_ms));
    let (Some(winner), Some(lowest)) = (winners.first(), lowest) else {
        return "No winner: no policy passed its check.".into();
    };
    let names: Vec<_> = winners.iter().map(|winner| winner.policy.to_string()).collect();
    let get_worst_ms = |result: &PolicyResult| result.worst_p99_ms.unwrap_or(f64::INFINITY);
    let other_worst_phases = passed
        .clone()
        .filter(|result| !result.is_winner)
        .map(|result| (result.policy, get_worst_ms(result)));
    let other_means = passed
        .filter(|result| result.policy != lowest.policy)
        .map(|result| (result.policy, result.geometric_mean_p99_ms));
    format!(
        "Winner: {}, with a p99 of {} ms in its worst phase{} and {} requests not saved. Lowest geometric mean: {}, {:.1} ms{}. Each policy ran once, so a small margin may be noise.",
        names.join(" and "),
        format_milliseconds(winner.worst_p99_ms),
        describe_margin(get_worst_ms(winner), other_worst_phases),
        winner.unsaved,
        lowest.policy,
        lowest.geometric_mean_p99_ms,
        describe_margin(lowest.geometric_mean_p99_ms, other_means)
    )
}

fn render_comparison(summaries: &[Summary], table: &[Vec<String>], winner: &str) -> String {
    let first = &summaries[0];
    // In reverse, so that the first policy is drawn on top.
    let series = summaries.iter().enumerate().rev().map(|(index, summary)| Series {
        name: summary.policy.to_string(),
        color: if index == 0 { "#000000" } else { COLORS[(index - 1) % COLORS.len()] },
        values: summary.seconds.iter().map(|second| second.get_plot_value(second.p99_ms)).collect(),
    });
    let bands = crate::report::list_bands(first);
    let chart = Chart {
        scale: Scale::Logarithmic,
        series: series.collect(),
        phases: &first.phases,
        bands: &bands,
    };
    let body = html! {
        p.note { (crate::report::describe_setup(first)) }
        p { strong { (winner) } }
        h2 { "p99 of each second, in ms" }
        (chart.render_chart())
        p.note { "The rows below the chart show the protocols and faults under " (first.policy) "." }
        h2 { "p99 by policy, in ms" }
        (render_table(table))
        p.note {
            "The geometric mean is over each second's p99; an infinite one counts as "
            (INFINITE_LATENCY_MS) " ms. The figure of a phase is over all its requests."
        }
    };
    render_page(&format!("Wulan lab: policies on {}", first.scenario), body)
}

/// Runs `lab compare`. It succeeds only if every run passed its check.
pub fn run_comparison(arguments: &CompareArguments) -> Result<ExitCode> {
    let scenario = Scenario::read_file(&arguments.scenario)?;
    let policies = arguments.list_policies();
    let check_setups = |summaries: &[Summary]| {
        setup::check_equal_setups(summaries)
            .context("the runs are not comparable; repeat the command without --reuse")
    };
    let reused =
        policies.iter().filter_map(|&policy| arguments.read_summary(&scenario, policy).transpose());
    check_setups(&reused.collect::<Result<Vec<_>>>()?)?;
    let run_policy = |&policy| {
        arguments.run_policy(&scenario, policy).with_context(|| format!("policy {policy}"))
    };
    // Real runs would disturb each other's latencies.
    let summaries: Vec<_> = match arguments.simulate {
        true => policies.par_iter().map(run_policy).collect::<Result<_>>()?,
        false => policies.iter().map(run_policy).collect::<Result<_>>()?,
    };
    check_setups(&summaries)?;
    let results = compare_summaries(&summaries);
    let winner = describe_winner(&results);
    let table = create_table(&summaries, &results);
    let directory = &arguments.output_directory;
    write_output(directory, "comparison.json", serde_json::to_string_pretty(&results)?)?;
    write_output(directory, "comparison.html", render_comparison(&summaries, &table, &winner))?;
    println!(
        "\np99 in ms\n{}{winner}\nchart: {}",
        format_table(&table),
        directory.join("comparison.html").display()
    );
    let has_passed = results.iter().all(|result| result.check_passed);
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
