//! Starts snapshots, and collects the signatures that certify them.

use std::collections::BTreeMap;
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

/// An own snapshot that is not certified yet.
struct PendingSnapshot {
    height: Height,
    /// The ledger time before which only a key change replaces this snapshot.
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
}

#[derive(Default)]
pub(crate) struct Snapshots {
    /// The snapshot from which recovery starts.
    pub committed: Option<Arc<SnapshotCertificate>>,
    pending: Option<PendingSnapshot>,
    /// Each peer's latest signature, which may precede the own snapshot.
    latest_signatures: BTreeMap<ReplicaId, HeightSignature>,
    /// One job at a time bounds memory, and keeps a commit from deleting chunks in use.
    is_job_running: bool,
}

impl Snapshots {
    pub fn get_height(&self) -> Height {
        self.committed.as_ref().map_or(0, |certificate| certificate.manifest.height)
    }

    /// Keeps the state at an epoch boundary for [`Self::write_snapshot`]. Returns false if another
    /// snapshot has priority.
    pub fn capture_due_state(&mut self, state: &ChainState, ledger: LedgerSnapshot) -> bool {
        let is_kept = |pending: &PendingSnapshot| state.ledger_time < pending.kept_until;
        let is_free = !self.is_job_running && !self.pending.as_ref().is_some_and(is_kept);
        if is_free {
            self.capture_state(state, ledger, 0);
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
        self.capture_state(state, ledger, state.ledger_time.saturating_add(interval));
    }

    fn capture_state(&mut self, state: &ChainState, ledger: LedgerSnapshot, kept_until: Micros) {
        let height = state.height;
        let mut collector = SignatureCollector::default();
        for (&signer, &signature) in
            self.latest_signatures.iter().filter(|(_, signature)| signature.height == height)
        {
            collector.add_signature(signer, signature);
        }
        let draft = SnapshotDraft { state: state.clone(), ledger };
        self.pending = Some(PendingSnapshot {
            height,
            kept_until,
            draft: Some(Box::new(draft)),
            signed_at: None,
            manifest: None,
            block: None,
            record_count: None,
            collector,
        });
    }

    /// Writes the captured state, unless a job runs.
    pub fn write_snapshot(&mut self, context: &mut Context) {
        if !self.is_job_running
            && let Some(draft) = self.pending.as_mut().and_then(|pending| pending.draft.take())
        {
            self.is_job_running = true;
            context.run_task(Task::WriteSnapshot(draft));
        }
    }

    /// Forgets the own snapshot if the fetched one at `height` is about to supersede its chunks.
    pub fn abandon_snapshot(&mut self, height: Height) {
        self.pending.take_if(|pending| pending.height <= height);
    }

    /// Returns the height of the own snapshot if its signatures are overdue. Peers that have
    /// restarted since their commit do not repeat theirs.
    pub fn find_overdue_height(&self, now: Micros) -> Option<Height> {
        let pending = self.pending.as_ref()?;
        (now >= pending.signed_at? + SIGNATURE_TIMEOUT).then_some(pending.height)
    }

    /// Commits the own snapshot if a peer's unverified `certificate` is for it.
    pub fn add_certificate(&mut self, context: &mut Context, certificate: &SnapshotCertificate) {
        if let Some(PendingSnapshot { manifest: Some((manifest, _)), signed_at: Some(_), .. }) =
            &self.pending
            && *manifest == certificate.manifest
            && certificate.verify_signatures(context.get_committee())
        {
            self.commit_snapshot(context, certificate.clone());
        }
    }

    pub fn is_job_running(&self) -> bool {
        self.is_job_running
    }

    pub fn handle_written(&mut self, context: &mut Context, manifest: SnapshotManifest) {
        self.is_job_running = false;
        let pending = self.pending.as_mut().filter(|pending| pending.height == manifest.height);
        let Some(pending) = pending else { return };
        let digest = manifest.compute_digest(&context.get_committee().cluster_id);
        pending.manifest = Some((manifest, digest));
    }

    /// Signs the pending snapshot once the certificates of all its blocks are durable. Peers skip
    /// those blocks on this signature, so the signer may be the only one that can still serve them.
    pub fn sign_snapshot(&mut self, context: &mut Context) {
        let Some(pending) = &mut self.pending else { return };
        let Some((_, digest)) = pending.manifest else { return };
        if pending.record_count.take_if(|count| context.is_synced(*count)).is_none() {
            wulan_types::mark_coverage(
                "snapshot_waits_for_certificates",
                pending.record_count.is_some(),
            );
            return;
        }
        pending.signed_at = Some(context.now);
        // An observer takes the certificate from a member, once that is overdue.
        if context.is_observer() {
            return;
        }
        let signature = context.keyring.signer.sign_digest(&digest);
        let signature = HeightSignature { height: pending.height, digest, signature };
        context.send_message(Recipients::AllPeers, PeerMessage::SnapshotSignature(signature));
        self.add_signature(context, context.keyring.own_id, signature);
    }

    pub fn add_signature(
        &mut self,
        context: &mut Context,
        signer: ReplicaId,
        signature: HeightSignature,
    ) {
        self.latest_signatures.insert(signer, signature);
        if let Some(pending) =
            self.pending.as_mut().filter(|pending| pending.height == signature.height)
        {
            pending.collector.add_signature(signer, signature);
            self.try_commit(context);
        }
    }

    pub fn handle_certified(&mut self, certificate: &BlockCertificate, record_count: u64) {
        if let Some(pending) =
            self.pending.as_mut().filter(|pending| pending.height == certificate.header.height)
        {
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

    fn try_commit(&mut self, context: &mut Context) {
        let Some(PendingSnapshot {
            manifest: Some((manifest, digest)),
            block: Some(block),
            record_count: None,
            collector,
            ..
        }) = &mut self.pending
        else {
            return;
        };
        let committee = context.get_epoch_committee(block.header.epoch);
        let Some(signatures) = collector.create_set(committee, *digest) else {
            return;
        };
        let certificate =
            SnapshotCertificate { manifest: manifest.clone(), signatures, block: block.clone() };
        self.commit_snapshot(context, certificate);
    }

    fn commit_snapshot(&mut self, context: &mut Context, certificate: SnapshotCertificate) {
        self.pending = None;
        self.is_job_running = true;
        context.run_task(Task::CommitSnapshot(Arc::new(certificate)));
    }

    pub fn handle_committed(&mut self, certificate: Arc<SnapshotCertificate>) {
        self.is_job_running = false;
        if certificate.manifest.height > self.get_height() {
            self.committed = Some(certificate);
        }
    }
}
