//! The versions of the replicated rules, and what differs between them.

use std::ops::RangeInclusive;

use crate::{Epoch, SEQUENCE_BITS};

/// Numbers the replicated rules: everything that determines a block from its cut.
pub type RulesVersion = u16;

/// The lowest rules version that a replica executes. The `migration` crate converts earlier states.
pub const BASE_RULES_VERSION: RulesVersion = 5;
/// The latest rules version that this program executes.
pub const LATEST_RULES_VERSION: RulesVersion = 7;

/// Numbers the messages between replicas. A link uses the highest version that both ends support.
pub type LinkVersion = u16;
/// The link versions that this program supports.
pub const LINK_VERSIONS: RangeInclusive<LinkVersion> = BASE_LINK_VERSION..=LATEST_LINK_VERSION;
/// The only link version of the previous release.
pub const BASE_LINK_VERSION: LinkVersion = 5;
pub const LATEST_LINK_VERSION: LinkVersion = 6;

/// The first epoch after a migration exceeds that of the last legacy block by this much, so that
/// no legacy vote has such an epoch.
pub const UPGRADE_EPOCH_GAP: Epoch = 2_000;
/// A migration restarts every lane here, so that no legacy batch executes or conflicts with a new
/// one. Earlier ones used incarnations up to 6 × 2^21, and no correct member has added 2^21 since.
pub const UPGRADE_LANE_POSITION: u64 = (7 << 21) << SEQUENCE_BITS;

/// The behaviour of one rules version. Code tests its flags, and never compares version numbers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Rules {
    /// An expired instant record goes on binding its reference.
    pub retains_instant_records: bool,
    /// An acceptance after the close of the reservation's day must fit the new day's debit cap.
    pub checks_cap_after_close: bool,
    /// An approval is used up also if its enrolment was already in effect.
    pub consumes_repeated_approvals: bool,
    /// The record of a used approval ends with the approval, and their count has a limit.
    pub expires_used_approvals: bool,
    /// A barred admin key needs its approver to enrol the settlement agent again, and cannot be
    /// its own approver.
    pub enforces_second_key: bool,
    /// An admin key, which its bank cannot revoke, cannot become the settlement agent.
    pub requires_revocable_agent: bool,
    /// An error that other protocols have had only at higher loads does not acquit a slow protocol.
    pub discounts_loaded_trials: bool,
    /// A late leader that raises the members' latency is replaced, although reports have used up the back-off.
    pub replaces_slowing_leaders: bool,
    /// A new time zone moves the close of an open business day whose date has not begun.
    pub moves_close_with_zone: bool,
    /// The intact blocks of a segment with an excluded one still need an archive.
    pub archives_partial_segments: bool,
    /// A cut's timestamp is proposed and checked by the range of the members' clocks, not their median.
    pub tolerates_clock_spread: bool,
    /// A repeat with a later date or the other lifetime renews the record of an open reservation.
    pub renews_reservations: bool,
    /// What a lane carries above its limit leaves the others at least a quarter of theirs.
    pub separates_lane_excess: bool,
    /// A lane above its limit may carry only what a correct one needs, and stays closed until it has made up for more.
    pub limits_lane_excess: bool,
    /// The banks share fairly the entries that a block may generate.
    pub shares_generated_entries: bool,
    /// The first ledger time needs a terminal's clock, also if all members' clocks agree.
    pub confirms_first_time: bool,
    /// Members tell each other which blocks their archives have, once some were pruned under a waiver.
    pub announces_archived_heights: bool,
    /// No instant record is dropped early. It counts towards its table's capacity while it is retained.
    pub keeps_all_records: bool,
    /// An ISO 20022 transaction is recorded under its id without white space, so that a copy with other
    /// spaces finds it.
    pub ignores_spaces_in_ids: bool,
    /// The directory keeps the time at which an identifier has left a bank.
    pub records_agent_changes: bool,
    /// Replaced encryption keys stay valid for minutes instead of an hour.
    pub shortens_key_grace_period: bool,
    /// A batch is certified by a quorum of announcements instead of acks, and no shard of an available one is decoded.
    pub announces_available_batches: bool,
    /// A member that sends no votes ranks below an excluded leader.
    pub ranks_mute_members_last: bool,
    /// Lanes may order bundles, which earlier releases cannot decode.
    pub permits_bundles: bool,
}

impl Rules {
    pub fn from_version(version: RulesVersion) -> Self {
        let has_version_6 = version >= 6;
        Self {
            retains_instant_records: has_version_6,
            checks_cap_after_close: has_version_6,
            consumes_repeated_approvals: has_version_6,
            expires_used_approvals: has_version_6,
            enforces_second_key: has_version_6,
            requires_revocable_agent: has_version_6,
            discounts_loaded_trials: has_version_6,
            replaces_slowing_leaders: has_version_6,
            moves_close_with_zone: has_version_6,
            archives_partial_segments: has_version_6,
            tolerates_clock_spread: has_version_6,
            renews_reservations: has_version_6,
            separates_lane_excess: has_version_6,
            limits_lane_excess: has_version_6,
            shares_generated_entries: has_version_6,
            confirms_first_time: has_version_6,
            announces_archived_heights: has_version_6,
            keeps_all_records: version >= 7,
            ignores_spaces_in_ids: version >= 7,
            records_agent_changes: version >= 7,
            shortens_key_grace_period: version >= 7,
            announces_available_batches: version >= 7,
            ranks_mute_members_last: version >= 7,
            permits_bundles: version >= 7,
        }
    }
}
