//! Reads the files of disk formats 1 to 4. Nothing here writes.

pub(crate) mod files;
pub(crate) mod frame;
pub(crate) mod layout;
pub(crate) mod manifest;
pub(crate) mod packed_block;
pub(crate) mod records;
pub(crate) mod segment_scan;

/// The subdirectory of a data directory into which the first start moves the legacy files.
pub(crate) const LEGACY_DIRECTORY: &str = "legacy";
