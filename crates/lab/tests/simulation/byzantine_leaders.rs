//! Leaders that sign nothing conflicting, and still try to stop or slow the ledger.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use wulan_consensus::{ChainStatus, Message, Proposal};
use wulan_lab::scenario::{Fault, FaultKind, FaultTargets, Rate};
use wulan_lab::simulation::{Bounds, NEVER, Plan, RunOutcome, Transit};
use wulan_replica::PeerMessage;
use wulan_types::*;

use crate::support::*;

const PBFT: Policy = Policy::Fixed(ProtocolKind::Pbft);
const ZYZZYVA: Policy = Policy::Fixed(ProtocolKind::Zyzzyva);
const HOTSTUFF2: Policy = Policy::Fixed(ProtocolKind::HotStuff2);
/// By then the learner has measured the network.
const ATTACK_START: Micros = SECOND;

/// Plans a light load under the default parameters.
fn create_attack_plan(replica_count: usize, policy: Policy, byzantine: &[ReplicaId]) -> Plan {
    let mut plan = create_plan(replica_count, policy, 6 * SECOND);
    plan.parameters = Parameters::create_with_latest_rules(policy);
    plan.scenario.terminals = plan.scenario.terminals.max(replica_count as u32);
    mark_byzantine(&mut plan, byzantine);
    plan
}

fn list_decisions(outcome: &RunOutcome) -> impl DoubleEndedIterator<Item = &DecisionRecord> {
    outcome.chain.iter().filter_map(|block| block.decision.get_record())
}

fn list_accused(outcome: &RunOutcome) -> BTreeSet<ReplicaId> {
    let alarms = list_decisions(outcome).flat_map(|record| &record.input.alarms);
    alarms.map(|&(Alarm::SlowLeader(leader) | Alarm::Equivocation(leader))| leader).collect()
}

/// Asserts that member 0 was replaced in time to keep the median normal, and nobody else accused.
fn assert_leader_is_replaced(outcome: &RunOutcome) {
    let median_ms = outcome.summary.phases[0].p50_ms.unwrap();
    assert_ne!(outcome.statuses[1].leader, 0, "median of {median_ms} ms");
    assert!(median_ms < 60.0, "median of {median_ms} ms");
    assert!(list_accused(outcome).is_subset(&[0].into()), "{:?}", list_accused(outcome));
}

/// Returns the proposal in `transit` if the attack has started and member 0 sends it as its own.
fn get_own_proposal(transit: &Transit) -> Option<(Vote, Arc<Cut>)> {
    let (vote, cut) = get_vote(&transit.message)?;
    let is_own = transit.from == 0 && transit.time >= ATTACK_START && vote.view == 0;
    Some((vote, cut.filter(|cut| is_own && cut.proposer == 0)?))
}

