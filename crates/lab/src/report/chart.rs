//! Time series as inline SVG. Horizontal coordinates are percentages, so labels keep their size at any width.

use maud::{Markup, html};

use crate::summary::PhaseSummary;

const TOP: f64 = 26.0;
const BOTTOM: f64 = 270.0;
const AXIS_HEIGHT: f64 = 26.0;
const ROW_HEIGHT: f64 = 17.0;
const LABEL_X: f64 = -8.0;
/// Each shows the values of its first second.
const MAX_READOUT_COUNT: usize = 600;

/// The scale of the vertical axis.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Scale {
    Linear,
    Logarithmic,
}

/// One value for each second. An infinite value is a mark at the top, and NaN is a gap.
pub struct Series {
    pub name: String,
    pub color: &'static str,
    pub values: Vec<f64>,
}

/// An interval that is drawn below the plot, in the row of its label.
pub struct Band {
    pub label: String,
    pub start_s: f64,
    pub end_s: f64,
    pub color: &'static str,
    pub tooltip: String,
}

/// Series over the phases of a run.
pub struct Chart<'a> {
    pub scale: Scale,
    pub series: Vec<Series>,
    pub phases: &'a [PhaseSummary],
    pub bands: &'a [Band],
}

/// Returns 1, 2, 5, 10, … times 0.1.
fn list_round_numbers() -> impl Iterator<Item = f64> {
    (-1..20).flat_map(|exponent| [1.0, 2.0, 5.0].map(|digit| digit * 10f64.powi(exponent)))
}

/// Returns multiples of a round step, from zero to at least `maximum`.
fn list_linear_ticks(maximum: f64, max_count: f64) -> Vec<f64> {
    let step = list_round_numbers().find(|&step| step >= 1.0 && step * max_count >= maximum);
    let step = step.unwrap_or(maximum);
    (0..=(maximum / step).ceil().max(1.0) as u32).map(|index| f64::from(index) * step).collect()
}

