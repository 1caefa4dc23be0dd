//! State transfer under load, from peers that lie or stall.

use std::collections::{BTreeMap, BTreeSet};

use wulan_lab::scenario::{Fault, FaultKind, FaultTargets, Rate};
use wulan_lab::simulation::{DisruptionKind, Plan, RunOutcome, Traffic, Transit};
use wulan_ledger::{RECORD_PAGE_BYTES, REFERENCE_PAGE_LENGTH};
use wulan_replica::{PeerMessage, Priority, Progress, TransferRequest, TransferResponse};
use wulan_types::{MILLISECOND, Micros, Policy, ProtocolKind, ReplicaId, SECOND};

use crate::support::*;

const VICTIM: ReplicaId = 6;
/// The victim asks these first.
const BYZANTINE_IDS: [ReplicaId; 2] = [0, 1];
const RETURN_TIME: Micros = 3 * SECOND;

/// Plans an outage of the victim, after which the load goes on for `tail`.
fn plan_outage(kind: FaultKind, snapshot_interval_us: Micros, tail: Micros) -> Plan {
    let mut plan = create_plan(7, Policy::Fixed(ProtocolKind::Pbft), RETURN_TIME + tail);
    plan.noise.tick_us = 2 * MILLISECOND;
    plan.parameters.snapshot_interval_us = snapshot_interval_us;
    add_disruption(&mut plan, 0..RETURN_TIME, create_fault(kind, &[VICTIM]));
    plan
}

/// Runs `plan`, and passes the Byzantine replicas' messages for the victim to `alter_message`. Returns how long after its
/// return the victim is within 20 blocks of the others.
fn measure_catch_up(
    plan: &Plan,
    mut alter_message: impl FnMut(&mut Transit),
) -> (Micros, RunOutcome) {
    let (mut latest_height, mut caught_up_at) = (0, None);
    let outcome = run_scripted(plan, |transit| {
        if let PeerMessage::Progress(Progress { certified_height, .. }) = transit.message {
            latest_height = certified_height.max(latest_height);
            let is_victim = transit.from == VICTIM && transit.time > RETURN_TIME;
            if is_victim && certified_height + 20 >= latest_height {
                caught_up_at.get_or_insert(transit.time);
            }
        }
        if BYZANTINE_IDS.contains(&transit.from) && transit.to == VICTIM {
            alter_message(transit);
        }
    });
    (caught_up_at.expect("the victim catches up") - RETURN_TIME, outcome)
}

fn get_response<'a>(transit: &'a mut Transit) -> Option<&'a mut TransferResponse> {
    match &mut transit.message {
        PeerMessage::TransferResponse { response, .. } => Some(response),
        _ => None,
    }
}

/// The links either queue all messages of the pause, or overflow after its first 100 ms.
#[test]
fn paused_replica_catches_up_under_load_across_many_snapshots() {
    for has_overflow in [false, true] {
        let mut plan = plan_outage(FaultKind::Pause, 300 * MILLISECOND, SECOND);
        if has_overflow {
            let loss = create_partition(&[0, 1, 2, 3, 4, 5, 6], &[VICTIM], Traffic::All);
            add_disruption(&mut plan, 100 * MILLISECOND..RETURN_TIME, loss);
        }
        let mut missed_snapshots = BTreeSet::new();
        let (duration, outcome) = measure_catch_up(&plan, |transit| {
            if let PeerMessage::SnapshotSignature(signature) = &transit.message
                && transit.time < RETURN_TIME
            {
                missed_snapshots.insert(signature.height);
            }
        });
        assert!(missed_snapshots.len() >= 5, "{missed_snapshots:?}");
        assert!(!has_overflow || outcome.coverage.counts["snapshot_jumps"] > 0);
        assert!(duration < SECOND, "{duration} us");
        assert!(outcome.summary.phases[0].longest_gap_ms < 500.0);
    }
}

