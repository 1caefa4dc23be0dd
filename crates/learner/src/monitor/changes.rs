//! Detects the changes of conditions that should not wait for the end of an epoch.

use std::collections::VecDeque;

use wulan_types::{Environment, MILLISECOND, Micros, get_fault_bound};

/// A change must show in this many consecutive measurements, which a pause of a host does not.
const SAMPLE_COUNT: usize = super::ROUND_TRIP_SAMPLE_COUNT;
/// Smaller differences are noise, or change no choice.
const MIN_DIFFERENCE_US: Micros = 15 * MILLISECOND;

#[derive(Default)]
struct DelaySeries {
    samples_us: VecDeque<Micros>,
    /// The least sample at the latest report.
    reported_us: Option<Micros>,
}

impl DelaySeries {
    fn add_sample(&mut self, delay_us: Micros) {
        self.samples_us.truncate(SAMPLE_COUNT - 1);
        self.samples_us.push_front(delay_us);
    }

    fn get_range(&self) -> Option<(Micros, Micros)> {
        Some((*self.samples_us.iter().min()?, *self.samples_us.iter().max()?))
    }

    fn has_changed(&self) -> bool {
        let is_far_below =
            |low: Micros, high| low.saturating_add(low / 2 + MIN_DIFFERENCE_US) < high;
        self.reported_us.zip(self.get_range()).is_some_and(|(reported_us, (least_us, most_us))| {
            is_far_below(reported_us, least_us) || is_far_below(most_us, reported_us)
        })
    }
}

#[derive(Default)]
pub(super) struct ChangeDetector {
    round_trip: DelaySeries,
    /// The round trip to each member.
    links: Vec<DelaySeries>,
    egress_queue: DelaySeries,
}

impl ChangeDetector {
    pub fn record_environment(&mut self, environment: &Environment) {
        self.round_trip.add_sample(environment.get_quorum_round_trip());
        self.links.resize_with(environment.links.len(), DelaySeries::default);
        for (series, link) in self.links.iter_mut().zip(&environment.links) {
            series.add_sample(link.round_trip_us);
        }
        self.egress_queue.add_sample(environment.egress_queue_us);
    }

    pub fn record_report(&mut self) {
        for series in self.links.iter_mut().chain([&mut self.round_trip, &mut self.egress_queue]) {
            series.reported_us = series.get_range().map(|(least_us, _)| least_us);
        }
    }

    /// Returns whether the latest report is out of date.
    pub fn has_changed(&self) -> bool {
        // Where correct members differ in distance, f members can move the round trip to a quorum.
        let count_changed_links = || self.links.iter().filter(|link| link.has_changed()).count();
        (self.round_trip.has_changed() && count_changed_links() > get_fault_bound(self.links.len()))
            || self.egress_queue.has_changed()
    }
}
