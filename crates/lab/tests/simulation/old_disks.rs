//! Starts on an old or empty disk, and the waits that they impose on an intact one.

use std::collections::BTreeSet;
use std::ops::Range;

use wulan_lab::scenario::{Fault, FaultKind, FaultTargets};
use wulan_lab::simulation::{DisruptionKind, NEVER, Plan, Traffic, Transit, run_scripted_plan};
use wulan_replica::{MemberHealth, PeerMessage, Problem, ReplicaState};
use wulan_types::*;

use crate::support::*;

const POLICY: Policy = Policy::FixedWith(ProtocolKind::Pbft, Replication::Full);

fn add_rollback(plan: &mut Plan, replicas: &[ReplicaId], outage: Range<Micros>, copy_age: Micros) {
    let fault = Fault::new(FaultKind::Rollback, FaultTargets::List(replicas.to_vec()));
    add_disruption(plan, outage, DisruptionKind::Fault { fault, copy_age });
}

/// What replica 3 sent after its restart.
#[derive(Default)]
struct Restart {
    has_signed_before_rejoin: bool,
    has_requested_rejoin: bool,
    violations: Vec<String>,
}

impl Restart {
    fn run(plan: &Plan, restart_time: Micros, mut script: impl FnMut(&mut Transit)) -> Self {
        let mut restart = Self::default();
        let outcome = run_scripted_plan(plan, |transit| {
            script(transit);
            if transit.from == 3 && transit.time >= restart_time {
                let (message, restarted_at) =
                    (&transit.message, transit.unix_time - transit.time + restart_time);
                let is_signed = get_vote(message).is_some()
                    || matches!(message, PeerMessage::Batch(batch) if batch.id.lane == 3 && batch.header.value.timestamp >= restarted_at);
                restart.has_signed_before_rejoin |= is_signed && !restart.has_requested_rejoin;
                restart.has_requested_rejoin |= matches!(message, PeerMessage::Rejoin(_));
            }
        });
        Self { violations: outcome.summary.check.violations, ..restart }
    }

    #[track_caller]
    fn assert_rejoin_is_first(&self) {
        assert!(!self.has_signed_before_rejoin, "replica 3 signed before its rejoin");
        assert!(self.has_requested_rejoin, "replica 3 requested no rejoin");
    }
}

#[test]
fn old_or_empty_disk_rejoins_first_after_its_peers_have_restarted() {
    for kind in [FaultKind::Wipe, FaultKind::Rollback] {
        let mut plan = create_plan(4, POLICY, 4 * SECOND);
        plan.parameters.snapshot_interval_us = 200 * MILLISECOND;
        add_disruption(&mut plan, SECOND / 2..3 * SECOND, create_fault(kind, &[3]));
        let power_loss = DisruptionKind::PowerLoss { replicas: vec![0, 1, 2] };
        add_disruption(&mut plan, 2 * SECOND..2 * SECOND + 1, power_loss);
        let restart = Restart::run(&plan, 3 * SECOND, |_| {});
        restart.assert_rejoin_is_first();
        assert_eq!(restart.violations, [""; 0]);
    }
}

/// An idle replica votes without sealing batches, so the script hides all other evidence.
#[test]
fn vote_of_a_finished_epoch_proves_a_rollback() {
    let mut plan = create_plan(4, POLICY, 3 * SECOND);
    add_rollback(&mut plan, &[3], SECOND..2 * SECOND, SECOND / 2);
    let restart = Restart::run(&plan, 2 * SECOND, |transit| {
        if let PeerMessage::HandshakeAnswer(answer) = &mut transit.message {
            (answer.batch, answer.executed_position, answer.certificate) = (None, 0, None);
            answer.retained_statements.clear();
        }
    });
    restart.assert_rejoin_is_first();
}