/// The Byzantine replicas answer every request with one valid item, just before its timeout.
#[test]
fn peers_that_trickle_valid_data_do_not_pace_the_catch_up() {
    let mut plan = plan_outage(FaultKind::Isolate, 1_000 * SECOND, 4 * SECOND);
    plan.scenario.phases[0].rate = Rate::Constant(400.0);
    let mut response_count = 0;
    let (duration, _) = measure_catch_up(&plan, |transit| {
        match get_response(transit) {
            Some(TransferResponse::Metadata(metadata_list)) => metadata_list.truncate(1),
            Some(TransferResponse::Batches(batches)) => batches.truncate(1),
            _ => return,
        }
        response_count += 1;
        transit.delay = Some(950 * MILLISECOND);
    });
    assert!(response_count > 0);
    assert!(duration < 4 * SECOND, "{duration} us");
}

/// The Byzantine replicas answer each request for batches just before or just after its timeout.
#[test]
fn late_batches_do_not_delay_the_catch_up_by_a_timeout() {
    let mut plan = plan_outage(FaultKind::Isolate, 1_000 * SECOND, 8 * SECOND);
    plan.scenario.phases[0].rate = Rate::Constant(400.0);
    let [prompt_duration, durations @ ..] = [0, 950, 1_100].map(|delay_ms| {
        let delay_batches = |transit: &mut Transit| {
            if let Some(TransferResponse::Batches(_)) = get_response(transit) {
                transit.delay = Some(delay_ms * MILLISECOND);
            }
        };
        measure_catch_up(&plan, delay_batches).0
    });
    assert!(
        durations.iter().all(|&duration| duration < prompt_duration + SECOND / 2),
        "late responses delay the catch-up from {prompt_duration} to {durations:?} us"
    );
}

/// The Byzantine replicas are the nearest, and answer every request at once with one valid item.
#[test]
fn near_peers_that_truncate_their_responses_do_not_pace_the_catch_up() {
    let mut plan = plan_outage(FaultKind::Isolate, 1_000 * SECOND, 4 * SECOND);
    plan.scenario.sites =
        toml::from_str("near = [0, 1]\nfar = [2, 3, 4, 5]\nvictim = [6]").unwrap();
    let phase = &mut plan.scenario.phases[0];
    phase.rate = Rate::Constant(400.0);
    phase.links.push(toml::from_str("between = ['far', 'victim']\nrtt_ms = 40").unwrap());
    let [complete_duration, durations @ ..] = [[64, 64], [1, 64], [64, 1]].map(|max_counts| {
        let truncate_response = |transit: &mut Transit| match get_response(transit) {
            Some(TransferResponse::Metadata(metadata_list)) => {
                metadata_list.truncate(max_counts[0])
            }
            Some(TransferResponse::Batches(batches)) => batches.truncate(max_counts[1]),
            _ => {}
        };
        measure_catch_up(&plan, truncate_response).0
    });
    assert!(
        durations.iter().all(|&duration| duration < complete_duration + SECOND),
        "{durations:?} us"
    );
}

/// The Byzantine replicas alternate between a height that does not exist and a low one, and serve nothing.
#[test]
fn false_heights_do_not_pin_the_catch_up() {
    for refuses in [true, false] {
        let plan = plan_outage(FaultKind::Isolate, 1_000 * SECOND, SECOND);
        let (duration, outcome) = measure_catch_up(&plan, |transit| {
            let height = if (transit.time / SECOND) % 2 == 1 { u64::MAX } else { 1 };
            if let PeerMessage::Progress(progress) = &mut transit.message {
                *progress =
                    Progress { certified_height: height, snapshot_height: height, ..*progress };
            }
            if let Some(response) = get_response(transit) {
                *response = TransferResponse::Unavailable;
                transit.drop_if(!refuses);
            }
        });
        assert!(duration < 5 * SECOND, "{duration} us");
        assert!(outcome.statuses[usize::from(VICTIM)].is_ready);
    }
}

