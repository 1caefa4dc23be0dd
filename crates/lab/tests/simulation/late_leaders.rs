//! A slow leader that follows many late ones.

use wulan_lab::scenario::Rate;
use wulan_types::*;

use crate::support::*;

/// Until then every leader is late, as if faulty members made each look so.
const FRAMING_END: Micros = 11 * SECOND;
const SLOW_START: Micros = FRAMING_END + 3 * SECOND / 2;

/// Returns for how many epochs a leader stays whose proposals are 35 ms late from `SLOW_START` on.
fn count_slow_epochs(version: RulesVersion) -> usize {
    let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), SLOW_START + 5 * SECOND);
    plan.parameters.rules_version = Some(version);
    plan.parameters.epoch_duration_us = 200 * MILLISECOND;
    plan.noise.tick_us = 2 * MILLISECOND;
    let phase = &mut plan.scenario.phases[0];
    (phase.rate, phase.rtt_ms) = (Rate::Constant(200.0), 40.0);
    let mut slow_leader = None;
    let outcome = run_scripted(&plan, |transit| {
        let Some((_, Some(cut))) = get_vote(&transit.message) else { return };
        if transit.time < FRAMING_END
            || (transit.time >= SLOW_START
                && *slow_leader.get_or_insert(cut.proposer) == cut.proposer)
        {
            transit.delay = Some(35 * MILLISECOND);
        }
    });
    let start_s = SLOW_START as f64 / SECOND as f64;
    let epochs = outcome.summary.epochs.iter().filter(|epoch| epoch.start_s > start_s);
    epochs.take_while(|epoch| epoch.leader == slow_leader).count()
}

#[test]
fn slow_leader_is_replaced_although_reports_have_used_up_the_backoff() {
    let [released_count, epoch_count] = [5, 6].map(count_slow_epochs);
    assert!(released_count >= 15 && epoch_count <= 5, "{released_count} and {epoch_count} epochs");
}