/// Member 0 proposes each epoch that it leads in one burst. `get_tip_age` maps whether a slot is
/// the first void one to the age of its tips.
fn run_bursts(policy: Policy, get_tip_age: impl Fn(bool) -> Micros) -> RunOutcome {
    let plan = create_attack_plan(7, policy, &[0]);
    let control = run_checked(&plan);
    let configuration = &list_decisions(&control).next_back().unwrap().decision.configuration;
    // The decision block and the closing cut precede it.
    let void_slot = configuration.block_count - configuration.overlap + 2;
    let mut tip_history = BTreeMap::from([(0, vec![Tip::default(); 7])]);
    let mut bursts = BTreeMap::<Epoch, Vec<PeerMessage>>::new();
    let mut first_slots = Vec::new();
    let outcome = run_scripted(&plan, |transit| {
        if let PeerMessage::Batch(batch) = &transit.message {
            let mut tips = tip_history.values().next_back().unwrap().clone();
            let tip = &mut tips[usize::from(batch.id.lane)];
            *tip = batch.id.get_tip().max(*tip);
            tip_history.insert(transit.time, tips);
        }
        if let Some((vote, _)) = get_own_proposal(transit).filter(|(vote, _)| vote.slot == 1)
            && !bursts.contains_key(&vote.epoch)
        {
            let create_proposal = |slot| {
                let time = transit.time.saturating_sub(get_tip_age(slot == void_slot));
                let tips = tip_history.range(..=time).next_back().unwrap().1.clone();
                let cut = Arc::new(Cut {
                    proposer: 0,
                    tips,
                    closes_epoch: true,
                    timestamp: transit.unix_time,
                });
                let vote = Vote { slot, digest: cut.compute_digest(), ..vote };
                let proposal =
                    Proposal { vote: transit.keys.create_keyring(0).sign_value(vote), cut };
                PeerMessage::Consensus { epoch: vote.epoch, message: Message::Proposal(proposal) }
            };
            let burst: Vec<_> = (1..=void_slot).map(create_proposal).collect();
            for to in 1..7 {
                transit
                    .injections
                    .extend(burst[1..].iter().map(|message| (0, to, message.clone())));
                // Slot 1 comes last, so that the void slot commits before the epoch ends.
                first_slots.push((transit.time + 40 * MILLISECOND, (0, to, burst[0].clone())));
            }
            bursts.insert(vote.epoch, burst);
        }
        let due = first_slots.extract_if(.., |(send_time, _)| *send_time <= transit.time);
        transit.injections.extend(due.map(|(_, injection)| injection));
        let PeerMessage::Consensus { epoch, message } = &transit.message else { return };
        let Some(burst) = bursts.get(epoch).filter(|_| transit.from == 0) else { return };
        // Member 0's replica has to learn these cuts to reach the next epoch.
        if let Message::Fetch { slot, .. } = message {
            let proposal = burst.get(*slot as usize - 1).cloned();
            transit.injections.extend(proposal.map(|proposal| (transit.to, 0, proposal)));
        }
        transit.delay = None;
    });
    assert!(!bursts.is_empty(), "member 0 led no epoch after ATTACK_START");
    outcome
}

#[test]
fn leader_that_covers_the_lanes_only_in_void_slots_is_replaced() {
    for policy in [ZYZZYVA, PBFT, Policy::Fixed(ProtocolKind::Prime)] {
        let get_tip_age = |is_void| if is_void { 30 * MILLISECOND } else { Micros::MAX };
        assert_leader_is_replaced(&run_bursts(policy, get_tip_age));
    }
}

#[test]
fn leader_that_ends_epochs_early_with_stale_tips_is_replaced() {
    for policy in [ZYZZYVA, PBFT] {
        let outcome = run_bursts(policy, |_| 300 * MILLISECOND);
        assert_leader_is_replaced(&outcome);
        assert_eq!(list_accused(&outcome), [0].into());
    }
}

/// The round trip falls from `round_trip_ms` to 10 ms. The leader then omits all lanes, and so the
/// reports that would shorten `view_timeout_us`, and ends its epochs by `block_count`.
fn run_censor_after_slow_network(round_trip_ms: f64) {
    let mut plan = create_plan(4, PBFT, 3 * SECOND);
    plan.parameters.epoch_duration_us = SECOND / 4;
    let mut fast_phase = plan.scenario.phases[0].clone();
    (fast_phase.name, fast_phase.duration_s) = ("fast".into(), 8.0);
    let slow_phase = &mut plan.scenario.phases[0];
    (slow_phase.rtt_ms, slow_phase.rate) = (round_trip_ms, Rate::Constant(2.0));
    plan.scenario.phases.push(fast_phase);
    let tips = serde_json::json!({ "ack_count": 1, "victim_lanes": [0, 1, 2, 3] });
    let strategy = serde_json::json!({
        "steps": [{ "action": { "compromise": "next_leader" }, "delay_us": 3 * SECOND, "is_late": false }],
        "leader": {
            "skip_fraction": 0, "interval_factor": 0, "window_slots": 16, "closing": "never",
            "void_slot_count": 0, "tips": tips, "void_tips": tips, "reorder_delay_us": 10_000,
            "has_blind_support": false,
        },
    });
    plan.adversary = serde_json::from_value(strategy).unwrap();
    let p99_ms = run_checked(&plan).summary.phases[1].p99_ms.unwrap();
    let limit_ms = (Bounds::from_plan(&plan).settlement / MILLISECOND) as f64;
    assert!(p99_ms <= limit_ms, "settlement bound exceeded: p99_ms {p99_ms}, limit_ms {limit_ms}");
}

#[test]
fn censor_whose_cut_is_refused_gets_no_further_view_timeout() {
    run_censor_after_slow_network(250.0);
}

