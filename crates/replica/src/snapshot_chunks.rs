//! Writes and reads a snapshot's chunks. Chunk 0 is the chain state. The pages of its history
//! follow, and then the ledger's chunks.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;

use borsh::BorshDeserialize;
use wulan_ledger::{
    Ledger, LedgerPages, LedgerSnapshot, REFERENCE_PAGE_BYTES, SnapshotChunk, StoredReferences,
    find_index_length,
};
use wulan_storage::SnapshotStore;
use wulan_storage::history::ReadError;
use wulan_types::{
    Chunk, Digest, Genesis, Height, RecordFile, RulesVersion, SnapshotCertificate,
    SnapshotManifest, decode, encode,
};

use crate::chain::ChainState;
use crate::executor::BlockExecutor;

/// The chunks that are read at once when a snapshot is loaded.
const READ_GROUP_LENGTH: usize = 64;

pub(crate) const DAMAGED_PAGE_MESSAGE: &str = "a page of payment references in the snapshot is \
    unreadable; the next start fetches it from peers";

/// A copy of the state at an epoch boundary.
pub(crate) struct SnapshotDraft {
    pub state: ChainState,
    pub ledger: LedgerSnapshot,
}

impl ChainState {
    pub fn encode_chunks(&self) -> impl Iterator<Item = Chunk> {
        let first_chunk = Chunk::new(encode(&(self.configuration.rules_version, self)));
        std::iter::once(first_chunk).chain(self.history.encode_pages())
    }

    pub fn create_manifest(&self, chunk_digests: Vec<Digest>) -> SnapshotManifest {
        SnapshotManifest {
            height: self.height,
            header_digest: self.header_digest,
            next_epoch: self.configuration.epoch,
            lane_positions: self.members.iter().map(|member| member.executed.position).collect(),
            chunk_digests,
        }
    }
}

impl SnapshotDraft {
    pub fn write_chunks(&self, store: &dyn SnapshotStore) -> io::Result<SnapshotManifest> {
        let state = &self.state;
        self.ledger.store_pages(store, state.height)?;
        let mut chunk_digests = Vec::new();
        let chunks =
            state.encode_chunks().map(SnapshotChunk::from).chain(self.ledger.encode_chunks());
        for (index, chunk) in (0..).zip(chunks) {
            let digest = chunk.digest;
            chunk_digests.push(digest);
            if !store.link_chunk(state.height, index, &digest) {
                let chunk = match chunk.encode_bytes() {
                    Some(bytes) => Chunk { bytes, digest },
                    None => read_page(store, digest)?,
                };
                store_chunk(store, state.height, index, &chunk)?;
            }
        }
        Ok(state.create_manifest(chunk_digests))
    }
}

pub(crate) fn store_chunk(
    store: &dyn SnapshotStore,
    height: Height,
    index: u32,
    chunk: &Chunk,
) -> io::Result<()> {
    store.write_chunk_with_prefix(height, index, chunk, find_index_length(&chunk.bytes))
}

/// Copies a reference page that cannot be linked.
fn read_page(store: &dyn SnapshotStore, digest: Digest) -> io::Result<Chunk> {
    let bytes =
        store.read_ranges(&[(RecordFile::Chunk(digest), 0..REFERENCE_PAGE_BYTES)]).pop().flatten();
    (bytes.map(Chunk::new).filter(|chunk| chunk.digest == digest)).ok_or_else(|| {
        store.report_chunk_damage();
        io::Error::other(DAMAGED_PAGE_MESSAGE)
    })
}

pub(crate) enum LoadError {
    /// A chunk or a certified key change is missing or damaged.
    Damaged,
    /// The chunks list these pages of references, which the disk lacks.
    MissingPages(Vec<wulan_ledger::MissingPage>),
    /// A read has failed for this transient cause.
    Unavailable(String),
    Unsupported(RulesVersion),
}

fn decode_state(
    mut chunk: &[u8],
    supported_version: RulesVersion,
) -> Result<ChainState, LoadError> {
    let version = RulesVersion::deserialize(&mut chunk).map_err(|_| LoadError::Damaged)?;
    if version > supported_version {
        return Err(LoadError::Unsupported(version));
    }
    decode(chunk).map_err(|_| LoadError::Damaged)
}

