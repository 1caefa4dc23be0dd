//! The starts on a copy of the data directory. If the consortium has continued from such copies,
//! an archive's blocks between the copy's last one and that start belong to an abandoned chain.

use std::io;
use std::sync::atomic::Ordering::Relaxed;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Height, Micros, decode, encode};

use crate::Storage;
use crate::file_system::allow_missing;
use crate::layout::Layout;

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Restoration {
    /// The copy's last certified block.
    pub height: Height,
    /// Of the latest start at that height, in microseconds since the Unix epoch.
    pub unix_time: Micros,
}

/// Lists them by ascending height. A malformed file has none.
pub(crate) fn read_restorations(layout: &Layout) -> io::Result<Vec<Restoration>> {
    let bytes = allow_missing(layout.file_system.read_file(&layout.get_restorations_path()))?;
    Ok(bytes.and_then(|bytes| decode(&bytes).ok()).unwrap_or_default())
}

impl Storage {
    /// Records the start on a copy, once the replica votes. A logged rejoin shows that the other
    /// members have kept the chain beyond the copy, so then it records nothing.
    pub fn record_restoration(&self, restoration: Restoration) -> io::Result<()> {
        if self.has_logged_rejoin.load(Relaxed) {
            return Ok(());
        }
        let mut restorations = read_restorations(&self.layout)?;
        restorations.retain(|own| own.height < restoration.height);
        restorations.push(restoration);
        let path = self.layout.get_restorations_path();
        self.layout.file_system.replace_file(&path, &encode(&restorations))
    }
}
