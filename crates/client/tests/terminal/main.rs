//! Terminals on virtual time against scripted replicas.
#![allow(clippy::unwrap_used)]

mod bundles;
mod harness;
mod independent;
#[path = "../support/mod.rs"]
mod support;

use harness::*;
use support::{READ, create_receipt};
use wulan_client::{Completion, ConnectionFailure, Output, Terminal};
use wulan_types::*;

/// Replica 0 shows `fault` from 2 s to 5 s.
fn fail_home(fault: Reaction) -> impl Fn(Micros, ReplicaId) -> Reaction {
    move |now, replica| match replica == 0 && (2 * SECOND..5 * SECOND).contains(&now) {
        true => fault,
        false => AnswerAfter(LATENCY),
    }
}

#[test]
fn latency_jump_causes_no_retry_storm() {
    let trace = run_load(create_terminals(620, 31), 500, |now, _| {
        AnswerAfter(if now < 3 * SECOND { LATENCY } else { 600 * MILLISECOND })
    });
    let retry_count = trace.sends.len() - trace.completions.len();
    assert!(retry_count < 100, "{retry_count} retries, with 1,200 requests in flight");
    assert_eq!(trace.get_worst_latency(0), 600 * MILLISECOND);
}

#[test]
fn stall_causes_no_retry_storm() {
    let trace = run_load(create_terminals(620, 31), 500, |now, _| {
        let is_stalled = (2 * SECOND..7 * SECOND).contains(&now);
        AnswerAfter(LATENCY + if is_stalled { 7 * SECOND - now } else { 0 })
    });
    let retry_count = trace.sends.len() - trace.completions.len();
    assert!(retry_count < 1_000, "{retry_count} retries, with 10,000 requests in flight");
}

#[test]
fn faulty_home_is_left_and_tried_again() {
    for (terminal_count, bank_count, interval) in
        [(1, 1, 50 * MILLISECOND), (200, 1, MILLISECOND), (620, 31, MILLISECOND)]
    {
        for fault in [Ignore, Disconnect, Refuse(Refusal::NotReady), Refuse(Refusal::Busy)] {
            let terminals = create_terminals(terminal_count, bank_count);
            let trace = run_load(terminals, interval, fail_home(fault));
            assert!(trace.get_worst_latency(0) < 500 * MILLISECOND);
            assert_eq!(trace.get_worst_latency(2_500 * MILLISECOND), LATENCY);
            let expected_count = (SECOND / interval / u64::from(bank_count)) as usize;
            assert!(trace.count_sends(9 * SECOND, 0) >= expected_count - 1);
        }
    }
}

#[test]
fn forging_home_is_quarantined_and_failover_spreads_evenly() {
    let trace = run_load(create_terminals(3_000, 1), MILLISECOND, fail_home(Forge));
    assert!(trace.get_worst_latency(0) <= LATENCY + MILLISECOND);
    assert_eq!(trace.count_sends(7 * SECOND, 0), 0);
    for replica in 1..REPLICA_COUNT as ReplicaId {
        assert!((60..140).contains(&trace.count_sends(7 * SECOND, replica)));
    }
}

#[test]
fn ten_unresponsive_replicas_cost_only_time() {
    let trace = run_load(create_terminals(620, 31), MILLISECOND, |_, replica| match replica {
        0..10 => Ignore,
        _ => AnswerAfter(LATENCY),
    });
    assert_eq!(trace.get_worst_latency(4 * SECOND), LATENCY);
}

/// The first ten replicas that get a message show `fault`, which takes their index in that order.
fn fail_first_ten(
    mut fault: impl FnMut(Micros, usize) -> Reaction,
) -> impl FnMut(Micros, ReplicaId) -> Reaction {
    let mut faulty_replicas = Vec::new();
    move |now, replica| {
        if faulty_replicas.len() < 10 && !faulty_replicas.contains(&replica) {
            faulty_replicas.push(replica);
        }
        let index = faulty_replicas.iter().position(|&faulty| faulty == replica);
        index.map_or(AnswerAfter(LATENCY), |index| fault(now, index))
    }
}