/// The Byzantine replicas change one field of the metadata of each block, and answer with the batches in another order.
#[test]
fn forged_blocks_are_rejected_and_fetched_elsewhere() {
    for field in 0..5 {
        let mut forgery_count = 0;
        let plan = plan_outage(FaultKind::Isolate, 1_000 * SECOND, SECOND / 2);
        measure_catch_up(&plan, |transit| match get_response(transit) {
            Some(TransferResponse::Batches(batches)) => batches.reverse(),
            Some(TransferResponse::Metadata(metadata_list)) => {
                for metadata in metadata_list {
                    forgery_count += 1;
                    match field {
                        0 => metadata.cut.closes_epoch ^= true,
                        1 => metadata.batches.clear(),
                        2 => metadata.certificate.header.ledger_time += 1,
                        3 => metadata.net_positions[0] += 1,
                        _ => {
                            metadata.certificate.header.ends_epoch ^= true;
                            metadata.certificate.signatures.clear();
                        }
                    }
                }
            }
            _ => {}
        });
        assert!(forgery_count > 0);
    }
}

/// The Byzantine replicas shorten the manifest, and flip one bit of one chunk, which only they serve at first.
/// Chunk 0 holds the leader order, the lanes and the learner, and chunk 1 holds the ledger.
#[test]
fn altered_snapshot_is_rejected_and_fetched_elsewhere() {
    let plan = plan_outage(FaultKind::Wipe, 2 * SECOND, SECOND / 2);
    for (altered_index, percent) in [(0, 1), (0, 10), (0, 40), (0, 70), (0, 99), (1, 5), (1, 60)] {
        let (mut chunk_ids, mut forged_id, mut is_replaced) = (BTreeMap::new(), None, false);
        run_scripted(&plan, |transit| {
            let is_byzantine = BYZANTINE_IDS.contains(&transit.from);
            match &mut transit.message {
                PeerMessage::TransferRequest {
                    id,
                    request: TransferRequest::Chunk { height, index, .. },
                } => {
                    chunk_ids.insert(*id, (*height, *index));
                }
                PeerMessage::TransferResponse { id, response } => match response {
                    TransferResponse::SnapshotCertificate(certificate) if is_byzantine => {
                        certificate.manifest.chunk_digests.truncate(1);
                    }
                    TransferResponse::Chunk(_) if chunk_ids[id].1 != altered_index => {}
                    TransferResponse::Chunk(chunk) if is_byzantine => {
                        let offset = chunk.len() * percent / 100;
                        chunk[offset] ^= 1;
                        forged_id = Some(chunk_ids[id]);
                    }
                    TransferResponse::Chunk(_) if forged_id == Some(chunk_ids[id]) => {
                        is_replaced = true
                    }
                    TransferResponse::Chunk(_) | TransferResponse::Metadata(_)
                        if forged_id.is_none() =>
                    {
                        *response = TransferResponse::Unavailable;
                    }
                    _ => {}
                },
                _ => {}
            }
        });
        assert!(is_replaced, "chunk {altered_index} at {percent}%");
    }
}

