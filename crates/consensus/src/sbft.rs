//! SBFT: votes go to a collector, which broadcasts certificates. The votes of all n commit in
//! 3 delays; otherwise a commit round does in 5. Messages are linear in n.
//!
//! Departures from Gueta et al. (2019):
//! - c = 0, so a slot has one collector. It rotates through the trusted members.
//! - A certificate is a list of Ed25519 signatures, not a threshold signature.
//! - The fallback for an unresponsive or failed collector is all-to-all voting, not the leader.
//! - There are no execution collectors: block certificates have that role in every protocol.

use std::collections::BTreeSet;

use wulan_types::{Recipients, ReplicaId, VoteKind};

use crate::Ballot;
use crate::context::{Context, get_trusted_count};
use crate::stable::Rules;

#[derive(Default)]
pub struct Sbft {
    /// Collectors of slots that timed out in this epoch.
    failed_collectors: BTreeSet<ReplicaId>,
}

fn get_collector(context: &Context, ballot: &Ballot) -> ReplicaId {
    let rotation_index = ballot.slot.wrapping_add(ballot.view);
    context.get_rotation_member(rotation_index, get_trusted_count(&context.configuration))
}

impl Rules for Sbft {
    fn is_collector(&self, context: &Context, ballot: &Ballot) -> bool {
        get_collector(context, ballot) == context.get_own_id()
    }

    fn route_vote(&self, context: &Context, _kind: VoteKind, ballot: &Ballot) -> Recipients {
        // Replicas need not agree on this suspicion, because a broadcast also reaches the collector.
        let collector = get_collector(context, ballot);
        if self.failed_collectors.contains(&collector)
            || context.timeouts.is_unresponsive(collector)
        {
            Recipients::AllPeers
        } else {
            Recipients::One(collector)
        }
    }

    fn handle_slot_timeout(&mut self, context: &Context, ballot: &Ballot) {
        self.failed_collectors.insert(get_collector(context, ballot));
    }
}