/// Only replica 2 gets the last batches of replica 3, and its answer takes `answer_delay`.
fn run_with_one_witness(answer_delay: Micros, is_file_copy: bool) -> Restart {
    let mut plan = create_plan(4, POLICY, 5 * SECOND);
    plan.storage.restores_file_copies = is_file_copy;
    let partition = create_partition(&[3], &[0, 1], Traffic::All);
    add_disruption(&mut plan, SECOND / 2..SECOND, partition);
    let partition = create_partition(&[2], &[0, 1], Traffic::All);
    add_disruption(&mut plan, SECOND / 2..SECOND + answer_delay + SECOND / 2, partition);
    add_rollback(&mut plan, &[3], 990 * MILLISECOND..SECOND, 300 * MILLISECOND);
    Restart::run(&plan, SECOND, |transit| {
        if (transit.from, transit.to) == (2, 3) && transit.time >= SECOND {
            transit.delay = Some((SECOND + answer_delay).saturating_sub(transit.time));
        }
    })
}

#[test]
fn old_disk_waits_for_the_only_peer_with_a_proof() {
    let restart = run_with_one_witness(SECOND, false);
    restart.assert_rejoin_is_first();
    assert_eq!(restart.violations, [""; 0]);
}

#[test]
fn proof_after_the_timeout_still_causes_a_rejoin() {
    assert!(run_with_one_witness(3 * SECOND, false).has_requested_rejoin);
}

/// Plans a rollback of replica 3 that ends at 2 s, and loses nothing that a peer holds but votes.
fn create_lost_vote_plan(epoch_duration_us: Micros) -> Plan {
    let mut plan = create_plan(4, POLICY, 8 * SECOND);
    plan.parameters.epoch_duration_us = epoch_duration_us;
    add_rollback(&mut plan, &[3], SECOND..2 * SECOND, SECOND / 4);
    plan
}

/// Leaves the proof of `lost_vote` to replica 2, which answers only from `answer_time` on.
fn hide_lost_vote(transit: &mut Transit, lost_vote: &mut Option<Vote>, answer_time: Micros) {
    if transit.from == 3 && (SECOND / 2..SECOND).contains(&transit.time) {
        let vote = get_vote(&transit.message).map(|(vote, _)| vote);
        *lost_vote = vote.or(*lost_vote);
        transit.drop_if(vote.is_none());
    }
    if let (3, PeerMessage::HandshakeAnswer(answer)) = (transit.to, &mut transit.message) {
        let vote = lost_vote.filter(|_| transit.from == 2);
        answer.vote = vote.map(|vote| transit.keys.create_keyring(3).sign_value(vote));
        answer.retained_statements.clear();
        transit.drop_if(transit.from == 2 && (SECOND..answer_time).contains(&transit.time));
    }
}

#[test]
fn late_proof_of_a_vote_causes_a_rejoin_in_its_epoch_and_after_it() {
    for epoch_duration_us in [100 * MILLISECOND, 7 * SECOND] {
        let mut plan = create_lost_vote_plan(epoch_duration_us);
        // The quorum needs replica 3, so it votes before the proof arrives.
        let partition = create_partition(&[2], &[0, 1, 3], Traffic::All);
        add_disruption(&mut plan, 2 * SECOND..6 * SECOND, partition);
        let (mut lost_vote, mut rejoin_time) = (None, None);
        run_scripted_plan(&plan, |transit| {
            hide_lost_vote(transit, &mut lost_vote, 6 * SECOND);
            if matches!(transit.message, PeerMessage::Rejoin(_)) {
                rejoin_time.get_or_insert(transit.time);
            }
        });
        assert!(rejoin_time >= Some(6 * SECOND), "{epoch_duration_us}: {rejoin_time:?}");
    }
}

