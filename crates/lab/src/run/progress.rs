//! The live view of a run: one line a second, and the reason for each switch.

use std::path::PathBuf;
use std::sync::Arc;

use tokio::sync::watch;
use wulan_node::history::read_history;
use wulan_types::{Epoch, ProtocolKind, SECOND};

use super::load_process::{LoadProgress, LoadSchedule};
use super::plan::Plan;
use super::sleep_until;
use super::timeline::Statuses;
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

/// Lists the epochs from `first_epoch` on that switched the protocol.
fn list_switches(block_file: PathBuf, first_epoch: Epoch) -> Vec<(Epoch, String)> {
    let blocks = read_history(block_file).map_while(Result::ok);
    let switches = blocks.filter_map(|block| {
        let decision = block.decision?.decision;
        let (epoch, protocol) = (decision.configuration.epoch, decision.configuration.protocol);
        let old_protocol = block.header.protocol;
        (epoch >= first_epoch && protocol != old_protocol).then(|| {
            (epoch, format!("epoch {epoch}: {old_protocol} -> {protocol}: {}", decision.reason))
        })
    });
    switches.collect()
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
    let mut protocol: Option<ProtocolKind> = None;
    let mut next_epoch = 0;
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
        let replicas =
            statuses.values().filter_map(|status| Some(status.borrow().as_ref()?.replica.clone()));
        // The lowest index among equals, because the highest ones have long files with entries.
        if let Some(status) = replicas.rev().max_by_key(|status| status.epoch) {
            line += &format!(
                "  epoch {:>4}  {:<9}  leader {}",
                status.epoch, status.protocol, status.leader
            );
            if protocol.replace(status.protocol) != Some(status.protocol) {
                let block_file = plan.get_block_file(status.replica_id);
                let switches =
                    tokio::task::spawn_blocking(move || list_switches(block_file, next_epoch));
                for (epoch, description) in switches.await.ok()? {
                    println!("       {description}");
                    next_epoch = epoch + 1;
                }
            }
        }
        println!("{line}");
    }
    Some(())
}
