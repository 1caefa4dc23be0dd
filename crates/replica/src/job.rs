//! Work that may block on the disk or take long, and so runs off the core thread.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use wulan_ledger::{
    BalanceCheckpoint, LedgerPages, PrefetchedBatch, ReferenceEviction, ReferenceExtents,
    ReferencePrefetch, ReferenceReads, StoredReferences,
};
use wulan_mempool::{CodingResult, CodingTask};
use wulan_storage::Store;
use wulan_types::{
    BlockHeader, Chunk, Digest, Genesis, Height, Keyring, Micros, NO_REPLICA, NodeId, ReplicaId,
    RulesVersion, SnapshotCertificate, SnapshotManifest,
};

use crate::executor::BlockExecutor;
use crate::history::recent::RecentBlocks;
use crate::history::{HistoryResult, HistoryTask};
use crate::queries::{Read, ReadOutcome};
use crate::signature_request::SignatureRequest;
use crate::snapshot_chunks::{
    LoadError, SnapshotDraft, link_chunks, load_snapshot, store_chunk, store_pages,
};
use crate::terminal_service::ReadUsage;
use crate::transfer::{DownloadedBlock, FillResult, HeaderProbe, read_response, store_blocks};
use crate::{HeightSignature, TransferRequest, TransferResponse};

/// Background work. The driver returns its result as `Event::JobFinished`.
pub struct Job(pub(crate) Task);

/// What a job yields for the replica.
pub struct JobResult(pub(crate) TaskResult);

/// The driver's monotonic time. It only decides where a read pauses or a page ends.
pub type JobClock<'a> = &'a (dyn Fn() -> Micros + Sync);

pub(crate) enum Task {
    Read(Box<Read>, Keyring),
    Serve {
        peer: NodeId,
        /// The index of `peer`, or [`NO_REPLICA`].
        member: ReplicaId,
        id: u64,
        is_pruned: bool,
        request: TransferRequest,
        recent_blocks: RecentBlocks,
    },
    PrefetchReferences(ReferencePrefetch, Vec<Arc<wulan_types::Batch>>),
    /// With the executed height.
    ReadReferences(Height, ReferenceReads),
    WriteCheckpoint(Box<BalanceCheckpoint>),
    WriteVotes(Vec<u8>),
    WriteSnapshot(Box<SnapshotDraft>),
    CommitSnapshot(Arc<SnapshotCertificate>),
    StoreChunk {
        peer: ReplicaId,
        height: Height,
        index: u32,
        /// Present for a page of references that the snapshot only lists.
        page: Option<wulan_types::PageId>,
        digest: Digest,
        chunk: Vec<u8>,
    },
    /// The `u32` is the count of known key changes.
    InstallSnapshot(Arc<SnapshotCertificate>, Arc<Genesis>, RulesVersion, u32, StoredReferences),
    LinkChunks(Arc<SnapshotCertificate>),
    /// With the indexes of the missing chunks.
    StorePages(Arc<SnapshotCertificate>, BTreeSet<u32>, Box<LedgerPages>),
    FillHistory(Vec<DownloadedBlock>, Arc<wulan_types::Committee>),
    History(Box<HistoryTask>, Keyring),
    Code(CodingTask),
    SignHeaders(ReplicaId, Box<SignatureRequest>),
    /// With a member's answer.
    CompareHeader(HeaderProbe, Box<BlockHeader>),
    MarkChainAsAbandoned,
}

pub(crate) enum ExecutorResult {
    Read(ReadUsage, ReadOutcome),
    CheckpointWritten,
    ReferencesPrefetched(Vec<(wulan_types::BatchId, PrefetchedBatch)>, ReferenceExtents),
    ReferencesRead(Height, Option<ReferenceExtents>),
}

pub(crate) enum TaskResult {
    ForExecutor(ExecutorResult),
    Served { peer: NodeId, id: u64, response: TransferResponse, byte_count: usize },
    VotesWritten,
    SnapshotWritten(SnapshotManifest, Vec<ReferenceEviction>),
    SnapshotCommitted(Arc<SnapshotCertificate>),
    ChunkStored { peer: ReplicaId, height: Height, index: u32, is_valid: bool },
    SnapshotInstalled(Arc<SnapshotCertificate>, Result<Box<BlockExecutor>, LoadError>),
    ChunksLinked { height: Height, missing: BTreeSet<u32> },
    PagesStored { height: Height, indexes: Vec<u32> },
    HistoryFilled(FillResult),
    History(Box<HistoryResult>),
    Coded(CodingResult),
    HeadersSigned(ReplicaId, Vec<HeightSignature>),
    HeaderCompared { probe: HeaderProbe, is_different: bool },
    ChainMarkedAsAbandoned,
}

impl Job {
    /// Returns whether the job may take seconds, so that short jobs must not queue behind it.
    pub fn is_long(&self) -> bool {
        matches!(
            self.0,
            Task::WriteCheckpoint(_)
                | Task::WriteSnapshot(_)
                | Task::CommitSnapshot(_)
                | Task::LinkChunks(_)
                | Task::StorePages(..)
                | Task::InstallSnapshot(..)
        )
    }