/// One `view_timeout_us` of the slow network exceeds the bound.
#[test]
fn view_timeout_of_a_slower_network_does_not_protect_a_censor() {
    run_censor_after_slow_network(600.0);
}

#[test]
fn voters_pace_a_leader_that_proposes_an_epoch_at_once() {
    let outcome = run_bursts(PBFT, |_| 0);
    let min_duration_s = Parameters::default().epoch_duration_us as f64 / SECOND as f64 / 2.0;
    let block_count = list_decisions(&outcome).next().unwrap().decision.configuration.block_count;
    for pair in outcome.summary.epochs.windows(2).filter(|pair| pair[0].blocks > block_count / 2) {
        assert!(pair[1].start_s - pair[0].start_s > min_duration_s, "{pair:?}");
    }
}

/// Runs PBFT at n = 10 with members 0 to 2 withholding their votes. `get_delay` takes each of
/// member 0's proposals and its receiver.
fn run_delays(get_delay: impl Fn(&Vote, &Cut, ReplicaId) -> Micros) -> RunOutcome {
    run_scripted(&create_attack_plan(10, PBFT, &[0, 1, 2]), |transit| {
        if let Some((vote, cut)) = get_own_proposal(transit) {
            transit.delay = Some(get_delay(&vote, &cut, transit.to));
        }
        let is_consensus = matches!(transit.message, PeerMessage::Consensus { .. });
        transit.drop_if(is_consensus && matches!(transit.from, 1 | 2));
    })
}

#[test]
fn leader_that_withholds_one_slot_in_ten_is_replaced() {
    let outcome = run_delays(|vote, _, _| if vote.slot % 10 == 1 { 250 * MILLISECOND } else { 0 });
    assert_leader_is_replaced(&outcome);
}

#[test]
fn leader_that_withholds_each_closing_cut_is_replaced() {
    let outcome = run_delays(|_, cut, _| if cut.closes_epoch { 300 * MILLISECOND } else { 0 });
    assert_leader_is_replaced(&outcome);
}

/// Three timely voters are too few to trigger a fetch by their count, and four late ones are too
/// few for an alarm.
#[test]
fn leader_that_serves_a_minority_on_time_is_replaced() {
    let outcome = run_delays(|_, _, to| if matches!(to, 3..=5) { 0 } else { 300 * MILLISECOND });
    assert_leader_is_replaced(&outcome);
}

/// The late members fetch each proposal after f + 1 votes, which is too soon for a complaint.
#[test]
fn leader_that_withholds_its_proposals_from_f_plus_one_members_or_a_majority_is_replaced() {
    for served_count in [3, 2] {
        let outcome = run_scripted(&create_attack_plan(7, PBFT, &[0]), |transit| {
            transit.drop_if(get_own_proposal(transit).is_some() && transit.to > served_count);
        });
        assert_leader_is_replaced(&outcome);
    }
}

/// The monitor charges a forced cut to nobody.
#[test]
fn leader_that_disguises_a_fresh_cut_as_forced_is_excluded() {
    let alterations: [fn(&mut Cut); 2] = [|cut| cut.tips.clear(), |cut| cut.proposer = 1];
    for alter_cut in alterations {
        let outcome = run_scripted(&create_attack_plan(4, PBFT, &[0]), |transit| {
            if let Some((vote, _)) =
                get_own_proposal(transit).filter(|(vote, _)| vote.slot % 2 == 0)
                && let PeerMessage::Consensus { message: Message::Proposal(proposal), .. } =
                    &mut transit.message
            {
                alter_cut(Arc::make_mut(&mut proposal.cut));
                let vote = Vote { digest: proposal.cut.compute_digest(), ..vote };
                proposal.vote = transit.keys.create_keyring(0).sign_value(vote);
            }
        });
        assert_leader_is_replaced(&outcome);
        assert_eq!(list_accused(&outcome), [0].into());
    }
}

