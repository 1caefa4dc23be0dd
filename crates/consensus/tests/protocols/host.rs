//! A host whose lanes always have new data.

use wulan_consensus::{CutStatus, Host, IDLE_INTERVAL, Output};
use wulan_types::{Availability, Cut, Environment, Micros, ReplicaId, Slot, Tip};

#[derive(Default)]
pub struct TestHost {
    pub own_id: ReplicaId,
    pub now: Micros,
    pub environment: Environment,
    /// When each member's heartbeats stopped arriving.
    pub silent_since: Vec<Option<Micros>>,
    /// `None` if the host creates no cuts.
    pub cut_interval: Option<Micros>,
    pub next_cut_at: Micros,
    /// Differs for each cut and each twin.
    pub next_position: u64,
    /// Cuts are unavailable before this time.
    pub batches_arrive_at: Micros,
    pub oldest_uncommitted_at: Option<Micros>,
    pub oldest_unproposed_at: Option<Micros>,
    pub deposed_leader: Option<ReplicaId>,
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
        closes_epoch: false,
    }
}

impl Host for TestHost {
    fn get_time(&self) -> Micros {
        self.now
    }

    fn get_environment(&self) -> &Environment {
        &self.environment
    }

    fn get_silence(&self, peer: ReplicaId) -> Micros {
        self.silent_since[usize::from(peer)].map_or(0, |time| self.now.saturating_sub(time))
    }

    fn was_deposed(&self, member: ReplicaId) -> bool {
        self.deposed_leader == Some(member)
    }

    fn create_cut(&mut self) -> Option<Cut> {
        let interval = self.cut_interval.filter(|_| self.now >= self.next_cut_at)?;
        self.next_cut_at = self.now + interval;
        self.next_position += 1;
        Some(create_cut(self.silent_since.len(), self.own_id, self.next_position))
    }

    fn permits_cut(&self, _slot: Slot, _cut: &Cut) -> bool {
        true
    }

    fn check_batches(&mut self, cut: &Cut, _status: CutStatus) -> Availability {
        match cut.tips.is_empty() || self.now >= self.batches_arrive_at {
            true => Availability::Stored,
            false => Availability::Vouched,
        }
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
