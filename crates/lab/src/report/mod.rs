//! The output directory's `summary.json` and self-contained `report.html`.

mod chart;
mod page;
mod run_page;

use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Result};

use crate::summary::Summary;

pub use chart::{Band, Chart, Scale, Series};
pub use page::{COLORS, render_page, render_table};
pub use run_page::{describe_setup, list_bands};

/// Writes `contents` to `name` in `output_directory`, which is created if necessary.
pub fn write_output(output_directory: &Path, name: &str, contents: impl AsRef<[u8]>) -> Result<()> {
    let path = output_directory.join(name);
    std::fs::create_dir_all(output_directory)
        .and_then(|()| std::fs::write(&path, contents))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Writes `summary.json` and `report.html`.
pub fn write_report(summary: &Summary, output_directory: &Path) -> Result<()> {
    write_output(output_directory, "summary.json", serde_json::to_string_pretty(summary)?)?;
    write_output(output_directory, "report.html", run_page::render_run(summary))
}

/// Writes the report, prints the summary, and returns success only if the check passed.
pub fn publish_summary(summary: &Summary, output_directory: &Path) -> Result<ExitCode> {
    write_report(summary, output_directory)?;
    println!("{summary}report: {}", output_directory.join("report.html").display());
    println!("{}", summary.format_last_line());
    Ok(if summary.check.passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
