//! Where the files of an earlier run are.

use std::path::{Path, PathBuf};

use anyhow::Result;
use wulan_payment_file::{OutputPaths, PaymentList};
use wulan_types::hash_value;

/// The first run moves each old file to its bound path, where only the same list finds it. All
/// messages at one path share theirs, because a UETR names one payment.
pub struct OldPaths {
    pub results: PathBuf,
    pub journal: PathBuf,
    pub bound_results: PathBuf,
    pub bound_journal: PathBuf,
}

impl OldPaths {
    pub fn new(input_path: &Path, list: &PaymentList) -> Result<Self> {
        let OutputPaths { input, results, .. } = OutputPaths::new(input_path)?;
        let prefix = match list.get_declaration() {
            Some(declaration) => {
                format!("old-{:.8}", hash_value("old-run", declaration).to_string())
            }
            None => "old".into(),
        };
        let [bound_results, bound_journal] = ["results.csv", "journal"]
            .map(|end| input.with_added_extension(format!("{prefix}.{end}")));
        Ok(Self {
            results,
            journal: input.with_added_extension("journal"),
            bound_results,
            bound_journal,
        })
    }
}
