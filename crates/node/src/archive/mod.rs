//! The archive process of a home directory, and the replica's link to it.

mod link;
mod process;

pub(crate) use self::link::ArchiveLink;
pub use self::process::{
    create_archive, has_archive, open_imported_archive, run_archive, start_archive,
};
