//! Regenerates the stored plans that a change of timing has moved away from their coverage marks.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;

use super::{Plan, SampleOptions, run_plan, sample_plan};

/// How many other seeds of a plan's own faults are tried, and then how many sampled plans.
const RESEEDED_COUNT: u64 = 128;
const SAMPLED_COUNT: u64 = 20_000;
/// The candidates that run in parallel before the search looks at their results.
const CHUNK_LENGTH: usize = 32;

/// Replaces each plan in `directory` that misses a required mark. A plan that fails stays.
pub(super) fn refresh_plans(directory: &Path) -> Result<()> {
    let entries = std::fs::read_dir(directory).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let entries = entries.with_context(|| format!("cannot read {}", directory.display()))?;
    let errors = entries.par_iter().filter_map(|entry| {
        let error = refresh_plan(&entry.path()).err()?;
        Some(format!("{}: {error:#}", entry.path().display()))
    });
    let errors: Vec<_> = errors.collect();
    ensure!(errors.is_empty(), "{}", errors.join("\n"));
    Ok(())
}

fn refresh_plan(path: &Path) -> Result<()> {
    let stored = Plan::read_file(path)?;
    let run_candidate = |&offset: &u64| {
        let plan = create_candidate(&stored, offset);
        let outcome = run_plan(&plan, false);
        let is_decisive = !outcome.summary.check.passed || outcome.missed_marks.is_empty();
        is_decisive.then_some((offset, plan, outcome.summary.check))
    };
    let offsets = Vec::from_iter(1..=RESEEDED_COUNT + SAMPLED_COUNT);
    let (offset, plan, check) = (std::iter::once(&[0][..]).chain(offsets.chunks(CHUNK_LENGTH)))
        .find_map(|chunk| chunk.par_iter().find_map_first(run_candidate))
        .with_context(|| format!("no seed reaches {:?}", stored.required_marks))?;
    if offset > 0 {
        keep_replaced_plan(path, stored.seed)?;
        plan.write_file(path)?;
        println!("replaced {} with seed {}", path.display(), plan.seed);
    }
    ensure!(check.passed, "seed {} fails: {}", plan.seed, check.violations.join("; "));
    Ok(())
}

/// Copies the plan to `replaced_plans` beside its directory, so that its faults are still run.
fn keep_replaced_plan(path: &Path, seed: u64) -> Result<()> {
    let directory = path.with_file_name("../replaced_plans");
    let mut name = format!("{}-{seed}", path.file_stem().unwrap_or_default().display());
    // A sampled plan and a reseeded one can have the same seed.
    while directory.join(format!("{name}.json")).exists() {
        name += "-2";
    }
    let result = std::fs::create_dir_all(&directory)
        .and_then(|()| std::fs::copy(path, directory.join(name + ".json")));
    result.map(drop).with_context(|| format!("cannot write to {}", directory.display()))
}

fn create_candidate(stored: &Plan, offset: u64) -> Plan {
    let seed = stored.seed.wrapping_add(offset);
    if offset <= RESEEDED_COUNT {
        return Plan { seed, ..stored.clone() };
    }
    let options = SampleOptions {
        replica_count: Some(stored.scenario.replicas),
        has_adversary: stored.adversary.is_some(),
        ..SampleOptions::default()
    };
    Plan { required_marks: stored.required_marks.clone(), ..sample_plan(seed, options) }
}
