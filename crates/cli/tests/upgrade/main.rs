//! Upgrades what the replicas of each earlier release stored before they were killed under load.
//!
//! `scripts/check_upgrade.py --sample` wrote the samples, which must not change. In each, banks 1 and 2
//! prune and archive their history, and bank 3 stopped early. In those of versions 1 and 2, bank 0
//! has logged blocks with payments that no other bank has. Version 2 adds partial batches, references,
//! a closed day, and a change of replica keys on each side of the snapshot. Version 3 adds coded
//! batches and a return, and version 4 a final rejection.
#![allow(clippy::unwrap_used)]

/// Declares a module for each sample, with a test for each of the functions.
macro_rules! test_samples {
    ($($module:ident: $sample:ident),+; $names:tt) => {
        $(mod $module { test_samples!(@tests $sample $names); })+
    };
    (@tests $sample:ident [$($name:ident,)+]) => {
        $(#[test] fn $name() { super::$name(crate::$sample) })+
    };
}

mod checks;
mod cluster;
mod faults;
mod full_disks;
mod history_gaps;
mod invented_blocks;
mod legacy_log;
mod logged_votes;
mod recent_releases;
mod reported_logs;
mod stored_data;

use wulan_types::*;

#[derive(Clone, Copy)]
pub struct Sample {
    version: RulesVersion,
    banks: &'static [ReplicaId],
    genesis_balance: u64,
    snapshot_height: Height,
    certified_height: Height,
    /// The last block of bank 0.
    logged_height: Height,
}

impl Sample {
    fn list_banks_except(&self, excluded: ReplicaId) -> Vec<ReplicaId> {
        self.banks.iter().copied().filter(|&bank| bank != excluded).collect()
    }
}

const VERSION_1: Sample = Sample {
    version: 1,
    banks: &[0, 1, 2, 3],
    genesis_balance: 1_000_000,
    snapshot_height: 257,
    certified_height: 261,
    logged_height: 263,
};
const VERSION_2: Sample = Sample {
    version: 2,
    banks: &[0, 1, 2, 3, 4, 5],
    genesis_balance: 1_000_000,
    snapshot_height: 330,
    certified_height: 340,
    logged_height: 341,
};
const VERSION_3: Sample = Sample {
    version: 3,
    genesis_balance: 100_000_000,
    snapshot_height: 390,
    certified_height: 419,
    logged_height: 419,
    ..VERSION_2
};
const VERSION_4: Sample = Sample {
    version: 4,
    snapshot_height: 439,
    certified_height: 449,
    logged_height: 451,
    ..VERSION_3
};
