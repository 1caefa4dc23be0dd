//! Chooses a certified snapshot, and keeps its peers from deleting it until it is fetched.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use wulan_types::{
    Author, Digest, Height, MILLISECOND, Micros, ReplicaId, SECOND, Signable, SnapshotCertificate,
    Tally, Threshold,
};

use super::Downloader;
use super::chunks::ChunkDownload;
use super::requests::{choose_peer, send_request};
use super::stored_chunks::StoredChunks;
use super::tags::{FetchKind, FetchTag, Piece};
use crate::certifier::Certifier;
use crate::chain::ChainState;
use crate::context::Context;
use crate::executor::Input;
use crate::job::Task;
use crate::{TransferRequest, TransferResponse};

const INQUIRY_INTERVAL: Micros = 200 * MILLISECOND;
/// Without progress for this long, peers have probably pruned the blocks or the chunks.
const STALL_TIMEOUT: Micros = 3 * SECOND;
/// After one snapshot, a gap in ledger time up to this long is closed with blocks. A fetch can last
/// longer than the snapshot interval, and a replica that always took the next would never catch up.
const MIN_REFETCH_GAP: Micros = 3 * SECOND;

/// A lease lasts a whole snapshot interval, and is renewed twice in it, within these limits.
pub(super) const MIN_LEASE_INTERVAL: Micros = 100 * MILLISECOND;
const MAX_LEASE_INTERVAL: Micros = 2 * SECOND;

struct Fetch {
    certificate: Arc<SnapshotCertificate>,
    /// `None` until a job has linked the chunks that the disk already holds.
    download: Option<ChunkDownload>,
    /// When each peer last showed that it holds the snapshot.
    confirmed_at: Tally<Micros>,
    /// The peers that refused their last piece. Their copy may be damaged.
    refusing_peers: BTreeSet<ReplicaId>,
    started_at: Micros,
    progressed_at: Micros,
    lease_at: Micros,
    is_installing: bool,
    /// Its keys were not known to be retired at the start, so one peer's offer sufficed.
    had_current_keys: bool,
}

fn has_current_keys(context: &Context, certificate: &SnapshotCertificate) -> bool {
    !context.get_committee().is_retired_epoch(certificate.block.header.epoch)
}

impl Fetch {
    /// A faulty peer may have offered a snapshot that no correct one serves. So an overdue fetch
    /// must prove that it is available.
    fn is_overdue(&self, now: Micros) -> bool {
        !self.is_installing && now >= self.started_at + STALL_TIMEOUT
    }

    fn is_replaceable(&self, context: &Context) -> bool {
        self.is_overdue(context.now) && !self.is_available(context)
    }

    /// Returns whether a correct peer holds the snapshot. The fetch then ends, however long it takes.
    fn is_available(&self, context: &Context) -> bool {
        let is_recent = |&time: &Micros| context.now < time + 2 * STALL_TIMEOUT;
        let mut holders = self.confirmed_at.select_members(&context.generations, is_recent);
        self.refusing_peers.iter().for_each(|&peer| _ = holders.remove_statement(peer));
        holders.reaches_threshold(&context.generations, Threshold::PeerProgress)
    }
}

#[derive(Default)]
pub(crate) struct SnapshotFetch {
    fetch: Option<Fetch>,
    /// The digest of each peer's latest offer with the signatures of retired keys.
    retired_offers: Tally<Digest>,
    executed_height: Height,
    /// A snapshot up to this height adds nothing.
    known_height: Height,
    is_stalled: bool,
    inquire_at: Micros,
    has_finished_fetch: bool,
}

impl SnapshotFetch {
    pub fn is_active(&self) -> bool {
        self.fetch.is_some()
    }

    pub fn get_height(&self) -> Option<Height> {
        Some(self.fetch.as_ref()?.certificate.manifest.height)
    }

    /// Follows the replica's heights. Executed blocks whose certificates all peers have pruned
    /// become final only through a snapshot that covers them.
    pub fn set_progress(&mut self, now: Micros, state: &ChainState, certifier: &Certifier) {
        self.is_stalled = now >= certifier.certified_at + STALL_TIMEOUT;
        self.executed_height = state.height;
        self.known_height =
            if self.is_stalled { certifier.certified_height } else { self.executed_height };
    }

    pub fn get_stored_chunks(&self) -> Option<StoredChunks> {
        Some(self.fetch.as_ref()?.download.as_ref()?.get_stored_chunks())
    }

    /// Returns the first block for `downloader`, which is `next_height` unless the fetch supersedes
    /// it: the fetch is new, or it is certain to end and has fewer bytes left than the blocks that
    /// it skips. The blocks after the snapshot then follow its last chunk request.
    pub fn find_download_start(
        &self,
        context: &Context,
        downloader: &Downloader,
        next_height: Height,
    ) -> Option<Height> {
        let Some(fetch) = &self.fetch else { return Some(next_height) };
        let height = fetch.certificate.manifest.height;
        // Certificates, if a peer still has them, keep the executed blocks in the history.
        if height <= self.executed_height && !fetch.is_installing {
            return Some(next_height);
        }
        let download = fetch.download.as_ref();
        let download = download.filter(|_| fetch.is_installing || fetch.is_available(context));
        let is_smaller = |download: &ChunkDownload| {
            download.estimate_missing_bytes() < downloader.estimate_missing_bytes(height)
        };
        if fetch.is_overdue(context.now) && !download.is_some_and(is_smaller) {
            return Some(next_height);
        }
        // The header chain proves the blocks of retired keys only from `next_height` on.
        let has_current_keys = context.key_history.find_change_header(next_height).is_none();
        download.filter(|download| has_current_keys && download.is_ending()).map(|_| height + 1)
    }