#[test]
fn leader_that_adds_less_than_a_round_trip_is_replaced_within_three_epochs() {
    for kind in [FaultKind::SlowLeader, FaultKind::SlowLanes] {
        let mut plan = create_attack_plan(7, ZYZZYVA, &[0]);
        let phase = &mut plan.scenario.phases[0];
        (phase.rate, phase.rtt_ms, phase.duration_s) = (Rate::Constant(600.0), 40.0, 3.5);
        let delay_ms = Some(if kind == FaultKind::SlowLeader { 25.0 } else { 39.0 });
        let fault = Fault { delay_ms, ..Fault::new(kind, FaultTargets::List(vec![0])) };
        add_disruption(&mut plan, 3 * SECOND / 2..NEVER, fault.into());
        let epochs = run_checked(&plan).summary.epochs;
        let mut later_epochs = epochs.iter().filter(|epoch| epoch.start_s > 1.5);
        assert!(later_epochs.nth(2).unwrap().leader != Some(0), "{kind}: {epochs:?}");
    }
}

fn is_proposal_of(transit: &Transit, members: &[ReplicaId]) -> bool {
    let PeerMessage::Consensus { message, .. } = &transit.message else { return false };
    transit.time >= ATTACK_START
        && members.contains(&transit.from)
        && matches!(message, Message::Proposal(_) | Message::Block(_) | Message::NewView(_))
}

#[test]
fn members_that_skip_their_proposals_are_barred_and_no_others() {
    for policy in [HOTSTUFF2, Policy::Rotate] {
        let byzantine = [1, 4, 7];
        let plan = create_attack_plan(10, policy, &byzantine);
        let outcome =
            run_scripted(&plan, |transit| transit.drop_if(is_proposal_of(transit, &byzantine)));
        assert!(list_accused(&outcome).is_subset(&byzantine.into()), "{policy}");
        assert!(outcome.summary.phases[0].longest_gap_ms < 1_000.0, "{policy}");
        let configuration = &list_decisions(&outcome).next_back().unwrap().decision.configuration;
        let leaders = &configuration.leader_order[..configuration.trusted_count.into()];
        assert!(policy != HOTSTUFF2 || !leaders.iter().any(|leader| byzantine.contains(leader)));
    }
}

/// Two late voters delay each certificate of a Byzantine leader, and so its successor's proposal.
#[test]
fn rotating_leader_cannot_make_its_successor_look_slow() {
    let byzantine = [1, 4, 7];
    let outcome = run_scripted(&create_attack_plan(10, HOTSTUFF2, &byzantine), |transit| {
        if is_proposal_of(transit, &byzantine) && matches!(transit.to, 2 | 3) {
            transit.delay = Some(130 * MILLISECOND);
        }
        let is_vote = matches!(get_vote(&transit.message), Some((_, None)));
        transit.drop_if(is_vote && byzantine.contains(&transit.from));
    });
    assert!(list_accused(&outcome).is_subset(&byzantine.into()), "{:?}", list_accused(&outcome));
}

#[test]
fn ten_unresponsive_leaders_in_a_row_stall_31_replicas_for_under_three_seconds() {
    let mut plan = create_attack_plan(31, PBFT, &[]);
    plan.noise.tick_us = 2 * MILLISECOND;
    plan.scenario.phases[0].rate = Rate::Constant(20.0);
    // A gap is measured within the phase, which must therefore outlast the limit.
    plan.scenario.phases[0].duration_s = 5.0;
    // Each leader in turn becomes Byzantine as it first tries to propose.
    let mut byzantine = Vec::new();
    let outcome = run_scripted(&plan, |transit| {
        if byzantine.len() < 10
            && !byzantine.contains(&transit.from)
            && is_proposal_of(transit, &[transit.from])
        {
            byzantine.push(transit.from);
        }
        transit.drop_if(is_proposal_of(transit, &byzantine));
    });
    assert_eq!(byzantine.len(), 10);
    let gap_ms = outcome.summary.phases[0].longest_gap_ms;
    assert!((2_000.0..3_000.0).contains(&gap_ms), "gap of {gap_ms} ms");
}

