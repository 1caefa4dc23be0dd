//! Snapshot chunks, one file each. Snapshots share an unchanged chunk through a hard link.
//!
//! A file has a `Chunk` frame, and may have a `ChunkPrefix` frame after it.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;

use bytes::Bytes;
use parking_lot::Mutex;
use wulan_types::{
    Chunk, ChunkRange, Digest, Height, SnapshotCertificate, SnapshotManifest, encode, hash_chunk,
};

use crate::error::{PathContext, create_data_error};
use crate::file_system::{File, OpenMode, allow_missing};
use crate::frame::{FrameGroup, FrameKind, HEADER_BYTES, Marker, read_frame};
use crate::history::is_transient_error;
use crate::layout::Layout;
use crate::manifest::StoredSnapshot;

/// A shared chunk is never written again, so it is read back once in this many snapshots.
const SCRUB_PERIOD: u8 = 64;

/// The payload of a `ChunkPrefix` frame: the digest of the chunk, and the length and CRC-32 of its prefix.
type Prefix = (Digest, u32, u32);
const PREFIX_FRAME_BYTES: usize = HEADER_BYTES + size_of::<Prefix>();

/// The stored chunks by digest. A chunk that it lacks is only written again.
#[derive(Default)]
struct ChunkIndex {
    /// Each chunk's index and the length of its file.
    snapshots: BTreeMap<Height, BTreeMap<Digest, (u32, u64)>>,
    /// Selects the chunks that the next snapshot reads back.
    scrub_phase: u8,
    /// The latest snapshot that may have a chunk in which the scrub has found damage.
    damaged_height: Option<Height>,
}

impl ChunkIndex {
    fn insert_chunk(&mut self, height: Height, index: u32, digest: Digest, length: u64) {
        self.snapshots.entry(height).or_default().insert(digest, (index, length));
    }

    fn find_chunk(&self, digest: &Digest) -> Option<(Height, (u32, u64))> {
        let mut snapshots = self.snapshots.iter().rev();
        snapshots.find_map(|(&height, indexes)| Some((height, *indexes.get(digest)?)))
    }

    fn find_digest(&self, height: Height, index: u32) -> Option<Digest> {
        let mut chunks = self.snapshots.get(&height).into_iter().flatten();
        chunks.find(|&(_, &(other, _))| other == index).map(|(&digest, _)| digest)
    }

    /// Forgets a damaged chunk in every snapshot, since they may all link to one file.
    fn remove_chunk(&mut self, height: Height, index: u32) {
        if let Some(digest) = self.find_digest(height, index) {
            self.snapshots.values_mut().for_each(|indexes| _ = indexes.remove(&digest));
        }
    }

    fn is_scrub_due(&self, digest: &Digest) -> bool {
        digest.0[0] % SCRUB_PERIOD == self.scrub_phase
    }
}

/// An unreadable sector is damage, whereas a file that cannot be opened may be intact.
fn convert_to_damage(error: io::Error) -> io::Error {
    create_data_error(error.to_string())
}

pub(crate) struct ChunkStore {
    layout: Layout,
    chunk_index: Mutex<ChunkIndex>,
}

impl ChunkStore {
    pub fn new(layout: Layout) -> Self {
        Self { layout, chunk_index: Mutex::default() }
    }

    fn get_snapshot_directory(&self, height: Height) -> PathBuf {
        self.layout.get_snapshots_directory().join(format!("{height:012}"))
    }

    fn get_chunk_path(&self, height: Height, index: u32) -> PathBuf {
        self.get_snapshot_directory(height).join(format!("{index:06}.chunk"))
    }

    fn get_chunk_marker(&self) -> Marker {
        self.layout.derive_seed("chunk").to_le_bytes()
    }

    fn get_certificate_path(&self, height: Height) -> PathBuf {
        self.get_snapshot_directory(height).join("certificate")
    }

    /// Returns the digest by which the manifest names the file.
    pub fn write_certificate(&self, certificate: &SnapshotCertificate) -> io::Result<Digest> {
        let (path, bytes) =
            (self.get_certificate_path(certificate.manifest.height), encode(certificate));
        self.layout.create_parents(&path)?;
        self.layout.file_system.replace_file(&path, &bytes).map(|()| hash_chunk(&bytes))
    }