#[test]
fn request_is_saved_although_the_first_ten_replicas_are_faulty() {
    const FAULTS: [Reaction; 7] = [
        Ignore,
        Disconnect,
        Forge,
        Refuse(Refusal::Busy),
        Refuse(Refusal::NotReady),
        RefuseAfter(950 * MILLISECOND, Refusal::Busy),
        RefuseAfter(950 * MILLISECOND, Refusal::TooOld),
    ];
    // A step of zero gives all ten replicas the same fault.
    for (first, step) in (0..FAULTS.len()).flat_map(|first| (0..3).map(move |step| (first, step))) {
        // One request, a payment file, and a process with many terminals.
        for (terminal_count, request_count) in [(1, 1), (1, 1_000), (500, 1_000)] {
            let react = fail_first_ten(|_, index| FAULTS[(first + step * index) % FAULTS.len()]);
            let due_times = vec![1; request_count];
            let trace = run_requests(create_terminals(terminal_count, 1), due_times, react);
            let latency = trace.get_worst_latency(0);
            assert!(
                latency <= 5 * SECOND + LATENCY,
                "latency {latency}, faults ({first}, {step}), load ({terminal_count}, {request_count})"
            );
        }
    }
}

#[test]
fn terminal_keeps_away_from_unresponsive_replicas() {
    let due_times = (1..50 * SECOND).step_by(SECOND as usize);
    let trace = run_requests(create_terminals(1, 1), due_times, fail_first_ten(|_, _| Ignore));
    assert_eq!(trace.get_worst_latency(7 * SECOND), LATENCY);
}

#[test]
fn terminal_leaves_three_replicas_that_answer_everything_late() {
    for (terminal_count, interval) in [(1, SECOND), (1, 5 * MILLISECOND), (100, 5 * MILLISECOND)] {
        let due_times = (1..40 * SECOND).step_by(interval as usize);
        let react =
            fail_first_ten(|_, index| AnswerAfter(if index < 3 { 3 * SECOND } else { LATENCY }));
        let trace = run_requests(create_terminals(terminal_count, 1), due_times, react);
        let latency = trace.get_worst_latency(10 * SECOND);
        assert_eq!(latency, LATENCY, "load ({terminal_count}, {interval})");
    }
}

/// Slow receipts raise a replica's timeout to its limit, and keep it from being suspected as unresponsive.
#[test]
fn request_is_saved_although_ten_slow_replicas_drop_some_requests() {
    for (terminal_count, interval) in [(1, 500 * MILLISECOND), (1, MILLISECOND), (500, MILLISECOND)]
    {
        let mut message_count = 0;
        let react = fail_first_ten(|_, _| {
            message_count += 1;
            if message_count % 6 == 0 { Ignore } else { AnswerAfter(1_900 * MILLISECOND) }
        });
        let latency =
            run_load(create_terminals(terminal_count, 1), interval, react).get_worst_latency(0);
        assert!(latency < 10 * SECOND, "latency {latency}, load ({terminal_count}, {interval})");
    }
}

#[test]
fn overload_is_refused_without_being_multiplied() {
    let trace = run_load(create_terminals(620, 31), MILLISECOND, |_, _| Refuse(Refusal::Busy));
    for (submitted_at, latency, completion) in &trace.completions {
        assert_eq!(*completion, Completion::Refused(Refusal::Busy));
        // Once f + 1 replicas have refused the process, one refusal ends a request.
        let refusal_count = if *submitted_at < 5 * MILLISECOND { 6 } else { 1 };
        assert!(*latency <= refusal_count * MILLISECOND, "latency {latency} at {submitted_at}");
    }
    assert!(trace.sends.len() < trace.completions.len() + 100);
}

#[test]
fn refusal_needs_a_correct_replica() {
    for (refuser_count, is_refused) in [(10, false), (31, true)] {
        let trace = run_load(create_terminals(10, 10), SECOND, |_, replica| {
            if replica < refuser_count {
                Refuse(Refusal::UnknownTerminal)
            } else {
                AnswerAfter(LATENCY)
            }
        });
        for (_, _, completion) in trace.completions {
            assert_eq!(completion == Completion::Refused(Refusal::UnknownTerminal), is_refused);
        }
    }
}

#[test]
fn silence_ends_as_timeout() {
    let trace = run_load(create_terminals(1, 1), 10 * SECOND, |_, _| Ignore);
    assert_eq!(trace.completions, [(1, 30 * SECOND, Completion::Timeout)]);
    let asked_count = (0..31).filter(|&replica| trace.count_sends(0, replica) > 0).count();
    assert!(asked_count >= 11);
}

fn take_completion(terminal: &mut Terminal) -> Option<Completion> {
    terminal.drain_outputs().find_map(|output| match output {
        Output::Complete { completion, .. } => Some(completion),
        Output::Send { .. } => None,
    })
}

