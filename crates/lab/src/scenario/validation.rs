//! Range and consistency checks of a scenario.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use wulan_types::{
    MAX_REPLICAS, MAX_REQUEST_BYTES, MIN_REPLICAS, ReplicaId, TRANSFER_OVERHEAD_BYTES,
};

use super::{Fault, FaultKind, FaultTargets, Phase, Scenario};

const DURATION_S: RangeInclusive<f64> = 0.001..=86_400.0;
const BANDWIDTH_MBIT: RangeInclusive<f64> = 0.001..=1_000_000.0;
const DELAY_MS: RangeInclusive<f64> = 0.0..=60_000.0;

fn check_range<T: PartialOrd + Display>(
    key: &str,
    value: impl Into<Option<T>>,
    range: RangeInclusive<T>,
) -> Result<()> {
    if let Some(value) = value.into() {
        let (start, end) = (range.start(), range.end());
        ensure!(range.contains(&value), "{key} is {value}, expected {start} to {end}");
    }
    Ok(())
}

fn check_link(rtt: Option<f64>, jitter: Option<f64>, loss: Option<f64>) -> Result<()> {
    check_range("rtt_ms", rtt, DELAY_MS)?;
    check_range("jitter_ms", jitter, DELAY_MS)?;
    check_range("loss_percent", loss, 0.0..=100.0)
}

impl Scenario {
    /// Checks every value's range, and every reference to a replica or a site.
    pub fn validate_contents(&self) -> Result<()> {
        check_range("replicas", self.replicas, MIN_REPLICAS..=MAX_REPLICAS)?;
        check_range("terminals", self.terminals, 1..=1_000_000)?;
        check_range("accounts", self.accounts, self.replicas as u32..=100_000_000)?;
        let request_sizes = TRANSFER_OVERHEAD_BYTES..=MAX_REQUEST_BYTES;
        check_range("request_bytes", self.request_bytes, request_sizes)?;
        let mix = &self.workload;
        check_range("account_zipf", mix.account_zipf, 0.0..=10.0)?;
        check_range("bank_zipf", mix.bank_zipf, 0.0..=10.0)?;
        check_range("retry_fraction", mix.retry_fraction, 0.0..=1.0)?;
        check_range("read_fraction", mix.read_fraction, 0.0..=1.0)?;
        check_range("overdraft_fraction", mix.overdraft_fraction, 0.0..=1.0)?;
        check_range("reference_fraction", mix.reference_fraction, 0.0..=1.0)?;
        check_range("reference_reuse_fraction", mix.reference_reuse_fraction, 0.0..=1.0)?;
        check_range(
            "reference_late_repeat_fraction",
            mix.reference_late_repeat_fraction,
            0.0..=1.0,
        )?;
        check_range("reference_terms_fraction", mix.reference_terms_fraction, 0.0..=1.0)?;
        if let Some(lifetime_s) = mix.reference_lifetime_s {
            let max_lifetime_s = (wulan_types::MAX_REFERENCE_WINDOW / wulan_types::SECOND) as f64;
            check_range("reference_lifetime_s", lifetime_s, 1.0..=max_lifetime_s)?;
        }
        if let Some(back_office) = self.back_office {
            check_range("retention_s", back_office.retention_s, 1..=86_400)?;
            check_range("day_s", back_office.day_s, 1..=86_400)?;
        }
        check_range("gateway_fraction", mix.gateway_fraction, 0.0..=1.0)?;
        check_range("two_phase_fraction", mix.two_phase_fraction, 0.0..=1.0)?;
        check_range("two_phase_decline_fraction", mix.two_phase_decline_fraction, 0.0..=1.0)?;
        let max_fraction = 1.0 - mix.two_phase_decline_fraction;
        check_range(
            "two_phase_timeout_fraction",
            mix.two_phase_timeout_fraction,
            0.0..=max_fraction,
        )?;
        if let Some(timeout_s) = mix.acceptance_timeout_s {
            let max_timeout_s = (wulan_types::MAX_ACCEPTANCE_TIMEOUT / wulan_types::SECOND) as f64;
            check_range("acceptance_timeout_s", timeout_s, 1.0..=max_timeout_s)?;
        }
        let special_fraction = mix.read_fraction + mix.overdraft_fraction;
        check_range("read_fraction + overdraft_fraction", special_fraction, 0.0..=1.0)?;
        self.check_replica_ids(self.sites.values().flatten()).context("in [sites]")?;
        ensure!(!self.phases.is_empty(), "the scenario has no [[phase]]");
        self.phases.iter().try_for_each(|phase| {
            self.check_phase(phase).with_context(|| format!("in phase {:?}", phase.name))
        })
    }