    /// Asks for a snapshot above the own height, or for its chunks, or installs it.
    pub fn advance_fetch(&mut self, context: &mut Context, may_install: bool) {
        let (now, known_height) = (context.now, self.known_height);
        self.fetch.take_if(|fetch| {
            let is_stalled =
                now >= fetch.progressed_at + 2 * STALL_TIMEOUT && !fetch.is_available(context);
            let is_retired =
                fetch.had_current_keys && !has_current_keys(context, &fetch.certificate);
            let is_obsolete = fetch.certificate.manifest.height <= known_height;
            !fetch.is_installing && (is_obsolete || is_stalled || is_retired)
        });
        if self.fetch.as_ref().is_none_or(|fetch| fetch.is_replaceable(context)) {
            let height = self.get_height().unwrap_or(known_height);
            self.request_certificate(context, height + 1..=Height::MAX);
        }
        self.renew_leases(context);
        let Some(fetch) = &mut self.fetch else { return };
        let Some(download) = &mut fetch.download else { return };
        download.send_requests(context);
        if download.is_complete()
            && may_install
            && !std::mem::replace(&mut fetch.is_installing, true)
        {
            tracing::info!(
                byte_count = download.received_bytes,
                "fetched the chunks of a snapshot"
            );
            context.send_input(Input::LoadSnapshot(fetch.certificate.clone()));
        }
    }

    fn renew_leases(&mut self, context: &mut Context) {
        let fetch = self
            .fetch
            .as_mut()
            .filter(|fetch| !fetch.is_installing && context.now >= fetch.lease_at);
        let Some(fetch) = fetch else { return };
        let interval = context.genesis.parameters.snapshot_interval_us / 2;
        fetch.lease_at = context.now + interval.clamp(MIN_LEASE_INTERVAL, MAX_LEASE_INTERVAL);
        let height = fetch.certificate.manifest.height;
        for peer in context.keyring.get_peers().collect::<Vec<_>>() {
            let request = TransferRequest::SnapshotLease { height };
            send_request(context, peer, request, FetchTag::Lease(height), 0);
        }
    }

    /// Asks for the certificate of a snapshot whose height is in `heights`.
    pub fn request_certificate(&mut self, context: &mut Context, heights: RangeInclusive<Height>) {
        if context.now < self.inquire_at {
            return;
        }
        let mut peers =
            context.peers.select_peers(|peer| heights.contains(&peer.progress.snapshot_height));
        // A snapshot of retired keys needs f + 1 offers, so every peer that has one is asked.
        let retired_holders = context.peers.select_peers(|peer| {
            peer.progress.snapshot_height < context.get_committee().get_first_height()
        });
        while let Some(peer) = choose_peer(context, FetchKind::SnapshotCertificate, peers) {
            self.inquire_at = context.now + INQUIRY_INTERVAL;
            let request = TransferRequest::SnapshotCertificate;
            send_request(context, peer, request, FetchTag::SnapshotCertificate, 0);
            peers.remove(peer);
            if !retired_holders.contains(peer) {
                peers = peers.intersect(retired_holders);
            }
        }
    }

    pub fn handle_lease(
        &mut self,
        context: &Context,
        author: Author,
        height: Height,
        response: TransferResponse,
    ) {
        if let (Some(fetch), TransferResponse::SnapshotLease) =
            (self.get_fetch_at(height), response)
        {
            fetch.confirmed_at.set_statement(&context.generations, author, context.now);
        }
    }

    pub fn handle_certificate(
        &mut self,
        context: &mut Context,
        state: &ChainState,
        author: Author,
        response: TransferResponse,
    ) {
        let (now, from) = (context.now, author.member);
        match response {
            TransferResponse::SnapshotCertificate(certificate)
                if certificate.manifest.height > self.known_height
                    && certificate.verify_signatures(context.get_committee()) =>
            {
                context.fetches.record_result(now, FetchKind::SnapshotCertificate, from, true);
                // A short gap is cheaper to execute, and leaves no history to fill.
                let ledger_time = certificate.block.header.ledger_time;
                let interval = context.genesis.parameters.snapshot_interval_us;
                let min_gap = if self.has_finished_fetch { MIN_REFETCH_GAP } else { 0 };
                let gap = ledger_time.saturating_sub(state.ledger_time);
                let is_worthwhile = gap > min_gap.max(interval / 2) || self.is_stalled;
                wulan_types::mark_coverage(
                    "gap_after_snapshot_is_closed_with_blocks",
                    gap > interval / 2 && !is_worthwhile,
                );
                // Peers keep two snapshots, and those that are leased.
                let is_deleted = |fetch: &Fetch| {
                    let age =
                        ledger_time.saturating_sub(fetch.certificate.block.header.ledger_time);
                    fetch.is_replaceable(context) && age / 2 >= interval.max(1)
                };
                if self.record_offer(context, author, &certificate)
                    && is_worthwhile
                    && self.fetch.as_ref().is_none_or(is_deleted)
                {
                    self.start_fetch(context, Arc::from(certificate));
                }
            }
            _ => context.fetches.record_result(now, FetchKind::SnapshotCertificate, from, false),
        }
    }

