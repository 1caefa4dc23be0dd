//! Makes, certifies and loads snapshots. Chunk 0 is the chain state; the ledger's chunks follow.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::BorshDeserialize;
use wulan_ledger::{Ledger, LedgerSnapshot};
use wulan_types::{
    BlockCertificate, Chunk, Digest, Genesis, Height, Recipients, ReplicaId, RulesVersion,
    Signable, SnapshotCertificate, SnapshotManifest, Store, decode, encode,
};

use crate::certifier::SignatureCollector;
use crate::chain::ChainState;
use crate::context::Context;
use crate::executor::Executor;
use crate::job::Task;
use crate::{HeightSignature, PeerMessage};

/// The chunks that are read at once when a snapshot is loaded.
const READ_GROUP_LENGTH: u32 = 64;

/// Precedes the rules version in chunk 0. Under version 1 the chunk began with its height.
const VERSION_MARKER: Height = 0;

/// A copy of the state at an epoch boundary.
pub(crate) struct SnapshotDraft {
    state: ChainState,
    ledger: LedgerSnapshot,
}

impl SnapshotDraft {
    pub fn write_chunks(self, store: &dyn Store) -> io::Result<SnapshotManifest> {
        let state = &self.state;
        let state_chunk = encode(&(VERSION_MARKER, state.configuration.rules_version, state));
        let mut chunk_digests = Vec::new();
        for (index, chunk) in
            (0..).zip(std::iter::once(Chunk::new(state_chunk)).chain(self.ledger.encode_chunks()))
        {
            store.write_chunk(state.height, index, &chunk)?;
            chunk_digests.push(chunk.digest);
        }
        Ok(SnapshotManifest {
            height: state.height,
            header_digest: state.header_digest,
            next_epoch: state.configuration.epoch,
            lane_positions: state.members.iter().map(|member| member.executed.position).collect(),
            chunk_digests,
        })
    }
}

pub(crate) enum LoadError {
    /// A chunk or a certified key change is missing or damaged.
    Damaged,
    Unsupported(RulesVersion),
}

/// Restores the state that `certificate` describes, unless it is newer than `supported_version`
/// or has more than `known_change_count` key changes.
pub(crate) fn load_snapshot(
    store: &dyn Store,
    genesis: &Genesis,
    certificate: &SnapshotCertificate,
    supported_version: RulesVersion,
    known_change_count: u32,
) -> Result<Executor, LoadError> {
    let manifest = &certificate.manifest;
    let mut valid_count = 0;
    let chunk_count = manifest.chunk_digests.len() as u32;
    let stored_chunks = (0..chunk_count).step_by(READ_GROUP_LENGTH as usize).flat_map(|start| {
        store.read_chunks(manifest.height, start..chunk_count.min(start + READ_GROUP_LENGTH))
    });
    let mut chunks = stored_chunks.zip(&manifest.chunk_digests).map_while(|(chunk, digest)| {
        chunk.filter(|chunk| chunk.digest == *digest).inspect(|_| valid_count += 1)
    });
    let state_chunk = chunks.next().ok_or(LoadError::Damaged)?;
    let mut state_bytes = &state_chunk.bytes[..];
    let state: ChainState = match <(Height, RulesVersion)>::deserialize(&mut state_bytes) {
        Ok((VERSION_MARKER, version)) if version > supported_version => {
            return Err(LoadError::Unsupported(version));
        }
        Ok((VERSION_MARKER, _)) => decode(state_bytes).map_err(|_| LoadError::Damaged)?,
        _ => ChainState::create_version_1(genesis, Some(&certificate.block.header)),
    };
    if state.key_change_count > known_change_count {
        return Err(LoadError::Damaged);
    }
    let ledger = Ledger::restore(genesis, chunks).map_err(|_| LoadError::Damaged)?;
    let is_complete = valid_count == manifest.chunk_digests.len();
    is_complete.then(|| Executor::new(ledger, state)).ok_or(LoadError::Damaged)
}

/// An own snapshot that is not certified yet.
struct PendingSnapshot {
    height: Height,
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

    /// Starts a snapshot of `executor`, which is at an epoch boundary.
    pub fn start_snapshot(&mut self, context: &mut Context, executor: &Executor) {
        if self.is_job_running {
            return;
        }
        let height = executor.state.height;
        let mut collector = SignatureCollector::default();
        for (&signer, &signature) in
            self.latest_signatures.iter().filter(|(_, signature)| signature.height == height)
        {
            collector.add_signature(signer, signature);
        }
        self.pending = Some(PendingSnapshot {
            height,
            manifest: None,
            block: None,
            record_count: None,
            collector,
        });
        self.is_job_running = true;
        let draft = SnapshotDraft {
            state: executor.state.clone(),
            ledger: executor.ledger.create_snapshot(),
        };
        context.run_task(Task::WriteSnapshot(Box::new(draft)));
    }

    /// Forgets the own snapshot, whose chunks a fetched snapshot is about to supersede.
    pub fn abandon_snapshot(&mut self) {
        self.pending = None;
    }

    pub fn is_job_running(&self) -> bool {
        self.is_job_running
    }

    pub fn handle_written(&mut self, context: &mut Context, manifest: SnapshotManifest) {
        self.is_job_running = false;
        let Some(pending) = &mut self.pending else { return };
        let digest = manifest.compute_digest(&context.get_committee().cluster_id);
        pending.manifest = Some((manifest, digest));
    }

    /// Signs the pending snapshot once the certificates of all its blocks are durable. Peers skip
    /// those blocks on this signature, so the signer may be the only one that can still serve them.
    pub fn sign_snapshot(&mut self, context: &mut Context) {
        let Some(pending) = &mut self.pending else { return };
        let Some((_, digest)) = pending.manifest else { return };
        if pending.record_count.take_if(|count| context.is_synced(*count)).is_none() {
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