/// The Byzantine replicas offer a certified snapshot that nobody serves any more. The correct peers serve either
/// only blocks, or only their newer snapshots, as after pruning.
#[test]
fn snapshot_that_nobody_serves_does_not_block_the_catch_up() {
    for serves_blocks in [true, false] {
        let mut plan = plan_outage(FaultKind::Wipe, 500 * MILLISECOND, 4 * SECOND);
        plan.storage.permits_gaps = !serves_blocks;
        let (mut old_certificate, mut caught_up_at) = (None, None);
        run_scripted(&plan, |transit| {
            let (is_byzantine, time) = (BYZANTINE_IDS.contains(&transit.from), transit.time);
            if let PeerMessage::Progress(progress) = transit.message {
                // The Byzantine replicas' claims arrive first.
                transit.drop_if(
                    !is_byzantine && transit.to == VICTIM && time < RETURN_TIME + 200 * MILLISECOND,
                );
                if transit.from == VICTIM && progress.certified_height > 200 {
                    caught_up_at.get_or_insert(time);
                } else if time > SECOND && old_certificate.is_none() {
                    let request = TransferRequest::SnapshotCertificate;
                    transit.injections.push((
                        1,
                        0,
                        PeerMessage::TransferRequest { id: 0, request },
                    ));
                }
            }
            let Some(response) = get_response(transit) else { return };
            let is_served = match &mut *response {
                TransferResponse::SnapshotCertificate(certificate) if is_byzantine => {
                    *certificate = old_certificate.get_or_insert(certificate.clone()).clone();
                    true
                }
                _ if is_byzantine => false,
                TransferResponse::SnapshotCertificate(_) => !serves_blocks,
                TransferResponse::Metadata(metadata_list) => {
                    serves_blocks
                        || metadata_list
                            .iter()
                            .all(|metadata| metadata.certificate.header.height > 200)
                }
                _ => true,
            };
            if !is_served {
                *response = TransferResponse::Unavailable;
            }
        });
        let duration = caught_up_at.unwrap() - RETURN_TIME;
        assert!(duration < 5 * SECOND, "serves_blocks = {serves_blocks}: {duration} us");
    }
}

/// Delays the responses to the victim as one link of `bytes_per_s` from each peer would.
fn create_slow_links(bytes_per_s: u64) -> impl FnMut(&mut Transit) {
    let mut free_times = BTreeMap::new();
    move |transit| {
        let byte_count = wulan_types::encode(&transit.message).len() as u64;
        let free_at = free_times.entry(transit.from).or_insert(0);
        *free_at = transit.time.max(*free_at) + byte_count * SECOND / bytes_per_s;
        transit.delay = Some(*free_at - transit.time);
    }
}

/// The peers have pruned the first blocks. A chunk takes many timeouts and snapshot intervals.
#[test]
fn snapshot_arrives_over_slow_links() {
    let mut plan = plan_outage(FaultKind::Wipe, 500 * MILLISECOND, 20 * SECOND);
    plan.scenario.phases[0].rate = Rate::Constant(200.0);
    let (mut delay_response, mut installed_at) = (create_slow_links(2_000), None);
    let mut fetched_heights = BTreeSet::new();
    run_scripted(&plan, |transit| match &mut transit.message {
        PeerMessage::Progress(progress)
            if transit.from == VICTIM && progress.snapshot_height > 0 =>
        {
            installed_at.get_or_insert(transit.time);
        }
        _ if installed_at.is_some() => {}
        PeerMessage::TransferRequest { request: TransferRequest::Chunk { height, .. }, .. } => {
            fetched_heights.insert(*height);
        }
        PeerMessage::TransferResponse { response, .. } if transit.to == VICTIM => {
            if matches!(response, TransferResponse::Metadata(_)) {
                *response = TransferResponse::Unavailable;
            }
            if transit.message.get_priority() == Priority::Bulk {
                delay_response(transit);
            }
        }
        _ => {}
    });
    let duration = installed_at.expect("the snapshot arrives") - RETURN_TIME;
    assert!((6 * SECOND..20 * SECOND).contains(&duration), "{duration} us");
    assert_eq!(fetched_heights.len(), 1);
}

/// Until the victim has executed the blocks that it missed, every response outlasts its timeout.
#[test]
fn late_responses_advance_the_catch_up() {
    let plan = plan_outage(FaultKind::Isolate, 1_000 * SECOND, 10 * SECOND);
    let mut executed_at = None;
    run_scripted(&plan, |transit| match &transit.message {
        PeerMessage::Progress(progress)
            if transit.from == VICTIM && progress.certified_height > 50 =>
        {
            executed_at.get_or_insert(transit.time);
        }
        PeerMessage::TransferResponse { .. } if transit.to == VICTIM && executed_at.is_none() => {
            transit.delay = Some(3 * SECOND);
        }
        _ => {}
    });
    assert!(executed_at.unwrap() < RETURN_TIME + 10 * SECOND);
}

