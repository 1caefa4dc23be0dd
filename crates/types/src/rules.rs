//! The versions of the replicated rules, and what differs between them.

use std::ops::RangeInclusive;

use crate::{Epoch, SEQUENCE_BITS};

/// Numbers the replicated rules: everything that determines a block from its cut.
pub type RulesVersion = u16;

/// The lowest rules version that a replica executes. The `migration` crate converts earlier states.
pub const BASE_RULES_VERSION: RulesVersion = 5;
/// The latest rules version that this program executes.
pub const LATEST_RULES_VERSION: RulesVersion = 5;

/// Numbers the messages between replicas. A link uses the highest version that both ends support.
pub type LinkVersion = u16;
/// The link versions that this program supports.
pub const LINK_VERSIONS: RangeInclusive<LinkVersion> = 5..=5;

/// The first epoch after a migration exceeds that of the last legacy block by this much, so that
/// no legacy vote has such an epoch.
pub const UPGRADE_EPOCH_GAP: Epoch = 2_000;
/// A migration restarts every lane here, so that no legacy batch executes or conflicts with a new
/// one. Earlier ones used incarnations up to 6 × 2^21, and no correct member has added 2^21 since.
pub const UPGRADE_LANE_POSITION: u64 = (7 << 21) << SEQUENCE_BITS;

/// The behaviour of one rules version. Code tests its flags, and never compares version numbers.
/// There is none while only one version executes. `tests/history/next_release.patch` adds one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Rules {}
