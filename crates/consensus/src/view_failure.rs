//! Attributes a failed or stalled view to its leader, or to the lanes whose shards its proposal lacked.
//!
//! An owner can give shards to the leader and to too few others. Without this distinction, faulty
//! owners could have every correct leader barred in turn.

use std::sync::Arc;

use wulan_types::{Cut, Micros, NO_LEADER, Observation, ReplicaId, ReplicaSet};

use crate::context::Context;
use crate::pacemaker::TICK_INTERVAL;
use crate::{Host, Output};

/// The current view's proposal for a slot that lacks a quorum.
pub struct OpenProposal {
    pub cut: Arc<Cut>,
    pub stored_at: Micros,
}

impl OpenProposal {
    /// Lists the withheld lanes whose owners have failed, so that no shard is still in flight.
    fn list_abandoned_lanes(&self, context: &Context, host: &dyn Host) -> ReplicaSet {
        let lanes = host.list_withheld_lanes(&self.cut, Micros::MAX);
        lanes.list_members().filter(|&lane| context.has_failed(lane)).collect()
    }

    pub fn list_withheld_lanes(&self, context: &Context, host: &dyn Host) -> ReplicaSet {
        host.list_withheld_lanes(&self.cut, host.get_time().saturating_sub(self.stored_at))
            .unite(self.list_abandoned_lanes(context, host))
    }

    /// Remembers the withheld lanes. Their shards may arrive between the requests for a new view and
    /// its start, which does not make the leader the cause.
    pub fn record_withheld_lanes(&self, context: &mut Context, host: &dyn Host) {
        let lanes = self.list_withheld_lanes(context, host);
        if !lanes.is_empty() {
            context.withheld_lanes = (lanes, host.get_time());
        }
    }

    /// Reports one tick of waiting if this proposal of the view of `leader` lacks overdue shards, and
    /// returns whether it does. Shards that arrive before the progress timeout fail no view.
    pub fn report_late_shards(
        &self,
        context: &Context,
        host: &mut dyn Host,
        leader: ReplicaId,
    ) -> bool {
        let waiting_since = self.stored_at + context.timeouts.get_lag_allowance();
        let age = host.get_time().saturating_sub(waiting_since);
        let Some(shards) = host.find_late_shards(&self.cut, age) else { return false };
        host.emit(Output::Observation(Observation::ShardWait {
            epoch: context.configuration.epoch,
            leader: if self.cut.proposer == leader { leader } else { NO_LEADER },
            shards,
            duration_us: TICK_INTERVAL,
        }));
        true
    }

    /// Returns whether the members have had time to decode a withheld batch, in vain.
    /// Only the next view can omit it, so the progress timeout need not expire.
    pub fn is_unrecoverable(
        &self,
        context: &Context,
        host: &dyn Host,
        time_without_progress: Micros,
    ) -> bool {
        let list_lanes = || match time_without_progress > context.timeouts.get_shard_timeout() {
            true => self.list_withheld_lanes(context, host),
            false => self.list_abandoned_lanes(context, host),
        };
        !context.has_failed_view
            && host.get_time() > self.stored_at + context.timeouts.get_slot_timeout()
            && !list_lanes().is_empty()
    }
}

/// Reports the end of a view of `leader`, and returns whether no lane has caused it. After the
/// epoch's first failure none can, because a correct leader then proposes only available cuts.
pub fn report_failed_view(
    context: &mut Context,
    host: &mut dyn Host,
    leader: ReplicaId,
    proposal: Option<OpenProposal>,
    has_seen_failure: bool,
) -> bool {
    proposal.inspect(|proposal| proposal.record_withheld_lanes(context, host));
    let is_first = !std::mem::replace(&mut context.has_failed_view, true);
    let (lanes, withheld_at) = context.withheld_lanes;
    let is_recent = host.get_time() < withheld_at + context.timeouts.get_progress_timeout();
    let is_lane_at_fault = is_first && is_recent && !context.has_failed(leader);
    let withheld_lanes = if is_lane_at_fault { lanes } else { ReplicaSet::default() };
    let epoch = context.configuration.epoch;
    if withheld_lanes.is_empty() {
        host.emit(Output::Observation(Observation::ViewChange {
            epoch,
            replaced_leader: leader,
            is_leader_at_fault: has_seen_failure,
        }));
    } else {
        wulan_types::mark_coverage("withheld_tip_fails_a_led_view", true);
        report_failed_lanes(context, host, withheld_lanes);
        for lane in withheld_lanes.list_members() {
            host.emit(Output::Observation(Observation::WithheldTip { epoch, lane }));
        }
    }
    withheld_lanes.is_empty()
}

/// Reports a failed view for which no leader is responsible.
pub fn report_failed_lanes(context: &mut Context, host: &mut dyn Host, lanes: ReplicaSet) {
    context.has_failed_view = true;
    let epoch = context.configuration.epoch;
    host.emit(Output::Observation(Observation::Fallback { epoch }));
    for lane in lanes.list_members() {
        host.emit(Output::Observation(Observation::LaneFailure { epoch, lane }));
    }
}