/// Every peer refuses for long enough to reach the longest back-off.
#[test]
fn a_peer_is_asked_even_if_all_are_in_back_off() {
    let plan = plan_outage(FaultKind::Isolate, 1_000 * SECOND, 7 * SECOND);
    let (refusal_times, mut request_times) = (RETURN_TIME..RETURN_TIME + 6 * SECOND, Vec::new());
    run_scripted(&plan, |transit| {
        if transit.to == VICTIM && refusal_times.contains(&transit.time) {
            let time = transit.time;
            if let Some(response) = get_response(transit) {
                *response = TransferResponse::Unavailable;
                request_times.push(time);
            }
        }
    });
    request_times.push(refusal_times.end);
    let longest_gap = request_times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
    assert!(longest_gap < 300 * MILLISECOND, "{longest_gap} us");
}

/// No peer supplies the latest of the heights that the victim's snapshot skipped.
#[test]
fn heights_without_a_source_do_not_stop_the_repair_of_older_ones() {
    let mut plan = plan_outage(FaultKind::Wipe, 500 * MILLISECOND, 35 * SECOND);
    plan.storage.permits_gaps = true;
    plan.scenario.phases[0].rate = Rate::Constant(5.0);
    let (mut lost_height, mut lowest_height) = (None, u64::MAX);
    run_scripted(&plan, |transit| match &mut transit.message {
        PeerMessage::TransferResponse {
            response: TransferResponse::SnapshotCertificate(certificate),
            ..
        } => {
            lost_height.get_or_insert(certificate.manifest.height);
        }
        PeerMessage::TransferResponse {
            response: TransferResponse::Metadata(metadata_list),
            ..
        } => {
            metadata_list.retain(|metadata| {
                let height = metadata.certificate.header.height;
                lost_height.is_some_and(|lost| {
                    height > lost || (height < lost && metadata.results.is_some())
                })
            });
        }
        PeerMessage::TransferRequest {
            request: TransferRequest::Metadata { first_height, count, with_results: true },
            ..
        } => {
            lowest_height = lowest_height.min(*first_height + u64::from(*count) - 1);
        }
        _ => {}
    });
    assert!(lowest_height + 5 < lost_height.unwrap(), "{lowest_height}, {lost_height:?}");
}

/// One epoch spans the outage, so a replica that trusted its disk would sign in it again.
#[test]
fn replica_that_lost_its_disk_signs_nothing_in_its_old_epoch_or_incarnation() {
    let (stop, restart) = (500 * MILLISECOND, 600 * MILLISECOND);
    for kind in [FaultKind::Wipe, FaultKind::Rollback] {
        let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), 3 * SECOND);
        plan.parameters.epoch_duration_us = 2 * SECOND;
        let fault = Fault::new(kind, FaultTargets::List(vec![3]));
        add_disruption(
            &mut plan,
            stop..restart,
            DisruptionKind::Fault { fault, copy_age: 200 * MILLISECOND },
        );
        let (mut epochs, mut incarnations) = (BTreeSet::new(), BTreeSet::new());
        run_scripted(&plan, |transit| {
            let has_restarted = transit.time >= restart;
            match (&transit.message, get_vote(&transit.message)) {
                _ if transit.from != 3 => {}
                (PeerMessage::Batch(batch), _) if batch.id.lane == 3 => {
                    incarnations.insert((batch.id.position >> 40, has_restarted));
                }
                (_, Some((vote, None))) => _ = epochs.insert((has_restarted, vote.epoch)),
                _ => {}
            }
        });
        assert_eq!(incarnations, [(0, false), (1, true)].into(), "{kind}");
        assert_eq!(Vec::from_iter(epochs)[..2], [(false, 0), (true, 1)], "{kind}");
    }
}

