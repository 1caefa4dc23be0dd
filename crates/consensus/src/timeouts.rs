//! Timeouts and the failure detector, both computed from the host's measurements.

use wulan_types::{
    Environment, EpochConfiguration, Keyring, MILLISECOND, Micros, ReplicaId, SECOND, Threshold,
};

use crate::{Host, IDLE_INTERVAL};

/// Covers three one-way delays of 100 ms, which can pass before a jump in latency is measured.
const MIN_PROGRESS_TIMEOUT: Micros = 300 * MILLISECOND;
/// Covers the scheduling delays of one slot.
const PROCESSING_MARGIN: Micros = 30 * MILLISECOND;
/// A connected peer is unresponsive after two missed heartbeats and a round trip.
pub const SILENCE_TIMEOUT: Micros = 120 * MILLISECOND;
/// A disconnected peer is unresponsive after one missed heartbeat.
const DISCONNECTED_TIMEOUT: Micros = 60 * MILLISECOND;
/// Bounds every measured or configured input, so that no sum overflows.
const MAX_INPUT: Micros = 3600 * SECOND;
/// With the allowance, covers a jump in latency that reaches the lanes of one round at different times.
const ROUND_TIMEOUT_MARGIN: Micros = 100 * MILLISECOND;
/// A commit waits for the slowest needed voter's ack and two votes, whoever leads.
const QUORUM_LAG_FACTOR: Micros = 3;
/// Keeps the timeouts finite if more than f lanes have batches that no quorum will ack.
const MAX_QUORUM_LAG: Micros = SECOND;
/// `view_timeout_us` is from an earlier epoch, and a censor keeps newer reports out of the log. So
/// it counts only up to this many commits, as the members measure them now, or the least cap.
const VIEW_TIMEOUT_CAP_FACTOR: Micros = 4;
const MIN_VIEW_TIMEOUT_CAP: Micros = 600 * MILLISECOND;
/// Bounds the wait for a distant lane, since a faulty member can inflate its round trip.
pub const MAX_EXTRA_DELAY: Micros = 150 * MILLISECOND;
/// A lane is late only beyond this many times the lag that a correct one has shown.
const LANE_LAG_FACTOR: Micros = 3;
/// What one open slot adds to a `NewView` and its forced cut, for each member: a vote and a lock in
/// its report, its signature in the certificate, and its tip.
const FORCED_SLOT_BYTES: u64 = 150;
/// Bounds the allowance for sending those, since an idle uplink's rate is only an estimate.
const MAX_TRANSFER_DURATION: Micros = 2 * SECOND;
const MAX_LEVEL: u32 = 64;
/// This many consecutive commits within the unscaled timeout lower the level by a quarter.
const RECOVERY_COMMIT_COUNT: u32 = 4;

#[derive(Default)]
pub struct Timeouts {
    /// The number of recent failed views.
    level: u32,
    /// f failed views in a row may all have had faulty leaders, so they prove no timeout too short.
    /// Each further one adds half of the unscaled timeout.
    free_level: u32,
    timely_commit_count: u32,
    round_trip: Micros,
    sync_duration: Micros,
    block_interval: Micros,
    /// Follows the host's measurement up at once, and down while the late voter works off its backlog.
    quorum_lag: Micros,
    /// What the lags of correct lanes add to the timeouts of a round.
    lane_margin: Micros,
    /// The slots with an own vote at the start of the view, until the view commits one.
    forced_slot_count: usize,
    slot_timeout: Micros,
    progress_timeout: Micros,
    shard_timeout: Micros,
    takeover_timeout: Micros,
    proposal_timeout: Micros,
    unresponsive_peers: Vec<ReplicaId>,
    is_every_vote_needed: bool,
}

impl Timeouts {
    pub fn new(level: u32, fault_bound: usize) -> Self {
        let free_level = fault_bound as u32;
        Self { level: level.min(free_level + MAX_LEVEL), free_level, ..Self::default() }
    }

