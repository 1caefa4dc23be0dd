//! What the cluster owes its correct banks on a stable network, while Byzantine members stay active.

use wulan_types::{LeaderFailure, MILLISECOND, Micros, Reason, ReplicaId, SECOND, get_fault_bound};

use super::check::{CheckResult, require};
use super::invariants::Invariants;
use super::plan::Plan;
use crate::records::{Answer, RequestRecord};

/// A bank is served well once this many of its requests in a row met [`Bounds::latency`].
const FAST_REQUEST_COUNT: u32 = 3;
/// A terminal that chooses its replica may first wait this long for a Byzantine one: the SDK's
/// longest timeout with its jitter.
const FAILOVER_TIMEOUT: Micros = 5 * SECOND;
/// A complaint counts for this long and two epochs. A lost view is barred up to two epochs later.
const COMPLAINT_LIFETIME: Micros = 2 * SECOND;

/// The limits on a request's time from its creation to its receipt.
#[derive(Debug, Clone, Copy)]
pub struct Bounds {
    /// Holds for every request to the bank's own replica. Each Byzantine leader may cost a timeout.
    pub settlement: Micros,
    /// What a correct leader achieves. A bank goes without it for at most as long as one request
    /// may take.
    pub latency: Micros,
}

impl Bounds {
    /// Computes the bounds for the links of the last phase of `plan`.
    pub fn from_plan(plan: &Plan) -> Self {
        let (scenario, noise) = (&plan.scenario, &plan.noise);
        let ids = 0..scenario.replicas as ReplicaId;
        let pairs = ids.clone().flat_map(|from| ids.clone().map(move |to| (from, to)));
        let links = pairs.map(|(from, to)| scenario.get_link(scenario.phases.len() - 1, from, to));
        let round_trip = links.map(|link| link.round_trip_us + link.jitter_us).max().unwrap_or(0);
        let round =
            round_trip + 2 * (noise.mean_sync_us + noise.tick_us) + noise.mean_verification_us;
        let leader_count = get_fault_bound(scenario.replicas) as Micros + 1;
        Self {
            settlement: leader_count * (3 * SECOND / 2 + 20 * round),
            latency: 150 * MILLISECOND + 10 * round,
        }
    }
}

/// A transfer that a bank must submit.
#[derive(Clone, Copy)]
pub(super) struct Probe {
    pub bank: ReplicaId,
    /// `None` lets the terminal choose.
    pub replica: Option<ReplicaId>,
}

struct OpenRequest {
    probe: Probe,
    record_index: usize,
    /// A request that expires or is refused is created again, and keeps this time.
    due_at: Micros,
}

#[derive(Clone, Copy)]
struct BankState {
    next_request_at: Micros,
    request_count: u32,
    fast_request_count: u32,
    served_well_at: Micros,
}

/// Checks the time from the end of the recovery on.
pub(super) struct StabilityCheck {
    bounds: Bounds,
    request_interval: Micros,
    ends_at: Micros,
    /// For each member, until when a complaint or a lost view from before the recovery can bar it.
    exempt_until: Vec<Micros>,
    checked_block_count: usize,
    banks: Vec<BankState>,
    open_requests: Vec<OpenRequest>,
    is_draining: bool,
    /// When the last request settled.
    pub finished_at: Option<Micros>,
    pub slowest_settlement: Micros,
}

impl StabilityCheck {
    /// Starts a check that lasts `duration`, and then until every correct bank is served well.
    pub fn new(plan: &Plan, now: Micros, duration: Micros, invariants: &Invariants) -> Self {
        let bank_count = plan.scenario.replicas as Micros;
        let request_interval = (100 * MILLISECOND).max(bank_count * 10 * MILLISECOND);
        let memory = COMPLAINT_LIFETIME + 4 * invariants.get_latest_configuration().max_duration_us;
        let create_bank = |bank| BankState {
            next_request_at: now + request_interval * bank / bank_count,
            request_count: 0,
            fast_request_count: 0,
            served_well_at: now,
        };
        Self {
            bounds: Bounds::from_plan(plan),
            request_interval,
            ends_at: now + duration,
            exempt_until: (invariants.suspected_at.iter())
                .map(|time| time.map_or(0, |time| time + memory))
                .collect(),
            checked_block_count: invariants.chain.len(),
            banks: (0..bank_count).map(create_bank).collect(),
            open_requests: Vec::new(),
            is_draining: false,
            finished_at: None,
            slowest_settlement: 0,
        }
    }