/// The victim admits requests while it receives only the lanes' messages. That outage ends before
/// the terminals' first timeout, so only the victim's answers can cause an earlier retry.
#[test]
fn snapshot_installation_answers_the_requests_of_skipped_blocks() {
    const OUTAGE_DURATION: Micros = 500 * MILLISECOND;
    const TERMINAL_TIMEOUT: Micros = SECOND;
    let mut plan = create_plan(7, Policy::Fixed(ProtocolKind::Pbft), SECOND);
    plan.parameters.snapshot_interval_us = 200 * MILLISECOND;
    let outcome = run_scripted(&plan, |transit| {
        let is_lane_message =
            matches!(transit.message, PeerMessage::Batch(_) | PeerMessage::Mempool(_));
        transit.drop_if(transit.to == VICTIM && transit.time < OUTAGE_DURATION && !is_lane_message);
    });
    assert!(outcome.coverage.counts["snapshot_jumps"] > 0);
    let durations = outcome.requests.iter().map(|record| record.answered_at - record.due_at);
    let longest_duration = durations.max().unwrap();
    assert!(longest_duration < TERMINAL_TIMEOUT, "{longest_duration} us");
}

/// Wipes a member of a cluster with `page_count` reference pages whose first blocks are pruned.
/// Returns the bytes of the chunks that it is sent, and the time from the first to the last.
fn measure_snapshot_fetch(page_count: u32, served_bytes_per_s: u64) -> (u64, Micros) {
    let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), RETURN_TIME + 10 * SECOND);
    plan.scenario.phases[0].rate = Rate::Constant(5.0);
    plan.scenario.phases[0].rtt_ms = 200.0;
    plan.parameters.snapshot_interval_us = SECOND;
    plan.parameters.synthetic_reference_count = page_count * REFERENCE_PAGE_LENGTH as u32;
    plan.config.served_bytes_per_s = served_bytes_per_s;
    add_disruption(&mut plan, 0..RETURN_TIME, create_fault(FaultKind::Wipe, &[3]));
    let (mut byte_count, mut send_times) = (0, Vec::new());
    let page_bytes = u64::from(page_count) * RECORD_PAGE_BYTES as u64;
    run_scripted(&plan, |transit| {
        let time = transit.time;
        match get_response(transit).filter(|_| byte_count < page_bytes) {
            Some(TransferResponse::Chunk(piece)) => {
                byte_count += piece.len() as u64;
                send_times.push(time);
            }
            Some(TransferResponse::Metadata(metadata_list)) => metadata_list.clear(),
            _ => {}
        }
    });
    assert!(byte_count >= page_bytes, "{byte_count} bytes");
    (byte_count, send_times.last().unwrap() - send_times[0])
}

/// One page for each round trip and peer would take 6.4 s.
#[test]
fn several_pages_are_in_flight_from_each_distant_peer() {
    let (_, duration) = measure_snapshot_fetch(96, 50_000_000);
    assert!(duration < 4 * SECOND, "{duration} us");
}

#[test]
fn responses_do_not_exceed_the_served_rate_in_a_burst() {
    const BYTES_PER_S: u64 = 1_000_000;
    let (byte_count, duration) = measure_snapshot_fetch(12, BYTES_PER_S);
    assert!(
        byte_count <= 3 * BYTES_PER_S * duration / SECOND,
        "{byte_count} bytes in {duration} us"
    );
}

