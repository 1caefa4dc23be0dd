//! Decides when CPU time is *scarce*, so that only some members verify each batch.

use wulan_types::{Environment, LinkLoad, Micros, SECOND};

use crate::rate::update_average;
use crate::timing::Timing;

/// For this long, a load at which verifications have queued counts as too high to verify all.
const QUEUEING_LOAD_LIFETIME: Micros = 300 * SECOND;
/// Fewer verifications lower the utilisation. Below this, the queue had another cause.
const MIN_SCARCE_PERMILLE: u64 = 250;
/// A replica that fills two cores by itself keeps its busiest thread above this utilisation.
const SHARED_HOST_THREAD_PERMILLE: u16 = 300;

#[derive(Default)]
pub struct CpuMonitor {
    mean_permille: u64,
    has_idle_threads: bool,
    /// The lanes' total load when verifications last began to queue, and until when it applies.
    queueing_load: (u64, Micros),
    is_at_queueing_load: bool,
}

impl CpuMonitor {
    pub fn add_sample(
        &mut self,
        now: Micros,
        environment: &Environment,
        timing: &Timing,
        total_load: u64,
    ) {
        update_average(&mut self.mean_permille, environment.cpu_permille.into());
        self.has_idle_threads = (environment.thread_load)
            .is_some_and(|load| load.busiest_permille < SHARED_HOST_THREAD_PERMILLE);
        // The remedy ends the queue, so only the load shows whether it is still needed.
        // A queue is only a pause of this host while the median member needs no tick.
        if !self.is_at_queueing_load
            && timing.tick.min_block_interval > 0
            && timing.is_verifier_queueing()
            && self.get_load() > LinkLoad::Light
        {
            self.queueing_load = (total_load, now + QUEUEING_LOAD_LIFETIME);
        }
        let (load, expires_at) = self.queueing_load;
        self.is_at_queueing_load = now < expires_at
            && total_load >= load / 4 * 3
            && self.mean_permille >= MIN_SCARCE_PERMILLE;
    }

    /// Returns the mean utilisation of the own cores, on the scale of the links'.
    fn get_load(&self) -> LinkLoad {
        LinkLoad::new(self.mean_permille, 0)
    }

    /// Returns whether this replica fills the cores. If other processes do, its own savings free none.
    pub fn is_exhausted(&self) -> bool {
        self.get_load() >= LinkLoad::Full && !self.has_idle_threads
    }

    /// Returns whether saving CPU time is worth some delay.
    pub fn is_scarce(&self, is_cluster_busy: bool) -> bool {
        self.is_at_queueing_load || (is_cluster_busy && self.get_load() > LinkLoad::Light)
    }
}

#[cfg(test)]
mod tests {
    use wulan_types::MILLISECOND;

    use super::*;

    #[test]
    fn scarcity_outlasts_the_queue_of_verifications_until_the_load_falls() {
        let (mut monitor, mut timing) = (CpuMonitor::default(), Timing::default());
        let mut now = 0;
        for (cpu_permille, verification_ms, min_block_interval, total_load, expected) in [
            (300, 40, 1_000, 1_000, false),
            (600, 2, 1_000, 1_000, false),
            (600, 40, 0, 1_000, false),
            (600, 40, 1_000, 1_000, true),
            (300, 2, 1_000, 900, true),
            (300, 2, 1_000, 700, false),
            (300, 2, 1_000, 1_000, true),
            (200, 2, 1_000, 1_000, false),
        ] {
            timing.tick.min_block_interval = min_block_interval;
            (0..40).for_each(|_| timing.record_verification(verification_ms * MILLISECOND));
            for _ in 0..40 {
                now += 50 * MILLISECOND;
                monitor.add_sample(
                    now,
                    &Environment { cpu_permille, ..Environment::default() },
                    &timing,
                    total_load,
                );
            }
            assert_eq!(monitor.is_scarce(false), expected, "at {now} us");
        }
    }
}
