//! The Byzantine faults that one replica has at the moment.

use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use wulan_types::{Committee, Micros, ReplicaId};

use crate::scenario::{
    AckAudience, FalsificationStrategy, Fault, FaultKind, VictimChoice, convert_milliseconds,
};

/// The active faults of one replica. The default is a correct replica.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FaultSet {
    faults: Vec<Fault>,
    /// All replicas that are Byzantine now.
    pub colluders: Vec<ReplicaId>,
}

impl FaultSet {
    /// Keeps those of `faults` that are Byzantine.
    pub fn from_faults<'a>(
        faults: impl IntoIterator<Item = &'a Fault>,
        colluders: Vec<ReplicaId>,
    ) -> Self {
        let faults =
            faults.into_iter().filter(|fault| fault.kind.is_byzantine()).cloned().collect();
        Self { faults, colluders }
    }

    /// Returns whether the replica is correct.
    pub fn is_empty(&self) -> bool {
        self.faults.is_empty()
    }

    /// Returns whether a fault of `kind` is active.
    pub fn has_fault(&self, kind: FaultKind) -> bool {
        self.faults.iter().any(|fault| fault.kind == kind)
    }

    /// Returns the longest delay of the active faults of `kind`.
    pub fn get_delay(&self, kind: FaultKind) -> Option<Micros> {
        let faults = self.faults.iter().filter(|fault| fault.kind == kind);
        faults.filter_map(|fault| fault.delay_ms).map(convert_milliseconds).max()
    }

    /// Returns the strategy of the active `lie_metrics` fault.
    pub fn get_strategy(&self) -> Option<FalsificationStrategy> {
        self.faults.iter().find_map(|fault| fault.strategy)
    }

    /// Returns the victims of the active `withhold_data` fault.
    pub fn get_victim_choice(&self) -> VictimChoice {
        self.faults.iter().find_map(|fault| fault.victims).unwrap_or_default()
    }

    /// Returns the audience of the active `withhold_acks` fault.
    pub fn get_ack_audience(&self) -> Option<AckAudience> {
        self.faults.iter().find_map(|fault| fault.audience)
    }

    /// Returns the correct members.
    pub fn list_correct(&self, committee: &Committee) -> Vec<ReplicaId> {
        committee.get_ids().filter(|id| !self.colluders.contains(id)).collect()
    }
}

/// A [`FaultSet`] that the lab replaces while the replica runs.
#[derive(Debug, Clone, Default)]
pub struct SharedFaults(Arc<Mutex<Arc<FaultSet>>>);

impl SharedFaults {
    /// Replaces the active faults.
    pub fn store_faults(&self, faults: FaultSet) {
        *self.0.lock() = Arc::new(faults);
    }

    /// Returns the active faults.
    pub fn load_faults(&self) -> Arc<FaultSet> {
        self.0.lock().clone()
    }
}
