//! All code for the rules and disk formats of versions 1 to 4, which `docs/upgrades.md` describes.
//!
//! Only the start of a replica, the audit and the readers of old data call it.

mod config;
mod disk;
mod explanation;
mod history;
mod learners;
#[cfg(test)]
mod ledger_tests;
mod payment_files;
mod rules;
mod upgrade;

pub use config::{RemovedSettings, convert_config};
pub use explanation::explain_block_decision;
pub use history::{LegacyArchive, LegacyDirectory, open_legacy_archive, open_legacy_history};
pub use learners::{create_first_learner, decode_stored_learner};
pub use payment_files::{OldRunOptions, continue_old_run};
pub use upgrade::{
    Upgrade, UpgradeResponder, UpgradeSetup, is_upgrade_message, is_upgrade_pending,
};