    pub fn read_certificate(&self, snapshot: &StoredSnapshot) -> io::Result<SnapshotCertificate> {
        let path = self.get_certificate_path(snapshot.height);
        let (file, mut bytes) =
            (self.layout.file_system.open_file(&path, OpenMode::Read)?, Vec::new());
        file.read_intact_sectors(&mut bytes).map_err(convert_to_damage)?;
        if hash_chunk(&bytes) != snapshot.certificate_digest {
            return Err(create_data_error("the digest differs from the manifest's"))
                .with_path(&path);
        }
        borsh::from_slice(&bytes)
    }

    /// Lets later snapshots link to a valid chunk.
    fn index_chunk(&self, height: Height, index: u32, digest: Digest) {
        let length = self.layout.file_system.get_file_length(&self.get_chunk_path(height, index));
        self.chunk_index.lock().insert_chunk(height, index, digest, length.unwrap_or(0));
    }

    pub fn write_chunk(
        &self,
        height: Height,
        index: u32,
        chunk: &Chunk,
        prefix_length: Option<usize>,
    ) -> io::Result<()> {
        if self.link_chunk(height, index, &chunk.digest) {
            return Ok(());
        }
        // The file is missing if a commit of a newer snapshot has deleted the directory.
        if allow_missing(self.write_file(height, index, chunk, prefix_length))?.is_some() {
            self.index_chunk(height, index, chunk.digest);
        }
        Ok(())
    }

    fn write_file(
        &self,
        height: Height,
        index: u32,
        chunk: &Chunk,
        prefix_length: Option<usize>,
    ) -> io::Result<()> {
        let (file_system, path) = (&self.layout.file_system, self.get_chunk_path(height, index));
        // A restarted replica writes the snapshots of replayed heights again.
        if let Some(file) = allow_missing(file_system.open_file(&path, OpenMode::Read))? {
            file.sync_data()?;
            // The cached pages may be those of a failed sync.
            file.evict_pages();
            if self.read_chunk(height, index).is_ok_and(|bytes| bytes == chunk.bytes) {
                return Ok(());
            }
            // Another snapshot may link to the old file, so it must not be overwritten.
            file_system.remove_file(&path)?;
        }
        let mut group = FrameGroup::new(self.get_chunk_marker(), 0);
        group.push_frame(FrameKind::Chunk, chunk.bytes.clone())?;
        if let Some(length) = prefix_length {
            let prefix: Prefix =
                (chunk.digest, length as u32, crc32fast::hash(&chunk.bytes[..length]));
            group.push_frame(FrameKind::ChunkPrefix, encode(&prefix))?;
        }
        self.layout.create_parents(&path)?;
        let file = file_system.open_file(&path, OpenMode::Create)?;
        // The sync paces the snapshot: a log sync never queues behind more than one chunk.
        group.write_frames(&*file).and_then(|()| file.sync_data())
    }

    /// Every failure yields false, after which the caller writes or fetches the chunk.
    pub fn link_chunk(&self, height: Height, index: u32, digest: &Digest) -> bool {
        let chunk_index = self.chunk_index.lock();
        let (source, is_scrub_due) =
            (chunk_index.find_chunk(digest), chunk_index.is_scrub_due(digest));
        drop(chunk_index);
        let Some((source_height, (source_index, length))) = source else { return false };
        let source_path = self.get_chunk_path(source_height, source_index);
        let path = self.get_chunk_path(height, index);
        let Ok(metadata) = self.layout.file_system.get_metadata(&source_path) else { return false };
        let is_trusted = metadata.length == length && !is_scrub_due;
        let link_file = || self.layout.file_system.link_file(&source_path, &path);
        let is_linked = (is_trusted
            || self.verify_chunk(source_height, source_index, digest).is_ok())
            && (source_path == path
                || link_file().is_ok()
                || self.layout.create_parents(&path).and_then(|()| link_file()).is_ok());
        if is_linked {
            self.chunk_index.lock().insert_chunk(height, index, *digest, metadata.length);
        }
        is_linked
    }

