//! Command-line options that modify a scenario.

use anyhow::{Result, ensure};
use wulan_types::Policy;

use super::{FaultTargets, Rate, Scenario};

/// The options that real and simulated runs share.
#[derive(Debug, Clone, clap::Args)]
pub struct ScenarioOptions {
    /// learned, model, forest, rotate or fixed:<protocol>[:full|:coded|:auto]
    #[arg(long, default_value_t = Policy::DEFAULT)]
    pub policy: Policy,
    /// Multiplies every rate
    #[arg(long, default_value_t = 1.0, value_name = "X")]
    pub rate_scale: f64,
    /// Replaces the replica count; sites and faults lose the indexes that no longer exist
    #[arg(long, value_name = "N")]
    pub replicas: Option<usize>,
    /// Replaces the terminal count
    #[arg(long, value_name = "N")]
    pub terminals: Option<u32>,
}

impl Default for ScenarioOptions {
    fn default() -> Self {
        Self { policy: Policy::DEFAULT, rate_scale: 1.0, replicas: None, terminals: None }
    }
}

impl ScenarioOptions {
    /// Returns `scenario` with scaled rates and the replaced counts.
    pub fn apply_overrides(&self, mut scenario: Scenario) -> Result<Scenario> {
        ensure!(
            self.rate_scale.is_finite() && self.rate_scale > 0.0,
            "--rate-scale is {}, expected a positive number",
            self.rate_scale
        );
        scenario.terminals = self.terminals.unwrap_or(scenario.terminals);
        scenario.replicas = self.replicas.unwrap_or(scenario.replicas);
        let replica_count = scenario.replicas;
        let is_member = |id: &u16| usize::from(*id) < replica_count;
        scenario.sites.values_mut().for_each(|ids| ids.retain(is_member));
        for phase in &mut scenario.phases {
            phase.rate = Rate::Ramp(phase.rate.get_bounds().map(|rate| rate * self.rate_scale));
            phase.uplinks.iter_mut().for_each(|uplink| uplink.replicas.retain(is_member));
            phase.faults.retain_mut(|fault| match &mut fault.replicas {
                FaultTargets::Leader => true,
                FaultTargets::List(ids) => {
                    ids.retain(is_member);
                    !ids.is_empty()
                }
            });
        }
        scenario.validate_contents()?;
        Ok(scenario)
    }
}
