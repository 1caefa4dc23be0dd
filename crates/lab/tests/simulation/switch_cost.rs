//! What a change of the protocol or of the replication mode adds to the latency of a request.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use wulan_lab::scenario::Rate;
use wulan_lab::simulation::RunOutcome;
use wulan_lab::summary::{EpochSummary, convert_to_seconds};
use wulan_types::{MILLISECOND, Micros, Policy, ProtocolKind, Replication, SECOND};

use crate::support::{create_plan, run_checked};

const ROUND_TRIP_MS: f64 = 50.0;
/// A request may wait for the timers of both epochs. One more delay would add 25 ms.
const MARGIN: Micros = 10 * MILLISECOND;
/// A request that is due this long before or after an epoch's first certificate meets the switch.
const SWITCH_RADIUS_S: f64 = 0.35;

/// Returns the highest latency of the requests that are due in `interval_s`.
fn find_max_latency(outcome: &RunOutcome, interval_s: Range<f64>) -> Micros {
    let requests = outcome.requests.iter().filter(|request| {
        !request.is_retry
            && interval_s.contains(&convert_to_seconds(request.due_at - outcome.started_at))
    });
    requests.map(|request| request.answered_at - request.due_at).max().unwrap_or(0)
}

#[test]
fn no_switch_is_slower_than_the_slower_of_its_arms() {
    let mut plan = create_plan(4, Policy::Rotate, 465 * SECOND);
    plan.scenario.request_bytes = 1_024;
    let phase = &mut plan.scenario.phases[0];
    (phase.rtt_ms, phase.rate) = (ROUND_TRIP_MS, Rate::Constant(200.0));
    // A busy terminal would leave its replica under a slow protocol, and then add a round trip.
    plan.scenario.terminals = 20_000;
    plan.parameters.epoch_duration_us = SECOND;
    let outcome = run_checked(&plan);
    let get_arm = |epoch: &EpochSummary| (epoch.protocol, epoch.replication);
    let pairs = || {
        outcome
            .summary
            .epochs
            .windows(2)
            .filter(|pair| pair[0].start_s > 2.0 && pair[1].start_s < 464.0)
    };
    let mut controls = BTreeMap::new();
    for pair in pairs() {
        let latency = find_max_latency(
            &outcome,
            pair[0].start_s + SWITCH_RADIUS_S..pair[1].start_s - SWITCH_RADIUS_S,
        );
        let control: &mut Micros = controls.entry(get_arm(&pair[0])).or_default();
        *control = latency.max(*control);
    }
    let mut measured = BTreeSet::new();
    for pair in pairs() {
        let (arms, switch_s) = ([get_arm(&pair[0]), get_arm(&pair[1])], pair[1].start_s);
        let latency =
            find_max_latency(&outcome, switch_s - SWITCH_RADIUS_S..switch_s + SWITCH_RADIUS_S);
        let control = controls[&arms[0]].max(controls[&arms[1]]);
        assert!(latency < control + MARGIN, "{arms:?}: {latency}, control: {control}");
        measured.insert(arms);
    }
    assert_eq!(measured.len(), (ProtocolKind::ALL.len() * Replication::ALL.len()).pow(2));
}
