//! `.payloads` files, which hold the batches and requests that arrived after their block.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::BorshDeserialize;
use wulan_storage::history::StoredBlock;
use wulan_types::{Batch, BatchForm, BatchId, Digest, Height, ReplicaId, Request};

use crate::disk::files::{PathContext, allow_missing};
use crate::disk::frame::{FrameKind, HEADER_BYTES, Marker, read_frame};
use crate::disk::segment_scan::list_file_frames;

pub(super) const EXTENSION: &str = "payloads";
const MARKER: Marker = *b"WULANPL1";
/// Stands for the height of a batch whose block a snapshot has skipped.
const UNKNOWN_HEIGHT: Height = 0;

/// Starts a frame's payload: the height, and the batch's digest or zero for single requests.
type FrameKey = (Height, Digest);

#[derive(BorshDeserialize)]
enum Payload {
    Batch(Arc<Batch>),
    Requests(Vec<Request>),
    /// Not read, because decoding the members' shards yields the same proofs.
    InconsistencyProofs,
}

/// Converts invalid bytes to `None`. Other errors may be transient, so they must delay the
/// conversion instead of omitting the data.
pub(super) fn skip_damage<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof) => {
            tracing::warn!(%error, "a file of an earlier release is damaged");
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// Replaces `batch` with `other` if that is a more complete form of it for `owner`.
pub(super) fn merge_forms(batch: &mut Arc<Batch>, other: Arc<Batch>, owner: Option<ReplicaId>) {
    // An archive that was copied from another member has that member's shards.
    let get_rank = |batch: &Batch| {
        let has_share = owner.is_none_or(|owner| batch.contains_share(owner));
        (batch.is_full(), has_share, batch.get_form() != BatchForm::Compact)
    };
    if other.id == batch.id && get_rank(&other) > get_rank(batch) {
        *batch = other;
    }
}

pub(super) struct PayloadFile {
    path: PathBuf,
    file: File,
    offsets: BTreeMap<FrameKey, Vec<u64>>,
}

impl PayloadFile {
    /// Returns `None` if the file does not exist.
    pub fn open_file(path: &Path) -> io::Result<Option<Self>> {
        let Some(file) = allow_missing(File::open(path)).with_path(path)? else { return Ok(None) };
        let mut offsets = BTreeMap::<_, Vec<_>>::new();
        for (header, offset) in list_file_frames(&file, MARKER).with_path(path)?.frames {
            let mut key = [0; size_of::<FrameKey>()];
            let result = file.read_exact_at(&mut key, offset + HEADER_BYTES as u64);
            if skip_damage(result.with_path(path))?.is_some() && header.kind == FrameKind::Payload {
                offsets.entry(borsh::from_slice(&key)?).or_default().push(offset);
            }
        }
        Ok(Some(Self { path: path.into(), file, offsets }))
    }

    fn read_payloads(&self, first_key: FrameKey, last_key: FrameKey) -> io::Result<Vec<Payload>> {
        let read_payload = |&offset| {
            let bytes = read_frame(&self.file, MARKER, offset, FrameKind::Payload)?;
            <(FrameKey, Payload)>::deserialize(&mut &bytes[..]).map(|(_, payload)| payload)
        };
        (self.offsets.range(first_key..=last_key).flat_map(|(_, offsets)| offsets))
            .filter_map(|offset| {
                skip_damage(read_payload(offset).with_path(&self.path)).transpose()
            })
            .collect()
    }

    /// Adds the file's batches and requests of the block to `stored`.
    pub fn complete_block(
        &self,
        stored: &mut StoredBlock,
        owner: Option<ReplicaId>,
    ) -> io::Result<()> {
        let height = stored.get_height();
        for payload in
            self.read_payloads((height, Digest::default()), (height, Digest([u8::MAX; 32])))?
        {
            match payload {
                Payload::Batch(other) => {
                    if let Some(batch) =
                        stored.batches.iter_mut().find(|batch| batch.id == other.id)
                    {
                        merge_forms(batch, other, owner);
                    }
                }
                Payload::Requests(requests) => stored.requests.extend(requests),
                Payload::InconsistencyProofs => {}
            }
        }
        if !stored.requests.is_empty() {
            let mut digests: BTreeSet<_> =
                stored.block.entries.iter().map(|entry| entry.request_digest).collect();
            stored.requests.retain(|request| digests.remove(&request.digest));
        }
        Ok(())
    }

    /// Reads the forms of batch `id` from `skipped.payloads`.
    pub fn read_skipped_forms(&self, id: &BatchId) -> io::Result<Vec<Arc<Batch>>> {
        let key = (UNKNOWN_HEIGHT, id.digest);
        let batches =
            self.read_payloads(key, key)?.into_iter().filter_map(|payload| match payload {
                Payload::Batch(batch) if batch.id == *id => Some(batch),
                _ => None,
            });
        Ok(batches.collect())
    }
}
