//! Fetches a certified snapshot in verified chunks, from several peers at once.

use std::collections::BTreeSet;
use std::sync::Arc;

use wulan_types::{Height, MILLISECOND, Micros, ReplicaId, SECOND, SnapshotCertificate};

use super::requests::Requests;
use crate::chain::ChainState;
use crate::context::Context;
use crate::job::Task;
use crate::peers::Peer;
use crate::{TransferRequest, TransferResponse};

const MAX_REQUEST_COUNT: usize = 8;
const INQUIRY_INTERVAL: Micros = 200 * MILLISECOND;
/// Without progress for this long, peers have probably pruned the blocks or the chunks.
const STALL_TIMEOUT: Micros = 3 * SECOND;
/// After one snapshot, a gap in ledger time up to this long is closed with blocks. A fetch can last
/// longer than the snapshot interval, and a replica that always took the next would never catch up.
const MIN_REFETCH_GAP: Micros = 3 * SECOND;

/// A snapshot's height, and an index into its chunks.
type ChunkId = (Height, u32);

struct Fetch {
    certificate: Arc<SnapshotCertificate>,
    /// Chunks that are neither stored nor on their way.
    missing: BTreeSet<u32>,
    stored: BTreeSet<u32>,
    started_at: Micros,
    progressed_at: Micros,
    is_installing: bool,
}

impl Fetch {
    /// A faulty peer may have offered a snapshot that no correct one serves. So an overdue fetch
    /// neither holds back the download of blocks nor excludes a newer snapshot.
    fn is_overdue(&self, now: Micros) -> bool {
        !self.is_installing && now >= self.started_at + STALL_TIMEOUT
    }
}

#[derive(Default)]
pub(crate) struct SnapshotFetch {
    fetch: Option<Fetch>,
    requests: Requests<ChunkId>,
    /// Separate, because the peers that refuse the chunks of an old snapshot have a newer one.
    inquiries: Requests<()>,
    inquire_at: Micros,
    has_finished_fetch: bool,
}

impl SnapshotFetch {
    pub fn is_active(&self) -> bool {
        self.fetch.is_some()
    }

    /// Returns whether a snapshot is about to make the download of blocks unnecessary.
    pub fn is_promising(&self, now: Micros) -> bool {
        self.fetch.as_ref().is_some_and(|fetch| !fetch.is_overdue(now))
    }

    pub fn has_request(&self, from: ReplicaId, id: u64) -> bool {
        self.requests.has_request(from, id) || self.inquiries.has_request(from, id)
    }

    /// Asks for a snapshot above `executed_height`, or for its chunks, or installs it.
    pub fn advance_fetch(
        &mut self,
        context: &mut Context,
        executed_height: Height,
        may_install: bool,
    ) {
        let now = context.now;
        self.inquiries.take_expired(now);
        for chunk_id in self.requests.take_expired(now) {
            self.reset_chunk(chunk_id);
        }
        self.fetch.take_if(|fetch| {
            !fetch.is_installing
                && (fetch.certificate.manifest.height <= executed_height
                    || now >= fetch.progressed_at + 2 * STALL_TIMEOUT)
        });
        if now >= self.inquire_at && !self.is_promising(now) {
            let fetched_height = self.fetch.as_ref().map(|fetch| fetch.certificate.manifest.height);
            self.request_certificate(context, fetched_height.unwrap_or(executed_height));
        }
        let Some(fetch) = &mut self.fetch else { return };
        let manifest = &fetch.certificate.manifest;
        while manifest.chunk_digests.len() - fetch.missing.len() - fetch.stored.len()
            < MAX_REQUEST_COUNT
            && let Some(peer) = self
                .requests
                .choose_peer(context, |peer| peer.progress.snapshot_height >= manifest.height)
            && let Some(index) = fetch.missing.pop_first()
        {
            let height = manifest.height;
            self.requests.send_request(
                context,
                peer,
                TransferRequest::Chunk { height, index },
                (height, index),
            );
        }
        if fetch.stored.len() == manifest.chunk_digests.len()
            && may_install
            && !std::mem::replace(&mut fetch.is_installing, true)
        {
            context.run_task(Task::InstallSnapshot(
                fetch.certificate.clone(),
                context.genesis.clone(),
                context.config.get_supported_rules_version(),
            ));
        }
    }