/// Returns when replica 3 requests a rejoin. Its only proof is a batch or a vote in the unaltered
/// memory of replica 2, which gets its new statements from 4 s on, and its request only at 6 s.
fn run_with_late_request(plan: &Plan, is_proof_a_vote: bool) -> Option<Micros> {
    let mut rejoin_time = None;
    run_scripted_plan(plan, |transit| {
        if transit.from == 3 && (SECOND / 2..SECOND).contains(&transit.time) {
            let is_proof = match &transit.message {
                PeerMessage::Batch(_) => !is_proof_a_vote && transit.to == 2,
                message => is_proof_a_vote && get_vote(message).is_some(),
            };
            transit.drop_if(!is_proof);
        }
        match &mut transit.message {
            PeerMessage::HandshakeRequest { .. } => {
                transit.drop_if(transit.to == 2 && (SECOND..6 * SECOND).contains(&transit.time))
            }
            PeerMessage::HandshakeAnswer(answer) if transit.from != 2 => {
                (answer.vote, answer.retained_statements) = (None, Vec::new())
            }
            PeerMessage::Rejoin(_) => _ = rejoin_time.get_or_insert(transit.time),
            _ => {}
        }
    });
    rejoin_time
}

#[test]
fn new_votes_of_an_old_disk_do_not_replace_the_proof() {
    for epoch_duration_us in [100 * MILLISECOND, 300 * MILLISECOND] {
        let rejoin_time = run_with_late_request(&create_lost_vote_plan(epoch_duration_us), true);
        assert!(rejoin_time >= Some(6 * SECOND), "{epoch_duration_us}: {rejoin_time:?}");
    }
}

#[test]
fn new_batches_of_an_old_disk_do_not_replace_the_proof() {
    let rejoin_time = run_with_late_request(&create_lost_vote_plan(100 * MILLISECOND), false);
    assert!(rejoin_time >= Some(6 * SECOND), "{rejoin_time:?}");
}

#[test]
fn retained_statements_of_an_intact_disk_cause_no_rejoin() {
    for protocol in ProtocolKind::ALL {
        let mut plan = create_plan(4, Policy::Fixed(protocol), 10 * SECOND);
        for outage in [SECOND / 2..2 * SECOND, 5 * SECOND..11 * SECOND / 2] {
            add_disruption(&mut plan, outage, create_fault(FaultKind::Crash, &[3]));
        }
        let mut retained_count = 0;
        let outcome = run_scripted(&plan, |transit| match &transit.message {
            PeerMessage::HandshakeRequest { .. } => {
                transit.drop_if(transit.to == 2 && (SECOND..9 * SECOND).contains(&transit.time))
            }
            PeerMessage::HandshakeAnswer(answer) => {
                retained_count = answer.retained_statements.len()
            }
            _ => {}
        });
        assert!(retained_count >= 2, "{protocol}: retained_count is {retained_count}");
        assert_eq!(outcome.coverage.counts["rejoin_records"], 0, "{protocol}");
    }
}

#[test]
fn late_answer_with_a_vote_of_the_running_process_causes_no_rejoin() {
    for protocol in ProtocolKind::ALL {
        let mut plan = create_plan(4, Policy::Fixed(protocol), 6 * SECOND);
        add_disruption(&mut plan, SECOND / 2..SECOND, create_fault(FaultKind::Crash, &[3]));
        let partition = create_partition(&[2], &[0, 1, 3], Traffic::All);
        add_disruption(&mut plan, SECOND..5 * SECOND, partition);
        let (mut first_vote, mut is_vote_quoted) = (None, false);
        let outcome = run_scripted(&plan, |transit| {
            if transit.from == 3 && transit.time >= SECOND {
                // A proposal may be another member's.
                let vote = get_vote(&transit.message).filter(|(_, cut)| cut.is_none());
                first_vote = first_vote.or(vote.map(|(vote, _)| vote));
            }
            if let (2, PeerMessage::HandshakeAnswer(answer)) = (transit.from, &mut transit.message)
            {
                answer.vote =
                    first_vote.map(|vote| transit.keys.create_keyring(3).sign_value(vote));
                is_vote_quoted = answer.vote.is_some();
            }
        });
        assert!(is_vote_quoted, "{protocol}");
        assert_eq!(outcome.coverage.counts["rejoin_records"], 0, "{protocol}");
    }
}

