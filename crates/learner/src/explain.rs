//! Presents one decision to an operator.

use wulan_types::{
    CandidateScore, DecisionInput, DecisionRecord, EpochConfiguration, LeaderFailure, Micros,
    Reason, ReplicaId, SECOND,
};

use crate::arm::Arm;
use crate::reports::MAX_DELAY_US;
use crate::statistics::compute_median;

fn format_duration(duration_us: Micros) -> String {
    format!("{}.{} ms", duration_us / 1_000, duration_us % 1_000 / 100)
}

fn format_load(bytes_per_s: u64) -> String {
    format!("{}.{} MB/s", bytes_per_s / 1_000_000, bytes_per_s % 1_000_000 / 100_000)
}

fn format_members(members: impl IntoIterator<Item = ReplicaId>) -> String {
    let names: Vec<_> = members.into_iter().map(|member| member.to_string()).collect();
    if names.is_empty() { "none".into() } else { names.join(", ") }
}

/// Returns the decision, its reason, each candidate's score and the inputs, as lines of text.
pub fn explain_decision(record: &DecisionRecord) -> String {
    describe_record(record, &describe_reasons(&record.decision.reasons))
}

/// Like [`explain_decision`], with `reason` in place of the record's reasons.
pub fn describe_record(record: &DecisionRecord, reason: &str) -> String {
    let (input, configuration) = (&record.input, &record.decision.configuration);
    let mut lines = vec![
        format!("Decided in epoch {}, for epoch {}", input.epoch, configuration.epoch),
        format!("  reason          {reason}"),
    ];
    lines.extend(describe_configuration(configuration));
    lines.extend(describe_scores(record));
    lines.extend(describe_log_facts(input));
    lines.extend(describe_reports(input));
    lines.join("\n") + "\n"
}

/// Returns the protocol, its variant and the replication mode of `configuration`.
pub fn describe_arm(configuration: &EpochConfiguration) -> String {
    Arm::from_configuration(configuration).to_string()
}

/// Returns the reasons of a decision as one line of text.
pub fn describe_reasons(reasons: &[Reason]) -> String {
    reasons.iter().map(describe_reason).collect::<Vec<_>>().join("; ")
}

fn describe_reason(reason: &Reason) -> String {
    let format_score = |score: &CandidateScore| {
        format!("{} at {}", Arm::from_score(score), format_duration(score.score_us))
    };
    match reason {
        Reason::LeaderFailed { leader, failure } => {
            let cause = match failure {
                LeaderFailure::SlowForMajority => "was slow or failed for a majority",
                LeaderFailure::Equivocation => "equivocated",
                LeaderFailure::ViewChange => "lost a view change",
            };
            format!("leader {leader} {cause}")
        }
        Reason::ViewLost { leader } => format!("the view of leader {leader} has failed"),
        Reason::ShardsWithheld { lane, delayed_epoch_count } => {
            format!("lane {lane} withheld shards, and is delayed for {delayed_epoch_count} epochs")
        }
        Reason::LeaderReplaced { successor } => format!("member {successor} takes over"),
        Reason::LeaderAddsDelay { leader, excess_us, successor } => {
            let excess = format_duration(*excess_us);
            format!("leader {leader} adds {excess}, member {successor} takes over")
        }
        Reason::FasterLeader { leader, gain_us } => {
            format!("leader {leader} saves the worst bank {}", format_duration(*gain_us))
        }
        Reason::LaneLate { lane, delay_us } if *delay_us >= u64::from(MAX_DELAY_US / 2) => {
            format!("lane {lane} missed its rounds")
        }
        Reason::LaneLate { lane, delay_us } => {
            format!("lane {lane} was {} late", format_duration(*delay_us))
        }
        Reason::RoundsStalled { suspension_us } => {
            format!(
                "the rounds stalled, which counts against leaderless for {} s",
                suspension_us / SECOND
            )
        }
        Reason::ReplicationChanged { replication, load, full_load_limit } => {
            let [load, limit] = [*load, *full_load_limit].map(format_load);
            format!(
                "{replication} replication, as the load is {load} and the limit of full {limit}"
            )
        }
        Reason::ReplicationPinned(mode) => format!("the consortium has pinned {mode} replication"),
        Reason::ProtocolPinned(protocol) => format!("the consortium has pinned {protocol}"),
        Reason::ProtocolExcluded(protocol) => format!("the consortium's rules exclude {protocol}"),
        Reason::RulesActivated(version) => format!("rules version {version} is activated"),
        Reason::NoReportQuorum => "fewer than a quorum of reports".into(),
        Reason::FixedPolicy => "fixed policy".into(),
        Reason::Rotation => "next in the rotation".into(),
        Reason::ForestLacksSample(next) => {
            format!("no sample yet of a switch to {}", Arm::from_score(next))
        }
        Reason::ForestPredicts(next) => format!("the forest predicts {}", format_score(next)),
        Reason::CandidateWins { winner, current, exceeds_margin, is_confirmed } => {
            let verb = if *exceeds_margin { "beats" } else { "is no worse than" };
            let suffix = if *is_confirmed { "" } else { ", but not for long enough" };
            format!("{} {verb} {}{suffix}", format_score(winner), format_score(current))
        }
        Reason::CurrentWins(current) => {
            format!("no alternative beats {} by the margin", format_score(current))
        }
        Reason::BestRemaining(best) => format!("the best alternative is {}", format_score(best)),
        Reason::TrialStarts { candidate, current } => format!(
            "trial of {} with leader {}: {} exceeds its prediction of {}",
            Arm::from_score(candidate),
            candidate.leader,
            format_score(current),
            format_duration(current.predicted_us)
        ),
        Reason::TrialAwaitsReports => "the trial awaits its reports".into(),
        Reason::TrialMeasured { candidate, baseline } => {
            let [candidate, baseline] = [candidate, baseline].map(format_score);
            format!("the trial measured {candidate}, against {baseline}")
        }
    }
}

