//! The stages of a run.

use wulan_types::{Epoch, Height};

use super::stability::StabilityCheck;

pub(super) enum Stage {
    Startup,
    Phases,
    /// Waits until all submissions have ended and all correct replicas are ready.
    Recovery,
    /// Waits until every correct replica has saved a new request, and has seen every correct
    /// lane advance and a whole epoch pass.
    Probing {
        epoch: Epoch,
        lane_positions: Vec<u64>,
        first_record_index: usize,
        /// Every correct replica must also store its forms up to the first height, and seal up to the second.
        history_heights: (Height, Height),
    },
    /// Checks the bounds of a stable network under load.
    Stable(Box<StabilityCheck>),
    Finished,
}
