//! Sampled runs. `docs/simulator.md` has the commands for the large sweeps.

use std::fs::read_dir;
use std::path::Path;

use wulan_lab::simulation::{Plan, SampleOptions, run_plan, run_sweep, sample_plan};
use wulan_types::{LATEST_RULES_VERSION, RulesVersion};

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

/// Runs the plans of the directory `name`, under `rules_version` instead of their own if it is set.
fn run_plans_without_marks(name: &str, rules_version: Option<RulesVersion>) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/simulation").join(name);
    let mut failures = Vec::new();
    for path in read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        let mut plan = Plan::read_file(&path).unwrap();
        plan.parameters.rules_version = rules_version.or(plan.parameters.rules_version);
        let check = run_plan(&plan, false).summary.check;
        failures.extend((!check.passed).then(|| format!("{path:?}: {:?}\n", check.violations)));
    }
    assert!(failures.is_empty(), "{}", failures.concat());
}

/// These no longer reach their coverage marks, but their faults must still be survived.
#[test]
fn replaced_plans_still_pass() {
    run_plans_without_marks("replaced_plans", None);
}

#[test]
fn seeds_that_once_failed_pass() {
    run_plans_without_marks("seed_plans", None);
}

/// A stored plan has the rules of the release in which it failed.
#[test]
fn stored_plans_pass_under_the_latest_rules() {
    for name in ["plans", "seed_plans"] {
        run_plans_without_marks(name, Some(LATEST_RULES_VERSION));
    }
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