/// The victim gets no block for two seconds after its return.
#[test]
fn member_that_is_far_behind_gets_no_shards_until_it_has_caught_up() {
    let mut plan = plan_outage(FaultKind::Crash, 1_000 * SECOND, 5 * SECOND);
    plan.parameters.policy = "fixed:pbft:coded".parse().unwrap();
    plan.scenario.request_bytes = 1_024;
    let mut shard_counts = BTreeMap::<u64, usize>::new();
    run_scripted(&plan, |transit| {
        let second = transit.time.saturating_sub(RETURN_TIME) / SECOND;
        match &transit.message {
            _ if transit.to != VICTIM => {}
            PeerMessage::TransferResponse { .. } => transit.drop_if(second < 2),
            PeerMessage::Batch(batch) if batch.is_coded() && !batch.is_compact() => {
                *shard_counts.entry(second).or_default() += 1;
            }
            _ => {}
        }
    });
    assert!(!shard_counts.contains_key(&1) && shard_counts.contains_key(&4), "{shard_counts:?}");
}

/// Returns how long after its return member 3 of `plan` first claims what `is_reached` accepts.
fn measure_return(
    plan: &Plan,
    is_reached: impl Fn(&Progress) -> bool,
    mut alter_message: impl FnMut(&mut Transit),
) -> Micros {
    let mut reached_at = None;
    run_scripted(plan, |transit| match &transit.message {
        _ if reached_at.is_some() || transit.time < RETURN_TIME => {}
        PeerMessage::Progress(progress) if transit.from == 3 && is_reached(progress) => {
            reached_at = Some(transit.time)
        }
        _ => alter_message(transit),
    });
    reached_at.expect("member 3 catches up") - RETURN_TIME
}

#[test]
fn snapshot_on_slow_links_takes_little_longer_than_its_bytes() {
    const PAGE_COUNT: usize = 64;
    for mbit in [10.0, 50.0] {
        let ideal_duration =
            (8.0 * (PAGE_COUNT * RECORD_PAGE_BYTES) as f64 / (3.0 * mbit)) as Micros;
        let duration = RETURN_TIME + 2 * ideal_duration;
        let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), duration);
        let phase = &mut plan.scenario.phases[0];
        (phase.rate, phase.rtt_ms, phase.bandwidth_mbit) = (Rate::Constant(5.0), 50.0, Some(mbit));
        plan.parameters.snapshot_interval_us = 2 * SECOND;
        plan.parameters.synthetic_reference_count = (PAGE_COUNT * REFERENCE_PAGE_LENGTH) as u32;
        add_disruption(&mut plan, 0..RETURN_TIME, create_fault(FaultKind::Wipe, &[3]));
        let duration = measure_return(
            &plan,
            |progress| progress.snapshot_height > 0,
            |transit| {
                if let Some(TransferResponse::Metadata(metadata_list)) = get_response(transit) {
                    metadata_list.clear();
                }
            },
        );
        assert!(
            duration < ideal_duration * 11 / 10 + SECOND / 2,
            "{duration} us, ideally {ideal_duration}"
        );
    }
}

/// The blocks grow by 2.4 MB/s, and the peers' spare rates add up to 1 MB/s at most.
#[test]
fn download_outruns_a_load_that_exceeds_the_spare_rates() {
    let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), RETURN_TIME + 20 * SECOND);
    plan.scenario.request_bytes = 8_000;
    plan.scenario.phases[0].rate = Rate::Constant(300.0);
    plan.parameters.snapshot_interval_us = 1_000 * SECOND;
    plan.config.min_served_bytes_per_s = 10_000;
    plan.config.mempool.cluster_window_bytes = 0;
    add_disruption(&mut plan, 0..RETURN_TIME, create_fault(FaultKind::Crash, &[3]));
    let duration = measure_return(
        &plan,
        |progress| {
            progress.state == wulan_replica::ReplicaState::Voting && progress.certified_height > 200
        },
        |transit| {
            transit.drop_if(
                transit.time < 2 * RETURN_TIME && transit.message.get_priority() == Priority::Bulk,
            )
        },
    );
    assert!(duration < 20 * SECOND, "{duration} us");
}

