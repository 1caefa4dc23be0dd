//! Timeouts, derived from measured delays.

use wulan_types::{Environment, MILLISECOND, Micros, SECOND};

use crate::MempoolConfig;
use crate::rate::update_average;

const MAX_MEASURED_DELAY: Micros = 10 * SECOND;
const NEAR_MARGIN: Micros = 10 * MILLISECOND;
const BACKLOG_MARGIN: Micros = 30 * MILLISECOND;
const SATURATED_CPU_PERMILLE: u16 = 750;
/// Low enough that verifying every batch again does not saturate the CPU.
const RELAXED_CPU_PERMILLE: u16 = 400;
/// From here on, no batch is verified by more than f + 1 replicas unless one of them is late.
const EXHAUSTED_CPU_PERMILLE: u16 = 900;
/// How many replicas follow the first standby verifier before all others do.
const STANDBY_GROUP_SIZE: usize = 3;
const MIN_SATURATION_DURATION: Micros = 2 * SECOND;

#[derive(Default)]
pub struct Timing {
    /// The round trip within which a quorum answers.
    pub round_trip: Micros,
    /// Peers with a shorter round trip count as equally near. Never zero.
    pub near_round_trip: Micros,
    pub batch_interval: Micros,
    pub heartbeat_interval: Micros,
    pub is_cpu_saturated: bool,
    pub is_cpu_exhausted: bool,
    pub is_optimistic: bool,
    saturated_until: Micros,
    exhausted_until: Micros,
    ack_interval: Micros,
    sync_duration: Micros,
    verification_duration: Micros,
}

impl Timing {
    pub fn new(config: &MempoolConfig) -> Self {
        Self {
            near_round_trip: NEAR_MARGIN,
            batch_interval: 5 * MILLISECOND,
            heartbeat_interval: config.heartbeat_interval_us.clamp(MILLISECOND, 3_600 * SECOND),
            ack_interval: config.ack_interval_us.min(SECOND),
            ..Self::default()
        }
    }

    pub fn set_environment(&mut self, now: Micros, environment: &Environment) {
        self.round_trip = environment.get_quorum_round_trip().min(MAX_MEASURED_DELAY);
        let round_trips = environment.links.iter().map(|link| link.round_trip_us);
        let nearest = round_trips.filter(|&round_trip| round_trip > 0).min().unwrap_or(0);
        self.near_round_trip = nearest.min(MAX_MEASURED_DELAY) * 3 / 2 + NEAR_MARGIN;
        self.sync_duration = environment.sync_us.min(MAX_MEASURED_DELAY);
        let threshold =
            if self.is_cpu_saturated { RELAXED_CPU_PERMILLE } else { SATURATED_CPU_PERMILLE };
        if environment.cpu_permille >= threshold {
            self.saturated_until = now + MIN_SATURATION_DURATION;
        }
        self.is_cpu_saturated = now < self.saturated_until;
        let threshold =
            if self.is_cpu_exhausted { SATURATED_CPU_PERMILLE } else { EXHAUSTED_CPU_PERMILLE };
        if environment.cpu_permille >= threshold {
            self.exhausted_until = now + MIN_SATURATION_DURATION;
        }
        self.is_cpu_exhausted = now < self.exhausted_until;
    }

    pub fn record_verification(&mut self, duration: Micros) {
        update_average(&mut self.verification_duration, duration.min(SECOND));
    }

    /// No vote waits for an ack while tips are optimistic and each replica verifies every batch.
    pub fn get_ack_interval(&self) -> Micros {
        if self.is_optimistic && !self.is_cpu_saturated {
            return self.ack_interval.max(self.batch_interval);
        }
        self.ack_interval << u32::from(self.is_cpu_saturated)
    }

    /// Estimates how long a peer takes from receiving a batch to sending its ack.
    pub fn get_ack_delay(&self) -> Micros {
        self.sync_duration.max(self.verification_duration) + self.get_ack_interval()
    }

    /// Estimates how long after its sealing a batch is synced and verified at the peers.
    pub fn get_dissemination_delay(&self) -> Micros {
        self.round_trip / 2
            + self.sync_duration
            + self.sync_duration.max(self.verification_duration)
    }

    /// Returns how long a replica that is not assigned to a batch waits for f + 1 acks.
    pub fn get_verification_fallback(&self, standby_rank: usize) -> Micros {
        self.round_trip
            + 3 * self.get_ack_delay()
            + 10 * MILLISECOND
            + self.get_saturation_margin(standby_rank)
    }

    /// Returns the same for a batch that a vote waits for, from the proposal on. The acks of the
    /// assigned verifiers are up to one ack interval behind the proposal.
    pub fn get_urgent_verification_fallback(&self, standby_rank: usize) -> Micros {
        self.get_ack_delay() * 3 / 2 + self.get_saturation_margin(standby_rank)
    }

    /// On a saturated CPU a needless verification delays the acks of other batches, and so causes
    /// further ones. The batch interval grows with the saturation. Without spare verifiers one is
    /// often late, so the other replicas step in by rank and not all at once.
    fn get_saturation_margin(&self, standby_rank: usize) -> Micros {
        if self.is_cpu_exhausted {
            let step_count = standby_rank.div_ceil(STANDBY_GROUP_SIZE).min(2) as u64;
            step_count * (2 * self.batch_interval + self.get_ack_delay())
        } else if self.is_cpu_saturated {
            2 * self.batch_interval
        } else {
            0
        }
    }

    /// Returns how long a needed batch may still be on its way from its owner.
    pub fn get_fetch_delay(&self) -> Micros {
        self.round_trip / 8 + 2 * self.get_ack_delay()
    }

    /// Returns the time that one fetch is expected to take, up to the ack of its batch.
    pub fn get_fetch_duration(&self) -> Micros {
        self.round_trip + self.get_ack_delay()
    }

    /// Returns how much later than here a withheld tip can be certified at a correct leader: the
    /// other ackers and the leader may fetch it in turn, each after asking the owner in vain.
    pub fn get_withholding_allowance(&self) -> Micros {
        2 * (self.get_fetch_delay() + self.get_fetch_timeout(0) + self.get_fetch_duration())
    }

    pub fn get_fetch_timeout(&self, attempt_count: u32) -> Micros {
        let back_off = (10 * MILLISECOND) << attempt_count.min(6);
        self.round_trip * 3 / 2 + 2 * self.get_ack_delay() + back_off
    }

    /// Returns how soon after its proposal a tip is certified if no voter had to fetch it.
    pub fn get_certification_timeout(&self) -> Micros {
        self.round_trip * 3 / 2 + 4 * self.get_ack_delay() + 10 * MILLISECOND
    }

    /// Returns the age of an uncertified own batch that shows a queue on the way to the peers.
    pub fn get_backlog_timeout(&self) -> Micros {
        self.get_certification_timeout() + self.get_saturation_margin(usize::MAX) + BACKLOG_MARGIN
    }

    /// Returns the time without progress after which a lane or a peer counts as silent.
    pub fn get_silence_timeout(&self) -> Micros {
        2 * self.heartbeat_interval + self.round_trip / 2 + 4 * self.get_ack_delay()
    }

    /// Returns an upper estimate of the time from sealing to execution without queueing.
    pub fn get_base_latency(&self) -> Micros {
        4 * self.round_trip + 50 * MILLISECOND
    }
}
