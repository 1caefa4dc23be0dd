//! One epoch's protocol, and what the replica keeps beside it.

use std::sync::Arc;

use wulan_consensus::{Protocol, create_protocol};
use wulan_types::{BlockCertificate, EpochConfiguration, Micros, ReplicaId, Slot, View};

use super::host::Pacer;
use super::slots::Slots;
use crate::context::Context;

pub(super) struct Instance {
    pub configuration: Arc<EpochConfiguration>,
    /// `None` until the replica may vote in this epoch.
    pub protocol: Option<Box<dyn Protocol>>,
    pub started_at: Micros,
    /// The lowest slot that was not executed at `started_at`.
    pub first_slot: Slot,
    /// When the previous epoch's schedule of rounds makes round 1 due.
    pub first_round_at: Option<Micros>,
    /// Replayed records, until the protocol starts.
    pub records: Vec<Vec<u8>>,
    /// The record count that makes all of the protocol's writes durable.
    pub record_count: u64,
    pub checkpoint: Option<BlockCertificate>,
    pub slots: Slots,
    /// When the decision block executed here, until the last block commits.
    pub closing_since: Option<Micros>,
    /// The view in which the decision block executed here.
    pub decision_view: Option<View>,
    pub pacer: Pacer,
}

impl Instance {
    pub fn new(now: Micros, configuration: &EpochConfiguration) -> Self {
        Self {
            configuration: Arc::new(configuration.clone()),
            protocol: None,
            started_at: now,
            first_slot: 1,
            first_round_at: None,
            records: Vec::new(),
            record_count: 0,
            checkpoint: None,
            slots: Slots::new(configuration.block_count),
            closing_since: None,
            decision_view: None,
            pacer: Pacer::default(),
        }
    }

    pub fn create_setup(&self, context: &Context, timeout_level: u32) -> wulan_consensus::Setup {
        wulan_consensus::Setup {
            keyring: context.create_epoch_keyring(self.configuration.epoch),
            configuration: self.configuration.clone(),
            now: context.now,
            timeout_level,
            first_round_at: self.first_round_at,
            records: self.records.clone(),
            checkpoint: self.checkpoint.clone(),
            executed_slot: self.slots.get_executed_slot(),
        }
    }

    pub fn create_protocol(&self, context: &Context, timeout_level: u32) -> Box<dyn Protocol> {
        let mut protocol = create_protocol(self.create_setup(context, timeout_level));
        protocol.set_last_slot(self.slots.get_last_slot());
        protocol
    }

    pub fn get_view(&self) -> View {
        self.protocol.as_ref().map_or(0, |protocol| protocol.get_view())
    }

    pub fn get_leader(&self) -> ReplicaId {
        let configured_leader = self.configuration.leader_order[0];
        self.protocol.as_ref().map_or(configured_leader, |protocol| protocol.get_leader())
    }
}
