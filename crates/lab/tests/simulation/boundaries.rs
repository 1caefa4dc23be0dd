//! The hazards of an epoch's end.

use std::collections::{BTreeMap, BTreeSet};

use wulan_consensus::Message;
use wulan_lab::scenario::{FaultKind, Rate};
use wulan_lab::simulation::{DisruptionKind, NEVER, Traffic, Transit};
use wulan_replica::PeerMessage;
use wulan_types::ProtocolKind::{self, HotStuff2, Pbft, Zyzzyva};
use wulan_types::{Digest, MILLISECOND, Micros, Policy, SECOND, Vote, VoteKind};

use crate::support::*;

/// The first proposal of a closing cut that a script sees, and when.
#[derive(Default)]
struct LastSlot(Option<(Vote, Micros)>);

impl LastSlot {
    fn observe_message(&mut self, transit: &Transit) -> Option<(Vote, Micros)> {
        let proposal = get_vote(&transit.message)
            .filter(|(_, cut)| cut.as_ref().is_some_and(|cut| cut.closes_epoch));
        self.0 = self.0.or(proposal.map(|(vote, _)| (vote, transit.time)));
        self.0
    }
}

/// The leader's equivocation ends the epoch while later slots, with requests, are committed.
#[test]
fn committed_slots_past_the_last_block_are_void_and_their_requests_move_to_the_next_epoch() {
    let mut plan = create_plan(4, Policy::Fixed(Pbft), SECOND);
    plan.parameters.epoch_duration_us = 5 * SECOND;
    plan.scenario.phases[0].rate = Rate::Constant(500.0);
    let (mut cuts, mut commit_voters) = (BTreeMap::new(), BTreeMap::<_, BTreeSet<_>>::new());
    let mut has_equivocated = false;
    let outcome = run_scripted(&plan, |transit| match get_vote(&transit.message) {
        Some((vote, Some(cut))) => {
            cuts.insert((vote.epoch, vote.slot), cut.clone());
            if !std::mem::replace(&mut has_equivocated, true) {
                let cut = wulan_types::Cut { closes_epoch: true, ..(*cut).clone() };
                let fork = Vote { digest: cut.compute_digest(), ..vote };
                let vote = transit.keys.create_keyring(transit.from).sign_value(fork);
                let proposal = wulan_consensus::Proposal { vote, cut: cut.into() };
                let message = Message::Proposal(proposal);
                let message = PeerMessage::Consensus { epoch: fork.epoch, message };
                transit.injections.push((transit.from, transit.to, message));
            }
        }
        Some((vote, None)) if vote.kind == VoteKind::Commit => {
            commit_voters.entry((vote.epoch, vote.slot)).or_default().insert(transit.from);
            // Many slots then commit in one iteration.
            transit.delay = Some(100 * MILLISECOND - transit.time % (100 * MILLISECOND));
        }
        _ => {}
    });
    let last = list_last_headers(&outcome).next().unwrap();
    let void_slot = (last.epoch, last.slot + 2);
    assert_eq!(commit_voters[&void_slot].len(), 4);
    let (earlier, later) = outcome.chain.split_at(last.height as usize);
    let executed_tips = &earlier.last().unwrap().cut.tips;
    let void_tips = cuts[&void_slot].tips.iter().zip(executed_tips);
    let void_tips: Vec<_> = void_tips.filter(|(void, executed)| void > executed).collect();
    assert!(!void_tips.is_empty());
    for (tip, _) in void_tips {
        let block = later.iter().find(|block| block.batches.iter().any(|id| id.get_tip() == *tip));
        assert_eq!(block.unwrap().header.epoch, last.epoch + 1);
    }
}

#[test]
fn chained_protocol_proposes_successors_of_its_last_block() {
    let outcome = run_checked(&create_plan(4, Policy::Fixed(HotStuff2), SECOND));
    assert!(list_last_headers(&outcome).count() > 3);
    for last in list_last_headers(&outcome) {
        assert!(outcome.proposals.contains_key(&(last.epoch, last.slot + 2)), "{last:?}");
    }
    assert_eq!(outcome.coverage.counts["view_changes"], 0);
}

/// Replicas 0 and 1 commit on the fast path, and 2 and 3 on the slow path. The two pairs' block
/// certificates have no signer in common.
#[test]
fn replicas_with_different_proofs_of_the_last_block_start_the_same_epoch() {
    let mut digests = BTreeMap::<_, BTreeSet<Digest>>::new();
    let outcome = run_scripted(&create_plan(4, Policy::Fixed(Zyzzyva), SECOND), |transit| {
        let (from, to) = (transit.from, transit.to);
        if let Some((vote, _)) = get_vote(&transit.message) {
            digests.entry(vote.epoch).or_default().insert(vote.configuration_digest);
            transit.drop_if(vote.kind == VoteKind::Prepare && from >= 2 && to >= 2);
        }
        let is_signature = Traffic::HeaderSignatures.contains_message(&transit.message);
        transit.drop_if(is_signature && from / 2 != to / 2);
    });
    assert!(digests.len() > 3 && digests.values().all(|digests| digests.len() == 1));
    assert_eq!(outcome.coverage.counts["view_changes"], 0);
}

