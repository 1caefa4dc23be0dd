//! Each member's latest report, with every field clipped.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{DecisionInput, Epoch, Micros, Report};

use crate::rules::learner::extension::{deserialize_extended, serialize_extended};

/// The clip for every reported duration. It also stands for "unreachable" and "missing".
pub(crate) const MAX_DELAY_US: u32 = 8_000_000;
/// The clip for a leader's reported excess delay, unless the reporter has also complained about it.
pub(crate) const MAX_EXPLAINED_EXCESS_US: Micros = 50_000;
/// The most epochs by which a report in use lags the decision.
pub(crate) const MAX_REPORT_AGE: Epoch = 4;

#[derive(Debug, Clone)]
pub(crate) struct ReportTable {
    /// By member. Each vector in a report is empty or has one element for each member.
    pub reports: Vec<Option<Report>>,
    /// `None` under rules version 3.
    pub latest_epochs: Option<LatestEpochs>,
}

#[derive(Debug, Clone)]
pub(crate) struct LatestEpochs {
    /// The first epoch under rules version 4.
    pub activation_epoch: Epoch,
    /// The epoch of each member's latest report, however old, or 0 if none is recorded.
    pub by_member: Vec<Epoch>,
}

impl BorshSerialize for LatestEpochs {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let activation_epoch = Some(self.activation_epoch).filter(|&epoch| epoch > 0);
        serialize_extended(activation_epoch, &self.by_member, writer)
    }
}

impl BorshDeserialize for LatestEpochs {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (activation_epoch, by_member) = deserialize_extended(reader)?;
        Ok(Self { activation_epoch: activation_epoch.unwrap_or(0), by_member })
    }
}

impl BorshSerialize for ReportTable {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        serialize_extended(self.latest_epochs.as_ref(), &self.reports, writer)
    }
}

impl BorshDeserialize for ReportTable {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (latest_epochs, reports) = deserialize_extended(reader)?;
        Ok(Self { reports, latest_epochs })
    }
}

impl ReportTable {
    pub fn new(replica_count: usize) -> Self {
        Self { reports: vec![None; replica_count], latest_epochs: None }
    }

    /// Stores the reports of `input`, and returns the members whose report is new.
    pub fn add_reports(&mut self, input: &DecisionInput) -> Vec<usize> {
        let replica_count = self.reports.len();
        let epochs = input.epoch.saturating_sub(MAX_REPORT_AGE)..=input.epoch;
        for slot in &mut self.reports {
            slot.take_if(|report| !epochs.contains(&report.epoch));
        }
        let mut members = Vec::new();
        for signed in input.reports.iter().filter(|signed| epochs.contains(&signed.value.epoch)) {
            let member = usize::from(signed.signer);
            if let Some(slot) = self.reports.get_mut(member)
                && slot.as_ref().is_none_or(|report| report.epoch < signed.value.epoch)
                && !members.contains(&member)
            {
                *slot = Some(clip_report(&signed.value, replica_count));
                members.push(member);
            }
        }
        members
    }

    pub fn update_latest_epochs(&mut self, current_epoch: Epoch) {
        let latest_epochs = self.latest_epochs.get_or_insert_with(|| LatestEpochs {
            activation_epoch: current_epoch,
            by_member: vec![0; self.reports.len()],
        });
        for (epoch, report) in latest_epochs.by_member.iter_mut().zip(&self.reports) {
            *epoch = report.as_ref().map_or(*epoch, |report| report.epoch);
        }
    }

    pub fn get_report(&self, member: usize) -> Option<&Report> {
        self.reports.get(member)?.as_ref()
    }

    pub fn iterate_reports(&self) -> impl Iterator<Item = (usize, &Report)> {
        (self.reports.iter().enumerate())
            .filter_map(|(member, report)| Some((member, report.as_ref()?)))
    }
}

fn clip_vector<T: Ord + Copy>(values: &[T], replica_count: usize, limit: T) -> Vec<T> {
    if values.len() != replica_count {
        return Vec::new();
    }
    values.iter().map(|&value| value.min(limit)).collect()
}

fn clip_report(report: &Report, replica_count: usize) -> Report {
    Report {
        round_trip_us: clip_vector(&report.round_trip_us, replica_count, MAX_DELAY_US),
        loss_ppm: clip_vector(&report.loss_ppm, replica_count, 1_000_000),
        vote_lag_us: clip_vector(&report.vote_lag_us, replica_count, MAX_DELAY_US),
        lane_fetch_counts: clip_vector(&report.lane_fetch_counts, replica_count, u16::MAX),
        cpu_permille: report.cpu_permille.min(1_000),
        sync_us: report.sync_us.min(MAX_DELAY_US),
        median_latency_us: report.median_latency_us.min(MAX_DELAY_US),
        tail_latency_us: report.tail_latency_us.min(MAX_DELAY_US),
        fast_commit_permille: report.fast_commit_permille.min(1_000),
        proposal_gap_us: report.proposal_gap_us.min(MAX_DELAY_US),
        egress_permille: report.egress_permille.min(1_000),
        egress_queue_us: report.egress_queue_us.min(MAX_DELAY_US),
        round_lag_us: clip_vector(&report.round_lag_us, replica_count, MAX_DELAY_US),
        blocked_view: report.blocked_view.clone().filter(|view| view.lanes.len() <= replica_count),
        ..*report
    }
}
