//! `wrong_replies`: signatures on wrong headers, forged receipts and false absences.

use rand::RngExt;
use wulan_replica::{Action, PeerMessage};
use wulan_types::testing::derive_seed;
use wulan_types::{
    Absence, Outcome, QueryAnswer, Receipt, Rejection, ServerMessage, Signable,
    compute_merkle_root, hash_value,
};

use super::attacker::Attacker;

pub(super) fn forge_action(attacker: &mut Attacker, mut action: Action, output: &mut Vec<Action>) {
    match &mut action {
        Action::Send {
            message: PeerMessage::HeaderSignature(claim) | PeerMessage::SnapshotSignature(claim),
            ..
        } => {
            let wrong_digest = hash_value("wrong-header", &claim.digest);
            claim.signature = attacker.keyring.signer.sign_digest(&wrong_digest);
            // Under the right digest, the wrong signature spoils a batch verification.
            if claim.height % 2 == 0 {
                claim.digest = wrong_digest;
            }
        }
        Action::Receipts { block, recipients } => {
            for &(connection, index) in recipients.iter() {
                if let Some(mut receipt) = block.create_receipt(index) {
                    forge_receipt(attacker, &mut receipt);
                    output.push(Action::Reply {
                        connection,
                        message: ServerMessage::Receipt(Box::new(receipt)),
                    });
                }
            }
            return;
        }
        Action::Reply { message: ServerMessage::Receipt(receipt), .. } => {
            forge_receipt(attacker, receipt)
        }
        Action::Reply { message: ServerMessage::Answer { answer, .. }, .. } => {
            if let QueryAnswer::Receipt(receipt) = answer {
                let absence = Absence { id: receipt.proof.entry.id };
                *answer = QueryAnswer::Absence(attacker.keyring.sign_value(absence));
            }
        }
        _ => {}
    }
    output.push(action);
}

/// Reverses the outcome, and makes a random part of the proof fit it.
fn forge_receipt(attacker: &mut Attacker, receipt: &mut Receipt) {
    let Receipt { proof, certificate, .. } = receipt;
    proof.entry.outcome = match proof.entry.outcome {
        Outcome::Balance(balance) => Outcome::Balance(balance ^ 1),
        Outcome::Rejected(_) | Outcome::Reserved { .. } | Outcome::AlreadyReserved { .. } => {
            Outcome::Settled
        }
        Outcome::Settled
        | Outcome::AlreadySettled { .. }
        | Outcome::Applied
        | Outcome::AlreadyApplied => Outcome::Rejected(Rejection::InsufficientFunds),
    };
    let effort = attacker.rng.random_range(0..4);
    let header = &mut certificate.header;
    if effort >= 1 {
        let root = compute_merkle_root(&proof.entry, proof.index, header.entry_count, &proof.path);
        header.entries_root = root.unwrap_or_default();
    }
    if effort >= 2 {
        // The lab's keys are derived from the indexes, so a Byzantine replica can sign for its
        // colluders.
        let committee = &attacker.keyring.committee;
        let digest = header.compute_digest(&committee.cluster_id);
        let sign_header = |&id| {
            (
                id,
                committee.scheme.create_signer(&derive_seed("signing", id, 0)).sign_digest(&digest),
            )
        };
        let colluders = attacker.faults.colluders.iter().take(committee.get_fault_bound());
        certificate.signatures = colluders.map(sign_header).collect();
    }
    if effort == 3 {
        certificate.signatures.extend(certificate.signatures.last().copied());
    }
}