/// Only the Byzantine replica and replica 1 commit the last block. The Byzantine replica then becomes unresponsive, and replica 1,
/// which has left the epoch, restarts. The other two are no quorum.
#[test]
fn only_holder_of_the_last_certificate_serves_it_after_a_restart() {
    let mut plan = create_plan(4, Policy::Fixed(Pbft), SECOND);
    mark_byzantine(&mut plan, &[0]);
    let power_loss = DisruptionKind::PowerLoss { replicas: vec![1] };
    add_disruption(&mut plan, 900 * MILLISECOND..SECOND, power_loss);
    let (mut last_slot, mut metadata_sources) = (LastSlot::default(), BTreeSet::new());
    run_scripted(&plan, |transit| {
        let Some((last, proposed_at)) = last_slot.observe_message(transit) else { return };
        assert!(proposed_at < 800 * MILLISECOND);
        let is_commit = get_vote(&transit.message)
            .is_some_and(|(vote, _)| (vote.epoch, vote.kind) == (last.epoch, VoteKind::Commit));
        transit.drop_if(is_commit && transit.to >= 2);
        transit.drop_if(transit.from == 0 && transit.time > proposed_at + 60 * MILLISECOND);
        if matches!(transit.message, PeerMessage::TransferResponse { .. }) {
            transit.drop_if(transit.time < SECOND);
            metadata_sources.extend(transit.delay.map(|_| transit.from));
        }
    });
    assert!(metadata_sources.contains(&1));
}

#[test]
fn others_finish_the_epoch_by_view_change_when_the_only_fast_committer_vanishes() {
    let mut plan = create_plan(4, Policy::Fixed(Zyzzyva), SECOND);
    mark_byzantine(&mut plan, &[3]);
    let (mut last_slot, mut signed_digests) = (LastSlot::default(), BTreeMap::new());
    let outcome = run_scripted(&plan, |transit| {
        let Some((last, proposed_at)) = last_slot.observe_message(transit) else { return };
        if let Some((vote, None)) = get_vote(&transit.message) {
            let is_last = (vote.epoch, vote.view, vote.slot) == (last.epoch, last.view, last.slot);
            transit.drop_if(is_last && (transit.to != 3 || vote.kind == VoteKind::Commit));
        }
        let has_vanished = transit.time > proposed_at + 50 * MILLISECOND;
        if let (PeerMessage::HeaderSignature(signature), false) = (&transit.message, has_vanished) {
            signed_digests.entry(signature.height).or_insert(BTreeSet::new()).insert(transit.from);
        }
        transit.drop_if(has_vanished && (transit.from == 3 || transit.to == 3));
    });
    let (vote, _) = last_slot.0.unwrap();
    let last = list_last_headers(&outcome).find(|last| last.epoch == vote.epoch).unwrap();
    assert_eq!((last.slot, last.cut_digest), (vote.slot, vote.digest));
    assert_eq!(signed_digests[&last.height], [3].into());
    assert!(outcome.coverage.counts["view_changes"] > 0);
}

#[test]
fn replica_that_lags_by_many_epochs_catches_up_and_completes_the_quorum() {
    let mut plan = create_plan(4, Policy::Rotate, 3 * SECOND);
    add_disruption(&mut plan, 0..2 * SECOND, create_fault(FaultKind::Isolate, &[3]));
    add_disruption(&mut plan, 2 * SECOND..NEVER, create_fault(FaultKind::Crash, &[0]));
    let outcome = run_checked(&plan);
    assert!(outcome.summary.epochs.iter().filter(|epoch| epoch.start_s < 2.0).count() > 6);
    assert!(outcome.recovery_time < SECOND, "{} us", outcome.recovery_time);
}

/// Every quorum needs replica 1. The invariants fail if it forgets or contradicts a vote.
#[test]
fn crash_at_each_write_of_two_epochs_loses_no_vote() {
    let mut crash_count = 0;
    for write_count in 1..=100 {
        let mut plan = create_plan(4, Policy::Rotate, 150 * MILLISECOND);
        plan.parameters.epoch_duration_us = 10 * MILLISECOND;
        plan.seed = write_count as u64;
        let crash = DisruptionKind::CrashAtWrite { replica: 1, write_count };
        add_disruption(&mut plan, 0..150 * MILLISECOND, crash);
        add_disruption(&mut plan, 150 * MILLISECOND..NEVER, create_fault(FaultKind::Crash, &[2]));
        crash_count += run_checked(&plan).coverage.counts["crashes"] - 1;
    }
    assert!(crash_count > 60, "{crash_count}");
}