    /// Returns whether a terminal or an observer caused the job, so that many must not delay a
    /// member's catch-up.
    pub fn is_for_terminal(&self) -> bool {
        matches!(self.0, Task::Read(..) | Task::Serve { member: NO_REPLICA, .. })
    }

    /// Returns whether the job is a terminal's read that waits for the archive.
    pub fn uses_archive(&self) -> bool {
        matches!(&self.0, Task::Read(read, _) if read.uses_archive)
    }

    /// Returns whether the job is a peer's read that may wait for the archive.
    pub fn serves_pruned_blocks(&self) -> bool {
        matches!(self.0, Task::Serve { is_pruned: true, .. })
    }

    /// Returns how many requests the job encodes or decodes, if it is such a job. A vote waits for
    /// it, so it must not queue behind the disk.
    pub fn get_coded_request_count(&self) -> Option<usize> {
        if let Task::Code(task) = &self.0 { Some(task.get_request_count()) } else { None }
    }

    /// Like [`Self::run_with_clock`], for a driver in whose time a job takes none.
    pub fn run(self, store: &dyn Store) -> io::Result<JobResult> {
        self.run_with_clock(store, &|| 0)
    }

    /// Does the work. An error is a failed write, after which the replica must stop.
    pub fn run_with_clock(self, store: &dyn Store, clock: JobClock) -> io::Result<JobResult> {
        Ok(JobResult(match self.0 {
            Task::Read(read, keyring) => {
                let (usage, outcome) = read.run_job(store, clock, &keyring);
                TaskResult::ForExecutor(ExecutorResult::Read(usage, outcome))
            }
            Task::History(task, keyring) => {
                TaskResult::History(task.run_task(store, &keyring)?.into())
            }
            Task::Code(task) => TaskResult::Coded(task.run_task()),
            Task::SignHeaders(peer, request) => {
                TaskResult::HeadersSigned(peer, request.sign_headers(store).unwrap_or_default())
            }
            Task::CompareHeader(probe, header) => {
                let own_block = store.read_block_only(probe.height);
                let is_different = own_block.is_ok_and(|own| own.header != *header);
                TaskResult::HeaderCompared { probe, is_different }
            }
            Task::MarkChainAsAbandoned => {
                store.mark_chain_as_abandoned()?;
                TaskResult::ChainMarkedAsAbandoned
            }
            Task::Serve { peer, member, id, request, recent_blocks, .. } => {
                let (response, byte_count) =
                    read_response(store, &recent_blocks, (peer, member), request);
                TaskResult::Served { peer, id, response, byte_count }
            }
            Task::WriteCheckpoint(checkpoint) => {
                store.write_checkpoint(checkpoint.height, &mut checkpoint.iterate_pages());
                TaskResult::ForExecutor(ExecutorResult::CheckpointWritten)
            }
            Task::WriteVotes(bytes) => {
                store.write_votes(&bytes);
                TaskResult::VotesWritten
            }
            Task::PrefetchReferences(prefetch, batches) => {
                let requests = batches.iter().map(|batch| &batch.requests[..]);
                let (results, extents) = prefetch.look_up_batches(requests, store);
                let ids = batches.iter().map(|batch| batch.id);
                TaskResult::ForExecutor(ExecutorResult::ReferencesPrefetched(
                    ids.zip(results).collect(),
                    extents,
                ))
            }
            Task::ReadReferences(height, reads) => {
                let extents = reads.load_extents(store);
                if extents.is_none() {
                    store.report_chunk_damage();
                }
                TaskResult::ForExecutor(ExecutorResult::ReferencesRead(height, extents))
            }
            Task::WriteSnapshot(draft) => TaskResult::SnapshotWritten(
                draft.write_chunks(store)?,
                draft.ledger.prepare_evictions(store)?,
            ),
            Task::CommitSnapshot(certificate) => {
                store.commit_snapshot(&certificate)?;
                TaskResult::SnapshotCommitted(certificate)
            }
            Task::StoreChunk { peer, height, index, page, digest, chunk } => {
                let chunk = Chunk::new(chunk);
                let is_valid = chunk.digest == digest;
                match page {
                    _ if !is_valid => {}
                    Some(id) => store.write_page(id, &chunk)?,
                    None => store_chunk(store, height, index, &chunk)?,
                }
                TaskResult::ChunkStored { peer, height, index, is_valid }
            }
            Task::InstallSnapshot(certificate, genesis, supported_version, change_count, known) => {
                let executor = load_snapshot(
                    store,
                    &genesis,
                    &certificate,
                    supported_version,
                    change_count,
                    known,
                )
                .map(Box::new);
                if executor.is_ok() {
                    store.commit_snapshot(&certificate)?;
                }
                TaskResult::SnapshotInstalled(certificate, executor)
            }
            Task::LinkChunks(certificate) => TaskResult::ChunksLinked {
                height: certificate.manifest.height,
                missing: link_chunks(store, &certificate.manifest),
            },
            Task::StorePages(certificate, missing, pages) => TaskResult::PagesStored {
                height: certificate.manifest.height,
                indexes: store_pages(store, &certificate.manifest, missing, &pages)?,
            },
            Task::FillHistory(blocks, committee) => {
                TaskResult::HistoryFilled(store_blocks(store, &committee, blocks)?)
            }
        }))
    }
}
