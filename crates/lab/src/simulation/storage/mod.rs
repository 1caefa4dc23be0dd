//! The production storage code on simulated disks: its driver, its faults and its invariants.

mod archive;
mod archive_steps;
mod audit;
mod disk;
mod faults;
mod history_check;
mod model;
mod pruning_check;
mod settings;

pub(super) use archive::Archive;
pub(super) use archive_steps::run_archive;
pub(super) use disk::{Disk, DiskCopy, RecoveredState, StartError};
pub(super) use faults::{end_storage_fault, start_storage_fault};
pub(super) use history_check::HistoryCheck;
pub(super) use model::{CertifiedBlocks, DiskModel};
pub(super) use pruning_check::PruningCheck;
pub use settings::{FileClass, StorageFault, StorageSettings};
