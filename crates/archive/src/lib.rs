//! A member's archive: its history segments in a directory or an S3 bucket. See `docs/archive.md`.
//!
//! | Module | Job |
//! |---|---|
//! | `store` | The objects: identity, segment files and the record of what is verified |
//! | `read_ahead` | Few large reads for a scan of many small blocks |
//! | `reader` | Blocks and index searches over all segments |
//! | `remote` | Byte ranges of segment files, for the own replica and for other members' archives |
//! | `assembly` | Builds a member's segment from sources that may be damaged or may lie |
//! | `archiver` | Decides what to upload, scrub and repair |

mod archiver;
mod assembly;
mod config;
mod legacy;
mod read_ahead;
mod reader;
mod remote;
mod status;
mod store;

pub use archiver::{ArchiveProcess, Member};
pub use assembly::{LocalHistory, RemittanceCollector};
pub use config::ArchiveConfig;
pub use legacy::LegacyArchiveReader;
pub use reader::{ArchiveReader, PeerCatalog, SegmentCatalog};
pub use remote::{
    ARCHIVE_PROTOCOL, LocalArchive, connect_to_peers, forward_peer, read_peer_access,
};
pub use status::{ArchiveStatus, CheckDepth, CheckResult};
pub use store::{ArchiveIdentity, ArchiveStore};

type Heights = std::ops::RangeInclusive<wulan_types::Height>;
type HeightSet = rangemap::RangeInclusiveSet<wulan_types::Height>;
