//! Groups the rewards by load, so that only epochs under equal conditions are compared.
//!
//! Faulty banks can change the load in every epoch. So from rules version 4 a change only suspends a
//! group, until its load recurs after the same load as before. Its epochs then inherit equal backlogs.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::Epoch;

use super::rewards::{Comparison, Rewards};
use super::ungrouped_rewards::UngroupedRewards;
use super::{Action, Situation};
use crate::rules::learner::extension::{deserialize_extended, serialize_extended};
use crate::rules::learner::features::are_loads_similar;
use crate::rules::learner::model::Model;

const STATIONARY_SAMPLE_COUNT: usize = 3;
const MAX_SUSPENDED_COUNT: usize = 16;
const MAX_SUSPENSION_EPOCHS: Epoch = 32;

/// The requests a second in the epoch before a group's latest sample, and in that sample.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
struct LoadPair(u32, u32);

impl LoadPair {
    fn is_similar(self, other: Self) -> bool {
        are_loads_similar(self.0, other.0) && are_loads_similar(self.1, other.1)
    }
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
struct LoadGroups {
    active_loads: LoadPair,
    /// The first epoch of the active group's present run.
    resumed_in: Epoch,
    /// The most recent last.
    suspended: Vec<(LoadPair, Rewards)>,
}

#[derive(Debug, Clone, Default)]
pub(super) struct RewardHistory {
    /// The group of the latest epoch.
    pub active: Rewards,
    /// `None` while a change of the load ends the active group, as it always does under version 3.
    groups: Option<LoadGroups>,
    /// `None` under version 3.
    ungrouped: Option<UngroupedRewards>,
}

impl BorshSerialize for RewardHistory {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let extension = self.ungrouped.as_ref().map(|ungrouped| (&self.groups, ungrouped));
        serialize_extended(extension, &self.active, writer)
    }
}

impl BorshDeserialize for RewardHistory {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (extension, active) = deserialize_extended::<(Option<_>, _), _>(reader)?;
        let (groups, ungrouped) = extension.unzip();
        Ok(Self { active, groups: groups.flatten(), ungrouped })
    }
}

impl RewardHistory {
    /// Adds the ending epoch and the new reports. Returns false, and forgets all groups instead,
    /// if that epoch is comparable to no other. The set of live members is no condition, because one
    /// faulty member can change it in every epoch.
    pub fn record_epoch(&mut self, situation: &Situation, model: &Model) -> bool {
        if situation.configuration.rules_version >= 4 {
            self.ungrouped.get_or_insert_default().record_epoch(situation, model);
        }
        let (conditions, epoch) = (model.conditions, situation.input.epoch);
        let loads = LoadPair(situation.previous_requests_per_s, conditions.requests_per_s);
        let is_steady = situation.changes.demand.is_steady();
        let keeps_groups = situation.configuration.rules_version >= 4
            && situation.changes.network.is_steady()
            && !conditions.is_near_overload();
        let previous = self.groups.take();
        let is_sample = !situation.has_failures && (is_steady || keeps_groups);
        let is_continued =
            previous.as_ref().map_or(is_steady, |groups| groups.active_loads.is_similar(loads));
        let can_suspend = keeps_groups && previous.is_some();
        if !(is_sample && (is_continued || can_suspend)) {
            self.active.clear_samples();
        }
        if is_sample && keeps_groups {
            let first = LoadGroups { active_loads: loads, resumed_in: 0, suspended: Vec::new() };
            let mut groups = previous.unwrap_or(first);
            groups.select_group(&mut self.active, loads, epoch);
            for (loads, rewards) in &mut groups.suspended {
                rewards.add_reports(situation, model, loads.1);
            }
            self.groups = Some(groups);
        }
        if is_sample {
            self.active.add_sample(situation, model);
            self.active.add_reports(situation, model, conditions.requests_per_s);
        }
        is_sample
    }

    pub fn start_trial(&mut self, situation: &Situation, action: Action) {
        if let Some(ungrouped) = &mut self.ungrouped {
            ungrouped.start_trial(situation, action);
        }
    }

    /// Returns the running action's lasting error at the present load, or else at all recent loads.
    pub fn find_stationary_error(&self) -> Option<i64> {
        (self.active.find_stationary_error(STATIONARY_SAMPLE_COUNT))
            .or_else(|| self.ungrouped.as_ref()?.find_stationary_error())
    }

    /// Returns the comparison that the latest sample completes, once. One of unequal loads counts
    /// only if the trial's gain over both runs of its baseline `is_significant`.
    pub fn take_comparison(&mut self, is_significant: impl Fn(i64) -> bool) -> Option<Comparison> {
        if let Some(comparison) = self.active.take_comparison() {
            self.ungrouped.iter_mut().for_each(UngroupedRewards::discard_trial);
            return Some(comparison);
        }
        self.ungrouped.as_mut()?.take_comparison().filter(|comparison| {
            comparison.differences_us.iter().all(|difference_us| is_significant(-difference_us))
        })
    }

    /// Returns the highest load to which a step has led more than once, or zero.
    pub fn find_recurring_peak(&self) -> u32 {
        let suspended = self.groups.iter().flat_map(|groups| &groups.suspended);
        let steps = suspended.filter(|(loads, rewards)| {
            !are_loads_similar(loads.0, loads.1) && rewards.get_sample_count() > 1
        });
        steps.map(|(loads, _)| loads.1).max().unwrap_or(0)
    }

    /// Returns by how much the latest error exceeds the previous one, once, if no other load lay between them.
    pub fn take_rise(&mut self) -> Option<i64> {
        self.active.take_rise(self.groups.as_ref().map_or(0, |groups| groups.resumed_in))
    }
}

impl LoadGroups {
    /// Makes `active` the group of `loads`.
    fn select_group(&mut self, active: &mut Rewards, loads: LoadPair, epoch: Epoch) {
        let previous_loads = std::mem::replace(&mut self.active_loads, loads);
        let first_epoch = epoch.saturating_sub(MAX_SUSPENSION_EPOCHS);
        self.suspended.retain(|(_, rewards)| rewards.get_latest_epoch() >= Some(first_epoch));
        if previous_loads.is_similar(loads) {
            return;
        }
        let index = self.suspended.iter().rposition(|(other, _)| other.is_similar(loads));
        let resumed = index.map(|index| self.suspended.remove(index).1).unwrap_or_default();
        self.suspended.push((previous_loads, std::mem::replace(active, resumed)));
        if self.suspended.len() > MAX_SUSPENDED_COUNT {
            self.suspended.remove(0);
        }
        self.resumed_in = epoch;
    }
}
