//! Terminals of bank 0 that each know only their own 1.5 requests a second.

use std::collections::{HashMap, HashSet};

use wulan_client::{Completion, ConnectionFailure};
use wulan_types::*;

use crate::harness::*;

const TERMINAL_COUNT: usize = 100;
const NORMAL_INTERVAL: Micros = 2 * SECOND / 3 / TERMINAL_COUNT as Micros;
const ROUND_TRIP: Micros = 50 * MILLISECOND;
/// Ordering takes between these times, depending on the digest.
const LATENCY_RANGE: (Micros, Micros) = (140 * MILLISECOND, 210 * MILLISECOND);
const MEDIAN_LATENCY: Micros = (LATENCY_RANGE.0 + LATENCY_RANGE.1) / 2;
const DELAYED_AGE: Micros = 900 * MILLISECOND;
const FAULT_START: Micros = 20 * SECOND;
const FAULT_END: Micros = 60 * SECOND;

/// How one replica treats one copy.
enum Service {
    /// It submits the copy after the first delay, and sends the receipt the second delay late.
    Serve(Micros, Micros),
    /// Like `Serve`, but it reports the delay and declines hedges as a correct replica does.
    Queue(Micros),
    Redirect,
    /// It serves the copy, and names its near peers.
    NamePeers(ReplicaSet),
    React(Reaction),
}
use Service::*;

struct Run {
    trace: Trace,
    /// Beyond each terminal's connections to its home replica and its first standby.
    handshake_count: usize,
    /// The copies that a replica accepted, beyond one for each request.
    duplicate_count: usize,
}

impl Run {
    /// Returns the sorted latencies of the requests that were submitted in `interval`.
    fn list_latencies(&self, interval: std::ops::Range<Micros>) -> Vec<Micros> {
        let completions = self.trace.completions.iter().filter(|entry| interval.contains(&entry.0));
        let mut latencies: Vec<_> = completions.map(|entry| entry.1).collect();
        latencies.sort_unstable();
        latencies
    }

    fn count_copies(&self) -> usize {
        self.trace.sends.len() - self.trace.completions.len()
    }
}

/// Runs 80 s, with a request in each `fault_interval` during the fault. As in a real cluster, every
/// replica that has a request answers it once any of them has got it ordered.
fn run_terminals(
    fault_interval: Micros,
    mut serve: impl FnMut(Micros, ReplicaId, &Request) -> Service,
) -> Run {
    let is_faulty = |time| (FAULT_START..FAULT_END).contains(&time);
    let advance_time = |&time: &Micros| {
        let interval = if is_faulty(time) { fault_interval } else { NORMAL_INTERVAL };
        Some(time + interval * (u64::from(hash_value("interval", &time).0[0]) + 1) / 128)
    };
    let due_times =
        std::iter::successors(Some(1), advance_time).take_while(|&time| time < 80 * SECOND);
    let (mut commit_times, mut connections) = (HashMap::new(), HashSet::new());
    let mut accepted_count = 0;
    let terminals = create_independent_terminals(TERMINAL_COUNT as u32);
    let trace = run_script(terminals, due_times, |now, replica, request, hedge_age| {
        connections.extend((replica != 0).then_some((request.id.terminal, replica)));
        let service =
            if is_faulty(now) { serve(now - FAULT_START, replica, request) } else { Serve(0, 0) };
        let (notice, submission_delay, reply_delay) = match service {
            Serve(submission_delay, reply_delay) => (None, submission_delay, reply_delay),
            Queue(delay)
                if hedge_age.is_some_and(|age| age.min(DELAYED_AGE) < delay + MEDIAN_LATENCY) =>
            {
                return Decline;
            }
            Queue(delay) => {
                let is_delayed = (delay + MEDIAN_LATENCY).min(now - FAULT_START) > DELAYED_AGE;
                (is_delayed.then_some(Notice::Delayed), delay, 0)
            }
            Redirect => (Some(Notice::Redirect), 0, 0),
            NamePeers(peers) => (Some(Notice::NearPeers(peers)), 0, 0),
            React(reaction) => return reaction,
        };
        accepted_count += 1;
        let (low, high) = LATENCY_RANGE;
        let arrived_at = now + if replica == 0 { 0 } else { ROUND_TRIP / 2 };
        let latency = low + (high - low) * u64::from(request.digest.0[0]) / 255;
        let committed_at = commit_times.entry(request.digest).or_insert(Micros::MAX);
        *committed_at = (arrived_at + submission_delay + latency).min(*committed_at);
        let delay = arrived_at.max(*committed_at) + reply_delay + arrived_at - 2 * now;
        notice.map_or(AnswerAfter(delay), |notice| NotifyAndAnswer(notice, delay))
    });
    let standby_count =
        connections.iter().map(|connection| connection.0).collect::<HashSet<_>>().len();
    Run {
        trace,
        handshake_count: connections.len() - standby_count,
        duplicate_count: accepted_count - commit_times.len(),
    }
}

