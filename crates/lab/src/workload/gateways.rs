//! The gateways of the workload. They are evenly spaced terminals of their bank, which send its
//! `gateway_fraction` of the transfers on top of their own requests.

use std::collections::BTreeMap;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use wulan_types::ReplicaId;

use super::{TerminalIndex, Workload};
use crate::scenario::WorkloadMix;

/// A bank has one gateway for each such rate of its peak.
const RATE_PER_GATEWAY: f64 = 30_000.0;

impl WorkloadMix {
    /// Returns the share of all requests that gateways send.
    fn get_gateway_share(&self) -> f64 {
        self.gateway_fraction * (1.0 - self.read_fraction)
    }

    /// Maps `uniform` to a selector of the operation, so that gateways send no reads and all
    /// senders together have a uniform one.
    pub(super) fn scale_selector(&self, uniform: f64, is_gateway: bool) -> f64 {
        let (read_fraction, gateway_share) = (self.read_fraction, self.get_gateway_share());
        let selector = uniform * (1.0 - gateway_share);
        if is_gateway {
            read_fraction + uniform * (1.0 - read_fraction)
        } else if selector < read_fraction || gateway_share == 0.0 {
            selector
        } else {
            read_fraction + (selector - read_fraction) / (1.0 - self.gateway_fraction)
        }
    }
}

impl Workload {
    /// Lists the terminals of `bank` that are its gateways.
    pub fn list_gateways(&self, bank: ReplicaId) -> Vec<TerminalIndex> {
        let (scenario, terminals) = (&self.scenario, self.get_terminals(bank));
        if scenario.workload.gateway_fraction == 0.0 {
            return Vec::new();
        }
        let rates = scenario.phases.iter().flat_map(|phase| phase.rate.get_bounds());
        let peak_rate = rates.fold(0.0, f64::max) * self.get_bank_share(bank);
        let count = ((peak_rate / RATE_PER_GATEWAY).ceil() as usize).max(1).min(terminals.len());
        (0..count).map(|index| terminals.start + (index * terminals.len() / count) as u32).collect()
    }

    pub fn is_gateway(&self, terminal: TerminalIndex) -> bool {
        self.list_gateways(self.get_bank(terminal)).contains(&terminal)
    }

    fn get_bank_share(&self, bank: ReplicaId) -> f64 {
        self.get_terminals(bank).len() as f64 / f64::from(self.scenario.terminals)
    }

    /// Returns the share of the scenario's rate that `terminal` sends as a gateway.
    fn get_gateway_rate_share(&self, terminal: TerminalIndex) -> f64 {
        let bank = self.get_bank(terminal);
        let gateways = self.list_gateways(bank);
        if !gateways.contains(&terminal) {
            return 0.0;
        }
        self.scenario.workload.get_gateway_share() * self.get_bank_share(bank)
            / gateways.len() as f64
    }

    /// Assigns each gateway among `terminals` to one of `bin_count` hosts or threads, the busiest
    /// first and each to the least loaded.
    pub fn distribute_gateways(
        &self,
        terminals: impl Iterator<Item = TerminalIndex>,
        bin_count: usize,
    ) -> BTreeMap<TerminalIndex, usize> {
        let gateways = terminals.filter(|&terminal| self.is_gateway(terminal));
        let mut gateways = Vec::from_iter(
            gateways.map(|terminal| (self.get_gateway_rate_share(terminal), terminal)),
        );
        gateways.sort_by(|left, right| right.0.total_cmp(&left.0));
        let mut loads = vec![0.0_f64; bin_count];
        let assign_gateway = |(share, terminal)| {
            let bin =
                (0..bin_count).min_by(|&left, &right| loads[left].total_cmp(&loads[right]))?;
            loads[bin] += share;
            Some((terminal, bin))
        };
        gateways.into_iter().filter_map(assign_gateway).collect()
    }

    /// Returns the share of the scenario's rate that `terminals` send together.
    pub fn compute_rate_share(&self, terminals: &[TerminalIndex]) -> f64 {
        let own_share = terminals.len() as f64 / f64::from(self.scenario.terminals);
        own_share * (1.0 - self.scenario.workload.get_gateway_share())
            + terminals.iter().map(|&terminal| self.get_gateway_rate_share(terminal)).sum::<f64>()
    }
}

/// Chooses who sends each arrival of a set of terminals.
#[derive(Debug, Clone)]
pub(super) struct SenderSampler {
    terminals: Vec<TerminalIndex>,
    /// Each with the sum of the rate shares up to its own.
    gateways: Vec<(TerminalIndex, f64)>,
    pub rate_share: f64,
}

impl SenderSampler {
    pub fn new(workload: &Workload, terminals: Vec<TerminalIndex>) -> Self {
        let gateways = terminals.iter().filter(|&&terminal| workload.is_gateway(terminal));
        let gateways = gateways.scan(0.0, |sum, &terminal| {
            *sum += workload.get_gateway_rate_share(terminal);
            Some((terminal, *sum))
        });
        let (gateways, rate_share) = (gateways.collect(), workload.compute_rate_share(&terminals));
        Self { terminals, gateways, rate_share }
    }

    /// Returns a terminal, and whether it sends as a gateway.
    pub fn sample_sender(&self, rng: &mut ChaCha8Rng) -> (TerminalIndex, bool) {
        // Without gateways nothing is drawn, so that stored plans keep their workloads.
        if !self.gateways.is_empty() {
            let share = rng.random::<f64>() * self.rate_share;
            let index = self.gateways.partition_point(|&(_, sum)| sum <= share);
            if let Some(&(terminal, _)) = self.gateways.get(index) {
                return (terminal, true);
            }
        }
        (self.terminals[rng.random_range(0..self.terminals.len())], false)
    }
}