impl Chart<'_> {
    fn get_duration_s(&self) -> f64 {
        self.phases.last().map_or(1.0, |phase| phase.end_s)
    }

    fn format_x(&self, time_s: f64) -> String {
        format!("{:.2}%", 100.0 * (time_s / self.get_duration_s()).clamp(0.0, 1.0))
    }

    fn get_y(&self, ticks: &[f64], value: f64) -> f64 {
        let (low, high) = (ticks[0], ticks[ticks.len() - 1]);
        let fraction = match self.scale {
            Scale::Linear => value / high,
            Scale::Logarithmic => (value / low).ln() / (high / low).ln(),
        };
        (BOTTOM - (BOTTOM - TOP) * fraction.clamp(0.0, 1.0)).round()
    }

    fn list_value_ticks(&self) -> Vec<f64> {
        let values = self.series.iter().flat_map(|series| &series.values);
        let values = values.copied().filter(|value| value.is_finite());
        let maximum = values.clone().fold(1.0, f64::max);
        if self.scale == Scale::Linear {
            return list_linear_ticks(maximum, 6.0);
        }
        let minimum = values.fold(maximum, f64::min);
        let numbers: Vec<_> = list_round_numbers().collect();
        let first = numbers.partition_point(|&number| number < minimum).saturating_sub(1);
        let last = numbers.partition_point(|&number| number < maximum);
        // Over many decades, labels of every round number would overlap.
        let step = if last - first > 12 { 3 } else { 1 };
        numbers[first..(last + step).min(numbers.len())].iter().step_by(step).copied().collect()
    }

    fn render_series(&self, ticks: &[f64], series: &Series) -> Markup {
        let mut path = String::new();
        let mut command = 'M';
        let get_second_x = |second: usize| second as f64 + 0.5;
        for (second, &value) in series.values.iter().enumerate() {
            if value.is_finite() {
                path +=
                    &format!("{command}{} {}h0", get_second_x(second), self.get_y(ticks, value));
            }
            command = if value.is_finite() { 'L' } else { 'M' };
        }
        html! {
            svg height=(BOTTOM) viewBox={ "0 0 " (self.get_duration_s()) " " (BOTTOM) } preserveAspectRatio="none" {
                path.series d=(path) stroke=(series.color) {}
            }
            @for (second, value) in series.values.iter().enumerate() {
                @if value.is_infinite() {
                    svg x=(self.format_x(get_second_x(second))) y=(TOP) {
                        path d="M0 0l4 8h-8z" fill=(series.color) {}
                    }
                }
            }
        }
    }

    fn render_readouts(&self) -> Markup {
        let second_count = self.get_duration_s().ceil() as usize;
        let step = second_count.div_ceil(MAX_READOUT_COUNT).max(1);
        html! {
            @for second in (0..second_count).step_by(step) {
                rect.readout x=(self.format_x(second as f64)) y=(TOP)
                    width=(self.format_x(step as f64)) height=(BOTTOM - TOP) {
                    title {
                        "second " (second)
                        @for series in &self.series {
                            @if let Some(value) = series.values.get(second).filter(|value| !value.is_nan()) {
                                (format!("\n{}: {value:.1}", series.name))
                            }
                        }
                    }
                }
            }
        }
    }

    fn render_phases(&self) -> Markup {
        html! {
            @for (index, phase) in self.phases.iter().enumerate() {
                svg.phase x=(self.format_x(phase.start_s)) width=(self.format_x(phase.end_s - phase.start_s)) {
                    rect y=(TOP - 20.0) width="100%" height=(BOTTOM - TOP + 20.0)
                        fill=(["#f2f4f7", "#fafbfc"][index % 2]) { title { (phase.name) } }
                    text x="4" y=(TOP - 6.0) { (phase.name) }
                }
            }
        }
    }

    fn render_bands(&self, label: &str, y: f64) -> Markup {
        html! {
            text x=(LABEL_X) y=(y + 11.0) text-anchor="end" { (label) }
            line.grid x2="100%" y1=(y + 6.5) y2=(y + 6.5) {}
            @for band in self.bands.iter().filter(|band| band.label == label) {
                @let duration_s = (band.end_s - band.start_s.max(0.0)).max(self.get_duration_s() / 500.0);
                rect.band x=(self.format_x(band.start_s)) y=(y) width=(self.format_x(duration_s)) height="13"
                    fill=(band.color) { title { (band.tooltip) } }
            }
        }
    }

    /// Renders the legend, the plot and the bands.
    pub fn render_chart(&self) -> Markup {
        let ticks = self.list_value_ticks();
        let mut labels = Vec::new();
        for band in self.bands {
            if !labels.contains(&&band.label) {
                labels.push(&band.label);
            }
        }
        let get_row_y = |row: usize| BOTTOM + AXIS_HEIGHT + row as f64 * ROW_HEIGHT;
        let time_ticks = list_linear_ticks(self.get_duration_s(), 6.0);
        html! {
            div { @for series in &self.series {
                span.legend { i style={ "background:" (series.color) } {} (series.name) } " "
            } }
            svg.chart height=(get_row_y(labels.len())) role="img" {
                (self.render_phases())
                @for &tick in &ticks {
                    @let y = self.get_y(&ticks, tick);
                    line.grid x2="100%" y1=(y) y2=(y) {}
                    text x=(LABEL_X) y=(y + 4.0) text-anchor="end" { (tick) }
                }
                @for tick in time_ticks.into_iter().filter(|&tick| tick <= self.get_duration_s()) {
                    text x=(self.format_x(tick)) y=(BOTTOM + 17.0) text-anchor="middle" { (tick) " s" }
                }
                @for series in &self.series { (self.render_series(&ticks, series)) }
                (self.render_readouts())
                @for (row, label) in labels.iter().enumerate() {
                    (self.render_bands(label, get_row_y(row)))
                }
            }
        }
    }
}
