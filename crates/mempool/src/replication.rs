//! Chooses the replication mode of the next own batches.
//!
//! A burst fills the queues of full replication long before the next decision. A batch's header
//! fixes its mode, so an owner needs no agreement to fall back to coded replication.

use wulan_types::{
    Environment, EpochConfiguration, LinkLoad, MILLISECOND, Micros, Replication, SECOND,
};

use crate::rate::RateMeter;

/// Long enough for the learner to decide on reports that show the saturation.
const FALLBACK_DURATION: Micros = 2 * SECOND;

#[derive(Default)]
pub struct ReplicationSelector {
    configured_mode: Replication,
    full_load_limit: Option<u64>,
    /// The bytes of all lanes, which are seen here a commit before they are in the log.
    load: RateMeter<{ 100 * MILLISECOND }>,
    measured_load: u64,
    are_links_saturated: bool,
    saturated_until: Micros,
}

impl ReplicationSelector {
    pub fn set_configuration(&mut self, configuration: &EpochConfiguration) {
        self.configured_mode = configuration.replication;
        self.full_load_limit = configuration.full_load_limit;
    }

    /// Counts a weakly certified batch. Others would let one peer feign a load.
    pub fn record_batch(&mut self, now: Micros, byte_count: usize) {
        self.load.add_amount(now, byte_count as u64);
    }

    pub fn set_environment(&mut self, now: Micros, environment: &Environment) {
        if environment.get_link_load() == LinkLoad::Saturated {
            self.saturated_until = now + FALLBACK_DURATION;
        }
        self.are_links_saturated = now < self.saturated_until;
        self.measured_load = self.load.get_rate(now);
    }

    pub fn get_mode(&self) -> Replication {
        let is_exceeded = |limit| self.measured_load > limit;
        match self.full_load_limit {
            Some(limit) if is_exceeded(limit) || self.are_links_saturated => Replication::Coded,
            _ => self.configured_mode,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_selector(full_load_limit: Option<u64>) -> ReplicationSelector {
        ReplicationSelector { full_load_limit, ..ReplicationSelector::default() }
    }

    #[test]
    fn mode_follows_a_step_of_the_load_within_200_ms() {
        let (mut selector, mut now) = (create_selector(Some(70_000_000)), 0);
        let steps = [(60, Replication::Full), (150, Replication::Coded), (5, Replication::Full)];
        for (megabytes_per_s, expected) in steps {
            for _ in 0..200 {
                now += MILLISECOND;
                selector.record_batch(now, 1_000 * megabytes_per_s);
            }
            selector.set_environment(now, &Environment::default());
            assert_eq!(selector.get_mode(), expected, "{megabytes_per_s} MB/s");
        }
    }

    #[test]
    fn only_saturated_links_under_a_limit_cause_a_fallback_which_lasts_two_seconds() {
        for (limit, egress_permille, egress_queue_us, expected) in [
            (Some(1), 1_000, 20_000, Replication::Coded),
            (Some(1), 1_000, 2_000, Replication::Full),
            (Some(1), 300, 20_000, Replication::Full),
            (None, 1_000, 20_000, Replication::Full),
        ] {
            let mut selector = create_selector(limit);
            let environment =
                Environment { egress_permille, egress_queue_us, ..Environment::default() };
            selector.set_environment(0, &environment);
            for (now, expected) in [(2 * SECOND - 1, expected), (2 * SECOND, Replication::Full)] {
                selector.set_environment(now, &Environment::default());
                assert_eq!(selector.get_mode(), expected, "{environment:?}");
            }
        }
    }
}