#[test]
fn only_a_valid_receipt_of_the_same_bytes_is_accepted() {
    let corruptions: [fn(&mut Receipt); 6] = [
        |receipt| receipt.certificate.signatures.truncate(10),
        |receipt| receipt.certificate.signatures[1] = receipt.certificate.signatures[0],
        |receipt| receipt.certificate.signatures[3].1.0[0] ^= 1,
        |receipt| receipt.certificate.signatures[10].0 = 999,
        |receipt| receipt.certificate.header.ledger_time += 1,
        |receipt| receipt.proof.entry.outcome = Outcome::Settled,
    ];
    let (keys, mut terminals) = create_terminals(1, 1);
    let terminal = &mut terminals[0];
    let request = terminal.sign_request(1, READ, &[]).unwrap();
    let valid = create_receipt(&keys, &request);
    // The valid signatures are in the cache from here on.
    terminal.handle_message(1, 0, ServerMessage::Receipt(valid.clone()));
    terminal.submit_request(1, request, None, SECOND);
    for corrupt in corruptions {
        let mut receipt = valid.clone();
        corrupt(&mut receipt);
        terminal.handle_message(2, 0, ServerMessage::Receipt(receipt));
    }
    let signer = keys.create_signer("terminal", 0, 0);
    let same_id = Request::sign(&*signer, &keys.committee.cluster_id, 1, READ, b"x").unwrap();
    terminal.handle_message(2, 0, ServerMessage::Receipt(create_receipt(&keys, &same_id)));
    assert_eq!(take_completion(terminal), None);
    terminal.handle_message(3, 0, ServerMessage::Receipt(valid.clone()));
    assert_eq!(take_completion(terminal), Some(Completion::Receipt(valid)));
}

#[test]
fn short_receipt_uses_the_previous_certificate() {
    let (keys, mut terminals) = create_terminals(1, 1);
    let terminal = &mut terminals[0];
    let request = terminal.sign_request(1, READ, &[]).unwrap();
    let receipt = create_receipt(&keys, &request);
    terminal.handle_message(1, 0, ServerMessage::Receipt(receipt.clone()));
    terminal.submit_request(1, request, None, SECOND);
    let proof = receipt.proof.clone();
    terminal.handle_message(2, 0, ServerMessage::ShortReceipt { height: 1, proof });
    assert_eq!(take_completion(terminal), Some(Completion::Receipt(receipt)));
}

#[test]
fn declined_hedge_of_a_deferred_request_is_ignored() {
    let terminal = &mut create_terminals(1, 1).1[0];
    let request = terminal.sign_request(1, READ, &[]).unwrap();
    for index in 0..20 {
        terminal.submit_request(index * SECOND / 10, request.clone(), None, 30 * SECOND);
    }
    assert!(terminal.drain_outputs().count() < 20);
    let notice = ServerMessage::Notice { digest: request.digest, notice: Notice::HedgeDeclined };
    terminal.handle_message(2 * SECOND, 0, notice);
    assert_eq!(terminal.drain_outputs().count(), 0);
}

#[test]
fn redirects_of_requests_with_a_fixed_replica_do_not_postpone_the_return() {
    let terminal = &mut create_terminals(1, 1).1[0];
    let request = terminal.sign_request(1, READ, &[]).unwrap();
    for time in (0..=5 * SECOND).step_by(SECOND as usize / 10) {
        let notice = ServerMessage::Notice { digest: request.digest, notice: Notice::Redirect };
        terminal.handle_message(time, 0, notice);
    }
    terminal.submit_request(5 * SECOND, request, None, SECOND);
    assert!(matches!(terminal.drain_outputs().next(), Some(Output::Send { replica: 0, .. })));
}

#[test]
fn last_standby_is_replaced_once_no_delay_is_reported() {
    let terminal = &mut create_terminals(1, 1).1[0];
    let [first, second] = terminal.select_standby_replicas(0)[..] else { panic!() };
    terminal.handle_disconnected(1, first, ConnectionFailure::Unreachable);
    assert_eq!(terminal.select_standby_replicas(1), [second]);
    terminal.handle_disconnected(1, second, ConnectionFailure::Unreachable);
    let notice = ServerMessage::Notice { digest: Digest::default(), notice: Notice::Delayed };
    terminal.handle_message(SECOND, 0, notice);
    assert_eq!(terminal.select_standby_replicas(2 * SECOND).len(), 0);
    let standbys = terminal.select_standby_replicas(7 * SECOND);
    assert!(matches!(standbys[..], [new] if new != first && new != second), "{standbys:?}");
}

