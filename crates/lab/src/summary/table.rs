//! The summary as text for a terminal.

use std::fmt;

use super::stages::StageSummary;
use super::{PhaseSummary, Summary};

/// Threads that use fewer cores than this are left out of the text.
const MIN_THREAD_CORES: f64 = 0.005;

/// Formats a latency, of which `None` is infinite.
pub fn format_milliseconds(latency_ms: Option<f64>) -> String {
    format!("{:.1}", latency_ms.unwrap_or(f64::INFINITY))
}

impl PhaseSummary {
    /// Formats one of the phase's percentiles, which do not exist without requests.
    pub fn format_latency(&self, latency_ms: Option<f64>) -> String {
        if self.offered == 0 { "-".into() } else { format_milliseconds(latency_ms) }
    }
}

/// Aligns `rows` in columns: the first to the left, and the others to the right.
pub fn format_table(rows: &[Vec<String>]) -> String {
    let get_width =
        |column: usize| rows.iter().filter_map(|row| row.get(column)).map(String::len).max();
    let format_row = |row: &Vec<String>| {
        let cells = row.iter().enumerate().map(|(column, cell)| {
            let width = get_width(column).unwrap_or(0);
            if column == 0 { format!("{cell:<width$}") } else { format!("{cell:>width$}") }
        });
        cells.collect::<Vec<_>>().join("  ") + "\n"
    };
    rows.iter().map(format_row).collect()
}

