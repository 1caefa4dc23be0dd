//! The report of one run.

use maud::{Markup, html};

use super::{Band, COLORS, Chart, Scale, Series, render_page, render_table};
use crate::summary::{EpochSummary, EventSummary, SecondSummary, Summary};

const FAULT_COLOR: &str = "#b3261e";

pub(super) fn render_run(summary: &Summary) -> String {
    let bands = list_bands(summary);
    let create_series = |name: &str, color, get_value: fn(&SecondSummary) -> f64| Series {
        name: name.into(),
        color,
        values: summary.seconds.iter().map(get_value).collect(),
    };
    let latencies = vec![
        create_series("p50", COLORS[4], |second| second.get_plot_value(second.p50_ms)),
        create_series("p99", COLORS[6], |second| second.get_plot_value(second.p99_ms)),
    ];
    let rates = vec![
        create_series("offered", COLORS[9], |second| second.offered as f64),
        create_series("saved", COLORS[2], |second| second.receipts as f64),
    ];
    let render_chart = |scale, series| {
        Chart { scale, series, phases: &summary.phases, bands: &bands }.render_chart()
    };
    let body = html! {
        p.note { (describe_setup(summary)) }
        (render_result(summary))
        @for warning in &summary.warnings { p { strong { "Warning: " } (warning) } }
        @if let Some(end_s) = summary.find_early_end_s() {
            p { strong { "Warning: " } "the run ended early, after " (end_s) " s" }
        }
        h2 { "Latency from due time to verified receipt, in ms" }
        (render_chart(Scale::Logarithmic, latencies))
        p.note { "A triangle marks an infinite percentile: too many requests were refused or unanswered." }
        h2 { "Requests a second" }
        (render_chart(Scale::Linear, rates))
        h2 { "Timeline" }
        (render_events(summary))
        h2 { "Phases" }
        @for table in summary.list_phase_tables() { (render_table(&table)) }
        @if !summary.faults.is_empty() { h2 { "Faults" } (render_faults(summary)) }
        h2 { "Protocol switches" }
        (render_epochs(list_protocol_runs(summary)))
        p.note { "A row counts all epochs until the next switch, and shows the leader and reason of the first." }
        details { summary { "All epochs" } (render_epochs(summary.epochs.chunks(1))) }
    };
    render_page(&format!("Wulan lab: {}, policy {}", summary.scenario, summary.policy), body)
}

/// Describes the size and the kind of a run in one line.
pub fn describe_setup(summary: &Summary) -> String {
    let Summary { replicas, terminals, rate_scale, packet_bytes, .. } = summary;
    let kind = match (summary.simulated, summary.hosts) {
        (true, _) => "simulated".into(),
        (false, 1) => "real processes on one machine".into(),
        (false, host_count) => format!("real processes on {host_count} hosts"),
    };
    format!(
        "{replicas} replicas, {terminals} terminals, rate scale {rate_scale}, {packet_bytes}-byte packets, {kind}"
    )
}

fn list_protocol_runs(summary: &Summary) -> impl Iterator<Item = &[EpochSummary]> {
    summary.epochs.chunk_by(|left, right| left.protocol == right.protocol)
}

/// Returns the intervals of each protocol and fault.
pub fn list_bands(summary: &Summary) -> Vec<Band> {
    let firsts: Vec<_> = list_protocol_runs(summary).map(|epochs| &epochs[0]).collect();
    let planned_s = summary.phases.last().map_or(0.0, |phase| phase.end_s);
    let duration_s = summary.find_early_end_s().unwrap_or(planned_s);
    let protocols = firsts.iter().enumerate().map(|(index, epoch)| Band {
        label: epoch.protocol.to_string(),
        start_s: epoch.start_s,
        end_s: firsts.get(index + 1).map_or(duration_s, |next| next.start_s),
        color: COLORS[epoch.protocol as usize],
        tooltip: format!("from epoch {}: {}", epoch.epoch, epoch.reason),
    });
    let faults = summary.faults.iter().map(|fault| Band {
        label: fault.kind.to_string(),
        start_s: fault.start_s,
        end_s: fault.end_s,
        color: FAULT_COLOR,
        tooltip: format!("{} from {} s to {} s", fault.kind, fault.start_s, fault.end_s),
    });
    let bands =
        protocols.chain(faults).map(|band| Band { end_s: band.end_s.min(duration_s), ..band });
    bands.filter(|band| band.end_s > 0.0 && band.start_s < duration_s).collect()
}

