//! f colluders that propose on time, but send the batches of those proposals late.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use wulan_lab::scenario::{FaultKind, LinkOverride, Rate};
use wulan_lab::simulation::{NEVER, RunOutcome};
use wulan_replica::PeerMessage;
use wulan_types::*;

use crate::support::*;

/// Below the progress timeout, so that no view fails.
const BATCH_DELAY: Micros = 250 * MILLISECOND;

struct Attack {
    replica_count: usize,
    policy: Policy,
    colluders: Vec<ReplicaId>,
    /// How many correct members get the colluders' batches on time.
    timely_count: usize,
    /// A member whose round trips take 200 ms instead of 10.
    distant_member: Option<ReplicaId>,
}

impl Attack {
    /// Member 0 leads first. One shard too few to decode arrives on time.
    fn new(replica_count: usize, protocol: ProtocolKind) -> Self {
        Self {
            replica_count,
            policy: Policy::FixedWith(protocol, Replication::Coded),
            colluders: list_byzantine_members(replica_count),
            timely_count: get_data_shard_count(replica_count) - 1,
            distant_member: None,
        }
    }

    /// Runs a phase of `detection_duration` and one of 2 s.
    fn run_phases(&self, detection_duration: Micros) -> RunOutcome {
        let mut plan = create_plan(self.replica_count, self.policy, detection_duration);
        plan.parameters = Parameters::create_with_latest_rules(self.policy);
        plan.noise.tick_us = 2 * MILLISECOND;
        let scenario = &mut plan.scenario;
        (scenario.request_bytes, scenario.terminals) = (1_024, 4 * self.replica_count as u32);
        scenario.phases[0].rate = Rate::Constant(100.0);
        if let Some(member) = self.distant_member {
            let others = (0..self.replica_count as ReplicaId).filter(|&id| id != member).collect();
            let between = ["near", "distant"].map(String::from);
            scenario.sites.extend(between.clone().into_iter().zip([others, vec![member]]));
            let link = LinkOverride { between, rtt_ms: Some(200.0), ..Default::default() };
            scenario.phases[0].links.push(link);
        }
        let mut phase = scenario.phases[0].clone();
        (phase.name, phase.duration_s) = ("measurement".into(), 2.0);
        scenario.phases.push(phase);
        let fault = create_fault(FaultKind::ProposeUncertified, &self.colluders);
        add_disruption(&mut plan, 0..NEVER, fault);
        let ids = 0..self.replica_count as ReplicaId;
        let late_members: Vec<_> =
            ids.filter(|id| !self.colluders.contains(id)).skip(self.timely_count).collect();
        let mut release_times = BTreeMap::new();
        run_scripted(&plan, |transit| {
            let PeerMessage::Batch(batch) = &transit.message else { return };
            if batch.requests.is_empty()
                || ![transit.from, batch.id.lane].iter().all(|id| self.colluders.contains(id))
                || !late_members.contains(&transit.to)
            {
                return;
            }
            let release_at = *release_times.entry(batch.id).or_insert(transit.time + BATCH_DELAY);
            transit.delay = Some(release_at.saturating_sub(transit.time));
            if let Some(compact) = batch.create_compact_form() {
                let message = PeerMessage::Batch(Arc::new(compact));
                transit.injections.push((transit.from, transit.to, message));
            }
        })
    }

    /// Returns a description of the outcome if latency stays high, or a correct member is blamed.
    fn find_failure(&self, detection_duration: Micros) -> Option<String> {
        let outcome = self.run_phases(detection_duration);
        let blamed = list_blamed_members(&outcome);
        // Under a third of the requests are in the colluders' own lanes, which stay slow.
        let median_ms = outcome.summary.phases[1].p50_ms.unwrap();
        let (policy, replica_count) = (self.policy, self.replica_count);
        let text = format!("{policy}, n = {replica_count}: {median_ms} ms, blamed: {blamed:?}");
        println!("{text}");
        let is_slow = median_ms > (BATCH_DELAY / MILLISECOND / 2) as f64;
        (is_slow || !blamed.iter().all(|id| self.colluders.contains(id))).then_some(text)
    }
}

fn list_blamed_members(outcome: &RunOutcome) -> BTreeSet<ReplicaId> {
    let records = outcome.chain.iter().filter_map(|block| block.decision.get_record());
    (records.flat_map(|record| &record.decision.reasons))
        .filter_map(|reason| match *reason {
            Reason::LeaderFailed { leader, .. } => Some(leader),
            Reason::ShardsWithheld { lane, .. } => Some(lane),
            _ => None,
        })
        .collect()
}

#[test]
fn leader_that_proposes_late_shards_stops_delaying_every_protocol() {
    let attacks = [4, 7].into_iter().flat_map(|replica_count| {
        ProtocolKind::ALL.map(|protocol| Attack::new(replica_count, protocol))
    });
    let failures: Vec<_> = attacks.filter_map(|attack| attack.find_failure(5 * SECOND)).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn ten_of_31_members_that_propose_late_shards_stop_delaying_the_others() {
    assert_eq!(Attack::new(31, ProtocolKind::Zyzzyva).find_failure(6 * SECOND), None);
}

/// The ack of member 3, which a quorum without the leader needs, is never overdue.
#[test]
fn leader_that_proposes_late_shards_stops_delaying_despite_a_distant_member() {
    let attack = Attack { distant_member: Some(3), ..Attack::new(4, ProtocolKind::Pbft) };
    let control = Attack { timely_count: 3, colluders: vec![0], ..attack }.run_phases(5 * SECOND);
    let outcome = attack.run_phases(5 * SECOND);
    let [control_ms, median_ms] =
        [&control, &outcome].map(|run| run.summary.phases[1].p50_ms.unwrap());
    println!("median_ms is {median_ms}, control_ms is {control_ms}");
    assert!(
        list_blamed_members(&outcome).contains(&0) || median_ms < 3.0 * control_ms,
        "the leader with late shards is not blamed: median_ms is {median_ms}, control_ms is {control_ms}"
    );
}

#[test]
fn late_shards_get_no_correct_leader_excluded() {
    let attack = Attack { colluders: vec![5, 6], ..Attack::new(7, ProtocolKind::Pbft) };
    assert_eq!(attack.find_failure(5 * SECOND), None);
}

#[test]
fn leader_that_proposes_full_batches_before_it_sends_them_is_replaced() {
    for protocol in [ProtocolKind::Pbft, ProtocolKind::HotStuff2] {
        let policy = Policy::Fixed(protocol);
        let attack = Attack { policy, timely_count: 0, ..Attack::new(7, protocol) };
        assert_eq!(attack.find_failure(5 * SECOND), None);
    }
}