    /// A peer may ask for a file that is being written. So a chunk is forgotten only if a read
    /// fails that began after the chunk was indexed.
    pub fn read_chunk(&self, height: Height, index: u32) -> io::Result<Bytes> {
        let path = self.get_chunk_path(height, index);
        let read_file = || -> io::Result<io::Result<Bytes>> {
            let file = self.layout.file_system.open_file(&path, OpenMode::Read)?;
            let result = read_frame(&*file, self.get_chunk_marker(), 0, FrameKind::Chunk);
            Ok(result.map_err(convert_to_damage).with_path(&path))
        };
        let result = read_file()?;
        if result.is_ok() || self.chunk_index.lock().find_digest(height, index).is_none() {
            return result;
        }
        read_file()?.inspect_err(|_| self.chunk_index.lock().remove_chunk(height, index))
    }

    fn read_verified_prefix(&self, file: &dyn File) -> Option<Chunk> {
        let offset = file.get_metadata().ok()?.length.checked_sub(PREFIX_FRAME_BYTES as u64)?;
        let payload =
            read_frame(file, self.get_chunk_marker(), offset, FrameKind::ChunkPrefix).ok()?;
        let (digest, length, checksum): Prefix = borsh::from_slice(&payload).ok()?;
        let mut bytes = vec![0; length as usize];
        file.read_exact_at(&mut bytes, HEADER_BYTES as u64).ok()?;
        (crc32fast::hash(&bytes) == checksum).then(|| Chunk { bytes: bytes.into(), digest })
    }

    /// Returns the whole chunk unless it has an intact prefix.
    pub fn read_prefix(&self, height: Height, index: u32) -> io::Result<Chunk> {
        let file = self
            .layout
            .file_system
            .open_file(&self.get_chunk_path(height, index), OpenMode::Read)?;
        self.read_verified_prefix(&*file)
            .map_or_else(|| self.read_chunk(height, index).map(Chunk::new), Ok)
    }

    fn get_damage_marker_path(&self) -> PathBuf {
        self.layout.root.join("snapshots.damaged")
    }

    /// It needs no sync: without the marker, the same read fails again.
    pub fn mark_damage(&self) {
        if let Err(error) =
            self.layout.file_system.open_file(&self.get_damage_marker_path(), OpenMode::Create)
        {
            tracing::error!(%error, "cannot record the damage of a snapshot");
        }
    }

    /// Due once a committed snapshot is known to lack the damage.
    pub fn clear_damage(&self) {
        self.layout.file_system.remove_file(&self.get_damage_marker_path()).ok();
    }

    pub fn has_damage_marker(&self) -> io::Result<bool> {
        self.layout.file_system.has_entry(&self.get_damage_marker_path())
    }

    /// A checksum does not depend on the position, so it passes the bytes of another chunk.
    fn verify_chunk(&self, height: Height, index: u32, digest: &Digest) -> io::Result<()> {
        if hash_chunk(&self.read_chunk(height, index)?) == *digest {
            return Ok(());
        }
        self.chunk_index.lock().remove_chunk(height, index);
        Err(create_data_error(format!("the chunk does not have the digest {digest}")))
            .with_path(&self.get_chunk_path(height, index))
    }

    pub fn read_range(&self, (digest, range): &ChunkRange) -> io::Result<Bytes> {
        let location = self.chunk_index.lock().find_chunk(digest);
        let (height, (index, _)) = location
            .ok_or_else(|| io::Error::other(format!("no snapshot has an intact chunk {digest}")))?;
        let (path, mut bytes) = (self.get_chunk_path(height, index), vec![0; range.len()]);
        let file = self.layout.file_system.open_file(&path, OpenMode::Read)?;
        file.read_exact_at(&mut bytes, (HEADER_BYTES + range.start) as u64)?;
        Ok(bytes.into())
    }

    /// Returns the digest and the file length of each chunk of the snapshot at `height`.
    pub fn list_chunks(&self, height: Height) -> Vec<(Digest, u64)> {
        let chunk_index = self.chunk_index.lock();
        let chunks = chunk_index.snapshots.get(&height).into_iter().flatten();
        chunks.map(|(&digest, &(_, length))| (digest, length)).collect()
    }

