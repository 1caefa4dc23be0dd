//! The options that state a retention, in a genesis and in a proposal.

use anyhow::Result;
use clap::Args;
use wulan_types::{Height, RetentionPolicy};

#[derive(Args)]
pub struct InitialRetentionArguments {
    /// Delete history of this age, once a quorum has archived it [default: delete nothing]
    #[arg(long = "retention-s", value_name = "SECONDS")]
    duration_s: Option<u64>,
    #[command(flatten)]
    options: RetentionOptions,
}

#[derive(Args)]
pub struct ProposedRetentionArguments {
    /// Delete history of this age, once a quorum has archived it
    #[arg(long, value_name = "SECONDS", required_unless_present = "forever")]
    duration_s: Option<u64>,
    /// Delete nothing
    #[arg(long, conflicts_with_all = ["duration_s", "waive_archives", "first_retained_old_height"])]
    forever: bool,
    /// The blocks of earlier releases below this height count as expired [default: they age from the upgrade on]
    #[arg(long, value_name = "HEIGHT")]
    first_retained_old_height: Option<Height>,
    #[command(flatten)]
    options: RetentionOptions,
}

#[derive(Args)]
struct RetentionOptions {
    /// Delete history even if no archive has it
    #[arg(long, requires = "duration_s")]
    waive_archives: bool,
    /// The longest that a segment stays open, and so waits for the archives
    #[arg(long, value_name = "SECONDS", default_value_t = RetentionPolicy::default().max_segment_duration_s)]
    max_segment_duration_s: u64,
    /// The history for which each member has disk space; near it, the largest users are refused [default: no limit]
    #[arg(long, value_name = "BYTES")]
    quota_bytes: Option<u64>,
}

impl RetentionOptions {
    fn create_policy(&self, duration_s: Option<u64>) -> Result<RetentionPolicy> {
        let policy = RetentionPolicy {
            duration_s,
            waives_archives: self.waive_archives,
            max_segment_duration_s: self.max_segment_duration_s,
            quota_bytes: self.quota_bytes,
            first_retained_old_height: 0,
        };
        policy.validate_ranges().map_err(anyhow::Error::msg)?;
        Ok(policy)
    }
}

impl InitialRetentionArguments {
    /// Returns `None` for the default policy, which a genesis omits.
    pub fn create_policy(&self) -> Result<Option<RetentionPolicy>> {
        let policy = self.options.create_policy(self.duration_s)?;
        Ok(Some(policy).filter(|policy| *policy != RetentionPolicy::default()))
    }
}

impl ProposedRetentionArguments {
    pub fn create_policy(&self) -> Result<RetentionPolicy> {
        Ok(RetentionPolicy {
            first_retained_old_height: self.first_retained_old_height.unwrap_or(0),
            ..self.options.create_policy(self.duration_s)?
        })
    }
}
