//! Time series as inline SVG.

use maud::{Markup, html};

use crate::summary::PhaseSummary;

const WIDTH: f64 = 1_140.0;
const LEFT: f64 = 96.0;
const RIGHT: f64 = WIDTH - 16.0;
const TOP: f64 = 26.0;
const BOTTOM: f64 = 270.0;
const AXIS_HEIGHT: f64 = 26.0;
const ROW_HEIGHT: f64 = 17.0;
const CHARACTER_WIDTH: f64 = 6.6;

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

    fn get_x(&self, time_s: f64) -> f64 {
        let x = LEFT + (RIGHT - LEFT) * (time_s / self.get_duration_s()).clamp(0.0, 1.0);
        (x * 10.0).round() / 10.0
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
        numbers[first..=last].to_vec()
    }

    fn render_series(&self, ticks: &[f64], series: &Series) -> Markup {
        let mut path = String::new();
        let mut command = 'M';
        let get_second_x = |second: usize| self.get_x(second as f64 + 0.5);
        for (second, &value) in series.values.iter().enumerate() {
            if value.is_finite() {
                path +=
                    &format!("{command}{} {}h0", get_second_x(second), self.get_y(ticks, value));
            }
            command = if value.is_finite() { 'L' } else { 'M' };
        }
        html! {
            path.series d=(path) stroke=(series.color) { title { (series.name) } }
            @for (second, value) in series.values.iter().enumerate() {
                @if value.is_infinite() {
                    path d=(format!("M{} {TOP}l4 8h-8z", get_second_x(second))) fill=(series.color) {
                        title { (series.name) " is infinite in second " (second) }
                    }
                }
            }
        }
    }

    fn render_phases(&self) -> Markup {
        html! {
            @for (index, phase) in self.phases.iter().enumerate() {
                @let (x, end_x) = (self.get_x(phase.start_s), self.get_x(phase.end_s));
                @let character_count = ((end_x - x - 4.0) / CHARACTER_WIDTH) as usize;
                rect x=(x) y=(TOP - 20.0) width=(end_x - x) height=(BOTTOM - TOP + 20.0)
                    fill=(["#f2f4f7", "#fafbfc"][index % 2]) { title { (phase.name) } }
                text x=(x + 4.0) y=(TOP - 6.0) {
                    (phase.name.chars().take(character_count).collect::<String>())
                }
            }
        }
    }

    fn render_bands(&self, label: &str, y: f64) -> Markup {
        html! {
            text x=(LEFT - 8.0) y=(y + 11.0) text-anchor="end" { (label) }
            line.grid x1=(LEFT) x2=(RIGHT) y1=(y + 6.5) y2=(y + 6.5) {}
            @for band in self.bands.iter().filter(|band| band.label == label) {
                @let x = self.get_x(band.start_s);
                rect x=(x) y=(y) width=((self.get_x(band.end_s) - x).max(1.0)) height="13"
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
        let time_ticks = list_linear_ticks(self.get_duration_s(), 16.0);
        html! {
            div { @for series in &self.series {
                span.legend { i style={ "background:" (series.color) } {} (series.name) } " "
            } }
            svg viewBox=(format!("0 0 {WIDTH} {}", get_row_y(labels.len()))) role="img" {
                (self.render_phases())
                @for &tick in &ticks {
                    @let y = self.get_y(&ticks, tick);
                    line.grid x1=(LEFT) x2=(RIGHT) y1=(y) y2=(y) {}
                    text x=(LEFT - 8.0) y=(y + 4.0) text-anchor="end" { (tick) }
                }
                @for tick in time_ticks.into_iter().filter(|&tick| tick <= self.get_duration_s()) {
                    text x=(self.get_x(tick)) y=(BOTTOM + 17.0) text-anchor="middle" { (tick) " s" }
                }
                @for series in &self.series { (self.render_series(&ticks, series)) }
                @for (row, label) in labels.iter().enumerate() {
                    (self.render_bands(label, get_row_y(row)))
                }
            }
        }
    }
}
