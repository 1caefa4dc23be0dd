//! All ordered pairs of protocols, with faults at the decision block and at the last block.
//!
//! A run without faults shows when each block is proposed and by whom. A second run is identical
//! up to that moment, so its fault hits exactly that block.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use rayon::prelude::*;
use wulan_lab::scenario::FaultKind;
use wulan_lab::simulation::{DisruptionKind, Plan, RunOutcome, Traffic};
use wulan_types::{
    BlockHeader, Epoch, MILLISECOND, Micros, Policy, ProtocolKind, SECOND, VoteKind,
};

use crate::support::{add_disruption, create_fault, create_partition, create_plan, run_checked};

const FAULT_DURATION: Micros = 1_200 * MILLISECOND;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Boundary {
    DecisionBlock,
    LastBlock,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum BoundaryFault {
    LeaderCrash,
    PowerLoss,
    ViewChange,
    Equivocation,
}

const VARIANTS: [(Boundary, BoundaryFault); 8] = [
    (Boundary::DecisionBlock, BoundaryFault::LeaderCrash),
    (Boundary::DecisionBlock, BoundaryFault::PowerLoss),
    (Boundary::DecisionBlock, BoundaryFault::ViewChange),
    (Boundary::DecisionBlock, BoundaryFault::Equivocation),
    (Boundary::LastBlock, BoundaryFault::LeaderCrash),
    (Boundary::LastBlock, BoundaryFault::PowerLoss),
    (Boundary::LastBlock, BoundaryFault::ViewChange),
    (Boundary::LastBlock, BoundaryFault::Equivocation),
];

static BASELINE: LazyLock<RunOutcome> = LazyLock::new(|| run_checked(&create_rotation(6 * SECOND)));

fn create_rotation(duration: Micros) -> Plan {
    let mut plan = create_plan(4, Policy::Rotate, duration);
    plan.parameters.epoch_duration_us = 10 * MILLISECOND;
    plan
}

/// Returns the first epoch that each pair's switch ends while the load runs.
fn find_switch_epochs(outcome: &RunOutcome) -> BTreeMap<(ProtocolKind, ProtocolKind), Epoch> {
    let epochs = outcome.summary.epochs.windows(2).filter(|pair| pair[1].start_s < 6.0);
    let is_loaded = |epoch| outcome.proposals[&(epoch, 1)].sent_at > outcome.started_at;
    let epochs = epochs.filter(|pair| is_loaded(pair[0].epoch)).rev();
    epochs.map(|pair| ((pair[0].protocol, pair[1].protocol), pair[0].epoch)).collect()
}

fn run_variant(
    pair: (ProtocolKind, ProtocolKind),
    epoch: Epoch,
    (boundary, boundary_fault): (Boundary, BoundaryFault),
) {
    let is_boundary = |header: &&BlockHeader| match boundary {
        Boundary::DecisionBlock => header.epoch == epoch && header.decision_digest.is_some(),
        Boundary::LastBlock => header.epoch == epoch && header.ends_epoch,
    };
    let slot = BASELINE.chain.iter().map(|block| &block.header).find(is_boundary).unwrap().slot;
    let proposal = BASELINE.proposals[&(epoch, slot)];
    let (leader, everyone) = ([proposal.leader], [0, 1, 2, 3]);
    let sent_at = proposal.sent_at - BASELINE.started_at;
    let (start, kinds) = match boundary_fault {
        BoundaryFault::LeaderCrash => (sent_at + 1, vec![create_fault(FaultKind::Crash, &leader)]),
        // About when the first replicas execute the block.
        BoundaryFault::PowerLoss => {
            let delay = (10 + epoch % 12) * MILLISECOND;
            (sent_at + delay, vec![DisruptionKind::PowerLoss { replicas: everyone.to_vec() }])
        }
        BoundaryFault::ViewChange => {
            let votes = [VoteKind::Prepare, VoteKind::Commit].map(Traffic::Votes);
            (sent_at, votes.map(|traffic| create_partition(&everyone, &everyone, traffic)).to_vec())
        }
        BoundaryFault::Equivocation => {
            (sent_at, vec![create_fault(FaultKind::Equivocate, &leader)])
        }
    };
    let end = start
        + if boundary_fault == BoundaryFault::ViewChange {
            FAULT_DURATION
        } else {
            FAULT_DURATION / 4
        };
    let mut plan = create_rotation(end);
    kinds.into_iter().for_each(|kind| add_disruption(&mut plan, start..end, kind));
    if boundary_fault == BoundaryFault::ViewChange && pair.0 == ProtocolKind::HotStuff2 {
        // Its status messages repeat the votes, so a view fails only if the next block is lost too.
        let kind = create_partition(&everyone, &everyone, Traffic::Proposals);
        add_disruption(&mut plan, start + 1..end, kind);
    }
    let outcome = run_checked(&plan);
    let name = format!("{pair:?} with {boundary_fault:?} at the {boundary:?}");
    assert_eq!(outcome.proposals[&(epoch, slot)], proposal, "the fault missed its block: {name}");
    let get_protocol = |epoch: Epoch| outcome.summary.epochs[epoch as usize].protocol;
    assert_eq!((get_protocol(epoch), get_protocol(epoch + 1)), pair, "{name}");
    assert!(
        boundary_fault != BoundaryFault::ViewChange || outcome.coverage.counts["view_changes"] > 0,
        "{name}"
    );
}

#[test]
fn all_pairs_switch_under_load() {
    assert_eq!(find_switch_epochs(&BASELINE).len(), ProtocolKind::ALL.len().pow(2));
    assert_eq!(BASELINE.coverage.counts["view_changes"], 0);
}

#[test]
fn all_pairs_switch_with_every_fault() {
    find_switch_epochs(&BASELINE).into_par_iter().for_each(|(pair, epoch)| {
        VARIANTS.into_iter().for_each(|variant| run_variant(pair, epoch, variant));
    });
}