#[test]
fn members_that_return_together_supply_each_other_with_chunks() {
    const PAGE_COUNT: usize = 96;
    const RETURNING_IDS: [ReplicaId; 2] = [5, 6];
    let mut plan = create_plan(7, Policy::Fixed(ProtocolKind::Pbft), RETURN_TIME + 8 * SECOND);
    (plan.scenario.phases[0].rate, plan.scenario.phases[0].rtt_ms) = (Rate::Constant(5.0), 50.0);
    plan.parameters.snapshot_interval_us = 2 * SECOND;
    plan.parameters.synthetic_reference_count = (PAGE_COUNT * REFERENCE_PAGE_LENGTH) as u32;
    add_disruption(&mut plan, 0..RETURN_TIME, create_fault(FaultKind::Wipe, &RETURNING_IDS));
    let (mut delay_response, mut byte_counts) = (create_slow_links(5_000_000), [0; 2]);
    run_scripted(&plan, |transit| {
        let is_returning = RETURNING_IDS.contains(&transit.from);
        match get_response(transit) {
            Some(TransferResponse::Chunk(piece)) => {
                byte_counts[usize::from(is_returning)] += piece.len();
                if !is_returning {
                    delay_response(transit);
                }
            }
            Some(TransferResponse::Metadata(metadata_list)) => metadata_list
                .retain(|block| block.results.is_some() || block.certificate.header.height > 1),
            _ => {}
        }
    });
    let [from_survivors, from_each_other] = byte_counts.map(|count| count / RECORD_PAGE_BYTES);
    assert!(
        from_survivors < PAGE_COUNT * 9 / 5 && from_each_other > PAGE_COUNT / 3,
        "{byte_counts:?}"
    );
}

/// The peers refuse many pieces for their quota, and take newer snapshots meanwhile.
#[test]
fn refusals_for_the_served_rate_do_not_restart_a_snapshot_fetch() {
    let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), RETURN_TIME + 20 * SECOND);
    plan.storage.permits_gaps = true;
    plan.scenario.phases[0].rate = Rate::Constant(5.0);
    plan.parameters.snapshot_interval_us = SECOND;
    plan.parameters.synthetic_reference_count = 24 * REFERENCE_PAGE_LENGTH as u32;
    plan.config.served_bytes_per_s = 500_000;
    add_disruption(&mut plan, 0..RETURN_TIME, create_fault(FaultKind::Wipe, &[3]));
    let (mut fetched_heights, mut is_installed) = (BTreeSet::new(), false);
    run_scripted(&plan, |transit| match &mut transit.message {
        _ if is_installed => {}
        PeerMessage::TransferRequest { request: TransferRequest::Chunk { height, .. }, .. } => {
            // The next fetch can start before a `Progress` message announces the installation.
            is_installed = (transit.get_status)(3).is_some_and(|status| status.snapshot_height > 0);
            fetched_heights.extend((!is_installed).then_some(*height));
        }
        PeerMessage::TransferResponse { response: TransferResponse::Metadata(blocks), .. } => {
            blocks.clear()
        }
        _ => {}
    });
    assert_eq!(fetched_heights.len(), 1, "{fetched_heights:?}");
}

/// Each signature reaches member 0 five snapshot intervals late, as if its peers' jobs took that long.
#[test]
fn member_commits_snapshots_although_its_peers_sign_later_than_the_interval() {
    let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), 6 * SECOND);
    plan.parameters.snapshot_interval_us = SECOND / 10;
    let mut heights = BTreeSet::new();
    run_scripted(&plan, |transit| match &transit.message {
        PeerMessage::SnapshotSignature(_) if transit.to == 0 => transit.delay = Some(SECOND / 2),
        PeerMessage::Progress(progress) if transit.from == 0 && transit.time < 5 * SECOND => {
            heights.insert(progress.snapshot_height);
        }
        _ => {}
    });
    assert!(heights.len() > 5, "member 0 has committed only {heights:?}");
}
