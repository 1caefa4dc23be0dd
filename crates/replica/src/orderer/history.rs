//! Connects the history to the replicated state, the lanes and the status.

use rangemap::RangeInclusiveSet;
use wulan_types::{
    Height, HeightRange, MILLISECOND, Micros, Recipients, ReplicaId, Replication, Threshold,
    get_data_shard_count,
};

use crate::{HistoryStatus, MemberHealth, Orderer, PeerMessage, ReplicaState};

/// The most gaps that a status lists.
const MAX_LISTED_GAPS: usize = 16;
/// On a full disk, a snapshot of this age shows that no later one can be committed.
const MAX_SNAPSHOT_INTERVALS: u64 = 4;
const MAX_CLAIMED_RUNS: usize = 256;
const ARCHIVE_CLAIM_INTERVAL: Micros = 500 * MILLISECOND;
const ARCHIVE_CLAIM_LIFETIME: Micros = 6 * ARCHIVE_CLAIM_INTERVAL;

fn list_lowest_runs(heights: &RangeInclusiveSet<Height>) -> Vec<HeightRange> {
    heights.iter().take(MAX_LISTED_GAPS).cloned().map(Into::into).collect()
}

impl Orderer {
    pub(super) fn advance_history(&mut self) {
        let certified_height = self.certifier.certified_height;
        if !self.history.is_poll_due(self.context.now) {
            let state = &self.state.history;
            return self.history.repair.detect_first_attestation(&self.context, state);
        }
        if !matches!(self.get_replica_state(), ReplicaState::Voting | ReplicaState::Observing) {
            self.history.repair.require_survey(self.state.height);
        }
        let watermark = self.find_pruning_height();
        let (context, state) = (&mut self.context, &self.state);
        context.unavailable_heights = state.history.list_excluded_heights();
        self.history.poll(context, &state.history, certified_height, watermark);
        let is_over_quota = state.history.is_lane_over_quota(context.keyring.own_id);
        self.mempool.update_inputs(|inputs| inputs.is_over_quota = is_over_quota);
        if let Some(banks) = self.history.update_refused_banks(context, &state.history) {
            self.mempool.update_inputs(|inputs| inputs.refused_banks = banks);
        }
        if self.membership.is_admitted() && !self.is_behind {
            for control in self.history.reporter.create_controls(context, state) {
                self.mempool.submit_control(context.now, control);
            }
        }
        self.send_archive_claim();
    }

    /// The ledger does not record who has a block that was pruned under a waiver.
    fn send_archive_claim(&mut self) {
        let (context, state) = (&mut self.context, &self.state);
        let heights = &context.environment.archived_heights;
        if !state.get_rules().announces_archived_heights
            || !self.history.archive_claim_limit.try_pass(context.now, ARCHIVE_CLAIM_INTERVAL)
            || state.history.list_waived_heights(heights).is_empty()
        {
            return;
        }
        let runs = heights.iter().take(MAX_CLAIMED_RUNS).cloned().map(Into::into).collect();
        let peers = context.keyring.get_peers().filter(|&id| {
            state.get_member(id).advertised_rules_version >= state.configuration.rules_version
        });
        context.send_message(Recipients::Many(peers.collect()), PeerMessage::ArchivedHeights(runs));
    }

    pub(super) fn record_archive_claim(&mut self, peer: ReplicaId, runs: &[HeightRange]) {
        let runs = runs.iter().take(MAX_CLAIMED_RUNS).map(HeightRange::get_heights);
        let heights = runs.filter(|run| !run.is_empty()).collect();
        self.context.peers.get_peer_mut(peer).archive_claim = (heights, self.context.now);
    }

    /// Returns the height below which the own disk may prune. Whoever fetches the own snapshot
    /// needs the blocks after it, so those go only if the next snapshot lacks the space.
    fn find_pruning_height(&self) -> Height {
        let state = &self.state;
        let watermark = state.history.get_watermark().max(self.find_claimed_watermark());
        let max_height = match self.is_snapshot_blocked() {
            true => self.certifier.certified_height.max(self.snapshots.get_height()),
            false => self.snapshots.get_height(),
        };
        watermark.min(max_height + 1)
    }

