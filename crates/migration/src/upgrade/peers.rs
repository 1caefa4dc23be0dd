//! Handles the peers' messages.

use std::io;

use wulan_storage::history::LegacyHistory;
use wulan_types::{
    BlockCertificate, Digest, Height, Micros, Recipients, ReplicaId, Signature, hash_value,
};

use super::Upgrade;
use super::certifier::WINDOW_LENGTH;
use super::message::{Message, Request, Status};
use super::outline::Outline;

/// Bounds the memory that faulty members can fill between two certified blocks.
const MAX_FETCHED_BYTES: usize = 2 << 30;

/// What a peer has said last.
#[derive(Default)]
pub(super) struct Peer {
    pub heard_at: Micros,
    pub certified_height: Height,
    pub report_digest: Option<Digest>,
    pub snapshot_signature: Option<Signature>,
    pub has_no_log: bool,
    /// Whether its legacy directory has the own one's secret.
    pub has_same_directory: bool,
}

impl Upgrade {
    /// Takes a `frame` that the link has authenticated as one of `from`. It ignores other protocols' frames.
    pub fn handle_message(&mut self, now: Micros, from: ReplicaId, frame: &[u8]) -> io::Result<()> {
        let Some(message) = Message::decode_frame(frame) else { return Ok(()) };
        let peer = self.peers.entry(from).or_default();
        peer.heard_at = now;
        match message {
            Message::Status(status) => self.handle_status(now, from, *status),
            Message::Request(request) => {
                let response = self.serve_request(request);
                self.send_message(Recipients::One(from), &response);
            }
            Message::Report(report) => {
                let digest = hash_value("signed-upgrade-report", &report);
                if self.fetcher.record_response(now, from, Request::Report(digest))
                    && self.keyring.committee.verify_signed(&report)
                {
                    self.reports.by_digest.insert(digest, report);
                }
            }
            Message::Block(outline, certificate) => {
                self.fetched_bytes +=
                    self.handle_block(now, from, *outline, certificate).map_or(0, |()| frame.len())
            }
            Message::Batch(height, batch) => {
                if self.fetcher.record_response(now, from, Request::Batch(height, batch.id))
                    && self.chain.pool.add_batch(batch)
                {
                    self.fetched_bytes += frame.len();
                }
            }
            Message::Missing(request) => _ = self.fetcher.record_response(now, from, request),
            Message::KeyChanges(changes) => {
                if let Some(keys) = self.chain.keys.create_extension(&changes) {
                    self.chain.keys = keys;
                }
            }
            Message::Completion(completion) => {
                peer.certified_height = completion.manifest.height;
                if self.completion.is_none()
                    && completion.verify_signatures(&self.keyring.committee)
                {
                    (self.completion, self.progressed_at) = (Some(*completion), now);
                }
            }
            Message::NoLog => peer.has_no_log = true,
        }
        match self.fetched_bytes < MAX_FETCHED_BYTES {
            true => Ok(()),
            false => Err(io::Error::other(format!(
                "members report more than {MAX_FETCHED_BYTES} bytes of blocks without a certificate, while {}",
                self.describe_progress()
            ))),
        }
    }

    fn handle_status(&mut self, now: Micros, from: ReplicaId, status: Status) {
        if status.key_change_count < self.chain.keys.get_change_count() {
            let changes = self.chain.keys.list_changes_after(status.key_change_count);
            self.send_message(Recipients::One(from), &Message::KeyChanges(changes));
        }
        for &(tip, signature) in status.header_signatures.iter().take(WINDOW_LENGTH) {
            self.certifier.add_signature(&mut self.chain, from, tip, signature);
        }
        let peer = Peer {
            heard_at: now,
            certified_height: status.certified_height,
            report_digest: Some(status.report_digest),
            snapshot_signature: status.snapshot_signature,
            has_no_log: false,
            has_same_directory: status.directory_digest == self.compute_directory_digest(from),
        };
        self.peers.insert(from, peer);
        self.agreement.add_status(now, &self.keyring.committee, from, status.agreement);
    }

    /// Returns `None` unless the block is new.
    fn handle_block(
        &mut self,
        now: Micros,
        from: ReplicaId,
        outline: Outline,
        certificate: Option<BlockCertificate>,
    ) -> Option<()> {
        let committee = self.chain.keys.get_committee();
        let tip = outline.compute_tip(&committee.cluster_id);
        if tip.position <= self.chain.get_height() || !outline.verify_contents() {
            return None;
        }
        let is_named = self.fetcher.record_response(now, from, Request::Block(tip));
        // Retired keys certify only a block that is known to lead to their change.
        let certificate = certificate.filter(|certificate| {
            (is_named
                | self.fetcher.record_response(now, from, Request::CertifiedBlock(tip.position)))
                && certificate.header == outline.block.header
                && (certificate.has_current_signers(committee)
                    || self.certifier.final_tips.contains(&tip))
                && certificate.verify_signatures(committee)
        });
        let is_new =
            (is_named || certificate.is_some()) && !self.chain.pool.outlines.contains_key(&tip);
        self.chain
            .pool
            .certificates
            .extend(certificate.map(|certificate| (tip.position, certificate)));
        self.chain.pool.fetched_tips.extend(is_new.then_some(tip));
        is_new.then(|| _ = self.chain.add_outline(outline))
    }

    fn serve_request(&mut self, request: Request) -> Message {
        let pool = &self.chain.pool;
        let pending = match request {
            Request::Report(digest) => {
                self.reports.by_digest.get(&digest).cloned().map(Message::Report)
            }
            Request::Block(tip) => {
                pool.outlines.get(&tip).map(|outline| Message::Block(outline.clone().into(), None))
            }
            Request::Batch(height, id) => {
                pool.get_batch(&id).map(|batch| Message::Batch(height, batch))
            }
            Request::CertifiedBlock(_) => None,
        };
        pending.unwrap_or_else(|| {
            self.server.serve_request(request, |height| {
                let stored = self.chain.store.read_stored_block(height).ok();
                stored.or_else(|| self.legacy_history.as_ref()?.read_stored_block(height).ok())
            })
        })
    }
}
