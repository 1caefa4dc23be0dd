//! What the terminals of one [`crate::Cluster`] have measured. `journal/client-hedging.md` has the reasons.

mod budget;
mod latency;
mod overload;
mod replica;

use wulan_types::{Micros, ReplicaId};

use self::budget::HedgeBudget;
use self::latency::LatencyEstimate;
pub(crate) use self::overload::BusyEvidence;
use self::overload::Overload;
pub(crate) use self::replica::DelayCause;
use self::replica::ReplicaHealth;

pub(crate) struct Health {
    pub latency: LatencyEstimate,
    pub budget: HedgeBudget,
    pub overload: Overload,
    replicas: Vec<ReplicaHealth>,
    last_receipt_at: Option<Micros>,
    /// The latest submission time of any saved request.
    latest_saved_submission: Micros,
}

impl Health {
    pub fn new(replica_count: usize) -> Self {
        Self {
            latency: LatencyEstimate::default(),
            budget: HedgeBudget::default(),
            overload: Overload::new(replica_count),
            replicas: vec![ReplicaHealth::default(); replica_count],
            last_receipt_at: None,
            latest_saved_submission: 0,
        }
    }

    /// Returns the measurements of `replica`, which is a member.
    pub fn get_replica(&self, replica: ReplicaId) -> &ReplicaHealth {
        &self.replicas[usize::from(replica)]
    }

    pub fn get_replica_mut(&mut self, replica: ReplicaId) -> &mut ReplicaHealth {
        &mut self.replicas[usize::from(replica)]
    }

    /// Records the receipt of a request that was submitted at `submitted_at`.
    pub fn record_progress(&mut self, now: Micros, submitted_at: Micros) {
        self.last_receipt_at = Some(now);
        self.latest_saved_submission = self.latest_saved_submission.max(submitted_at);
    }

    pub fn has_receipt_within(&self, now: Micros, duration: Micros) -> bool {
        self.last_receipt_at.is_some_and(|received_at| now < received_at + duration)
    }

    /// Returns how long after `sent_at` the latest saved request was submitted. This stays near
    /// zero while the whole cluster is slow.
    pub fn get_overtaking_time(&self, sent_at: Micros) -> Micros {
        self.latest_saved_submission.saturating_sub(sent_at)
    }
}
