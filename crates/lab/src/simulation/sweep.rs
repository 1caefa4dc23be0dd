//! Runs a range of seeds in parallel.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use parking_lot::Mutex;
use wulan_types::Micros;

use super::{Coverage, Plan, run_plan};

/// The combined results of many runs.
#[derive(Debug, Default)]
pub struct Sweep {
    pub run_count: u64,
    /// The violations of each seed that failed.
    pub failures: BTreeMap<u64, Vec<String>>,
    pub coverage: Coverage,
    /// The longest recovery of a run that passed, with its seed.
    pub slowest_recovery: (Micros, u64),
    /// The same for a request on the stable network.
    pub slowest_settlement: (Micros, u64),
    /// The most events in one run, with its seed.
    pub largest_run: (u64, u64),
}

/// Runs the plan of each seed, and starts no further one after `failure_limit` failures.
pub fn run_sweep(
    seeds: Range<u64>,
    thread_count: usize,
    failure_limit: usize,
    create_plan: impl Fn(u64) -> Plan + Sync,
) -> Result<Sweep> {
    let (seeds, sweep) = (Mutex::new(seeds), Mutex::new(Sweep::default()));
    let take_seed = || seeds.lock().next().filter(|_| sweep.lock().failures.len() < failure_limit);
    let run_seeds = || {
        while let Some(seed) = take_seed() {
            let outcome = run_plan(&create_plan(seed), false);
            let mut sweep = sweep.lock();
            sweep.run_count += 1;
            sweep.largest_run = sweep.largest_run.max((outcome.coverage.counts["events"], seed));
            sweep.coverage.merge_coverage(&outcome.coverage);
            if outcome.summary.check.passed {
                sweep.slowest_recovery = sweep.slowest_recovery.max((outcome.recovery_time, seed));
                sweep.slowest_settlement =
                    sweep.slowest_settlement.max((outcome.slowest_settlement, seed));
            } else {
                // An interrupted sweep prints no summary.
                eprintln!("failure with seed {seed}");
                sweep.failures.insert(seed, outcome.summary.check.violations);
            }
        }
    };
    // A pool for each thread keeps the checker's parallel steps on the thread of their run.
    let create_pool = |_| rayon::ThreadPoolBuilder::new().num_threads(1).build();
    let pools = (0..thread_count).map(create_pool).collect::<Result<Vec<_>, _>>()?;
    std::thread::scope(|scope| {
        for pool in &pools {
            scope.spawn(|| pool.install(run_seeds));
        }
    });
    Ok(sweep.into_inner())
}
