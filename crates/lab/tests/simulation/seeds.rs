//! Sampled runs. `docs/simulator.md` has the commands for the large sweeps.

use std::fs::read_dir;
use std::path::Path;

use wulan_lab::simulation::{Plan, SampleOptions, run_plan, run_sweep, sample_plan};

#[test]
fn quick_share_passes_and_reaches_rare_situations() {
    let sweep =
        run_sweep(0..100, 2, 1, |seed| sample_plan(seed, SampleOptions::default())).unwrap();
    assert_eq!(sweep.failures, [].into());
    for (name, count) in sweep.coverage.counts {
        assert!(count > 0, "no run reached {name}");
    }
}

#[test]
fn plans_that_once_failed_pass() {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/simulation/plans");
    let paths: Vec<_> = read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(!paths.is_empty());
    let mut misses = Vec::new();
    for path in paths {
        let plan = Plan::read_file(&path).unwrap();
        assert!(!plan.required_marks.is_empty(), "{path:?} has no required_marks");
        let outcome = run_plan(&plan, false);
        assert!(outcome.summary.check.passed, "{path:?}: {:?}", outcome.summary.check.violations);
        misses.extend(outcome.missed_marks.iter().map(|name| format!("{path:?} misses {name}\n")));
    }
    assert!(
        misses.is_empty(),
        "{}If only timing has changed, run: cargo run -p wulan -- lab simulate --refresh-plans {directory}",
        misses.concat()
    );
}

fn run_plans_without_marks(name: &str) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/simulation").join(name);
    for path in read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        let check = run_plan(&Plan::read_file(&path).unwrap(), false).summary.check;
        assert!(check.passed, "{path:?}: {:?}", check.violations);
    }
}

/// These no longer reach their coverage marks, but their faults must still be survived.
#[test]
fn replaced_plans_still_pass() {
    run_plans_without_marks("replaced_plans");
}

#[test]
fn seeds_that_once_failed_pass() {
    run_plans_without_marks("seed_plans");
}

#[test]
fn stored_plan_repeats_its_run() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for seed in 0..5 {
        let plan = sample_plan(seed, SampleOptions::default());
        plan.write_file(file.path()).unwrap();
        let plans = [Plan::read_file(file.path()).unwrap(), plan];
        let [stored, expected] = plans.map(|plan| run_plan(&plan, false).fingerprint);
        assert_eq!(stored, expected, "seed {seed}");
    }
}

#[test]
fn one_seed_repeats_exactly() {
    let options = SampleOptions { replica_count: Some(4), ..Default::default() };
    let compute_fingerprint = |seed| run_plan(&sample_plan(seed, options), false).fingerprint;
    let fingerprints = [100, 101, 102, 103, 104].map(compute_fingerprint);
    assert_eq!(fingerprints, [100, 101, 102, 103, 104].map(compute_fingerprint));
    assert_ne!(fingerprints[0], fingerprints[1]);
}