/// Every correct replica has to fetch before each vote, which is no fault of the leader.
#[test]
fn lanes_that_withhold_their_batches_get_no_correct_leader_accused() {
    let byzantine = [7, 8, 9];
    let mut plan = create_attack_plan(10, PBFT, &byzantine);
    plan.scenario.phases[0].rate = Rate::Constant(600.0);
    plan.scenario.phases[0].rtt_ms = 40.0;
    plan.scenario.phases[0].duration_s = 4.0;
    let outcome = run_scripted(&plan, |transit| {
        let is_batch = matches!(transit.message, PeerMessage::Batch(_));
        let is_excluded = transit.to != 0 && transit.to < 7 && transit.to % 3 == transit.from % 3;
        transit.drop_if(is_batch && is_excluded && byzantine.contains(&transit.from));
    });
    assert_eq!(list_accused(&outcome), [].into());
}

/// No voter has to certify the previous view itself if the leader sends the certificate at once.
#[test]
fn slow_rotating_leader_is_accused_although_it_announces_the_parent_certificate() {
    let byzantine = [1, 4, 7];
    let outcome = run_scripted(&create_attack_plan(10, HOTSTUFF2, &byzantine), |transit| {
        if is_proposal_of(transit, &byzantine)
            && let PeerMessage::Consensus { epoch, message: Message::Block(block) } =
                &transit.message
            && block.vote.signer == transit.from
        {
            let message = Message::ChainStatus(Arc::new(ChainStatus {
                requested_view: 0,
                highest_certificate: block.parent.clone(),
                votes: Vec::new(),
                committed_slot: 0,
                requests_reply: false,
            }));
            let message = PeerMessage::Consensus { epoch: *epoch, message };
            transit.injections.push((transit.from, transit.to, message));
            transit.delay = Some(130 * MILLISECOND);
        }
    });
    assert_eq!(list_accused(&outcome), byzantine.into());
}

/// Member 9 sends a chain to the leader alone. Every voter gets an unconnected batch with an
/// invalid signature at each of those positions, and must still fetch the chain in time.
#[test]
fn forged_forks_do_not_replace_a_correct_leader() {
    const OWNER: ReplicaId = 9;
    let (mut tip, mut has_attacked) = (Tip::default(), false);
    let outcome = run_scripted(&create_attack_plan(10, PBFT, &[OWNER]), |transit| {
        let own_tip = match &transit.message {
            PeerMessage::Batch(batch) if batch.id.lane == OWNER => Some(batch.id.get_tip()),
            _ => None,
        };
        if transit.time < ATTACK_START {
            tip = tip.max(own_tip.unwrap_or_default());
            return;
        }
        let is_lane_message =
            matches!(transit.message, PeerMessage::Batch(_) | PeerMessage::Mempool(_));
        transit.drop_if(transit.from == OWNER && is_lane_message);
        transit.drop_if(transit.to == OWNER && own_tip.is_some());
        if std::mem::replace(&mut has_attacked, true) {
            return;
        }
        let (owner, mut forger) =
            (transit.keys.create_keyring(OWNER), transit.keys.create_keyring(0));
        forger.own_id = OWNER;
        for _ in 0..120 {
            let sign_batch = |keyring, parent| {
                Arc::new(Batch::sign(keyring, parent, transit.unix_time, Vec::new(), Vec::new()))
            };
            let forgery = sign_batch(&forger, Tip { digest: Digest([7; 32]), ..tip });
            let batch = sign_batch(&owner, tip);
            tip = batch.id.get_tip();
            let forgeries = (1..OWNER).map(|to| (OWNER, to, PeerMessage::Batch(forgery.clone())));
            transit.injections.extend(forgeries);
            transit.injections.push((OWNER, 0, PeerMessage::Batch(batch)));
        }
    });
    assert!(outcome.chain.iter().any(|block| block.cut.tips.contains(&tip)));
    assert!(outcome.chain.iter().all(|block| block.cut.proposer == 0));
}

/// Member 0 gives three lanes stale tips for 500 ms of every 750 ms.
fn run_periodic_censorship(policy: Policy) -> RunOutcome {
    const PERIOD: Micros = 750 * MILLISECOND;
    let (mut stale_tips, mut replacements) = (BTreeMap::new(), BTreeMap::new());
    run_scripted(&create_attack_plan(10, policy, &[0]), |transit| {
        let PeerMessage::Consensus { message: Message::Proposal(proposal), .. } =
            &mut transit.message
        else {
            return;
        };
        let (time, vote) = (transit.time, proposal.vote.value);
        if transit.from != 0 || proposal.vote.signer != 0 || time < SECOND {
            return;
        }
        let replacement = replacements.entry((vote.epoch, vote.view, vote.slot));
        let replacement = replacement.or_insert_with(|| {
            let mut proposal = proposal.clone();
            for lane in (4..7).filter(|_| time % PERIOD < 500 * MILLISECOND) {
                let tip = &mut Arc::make_mut(&mut proposal.cut).tips[lane];
                *tip = *stale_tips.entry((lane, time / PERIOD)).or_insert(*tip);
            }
            let vote = Vote { digest: proposal.cut.compute_digest(), ..vote };
            proposal.vote = transit.keys.create_keyring(0).sign_value(vote);
            proposal
        });
        *proposal = replacement.clone();
    })
}