/// Returns the epoch of the lost vote, and those in which replica 3 votes after its restart.
/// Replica 2 never answers it, and from `silence_time` on only claims to vote.
fn run_with_unproven_vote(silence_time: Micros) -> (Epoch, BTreeSet<Epoch>) {
    let mut plan = create_lost_vote_plan(7 * SECOND);
    plan.scenario.phases[0].duration_s = 20.0;
    let (mut lost_vote, mut epochs) = (None, BTreeSet::new());
    run_scripted(&plan, |transit| {
        hide_lost_vote(transit, &mut lost_vote, NEVER);
        let Some((vote, _)) = get_vote(&transit.message) else { return };
        epochs.extend((transit.from == 3 && transit.time >= 2 * SECOND).then_some(vote.epoch));
        transit.drop_if(transit.from == 2 && transit.time >= silence_time);
    });
    (lost_vote.unwrap().epoch, epochs)
}

#[test]
fn replica_that_the_quorum_does_not_need_votes_only_in_new_epochs() {
    let (lost_epoch, epochs) = run_with_unproven_vote(NEVER);
    assert_eq!(epochs.first(), Some(&(lost_epoch + 1)));
}

#[test]
fn member_that_only_claims_to_vote_cannot_keep_a_restarted_replica_from_voting() {
    let (lost_epoch, epochs) = run_with_unproven_vote(9 * SECOND / 2);
    assert_eq!(epochs.first(), Some(&lost_epoch));
}

/// Restarts replica 3 of 7 while replica 6 is down and `obstacle` stops its lane.
fn check_restart_with_stopped_lane(obstacle: DisruptionKind, expected_problem: Problem) {
    let mut plan = create_plan(7, POLICY, 10 * SECOND);
    add_disruption(&mut plan, SECOND / 2..10 * SECOND, create_fault(FaultKind::Crash, &[6]));
    add_disruption(&mut plan, SECOND..2 * SECOND, create_fault(FaultKind::Crash, &[3]));
    add_disruption(&mut plan, 3 * SECOND..10 * SECOND, obstacle);
    let (mut status, mut has_voted) = (None, false);
    run_scripted(&plan, |transit| {
        if transit.from == 3 && (3 * SECOND..9 * SECOND).contains(&transit.time) {
            has_voted |= get_vote(&transit.message).is_some();
        } else if transit.time >= 9 * SECOND && status.is_none() {
            status = (transit.get_status)(3);
        }
    });
    let status = status.unwrap();
    assert_eq!((status.standing, status.problem), (ReplicaState::Voting, Some(expected_problem)));
    assert!(has_voted);
}

#[test]
fn restarted_replica_with_a_full_disk_votes_while_a_peer_is_down() {
    check_restart_with_stopped_lane(DisruptionKind::FullDisk { replica: 3 }, Problem::DiskFull);
}

#[test]
fn restarted_replica_whose_batches_are_lost_votes_while_a_peer_is_down() {
    let partition = create_partition(&[3], &[0, 1, 2, 4, 5], Traffic::Batches);
    check_restart_with_stopped_lane(partition, Problem::BatchesLost);
}

#[test]
fn start_marker_releases_only_new_epochs_and_only_for_its_own_process() {
    for has_own_nonce in [true, false] {
        let mut plan = create_lost_vote_plan(7 * SECOND);
        plan.scenario.phases[0].duration_s = 20.0;
        add_disruption(&mut plan, 3 * SECOND..18 * SECOND, DisruptionKind::FullDisk { replica: 3 });
        let (mut lost_vote, mut first_epoch) = (None, None);
        run_scripted(&plan, |transit| {
            hide_lost_vote(transit, &mut lost_vote, NEVER);
            if let PeerMessage::StartMarkerRequest { nonce } = &mut transit.message
                && !has_own_nonce
            {
                *nonce = hash_value("nonce", nonce);
            }
            if transit.from == 3 && (2 * SECOND..18 * SECOND).contains(&transit.time) {
                first_epoch =
                    first_epoch.or(get_vote(&transit.message).map(|(vote, _)| vote.epoch));
            }
        });
        assert_eq!(first_epoch, has_own_nonce.then_some(lost_vote.unwrap().epoch + 1));
    }
}

