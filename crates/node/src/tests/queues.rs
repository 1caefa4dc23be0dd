//! The inbox and the signature pools.

use super::*;
use crate::verifier::MemberWork;
use crate::verifier::work::Work;

fn create_batch(fixture: &Fixture, lane: ReplicaId, requests: Vec<Request>) -> Arc<Batch> {
    let keyring = fixture.cluster.create_keyring(lane);
    Arc::new(Batch::sign(&keyring, Tip::default(), 0, Vec::new(), requests))
}

#[test]
fn a_flooding_peer_fills_only_its_own_queue() {
    let inbox = Inbox::new(4);
    let push_megabyte = |peer| inbox.push_peer_event(peer, Event::Connected(peer), 1 << 20);
    assert_eq!((0..1_000).filter(|_| push_megabyte(1)).count(), 32);
    assert!(push_megabyte(2));

    let mut backlog = Backlog::default();
    take_events(&inbox, &mut backlog, Duration::ZERO);
    assert_eq!(backlog.sources.iter().map(VecDeque::len).collect::<Vec<_>>(), [0, 32, 1, 0]);

    // The core takes no more of a peer's events until it has handled the previous ones.
    assert_eq!((0..1_000).filter(|_| push_megabyte(1)).count(), 32);
    take_events(&inbox, &mut backlog, Duration::ZERO);
    assert_eq!(backlog.sources[1].len(), 32);
    assert!(!push_megabyte(1));
}

#[test]
fn peers_events_wait_for_the_next_tick_and_local_events_do_not() {
    let (inbox, mut backlog) = (Inbox::new(2), Backlog::default());
    inbox.push_peer_event(1, Event::Connected(1), 0);
    inbox.push_completions([Event::Synced { record_count: 1 }]);
    let next_at = Instant::now();
    inbox.take_events(&mut backlog, TickPhase::Open, next_at + TEST_TIMEOUT);
    assert_eq!((backlog.completions.len(), backlog.has_events()), (1, false));

    let phase = TickPhase::Closed { next_at, interval: 2 * TEST_TIMEOUT };
    std::thread::scope(|scope| {
        scope.spawn(|| inbox.take_events(&mut backlog, phase, next_at));
        std::thread::sleep(Duration::from_millis(50));
        inbox.push_peer_event(1, Event::Connected(1), 0);
        inbox.complete_input(next_at);
    });
    assert_eq!(backlog.sources[1].len(), 2);
    assert!(next_at.elapsed() < TEST_TIMEOUT, "the tick started only at its timeout");
}

#[test]
fn closing_the_inbox_wakes_the_core() {
    let inbox = Inbox::new(4);
    std::thread::scope(|scope| {
        let core = scope.spawn(|| take_events(&inbox, &mut Backlog::default(), TEST_TIMEOUT));
        inbox.close_queues();
        assert!(!core.join().unwrap());
    });
}

#[test]
fn an_invalid_signature_fails_only_its_own_work() {
    let fixture = Fixture::new();
    let valid_requests = vec![fixture.sign_request(1, 10), fixture.sign_request(2, 10)];
    let mixed_requests = vec![fixture.sign_request(3, 10), fixture.forge_request(4)];
    fixture.verifier.submit_member_work(&mut vec![
        Work::Member(MemberWork::Batch(create_batch(&fixture, 0, valid_requests.clone()))),
        Work::Member(MemberWork::Batch(create_batch(&fixture, 1, mixed_requests.clone()))),
        Work::Member(MemberWork::Forward { from: 2, requests: valid_requests }),
        Work::Member(MemberWork::Forward { from: 3, requests: mixed_requests }),
    ]);
    fixture.verifier.start_workers(2).unwrap();
    let get_result = |event| match event {
        Event::BatchVerified { id, is_valid } => (id.lane, is_valid),
        Event::ForwardVerified { from, requests } => (from, !requests.is_empty()),
        _ => panic!("unexpected event"),
    };
    let results: Vec<_> = fixture.wait_for_events(4).into_iter().map(get_result).collect();
    assert_eq!(results, [(0, true), (1, false), (2, true), (3, false)]);
    assert_eq!(fixture.activity.counters.signature_groups.get(), 1);
    let suspensions = [0, 1, 2, 3].map(|member| fixture.verifier.violators.is_suspended(0, member));
    assert_eq!(suspensions, [false, true, false, true]);

    // The violator's next batch no longer shares a group with that of a correct member.
    let mut works = [0, 1]
        .map(|lane| Work::Member(MemberWork::Batch(create_batch(&fixture, lane, Vec::new()))))
        .into();
    fixture.verifier.submit_member_work(&mut works);
    fixture.wait_for_events(2);
    assert_eq!(fixture.activity.counters.signature_groups.get(), 3);
}

