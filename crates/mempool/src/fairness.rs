//! Restricts lanes that ignore congestion. Rate limits alone would let f flooding lanes take all
//! of a slow cluster's capacity, because correct lanes back off and they do not.

use wulan_types::{Micros, SECOND};

use crate::congestion::compute_min_window;
use crate::context::Context;
use crate::lane::{Lane, Restriction};

/// How long a restriction lasts after its lane has stopped exceeding the others.
const RESTRICTION_DURATION: Micros = 5 * SECOND;
/// A correct lane forwards long before it holds this many times the median lane's backlog.
const EXCESS_FACTOR: usize = 4;

/// Holds each lane whose backlog is far above the median to the median, beginning when the cluster
/// is congested. Its further batches wait in memory, unacked.
pub fn restrict_flooding_lanes(context: &Context, lanes: &mut [Lane], is_congested: bool) {
    if !is_congested && lanes.iter().all(|lane| lane.restriction.is_none()) {
        return;
    }
    let mut weights: Vec<_> = lanes.iter().map(|lane| lane.pending_weight).collect();
    let (_, &mut median, _) = weights.select_nth_unstable(lanes.len() / 2);
    let window = median.max(compute_min_window(context));
    let threshold = (EXCESS_FACTOR * window)
        .clamp(context.limits.send_window / 2, context.limits.send_window / 8 * 11);
    for lane in lanes.iter_mut().filter(|lane| lane.owner != context.keyring.own_id) {
        let ends_at = match lane.restriction {
            None if !is_congested || lane.pending_weight <= threshold => continue,
            Some(restriction) if lane.pending_weight <= threshold => restriction.ends_at,
            _ => context.now + RESTRICTION_DURATION,
        };
        lane.restriction = (context.now < ends_at).then_some(Restriction { window, ends_at });
        lane.process_at = 0;
    }
}