    /// Verifies the latest copy of a chunk. A failed read is damage only if `is_last_attempt`.
    pub fn scrub_chunk(&self, digest: &Digest, is_last_attempt: bool) -> io::Result<()> {
        let find_chunk = || self.chunk_index.lock().find_chunk(digest);
        let Some(location @ (height, (index, _))) = find_chunk() else { return Ok(()) };
        let path = self.get_chunk_path(height, index);
        let is_intact = || {
            let file = self.layout.file_system.open_file(&path, OpenMode::Read);
            let Some(file) = allow_missing(file)? else { return Ok(false) };
            file.evict_pages();
            match read_frame(&*file, self.get_chunk_marker(), 0, FrameKind::Chunk) {
                Err(error) if is_transient_error(&error) && !is_last_attempt => Err(error),
                result => Ok(result.is_ok_and(|bytes| hash_chunk(&bytes) == *digest)),
            }
        };
        // A commit may have deleted that snapshot.
        if !is_intact().with_path(&path)? && find_chunk() == Some(location) {
            tracing::error!(height, index, "a chunk of the snapshot is damaged");
            let mut chunk_index = self.chunk_index.lock();
            chunk_index.remove_chunk(height, index);
            chunk_index.damaged_height = chunk_index.snapshots.keys().next_back().copied();
            drop(chunk_index);
            self.mark_damage();
        }
        Ok(())
    }

    /// Returns whether the scrub has found damage in the snapshot at `height`. A later one writes
    /// the chunk again, or stops the replica if it is a page of references.
    pub fn is_snapshot_damaged(&self, height: Height) -> bool {
        self.chunk_index.lock().damaged_height >= Some(height)
    }

    /// Checks the chunks of a committed snapshot. The valid ones can be linked even if one is not.
    pub fn index_chunks(
        &self,
        manifest: &SnapshotManifest,
        trusts_prefixes: bool,
    ) -> io::Result<()> {
        let (height, digests) =
            (manifest.height, Vec::from_iter((0..).zip(&manifest.chunk_digests)));
        let results = self.layout.file_system.read_in_parallel(&digests, |&(index, digest)| {
            if !trusts_prefixes || self.read_prefix(height, index)?.digest != *digest {
                self.verify_chunk(height, index, digest)?;
            }
            self.index_chunk(height, index, *digest);
            Ok(())
        });
        results.into_iter().collect()
    }

    /// Makes the names of a snapshot's chunks durable. Fails if one is missing.
    pub fn sync_snapshot(&self, manifest: &SnapshotManifest) -> io::Result<()> {
        for index in 0..manifest.chunk_digests.len() as u32 {
            // Its contents were synced when they were written.
            let path = self.get_chunk_path(manifest.height, index);
            self.layout.file_system.get_metadata(&path)?;
        }
        if !manifest.chunk_digests.is_empty() {
            let directory = self.get_snapshot_directory(manifest.height);
            self.layout.file_system.sync_directory(&directory)?;
            self.layout.file_system.sync_parent(&directory)?;
        }
        Ok(())
    }

    /// Deletes the snapshots whose height fails `is_kept`.
    pub fn retain_snapshots(&self, is_kept: impl Fn(Height) -> bool) -> io::Result<()> {
        let file_system = &self.layout.file_system;
        let directories =
            file_system.list_numbered_entries(&self.layout.get_snapshots_directory())?;
        for (height, path) in directories.into_iter().filter(|&(height, _)| !is_kept(height)) {
            self.chunk_index.lock().snapshots.remove(&height);
            // A job may be adding chunks to it. The next commit tries again.
            if let Err(error) = file_system.remove_directory(&path) {
                tracing::warn!(height, %error, "cannot delete an old snapshot");
            }
        }
        Ok(())
    }

    /// Makes the next snapshot read back other shared chunks than the last one did.
    pub fn advance_scrub(&self) {
        let scrub_phase = &mut self.chunk_index.lock().scrub_phase;
        *scrub_phase = (*scrub_phase + 1) % SCRUB_PERIOD;
    }
}