    fn request_certificate(&mut self, context: &mut Context, above_height: Height) {
        let is_eligible = |peer: &Peer| peer.progress.snapshot_height > above_height;
        if let Some(peer) = self.inquiries.choose_peer(context, is_eligible) {
            self.inquire_at = context.now + INQUIRY_INTERVAL;
            self.inquiries.send_request(context, peer, TransferRequest::SnapshotCertificate, ());
        }
    }

    /// Handles the response to request `id`. `certified_at` is when the replica last made progress.
    pub fn handle_response(
        &mut self,
        context: &mut Context,
        state: &ChainState,
        certified_at: Micros,
        from: ReplicaId,
        id: u64,
        response: TransferResponse,
    ) {
        let now = context.now;
        if let Some(chunk_id) = self.requests.take_request(now, id) {
            return self.handle_chunk(context, from, chunk_id, response);
        }
        self.inquiries.take_request(now, id);
        match response {
            TransferResponse::SnapshotCertificate(certificate)
                if certificate.manifest.height > state.height
                    && certificate.verify_signatures(context.get_committee()) =>
            {
                self.inquiries.record_result(now, from, true);
                // A short gap is cheaper to execute, and leaves no history to fill.
                let ledger_time = certificate.block.header.ledger_time;
                let interval = context.genesis.parameters.snapshot_interval_us;
                let min_gap = if self.has_finished_fetch { MIN_REFETCH_GAP } else { 0 };
                let is_worthwhile = ledger_time.saturating_sub(state.ledger_time)
                    > min_gap.max(interval / 2)
                    || now >= certified_at + STALL_TIMEOUT;
                // Peers keep two snapshots.
                let is_deleted = |fetch: &Fetch| {
                    let age =
                        ledger_time.saturating_sub(fetch.certificate.block.header.ledger_time);
                    fetch.is_overdue(now) && age / 2 >= interval.max(1)
                };
                if is_worthwhile && self.fetch.as_ref().is_none_or(is_deleted) {
                    self.start_fetch(now, Arc::from(certificate));
                }
            }
            _ => self.inquiries.record_result(now, from, false),
        }
    }

    fn start_fetch(&mut self, now: Micros, certificate: Arc<SnapshotCertificate>) {
        tracing::info!(height = certificate.manifest.height, "fetching a snapshot");
        self.requests.forget_refusals();
        self.fetch = Some(Fetch {
            missing: (0..certificate.manifest.chunk_digests.len() as u32).collect(),
            stored: BTreeSet::new(),
            certificate,
            started_at: now,
            progressed_at: now,
            is_installing: false,
        });
    }

    fn handle_chunk(
        &mut self,
        context: &mut Context,
        peer: ReplicaId,
        (height, index): ChunkId,
        response: TransferResponse,
    ) {
        let TransferResponse::Chunk(chunk) = response else {
            self.reset_chunk((height, index));
            return self.requests.record_result(context.now, peer, false);
        };
        if let Some(fetch) = self.get_fetch_at(height) {
            let digest = fetch.certificate.manifest.chunk_digests[index as usize];
            context.run_task(Task::StoreChunk { peer, height, index, digest, chunk });
        }
    }

    pub fn handle_chunk_stored(
        &mut self,
        now: Micros,
        peer: ReplicaId,
        height: Height,
        index: u32,
        is_valid: bool,
    ) {
        self.requests.record_result(now, peer, is_valid);
        if !is_valid {
            self.reset_chunk((height, index));
        } else if let Some(fetch) = self.get_fetch_at(height) {
            fetch.missing.remove(&index);
            fetch.stored.insert(index);
            fetch.progressed_at = now;
        }
    }

    pub fn finish_fetch(&mut self) {
        self.fetch = None;
        self.has_finished_fetch = true;
    }

    fn get_fetch_at(&mut self, height: Height) -> Option<&mut Fetch> {
        self.fetch.as_mut().filter(|fetch| fetch.certificate.manifest.height == height)
    }

    fn reset_chunk(&mut self, (height, index): ChunkId) {
        if let Some(fetch) = self.get_fetch_at(height)
            && !fetch.stored.contains(&index)
        {
            fetch.missing.insert(index);
        }
    }
}
