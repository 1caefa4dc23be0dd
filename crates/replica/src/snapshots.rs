//! Starts snapshots, and collects the signatures that certify them.
//!
//! A certificate needs f + 1 members that have written the same snapshot, although slow ones must skip
//! some. So each due snapshot has a rank, which is equal at all members. Of those that become due during a
//! job, a member writes the highest next, and it keeps written ones of a high rank until it commits a later one.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use wulan_ledger::LedgerSnapshot;
use wulan_types::{
    BlockCertificate, Digest, Height, Micros, Recipients, ReplicaId, SECOND, Signable,
    SnapshotCertificate, SnapshotManifest,
};

use crate::certifier::SignatureCollector;
use crate::chain::ChainState;
use crate::context::Context;
use crate::job::Task;
use crate::snapshot_chunks::SnapshotDraft;
use crate::{HeightSignature, PeerMessage};

/// After this time, a signed snapshot takes its certificate from a peer that has committed it.
const SIGNATURE_TIMEOUT: Micros = SECOND;

/// Returns the rank of the snapshot that is due at `time`, after one at `previous_time`: the exponent of the
/// highest power of two with a multiple between them. Every period of 2^r has exactly one of rank r or more.
fn compute_rank(previous_time: Micros, time: Micros) -> u32 {
    (previous_time ^ time).checked_ilog2().unwrap_or(0)
}

/// An own snapshot that is not committed yet.
struct PendingSnapshot {
    height: Height,
    rank: u32,
    /// The ledger time before which only a key change starts another snapshot.
    kept_until: Micros,
    /// The state, until a job writes it.
    draft: Option<Box<SnapshotDraft>>,
    signed_at: Option<Micros>,
    /// The manifest and its digest, once the chunks are written.
    manifest: Option<(SnapshotManifest, Digest)>,
    block: Option<BlockCertificate>,
    /// The record count at which `block` is durable, until the snapshot is signed.
    record_count: Option<u64>,
    collector: SignatureCollector,
    /// Present while its commit waits for another job.
    certificate: Option<SnapshotCertificate>,
}

impl PendingSnapshot {
    /// Returns the digest to sign, once the certificates of all its blocks are durable. Peers skip those
    /// blocks on this signature, so the signer may be the only one that can still serve them.
    fn take_unsigned_digest(&mut self, context: &Context) -> Option<Digest> {
        let (_, digest) = self.manifest.as_ref()?;
        let is_durable = self.record_count.take_if(|count| context.is_synced(*count)).is_some();
        wulan_types::mark_coverage("snapshot_waits_for_certificates", self.record_count.is_some());
        is_durable.then(|| self.signed_at = Some(context.now)).and(Some(*digest))
    }

    fn create_certificate(&mut self, context: &Context) -> Option<SnapshotCertificate> {
        let (manifest, digest) = self.manifest.as_ref().filter(|_| self.signed_at.is_some())?;
        let block = self.block.as_ref()?;
        let committee = context.get_epoch_committee(block.header.epoch);
        let signatures = self.collector.create_set(committee, *digest)?;
        Some(SnapshotCertificate { manifest: manifest.clone(), signatures, block: block.clone() })
    }
}

#[derive(Default)]
pub(crate) struct Snapshots {
    /// The snapshot from which recovery starts.
    pub committed: Option<Arc<SnapshotCertificate>>,
    /// In order of height, and at most two of each rank. Only the last may have a draft.
    pending: Vec<PendingSnapshot>,
    /// The ledger time of the latest due snapshot. After a gap it is older, which only raises one rank.
    due_at: Micros,
    /// Each peer's latest signature, which may precede the own snapshot.
    latest_signatures: BTreeMap<ReplicaId, HeightSignature>,
    /// One job at a time bounds memory, and keeps a commit from deleting chunks in use.
    is_job_running: bool,
}

impl Snapshots {
    pub fn get_height(&self) -> Height {
        self.committed.as_ref().map_or(0, |certificate| certificate.manifest.height)
    }

    fn find_pending(&mut self, height: Height) -> Option<&mut PendingSnapshot> {
        self.pending.iter_mut().find(|pending| pending.height == height)
    }

    /// Keeps the state at an epoch boundary for [`Self::write_snapshot`]. Returns false if another
    /// snapshot has priority.
    pub fn capture_due_state(&mut self, state: &ChainState, ledger: LedgerSnapshot) -> bool {
        let time = state.ledger_time;
        let rank = compute_rank(std::mem::replace(&mut self.due_at, time), time);
        let has_priority = |last: &PendingSnapshot| {
            time < last.kept_until
                || (self.is_job_running && last.draft.is_some() && last.rank > rank)
        };
        let is_free = !self.pending.last().is_some_and(has_priority);
        if is_free {
            self.capture_state(state, ledger, rank, 0);
        }
        is_free
    }

    /// Captures the state after a key change, which no replica skips. The change retires the
    /// signers of all snapshots, so an empty disk needs f + 1 peers that have the same one.
    pub fn capture_key_change(
        &mut self,
        context: &Context,
        state: &ChainState,
        ledger: LedgerSnapshot,
    ) {
        let interval = context.genesis.parameters.snapshot_interval_us;
        self.pending.clear();
        self.capture_state(state, ledger, Micros::BITS, state.ledger_time.saturating_add(interval));
    }