fn run_faulty_home(serve: impl Fn(Micros) -> Service) -> Run {
    run_terminals(
        NORMAL_INTERVAL,
        |elapsed, replica, _| if replica == 0 { serve(elapsed) } else { Serve(0, 0) },
    )
}

#[test]
fn healthy_cluster_gets_no_copies() {
    assert_eq!(run_faulty_home(|_| Serve(0, 0)).count_copies(), 0);
}

#[test]
fn home_that_falls_behind_at_any_rate_is_left_and_tried_again() {
    for lag_per_s in [5, 10, 20, 40, 100, 500] {
        let run = run_faulty_home(|elapsed| Serve(0, elapsed * lag_per_s / 1_000));
        let latencies = run.list_latencies(FAULT_START..FAULT_START + 20 * SECOND);
        let latency = latencies[latencies.len() * 99 / 100];
        assert!(latency <= 2 * LATENCY_RANGE.1, "p99 {latency}, lag {lag_per_s} ms/s");
        assert_eq!(run.trace.get_worst_latency(FAULT_END + 5 * SECOND), LATENCY_RANGE.1);
        assert_eq!(run.handshake_count, 0);
    }
}

#[test]
fn killed_home_costs_a_round_trip_and_no_handshake() {
    let run = run_faulty_home(|_| React(Disconnect));
    assert!(run.trace.get_worst_latency(0) <= LATENCY_RANGE.1 + ROUND_TRIP + MILLISECOND);
    assert_eq!(run.handshake_count, 0);
}

/// It orders nothing, but is the first to deliver the receipt of each copy.
#[test]
fn censoring_home_does_not_keep_its_terminals() {
    let run = run_faulty_home(|_| Serve(100 * SECOND, 0));
    let latencies = run.list_latencies(FAULT_END - 10 * SECOND..FAULT_END);
    let late_count =
        latencies.iter().filter(|&&latency| latency > LATENCY_RANGE.1 + ROUND_TRIP).count();
    assert!(late_count * 8 < latencies.len(), "{late_count} of {} are late", latencies.len());
    assert!(run.trace.get_worst_latency(0) < 2 * SECOND);
}

#[test]
fn redirect_moves_the_excess_without_copies_and_only_to_the_two_standbys() {
    let mut next_admission_at = 0;
    let run = run_terminals(NORMAL_INTERVAL, |elapsed, replica, _| {
        if replica != 0 || elapsed + SECOND / 5 < next_admission_at {
            return Redirect;
        }
        next_admission_at = next_admission_at.max(elapsed) + 3 * NORMAL_INTERVAL;
        Serve(0, 0)
    });
    let home_count =
        run.trace.count_sends(FAULT_END - 10 * SECOND, 0) - run.trace.count_sends(FAULT_END, 0);
    assert!((500..750).contains(&home_count), "{home_count} of 1,500, with a limit of 500");
    assert_eq!((run.count_copies(), run.handshake_count), (0, TERMINAL_COUNT));
    assert_eq!(run.trace.get_worst_latency(FAULT_END + 5 * SECOND), LATENCY_RANGE.1);
}

#[test]
fn redirect_of_a_terminal_that_sends_rarely_outlasts_its_pauses() {
    let run = run_terminals(10 * NORMAL_INTERVAL, |_, replica, _| match replica {
        0 => Redirect,
        _ => Serve(0, 0),
    });
    let home_count = run.trace.count_sends(FAULT_START, 0) - run.trace.count_sends(FAULT_END, 0);
    assert!(home_count < 150, "{home_count} of 600 requests went to the home replica");
    // The terminals send often again.
    assert_eq!(run.trace.get_worst_latency(FAULT_END + 10 * SECOND), LATENCY_RANGE.1);
}

