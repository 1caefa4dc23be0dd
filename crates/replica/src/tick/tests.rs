use wulan_types::{Environment, Recipients, Record, ThreadLoad};

use super::*;
use crate::{PeerMessage, ReplicaConfig};

const INTERVAL: Micros = 10_000;

fn create_send() -> Action {
    Action::Send { to: Recipients::AllPeers, message: PeerMessage::Resume }
}

fn create_append() -> Action {
    Action::Append(Record::RejoinState { is_rejoining: false })
}

/// Polls a replica whose first pass has `actions`, and whose seal appends a record. Returns the
/// number of seals and of sent messages.
fn poll_ticker(
    ticker: &mut Ticker,
    now: Micros,
    interval: Micros,
    mut actions: Vec<Action>,
) -> [usize; 2] {
    let mut seal_count = 0;
    ticker.begin_poll(now, interval);
    loop {
        if ticker.get_stage() == Stage::Sealing {
            seal_count += 1;
            actions.push(create_append());
        }
        if !ticker.end_pass(now, &actions) {
            break;
        }
    }
    let actions = ticker.end_poll(actions);
    [seal_count, actions.iter().filter(|action| matches!(action, Action::Send { .. })).count()]
}

#[test]
fn nothing_waits_without_an_interval() {
    let mut ticker = Ticker::default();
    for now in 1..4 {
        assert_eq!(poll_ticker(&mut ticker, now, 0, vec![create_append(), create_send()]), [1, 1]);
        assert_eq!(ticker.get_deadline(now + 1), now + 1);
    }
}

#[test]
fn one_frame_leaves_as_soon_as_the_work_of_both_stages_has_finished() {
    let mut ticker = Ticker::default();
    let verification = Action::VerifyForward { from: 1, requests: Vec::new() };
    let actions = vec![create_send(), create_append(), verification];
    assert_eq!(poll_ticker(&mut ticker, 0, INTERVAL, actions), [0, 0]);
    for (now, event, expected) in [
        (100, Event::Synced { record_count: 1 }, [0, 0]),
        (200, Event::ForwardVerified { from: 1, requests: Vec::new() }, [1, 0]),
        (300, Event::Synced { record_count: 2 }, [0, 4]),
    ] {
        ticker.observe_event(&event);
        assert_eq!(poll_ticker(&mut ticker, now, INTERVAL, vec![create_send()]), expected);
    }
    assert_eq!(ticker.get_tick(), Tick { interval: INTERVAL, next_at: INTERVAL, is_open: false });
    assert_eq!([400, 5 * INTERVAL].map(|time| ticker.get_deadline(time)), [INTERVAL, 5 * INTERVAL]);

    assert_eq!(poll_ticker(&mut ticker, 400, INTERVAL, vec![create_send()]), [0, 0]);
    assert_eq!(ticker.get_deadline(5 * INTERVAL), INTERVAL);
}

#[test]
fn stalled_disk_holds_a_frame_for_one_interval_at_most() {
    let mut ticker = Ticker::default();
    poll_ticker(&mut ticker, 0, INTERVAL, vec![create_append(), create_send()]);
    for (now, expected) in [(INTERVAL / 2, [1, 0]), (INTERVAL, [0, 1])] {
        assert_eq!(ticker.get_deadline(Micros::MAX), now);
        assert_eq!(poll_ticker(&mut ticker, now, INTERVAL, Vec::new()), expected);
    }
}

#[test]
fn interval_follows_the_cores_and_the_uplink_and_returns_to_zero() {
    let (mut controller, config) = (TickController::default(), ReplicaConfig::default());
    // Without a tick, rounds of 2 ms would take `control_permille` of the uplink.
    for (cpu_permille, control_permille, expected) in [
        (200, 200, 0..1),
        (1_000, 0, 35_000..MAX_TICK_INTERVAL / 2),
        (100, 2_000, 9_000..12_000),
        (100, 0, 0..1),
    ] {
        for _ in 0..400 {
            let control_permille =
                (control_permille * 2_000 / controller.get_interval(&config).max(2_000)) as u16;
            let links = vec![Default::default(); 31];
            controller.update_interval(&Environment {
                links,
                cpu_permille,
                control_permille,
                ..Default::default()
            });
        }
        let interval = controller.get_interval(&config);
        assert!(
            expected.contains(&interval),
            "{interval} at {cpu_permille} and {control_permille}"
        );
    }
}

#[test]
fn busy_cores_lengthen_the_tick_only_if_its_threads_lack_time() {
    for (cpu_permille, process_millicores, busiest_permille, run_queue_delay_us, is_long) in [
        (1_000, 300, 100, 30, false),
        (200, 300, 100, 2_000, false),
        (1_000, 300, 100, 2_000, true),
        (300, 1_500, 1_000, 30, true),
        // One of 31 replicas on 32 cores, and a replica with six cores of its own.
        (860, 800, 150, 2_000, true),
        (860, 5_000, 750, 2_000, false),
        (990, 5_900, 750, 2_000, true),
    ] {
        let (links, thread_load) = (
            vec![Default::default(); 31],
            Some(ThreadLoad { busiest_permille, run_queue_delay_us, process_millicores }),
        );
        let environment = Environment { links, cpu_permille, thread_load, ..Default::default() };
        let mut controller = TickController::default();
        (0..40).for_each(|_| controller.update_interval(&environment));
        let interval = controller.get_interval(&ReplicaConfig::default());
        assert!(
            if is_long { interval > 15_000 } else { interval == 0 },
            "{interval} at {thread_load:?}"
        );
    }
}

#[test]
fn tick_follows_the_queue_of_an_uplink_that_control_traffic_fills() {
    for (control_permille, expected) in [(900, 20_000..MAX_TICK_INTERVAL), (300, 0..1)] {
        let mut controller = TickController::default();
        let environment =
            Environment { control_permille, egress_queue_us: 60_000, ..Default::default() };
        (0..2).for_each(|_| controller.update_interval(&environment));
        let interval = controller.get_interval(&ReplicaConfig::default());
        assert!(expected.contains(&interval), "{interval} at {control_permille}");
    }
}

#[test]
fn tick_ends_within_three_seconds_once_longer_blocks_fit_the_uplink() {
    let (mut controller, config) = (TickController::default(), ReplicaConfig::default());
    for (control_permille, expected) in [(900, 50_000..MAX_TICK_INTERVAL + 1), (350, 0..3_000)] {
        let environment = Environment { control_permille, ..Default::default() };
        (0..60).for_each(|_| controller.update_interval(&environment));
        let interval = controller.get_interval(&config);
        assert!(expected.contains(&interval), "{interval} at {control_permille}");
    }
}