    /// Returns whether the verified `certificate` is genuine. An attacker may hold f + 1 retired
    /// keys, so their snapshot also needs the offers of f + 1 current members.
    fn record_offer(
        &mut self,
        context: &Context,
        author: Author,
        certificate: &SnapshotCertificate,
    ) -> bool {
        if has_current_keys(context, certificate) {
            return true;
        }
        let generations = &context.generations;
        let digest = certificate.manifest.compute_digest(&context.get_committee().cluster_id);
        self.retired_offers.set_statement(generations, author, digest);
        (self.retired_offers.select_members(generations, |offer| *offer == digest))
            .reaches_threshold(generations, Threshold::PeerProgress)
    }

    pub fn handle_piece(
        &mut self,
        context: &mut Context,
        author @ Author { member: peer, .. }: Author,
        piece: Piece,
        response: TransferResponse,
    ) {
        let fetch =
            self.fetch.as_mut().filter(|fetch| fetch.certificate.manifest.height == piece.height);
        let Some(fetch) = fetch else { return };
        let Some(download) = &mut fetch.download else { return };
        let is_busy = matches!(response, TransferResponse::Busy);
        if download.handle_response(context, peer, piece, response) {
            fetch.refusing_peers.remove(&peer);
            // A peer that fetches the snapshot too does not prove that all of it is available.
            if context.peers.get_peer(peer).progress.snapshot_height >= piece.height {
                fetch.confirmed_at.set_statement(&context.generations, author, context.now);
            }
            fetch.progressed_at = context.now;
        } else if !is_busy {
            fetch.refusing_peers.insert(peer);
        }
    }

    fn start_fetch(&mut self, context: &mut Context, certificate: Arc<SnapshotCertificate>) {
        tracing::info!(height = certificate.manifest.height, "fetching a snapshot");
        context.fetches.forget_refusals(FetchKind::Chunks);
        context.run_task(Task::LinkChunks(certificate.clone()));
        self.fetch = Some(Fetch {
            had_current_keys: has_current_keys(context, &certificate),
            certificate,
            download: None,
            confirmed_at: Tally::default(),
            refusing_peers: BTreeSet::new(),
            started_at: context.now,
            progressed_at: context.now,
            lease_at: context.now,
            is_installing: false,
        });
    }

    /// Starts the download, and a job that meanwhile finds the `missing` chunks that the ledger has.
    pub fn handle_chunks_linked(
        &mut self,
        context: &mut Context,
        height: Height,
        missing: BTreeSet<u32>,
    ) {
        if let Some(fetch) = self.get_fetch_at(height).filter(|fetch| fetch.download.is_none()) {
            context.send_input(Input::StorePages(fetch.certificate.clone(), missing.clone()));
            fetch.download = Some(ChunkDownload::new(fetch.certificate.clone(), missing));
        }
    }

    pub fn handle_pages_stored(&mut self, height: Height, indexes: &[u32]) {
        if let Some(Fetch { download: Some(download), .. }) = self.get_fetch_at(height) {
            tracing::info!(height, page_count = indexes.len(), "reused pages of the own ledger");
            download.handle_pages_stored(indexes);
        }
    }

    pub fn handle_chunk_stored(
        &mut self,
        context: &mut Context,
        peer: ReplicaId,
        height: Height,
        index: u32,
        is_valid: bool,
    ) {
        match is_valid {
            true => context.fetches.record_result(context.now, FetchKind::Chunks, peer, true),
            false => context.fetches.penalize_peer(context.now, FetchKind::Chunks, peer),
        }
        if let Some(download) = self.get_fetch_at(height).and_then(|fetch| fetch.download.as_mut())
        {
            download.handle_chunk_stored(index, is_valid);
        }
    }

    /// Continues with the `pages` of references that the installation has found missing.
    pub fn fetch_pages(&mut self, now: Micros, pages: Vec<wulan_ledger::MissingPage>) {
        if let Some(fetch) = &mut self.fetch
            && let Some(download) = &mut fetch.download
        {
            tracing::info!(page_count = pages.len(), "fetching pages of references");
            download.add_pages(pages);
            (fetch.is_installing, fetch.progressed_at) = (false, now);
        }
    }

    pub fn finish_fetch(&mut self) {
        self.fetch = None;
        self.has_finished_fetch = true;
    }

    fn get_fetch_at(&mut self, height: Height) -> Option<&mut Fetch> {
        self.fetch.as_mut().filter(|fetch| fetch.certificate.manifest.height == height)
    }
}
