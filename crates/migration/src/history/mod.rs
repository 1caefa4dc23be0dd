//! The certified blocks in data directories and archives of disk formats 1 to 4.
//!
//! The storage and the archive process read them through [`wulan_storage::history::LegacyHistory`],
//! and write them into segments.

mod archive;
mod archive_file;
mod directory;
mod payloads;
mod release;
mod slots;
mod tail;
#[cfg(test)]
mod tests;

pub use archive::{LegacyArchive, open_legacy_archive};
pub use directory::{LegacyDirectory, open_legacy_history};
