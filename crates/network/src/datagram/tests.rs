use std::cell::Cell;
use std::net::{Ipv4Addr, UdpSocket};
use std::time::Instant;

use quinn_proto::congestion::Controller;

use super::admission::{HandshakeLimiter, Origin};
use super::burst::{Burst, BurstQueue, Route};
use super::endpoint::{MAX_UNACKNOWLEDGED_PACKETS, PacketWindow};
use super::socket::Sockets;
use super::wake_schedule::WakeSchedule;
use crate::{NetworkOptions, SECOND};

const FRAMES: &[u8] = b"the frames of a packet";

#[test]
fn packets_wait_for_the_tick_unless_the_previous_one_had_none() {
    let mut schedule = WakeSchedule::new(32 << 20);
    schedule.set_tick(10_000, 5_000, None);
    schedule.record_receive(1_000, true);
    assert_eq!(schedule.plan_wait(1_000, SECOND), (5_000, false));
    schedule.record_receive(5_000, false);
    assert_eq!(schedule.plan_wait(5_000, SECOND), (15_000, false));
    schedule.record_receive(15_000, false);
    assert_eq!(schedule.plan_wait(15_000, SECOND), (SECOND, true));
}

#[test]
fn handshake_flood_is_limited_and_spares_other_peers() {
    let mut limiter = HandshakeLimiter::default();
    let mut count_admitted =
        |now, origin| (0..10_000).filter(|_| limiter.admit_handshake(now, origin)).count();
    assert_eq!(count_admitted(0, Origin::Unvalidated), 128);
    assert_eq!(count_admitted(0, Origin::Foreign), 0);
    assert_eq!(count_admitted(0, Origin::Peer(1)), 16);
    assert_eq!(count_admitted(0, Origin::Peer(2)), 16);
    assert_eq!(count_admitted(SECOND, Origin::Foreign), 50);
    assert_eq!(count_admitted(SECOND, Origin::Peer(1)), 10);
}

#[test]
fn quic_window_closes_without_acknowledgements() {
    let (mut window, now) = (PacketWindow::default(), Instant::now());
    window.on_sent(now, 1_200, MAX_UNACKNOWLEDGED_PACKETS - 1);
    assert!(window.window() > u32::MAX.into());
    window.on_sent(now, 1_200, MAX_UNACKNOWLEDGED_PACKETS);
    assert_eq!(window.window(), 1);
    window.on_end_acks(now, 0, false, Some(1));
    assert!(window.window() > u32::MAX.into());
}

#[cfg(target_os = "linux")]
#[test]
fn packets_leave_from_the_source_of_their_route() {
    let receiver = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    receiver.set_read_timeout(Some(std::time::Duration::from_secs(30))).unwrap();
    let sockets =
        Sockets::bind_listeners((Ipv4Addr::LOCALHOST, 0).into(), &NetworkOptions::default());
    let source = Ipv4Addr::new(127, 0, 0, 2);
    let route = Route { destination: receiver.local_addr().unwrap(), source: Some(source.into()) };
    sockets.unwrap()[0].send_burst(Burst { route, packets: FRAMES, segment_bytes: FRAMES.len() });
    assert_eq!(receiver.recv_from(&mut [0; 64]).unwrap().1.ip(), source);
}

#[test]
fn only_a_busy_thread_waits_for_the_wake_up_interval() {
    let mut schedule = WakeSchedule::new(4 << 20);
    for (wake_up_count, expected) in [(30, (2 * SECOND, true)), (100, (SECOND + 100, false))] {
        (0..wake_up_count).for_each(|_| schedule.record_wake_up(SECOND));
        assert_eq!(schedule.plan_wait(SECOND, 2 * SECOND), expected);
    }
}

#[test]
fn a_small_receive_buffer_is_polled_before_it_fills() {
    let mut schedule = WakeSchedule::new(212_992);
    schedule.set_tick(8_000, 8_000, None);
    assert_eq!(schedule.plan_wait(0, SECOND), (212, false));
}

#[test]
fn bursts_wait_in_order_for_a_full_send_buffer_up_to_the_limit() {
    let route = Route { destination: (Ipv4Addr::LOCALHOST, 1).into(), source: None };
    let (free_count, mut sent) = (Cell::new(1), Vec::new());
    let mut send_burst = |burst: Burst| {
        let has_space = free_count.get() > 0;
        if has_space {
            free_count.update(|count| count - 1);
            sent.push(burst.packets[0]);
        }
        has_space
    };
    let mut queue = BurstQueue::new(300);
    for (id, freed_count) in [(0, 0), (1, 0), (2, 1), (3, 0), (4, 0)] {
        free_count.update(|count| count + freed_count);
        let burst = Burst { route, packets: &[id; 100], segment_bytes: 100 };
        queue.submit_burst(0, 0, burst, &mut send_burst);
    }
    queue.release_bursts(0, &mut send_burst);
    assert_eq!(queue.get_deadline(), 0);
    free_count.set(9);
    queue.release_bursts(0, &mut send_burst);
    assert_eq!((sent, queue.get_deadline()), (vec![0, 1, 2, 3], u64::MAX));
}

#[cfg(target_os = "linux")]
#[test]
fn icmp_report_about_one_peer_loses_no_packet_of_another() {
    let [receiver, closed] = [(); 2].map(|()| UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap());
    receiver.set_read_timeout(Some(std::time::Duration::from_secs(30))).unwrap();
    let destinations = [&closed, &receiver].map(|socket| socket.local_addr().unwrap());
    drop(closed);
    let listeners =
        Sockets::bind_listeners((Ipv4Addr::LOCALHOST, 0).into(), &NetworkOptions::default());
    let mut sockets = listeners.unwrap().remove(0);
    for destination in destinations.repeat(10) {
        let route = Route { destination, source: None };
        sockets.send_burst(Burst { route, packets: FRAMES, segment_bytes: FRAMES.len() });
    }
    (0..10).for_each(|_| assert_eq!(receiver.recv(&mut [0; 64]).unwrap(), FRAMES.len()));
    assert_eq!(sockets.get_statistics().failed_send_count, 0);
}

#[cfg(target_os = "linux")]
#[test]
fn failure_of_the_offload_loses_no_packet_and_is_not_final() {
    // The kernel refuses a send of this many segments, as it does one that a driver cannot split.
    const SEGMENT_COUNT: usize = 130;
    let receiver = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    receiver.set_read_timeout(Some(std::time::Duration::from_secs(30))).unwrap();
    let listeners =
        Sockets::bind_listeners((Ipv4Addr::LOCALHOST, 0).into(), &NetworkOptions::default());
    let mut sockets = listeners.unwrap().remove(0);
    let initial_count = sockets.get_statistics().max_segment_count;
    let route = Route { destination: receiver.local_addr().unwrap(), source: None };
    let packets = &FRAMES.repeat(SEGMENT_COUNT);
    sockets.send_burst(Burst { route, packets, segment_bytes: FRAMES.len() });
    (0..SEGMENT_COUNT).for_each(|_| assert_eq!(receiver.recv(&mut [0; 64]).unwrap(), FRAMES.len()));
    assert_eq!(sockets.get_statistics().max_segment_count, 1);
    sockets.restore_offload(Instant::now() + std::time::Duration::from_secs(60));
    assert_eq!(sockets.get_statistics().max_segment_count, initial_count);
}
