//! Errors that stop a replica or keep it from starting.

use std::io;
use std::path::{Path, PathBuf};

use wulan_types::{Digest, ReplicaId};

use crate::FORMAT_VERSION;

use crate::file_system::{DESCRIPTOR_ERROR_KIND, is_descriptor_error};

/// Why storage cannot be opened, written or read.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("invalid storage configuration: {0}")]
    InvalidConfig(String),
    #[error("another process holds the lock of the data directory {0}")]
    Locked(PathBuf),
    #[error("{path} belongs to cluster {found}, expected cluster {expected}")]
    WrongCluster { path: PathBuf, found: Digest, expected: Digest },
    #[error(
        "{path} belongs to member {found}, expected member {expected}; never start a replica on another member's data"
    )]
    WrongMember { path: PathBuf, found: ReplicaId, expected: ReplicaId },
    #[error(
        "{path} has format version {found}, expected {FORMAT_VERSION}; {}",
        if *found > FORMAT_VERSION {
            "a newer release has activated its rules, so start that release on this directory"
        } else {
            "a start of the replica converts an earlier version"
        }
    )]
    UnsupportedVersion { path: PathBuf, found: u32 },
    #[error(
        "{0} is missing or damaged; start the replica with an empty data directory to restore its state from its peers"
    )]
    InvalidManifest(PathBuf),
    #[error(
        "marker_file {0} is damaged or is not a marker; correct the setting, or delete the file if the data directory is current or empty"
    )]
    InvalidMarker(PathBuf),
    #[error(
        "the members have abandoned blocks of this data directory; start the observer with an empty one, or delete {0} to read the abandoned blocks"
    )]
    AbandonedChain(PathBuf),
}

/// Adds a path to an I/O error and keeps its kind.
pub(crate) trait PathContext<T> {
    fn with_path(self, path: &Path) -> io::Result<T>;
}

impl<T, E: Into<io::Error>> PathContext<T> for Result<T, E> {
    fn with_path(self, path: &Path) -> io::Result<T> {
        self.map_err(|error| {
            let error = error.into();
            let kind =
                if is_descriptor_error(&error) { DESCRIPTOR_ERROR_KIND } else { error.kind() };
            io::Error::new(kind, format!("{}: {error}", path.display()))
        })
    }
}

pub(crate) fn create_data_error(message: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.into())
}