/// Returns whether replica 3 rejoins if `peer` restarts before replica 2 has delivered its proof.
fn is_lost_vote_detected_after_restart(peer: ReplicaId) -> bool {
    let mut plan = create_lost_vote_plan(100 * MILLISECOND);
    add_disruption(&mut plan, 3 * SECOND..3 * SECOND + 1, create_fault(FaultKind::Crash, &[peer]));
    run_with_late_request(&plan, true).is_some()
}

#[test]
fn lost_vote_causes_a_rejoin_after_a_peer_without_the_proof_has_restarted() {
    assert!(is_lost_vote_detected_after_restart(1));
}

#[test]
fn lost_vote_causes_a_rejoin_after_its_only_witness_has_restarted() {
    assert!(is_lost_vote_detected_after_restart(2), "replica 3 requested no rejoin");
}

/// Running lanes cause no write of the votes, and the answers lack every other proof.
#[test]
fn lost_vote_in_a_logged_certificate_causes_a_rejoin_after_all_witnesses_have_lost_power() {
    for protocol in [ProtocolKind::Pbft, ProtocolKind::HotStuff2] {
        let mut plan = create_plan(4, Policy::FixedWith(protocol, Replication::Full), 5 * SECOND);
        plan.parameters.epoch_duration_us = 7 * SECOND;
        // Each certificate then has a vote of replica 3.
        add_disruption(&mut plan, SECOND / 4..3 * SECOND / 2, create_fault(FaultKind::Crash, &[2]));
        let power_loss = DisruptionKind::PowerLoss { replicas: vec![0, 1] };
        add_disruption(&mut plan, SECOND..3 * SECOND / 2, power_loss);
        add_rollback(&mut plan, &[3], SECOND..2 * SECOND, SECOND / 2);
        let restart = Restart::run(&plan, 2 * SECOND, |transit| {
            if let PeerMessage::HandshakeAnswer(answer) = &mut transit.message {
                (answer.batch, answer.executed_position, answer.certificate) = (None, 0, None);
                answer.retained_statements.iter_mut().for_each(|(batch, _)| *batch = None);
            }
        });
        restart.assert_rejoin_is_first();
    }
}

/// K5. Replica 2 gets only the last votes before the rollback, and writes them after 100 to 200 ms.
#[test]
#[should_panic(expected = "the witness has forgotten the vote")]
fn lost_vote_causes_a_rejoin_after_its_only_witness_has_lost_power_at_once() {
    let [after_write, before_write] = [3 * SECOND, SECOND + 10 * MILLISECOND].map(|time| {
        let mut plan = create_lost_vote_plan(100 * MILLISECOND);
        let partition = create_partition(&[3], &[2], Traffic::All);
        add_disruption(&mut plan, SECOND / 2..920 * MILLISECOND, partition);
        add_disruption(&mut plan, time..time + 1, DisruptionKind::PowerLoss { replicas: vec![2] });
        run_with_late_request(&plan, true)
    });
    assert!(after_write.is_some(), "replica 2 is no witness");
    assert!(before_write.is_some(), "the witness has forgotten the vote");
}

#[test]
fn old_file_copy_signs_nothing_while_the_only_peer_with_a_proof_is_unreachable() {
    run_with_one_witness(3 * SECOND, true).assert_rejoin_is_first();
}

/// K5, for a restored volume. Until the answer, this run equals one with an intact disk and replica 2 down, in
/// which replica 3 has to sign.
#[test]
#[should_panic(expected = "replica 3 signed before its rejoin")]
fn old_disk_signs_nothing_while_the_only_peer_with_a_proof_is_unreachable() {
    run_with_one_witness(3 * SECOND, false).assert_rejoin_is_first();
}