fn render_result(summary: &Summary) -> Markup {
    let (check, unsaved_count) = (&summary.check, summary.count_unsaved_requests());
    let offered_count: u64 = summary.phases.iter().map(|phase| phase.offered).sum();
    let check_result = if check.passed { "passed" } else { "failed" };
    let class = if check.passed && unsaved_count > 0 { "unsaved" } else { check_result };
    let unsaved_percent = 100.0 * unsaved_count as f64 / offered_count as f64;
    html! {
        div class={ "result " (class) } {
            strong {
                @if unsaved_count > 0 {
                    (format!("{unsaved_count} of {offered_count} requests ({unsaved_percent:.2}%) were not saved. "))
                } @else if check.passed {
                    "All " (offered_count) " requests were saved. "
                }
                "The history check " (check_result) ". "
            }
            (check.requests_checked) " receipts were checked against " (check.blocks_replayed)
            " replayed blocks."
            @if summary.hosts > 1 {
                " Real-time order between hosts has a tolerance of " (check.clock_tolerance_ms) " ms."
            }
            @if !check.passed { ul { @for violation in &check.violations { li { (violation) } } } }
        }
    }
}

fn render_rows<const N: usize>(
    header: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> Markup {
    let rows = std::iter::once(header.map(String::from)).chain(rows);
    render_table(&rows.map(Vec::from).collect::<Vec<_>>())
}

fn render_events(summary: &Summary) -> Markup {
    let rows = summary.events.iter().map(|EventSummary { time_s, event }| {
        [format!("{time_s:.1}"), event.epoch.to_string(), event.describe_change()]
    });
    html! { div.reasons #events { (render_rows(["at s", "epoch", "change"], rows)) } }
}

fn render_faults(summary: &Summary) -> Markup {
    let rows = summary.faults.iter().map(|fault| {
        [
            fault.kind.to_string(),
            fault.replica.to_string(),
            format!("{:.1}", fault.start_s),
            format!("{:.1}", fault.end_s),
            fault.voting_after_s.map(|delay_s| format!("{delay_s:.1}")).unwrap_or_default(),
        ]
    });
    render_rows(["kind", "replica", "start s", "end s", "votes again after s"], rows)
}

/// Renders one row for each of `groups`, none of which is empty.
fn render_epochs<'a>(groups: impl Iterator<Item = &'a [EpochSummary]>) -> Markup {
    let rows = groups.map(|epochs| {
        let (epoch, last) = (&epochs[0], epochs[epochs.len() - 1].epoch);
        [
            if epochs.len() == 1 { last.to_string() } else { format!("{} to {last}", epoch.epoch) },
            format!("{:.2}", epoch.start_s),
            epoch.protocol.to_string(),
            epoch.leader.map(|leader| leader.to_string()).unwrap_or_default(),
            epoch.tip_mode.map(|mode| format!("{mode:?}").to_lowercase()).unwrap_or_default(),
            epochs.iter().map(|epoch| epoch.blocks).sum::<u64>().to_string(),
            epochs.iter().map(|epoch| epoch.requests).sum::<u64>().to_string(),
            epoch.reason.clone(),
        ]
    });
    let header = ["epoch", "start s", "protocol", "leader", "tips", "blocks", "requests", "reason"];
    html! { div.reasons { (render_rows(header, rows)) } }
}
