//! Owners that give shards to too few of 7 members, of which any 3 decode. Member 0 leads first.

use std::collections::BTreeSet;

use wulan_consensus::Message;
use wulan_lab::scenario::{FaultKind, Rate};
use wulan_lab::simulation::{NEVER, Plan, Transit};
use wulan_replica::PeerMessage;
use wulan_types::{Epoch, MILLISECOND, Micros, Policy, ProtocolKind, Replication, SECOND, View};

use crate::support::{add_disruption, create_fault, create_plan, mark_byzantine, run_scripted};

const OWNERS: [u16; 2] = [5, 6];

pub fn create_coded_plan(protocol: ProtocolKind, duration: Micros) -> Plan {
    let mut plan = create_plan(7, Policy::FixedWith(protocol, Replication::Coded), duration);
    plan.scenario.request_bytes = 1_024;
    plan.parameters.epoch_duration_us = SECOND / 2;
    plan
}

/// The views that members have entered, and the longest time without a new block.
#[derive(Default)]
struct ProgressLog {
    views: BTreeSet<(Epoch, View)>,
    height: u64,
    executed_at: Micros,
    longest_gap: Micros,
}

impl ProgressLog {
    fn record_message(&mut self, transit: &Transit) {
        match &transit.message {
            PeerMessage::Consensus { epoch, message: Message::ViewChange(change) } => {
                self.views.insert((*epoch, change.report.value.view));
            }
            PeerMessage::HeaderSignature(signature) if signature.height > self.height => {
                self.longest_gap = self.longest_gap.max(transit.time - self.executed_at);
                (self.height, self.executed_at) = (signature.height, transit.time);
            }
            _ => {}
        }
    }
}

/// Crashes the owners during a send to `receiver_count` members. Returns the views that follow,
/// and the epochs in which the owners have signed round headers during that send.
fn list_views_after_crash(
    protocol: ProtocolKind,
    receiver_count: u16,
    crash_at: Micros,
) -> (Vec<(Epoch, View)>, BTreeSet<Epoch>) {
    let mut plan = create_coded_plan(protocol, 3 * SECOND);
    let phase = &mut plan.scenario.phases[0];
    (phase.rate, phase.rtt_ms) = (Rate::Constant(500.0), 50.0);
    add_disruption(&mut plan, crash_at..NEVER, create_fault(FaultKind::Crash, &OWNERS));
    let (mut log, mut lost_count, mut round_epochs) = (ProgressLog::default(), 0, BTreeSet::new());
    run_scripted(&plan, |transit| {
        let is_in_send =
            OWNERS.contains(&transit.from) && transit.time > crash_at - 30 * MILLISECOND;
        if let PeerMessage::Consensus { epoch, message: Message::Round(_) } = transit.message
            && is_in_send
        {
            round_epochs.insert(epoch);
        }
        let is_lost = is_in_send
            && transit.to >= receiver_count
            && matches!(&transit.message, PeerMessage::Batch(batch) if batch.is_coded());
        transit.drop_if(is_lost);
        lost_count += usize::from(is_lost);
        if transit.time < 3 * SECOND {
            log.record_message(transit);
        }
    });
    let ProgressLog { views, longest_gap, .. } = log;
    println!(
        "{protocol}, {receiver_count} receivers: {views:?} in {round_epochs:?}, gap of {longest_gap} µs"
    );
    let max_gap_ms = if receiver_count < 3 { 550 } else { 250 };
    assert!(lost_count > 0 && longest_gap < max_gap_ms * MILLISECOND);
    (Vec::from_iter(views), round_epochs)
}

#[test]
fn owners_that_crash_during_a_send_cost_at_most_one_view_change() {
    const CRASH_AT: Micros = 1_250 * MILLISECOND;
    for protocol in ProtocolKind::ALL {
        assert_eq!(list_views_after_crash(protocol, 3, CRASH_AT).0, []);
        // These times cover an epoch. During a handover, two leaderless ones run at once.
        let time_count = if protocol == ProtocolKind::Leaderless { 6 } else { 1 };
        let runs = (0..time_count)
            .map(|index| list_views_after_crash(protocol, 2, CRASH_AT + index * SECOND / 10));
        let (handovers, others): (Vec<_>, Vec<_>) = runs.partition(|(_, epochs)| epochs.len() > 1);
        assert!(others.len() > handovers.len(), "{protocol}: {handovers:?}");
        assert!(others.iter().all(|(views, _)| views.len() <= 1), "{protocol}: {others:?}");
        for (views, epochs) in handovers {
            let is_permitted =
                |&(epoch, view): &(Epoch, View)| view == 1 && epochs.contains(&epoch);
            assert!(epochs.len() == 2 && views.iter().all(is_permitted), "{views:?} in {epochs:?}");
        }
    }
}

#[test]
fn owners_that_withhold_shards_and_report_false_votes_stop_no_protocol() {
    let mut marks = BTreeSet::new();
    for protocol in ProtocolKind::ALL {
        let mut plan = create_coded_plan(protocol, 7 * SECOND);
        plan.scenario.phases[0].rate = Rate::Constant(50.0);
        let fault = create_fault(FaultKind::WithholdFullForms, &OWNERS);
        add_disruption(&mut plan, 0..NEVER, fault);
        let mut log = ProgressLog::default();
        let outcome = run_scripted(&plan, |transit| {
            if transit.time < 7 * SECOND {
                log.record_message(transit);
            }
        });
        let ProgressLog { views, longest_gap, .. } = log;
        marks.extend(outcome.coverage.marks.into_keys());
        assert!(views.iter().all(|&(_, view)| view == 1), "{protocol}: {views:?}");
        assert!(longest_gap < 600 * MILLISECOND, "{protocol}: {longest_gap}");
    }
    assert!(
        marks.is_superset(&["withheld_tip_fails_a_led_view", "decoded_share_has_a_proof"].into())
    );
}

/// Runs 2 s in which the owners send their shards to the leader alone.
fn run_with_withheld_shards() -> ProgressLog {
    let mut plan = create_coded_plan(ProtocolKind::Pbft, 2 * SECOND);
    mark_byzantine(&mut plan, &OWNERS);
    let mut log = ProgressLog::default();
    run_scripted(&plan, |transit| {
        let is_coded = matches!(&transit.message, PeerMessage::Batch(batch) if batch.is_coded());
        let is_withheld = OWNERS.contains(&transit.from) && transit.to != 0;
        transit.drop_if(is_coded && is_withheld && transit.time < 2 * SECOND);
        log.record_message(transit);
    });
    log
}

/// The first epoch's view timeout exceeds a second.
#[test]
fn withheld_shards_end_a_view_before_a_long_configured_timeout() {
    let longest_gap = run_with_withheld_shards().longest_gap;
    assert!(longest_gap < 600 * MILLISECOND, "longest_gap is {longest_gap}");
}

#[test]
#[should_panic(expected = "failed views")] // journal/bugs/k20-shard-recovery.md
fn owners_that_withhold_shards_cost_no_view_change() {
    let log = run_with_withheld_shards();
    assert!(log.views.is_empty(), "failed views: {:?}", log.views);
}