    /// Takes the host's latest measurements.
    pub fn update(
        &mut self,
        host: &dyn Host,
        keyring: &Keyring,
        configuration: &EpochConfiguration,
        has_failed_view: bool,
    ) {
        let environment = host.get_environment();
        self.round_trip = environment.get_quorum_round_trip().min(MAX_INPUT);
        self.sync_duration = environment.sync_us.min(MAX_INPUT);
        self.block_interval =
            configuration.block_interval_us.max(host.get_min_interval()).min(MAX_INPUT);
        self.slot_timeout = 3 * self.round_trip
            + 4 * self.sync_duration
            + configuration.fast_path_wait_us.min(MAX_INPUT)
            + PROCESSING_MARGIN;
        // After the slot timeout, a retransmission or the all-to-all path needs two round trips.
        let measured_timeout = self.slot_timeout
            + 2 * (self.round_trip + self.sync_duration)
            + 2 * self.block_interval;
        let commit_duration =
            host.get_claimed_commit_duration().unwrap_or(MAX_INPUT).min(MAX_INPUT);
        let cap = VIEW_TIMEOUT_CAP_FACTOR * (commit_duration + 2 * self.block_interval);
        let configured_timeout =
            configuration.view_timeout_us.min(cap.clamp(MIN_VIEW_TIMEOUT_CAP, MAX_INPUT));
        self.quorum_lag =
            host.measure_quorum_lag().clamp(self.quorum_lag * 15 / 16, MAX_QUORUM_LAG);
        let lag_allowance = self.get_lag_allowance();
        // A new leader may wait one synchronization delay for reports, and then fetch twice.
        let recovery_duration = match has_failed_view && host.has_coded_batches() {
            true => 3 * self.round_trip + 2 * self.sync_duration + PROCESSING_MARGIN,
            false => 0,
        };
        let transfer_duration = self.estimate_transfer_duration(environment);
        let commit_timeout = measured_timeout.max(configured_timeout).max(MIN_PROGRESS_TIMEOUT);
        self.progress_timeout =
            commit_timeout + IDLE_INTERVAL + recovery_duration + lag_allowance + transfer_duration;
        self.shard_timeout =
            measured_timeout.max(MIN_PROGRESS_TIMEOUT) + IDLE_INTERVAL + lag_allowance;
        self.takeover_timeout = lag_allowance
            + transfer_duration
            + configured_timeout.max(measured_timeout + IDLE_INTERVAL + recovery_duration);
        self.proposal_timeout = configured_timeout.max(self.slot_timeout + self.block_interval);
        self.unresponsive_peers = self.find_unresponsive_peers(host, keyring);
        self.is_every_vote_needed = keyring.committee.get_size() - self.unresponsive_peers.len()
            <= keyring.committee.get_threshold(Threshold::Liveness);
    }

    /// Returns how long a new leader whose uplink is like the own one sends its `NewView` and forced cuts.
    fn estimate_transfer_duration(&self, environment: &Environment) -> Micros {
        let member_count = environment.links.len() as u64;
        let byte_count = self.forced_slot_count as u64 * FORCED_SLOT_BYTES * member_count.pow(2);
        let duration = environment.egress_bytes_per_s.map_or(0, |rate| byte_count * SECOND / rate);
        duration.min(MAX_TRANSFER_DURATION)
    }

    pub fn set_forced_slot_count(&mut self, count: usize) {
        self.forced_slot_count = count;
    }

    /// Measures silence relative to the quorum, so that a local pause or a slower network
    /// makes no peer a suspect.
    fn find_unresponsive_peers(&self, host: &dyn Host, keyring: &Keyring) -> Vec<ReplicaId> {
        let mut silences: Vec<_> = keyring.get_peers().map(|peer| host.get_silence(peer)).collect();
        silences.sort_unstable();
        let peer_quorum = keyring.committee.get_threshold(Threshold::Liveness).saturating_sub(1);
        let quorum_silence = silences.get(peer_quorum.saturating_sub(1)).copied().unwrap_or(0);
        let links = &host.get_environment().links;
        let is_unresponsive = |&peer: &ReplicaId| {
            let timeout = match links.get(usize::from(peer)) {
                Some(link) if !link.is_connected => DISCONNECTED_TIMEOUT,
                _ => self.apply_level(SILENCE_TIMEOUT + self.round_trip),
            };
            host.get_silence(peer) > quorum_silence.saturating_add(timeout)
        };
        keyring.get_peers().filter(is_unresponsive).collect()
    }

    fn apply_level(&self, timeout: Micros) -> Micros {
        timeout * Micros::from(2 + self.level.saturating_sub(self.free_level)) / 2
    }

    /// Takes a recent lag of a correct lane's rounds.
    pub fn set_lane_lag(&mut self, lag: Micros) {
        self.lane_margin = lag.saturating_mul(LANE_LAG_FACTOR).min(MAX_EXTRA_DELAY);
    }

