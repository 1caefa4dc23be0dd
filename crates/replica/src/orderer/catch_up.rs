//! Chooses what to fetch, and passes each response or timeout to the fetch that sent the request.

use wulan_types::{Author, Height, MILLISECOND, Micros, ReplicaSet, Threshold};

use crate::context::Context;
use crate::transfer::{FetchKind, FetchTag, Purpose, take_expired_requests, take_request};
use crate::{Orderer, TransferResponse};

/// With a round trip, how much later than a peer a replica may commit before it fetches the block.
const EXCLUSION_MARGIN: Micros = 20 * MILLISECOND;

/// Only a snapshot leads past the blocks of an earlier release, which these rules cannot execute.
/// A correct member of such a cluster has one from its upgrade on.
fn may_have_legacy_blocks(context: &Context) -> bool {
    let peers = context
        .peers
        .select_peers(|peer| peer.is_progress_current && peer.progress.snapshot_height == 0);
    context.genesis.parameters.is_from_earlier_release()
        && peers.get_count() < context.get_committee().get_threshold(Threshold::PeerProgress)
}

impl Orderer {
    /// Fetches the blocks, or the snapshot, that consensus has not delivered in time.
    pub(super) fn catch_up(&mut self) {
        let awaits_executor = self.is_next_cut_sent();
        let context = &mut self.context;
        let first_height = self.certifier.certified_height + 1;
        self.downloader.header_chain.add_own_headers(context, first_height, |height| {
            self.certifier.get_uncertified_block(height).map(|block| &block.header)
        });
        if !context.is_observer() {
            self.handover_fetch.send_request(context, self.state.height);
            self.handover_fetch.request_signatures(context, &self.certifier);
        }
        self.snapshot_fetch.set_progress(context.now, &self.state, &self.certifier);
        self.snapshot_fetch.advance_fetch(context, !self.snapshots.is_job_running());
        match self.snapshot_fetch.get_height() {
            Some(height) => self.snapshots.abandon_snapshot(height),
            None => self.snapshots.write_snapshot(context),
        }
        if let Some(heights) = self.snapshots.find_overdue_heights(context.now) {
            self.snapshot_fetch.request_certificate(context, heights);
        }
        match self.snapshot_fetch.find_download_start(context, &self.downloader, first_height) {
            Some(height) if height == first_height => {
                self.downloader.reserved_peers = ReplicaSet::default()
            }
            Some(height) => {
                // The blocks after a snapshot must not delay its last chunks.
                self.downloader.reserved_peers =
                    context.fetches.select_active_peers(FetchKind::Chunks);
                let heights = height..=Height::MAX;
                return self
                    .downloader
                    .send_requests(context, heights, |peer| peer.progress.certified_height);
            }
            None => return,
        }
        let state = &self.state;
        if state.height == 0 && may_have_legacy_blocks(context) {
            return;
        }
        let has_next_cut = self
            .epochs
            .get_committed_cut(context, state.configuration.epoch, state.slot + 1)
            .is_some();
        let is_certified = state.height == self.certifier.certified_height;
        let lag = context.peers.measure_lag(context.now, self.certifier.certified_height);
        let round_trip = context.environment.get_quorum_round_trip();
        // Only batches are missing, and a download would bypass their senders' windows. After a
        // fetch from the lanes has had its time, the peers may have evicted them. But while most
        // lanes queue, the batches are under way, and copies would lengthen those queues.
        let is_fetch_due = lag > EXCLUSION_MARGIN + 2 * round_trip
            || self.downloader.get_block_mut(first_height).is_some();
        let awaits_lanes = has_next_cut && (!is_fetch_due || self.mempool.has_recently_queued());
        if (awaits_lanes || awaits_executor)
            && is_certified
            && !self.is_behind
            && !context.is_observer()
        {
            return;
        }
        // Faulty members can let only some replicas commit. The others must follow within a view's
        // timeout, or those ahead replace a correct leader that is behind.
        let is_excluded = lag > EXCLUSION_MARGIN + round_trip && is_certified;
        let is_epoch_retired = context.key_history.find_change_header(first_height).is_some();
        let needs_latest = self.is_behind
            || context.is_observer()
            || is_excluded
            || is_epoch_retired
            || !self.epochs.is_voting();
        self.downloader.send_requests(context, first_height..=Height::MAX, |peer| {
            if needs_latest { peer.progress.certified_height } else { peer.overdue_height }
        });
        if !self.is_behind {
            self.history.repair.fetch_blocks(context, &self.state.history);
        }
    }

    pub(super) fn handle_transfer_response(
        &mut self,
        author: Author,
        id: u64,
        response: TransferResponse,
    ) {
        let (context, from) = (&mut self.context, author.member);
        let Some((tag, is_late)) = take_request(context, from, id, &response) else { return };
        match tag {
            FetchTag::Blocks(Purpose::History, tag) => {
                self.history.repair.fill.handle_response(context, author, (tag, is_late), response)
            }
            FetchTag::Blocks(Purpose::Execution, tag) => {
                let is_observer = context.is_observer();
                let is_in_mempool = |id: &_| !is_observer && self.mempool.holds_batch(id);
                self.downloader.handle_response(
                    context,
                    from,
                    (tag, is_late),
                    response,
                    is_in_mempool,
                );
            }
            FetchTag::SnapshotCertificate => {
                if let TransferResponse::SnapshotCertificate(certificate) = &response {
                    self.snapshots.add_certificate(context, certificate);
                }
                self.snapshot_fetch.handle_certificate(context, &self.state, author, response)
            }
            FetchTag::ChainCheck(probe) => {
                self.chain_check.handle_response(context, probe, response)
            }
            FetchTag::Lease(height) => {
                self.snapshot_fetch.handle_lease(context, author, height, response)
            }
            FetchTag::Piece(piece) => {
                self.snapshot_fetch.handle_piece(context, author, piece, response)
            }
            FetchTag::Payloads(fetch_id, indexes) => self.history.fetcher.handle_response(
                context,
                from,
                (fetch_id, indexes),
                is_late,
                response,
            ),
        }
    }

    pub(super) fn expire_transfer_requests(&mut self) {
        for tag in take_expired_requests(&mut self.context) {
            match tag {
                FetchTag::Blocks(Purpose::History, tag) => {
                    self.history.repair.fill.downloader.reset_batches(&tag)
                }
                FetchTag::Blocks(purpose, tag) if purpose == self.downloader.purpose => {
                    self.downloader.reset_batches(&tag)
                }
                FetchTag::Payloads(fetch_id, indexes) => {
                    self.history.fetcher.handle_timeout(fetch_id, indexes)
                }
                _ => {}
            }
        }
    }
}