type Column = (&'static str, fn(&PhaseSummary) -> String);

const REQUEST_COLUMNS: &[Column] = &[
    ("phase", |phase| phase.name.clone()),
    ("offered", |phase| phase.offered.to_string()),
    ("saved", |phase| phase.saved.to_string()),
    ("refused", |phase| phase.refused.to_string()),
    ("unanswered", |phase| phase.unanswered.to_string()),
    ("saved/s", |phase| format!("{:.0}", phase.saved_per_s)),
    ("p50 ms", |phase| phase.format_latency(phase.p50_ms)),
    ("p99 ms", |phase| phase.format_latency(phase.p99_ms)),
    ("p99.9 ms", |phase| phase.format_latency(phase.p999_ms)),
    ("worst bank p99", |phase| phase.format_latency(phase.worst_bank_p99_ms)),
    ("gap ms", |phase| phase.longest_gap_ms.to_string()),
    ("switches", |phase| phase.protocol_switches.to_string()),
    ("view changes", |phase| phase.view_changes.to_string()),
];

const FEED_COLUMNS: &[Column] = &[
    ("phase", |phase| phase.name.clone()),
    ("feed lag p99 ms", |phase| phase.format_latency(phase.feed_lag_p99_ms.flatten())),
];

const RESOURCE_COLUMNS: &[Column] = &[
    ("phase", |phase| phase.name.clone()),
    ("replica cores", |phase| format!("{:.2}", phase.replica_mean_cores)),
    ("busiest", |phase| format!("{:.2}", phase.replica_max_cores)),
    ("us/request", |phase| format!("{:.1}", phase.replica_cpu_us_per_request)),
    ("RSS MB", |phase| format!("{:.0}", phase.replica_peak_rss_mb)),
    ("disk MB", |phase| format!("{:.0}", phase.replica_peak_disk_mb)),
    ("files", |phase| phase.replica_peak_open_files.to_string()),
    ("load cores", |phase| format!("{:.2}", phase.load_total_cores)),
    ("load files", |phase| phase.load_peak_open_files.to_string()),
    ("send lag p99 ms", |phase| phase.format_latency(Some(phase.send_lag_p99_ms))),
];

type StageFigure = (&'static str, fn(&StageSummary) -> f64);

/// Unlike percentiles, means add up to the total.
const STAGE_FIGURES: [StageFigure; 2] = [
    ("mean ms by stage, all requests", |stage| stage.mean_ms),
    ("mean ms by stage, slowest 1%", |stage| stage.tail_mean_ms),
];

/// Returns a row for each stage, with a column for each of `phases`.
fn create_stage_table(
    phases: &[&PhaseSummary],
    (title, get_figure): StageFigure,
) -> Option<Vec<Vec<String>>> {
    let mut rows = vec![vec![title.to_string()]];
    rows.extend(phases.first()?.stages.iter().map(|stage| vec![stage.name.clone()]));
    for phase in phases {
        let cells = phase.stages.iter().map(|stage| format!("{:.1}", get_figure(stage)));
        let cells = std::iter::once(phase.name.clone()).chain(cells);
        rows.iter_mut().zip(cells).for_each(|(row, cell)| row.push(cell));
    }
    Some(rows)
}

impl Summary {
    /// Returns the tables of the phases, each with a header row. A simulation has no resource table.
    pub fn list_phase_tables(&self) -> Vec<Vec<Vec<String>>> {
        let create_table = |columns: &[Column]| {
            let header = columns.iter().map(|column| column.0.to_string()).collect();
            let create_row = |phase| columns.iter().map(|column| column.1(phase)).collect();
            std::iter::once(header).chain(self.phases.iter().map(create_row)).collect()
        };
        let has_feeds = self.phases.iter().any(|phase| phase.feed_lag_p99_ms.is_some());
        let table_count = if self.simulated { 1 } else { 2 + usize::from(has_feeds) };
        let traced: Vec<_> = self.phases.iter().filter(|phase| !phase.stages.is_empty()).collect();
        [REQUEST_COLUMNS, RESOURCE_COLUMNS, FEED_COLUMNS]
            .into_iter()
            .take(table_count)
            .map(create_table)
            .chain(
                STAGE_FIGURES.into_iter().filter_map(|figure| create_stage_table(&traced, figure)),
            )
            .collect()
    }

    /// Returns the line that a run prints last.
    pub fn format_last_line(&self) -> String {
        format!(
            "saved_per_s={:.1} p99_ms={} check={}",
            self.phases.last().map_or(0.0, |phase| phase.saved_per_s),
            format_milliseconds(self.get_worst_p99_ms()),
            if self.check.passed { "passed" } else { "failed" }
        )
    }

    fn write_diagnostics(&self, output: &mut fmt::Formatter, phase: &PhaseSummary) -> fmt::Result {
        let shares = phase.protocol_time_shares.iter();
        let protocols = shares.map(|(protocol, share)| format!("{protocol}={:.0}%", share * 100.0));
        let threads = phase.replica_thread_cores.iter();
        let threads =
            threads.filter(|(_, cores)| **cores >= MIN_THREAD_CORES).map(|(name, cores)| {
                let [wait, peak] = [&phase.replica_thread_waits, &phase.replica_thread_peaks]
                    .map(|values| values.get(name).copied().unwrap_or(0.0));
                format!("{name}={cores:.2}+{wait:.2}({peak:.2})")
            });
        let refusals = phase.refusal_reasons.iter().map(|(name, count)| format!("{name}={count}"));
        let seconds = self.seconds.get(phase.get_second_indexes()).unwrap_or_default().iter();
        let series = seconds.map(|second| format!("{:.0}", second.p99_ms.unwrap_or(f64::INFINITY)));
        let faults = self.faults.iter();
        let returns = faults
            .filter(|fault| (phase.start_s..phase.end_s).contains(&fault.start_s))
            .map(|fault| match fault.voting_after_s {
                Some(delay_s) => {
                    format!("{}:{}(votes {delay_s:.1} s after)", fault.kind, fault.replica)
                }
                None => format!("{}:{}", fault.kind, fault.replica),
            });
        let impact = phase.fault_impact.iter().map(|impact| {
            let [faulty, others] =
                [impact.faulty_banks_p99_ms, impact.other_banks_p99_ms].map(format_milliseconds);
            format!("faulty={faulty} others={others}")
        });
        writeln!(output, "{}", phase.name)?;
        for (label, items) in [
            ("protocols", protocols.collect::<Vec<_>>()),
            ("thread cores, running+runnable(highest)", threads.collect()),
            ("refusals", refusals.collect()),
            ("faults", returns.collect()),
            ("p99 ms of banks", impact.collect()),
            ("p99 ms by second", series.collect()),
        ] {
            if !items.is_empty() {
                writeln!(output, "  {label}: {}", items.join(" "))?;
            }
        }
        Ok(())
    }
}

/// Everything but [`Summary::format_last_line`].
impl fmt::Display for Summary {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        for table in self.list_phase_tables() {
            writeln!(output, "{}", format_table(&table))?;
        }
        self.phases.iter().try_for_each(|phase| self.write_diagnostics(output, phase))?;
        self.warnings.iter().try_for_each(|warning| writeln!(output, "WARNING {warning}"))?;
        let check = &self.check;
        let (receipt_count, block_count) = (check.requests_checked, check.blocks_replayed);
        writeln!(output, "\nchecked {receipt_count} receipts against {block_count} blocks")?;
        check.violations.iter().try_for_each(|violation| writeln!(output, "VIOLATION {violation}"))
    }
}
