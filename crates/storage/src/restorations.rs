//! What a data directory records about a continuation from old copies, which abandons a chain.

use std::io;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Height, Micros, decode, encode};

use crate::file_system::allow_missing;
use crate::layout::{Layout, get_abandonment_path};
use crate::{Storage, StorageError};

/// A start, which may have followed a continuation. If an archive has a block above `ledger_height`
/// from before `unix_time`, its blocks above `height` may be abandoned.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Restoration {
    /// The data directory's last certified block at the start, or its first with `repeated_time` if that is lower.
    pub height: Height,
    /// The ledger has no later block from before `unix_time`, except with `repeated_time`. It is at least `height`.
    pub ledger_height: Height,
    /// In microseconds since the Unix epoch.
    pub unix_time: Micros,
    /// The time that the ledger kept until `unix_time`. Only archived blocks after it show a fork.
    pub repeated_time: Option<Micros>,
}

/// Lists them by ascending height. A malformed file has none.
pub(crate) fn read_restorations(layout: &Layout) -> io::Result<Vec<Restoration>> {
    let bytes = allow_missing(layout.file_system.read_file(&layout.get_restorations_path()))?;
    Ok(bytes.and_then(|bytes| decode(&bytes).ok()).unwrap_or_default())
}

/// Fails if the node of `data_directory` has found that the members have another chain.
pub fn reject_abandoned_directory(data_directory: &Path) -> Result<(), StorageError> {
    let path = get_abandonment_path(data_directory);
    if path.exists() { Err(StorageError::AbandonedChain(path)) } else { Ok(()) }
}

impl Storage {
    /// Returns whether a peer has proven a loss, which shows that the chain went on beyond this disk.
    pub fn has_logged_rejoin(&self) -> bool {
        self.has_logged_rejoin.load(Relaxed)
    }

    pub fn record_restoration(&self, restoration: Restoration) -> io::Result<()> {
        let _guard = self.restorations_lock.lock();
        let mut restorations = read_restorations(&self.layout)?;
        let get_key = |own: &Restoration| (own.height, own.ledger_height, own.repeated_time);
        restorations.retain(|own| get_key(own) != get_key(&restoration));
        restorations.push(restoration);
        restorations.sort_by_key(get_key);
        let path = self.layout.get_restorations_path();
        self.layout.file_system.replace_file(&path, &encode(&restorations))
    }
}
