//! Drawn runs. `docs/simulator.md` has the commands for the large sweeps.

use wulan_lab::simulation::{DrawOptions, draw_plan, run_plan, run_sweep};

/// Every seed that has ever failed, with its `--replicas`.
const FAILED_SEEDS: [(Option<usize>, u64); 15] = [
    (Some(4), 59_814),
    (Some(4), 308),
    (Some(4), 415),
    (Some(4), 547),
    (Some(4), 954),
    (Some(4), 1_734),
    (Some(4), 3_810),
    (None, 39),
    (Some(4), 6_641),
    (Some(4), 8_154),
    (Some(4), 16_839),
    (Some(4), 18_006),
    (Some(4), 22_942),
    (Some(7), 6_748),
    (Some(4), 40_772),
];

#[test]
fn quick_share_passes_and_reaches_rare_situations() {
    let sweep = run_sweep(0..100, 2, 1, |seed| draw_plan(seed, DrawOptions::default())).unwrap();
    assert_eq!(sweep.failures, [].into());
    for (name, count) in sweep.coverage.counts {
        assert!(count > 0, "no run reached {name}");
    }
}

#[test]
fn seeds_that_once_failed_pass() {
    for (replica_count, seed) in FAILED_SEEDS {
        let options = DrawOptions { replica_count, ..Default::default() };
        let check = run_plan(&draw_plan(seed, options), false).summary.check;
        assert!(check.passed, "seed {seed} of {replica_count:?} replicas: {:?}", check.violations);
    }
}

#[test]
fn one_seed_repeats_exactly() {
    let options = DrawOptions { replica_count: Some(4), ..Default::default() };
    let compute_fingerprint = |seed| run_plan(&draw_plan(seed, options), false).fingerprint;
    let fingerprints = [100, 101, 102, 103, 104].map(compute_fingerprint);
    assert_eq!(fingerprints, [100, 101, 102, 103, 104].map(compute_fingerprint));
    assert_ne!(fingerprints[0], fingerprints[1]);
}

#[test]
fn seed_that_failed_with_ten_liars_passes() {
    let options =
        DrawOptions { replica_count: Some(31), has_all_liars: true, ..Default::default() };
    let check = run_plan(&draw_plan(73, options), false).summary.check;
    assert!(check.passed, "{:?}", check.violations);
}
