//! Presents the decisions of versions 1 and 2 like later ones.

use wulan_learner::{Learner, describe_record, explain_decision};
use wulan_types::{
    BlockDecision, CandidateScore, Decision, DecisionInput, DecisionRecord, Genesis, Replication,
    Report, Signed, version_1, version_2,
};

/// Like [`explain_decision`], for a block of any rules version. The fields that a legacy version
/// lacks take their values from `genesis`.
pub fn explain_block_decision(genesis: &Genesis, decision: &BlockDecision) -> Option<String> {
    match decision {
        BlockDecision::Version1(record) => {
            Some(describe_record(&convert_version_1(genesis, record), &record.decision.reason))
        }
        BlockDecision::Version2(record) => {
            Some(explain_decision(&convert_version_2(genesis, record)))
        }
        _ => decision.get_record().map(explain_decision),
    }
}

macro_rules! copy_fields {
    ($source:expr => $target:expr, $($field:ident),+) => {
        $($target.$field.clone_from(&$source.$field);)+
    };
}

/// Creates a record with the fields that both legacy versions have and [`describe_record`] shows.
macro_rules! convert_common_fields {
    ($genesis:expr, $old:expr) => {{
        let mut configuration = Learner::new($genesis).get_configuration().clone();
        copy_fields!($old.decision.configuration => configuration,
            epoch, protocol, leader_order, trusted_count, max_duration_us, block_interval_us,
            batch_interval_us, tip_mode, fast_path_wait_us, view_timeout_us, delayed_lanes);
        let mut input = DecisionInput::default();
        copy_fields!($old.input => input,
            epoch, duration_us, request_count, lane_batch_counts, proposal_counts, alarms,
            barred_leaders, protocol_rules);
        for signed in &$old.input.reports {
            let mut value = Report::default();
            copy_fields!(signed.value => value,
                epoch, round_trip_us, loss_ppm, median_latency_us, tail_latency_us,
                offered_per_s, cpu_permille);
            input.reports.push(Signed { value, signer: signed.signer, signature: signed.signature });
        }
        let (reasons, scores) = Default::default();
        DecisionRecord { input, decision: Decision { configuration, conditions: None, reasons, scores } }
    }};
}

fn convert_version_1(genesis: &Genesis, old: &version_1::DecisionRecord) -> DecisionRecord {
    let mut record = convert_common_fields!(genesis, old);
    record.decision.configuration.rules_version = 1;
    record.decision.scores.extend(old.decision.scores.iter().map(|score| {
        let version_1::CandidateScore {
            protocol,
            tip_mode,
            waits_for_fast_path,
            leader,
            predicted_us,
            score_us,
        } = *score;
        CandidateScore {
            protocol,
            tip_mode,
            replication: Replication::Full,
            waits_for_fast_path,
            leader,
            predicted_us,
            score_us,
        }
    }));
    record
}

fn convert_version_2(genesis: &Genesis, old: &version_2::DecisionRecord) -> DecisionRecord {
    let mut record = convert_common_fields!(genesis, old);
    copy_fields!(old.decision.configuration => record.decision.configuration,
        rules_version, replication, full_load_limit, active_lanes);
    copy_fields!(old.decision => record.decision, reasons, scores);
    copy_fields!(old.input => record.input, pinned_replication);
    for (old_report, report) in old.input.reports.iter().zip(&mut record.input.reports) {
        copy_fields!(old_report.value => report.value, egress_permille, egress_queue_us);
    }
    record
}
