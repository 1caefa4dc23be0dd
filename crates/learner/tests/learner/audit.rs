use wulan_learner::{AuditError, AuditFinding, Auditor, explain_decision};
use wulan_types::testing::create_header;
use wulan_types::*;

use crate::fixture::*;

type History = Vec<(BlockHeader, Option<DecisionRecord>)>;

/// The index of epoch 3's decision block.
const TAMPERED_INDEX: usize = 6;

/// Each epoch has a decision block and a last block.
fn create_history(fixture: &mut Fixture) -> History {
    let mut history = Vec::new();
    for epoch in 0..6 {
        let protocol = fixture.get_configuration().protocol;
        for (slot, record) in [(1, Some(fixture.decide_with(|_| {}))), (2, None)] {
            let header = BlockHeader {
                epoch,
                slot,
                protocol,
                decision_digest: record.as_ref().map(DecisionRecord::compute_digest),
                ends_epoch: slot == 2,
                ..create_header(2 * epoch + slot, &[])
            };
            history.push((header, record));
        }
    }
    history
}

fn audit_history(tamper: impl FnOnce(&mut History)) -> Result<u64, AuditError> {
    let mut fixture = Fixture::new(Policy::Learned, Network::Sites);
    let mut history = create_history(&mut fixture);
    tamper(&mut history);
    let mut auditor = Auditor::new(&fixture.cluster.genesis, fixture.cluster.committee.clone());
    history.iter().try_for_each(|(header, record)| auditor.check_block(header, record.as_ref()))?;
    Ok(auditor.get_decision_count())
}

/// Also repairs the header's digest, as a forger would.
fn audit_forged_record(tamper: impl FnOnce(&mut DecisionRecord)) -> AuditFinding {
    let result = audit_history(|history| {
        let (header, record) = &mut history[TAMPERED_INDEX];
        tamper(record.as_mut().unwrap());
        header.decision_digest = record.as_ref().map(DecisionRecord::compute_digest);
    });
    let error = result.unwrap_err();
    assert_eq!(error.epoch, 3);
    error.finding
}

#[test]
fn untouched_history_passes() {
    assert_eq!(audit_history(|_| {}), Ok(6));
}

#[test]
fn altered_or_repeated_report_is_named() {
    let finding = audit_forged_record(|record| record.input.reports[5].value.tail_latency_us += 1);
    assert_eq!(finding, AuditFinding::InvalidReport { signer: 5 });
    let finding =
        audit_forged_record(|record| record.input.reports[6] = record.input.reports[5].clone());
    assert_eq!(finding, AuditFinding::InvalidReport { signer: 5 });
}

#[test]
fn decision_that_does_not_follow_from_its_inputs_is_named() {
    let forgeries: [fn(&mut DecisionRecord); 3] = [
        |record| record.decision.configuration.protocol = ProtocolKind::Prime,
        |record| record.decision.configuration.leader_order.swap(0, 1),
        |record| {
            record
                .input
                .alarms
                .push(Alarm::SlowLeader(record.decision.configuration.leader_order[0]))
        },
    ];
    for forge_record in forgeries {
        assert!(matches!(audit_forged_record(forge_record), AuditFinding::WrongDecision { .. }));
    }
}

#[test]
fn altered_header_or_missing_block_is_named() {
    let forgeries: [fn(&mut History); 5] = [
        |history| history[TAMPERED_INDEX + 1].0.protocol = ProtocolKind::Prime,
        |history| history[TAMPERED_INDEX].1 = None,
        |history| history[TAMPERED_INDEX].0.decision_digest = Some(Digest::default()),
        |history| _ = history.remove(TAMPERED_INDEX),
        |history| history.insert(TAMPERED_INDEX, history[TAMPERED_INDEX].clone()),
    ];
    for forge_history in forgeries {
        assert_eq!(audit_history(forge_history).unwrap_err().epoch, 3);
    }
}

#[test]
fn explanation_shows_the_reason_the_choice_and_every_report() {
    let record = Fixture::new(Policy::Learned, Network::Sites).decide_with(|_| {});
    let text = explain_decision(&record);
    assert!(
        text.contains(&wulan_learner::describe_reasons(&record.decision.reasons))
            && text.contains("31 signed reports"),
        "{text}"
    );
    assert_eq!(text.lines().filter(|line| line.starts_with("* zyzzyva:full ")).count(), 1);
    assert_eq!(text.lines().filter(|line| line.contains(" 30%")).count(), 31);
}
