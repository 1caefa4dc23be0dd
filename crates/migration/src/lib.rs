//! All code for the rules and disk formats of versions 1 to 4, which `docs/upgrades.md` describes.
//!
//! Only the start of a replica, the audit and the readers of old data call it.

mod disk;
mod history;
mod payment_files;
#[expect(dead_code, reason = "the upgrade that calls it follows")]
mod rules;
pub use history::{LegacyArchive, LegacyDirectory, open_legacy_archive, open_legacy_history};
pub use payment_files::{OldRunOptions, continue_old_run};
