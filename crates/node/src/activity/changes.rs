//! Derives the timeline's rows from the blocks alone, so that every replica and the lab list the same.

use wulan_learner::{describe_arm, describe_reasons};
use wulan_types::{
    BlockDecision, BlockHeader, DecisionRecord, Epoch, EpochConfiguration, Leadership, Reason,
    ReplicaId,
};

use super::event_log::{EventKind, TimelineEvent};
use super::reported_state::{Debounced, FULL_UPLINK_QUEUE_US, SharedConditions, measure_lateness};

/// A longer lag stands for votes that never arrived.
const MISSING_LAG_US: u32 = 4_000_000;

/// A kind, a change, its reason and its suspects.
type Row = (EventKind, String, String, Vec<ReplicaId>);

/// Follows a sequence of blocks.
#[derive(Default)]
pub struct ChangeTracker {
    decided_epoch: Epoch,
    /// The latest decided one. It is unknown before the first decision, and after a gap.
    configuration: Option<EpochConfiguration>,
    /// The epoch of the latest block, and who leads it.
    leader: Option<(Epoch, Option<ReplicaId>)>,
    late_members: Vec<Debounced<bool>>,
    conditions: SharedConditions,
}

fn format_members(members: &[ReplicaId]) -> String {
    members.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
}

fn get_blamed_leader(reason: &Reason) -> Option<ReplicaId> {
    match *reason {
        Reason::LeaderFailed { leader, .. }
        | Reason::ViewLost { leader }
        | Reason::LeaderAddsDelay { leader, .. } => Some(leader),
        _ => None,
    }
}

/// Describes only the `reasons` that blame one of `members`. The others concern the next protocol.
fn describe_causes(reasons: &[Reason], members: &[ReplicaId]) -> String {
    let causes = reasons.iter().filter(|reason| match **reason {
        Reason::LaneLate { lane, .. } | Reason::ShardsWithheld { lane, .. } => {
            members.contains(&lane)
        }
        _ => get_blamed_leader(reason).is_some_and(|leader| members.contains(&leader)),
    });
    describe_reasons(&Vec::from_iter(causes.cloned()))
}

fn get_stable_leader(configuration: &EpochConfiguration) -> Option<ReplicaId> {
    let is_stable = configuration.protocol.get_leadership() == Leadership::Stable;
    configuration.leader_order.first().copied().filter(|_| is_stable)
}

/// Lists the delayed lanes, the lanes for which no round waits, and the members outside the rotation.
fn list_exclusions(configuration: &EpochConfiguration) -> [Option<Vec<ReplicaId>>; 3] {
    let leadership = configuration.protocol.get_leadership();
    let untrusted = configuration.leader_order.iter().skip(configuration.trusted_count.into());
    [
        Some(configuration.delayed_lanes.clone()),
        (leadership == Leadership::Fallback).then(|| configuration.list_inactive_lanes()),
        (leadership == Leadership::Rotating).then(|| untrusted.copied().collect()),
    ]
}

/// For each element of [`list_exclusions`]: its kind, and what entering and leaving it are called.
const EXCLUSION_NAMES: [(EventKind, &str, &str); 3] = [
    (EventKind::Lane, "proposals delay lane", "proposals no longer delay lane"),
    (EventKind::Lane, "rounds stop waiting for lane", "rounds wait again for lane"),
    (EventKind::Leader, "the rotation omits member", "the rotation regains member"),
];

impl ChangeTracker {
    /// Reports a gap before the first block above `decided_epoch`.
    pub(super) fn new(decided_epoch: Epoch) -> Self {
        Self { decided_epoch, ..Self::default() }
    }

    pub(super) fn is_late(&self, member: ReplicaId) -> bool {
        self.late_members.get(usize::from(member)).is_some_and(|is_late| is_late.value)
    }

    /// Returns the changes that a block shows.
    pub fn observe_block(
        &mut self,
        header: &BlockHeader,
        proposer: Option<ReplicaId>,
        decision: &BlockDecision,
    ) -> Vec<TimelineEvent> {
        let create_event = |(kind, change, reason, suspects): Row, epoch, protocol| {
            let (time, height) = (header.ledger_time, header.height);
            TimelineEvent { time, kind, height, epoch, protocol, change, reason, suspects }
        };
        let rows = [self.observe_gap(header), self.observe_proposer(header, proposer)];
        let mut events: Vec<_> = rows
            .into_iter()
            .flatten()
            .map(|row| create_event(row, header.epoch, header.protocol))
            .collect();
        if let Some(record) = decision.get_record() {
            let next = &record.decision.configuration;
            let rows = [self.observe_reports(record), self.compare_configurations(header, record)];
            events.extend(
                rows.concat().into_iter().map(|row| create_event(row, next.epoch, next.protocol)),
            );
            self.decided_epoch = self.decided_epoch.max(next.epoch);
            self.configuration = Some(next.clone());
        }
        events
    }

    fn observe_gap(&mut self, header: &BlockHeader) -> Option<Row> {
        let first_epoch = Some(self.decided_epoch + 1).filter(|&first| first <= header.epoch)?;
        *self = Self::new(header.epoch);
        let reason = format!(
            "this replica has no record of the decisions for epochs {first_epoch} to {}",
            header.epoch
        );
        Some((EventKind::Gap, "changes are missing".into(), reason, Vec::new()))
    }

