//! The cut of a round, as a function of the configuration and the active lanes' headers.

use wulan_types::{Cut, EpochConfiguration, NO_LEADER, Tip, get_fault_bound};

use crate::RoundContent;

/// An epoch waits for the last lane to start its successor for `overlap` divided by this.
const CLOSING_DIVISOR: u64 = 8;

/// Returns the cut of view 0 for the round in which the active lanes have signed `contents`.
///
/// Each lane gets the highest tip that any header names. The cut closes the epoch once every active
/// lane runs the next one, which cannot commit before that, or once f + 1 have waited too long.
/// Its timestamp is their median.
pub fn derive_cut(configuration: &EpochConfiguration, contents: &[&RoundContent]) -> Cut {
    let replica_count = configuration.leader_order.len();
    let mut tips = vec![Tip::default(); replica_count];
    for id in contents.iter().flat_map(|content| &content.tips) {
        if let Some(tip) = tips.get_mut(usize::from(id.lane)) {
            *tip = id.get_tip().max(*tip);
        }
    }
    let count_closing = |round_count| {
        contents.iter().filter(|content| content.closing_round_count > round_count).count()
    };
    let closes_epoch = count_closing(0) == contents.len()
        || count_closing(configuration.overlap / CLOSING_DIVISOR) > get_fault_bound(replica_count);
    let mut timestamps: Vec<_> = contents.iter().map(|content| content.timestamp).collect();
    timestamps.sort_unstable();
    let timestamp = timestamps.get(timestamps.len() / 2).copied().unwrap_or(0);
    Cut { proposer: NO_LEADER, tips, closes_epoch, timestamp }
}