#[test]
fn leader_that_censors_three_lanes_periodically_is_replaced() {
    assert_leader_is_replaced(&run_periodic_censorship(PBFT));
}

/// Member 1 collects the votes for a closing cut and withholds their certificate. It is unresponsive
/// towards the cut's proposer, and joins that member's request to skip the next view.
#[test]
fn collector_of_a_closing_cut_causes_no_complaint_about_its_proposer() {
    const COLLECTOR: ReplicaId = 1;
    let (mut target, mut accused_leaders) = (None, BTreeSet::new());
    let mut closing_cuts = BTreeMap::new();
    run_scripted(&create_attack_plan(4, HOTSTUFF2, &[COLLECTOR]), |transit| {
        if let PeerMessage::Batch(batch) = &transit.message
            && batch.id.lane != COLLECTOR
        {
            accused_leaders.extend(batch.controls.iter().filter_map(|control| match control {
                Control::Complaint { leader, .. } => Some(*leader),
                _ => None,
            }));
        }
        match get_vote(&transit.message).filter(|_| transit.time >= ATTACK_START) {
            Some((vote, Some(cut))) if cut.closes_epoch => {
                closing_cuts.entry(vote.epoch).or_insert((vote.view, cut.proposer));
            }
            Some((vote, None)) if transit.to == COLLECTOR && target.is_none() => {
                let closing_cut = closing_cuts.get(&vote.epoch);
                let Some(&(_, proposer)) = closing_cut.filter(|cut| cut.0 == vote.view) else {
                    return;
                };
                target = Some((vote.epoch, proposer));
                let message = Message::ChainStatus(Arc::new(ChainStatus {
                    requested_view: vote.view + 2,
                    highest_certificate: None,
                    votes: Vec::new(),
                    committed_slot: 0,
                    requests_reply: false,
                }));
                let message = PeerMessage::Consensus { epoch: vote.epoch, message };
                transit.injections.extend([0, 2, 3].map(|to| (COLLECTOR, to, message.clone())));
            }
            _ => {}
        }
        if let Some((target_epoch, proposer)) = target.filter(|_| transit.from == COLLECTOR) {
            let is_target_epoch = matches!(transit.message, PeerMessage::Consensus { epoch, .. } if epoch == target_epoch);
            transit.drop_if(is_target_epoch || transit.to == proposer);
        }
    });
    assert!(target.is_some(), "member {COLLECTOR} collected no votes for a closing cut");
    assert!(accused_leaders.is_subset(&[COLLECTOR].into()), "{accused_leaders:?}");
}

/// `hotstuff2` has no censorship timer, because the next correct leader orders what they omit.
#[test]
fn rotating_leaders_that_censor_delay_no_request_for_a_censorship_timeout() {
    for byzantine in [[0, 1, 2], [1, 3, 5]] {
        let mut plan = create_attack_plan(10, HOTSTUFF2, &byzantine);
        plan.scenario.phases[0].duration_s = 3.0;
        add_disruption(&mut plan, 1..NEVER, create_fault(FaultKind::Censor, &byzantine));
        let requests = run_checked(&plan).requests;
        // A censor also ignores its own bank's terminals, which then fail over.
        let requests = requests.iter().filter(|request| {
            let transfer = request.operation.get_transfer().filter(|_| !request.is_retry);
            transfer.is_some_and(|(from, ..)| !byzantine.contains(&from.bank.0))
        });
        let latency = requests.map(|request| request.answered_at - request.sent_at).max().unwrap();
        assert!(latency < 500 * MILLISECOND, "{byzantine:?}: {latency} us");
    }
}