#[test]
fn redirected_terminals_use_the_near_peers_if_their_home_names_enough() {
    let min_count = get_fault_bound(REPLICA_COUNT) + 1;
    for near_count in [min_count, min_count - 1] {
        let near_peers: ReplicaSet = (1..=near_count as ReplicaId).collect();
        let far_peers = (0..REPLICA_COUNT as ReplicaId).filter(|&id| !near_peers.contains(id));
        let (far_peers, mut far_count) = (far_peers.collect(), 0);
        run_terminals(NORMAL_INTERVAL, |elapsed, replica, _| {
            far_count += usize::from(replica != 0 && !near_peers.contains(replica));
            match replica {
                0 if elapsed < 10 * SECOND => NamePeers(near_peers),
                0 => Redirect,
                _ => NamePeers(far_peers),
            }
        });
        assert_eq!(far_count == 0, near_count == min_count, "far_count is {far_count}");
    }
}

#[test]
fn standby_that_redirects_loses_its_terminals_to_their_second_standby() {
    let (mut standbys, mut standby_request_count) = (HashMap::new(), 0);
    run_terminals(NORMAL_INTERVAL, |_, replica, request| {
        let is_standby =
            replica != 0 && *standbys.entry(request.id.terminal).or_insert(replica) == replica;
        standby_request_count += usize::from(is_standby);
        if replica == 0 || is_standby { Redirect } else { Serve(0, 0) }
    });
    assert_eq!(standby_request_count, TERMINAL_COUNT);
}

#[test]
fn redirected_terminals_do_not_rush_home_when_the_cluster_slows_down() {
    let jump_at = 20 * SECOND;
    let run = run_terminals(NORMAL_INTERVAL * 2 / 5, |elapsed, replica, _| {
        let delay = if elapsed < jump_at { 0 } else { 600 * MILLISECOND };
        match replica {
            0 => React(NotifyAndAnswer(Notice::Redirect, MEDIAN_LATENCY + delay)),
            _ => Queue(delay),
        }
    });
    let count_from = |elapsed| run.trace.count_sends(FAULT_START + elapsed, 0);
    let home_count = count_from(jump_at) - count_from(jump_at + 2 * SECOND);
    assert!(home_count <= 150, "{home_count} copies of 750 requests");
}

#[test]
fn latency_jump_causes_no_handshake_and_few_duplicates() {
    for delay in [100 * MILLISECOND, 200 * MILLISECOND, 450 * MILLISECOND, SECOND] {
        let run = run_terminals(NORMAL_INTERVAL, |_, _, _| Queue(delay));
        let counts = [run.count_copies(), run.duplicate_count, run.handshake_count];
        assert!(
            counts[0] <= 7 * TERMINAL_COUNT && counts[1] <= 2 * TERMINAL_COUNT && counts[2] == 0,
            "{counts:?} of 6,000, delay {delay}"
        );
    }
}

#[test]
fn stall_of_seven_seconds_and_uneven_backlog_cause_few_handshakes_and_duplicates() {
    let run = run_terminals(NORMAL_INTERVAL * 2 / 5, |elapsed, _, request| {
        let backlog = elapsed.min((14 * SECOND).saturating_sub(elapsed));
        Queue((7 * SECOND).saturating_sub(elapsed) + backlog * u64::from(request.digest.0[1]) / 256)
    });
    let counts = [run.count_copies(), run.duplicate_count, run.handshake_count];
    assert!(counts[1] <= 4 * TERMINAL_COUNT && counts[2] <= TERMINAL_COUNT, "{counts:?}");
}

fn check_false_delays(max_latency: Micros) {
    let react = crate::fail_first_ten(|_, _| NotifyAndAnswer(Notice::Delayed, 100 * SECOND));
    let latency = run_requests(create_independent_terminals(1), [1], react).get_worst_latency(0);
    assert!(latency <= max_latency, "latency {latency} exceeds {max_latency}");
}

#[test]
fn request_is_saved_although_the_first_ten_replicas_report_a_false_delay() {
    check_false_delays(24 * SECOND);
}

#[test]
#[should_panic(expected = "exceeds 5000000")] // journal/bugs/k30-bounded-slowdowns.md
fn false_delays_cost_no_more_than_silence() {
    check_false_delays(5 * SECOND);
}

