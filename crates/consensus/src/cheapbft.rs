//! CheapBFT in the form of ReBFT: only the first quorum of `leader_order` votes, and the other
//! members follow passively. It commits in 3 delays with fewer messages than PBFT.
//!
//! Departures from Kapitza et al. (2012) and Distler et al. (2016):
//! - There is no trusted counter, so n = 3f + 1 and a quorum is active, as in ReBFT.
//! - Passive members receive the proposal and the commit votes and execute the block themselves,
//!   instead of applying state updates.
//! - The transition to PBFT needs no agreement, because any quorum of votes is a certificate. A
//!   replica makes it on a slot timeout, an unresponsive active member or a view change, and it lasts
//!   for the rest of the epoch.

use wulan_types::{Recipients, ReplicaId, Threshold, VoteKind};

use crate::Ballot;
use crate::context::Context;
use crate::stable::Rules;

#[derive(Default)]
pub struct CheapBft {
    has_timed_out: bool,
}

impl CheapBft {
    /// Returns the active members, or `None` after the transition to PBFT.
    fn get_active_members<'a>(
        &self,
        context: &'a Context,
        ballot: &Ballot,
    ) -> Option<&'a [ReplicaId]> {
        let members =
            context.configuration.leader_order.get(..context.get_threshold(Threshold::Commit))?;
        let is_healthy = ballot.view == 0
            && !self.has_timed_out
            && !members.iter().any(|&member| context.timeouts.is_unresponsive(member));
        is_healthy.then_some(members)
    }
}

impl Rules for CheapBft {
    fn is_voter(&self, context: &Context, ballot: &Ballot) -> bool {
        self.get_active_members(context, ballot)
            .is_none_or(|members| members.contains(&context.get_own_id()))
    }

    fn route_vote(&self, context: &Context, kind: VoteKind, ballot: &Ballot) -> Recipients {
        match self.get_active_members(context, ballot) {
            Some(members) if kind == VoteKind::Prepare => Recipients::Many(members.to_vec()),
            _ => Recipients::AllPeers,
        }
    }

    fn handle_slot_timeout(&mut self, _context: &Context, _ballot: &Ballot) {
        self.has_timed_out = true;
    }
}