    fn observe_proposer(
        &mut self,
        header: &BlockHeader,
        proposer: Option<ReplicaId>,
    ) -> Option<Row> {
        let configuration = self.configuration.as_ref().filter(|known| known.epoch == header.epoch);
        let leader = match self.leader {
            Some((epoch, leader)) if epoch == header.epoch => leader,
            _ => configuration.and_then(get_stable_leader),
        };
        self.leader = Some((header.epoch, proposer.or(leader)));
        let successor = proposer.filter(|_| proposer != leader)?;
        let reason = match header.protocol.get_leadership() {
            Leadership::Rotating => return None,
            Leadership::Fallback if leader.is_none() => "the rounds fell back to a leader".into(),
            Leadership::Stable | Leadership::Fallback => {
                format!("leader {} lost a view change", leader?)
            }
        };
        Some((
            EventKind::Leader,
            format!("member {successor} leads"),
            reason,
            Vec::from_iter(leader),
        ))
    }

    fn observe_reports(&mut self, record: &DecisionRecord) -> Vec<Row> {
        let Some((conditions, configuration)) =
            record.decision.conditions.zip(self.configuration.as_ref())
        else {
            return Vec::new();
        };
        let changes = self.conditions.update_conditions(&conditions).into_iter();
        let mut rows: Vec<_> = changes
            .map(|(change, reason)| (EventKind::Conditions, change.into(), reason, Vec::new()))
            .collect();
        // Full uplinks delay the votes of healthy members. Without requests, rounds start at different times.
        let is_excused = conditions.egress_queue_us >= FULL_UPLINK_QUEUE_US
            || self.conditions.are_uplinks_full.value
            || record.input.request_count == 0;
        self.late_members.resize(configuration.leader_order.len(), Debounced::default());
        for (member, state) in (0..).zip(&mut self.late_members) {
            let lag_us =
                if is_excused { Some(0) } else { measure_lateness(record, configuration, member) };
            let Some(lag_us) = lag_us else { continue };
            let is_late = lag_us > 0;
            if state.update_value(is_late, is_late != state.value).is_some() {
                let (change, reason) = match lag_us {
                    0 => ("no longer counts as late", String::new()),
                    MISSING_LAG_US.. => ("votes late", "its votes miss their blocks".into()),
                    _ => ("votes late", format!("by at least {} ms", lag_us / 1_000)),
                };
                let suspects = Vec::from_iter(is_late.then_some(member));
                rows.push((
                    EventKind::Member,
                    format!("member {member} {change}"),
                    reason,
                    suspects,
                ));
            }
        }
        rows
    }

    fn compare_configurations(&self, header: &BlockHeader, record: &DecisionRecord) -> Vec<Row> {
        let (previous, next) = (self.configuration.as_ref(), &record.decision.configuration);
        let reasons = &record.decision.reasons;
        let mut rows = Vec::new();
        let mut add_row = |kind, change, reason, mut suspects: Vec<_>| {
            suspects.retain(|_| !self.conditions.are_uplinks_full.value);
            rows.push((kind, change, reason, suspects));
        };
        let (arm, leader) = (describe_arm(next), get_stable_leader(next));
        let blamed_leaders = reasons.iter().filter_map(get_blamed_leader).collect();
        if next.protocol != header.protocol
            || previous.is_some_and(|known| describe_arm(known) != arm)
        {
            let suffix = leader.map_or(String::new(), |leader| format!(", led by member {leader}"));
            add_row(
                EventKind::Switch,
                format!("switches to {arm}{suffix}"),
                describe_reasons(reasons),
                blamed_leaders,
            );
        } else if let (Some(leader), Some((_, Some(current)))) = (leader, self.leader)
            && leader != current
        {
            add_row(
                EventKind::Leader,
                format!("member {leader} leads"),
                describe_reasons(reasons),
                blamed_leaders,
            );
        }
        let exclusions = previous
            .map(list_exclusions)
            .unwrap_or_default()
            .into_iter()
            .zip(list_exclusions(next));
        for ((before, after), (kind, entry_name, exit_name)) in exclusions.zip(EXCLUSION_NAMES) {
            let (mut before, Some(after)) = (before.unwrap_or_default(), after) else { continue };
            let added =
                Vec::from_iter(after.iter().copied().filter(|member| !before.contains(member)));
            before.retain(|member| !after.contains(member));
            if !added.is_empty() {
                add_row(
                    kind,
                    format!("{entry_name} {}", format_members(&added)),
                    describe_causes(reasons, &added),
                    added,
                );
            }
            if !before.is_empty() {
                add_row(
                    kind,
                    format!("{exit_name} {}", format_members(&before)),
                    String::new(),
                    Vec::new(),
                );
            }
        }
        if previous.is_some_and(|known| known.rules_version != next.rules_version) {
            add_row(
                EventKind::Configuration,
                format!("rules version {} begins", next.rules_version),
                describe_reasons(reasons),
                Vec::new(),
            );
        }
        if record.input.key_change.is_some() {
            add_row(
                EventKind::Configuration,
                "members' keys or addresses change".into(),
                String::new(),
                Vec::new(),
            );
        }
        rows
    }
}