/// Beyond the fault bound: the only member with the later blocks is down.
#[test]
fn two_old_disks_fork_the_ledger_unless_they_have_markers() {
    let mut plan = create_plan(4, POLICY, 8 * SECOND);
    add_disruption(&mut plan, SECOND / 4..SECOND, create_fault(FaultKind::Crash, &[2]));
    add_disruption(&mut plan, 990 * MILLISECOND..8 * SECOND, create_fault(FaultKind::Crash, &[0]));
    add_rollback(&mut plan, &[1, 3], 990 * MILLISECOND..SECOND, SECOND / 2);
    // No quorum can order the two rejoins, so the cluster stops.
    for (has_markers, expected) in [(false, "another replica executed"), (true, "stall")] {
        plan.storage.has_markers = has_markers;
        let violations = run_scripted_plan(&plan, |_| {}).summary.check.violations;
        assert!(violations[0].contains(expected), "{violations:?}");
    }
}

#[test]
fn two_old_file_copies_wait_for_the_only_member_with_later_blocks() {
    let mut plan = create_plan(4, POLICY, 8 * SECOND);
    plan.storage.restores_file_copies = true;
    add_disruption(&mut plan, SECOND / 4..SECOND, create_fault(FaultKind::Crash, &[2]));
    add_disruption(&mut plan, 990 * MILLISECOND..8 * SECOND, create_fault(FaultKind::Crash, &[0]));
    add_rollback(&mut plan, &[1, 3], 990 * MILLISECOND..SECOND, SECOND / 2);
    let restart = Restart::run(&plan, SECOND, |_| {});
    restart.assert_rejoin_is_first();
    assert!(restart.violations[0].contains("stall"), "{:?}", restart.violations);
}

#[test]
fn old_file_copy_rejoins_before_it_signs_although_no_peer_has_a_proof() {
    for (replica_count, is_peer_down) in [(4, false), (7, true)] {
        let mut plan = create_plan(replica_count, POLICY, 5 * SECOND);
        plan.storage.restores_file_copies = true;
        let peers = Vec::from_iter((0..replica_count as ReplicaId).filter(|&id| id != 3));
        add_disruption(&mut plan, SECOND / 2..SECOND, create_partition(&[3], &peers, Traffic::All));
        if is_peer_down {
            add_disruption(&mut plan, SECOND..5 * SECOND, create_fault(FaultKind::Crash, &[6]));
        }
        add_rollback(&mut plan, &[3], 990 * MILLISECOND..SECOND, 300 * MILLISECOND);
        let restart = Restart::run(&plan, SECOND, |_| {});
        restart.assert_rejoin_is_first();
        assert_eq!(restart.violations, [""; 0]);
    }
}

/// The newest copy proves the rollback of the others, and only `wulan rebuild-data` may override that.
#[test]
fn copies_of_different_times_stop_the_cluster() {
    let mut plan = create_plan(4, POLICY, 5 * SECOND);
    add_disruption(&mut plan, SECOND..2 * SECOND, create_fault(FaultKind::Crash, &[0]));
    for replica in 1..4 {
        add_rollback(&mut plan, &[replica], SECOND..2 * SECOND, Micros::from(replica) * SECOND / 5);
    }
    let violations = run_scripted_plan(&plan, |_| {}).summary.check.violations;
    assert!(violations[0].contains("stall"), "{violations:?}");
}

#[test]
fn old_disk_with_a_marker_rejoins_before_it_signs_although_no_peer_has_a_proof() {
    let mut plan = create_plan(4, POLICY, 5 * SECOND);
    plan.storage.has_markers = true;
    add_disruption(&mut plan, SECOND / 2..SECOND, create_partition(&[3], &[0, 1, 2], Traffic::All));
    add_rollback(&mut plan, &[3], 990 * MILLISECOND..SECOND, 300 * MILLISECOND);
    Restart::run(&plan, SECOND, |_| {}).assert_rejoin_is_first();
    plan.storage.has_markers = false;
    assert!(!Restart::run(&plan, SECOND, |_| {}).has_requested_rejoin);
}