#[test]
fn restart_of_all_replicas_after_a_switch_runs_only_the_new_protocol() {
    let mut plan = create_plan(4, Policy::Rotate, SECOND);
    let (stop, restart) = (700 * MILLISECOND, 800 * MILLISECOND);
    add_disruption(
        &mut plan,
        stop..restart,
        DisruptionKind::PowerLoss { replicas: vec![0, 1, 2, 3] },
    );
    let (mut certified_height, mut oldest_epoch) = (0, u64::MAX);
    let outcome = run_scripted(&plan, |transit| match &transit.message {
        // The record of a certificate is durable well within this margin.
        PeerMessage::Progress(progress) if transit.time < stop - 30 * MILLISECOND => {
            certified_height = progress.certified_height;
        }
        PeerMessage::Consensus { epoch, .. } if transit.time >= restart => {
            oldest_epoch = oldest_epoch.min(*epoch);
        }
        _ => {}
    });
    let (first, certified) =
        (&outcome.chain[0].header, &outcome.chain[certified_height as usize].header);
    assert_ne!(first.protocol, certified.protocol);
    assert!(oldest_epoch >= certified.epoch, "{oldest_epoch} ran after {certified:?}");
}

#[test]
fn complaints_end_the_long_epoch_of_a_slow_leader() {
    let mut plan = create_plan(4, Policy::Fixed(Pbft), 2 * SECOND);
    plan.parameters.epoch_duration_us = 3 * SECOND;
    let leader = run_checked(&plan).statuses[0].leader;
    add_disruption(&mut plan, 0..NEVER, create_fault(FaultKind::SlowLeader, &[leader]));
    let outcome = run_checked(&plan);
    assert_eq!(outcome.coverage.counts["view_changes"], 0);
    assert!(outcome.coverage.counts["alarms"] > 0);
    let second = &outcome.summary.epochs[1];
    assert!(second.start_s < 2.0 && second.leader != Some(leader), "{second:?}");
}

#[test]
fn mute_leader_costs_one_view_change_and_not_one_in_each_epoch() {
    let mut plan = create_plan(4, Policy::Fixed(Pbft), 6 * SECOND);
    let leader = run_checked(&create_plan(4, Policy::Fixed(Pbft), SECOND / 10)).statuses[0].leader;
    mark_byzantine(&mut plan, &[leader]);
    let outcome = run_scripted(&plan, |transit| {
        transit.drop_if(transit.from == leader && get_vote(&transit.message).is_some());
    });
    assert!(outcome.summary.epochs.len() > 30);
    assert!((1..=2).contains(&outcome.coverage.counts["view_changes"]), "{:?}", outcome.coverage);
}

/// Peers execute the missing batch and leave its epoch before they answer a fetch. In the second
/// run they answer only after they have evicted it from memory.
#[test]
fn batch_of_a_finished_epoch_is_fetched_by_digest_or_by_state_transfer() {
    for (outage, allows_transfer) in [(300 * MILLISECOND, false), (4 * SECOND, true)] {
        let plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), outage + SECOND / 2);
        let (mut last_slot, mut missing_id, mut is_fetched) = (LastSlot::default(), None, false);
        run_scripted(&plan, |transit| {
            let is_transfer = matches!(transit.message, PeerMessage::TransferResponse { .. });
            transit.drop_if(is_transfer && (!allows_transfer || transit.time < outage));
            if last_slot.observe_message(transit).is_some()
                && let (PeerMessage::Batch(batch), 3) = (&transit.message, transit.to)
                && *missing_id.get_or_insert(batch.id) == batch.id
            {
                is_fetched |= transit.time >= outage;
                transit.drop_if(transit.time < outage);
            }
        });
        assert_eq!(is_fetched, !allows_transfer);
    }
}

/// Votes take longer than the links' measurements explain, so only back-off makes a view last.
#[test]
fn timeout_back_off_carries_into_the_next_epoch() {
    let mut plan = create_plan(4, Policy::Fixed(Pbft), 15 * SECOND);
    plan.scenario.phases[0].rate = Rate::Constant(10.0);
    let mut changed_epochs = BTreeSet::new();
    let outcome = run_scripted(&plan, |transit| {
        if let Some((vote, cut)) = get_vote(&transit.message) {
            changed_epochs.extend((vote.view > 0).then_some(vote.epoch));
            transit.delay = Some(if cut.is_none() { 350 * MILLISECOND } else { 0 });
        }
    });
    let epoch_count = outcome.summary.epochs.len();

    assert!(
        !changed_epochs.is_empty() && 2 * changed_epochs.len() < epoch_count,
        "{changed_epochs:?} of {epoch_count}"
    );
}