#[test]
fn fivefold_overload_is_mostly_refused_before_it_is_sent() {
    let (capacity_interval, mut next_admission_at) = (2 * MILLISECOND, 0);
    let (mut sent_count, mut admitted_count) = (0, 0);
    let run = run_terminals(capacity_interval / 5, |elapsed, _, _| {
        sent_count += 1;
        if elapsed + SECOND / 2 < next_admission_at {
            return React(Refuse(Refusal::Busy));
        }
        next_admission_at = next_admission_at.max(elapsed) + capacity_interval;
        admitted_count += 1;
        Queue(next_admission_at - elapsed)
    });
    let completions = run.trace.completions.iter();
    let (saved, refused): (Vec<_>, Vec<_>) =
        completions.partition(|entry| matches!(entry.2, Completion::Receipt(_)));
    let saved_count =
        saved.iter().filter(|entry| (FAULT_START..FAULT_END).contains(&entry.0)).count();
    assert!(saved_count >= 19_400, "{saved_count} saved and {admitted_count} admitted of 20,000");
    assert!(sent_count <= 32_000, "{sent_count} of 100,000 sent");
    assert!(run.handshake_count <= 10 * TERMINAL_COUNT, "{} handshakes", run.handshake_count);
    assert!(refused.iter().all(|entry| entry.0 < FAULT_END + SECOND));
}

#[test]
fn overload_that_silences_the_replicas_is_mostly_refused_before_it_is_sent() {
    let mut sent_count = 0;
    let run = run_terminals(NORMAL_INTERVAL / 20, |elapsed, _, _| {
        sent_count += usize::from(elapsed < 4 * SECOND);
        React(RefuseAfter(750 * MILLISECOND, Refusal::Busy))
    });
    assert!(sent_count <= 4_000, "{sent_count} copies of the first 12,000 requests");
    let mut completions =
        run.trace.completions.iter().filter(|entry| entry.0 >= FAULT_END + 5 * SECOND);
    assert!(completions.all(|entry| matches!(entry.2, Completion::Receipt(_))));
}

#[test]
fn home_and_standby_that_refuse_half_do_not_keep_their_terminals() {
    let mut standbys = HashMap::new();
    let run = run_terminals(NORMAL_INTERVAL, |_, replica, request| {
        let is_faulty =
            replica == 0 || *standbys.entry(request.id.terminal).or_insert(replica) == replica;
        if is_faulty && request.digest.0[1] < 128 {
            React(Refuse(Refusal::Busy))
        } else {
            Serve(0, 0)
        }
    });
    let mut completions =
        run.trace.completions.iter().filter(|entry| entry.0 >= FAULT_END - 3 * SECOND);
    assert!(completions.all(|entry| matches!(entry.2, Completion::Receipt(_))));
}

/// Each replica's queue grows to 2 s and drains every 5 s, at its own time.
#[test]
fn uneven_queues_everywhere_cause_few_copies_and_handshakes() {
    let run = run_terminals(NORMAL_INTERVAL / 10, |elapsed, replica, request| {
        let phase = (elapsed + u64::from(replica) * 1_700 * MILLISECOND) % (5 * SECOND);
        let queue_delay = phase.min(5 * SECOND - phase) * 4 / 5;
        Queue(queue_delay * (128 + u64::from(request.digest.0[1] / 2)) / 256)
    });
    let (copy_count, handshake_count) = (run.count_copies(), run.handshake_count);
    assert!(copy_count <= 3_600, "{copy_count} copies of 60,000");
    assert!(handshake_count <= TERMINAL_COUNT, "{handshake_count} handshakes");
}

/// The faulty replicas answer within the hedge delay, since they inflate the latency estimate.
#[test]
fn redirected_terminals_leave_slow_standbys() {
    for faulty_count in [1, 2, 3] {
        let mut faulty_replicas = HashMap::<_, HashSet<_>>::new();
        let run = run_terminals(NORMAL_INTERVAL / 2, |_, replica, request| {
            let faulty = faulty_replicas.entry(request.id.terminal).or_default();
            faulty.extend((replica != 0 && faulty.len() < faulty_count).then_some(replica));
            match replica {
                0 => Redirect,
                _ if faulty.contains(&replica) => Queue(600 * MILLISECOND),
                _ => Serve(0, 0),
            }
        });
        // The home replica is tested at least once in 5 s.
        let recovered_at = FAULT_START + (1 + faulty_count as Micros) * 5 * SECOND;
        let latency = run.trace.get_worst_latency(recovered_at);
        assert!(latency <= LATENCY_RANGE.1 + ROUND_TRIP, "{latency} with {faulty_count} faulty");
    }
}