/// Beyond the fault bound: with the stale replica 2, the two old disks would be a quorum.
#[test]
fn two_old_disks_sign_nothing_while_a_slower_peer_has_later_blocks() {
    let mut plan = create_plan(4, POLICY, 2 * SECOND);
    add_disruption(&mut plan, SECOND / 4..SECOND, create_fault(FaultKind::Crash, &[2]));
    add_rollback(&mut plan, &[1, 3], 990 * MILLISECOND..SECOND, SECOND / 2);
    let restart = Restart::run(&plan, SECOND, |transit| {
        if transit.from == 0 && transit.time >= SECOND {
            transit.delay = Some(200 * MILLISECOND);
        }
    });
    restart.assert_rejoin_is_first();
}

#[test]
fn false_answer_neither_forces_a_rejoin_nor_prevents_the_start() {
    let mut plan = create_plan(4, POLICY, 2 * SECOND);
    mark_byzantine(&mut plan, &[0]);
    let power_loss = DisruptionKind::PowerLoss { replicas: vec![1, 2, 3] };
    add_disruption(&mut plan, SECOND..SECOND + 1, power_loss);
    let outcome = run_scripted(&plan, |transit| {
        if let (0, PeerMessage::HandshakeAnswer(answer)) = (transit.from, &mut transit.message) {
            answer.executed_position = u64::MAX;
            answer.certificate.as_mut().unwrap().header.height = Height::MAX;
        }
    });
    assert_eq!(outcome.coverage.counts["rejoin_records"], 0);
}

#[test]
fn quorum_of_six_replicas_resumes_after_a_restart() {
    let mut plan = create_plan(6, POLICY, 2 * SECOND);
    add_disruption(&mut plan, 0..NEVER, create_fault(FaultKind::Crash, &[4, 5]));
    add_disruption(&mut plan, SECOND..SECOND + 1, DisruptionKind::PowerLoss { replicas: vec![0] });
    let statuses = run_scripted_plan(&plan, |_| {}).statuses;
    assert!(statuses[0].is_ready, "{:?}", statuses[0].problem);
}

#[test]
fn completed_rejoins_after_log_damage_are_not_repeated() {
    for seed in 0..4 {
        let mut plan = create_plan(4, POLICY, 5 * SECOND);
        (plan.seed, plan.parameters.snapshot_interval_us) = (seed, 3_600 * SECOND);
        for replica in [0, 1] {
            let start = SECOND / 2 + u64::from(replica) * 2 * SECOND;
            add_disruption(&mut plan, start..start + 1, DisruptionKind::LogDamage { replica });
        }
        let power_loss = DisruptionKind::PowerLoss { replicas: vec![0, 1, 2, 3] };
        add_disruption(&mut plan, 9 * SECOND / 2..9 * SECOND / 2 + 1, power_loss);
        run_checked(&plan);
    }
}

#[test]
fn wiped_member_is_not_healthy_by_the_claim_of_its_previous_process() {
    let mut plan = create_plan(4, POLICY, 8 * SECOND);
    add_disruption(&mut plan, 2 * SECOND..9 * SECOND / 2, create_fault(FaultKind::Wipe, &[3]));
    let mut states = Vec::new();
    run_scripted(&plan, |transit| {
        if (9 * SECOND / 2..5 * SECOND).contains(&transit.time) {
            transit
                .drop_if(transit.from == 3 && matches!(transit.message, PeerMessage::Progress(_)));
            let status = (transit.get_status)(0).unwrap();
            states.push((status.member_health[3], status.fault_margin));
        }
    });
    states.dedup();
    assert_eq!(states, [(MemberHealth::Silent, 0)]);
}
