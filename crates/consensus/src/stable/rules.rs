//! The differences between the stable-leader protocols.

use wulan_types::{Micros, Recipients, ReplicaId, VoteKind};

use crate::context::Context;
use crate::pacemaker::Pacemaker;
use crate::{Ballot, Host, Turnaround};

/// A protocol's message pattern. The defaults are PBFT's.
///
/// None of it affects safety, so replicas may disagree on it.
pub trait Rules: Send {
    /// Returns whether the replica executes a proposal before it commits.
    fn is_speculative(&self) -> bool {
        false
    }

    /// Returns whether a backup forwards each proposal to all other backups.
    fn floods_proposals(&self) -> bool {
        false
    }

    /// Returns whether this replica votes on `ballot`.
    fn is_voter(&self, _context: &Context, _ballot: &Ballot) -> bool {
        true
    }

    /// Returns whether this replica broadcasts the certificates of `ballot`.
    fn is_collector(&self, _context: &Context, _ballot: &Ballot) -> bool {
        false
    }

    /// Returns the recipients of an own vote.
    fn route_vote(&self, _context: &Context, _kind: VoteKind, _ballot: &Ballot) -> Recipients {
        Recipients::AllPeers
    }

    /// Records that `ballot` did not commit in time. From then on, every replica must be a voter
    /// for it and route its votes to all peers.
    fn handle_slot_timeout(&mut self, _context: &Context, _ballot: &Ballot) {}

    /// Takes a peer's measurements of the leader.
    fn handle_turnaround(
        &mut self,
        _context: &Context,
        _now: Micros,
        _from: ReplicaId,
        _report: Turnaround,
    ) {
    }

    /// Runs on every tick, and returns whether the leader is too slow.
    fn monitor_leader(
        &mut self,
        _context: &Context,
        _host: &mut dyn Host,
        _pacemaker: &Pacemaker,
    ) -> bool {
        false
    }
}