    /// A restart does not need the pruned blocks, since it replays the log.
    fn is_snapshot_blocked(&self) -> bool {
        let (environment, committed) =
            (&self.context.environment, self.snapshots.committed.as_ref());
        let snapshot_time = committed.map_or(0, |snapshot| snapshot.block.header.ledger_time);
        let max_age = MAX_SNAPSHOT_INTERVALS * self.context.genesis.parameters.snapshot_interval_us;
        environment.awaits_space
            || (environment.is_disk_full && self.state.ledger_time > snapshot_time + max_age)
    }

    /// Returns a watermark that a correct peer has executed, if a full disk may keep this replica
    /// from executing it. As in the handshake, a quorum must know of no later keys.
    fn find_claimed_watermark(&self) -> Height {
        let context = &self.context;
        if !context.environment.is_disk_full {
            return 0;
        }
        let (committee, change_count) =
            (context.get_committee(), context.key_history.get_change_count());
        let peers = context.keyring.get_peers().map(|id| context.peers.get_peer(id));
        let mut claims: Vec<_> = peers
            .filter(|peer| {
                peer.is_progress_current && peer.progress.key_change_count == change_count
            })
            .map(|peer| peer.progress.watermark)
            .collect();
        if claims.len() < committee.get_threshold(Threshold::Handshake) {
            return 0;
        }
        claims.sort_unstable();
        claims[claims.len() - committee.get_threshold(Threshold::PeerProgress)]
    }

    /// Returns whether only a newer snapshot lets the own disk prune up to the watermark.
    pub(super) fn is_pruning_blocked(&self) -> bool {
        self.state.history.get_watermark() > self.snapshots.get_height() + 1
    }

    /// Counts the healthy peers' archives that may be lost too, if the own one has blocks that were
    /// pruned under a waiver. Only archives copy those. A member without such blocks keeps its margin.
    pub(super) fn count_other_archives(&self, member_health: &[MemberHealth]) -> Option<i64> {
        let (context, state) = (&self.context, &self.state.history);
        let waived_heights = state.list_waived_heights(&context.environment.archived_heights);
        let has_waived_heights = |id| {
            let (heights, claimed_at) = &context.peers.get_peer(id).archive_claim;
            !self.state.get_rules().announces_archived_heights
                || (context.now < claimed_at + ARCHIVE_CLAIM_LIFETIME
                    && waived_heights.iter().all(|run| heights.gaps(run).next().is_none()))
        };
        let is_copy = |&id: &ReplicaId| {
            state.has_archive(id)
                && has_waived_heights(id)
                && member_health.get(usize::from(id)) == Some(&MemberHealth::Healthy)
        };
        // An archive has one shard of a coded batch, and one of release 0.5.0 does not report those.
        let is_always_full = context.genesis.parameters.policy.has_full_replication()
            && self.state.configuration.replication == Replication::Full
            && !context.environment.has_coded_archive;
        let shard_count = get_data_shard_count(context.get_committee().get_size());
        let required_count = if is_always_full { 1 } else { shard_count };
        (!waived_heights.is_empty()).then(|| {
            let archive_count = 1 + context.keyring.get_peers().filter(is_copy).count();
            archive_count.saturating_sub(required_count) as i64
        })
    }

    pub(super) fn create_history_status(&self) -> HistoryStatus {
        let (state, gaps) = (&self.state.history, self.history.repair.get_gaps());
        let [missing_block_count, missing_share_count] = [&gaps.blocks, &gaps.shares]
            .map(|heights| heights.iter().map(|run| run.end() - run.start() + 1).sum());
        let incomplete_heights = &gaps.blocks | &gaps.shares;
        HistoryStatus {
            retention: state.get_policy(),
            watermark: state.get_watermark(),
            expired_height: state.get_expired_height(),
            archived_height: state.find_archived_height(),
            closed_height: state.get_closed_height(),
            excluded_heights: state.list_excluded_heights().into_iter().map(Into::into).collect(),
            retained_bytes: state.count_retained_bytes(),
            refused_banks: self.mempool.get_inputs().refused_banks.iter().copied().collect(),
            missing_block_count,
            missing_share_count,
            first_complete_height: incomplete_heights
                .last()
                .map_or(state.get_watermark().max(gaps.watermark), |run| run.end() + 1),
            incomplete_heights: list_lowest_runs(&incomplete_heights),
            unarchived_heights: list_lowest_runs(self.history.repair.get_archive_gaps()),
        }
    }
}