/// The whole cluster is slow for 2 s, which sets the latency estimate. The standby stays slow.
#[test]
fn redirected_terminal_leaves_a_standby_that_answers_within_an_inflated_estimate() {
    for are_others_avoided in [false, true] {
        let (keys, mut terminals) = create_independent_terminals(1);
        let standby = terminals[0].select_standby_replicas(0)[0];
        for other in
            (1..REPLICA_COUNT as ReplicaId).filter(|&id| are_others_avoided && id != standby)
        {
            terminals[0].handle_disconnected(0, other, ConnectionFailure::Unreachable);
        }
        let due_times = (1..25 * SECOND).step_by(SECOND as usize / 5);
        let trace = run_requests((keys, terminals), due_times, |now, replica| {
            let is_slow = now < 2 * SECOND || replica == standby;
            NotifyAndAnswer(Notice::Redirect, MEDIAN_LATENCY * if is_slow { 4 } else { 1 })
        });
        assert_eq!(trace.get_worst_latency(12 * SECOND), MEDIAN_LATENCY, "{are_others_avoided}");
    }
}

/// The home replica redirects, and each terminal's first standby is dead.
fn run_dead_standby(get_delay: impl Fn(Micros) -> Micros) -> Run {
    let mut standbys = HashMap::new();
    run_terminals(NORMAL_INTERVAL, |elapsed, replica, request| match replica {
        0 => React(NotifyAndAnswer(Notice::Redirect, MEDIAN_LATENCY + get_delay(elapsed))),
        _ if *standbys.entry(request.id.terminal).or_insert(replica) != replica => {
            Queue(get_delay(elapsed))
        }
        _ => React(Disconnect),
    })
}

#[test]
fn terminals_do_not_return_to_a_standby_that_has_failed() {
    assert_eq!(run_dead_standby(|_| 0).count_copies(), TERMINAL_COUNT);
}

#[test]
fn hedge_opens_no_connection_beyond_the_two_standbys() {
    let run = run_dead_standby(|elapsed| if elapsed < 20 * SECOND { 0 } else { SECOND / 2 });
    assert_eq!(run.handshake_count, TERMINAL_COUNT);
}

#[test]
fn redirected_terminals_keep_their_standbys_when_the_cluster_slows_down_and_recovers() {
    let mut entry_replicas = HashMap::new();
    run_terminals(NORMAL_INTERVAL / 2, |elapsed, replica, request| {
        entry_replicas.entry(request.digest).or_insert((request.id.terminal, replica));
        let is_slow = (10 * SECOND..20 * SECOND).contains(&elapsed);
        let delay = if is_slow { 600 * MILLISECOND } else { 0 };
        match replica {
            0 => React(NotifyAndAnswer(Notice::Redirect, MEDIAN_LATENCY + delay)),
            _ => Queue(delay),
        }
    });
    assert_eq!(entry_replicas.values().collect::<HashSet<_>>().len(), 2 * TERMINAL_COUNT);
}

/// A step of the load builds a backlog of 1.3 s in 2 s, which drains in 3 s.
#[test]
fn backlog_after_a_step_costs_each_terminal_about_one_copy() {
    let run = run_terminals(NORMAL_INTERVAL * 2 / 5, |elapsed, _, _| {
        let backlog = (SECOND / 4 + elapsed / 2).min((5 * SECOND).saturating_sub(elapsed) * 4 / 9);
        Queue(backlog)
    });
    let counts = [run.count_copies(), run.duplicate_count];
    assert!(counts[0] <= TERMINAL_COUNT * 3 / 2 && counts[1] <= TERMINAL_COUNT / 4, "{counts:?}");
}

#[test]
fn short_overload_refuses_nothing_and_does_not_multiply_the_load() {
    for overload_duration in [SECOND / 2, 2 * SECOND, 4 * SECOND] {
        let mut refusal_count = 0;
        let run = run_terminals(NORMAL_INTERVAL * 2 / 5, |elapsed, _, _| {
            refusal_count += usize::from(elapsed < overload_duration);
            if elapsed < overload_duration { React(Refuse(Refusal::Busy)) } else { Serve(0, 0) }
        });
        let latency = run.trace.get_worst_latency(0);
        assert!(latency <= overload_duration + SECOND, "{latency} after {overload_duration}");
        let request_count = run.list_latencies(FAULT_START..FAULT_START + overload_duration).len();
        assert!(refusal_count <= request_count + TERMINAL_COUNT, "{refusal_count} refusals");
    }
}