    fn capture_state(
        &mut self,
        state: &ChainState,
        ledger: LedgerSnapshot,
        rank: u32,
        kept_until: Micros,
    ) {
        let height = state.height;
        let mut collector = SignatureCollector::default();
        for (&signer, &signature) in
            self.latest_signatures.iter().filter(|(_, signature)| signature.height == height)
        {
            collector.add_signature(signer, signature);
        }
        self.pending.pop_if(|last| last.draft.is_some());
        let draft = SnapshotDraft { state: state.clone(), ledger };
        self.pending.push(PendingSnapshot {
            height,
            rank,
            kept_until,
            draft: Some(Box::new(draft)),
            signed_at: None,
            manifest: None,
            block: None,
            record_count: None,
            collector,
            certificate: None,
        });
    }

    /// Commits the latest certified snapshot, or else writes the captured state, unless a job runs.
    pub fn write_snapshot(&mut self, context: &mut Context) {
        self.commit_snapshot(context);
        if !self.is_job_running
            && let Some(draft) = self.pending.last_mut().and_then(|pending| pending.draft.take())
        {
            self.is_job_running = true;
            context.run_task(Task::WriteSnapshot(draft));
            // A member that chose a snapshot for its rank has signed it before two more such are due.
            let ranks = Vec::from_iter(self.pending.iter().map(|own| (own.height, own.rank)));
            self.pending.retain(|own| {
                ranks
                    .iter()
                    .filter(|&&(height, rank)| height > own.height && rank >= own.rank)
                    .count()
                    < 2
            });
        }
    }

    /// Forgets the own snapshots if the fetched one at `height` is about to supersede their chunks.
    pub fn abandon_snapshot(&mut self, height: Height) {
        self.pending.retain(|pending| pending.height > height);
    }

    /// Returns the heights of the own snapshots whose signatures are overdue. Peers that have
    /// restarted since their commit do not repeat theirs.
    pub fn find_overdue_heights(&self, now: Micros) -> Option<RangeInclusive<Height>> {
        let mut overdue = self.pending.iter().filter(|pending| {
            pending.certificate.is_none()
                && pending.signed_at.is_some_and(|time| now >= time + SIGNATURE_TIMEOUT)
        });
        let first = overdue.next()?;
        Some(first.height..=overdue.next_back().unwrap_or(first).height)
    }

    /// Commits an own snapshot if a peer's unverified `certificate` is for it.
    pub fn add_certificate(&mut self, context: &mut Context, certificate: &SnapshotCertificate) {
        if let Some(pending) = self.find_pending(certificate.manifest.height)
            && pending.signed_at.is_some()
            && pending.manifest.as_ref().is_some_and(|(own, _)| *own == certificate.manifest)
            && certificate.verify_signatures(context.get_committee())
        {
            pending.certificate = Some(certificate.clone());
            self.commit_snapshot(context);
        }
    }

    pub fn is_job_running(&self) -> bool {
        self.is_job_running
    }

    pub fn handle_written(&mut self, context: &mut Context, manifest: SnapshotManifest) {
        self.is_job_running = false;
        if let Some(pending) = self.find_pending(manifest.height) {
            let digest = manifest.compute_digest(&context.get_committee().cluster_id);
            pending.manifest = Some((manifest, digest));
        }
    }

    /// Signs the written snapshots whose blocks have durable certificates.
    pub fn sign_snapshot(&mut self, context: &mut Context) {
        while let Some((height, digest)) = (self.pending.iter_mut())
            .find_map(|pending| Some((pending.height, pending.take_unsigned_digest(context)?)))
        {
            // An observer takes the certificate from a member, once that is overdue.
            if !context.is_observer() {
                let signature = context.keyring.signer.sign_digest(&digest);
                let signature = HeightSignature { height, digest, signature };
                context
                    .send_message(Recipients::AllPeers, PeerMessage::SnapshotSignature(signature));
                self.add_signature(context, context.keyring.own_id, signature);
            }
        }
    }

    pub fn add_signature(
        &mut self,
        context: &mut Context,
        signer: ReplicaId,
        signature: HeightSignature,
    ) {
        self.latest_signatures.insert(signer, signature);
        if let Some(pending) =
            self.find_pending(signature.height).filter(|own| own.certificate.is_none())
        {
            pending.collector.add_signature(signer, signature);
            pending.certificate = pending.create_certificate(context);
            self.commit_snapshot(context);
        }
    }

    pub fn handle_certified(&mut self, certificate: &BlockCertificate, record_count: u64) {
        if let Some(pending) = self.find_pending(certificate.header.height) {
            pending.block = Some(certificate.clone());
            pending.record_count = Some(record_count);
        }
    }

    /// Sends the latest own signature again, to a peer that may have missed it.
    pub fn resend_signature(&self, context: &mut Context, peer: ReplicaId) {
        if let Some(&signature) = self.latest_signatures.get(&context.keyring.own_id) {
            context.send_to_peer(peer, PeerMessage::SnapshotSignature(signature));
        }
    }

    /// Commits the latest certified snapshot, unless a job runs.
    fn commit_snapshot(&mut self, context: &mut Context) {
        if !self.is_job_running
            && let Some(certificate) =
                self.pending.iter_mut().rev().find_map(|own| own.certificate.take())
        {
            self.abandon_snapshot(certificate.manifest.height);
            self.is_job_running = true;
            context.run_task(Task::CommitSnapshot(Arc::new(certificate)));
        }
    }

    pub fn handle_committed(&mut self, certificate: Arc<SnapshotCertificate>) {
        self.is_job_running = false;
        if certificate.manifest.height > self.get_height() {
            self.committed = Some(certificate);
        }
    }
}