    /// Checks the requests of the `correct` banks. Returns those to submit now, which must become
    /// the next elements of `records`.
    pub fn check_requests(
        &mut self,
        now: Micros,
        correct: &[ReplicaId],
        records: &[RequestRecord],
    ) -> Result<Vec<Probe>, String> {
        let Bounds { settlement, latency } = self.bounds;
        let slow_limit = settlement + FAILOVER_TIMEOUT;
        let mut due_requests = Vec::new();
        for request in std::mem::take(&mut self.open_requests) {
            let (bank, record) = (request.probe.bank, &records[request.record_index]);
            if !correct.contains(&bank) {
                continue;
            }
            let is_executed = record.answer.is_executed();
            let elapsed = if is_executed { record.answered_at } else { now } - request.due_at;
            let limit = settlement + request.probe.replica.map_or(FAILOVER_TIMEOUT, |_| 0);
            require!(
                elapsed <= limit,
                "a request of bank {bank} did not settle within {limit} µs on a stable network"
            );
            if is_executed {
                self.slowest_settlement = self.slowest_settlement.max(elapsed);
                let state = &mut self.banks[usize::from(bank)];
                state.fast_request_count =
                    if elapsed <= latency { state.fast_request_count + 1 } else { 0 };
            } else if record.answer == Answer::Unanswered && record.answered_at == record.sent_at {
                self.open_requests.push(request);
            } else {
                due_requests.push((request.probe, request.due_at));
            }
        }
        let is_served_well = |state: &BankState| state.fast_request_count >= FAST_REQUEST_COUNT;
        self.is_draining |= now >= self.ends_at
            && correct.iter().all(|&bank| is_served_well(&self.banks[usize::from(bank)]))
            && self.open_requests.iter().all(|request| now <= request.due_at + latency);
        for &bank in correct.iter().filter(|_| !self.is_draining) {
            let state = &mut self.banks[usize::from(bank)];
            if is_served_well(state) {
                state.served_well_at = now;
            }
            require!(
                now <= state.served_well_at + slow_limit,
                "the latency of bank {bank} stayed above {latency} µs for {slow_limit} µs on a stable network"
            );
            if state.next_request_at <= now {
                state.next_request_at += self.request_interval;
                state.request_count += 1;
                let replica = state.request_count.is_multiple_of(2).then_some(bank);
                due_requests.push((Probe { bank, replica }, now));
            }
        }
        let requests = due_requests.iter().zip(records.len()..);
        self.open_requests.extend(requests.map(|(&(probe, due_at), record_index)| OpenRequest {
            probe,
            record_index,
            due_at,
        }));
        if self.is_draining && self.open_requests.is_empty() {
            self.finished_at.get_or_insert(now);
        }
        Ok(due_requests.into_iter().map(|(probe, _)| probe).collect())
    }

    /// Checks that the new decisions exclude none of the `correct` members from leading.
    pub fn check_decisions(
        &mut self,
        now: Micros,
        invariants: &Invariants,
        correct: &[ReplicaId],
    ) -> CheckResult {
        let start = std::mem::replace(&mut self.checked_block_count, invariants.chain.len());
        let records =
            invariants.chain[start..].iter().flat_map(|(block, _)| block.decision.get_record());
        for record in records {
            for reason in &record.decision.reasons {
                // Evidence is checked in every stage, and a repaired member may have caused some.
                if let Reason::LeaderFailed { leader, failure } = reason {
                    let committee = invariants.get_committee().get_at_epoch(record.input.epoch);
                    let leader = &committee.get_node(*leader);
                    require!(
                        !correct.contains(leader)
                            || now <= self.exempt_until[usize::from(*leader)]
                            || *failure == LeaderFailure::Equivocation,
                        "correct member {leader} was barred for {failure:?} in epoch {} on a stable network",
                        record.input.epoch
                    );
                }
            }
        }
        Ok(())
    }
}
