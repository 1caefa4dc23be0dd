//! Zyzzyva: replicas execute on the proposal. The votes of all n commit it in 2 delays; otherwise
//! a commit round does in 3.
//!
//! Departures from Kotla et al. (2007):
//! - Votes go to all replicas, and each collects them as the paper's client does. No speculative
//!   result reaches a client.
//! - The published view change is unsafe (Abraham et al., 2017). This one ranks votes and
//!   certificates by view, for each slot.
//! - Slots are independent, so a proposal has no history hash.
//! - The commit round starts `fast_path_wait_us` after a quorum of votes, or at once if a member
//!   is unresponsive. With a wait of zero, both paths race.

use crate::stable::Rules;

pub struct Zyzzyva;

impl Rules for Zyzzyva {
    fn is_speculative(&self) -> bool {
        true
    }
}
