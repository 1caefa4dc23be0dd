//! Which leaders this replica asks to skip. Replicas need not agree, because only a quorum skips.

use std::collections::VecDeque;

use wulan_types::{ReplicaId, Threshold, View};

use crate::context::Context;

#[derive(Default)]
pub struct Reputation {
    /// The at most f leaders that most recently timed out.
    failed_leaders: VecDeque<ReplicaId>,
    committed_view: View,
}

impl Reputation {
    pub fn record_timeout(&mut self, context: &Context, leader: ReplicaId) {
        self.failed_leaders.retain(|&failed_leader| failed_leader != leader);
        self.failed_leaders.push_front(leader);
        self.failed_leaders.truncate(context.get_committee().get_fault_bound());
    }

    pub fn record_commit(&mut self, view: View) {
        self.committed_view = self.committed_view.max(view);
    }

    pub fn is_suspected(&self, context: &Context, current_view: View, member: ReplicaId) -> bool {
        // A commit needs two consecutive views. Skipping correct leaders could prevent that for
        // good, so past timeouts stop counting after many views without a commit.
        let has_recent_commit = current_view.saturating_sub(self.committed_view)
            < context.get_threshold(Threshold::Liveness) as View + 2;
        context.timeouts.is_unresponsive(member)
            || context.is_violator(member)
            || (has_recent_commit && self.failed_leaders.contains(&member))
    }
}
