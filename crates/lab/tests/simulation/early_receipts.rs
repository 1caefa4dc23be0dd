//! Masked header signatures in whole clusters.

use wulan_lab::scenario::{FaultKind, Rate};
use wulan_lab::simulation::{DisruptionKind, Transit};
use wulan_replica::PeerMessage;
use wulan_types::ProtocolKind::{CheapBft, Leaderless, Pbft, Prime, Zyzzyva};
use wulan_types::{MILLISECOND, Policy, SECOND, VoteKind};

use crate::support::*;

#[test]
fn masked_signatures_save_one_delay_also_with_f_members_down() {
    let cases = [Pbft, Zyzzyva, CheapBft, Prime, Leaderless].map(|protocol| (protocol, false));
    for (protocol, has_crash) in cases.into_iter().chain([(Zyzzyva, true)]) {
        let mut plan = create_plan(4, Policy::Fixed(protocol), 3 * SECOND);
        let phase = &mut plan.scenario.phases[0];
        (phase.rtt_ms, phase.rate) = (100.0, Rate::Constant(200.0));
        plan.scenario.workload.bank_zipf = 1.0;
        plan.parameters.epoch_duration_us = SECOND;
        if has_crash {
            add_disruption(&mut plan, 0..3 * SECOND, create_fault(FaultKind::Crash, &[1]));
        }
        let [early_ms, plain_ms] = [false, true].map(|drops_masks| {
            let outcome = run_scripted(&plan, |transit| {
                transit.drop_if(
                    drops_masks && matches!(transit.message, PeerMessage::EarlyReceipt(_)),
                );
            });
            outcome.summary.seconds[2].p50_ms.unwrap()
        });
        assert!(early_ms < plain_ms - 35.0, "{protocol}, {has_crash}: {early_ms}, {plain_ms}");
    }
}

#[test]
fn spare_signer_replaces_a_slow_one() {
    let mut plan = create_plan(7, Policy::Fixed(Pbft), 3 * SECOND);
    plan.scenario.phases[0].rtt_ms = 100.0;
    plan.parameters.epoch_duration_us = SECOND;
    let [spare_ms, plain_ms] = [1, 3].map(|silent_count| {
        let outcome = run_scripted(&plan, |transit| {
            let is_mask = matches!(
                transit.message,
                PeerMessage::EarlyReceipt(wulan_replica::EarlyReceiptMessage::Signature(_))
            );
            transit.drop_if(is_mask && transit.from < silent_count);
        });
        outcome.summary.seconds[2].p50_ms.unwrap()
    });
    assert!(spare_ms < plain_ms - 35.0, "{spare_ms}, {plain_ms}");
}

/// Signer 0 gets no commit vote, so its peers certify blocks with signatures that it has only masked.
#[test]
fn signer_with_an_intact_disk_does_not_rejoin_for_its_masked_signature() {
    for has_power_loss in [false, true] {
        let mut plan = create_plan(4, Policy::Fixed(Pbft), 3 * SECOND);
        plan.parameters.epoch_duration_us = 700 * MILLISECOND;
        let end = SECOND + if has_power_loss { 60 } else { 600 } * MILLISECOND;
        if has_power_loss {
            let power_loss = DisruptionKind::PowerLoss { replicas: vec![0, 1, 2, 3] };
            add_disruption(&mut plan, end..end + 1, power_loss);
        }
        let (mut signed_height, mut has_seen_own_mask) = (0, false);
        run_scripted(&plan, |transit: &mut Transit| {
            let vote = get_vote(&transit.message);
            let is_commit = vote.is_some_and(|(vote, _)| vote.kind == VoteKind::Commit);
            transit.drop_if(is_commit && transit.to == 0 && (SECOND..end).contains(&transit.time));
            let certificates = match &transit.message {
                PeerMessage::HeaderSignature(signature) if transit.from == 0 => {
                    signed_height = signed_height.max(signature.height);
                    return;
                }
                _ if transit.to != 0 => return,
                PeerMessage::HandshakeAnswer(answer) => Vec::from_iter(&answer.certificate),
                PeerMessage::TransferResponse {
                    response: wulan_replica::TransferResponse::Metadata(blocks),
                    ..
                } => blocks.iter().map(|metadata| &metadata.certificate).collect(),
                _ => return,
            };
            has_seen_own_mask |= certificates.iter().any(|certificate| {
                certificate.header.height > signed_height && certificate.signatures[0].0 == 0
            });
        });
        assert!(has_seen_own_mask, "has_power_loss: {has_power_loss}");
    }
}
