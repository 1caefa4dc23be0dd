//! A host whose lanes always have new data.

use wulan_consensus::{CutStatus, Host, IDLE_INTERVAL, Output, RoundInput, TipRequirement};
use wulan_types::{
    Availability, BatchId, Cut, Digest, Environment, Micros, ReplicaId, ReplicaSet, Slot, Tip,
};

/// No host ever holds a batch at this position.
pub const UNAVAILABLE_POSITION: u64 = u64::MAX;
/// A batch at this position is weakly certified, but never stored.
pub const WEAKLY_CERTIFIED_POSITION: u64 = u64::MAX - 1;
/// A batch at this position is coded and never certified. Only some hosts have shards of it.
pub const CODED_POSITION: u64 = u64::MAX - 2;
pub const CERTIFICATION_TIMEOUT: Micros = 100_000;

#[derive(Default)]
pub struct TestHost {
    pub own_id: ReplicaId,
    pub now: Micros,
    pub environment: Environment,
    /// When each member's heartbeats stopped arriving.
    pub unresponsive_since: Vec<Option<Micros>>,
    /// `None` if the host creates no cuts.
    pub cut_interval: Option<Micros>,
    pub min_interval: Micros,
    pub next_cut_at: Micros,
    /// Differs for each cut and each twin.
    pub next_position: u64,
    /// Cuts are unavailable before this time.
    pub batches_arrive_at: Micros,
    /// Batches at these positions are only weakly certified.
    pub missing_positions: std::ops::Range<u64>,
    /// Until this time, no batch is even weakly certified.
    pub acks_arrive_at: Micros,
    /// In this interval, no batch gets a quorum of acks.
    pub late_ack_interval: std::ops::Range<Micros>,
    pub oldest_uncommitted_at: Option<Micros>,
    pub oldest_unproposed_at: Option<Micros>,
    pub replaced_leader: Option<ReplicaId>,
    /// A tip of another lane that each round names.
    pub citation: Option<BatchId>,
    pub is_closing: bool,
    /// Whether the batches at [`CODED_POSITION`] are stored.
    pub has_shard: bool,
    /// The lane for which this host proposes [`CODED_POSITION`] until a view has failed.
    pub coded_lane: Option<usize>,
    /// Whether it also does so afterwards, as only a faulty leader does.
    pub ignores_failed_views: bool,
    /// When each round was sealed.
    pub round_times: Vec<Micros>,
    pub outputs: Vec<Output>,
}

impl TestHost {
    pub fn set_idle(&mut self) {
        self.cut_interval = Some(IDLE_INTERVAL);
    }
}

pub fn create_cut(replica_count: usize, proposer: ReplicaId, position: u64) -> Cut {
    Cut {
        proposer,
        tips: vec![Tip { position, ..Tip::default() }; replica_count],
        ..Cut::default()
    }
}

impl Host for TestHost {
    fn get_time(&self) -> Micros {
        self.now
    }

    fn get_cluster_times(&self) -> Option<std::ops::RangeInclusive<Micros>> {
        Some(0..=0)
    }

    fn get_environment(&self) -> &Environment {
        &self.environment
    }

    fn get_silence(&self, peer: ReplicaId) -> Micros {
        self.unresponsive_since[usize::from(peer)].map_or(0, |time| self.now.saturating_sub(time))
    }

    fn was_replaced(&self, member: ReplicaId) -> bool {
        self.replaced_leader == Some(member)
    }

    fn get_min_interval(&self) -> Micros {
        self.min_interval
    }

    fn create_cut(&mut self, requirement: TipRequirement) -> Option<Cut> {
        let interval = self.cut_interval.filter(|_| self.now >= self.next_cut_at)?;
        self.next_cut_at = self.now + interval;
        self.next_position += 1;
        let mut cut = create_cut(self.unresponsive_since.len(), self.own_id, self.next_position);
        if let Some(lane) = self
            .coded_lane
            .filter(|_| requirement == TipRequirement::Stored || self.ignores_failed_views)
        {
            cut.tips[lane].position = CODED_POSITION;
        }
        Some(cut)
    }

    fn needs_round(&mut self) -> bool {
        self.cut_interval
            .is_some_and(|interval| interval < IDLE_INTERVAL || self.now >= self.next_cut_at)
    }

    fn seal_round(&mut self, _timely_lanes: ReplicaSet) -> RoundInput {
        self.next_cut_at = self.now + self.cut_interval.unwrap_or(0);
        self.next_position += 1;
        self.round_times.push(self.now);
        let tip =
            BatchId { lane: self.own_id, position: self.next_position, digest: Digest::default() };
        let tips = [tip].into_iter().chain(self.citation).collect();
        RoundInput { tips, executed_slot: 0, is_closing: self.is_closing, timestamp: 0 }
    }

    fn get_availability(&self, id: &BatchId) -> Availability {
        match id.position {
            UNAVAILABLE_POSITION => Availability::Unknown,
            WEAKLY_CERTIFIED_POSITION => Availability::WeaklyCertified,
            _ if self.now < self.acks_arrive_at => Availability::Unknown,
            CODED_POSITION if !self.has_shard => Availability::Unknown,
            position if self.missing_positions.contains(&position) => Availability::WeaklyCertified,
            _ if self.now < self.batches_arrive_at => Availability::WeaklyCertified,
            _ => Availability::Stored,
        }
    }

    fn permits_cut(&self, _slot: Slot, _cut: &Cut) -> bool {
        true
    }

    fn omits_overdue_tip(&self, _slot: Slot, _cut: &Cut) -> bool {
        false
    }

    fn check_batches(&mut self, cut: &Cut, _status: CutStatus) -> Availability {
        let check_tip = |(lane, &Tip { position, digest })| {
            self.get_availability(&BatchId { lane, position, digest })
        };
        (0..).zip(&cut.tips).map(check_tip).min().unwrap_or(Availability::Stored)
    }

    fn is_cut_available(&self, cut: &Cut) -> bool {
        cut.tips.iter().all(|tip| tip.position != CODED_POSITION)
    }

    fn list_withheld_lanes(&self, cut: &Cut, proposal_age: Micros) -> ReplicaSet {
        let tips = (0..).zip(&cut.tips).filter(|_| proposal_age > CERTIFICATION_TIMEOUT);
        tips.filter(|(_, tip)| tip.position == CODED_POSITION).map(|(lane, _)| lane).collect()
    }

    fn has_coded_batches(&self) -> bool {
        self.has_shard
    }

    fn measure_quorum_lag(&self) -> Micros {
        let is_late = self.late_ack_interval.contains(&self.now);
        if is_late { self.now - self.late_ack_interval.start } else { 0 }
    }

    fn get_oldest_uncommitted_at(&self) -> Option<Micros> {
        self.oldest_uncommitted_at
    }

    fn get_oldest_unproposed_at(&self) -> Option<Micros> {
        self.oldest_unproposed_at
    }

    fn get_leader_overdue_at(&self) -> Option<Micros> {
        self.oldest_unproposed_at
    }

    fn emit(&mut self, output: Output) {
        self.outputs.push(output);
    }
}
