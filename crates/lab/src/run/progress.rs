//! The live view of a run: one line a second, and the reason for each switch.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, Seek, SeekFrom};
use std::sync::Arc;

use borsh::BorshDeserialize;
use tokio::sync::watch;
use wulan_types::{DecisionRecord, Epoch, EpochConfiguration, ReplicaId, SECOND};

use super::load_process::{LoadProgress, LoadSchedule};
use super::plan::Plan;
use super::sleep_until;
use super::timeline::Statuses;
use crate::records::BlockRecord;
use crate::scenario::{FaultTargets, Phase};
use crate::summary::format_milliseconds;

fn describe_phase(phase: &Phase) -> String {
    let mut text = format!("== {}: round trip {} ms", phase.name, phase.rtt_ms);
    if !phase.links.is_empty() {
        text += " within a site and longer between sites";
    }
    if phase.loss_percent > 0.0 {
        text += &format!(", {}% loss", phase.loss_percent);
    }
    for fault in &phase.faults {
        text += &match &fault.replicas {
            FaultTargets::Leader => format!(", {} at the leader", fault.kind),
            FaultTargets::List(ids) => format!(", {} at replicas {ids:?}", fault.kind),
        };
    }
    text
}

fn describe_choice(configuration: &EpochConfiguration) -> String {
    let EpochConfiguration { protocol, tip_mode, leader_order, .. } = configuration;
    let leader = leader_order.first().copied().unwrap_or_default();
    format!("{protocol}, {tip_mode:?} tips, leader {leader}").to_lowercase()
}

/// Follows the replicas' block files for decisions that change the protocol, tips or leader.
#[derive(Default)]
struct SwitchReader {
    offsets: BTreeMap<ReplicaId, u64>,
    next_epoch: Epoch,
    choice: Option<String>,
}

impl SwitchReader {
    fn list_new_switches(&mut self, plan: &Plan, replica_id: ReplicaId) -> io::Result<Vec<String>> {
        let offset = self.offsets.entry(replica_id).or_default();
        let mut file = BufReader::new(File::open(plan.get_block_file(replica_id))?);
        file.seek(SeekFrom::Start(*offset))?;
        let mut switches = Vec::new();
        while let Ok(frame) = Vec::<u8>::deserialize_reader(&mut file) {
            *offset += (size_of::<u32>() + frame.len()) as u64;
            let block = BlockRecord::try_from_slice(&frame)?;
            let Some(DecisionRecord { decision, .. }) = block.decision.get_record() else {
                continue;
            };
            let next = &decision.configuration;
            if next.epoch < self.next_epoch {
                continue;
            }
            self.next_epoch = next.epoch + 1;
            let choice = describe_choice(next);
            let old_choice = self.choice.replace(choice.clone());
            if old_choice.map_or(next.protocol != block.header.protocol, |old| old != choice) {
                switches.push(format!(
                    "epoch {} switches to {choice}: {}",
                    next.epoch,
                    wulan_learner::describe_reasons(&decision.reasons)
                ));
            }
        }
        Ok(switches)
    }
}

pub(super) async fn print_progress(
    plan: Arc<Plan>,
    statuses: Statuses,
    mut schedule: watch::Receiver<LoadSchedule>,
    progress: watch::Sender<LoadProgress>,
) -> Option<()> {
    let started_at =
        schedule.wait_for(|schedule| schedule.started_at.is_some()).await.ok()?.started_at?;
    let mut phase_index = None;
    let mut switch_reader = SwitchReader::default();
    for second in 0..plan.scenario.get_duration() / SECOND {
        let index = plan.scenario.find_phase(second * SECOND);
        if phase_index.replace(index) != Some(index) {
            println!("{}", describe_phase(&plan.scenario.phases[index]));
        }
        sleep_until(started_at + (second + 1) * SECOND).await;
        let mut latencies = Default::default();
        progress.send_modify(|progress| latencies = std::mem::take(&mut progress.latencies));
        let mut line = format!(
            "{:>4} s {:>7} saved/s  p50 {:>6} ms  p99 {:>6} ms",
            second + 1,
            latencies.saved.get_count(),
            format_milliseconds(latencies.get_percentile_ms(0.5)),
            format_milliseconds(latencies.get_percentile_ms(0.99))
        );
        let mut replicas =
            statuses.values().filter_map(|status| Some(status.borrow().as_ref()?.replica.clone()));
        // The first that answers, because the last ones have long block files with entries.
        if let Some(status) = replicas.find(|status| status.is_ready) {
            line += &format!(
                "  epoch {:>4}  {:<9}  leader {}",
                status.epoch, status.protocol, status.leader
            );
            let switches = switch_reader.list_new_switches(&plan, status.replica_id);
            switches.iter().flatten().for_each(|switch| println!("       {switch}"));
        }
        println!("{line}");
    }
    Some(())
}