fn describe_configuration(configuration: &EpochConfiguration) -> Vec<String> {
    let order = configuration.leader_order.iter().copied();
    vec![
        format!("  rules version   {}", configuration.rules_version),
        format!("  protocol        {}", Arm::from_configuration(configuration)),
        format!("  leader          {}", format_members(order.clone().take(1))),
        format!(
            "  out of rotation {}",
            format_members(order.skip(configuration.trusted_count.into()))
        ),
        format!(
            "  delayed lanes   {}",
            format_members(configuration.delayed_lanes.iter().copied())
        ),
        format!("  inactive lanes  {}", format_members(configuration.list_inactive_lanes())),
        format!(
            "  full load limit {}",
            configuration.full_load_limit.map_or("none".into(), format_load)
        ),
        format!("  block interval  {}", format_duration(configuration.block_interval_us)),
        format!("  batch interval  {}", format_duration(configuration.batch_interval_us)),
        format!(
            "  early receipts  {}",
            if configuration.has_early_receipts { "on" } else { "off" }
        ),
        format!("  fast path wait  {}", format_duration(configuration.fast_path_wait_us)),
        format!("  view timeout    {}", format_duration(configuration.view_timeout_us)),
        format!("  duration        {}", format_duration(configuration.max_duration_us)),
    ]
}

fn describe_scores(record: &DecisionRecord) -> Vec<String> {
    let configuration = &record.decision.configuration;
    let chosen = Arm::from_configuration(configuration);
    let mut scores: Vec<_> = record.decision.scores.iter().collect();
    if scores.is_empty() {
        return Vec::new();
    }
    scores.sort_by_key(|score| score.score_us);
    let mut lines = vec![
        "\nCandidates (lower is better; * is the choice)".into(),
        format!("  {:<40}{:>7}{:>12}{:>12}", "configuration", "leader", "replay", "score"),
    ];
    let format_estimate = |value| if value == 0 { "-".into() } else { format_duration(value) };
    lines.extend(scores.iter().map(|score| {
        let arm = Arm::from_score(score);
        let marker = if arm == chosen { '*' } else { ' ' };
        let [model, estimate] = [score.predicted_us, score.score_us].map(format_estimate);
        format!("{marker} {arm:<40}{:>7}{model:>12}{estimate:>12}", score.leader)
    }));
    lines
}

fn describe_log_facts(input: &DecisionInput) -> Vec<String> {
    let list_members = |counts: &[u32], has_count: bool| {
        let members =
            (0..=ReplicaId::MAX).zip(counts).filter(|(_, count)| (**count > 0) == has_count);
        format_members(members.map(|(member, _)| member))
    };
    let rate = input.request_count.saturating_mul(SECOND) / input.duration_us.max(1);
    let duration = format_duration(input.duration_us);
    let mut lines = vec![
        "\nFrom the log".into(),
        format!("  requests        {} in {duration} ({rate}/s)", input.request_count),
        format!("  proposers       {}", list_members(&input.proposal_counts, true)),
        format!("  silent lanes    {}", list_members(&input.lane_batch_counts, false)),
        format!("  barred leaders  {}", format_members(input.barred_leaders.iter().copied())),
    ];
    let rules = &input.protocol_rules;
    lines.extend(input.alarms.iter().map(|alarm| format!("  alarm           {alarm:?}")));
    lines.extend(rules.pinned.iter().map(|protocol| format!("  pinned          {protocol}")));
    lines.extend(
        input.pinned_replication.map(|mode| format!("  pinned          {mode} replication")),
    );
    lines.extend(rules.barred.iter().map(|protocol| format!("  barred          {protocol}")));
    lines
}

fn describe_reports(input: &DecisionInput) -> Vec<String> {
    let format_row = |cells: [String; 10]| cells.map(|cell| format!("{cell:>12}")).concat();
    let headings = [
        "member",
        "epoch",
        "round trip",
        "loss",
        "p50",
        "tail",
        "offered/s",
        "CPU",
        "egress",
        "link queue",
    ];
    let mut lines = vec![
        format!("\n{} signed reports (medians over peers)", input.reports.len()),
        format_row(headings.map(String::from)),
    ];
    let get_median = |values: &[u32]| compute_median(values.iter().copied());
    lines.extend(input.reports.iter().map(|signed| {
        let report = &signed.value;
        let loss_ppm = get_median(&report.loss_ppm);
        format_row([
            signed.signer.to_string(),
            report.epoch.to_string(),
            format_duration(get_median(&report.round_trip_us).into()),
            format!("{}.{}%", loss_ppm / 10_000, loss_ppm % 10_000 / 1_000),
            format_duration(report.median_latency_us.into()),
            format_duration(report.tail_latency_us.into()),
            report.offered_per_s.to_string(),
            format!("{}%", report.cpu_permille / 10),
            format!("{}%", report.egress_permille / 10),
            format_duration(report.egress_queue_us.into()),
        ])
    }));
    lines
}