/// Returns the learner in `chunk`, the first of a snapshot, if this program has its rules.
pub fn decode_snapshot_learner(chunk: &[u8]) -> Option<wulan_learner::Learner> {
    let state = decode_state(chunk, wulan_types::LATEST_RULES_VERSION).ok()?;
    Some(state.learner)
}

/// Restores the state that `certificate` describes, unless it is newer than `supported_version`
/// or has more than `known_change_count` key changes. It skips the pages in `known_references`,
/// which are of a lower height.
pub(crate) fn load_snapshot(
    store: &dyn SnapshotStore,
    genesis: &Genesis,
    certificate: &SnapshotCertificate,
    supported_version: RulesVersion,
    known_change_count: u32,
    mut known_references: StoredReferences,
) -> Result<BlockExecutor, LoadError> {
    let manifest = &certificate.manifest;
    let (mut valid_count, transient_cause) = (0, Cell::new(None));
    let create_error = || transient_cause.take().map_or(LoadError::Damaged, LoadError::Unavailable);
    let known_digests = known_references.retain_pages(&manifest.chunk_digests);
    let (indexes, digests): (Vec<u32>, Vec<&Digest>) = (0..)
        .zip(&manifest.chunk_digests)
        .filter(|(_, digest)| !known_digests.contains(digest))
        .unzip();
    let stored_chunks = indexes
        .chunks(READ_GROUP_LENGTH)
        .flat_map(|group| store.read_chunk_prefixes(manifest.height, group));
    let mut chunks = stored_chunks.zip(digests).map_while(|(chunk, digest)| {
        if let Err(ReadError::Unavailable { cause }) = &chunk {
            transient_cause.set(Some(cause.clone()));
        }
        chunk.ok().filter(|chunk| chunk.digest == *digest).inspect(|_| valid_count += 1)
    });
    let state_chunk = chunks.next().ok_or_else(create_error)?;
    let mut state = decode_state(&state_chunk.bytes, supported_version)?;
    state.history.restore_pages(&mut chunks).ok_or_else(create_error)?;
    if state.key_change_count > known_change_count {
        return Err(LoadError::Damaged);
    }
    let ledger =
        Ledger::restore_stored(genesis, known_references, chunks).map_err(|_| create_error())?;
    if valid_count != indexes.len() {
        return Err(create_error());
    }
    match ledger.open_pages(store, manifest.height) {
        Ok(pages) if pages.is_empty() => Ok(BlockExecutor::new(ledger, state)),
        Ok(pages) => Err(LoadError::MissingPages(pages)),
        Err(error) => Err(LoadError::Unavailable(error.to_string())),
    }
}

/// Adds the chunks that other stored snapshots have to the snapshot of `manifest`. Returns the
/// indexes of the rest.
pub(crate) fn link_chunks(store: &dyn SnapshotStore, manifest: &SnapshotManifest) -> BTreeSet<u32> {
    let chunks = (0..).zip(&manifest.chunk_digests);
    let missing =
        chunks.filter(|&(index, digest)| !store.link_chunk(manifest.height, index, digest));
    missing.map(|(index, _)| index).collect()
}

/// Adds those of `pages` that are `missing` to the snapshot of `manifest`. Returns their indexes.
pub(crate) fn store_pages(
    store: &dyn SnapshotStore,
    manifest: &SnapshotManifest,
    missing: BTreeSet<u32>,
    pages: &LedgerPages,
) -> io::Result<Vec<u32>> {
    let indexes: BTreeMap<_, _> =
        missing.into_iter().map(|index| (manifest.chunk_digests[index as usize], index)).collect();
    let matches = pages.encode_chunks().filter_map(|chunk| {
        let digest = chunk.digest;
        Some((*indexes.get(&digest)?, Chunk { digest, bytes: chunk.encode_bytes()? }))
    });
    matches
        .map(|(index, chunk)| store_chunk(store, manifest.height, index, &chunk).map(|()| index))
        .collect()
}
