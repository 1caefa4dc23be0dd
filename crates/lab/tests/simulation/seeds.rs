//! Sampled runs. `docs/simulator.md` has the commands for the large sweeps.

use std::fs::read_dir;
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use wulan_lab::simulation::{Plan, RunOutcome, SampleOptions, run_plan, run_sweep, sample_plan};
use wulan_types::LATEST_RULES_VERSION;

#[test]
fn quick_share_passes_and_reaches_rare_situations() {
    let sweep =
        run_sweep(0..100, 2, 1, |seed| sample_plan(seed, SampleOptions::default())).unwrap();
    assert_eq!(sweep.failures, [].into());
    for (name, count) in sweep.coverage.counts {
        assert!(count > 0, "no run reached {name}");
    }
}

/// Runs each plan of the directory `name` that `select_plan` accepts, with its edits, and returns the marks that they miss.
fn run_stored_plans(name: &str, select_plan: impl Fn(&mut Plan) -> bool + Sync) -> String {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/simulation").join(name);
    let paths = Vec::from_iter(read_dir(directory).unwrap().map(|entry| entry.unwrap().path()));
    assert!(!paths.is_empty());
    let run_file = |path: &PathBuf| {
        let mut plan = Plan::read_file(path).unwrap();
        if !select_plan(&mut plan) {
            return (true, String::new(), String::new());
        }
        let RunOutcome { summary, missed_marks, .. } = run_plan(&plan, false);
        let failures = summary.check.violations.iter().map(|text| format!("{path:?}: {text}\n"));
        let misses = missed_marks.iter().map(|mark| format!("{path:?} misses {mark}\n"));
        (summary.check.passed, failures.collect::<String>(), misses.collect::<String>())
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(3).build().unwrap();
    let results: Vec<_> = pool.install(|| paths.par_iter().with_max_len(1).map(run_file).collect());
    let failures = String::from_iter(results.iter().map(|result| result.1.as_str()));
    assert!(results.iter().all(|result| result.0), "{failures}");
    results.into_iter().map(|result| result.2).collect()
}

#[test]
fn plans_that_once_failed_pass() {
    let misses = run_stored_plans("plans", |plan| {
        assert!(!plan.required_marks.is_empty(), "seed {} has no required_marks", plan.seed);
        true
    });
    assert!(
        misses.is_empty(),
        "{misses}If only timing has changed, run: cargo run -p wulan -- lab simulate --refresh-plans crates/lab/tests/simulation/plans"
    );
}

/// These no longer reach their coverage marks, but their faults must still be survived.
#[test]
fn replaced_plans_still_pass() {
    run_stored_plans("replaced_plans", |_| true);
}

#[test]
fn seeds_that_once_failed_pass() {
    run_stored_plans("seed_plans", |_| true);
}

/// A stored plan has the rules of the release in which it failed. One with 31 members takes minutes.
#[test]
fn stored_plans_pass_under_the_latest_rules() {
    run_stored_plans("plans", |plan| {
        plan.parameters.rules_version = Some(LATEST_RULES_VERSION);
        plan.scenario.replicas < 31
    });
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
