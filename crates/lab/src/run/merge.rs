//! `lab report`: merges the summaries of a run's hosts.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;

use super::files::list_tree;
use crate::host_summary::HostSummary;
use crate::report::publish_summary;
use crate::summary::Summary;

pub(super) const HOST_SUMMARY_SUFFIX: &str = ".summary.json.gz";

/// The arguments of `lab report`.
#[derive(Debug, Clone, clap::Args)]
pub struct ReportArguments {
    /// The hosts' output directories, or directories that contain them
    #[arg(required = true, value_name = "D")]
    pub directories: Vec<PathBuf>,
    /// Receives summary.json and report.html
    #[arg(long, value_name = "D")]
    pub output_directory: PathBuf,
}

/// Checks the hosts against each other, and writes the summary and the report.
pub fn run_report(arguments: &ReportArguments) -> Result<ExitCode> {
    let mut paths = Vec::new();
    for directory in &arguments.directories {
        ensure!(directory.exists(), "{} does not exist", directory.display());
        let files = list_tree(directory).map(|(path, _)| directory.join(path));
        paths.extend(files.filter(|path| path.to_string_lossy().ends_with(HOST_SUMMARY_SUFFIX)));
    }
    ensure!(!paths.is_empty(), "no host-*{HOST_SUMMARY_SUFFIX} is in {:?}", arguments.directories);
    let read_summary = |path: &PathBuf| {
        let summary =
            std::fs::read(path).map_err(Into::into).and_then(|bytes| HostSummary::decode(&bytes));
        summary.with_context(|| format!("cannot read the host summary {}", path.display()))
    };
    let hosts = paths.par_iter().map(read_summary).collect::<Result<_>>()?;
    publish_summary(&Summary::from_hosts(hosts)?, &arguments.output_directory)
}