    pub fn get_level(&self) -> u32 {
        self.level
    }

    pub fn raise_level(&mut self) {
        self.level = (self.level + 1).min(self.free_level + MAX_LEVEL);
        self.timely_commit_count = 0;
    }

    /// Records a commit for which this replica waited `delay`.
    pub fn record_commit(&mut self, delay: Micros) {
        self.timely_commit_count =
            if delay <= self.progress_timeout { self.timely_commit_count + 1 } else { 0 };
        if self.timely_commit_count >= RECOVERY_COMMIT_COUNT {
            self.level = self.level * 3 / 4;
            self.timely_commit_count = 0;
        }
    }

    pub fn get_round_trip(&self) -> Micros {
        self.round_trip
    }

    pub fn get_block_interval(&self) -> Micros {
        self.block_interval
    }

    /// Returns how much later than a quorum's the messages of `peer` arrive, if it sends any.
    pub fn get_extra_delay(&self, host: &dyn Host, peer: ReplicaId) -> Micros {
        let excess = host.get_environment().get_round_trip(peer).saturating_sub(self.round_trip);
        if self.is_unresponsive(peer) { 0 } else { (excess / 2).min(MAX_EXTRA_DELAY) }
    }

    /// Returns the wait that the late voters of a quorum explain, whoever leads.
    pub fn get_lag_allowance(&self) -> Micros {
        QUORUM_LAG_FACTOR * self.quorum_lag
    }

    pub fn get_sync_duration(&self) -> Micros {
        self.sync_duration
    }

    /// Returns the time from a proposal to its commit after which a message is presumed lost.
    pub fn get_slot_timeout(&self) -> Micros {
        self.slot_timeout
    }

    /// Returns the time without progress after which the leader is suspected.
    pub fn get_progress_timeout(&self) -> Micros {
        self.apply_level(self.progress_timeout)
    }

    /// Returns how long a proposal waits for missing shards. The configured timeout protects a
    /// leader from exclusion and can be far longer, but a view that a lane blocks excludes nobody.
    /// It also applies to a cut that is refused as censorship, which a longer wait cannot commit.
    pub fn get_shard_timeout(&self) -> Micros {
        self.apply_level(self.shard_timeout)
    }

    /// Returns the time from entering a view until its stable leader's first proposal. It needs no
    /// margin for a jump in latency, since the lost view has given the measurements time to follow.
    pub fn get_takeover_timeout(&self) -> Micros {
        self.apply_level(self.takeover_timeout)
    }

    /// Returns the time that a rotating leader gets for its proposal while payload waits.
    pub fn get_proposal_timeout(&self) -> Micros {
        self.apply_level(self.proposal_timeout)
    }

    /// Returns the age of an uncommitted tip at which the leader is suspected. It allows for
    /// one fetch by the leader and one by the voters.
    pub fn get_censorship_timeout(&self) -> Micros {
        self.apply_level(self.progress_timeout + 2 * self.round_trip + IDLE_INTERVAL)
    }

    /// Returns the time in which every correct replica enters a view and its state reaches the leader.
    pub fn get_synchronization_delay(&self) -> Micros {
        self.apply_level(self.round_trip + 2 * self.sync_duration + PROCESSING_MARGIN)
    }

    /// Returns how long after a quorum a lane may be ready for a round. A leader would add as much.
    pub fn get_round_allowance(&self) -> Micros {
        (self.round_trip / 2).max(PROCESSING_MARGIN).max(self.lane_margin)
            + 2 * self.sync_duration
            + self.block_interval
    }

    /// Returns how long after a quorum a lane is late for a round. Omitting it takes one more delay.
    pub fn get_lane_timeout(&self) -> Micros {
        (self.round_trip / 4).max(PROCESSING_MARGIN).max(self.lane_margin)
            + 2 * self.sync_duration
            + self.block_interval
    }

    /// Returns for how long rounds may exceed their allowance before a leader is requested.
    pub fn get_round_timeout(&self) -> Micros {
        self.round_trip + ROUND_TIMEOUT_MARGIN
    }

    pub fn is_unresponsive(&self, peer: ReplicaId) -> bool {
        self.unresponsive_peers.contains(&peer)
    }

    /// Returns whether the responsive members are only a quorum.
    pub fn is_every_vote_needed(&self) -> bool {
        self.is_every_vote_needed
    }

    pub fn has_unresponsive_peers(&self) -> bool {
        !self.unresponsive_peers.is_empty()
    }
}