#[test]
fn creation_times_increase_when_the_clock_steps_back() {
    let terminal = &mut create_terminals(1, 1).1[0];
    assert_eq!(
        [50, 50, 20, 60].map(|time| terminal.allocate_creation_time(time)),
        [50, 51, 52, 60]
    );
}

#[test]
fn absence_needs_eleven_signers() {
    for absence_count in [10, 11] {
        let (keys, mut terminals) = create_terminals(1, 1);
        let terminal = &mut terminals[0];
        let id = terminal.sign_request(1, READ, &[]).unwrap().id;
        terminal.submit_query(1, 2, QueryKind::Lookup { id }, SECOND);
        let mut outputs: Vec<_> = terminal.drain_outputs().collect();
        let completion = loop {
            match outputs.pop().unwrap() {
                Output::Complete { completion, .. } => break completion,
                Output::Send { replica, message, .. } => {
                    let ClientMessage::Query(signed) = message else { unreachable!() };
                    let digest = signed.query.compute_digest(&keys.committee.cluster_id);
                    let absence = keys.create_keyring(replica).sign_value(Absence { id });
                    let message = match replica < absence_count {
                        true => {
                            ServerMessage::Answer { digest, answer: QueryAnswer::Absence(absence) }
                        }
                        false => ServerMessage::Refusal { digest, reason: Refusal::Undecided },
                    };
                    terminal.handle_message(2, replica, message);
                    outputs.extend(terminal.drain_outputs());
                }
            }
        };
        match completion {
            Completion::Absent(absences) => assert_eq!((absences.len(), absence_count), (11, 11)),
            other => {
                assert_eq!((other, absence_count), (Completion::Refused(Refusal::Undecided), 10))
            }
        }
    }
}

#[test]
fn absence_is_proved_although_ten_of_the_first_eleven_replicas_are_unresponsive() {
    let (keys, mut terminals) = create_terminals(1, 1);
    let terminal = &mut terminals[0];
    let id = terminal.sign_request(1, READ, &[]).unwrap().id;
    let ticket = terminal.submit_query(1, 2, QueryKind::Lookup { id }, 3 * SECOND);
    let mut react = fail_first_ten(|_, _| Ignore);
    let (mut now, mut outputs) = (1, Vec::new());
    let completion = loop {
        outputs.extend(terminal.drain_outputs());
        match outputs.pop() {
            Some(Output::Complete { completion, .. }) => break completion,
            Some(Output::Send { replica, message, .. }) => {
                if replica == 0 || !matches!(react(now, replica), Ignore) {
                    let digest = message.compute_digest(&keys.committee.cluster_id);
                    let absence = keys.create_keyring(replica).sign_value(Absence { id });
                    let answer = QueryAnswer::Absence(absence);
                    terminal.handle_message(now, replica, ServerMessage::Answer { digest, answer });
                }
            }
            None => {
                now = terminal.get_deadline(ticket).unwrap();
                terminal.handle_timer(now, ticket);
            }
        }
    };
    assert!(matches!(completion, Completion::Absent(_)), "{completion:?}");
}

/// B390: the home replica drops one request, and every replica keeps reporting a delay.
#[test]
fn lost_request_goes_to_a_replica_that_has_answered_a_later_one() {
    let (keys, mut terminals) = create_terminals(1, 1);
    let terminal = &mut terminals[0];
    let [lost, later] = [1, 2].map(|time| terminal.sign_request(time, READ, &[]).unwrap());
    let (digest, receipt) = (lost.digest, create_receipt(&keys, &later));
    let ticket = terminal.submit_request(1, lost, None, 30 * SECOND);
    terminal.submit_request(2, later, Some(2), 30 * SECOND);
    terminal.handle_message(3, 2, ServerMessage::Receipt(receipt));
    terminal.drain_outputs().for_each(drop);
    let resent_at = (1..100).map(|step| step * SECOND / 10).find(|&now| {
        for replica in keys.committee.get_ids() {
            terminal.handle_message(
                now,
                replica,
                ServerMessage::Notice { digest, notice: Notice::Delayed },
            );
        }
        if terminal.get_deadline(ticket) <= Some(now) {
            terminal.handle_timer(now, ticket);
        }
        terminal
            .drain_outputs()
            .any(|output| matches!(output, Output::Send { replica: 2, hedge_age: None, .. }))
    });
    assert!(resent_at.is_some_and(|time| time < 5 * SECOND), "{resent_at:?}");
}
