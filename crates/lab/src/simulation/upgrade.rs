//! Ends a rolling upgrade during a run: the last links change their version, and the latest rules start.

use serde::{Deserialize, Serialize};
use wulan_types::{
    BASE_LINK_VERSION, ConsortiumAction, LATEST_LINK_VERSION, LATEST_RULES_VERSION, LinkVersion,
    Micros, Outcome, ReplicaId, Request,
};

use super::queue::UNIX_START;
use super::world::World;

/// A request that is refused has no outcome, so another bank signs the proposal after this time.
const RESIGNING_INTERVAL: Micros = 2 * wulan_types::SECOND;

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlannedUpgrade {
    /// When the consortium proposes the latest rules.
    pub start: Micros,
    /// Until then, the links of these members have the previous release's version.
    pub previous_members: Vec<ReplicaId>,
}

impl World<'_> {
    pub(super) fn get_link_version(&self, first: ReplicaId, second: ReplicaId) -> LinkVersion {
        let is_previous = [first, second].iter().any(|end| self.previous_members.contains(end));
        if is_previous { BASE_LINK_VERSION } else { LATEST_LINK_VERSION }
    }

    /// Returns whether a block has decided to start the latest rules.
    pub(super) fn has_latest_rules(&self) -> bool {
        let mut records =
            self.invariants.chain.iter().rev().filter_map(|(block, _)| block.decision.get_record());
        records.next().is_some_and(|record| {
            record.decision.configuration.rules_version == LATEST_RULES_VERSION
        })
    }
}

#[derive(Default)]
pub(super) struct Upgrade {
    request: Option<Request>,
    signed_count: usize,
    pub is_applied: bool,
}

impl Upgrade {
    /// Returns the proposal, from the planned time until it has been applied.
    pub fn poll_request(&mut self, world: &mut World) -> Option<Request> {
        let (start, now) = (world.plan.upgrade.as_ref()?.start, UNIX_START + world.queue.now);
        if world.queue.now < world.started_at + start {
            return None;
        }
        for member in std::mem::take(&mut world.previous_members) {
            world.reconnect_machine(member.into());
        }
        if let Some(request) = &self.request {
            match world.invariants.find_outcome(request) {
                Some(Outcome::Applied | Outcome::AlreadyApplied) => {
                    self.is_applied = true;
                    return None;
                }
                None if now < request.id.created_at + RESIGNING_INTERVAL => {
                    return self.request.clone();
                }
                _ => {}
            }
        }
        // Byzantine members may withhold their support, and a bank may be suspended or changing keys.
        let (keys, action) =
            (&world.keys, ConsortiumAction::ForceRules { version: LATEST_RULES_VERSION });
        let create_admin = |bank| keys.create_signer("admin", bank, world.get_key_index(bank));
        let operation = keys.approve_action(action, 0, keys.committee.get_ids().map(create_admin));
        let signer = create_admin((self.signed_count % world.plan.scenario.replicas) as ReplicaId);
        self.signed_count += 1;
        self.request =
            Request::sign(&*signer, &keys.committee.cluster_id, now, operation, &[]).ok();
        self.request.clone()
    }
}
