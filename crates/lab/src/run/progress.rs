//! The live view of a run: one line a second, and the reason for each change.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, Seek, SeekFrom};
use std::sync::Arc;

use borsh::BorshDeserialize;
use tokio::sync::watch;
use wulan_node::{ChangeTracker, TimelineEvent};
use wulan_types::{Height, Leadership, ReplicaId, SECOND};

use super::load_process::{LoadProgress, LoadSchedule};
use super::plan::Plan;
use super::timeline::Statuses;
use crate::clock::sleep_until;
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
    if let Some(bandwidth_mbit) = phase.bandwidth_mbit {
        text += &format!(", {bandwidth_mbit:.0} Mbit/s for each replica");
    }
    for fault in &phase.faults {
        text += &match &fault.replicas {
            FaultTargets::Leader => format!(", {} at the leader", fault.kind),
            FaultTargets::List(ids) => format!(", {} at replicas {ids:?}", fault.kind),
        };
    }
    text
}

/// Follows the replicas' block files for the rows that the dashboard and the report list too.
#[derive(Default)]
struct EventReader {
    offsets: BTreeMap<ReplicaId, u64>,
    height: Height,
    tracker: ChangeTracker,
}

impl EventReader {
    fn list_new_events(
        &mut self,
        plan: &Plan,
        replica_id: ReplicaId,
    ) -> io::Result<Vec<TimelineEvent>> {
        let offset = self.offsets.entry(replica_id).or_default();
        let mut file = BufReader::new(File::open(plan.get_block_file(replica_id))?);
        file.seek(SeekFrom::Start(*offset))?;
        let mut events = Vec::new();
        while let Ok(frame) = Vec::<u8>::deserialize_reader(&mut file) {
            *offset += (size_of::<u32>() + frame.len()) as u64;
            let block = BlockRecord::try_from_slice(&frame)?;
            if block.header.height > self.height {
                self.height = block.header.height;
                events.extend(self.tracker.observe_block(
                    &block.header,
                    block.proposer,
                    &block.decision,
                ));
            }
        }
        Ok(events)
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
    let mut event_reader = EventReader::default();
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
            line += &format!("  epoch {:>4}  {}", status.epoch, status.protocol);
            if status.protocol.get_leadership() != Leadership::Fallback || status.view > 0 {
                line += &format!(", leader {}", status.leader);
            }
            for event in event_reader.list_new_events(&plan, status.node_id).unwrap_or_default() {
                println!("       epoch {} {}", event.epoch, event.describe_change());
            }
        }
        println!("{line}");
    }
    Some(())
}