    fn check_replica_ids<'a>(&self, ids: impl IntoIterator<Item = &'a ReplicaId>) -> Result<()> {
        let mut seen_ids = BTreeSet::new();
        for &id in ids {
            check_range("replica index", usize::from(id), 0..=self.replicas - 1)?;
            ensure!(seen_ids.insert(id), "replica index {id} appears twice");
        }
        Ok(())
    }

    fn check_phase(&self, phase: &Phase) -> Result<()> {
        check_range("duration_s", phase.duration_s, DURATION_S)?;
        for rate in phase.rate.get_bounds() {
            check_range("rate", rate, 0.0..=10_000_000.0)?;
        }
        check_link(Some(phase.rtt_ms), Some(phase.jitter_ms), Some(phase.loss_percent))?;
        check_range("bandwidth_mbit", phase.bandwidth_mbit, BANDWIDTH_MBIT)?;
        check_range("loss_burst_ms", phase.loss_burst_ms, DELAY_MS)?;
        self.check_replica_ids(phase.uplinks.iter().flat_map(|uplink| &uplink.replicas))?;
        for uplink in &phase.uplinks {
            check_range("bandwidth_mbit", uplink.bandwidth_mbit, BANDWIDTH_MBIT)?;
        }
        for id in 0..self.replicas as ReplicaId {
            check_range("queue_bytes", phase.get_queue_bytes(id), 0..=1 << 32)?;
        }
        let mut site_pairs = BTreeSet::new();
        for link in &phase.links {
            let [left, right] = &link.between;
            for site in [left, right] {
                ensure!(self.sites.contains_key(site), "site {site:?} is not in [sites]");
            }
            ensure!(
                site_pairs.insert((left.min(right), left.max(right))),
                "the link between {left:?} and {right:?} appears twice"
            );
            check_link(link.rtt_ms, link.jitter_ms, link.loss_percent)?;
            check_range("loss_burst_ms", link.loss_burst_ms, DELAY_MS)?;
            check_range("forward_delay_percent", link.forward_delay_percent, 0.0..=100.0)?;
            check_range("reverse_loss_percent", link.reverse_loss_percent, 0.0..=100.0)?;
            ensure!(
                left != right || link.forward_delay_percent.or(link.reverse_loss_percent).is_none(),
                "the links inside {left:?} have no direction for forward_delay_percent or reverse_loss_percent"
            );
        }
        phase.faults.iter().try_for_each(|fault| {
            self.check_fault(phase, fault).with_context(|| format!("in fault {}", fault.kind))
        })
    }

    fn check_fault(&self, phase: &Phase, fault: &Fault) -> Result<()> {
        if let FaultTargets::List(ids) = &fault.replicas {
            ensure!(!ids.is_empty(), "replicas is empty");
            self.check_replica_ids(ids)?;
        }
        ensure!(
            (0.0..phase.duration_s).contains(&fault.at_s),
            "at_s is {}, expected at least 0 and less than duration_s {}",
            fault.at_s,
            phase.duration_s
        );
        check_range("for_s", fault.for_s, DURATION_S)?;
        check_range("delay_ms", fault.delay_ms, DELAY_MS)?;
        ensure!(
            if fault.delay_ms.is_some() {
                fault.kind.permits_delay()
            } else {
                !fault.kind.has_delay()
            },
            "delay_ms is required for slow_leader, slow_votes, slow_lanes, slow_fast_path, slow_rounds, slow_disk and stalled_disk, and otherwise valid only for withhold_data and withhold_acks"
        );
        ensure!(
            fault.victims.is_none() || fault.kind == FaultKind::WithholdData,
            "victims is valid only for withhold_data"
        );
        ensure!(
            fault.audience.is_some() == (fault.kind == FaultKind::WithholdAcks),
            "audience is required for withhold_acks, and valid for no other kind"
        );
        check_range("cpu_percent", fault.cpu_percent, 1.0..=100.0)?;
        ensure!(
            fault.cpu_percent.is_some() == (fault.kind == FaultKind::SlowHost),
            "cpu_percent is required for slow_host, and valid for no other kind"
        );
        ensure!(
            fault.strategy.is_some() == (fault.kind == FaultKind::LieMetrics),
            "strategy is required for lie_metrics, and valid for no other kind"
        );
        Ok(())
    }
}
