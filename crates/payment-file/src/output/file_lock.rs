//! An exclusive lock that ends with its owner.

use std::fs::{File, TryLockError};

/// Closing the file would not release the lock while a forked child shares the descriptor.
pub struct FileLock(File);

impl FileLock {
    pub fn acquire_lock(file: &File) -> Result<Self, TryLockError> {
        let file = file.try_clone().map_err(TryLockError::Error)?;
        file.try_lock()?;
        Ok(Self(file))
    }
}

impl Drop for FileLock {
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

#[test]
fn a_shared_descriptor_does_not_keep_the_lock() -> anyhow::Result<()> {
    let file = tempfile::NamedTempFile::new()?;
    let lock = FileLock::acquire_lock(file.as_file())?;
    assert!(file.reopen()?.try_lock().is_err());
    drop(lock);
    Ok(file.reopen()?.try_lock()?)
}
