//! Writes and reads a snapshot's chunks. Chunk 0 is the chain state; the ledger's chunks follow.

use std::collections::BTreeSet;
use std::io;

use borsh::BorshDeserialize;
use wulan_ledger::{Ledger, LedgerSnapshot};
use wulan_types::{
    Chunk, Genesis, Height, RulesVersion, SnapshotCertificate, SnapshotManifest, Store, decode,
    encode,
};

use crate::chain::ChainState;
use crate::executor::Executor;

/// The chunks that are read at once when a snapshot is loaded.
const READ_GROUP_LENGTH: u32 = 64;
/// Precedes the rules version in chunk 0. Under version 1 the chunk began with its height.
const VERSION_MARKER: Height = 0;

/// A copy of the state at an epoch boundary.
pub(crate) struct SnapshotDraft {
    pub state: ChainState,
    pub ledger: LedgerSnapshot,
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

fn decode_state(
    genesis: &Genesis,
    certificate: &SnapshotCertificate,
    mut chunk: &[u8],
    supported_version: RulesVersion,
) -> Result<ChainState, LoadError> {
    let header = &certificate.block.header;
    let state = match <(Height, RulesVersion)>::deserialize(&mut chunk) {
        Ok((VERSION_MARKER, version)) if version > supported_version => {
            return Err(LoadError::Unsupported(version));
        }
        Ok((VERSION_MARKER, 2)) => ChainState::decode_version_2(genesis, header, chunk),
        Ok((VERSION_MARKER, _)) => decode(chunk).ok(),
        _ => Some(ChainState::create_legacy(genesis, Some(header))),
    };
    state.ok_or(LoadError::Damaged)
}

/// Returns the learner in `chunk`, the first of a snapshot, if this program has its rules.
pub fn decode_snapshot_learner(
    genesis: &Genesis,
    certificate: &SnapshotCertificate,
    chunk: &[u8],
) -> Option<wulan_learner::Learner> {
    let state =
        decode_state(genesis, certificate, chunk, wulan_types::LATEST_RULES_VERSION).ok()?;
    (!state.is_legacy()).then_some(state.learner)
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
    let state = decode_state(genesis, certificate, &state_chunk.bytes, supported_version)?;
    if state.key_change_count > known_change_count {
        return Err(LoadError::Damaged);
    }
    let ledger = Ledger::restore(genesis, chunks).map_err(|_| LoadError::Damaged)?;
    let is_complete = valid_count == manifest.chunk_digests.len();
    is_complete.then(|| Executor::new(ledger, state)).ok_or(LoadError::Damaged)
}

/// Adds the chunks that other stored snapshots have to the one of `manifest`. Returns the rest.
pub(crate) fn link_chunks(store: &dyn Store, manifest: &SnapshotManifest) -> BTreeSet<u32> {
    let chunks = (0..).zip(&manifest.chunk_digests);
    chunks
        .filter(|&(index, digest)| !store.link_chunk(manifest.height, index, digest))
        .map(|(index, _)| index)
        .collect()
}