#[test]
fn a_cancelled_batch_is_not_verified() {
    let fixture = Fixture::new();
    let batches = [0, 1].map(|lane| create_batch(&fixture, lane, vec![fixture.sign_request(1, 0)]));
    let mut works = batches.clone().map(|batch| Work::Member(MemberWork::Batch(batch))).into();
    fixture.verifier.submit_member_work(&mut works);
    fixture.verifier.cancel_batch(&batches[0].id);
    fixture.verifier.start_workers(1).unwrap();
    let events = fixture.wait_for_events(1);
    assert!(matches!(events[..], [Event::BatchVerified { id, .. }] if id == batches[1].id));
    assert_eq!(fixture.activity.counters.verified_signatures.get(), 2);
}

#[test]
fn concurrent_workers_lose_no_work() {
    let fixture = Fixture::new();
    fixture.verifier.start_workers(4).unwrap();
    let requests: Vec<_> = (0..300).map(|index| fixture.sign_request(index, 0)).collect();
    for round in 0..300 {
        let work_count = 1 + round % 7;
        for index in 0..work_count {
            let requests = requests[..(round * 37 + index * 101) % 300].to_vec();
            fixture.verifier.submit_member_work(&mut vec![Work::Member(MemberWork::Forward {
                from: 1,
                requests,
            })]);
        }
        assert_eq!(fixture.wait_for_events(work_count).len(), work_count);
    }
}

#[test]
fn peers_keep_their_share_of_a_slow_iteration() {
    for (duration, peer_count) in [(0, 3), (400_000, 6), (400_000, 30)] {
        let time_slice = crate::core_loop::compute_time_slice(duration, peer_count);
        assert!(4 * peer_count as u64 * time_slice >= duration, "{time_slice} of {duration}");
    }
}

/// With `has_banks`, both connections are established. Otherwise neither has shown a key.
fn check_flood(has_banks: bool) {
    let fixture = Fixture::new();
    let sessions = crate::SessionRegistry::new(
        &Default::default(),
        fixture.cluster.committee.cluster_id,
        fixture.verifier.clone(),
        fixture.activity.clone(),
        Clock::new(),
    );
    let sessions = sessions.unwrap();
    let [flooder, other] = [0, 1].map(|bank| {
        let registration = sessions.register_connection();
        let connection = registration.session.id;
        if has_banks {
            registration.session.served_at.store(1, std::sync::atomic::Ordering::Relaxed);
            sessions
                .deliver_reply(crate::terminals::Reply::Bank { connection, bank: BankId(bank) });
        }
        registration
    });
    let message = ClientMessage::Request(fixture.sign_request(1, 100_000));
    (0..200)
        .for_each(|_| fixture.verifier.submit_terminal_message(&flooder.session, message.clone()));
    fixture.verifier.submit_terminal_message(&other.session, message);
    let refusal_counts = [&flooder, &other].map(|own| own.session.take_refusal_count());
    assert!(refusal_counts[0] > 100 && refusal_counts[1] == 0, "{refusal_counts:?}");
    fixture.verifier.start_workers(1).unwrap();
    let is_other = |event: &Event| matches!(event, Event::Request { connection, .. } if *connection == other.session.id);
    // The flood's first four messages have the share of new connections too.
    let count = if has_banks { 2 } else { 10 };
    assert!(fixture.wait_for_events(count)[..count].iter().any(is_other));
}

#[test]
fn flood_of_one_bank_neither_fills_the_verifier_nor_delays_another_bank() {
    check_flood(true);
}

#[test]
fn flood_without_a_key_neither_fills_the_verifier_nor_delays_a_new_connection() {
    check_flood(false);
}
