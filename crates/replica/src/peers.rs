//! When each peer was last heard, and what it claims to hold.

use std::collections::BTreeMap;

use wulan_types::{
    Epoch, Height, IntervalLimit, MILLISECOND, Micros, NodeId, ReplicaId, ReplicaSet, Tally,
    Threshold,
};

use crate::Progress;
use crate::message::LatestStatements;

/// The longest interval between `Progress` messages, and after one that claims idleness.
pub(crate) const PROGRESS_INTERVAL: Micros = 50 * MILLISECOND;
pub(crate) const IDLE_PROGRESS_INTERVAL: Micros = 600 * MILLISECOND;

#[derive(Clone, Default)]
pub(crate) struct Peer {
    pub heard_at: Micros,
    pub progress: Progress,
    /// Whether `progress` came after the latest silence and new link. Otherwise its process may have ended.
    pub is_progress_current: bool,
    /// When its latest probe arrived, or none was expected.
    pub probed_at: Micros,
    /// The highest `repair_epoch` that it has claimed to this process.
    pub highest_epoch: Option<Epoch>,
    /// The peer's Unix time minus this replica's monotonic time, less the delay of the link.
    pub clock_offset_us: Option<i64>,
    /// A claimed height that is old enough for consensus to have delivered it here too.
    pub overdue_height: Height,
    /// Its statements at each silence and new link since it last confirmed a handshake answer.
    pub retained_statements: Vec<LatestStatements>,
    /// When `retained_statements` was last brought up to date.
    pub retained_at: Micros,
    /// The heights that it has claimed to archive, and when.
    pub archive_claim: (rangemap::RangeInclusiveSet<Height>, Micros),
    pub handshake_limit: IntervalLimit,
    pub sample_limit: IntervalLimit,
    /// The request of a declined forward that is under verification.
    pub sampled_request: Option<wulan_types::Digest>,
    pub resume_limit: IntervalLimit,
    pub rejoin_limit: IntervalLimit,
    pub evidence_limit: IntervalLimit,
    pub handover_limit: IntervalLimit,
    pub signature_request_limit: IntervalLimit,

    pub received_changes_limit: IntervalLimit,
    /// The claim that becomes overdue next, with its arrival time.
    aging_claim: (Height, Micros),
}

pub(crate) struct Peers {
    peers: Vec<Peer>,
    /// The `certified_height` of each latest claim.
    pub claimed_heights: Tally<Height>,
    pub sent_changes_limits: BTreeMap<NodeId, IntervalLimit>,
    /// The lowest height that is not certified here, and since when a peer has claimed it.
    first_missing: Option<(Height, Micros)>,
}

impl Peers {
    pub fn new(replica_count: usize) -> Self {
        Self {
            peers: vec![Peer::default(); replica_count],
            claimed_heights: Tally::default(),
            sent_changes_limits: BTreeMap::new(),
            first_missing: None,
        }
    }

    pub fn get_peer(&self, id: ReplicaId) -> &Peer {
        &self.peers[usize::from(id)]
    }

    pub fn get_peer_mut(&mut self, id: ReplicaId) -> &mut Peer {
        &mut self.peers[usize::from(id)]
    }

    /// Returns the time since `id` was heard, less the longer interval that an idle peer may take.
    pub fn get_silence(&self, now: Micros, id: ReplicaId) -> Micros {
        let peer = self.get_peer(id);
        let allowance =
            if peer.progress.is_idle { IDLE_PROGRESS_INTERVAL - PROGRESS_INTERVAL } else { 0 };
        now.saturating_sub(peer.heard_at + allowance)
    }

    /// Restarts every silence, so that no peer is suspected for this replica's own downtime.
    pub fn reset_silence(&mut self, now: Micros) {
        self.peers.iter_mut().for_each(|peer| peer.heard_at = now);
    }

    /// Records a claim. It becomes overdue between one and two `delay`s later.
    pub fn record_progress(
        &mut self,
        now: Micros,
        id: ReplicaId,
        progress: Progress,
        delay: Micros,
    ) {
        let peer = self.get_peer_mut(id);
        (peer.progress, peer.is_progress_current) = (progress, true);
        peer.highest_epoch = peer.highest_epoch.max(Some(progress.repair_epoch));
        let unix_time = i64::try_from(progress.unix_time).unwrap_or(i64::MAX);
        peer.clock_offset_us = Some(unix_time.saturating_sub_unsigned(now));
        let (height, claimed_at) = peer.aging_claim;
        if now >= claimed_at + delay {
            peer.overdue_height = height.min(progress.certified_height);
            peer.aging_claim = (progress.certified_height, now);
        }
    }

    /// Returns the `clock_offset_us` of each member, or `None` for a silent one.
    pub fn list_clock_offsets(&self, own_id: ReplicaId, own_offset_us: i64) -> Vec<Option<i64>> {
        let mut offsets: Vec<_> = self
            .peers
            .iter()
            .map(|peer| peer.clock_offset_us.filter(|_| peer.is_progress_current))
            .collect();
        offsets[usize::from(own_id)] = Some(own_offset_us);
        offsets
    }

    /// Returns the highest `commit_duration_us` that f + 1 members claim, of which one is correct.
    pub fn find_commit_duration(&self, own_duration: Micros) -> Option<Micros> {
        let peers = self.peers.iter().filter(|peer| peer.is_progress_current);
        let claims = peers.map(|peer| peer.progress.commit_duration_us.into());
        let mut durations: Vec<_> = claims.chain([own_duration]).collect();
        durations.sort_unstable();
        durations.into_iter().nth_back(Threshold::Timeout.get_size(self.peers.len()) - 1)
    }

    pub fn record_checkpoint(&mut self, id: ReplicaId, height: Height) {
        let peer = self.get_peer_mut(id);
        peer.overdue_height = peer.overdue_height.max(height);
    }

    /// Returns the members that satisfy `is_eligible`.
    pub fn select_peers(&self, is_eligible: impl Fn(&Peer) -> bool) -> ReplicaSet {
        (0..).zip(&self.peers).filter(|(_, peer)| is_eligible(peer)).map(|(id, _)| id).collect()
    }

    /// Returns for how long a peer has claimed the block after `certified_height`.
    pub fn measure_lag(&mut self, now: Micros, certified_height: Height) -> Micros {
        self.first_missing.take_if(|(height, _)| *height <= certified_height);
        if self.first_missing.is_none()
            && self.peers.iter().any(|peer| peer.progress.certified_height > certified_height)
        {
            self.first_missing = Some((certified_height + 1, now));
        }
        self.first_missing.map_or(0, |(_, claimed_at)| now - claimed_at)
    }
}

/// How often a peer may cause a retransmission or an ordered record.
pub(crate) const PEER_DEMAND_INTERVAL: Micros = 200 * MILLISECOND;
