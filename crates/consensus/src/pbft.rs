//! PBFT: a proposal, then all-to-all prepare and commit rounds. It commits in 3 delays.
//!
//! Departures from Castro and Liskov (1999):
//! - A block certificate (f + 1 signatures on an executed block) is the stable checkpoint.
//! - A replica leaves a view only when a quorum requests it, not on its own timer.
//! - A view change report goes to the new leader alone, and `NewView` carries one certificate
//!   for each slot instead of one for each slot and report.
//! - A replica fetches a proposal that f + 1 others voted for, and accepts the decision of f + 1
//!   others, so a leader cannot exclude it.
//! - There is no tentative execution and no read-only shortcut.

use crate::stable::Rules;

pub struct Pbft;

/// The defaults of [`Rules`] are PBFT's.
impl Rules for Pbft {}
