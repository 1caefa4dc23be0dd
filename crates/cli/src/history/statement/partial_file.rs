//! An output file that gets its name only when it is complete, and that a later process can continue.
//!
//! `NAME.wulan-partial` has the bytes. `NAME.wulan-checkpoint` has the length and the checksum of a
//! prefix of them, and the writer's state after it.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tempfile::TempPath;

use crate::files::replace_json_file;

const READ_BUFFER_BYTES: usize = 1024 * 1024;

#[derive(Serialize, Deserialize)]
struct Checkpoint<S> {
    length: u64,
    checksum: u32,
    state: S,
}

/// Dropping it deletes the file, unless that has a checkpoint.
pub(super) struct PartialFile {
    partial_path: TempPath,
    file: File,
    path: PathBuf,
    checkpoint_path: PathBuf,
    hasher: crc32fast::Hasher,
}

impl PartialFile {
    pub fn open(path: &Path) -> Result<Self> {
        let [partial_path, checkpoint_path] =
            ["wulan-partial", "wulan-checkpoint"].map(|own| path.with_added_extension(own));
        let file = (File::options().read(true).write(true).create(true).truncate(false))
            .mode(0o600)
            .custom_flags(rustix::fs::OFlags::NOFOLLOW.bits() as i32)
            .open(&partial_path)
            .with_context(|| format!("cannot create {}", path.display()))?;
        file.try_lock().with_context(|| format!("another process writes {}", path.display()))?;
        let mut partial_path = TempPath::try_from_path(partial_path)?;
        partial_path.disable_cleanup(checkpoint_path.exists());
        Ok(Self { file, path: path.into(), partial_path, checkpoint_path, hasher: <_>::default() })
    }

    /// Continues at the checkpoint and returns its state, if `is_usable` accepts that and the bytes
    /// are intact. Otherwise it empties the file.
    pub fn resume_writing<S: DeserializeOwned>(
        &mut self,
        is_usable: impl FnOnce(&S) -> bool,
    ) -> Result<Option<S>> {
        let bytes = fs::read(&self.checkpoint_path).unwrap_or_default();
        let checkpoint = serde_json::from_slice::<Checkpoint<S>>(&bytes).ok().filter(|own| {
            is_usable(&own.state) && self.compute_checksum(own.length) == Some(own.checksum)
        });
        let (length, checksum) =
            checkpoint.as_ref().map_or((0, 0), |own| (own.length, own.checksum));
        if checkpoint.is_none() {
            _ = fs::remove_file(&self.checkpoint_path);
            self.partial_path.disable_cleanup(false);
        }
        self.file.set_len(length)?;
        self.file.seek(SeekFrom::End(0))?;
        self.hasher = crc32fast::Hasher::new_with_initial(checksum);
        Ok(checkpoint.map(|own| own.state))
    }

    /// Returns `None` unless the first `length` bytes are readable.
    fn compute_checksum(&self, length: u64) -> Option<u32> {
        let mut input = BufReader::with_capacity(READ_BUFFER_BYTES, &self.file).take(length);
        let mut hasher = crc32fast::Hasher::new();
        while input.limit() > 0 {
            let bytes = input.fill_buf().ok().filter(|bytes| !bytes.is_empty())?;
            let byte_count = bytes.len();
            hasher.update(bytes);
            input.consume(byte_count);
        }
        Some(hasher.finalize())
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.hasher.update(bytes);
        self.file.write_all(bytes).with_context(|| format!("cannot write {}", self.path.display()))
    }

    pub fn save_checkpoint(&mut self, state: impl Serialize) -> Result<()> {
        self.file.sync_data()?;
        let (length, checksum) = (self.file.stream_position()?, self.hasher.clone().finalize());
        replace_json_file(&self.checkpoint_path, &Checkpoint { length, checksum, state })?;
        self.partial_path.disable_cleanup(true);
        Ok(())
    }

    /// Gives the file its name, which must not exist.
    pub fn publish_file(self) -> Result<()> {
        self.file.sync_data()?;
        (self.partial_path.persist_noclobber(&self.path))
            .with_context(|| format!("cannot create {}", self.path.display()))?;
        _ = fs::remove_file(&self.checkpoint_path);
        Ok(())
    }
}

#[test]
fn only_an_intact_prefix_with_a_usable_state_is_continued() {
    for (stored, is_usable, expected) in
        [("abc-", true, "abcd"), ("abc-", false, "d"), ("aXc-", true, "d"), ("ab", true, "d")]
    {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("day.csv");
        let mut file = PartialFile::open(&path).unwrap();
        assert!(PartialFile::open(&path).is_err());
        file.append_bytes(b"abc").and_then(|()| file.save_checkpoint(3)).unwrap();
        fs::write(&file.partial_path, stored).unwrap();
        drop(file);
        let mut file = PartialFile::open(&path).unwrap();
        let state: Option<u8> = file.resume_writing(|_| is_usable).unwrap();
        assert_eq!(state, (expected == "abcd").then_some(3));
        file.append_bytes(b"d").and_then(|()| file.publish_file()).unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), expected);
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
    }
}
