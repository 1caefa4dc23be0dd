//! The replicated rules of versions 1 to 4, frozen as of release 0.4.0.
//!
//! The upgrade must reproduce blocks that those releases may have signed, and the audit their
//! decisions. So nothing here may follow a change of the main path, not even the fix of a bug.

pub(crate) mod chain;
pub(crate) mod executor;
pub(crate) mod learner;
pub(crate) mod ledger;

use wulan_types::{Genesis, ProtocolKind, Replication, RulesVersion};

/// The last rules version of an earlier release.
pub(crate) const LAST_LEGACY_VERSION: RulesVersion = 4;
const REPLICATION_MODES: [Replication; 3] =
    [Replication::Full, Replication::Partial, Replication::Coded];
const PROTOCOLS: [ProtocolKind; 7] = {
    use ProtocolKind::*;
    [Pbft, Zyzzyva, Sbft, CheapBft, Prime, HotStuff2, Leaderless]
};

/// Returns the version with which releases 0.3.0 and 0.4.0 started `genesis`.
pub(crate) fn get_initial_version(genesis: &Genesis) -> RulesVersion {
    genesis.parameters.rules_version.unwrap_or(3)
}
