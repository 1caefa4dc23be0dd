//! Both endpoints on virtual time, behind the link emulator.

use std::collections::{BTreeMap, BTreeSet};

use wulan_types::testing::{TestCluster, create_bare_block};
use wulan_types::*;

use super::noise::NoiseSession;
use super::*;
use crate::emulator::{Bottleneck, EmulatedPath};
use crate::{LinkConditions, PeerConditions};

const SECRET: SessionSecret = SessionSecret { session_id: [1; 8], pre_shared_key: [2; 32] };
const REQUEST_COUNT: usize = 1_000;

fn create_sessions() -> [NoiseSession; 2] {
    let mut terminal = NoiseSession::create_initiator(&SECRET).unwrap();
    let mut replica = NoiseSession::create_responder(&SECRET);
    replica.open_datagram(terminal.handshake_datagram.as_ref().unwrap()).unwrap();
    terminal.open_datagram(replica.handshake_datagram.as_ref().unwrap()).unwrap();
    [terminal, replica]
}

#[test]
fn changed_truncated_or_reflected_datagram_is_rejected() {
    let [mut terminal, mut replica] = create_sessions();
    let datagram = terminal.seal_payload(b"message").unwrap();
    for index in 0..datagram.len() {
        let mut changed = datagram.clone();
        changed[index] ^= 1;
        assert!(replica.open_datagram(&changed).is_none());
        assert!(replica.open_datagram(&datagram[..index]).is_none());
    }
    assert!(terminal.open_datagram(&datagram).is_none());
    assert!(replica.open_datagram(&datagram).is_some());
}

#[test]
fn reordered_datagram_is_accepted_once_within_the_window() {
    let [mut terminal, mut replica] = create_sessions();
    let datagrams: Vec<_> = (0..200).map(|_| terminal.seal_payload(&[]).unwrap()).collect();
    let results = [0, 0, 100, 37, 37, 36, 199, 100, 198]
        .map(|index| replica.open_datagram(&datagrams[index]).is_some());
    assert_eq!(results, [true, false, true, true, false, false, true, false, true]);
}

#[test]
fn oversized_payload_and_exhausted_key_yield_no_datagram() {
    let [mut terminal, _] = create_sessions();
    assert_eq!(terminal.seal_payload(&[0; 1_394]).unwrap().len(), MAX_DATAGRAM_BYTES);
    assert_eq!(terminal.seal_payload(&[0; 1_395]), None);
    terminal.next_nonce = 1 << 23;
    assert_eq!(terminal.seal_payload(&[]), None);
}

#[test]
fn handshake_needs_the_secret_and_a_datagram_as_large_as_its_response() {
    let create_handshake = |pre_shared_key| {
        let session = NoiseSession::create_initiator(&SessionSecret { pre_shared_key, ..SECRET });
        session.unwrap().handshake_datagram.unwrap()
    };
    let (mut replica, handshake) = (ReplicaEndpoint::new(&SECRET), create_handshake([2; 32]));
    assert!(replica.open_datagram(&create_handshake([3; 32])).is_none());
    for _ in 0..2 {
        assert!(replica.open_datagram(&handshake[..100]).is_none());
        let content = replica.open_datagram(&handshake);
        assert!(
            matches!(content, Some(TerminalDatagram::Handshake(response)) if response.len() == handshake.len())
        );
    }
}

/// Returns a 1 KB request with the longest reference.
fn create_request(cluster: &TestCluster, created_at: Micros) -> Request {
    let [from, to] = [0, 1].map(|bank| AccountId { bank: BankId(bank), number: 0 });
    let operation = Operation::create_transfer(from, to, 1, "7".repeat(36).parse().ok(), &[7; 900]);
    let signer = cluster.create_signer("terminal", 0, 0);
    Request::sign(&*signer, &cluster.committee.cluster_id, created_at, operation, &[7; 900])
        .unwrap()
}

/// Returns a receipt of the size that it has at 31 members, in a block of 16,384 entries.
fn create_certified_block(entries: Vec<Entry>) -> CertifiedBlock {
    let block = create_bare_block(1, entries);
    let signatures = (0..11).map(|signer| (signer, Signature([0; 64]))).collect();
    let certificate = BlockCertificate { header: block.header.clone(), signatures };
    CertifiedBlock::new(block.into(), certificate)
}

fn set_first_entry(block: &mut CertifiedBlock, request: &Request) {
    std::sync::Arc::make_mut(&mut block.block).entries[0] = Entry::new(request, Outcome::Settled);
}

enum Event {
    Submit,
    ArriveAtReplica(Vec<u8>),
    Execute(Request),
    ArriveAtTerminal(Vec<u8>),
}

#[derive(Debug, Default)]
struct Statistics {
    datagram_count: usize,
    /// Requests that never used a datagram.
    stream_count: usize,
    repeated_count: usize,
    /// Until a receipt, or the repetition on the stream.
    max_latency: Micros,
}

/// Sends four requests a second, and checks that each gets its receipt or moves to the stream.
fn run_session(
    ordering_delay: Micros,
    get_conditions: impl Fn(Micros) -> PeerConditions,
) -> Statistics {
    let cluster = TestCluster::new(4);
    let mut terminal = TerminalEndpoint::new(0, &SECRET).unwrap();
    let mut replica = ReplicaEndpoint::new(&SECRET);
    let (mut path, mut statistics) = (EmulatedPath::new(0, 1), Statistics::default());
    let submissions =
        (1..=REQUEST_COUNT as u64).map(|index| (index * SECOND / 4, vec![Event::Submit]));
    let (mut events, mut unanswered) = (BTreeMap::from_iter(submissions), BTreeSet::new());
    // The most entries whose receipts fit one datagram.
    let entry = Entry::new(&create_request(&cluster, 0), Outcome::Settled);
    let mut block = create_certified_block(vec![entry; 1 << 14]);
    // Sends the handshake.
    events.insert(0, Vec::new());
    while let Some(now) =
        events.keys().next().copied().into_iter().chain(terminal.get_deadline()).min()
    {
        path.set_conditions(&LinkConditions {
            peers: vec![get_conditions(now)],
            ..Default::default()
        });
        let (mut packets, mut completed) = (Vec::new(), Vec::new());
        for event in events.remove(&now).unwrap_or_default() {
            let mut reply = None;
            match event {
                Event::Submit => {
                    let message = ClientMessage::Request(create_request(&cluster, now));
                    if terminal.try_send_message(now, &message, None) {
                        unanswered.insert(now);
                    } else {
                        statistics.stream_count += 1;
                    }
                }
                Event::ArriveAtReplica(datagram) => match replica.open_datagram(&datagram) {
                    Some(TerminalDatagram::Handshake(response)) => reply = Some(response),
                    Some(TerminalDatagram::Poll(poll)) => reply = replica.seal_poll_answer(poll),
                    Some(TerminalDatagram::Request(request, _)) => {
                        events
                            .entry(now + ordering_delay)
                            .or_default()
                            .push(Event::Execute(request));
                    }
                    None => {}
                },
                Event::Execute(request) => {
                    replica.remove_request(&request.digest);
                    set_first_entry(&mut block, &request);
                    let [datagram] = replica.seal_receipt(&block, 0).unwrap().try_into().unwrap();
                    reply = Some(datagram);
                }
                Event::ArriveAtTerminal(datagram) => {
                    let message = terminal.handle_datagram(now, &datagram);
                    if let Some(ServerMessage::Receipt(receipt)) = &message {
                        let created_at = receipt.proof.entry.id.created_at;
                        assert_eq!(message, {
                            set_first_entry(&mut block, &create_request(&cluster, created_at));
                            block.create_receipt(0).map(|own| ServerMessage::Receipt(own.into()))
                        });
                        completed.push(created_at);
                    }
                }
            }
            packets.extend(reply.map(|reply| (reply.len(), Event::ArriveAtTerminal(reply))));
        }
        terminal.handle_timeout(now);
        for transmission in terminal.drain_transmissions() {
            match transmission {
                Transmission::Datagram(bytes) => {
                    packets.push((bytes.len(), Event::ArriveAtReplica(bytes)))
                }
                Transmission::Stream(request, _) => {
                    statistics.repeated_count += 1;
                    completed.push(request.id.created_at);
                }
            }
        }
        for created_at in completed.into_iter().filter(|created_at| unanswered.remove(created_at)) {
            statistics.max_latency = statistics.max_latency.max(now - created_at);
        }
        statistics.datagram_count += packets.len();
        for (byte_count, event) in packets {
            if path.admit_packet(now, byte_count, &Bottleneck::default()).is_some() {
                let delay = 25 * MILLISECOND + path.sample_reordering().unwrap_or(0);
                events.entry(now + delay).or_default().push(event);
            }
        }
    }
    assert_eq!(unanswered, BTreeSet::new());
    println!("{statistics:?}");
    statistics
}

#[test]
fn request_and_receipt_cost_two_packets_of_at_most_1450_bytes() {
    let conditions = PeerConditions { max_packet_bytes: Some(1_450 - 28), ..Default::default() };
    let statistics = run_session(700 * MILLISECOND, |_| conditions);
    assert_eq!(statistics.datagram_count, 2 + 2 * REQUEST_COUNT);
    assert_eq!(statistics.stream_count + statistics.repeated_count, 0);
}

#[test]
fn slow_cluster_causes_no_retransmission() {
    let statistics = run_session(4 * SECOND, |_| PeerConditions::default());
    assert_eq!(statistics.repeated_count, 0);
    assert!(statistics.stream_count < 20 && statistics.datagram_count < 2_020);
}

#[test]
fn reordering_causes_few_retransmissions() {
    let conditions = PeerConditions {
        reordering_ppm: 100_000,
        reordering_delay_us: 300_000,
        ..Default::default()
    };
    let statistics = run_session(700 * MILLISECOND, |_| conditions);
    assert!(statistics.stream_count + statistics.repeated_count < 30);
}

#[test]
fn lost_datagrams_are_repeated_on_the_stream() {
    for (loss_ppm, expected_counts) in [(20_000, 20..70), (300_000, 10..500)] {
        let conditions = PeerConditions {
            loss_ppm,
            reordering_ppm: 50_000,
            reordering_delay_us: 300_000,
            ..Default::default()
        };
        let statistics = run_session(300 * MILLISECOND, |_| conditions);
        assert!(expected_counts.contains(&statistics.repeated_count));
        assert!(statistics.max_latency <= 4 * SECOND);
    }
}

#[test]
fn blocked_path_and_reduced_mtu_use_the_stream_until_they_recover() {
    for (max_bytes, blocked_from) in [(0, 0), (0, 10 * SECOND), (1_000, 10 * SECOND)] {
        let statistics = run_session(100 * MILLISECOND, |now| {
            let is_blocked = (blocked_from..blocked_from + 60 * SECOND).contains(&now);
            PeerConditions {
                max_packet_bytes: is_blocked.then_some(max_bytes),
                ..Default::default()
            }
        });
        assert!(statistics.repeated_count <= 10 && (230..270).contains(&statistics.stream_count));
    }
}

/// Delivers the terminal's datagrams, and the responses to its handshakes and polls. Returns how many
/// requests it repeats on the stream.
fn exchange_datagrams(terminal: &mut TerminalEndpoint, replica: &mut ReplicaEndpoint) -> usize {
    let mut repeated_count = 0;
    for transmission in Vec::from_iter(terminal.drain_transmissions()) {
        let Transmission::Datagram(datagram) = transmission else {
            repeated_count += 1;
            continue;
        };
        let response = match replica.open_datagram(&datagram).unwrap() {
            TerminalDatagram::Handshake(response) => response,
            TerminalDatagram::Poll(poll) => replica.seal_poll_answer(poll).unwrap(),
            TerminalDatagram::Request(..) => continue,
        };
        terminal.handle_datagram(0, &response);
        repeated_count += exchange_datagrams(terminal, replica);
    }
    repeated_count
}

#[test]
fn receipts_of_one_block_share_a_certificate_and_survive_its_loss() {
    let cluster = TestCluster::new(4);
    let requests = [1, 2].map(|created_at| create_request(&cluster, created_at));
    for (entry_count, arrivals, expected_lengths) in [
        (4_096, &[0, 1][..], &[1_327, 438][..]),
        (4_096, &[1, 0], &[1_327, 438]),
        (65_536, &[2, 1, 0], &[926, 566, 566]),
        (65_536, &[1, 2], &[926, 566, 566]),
    ] {
        let (mut terminal, mut replica) =
            (TerminalEndpoint::new(0, &SECRET).unwrap(), ReplicaEndpoint::new(&SECRET));
        exchange_datagrams(&mut terminal, &mut replica);
        for request in &requests {
            assert!(terminal.try_send_message(0, &ClientMessage::Request(request.clone()), None));
        }
        exchange_datagrams(&mut terminal, &mut replica);
        let entries = requests.iter().map(|request| Entry::new(request, Outcome::Settled));
        let block = create_certified_block(entries.cycle().take(entry_count).collect());
        let datagrams = [0, 1].map(|index| replica.seal_receipt(&block, index).unwrap()).concat();
        assert_eq!(Vec::from_iter(datagrams.iter().map(Vec::len)), expected_lengths);
        requests.iter().for_each(|request| replica.remove_request(&request.digest));
        let messages = arrivals
            .iter()
            .filter_map(|&index: &usize| terminal.handle_datagram(0, &datagrams[index]));
        let mut messages = Vec::from_iter(messages);
        messages.extend(std::iter::from_fn(|| terminal.take_early_receipt(0)));
        let lost_count = if arrivals.contains(&0) { 0 } else { 2 };
        let receipts = (lost_count as u32..2).filter_map(|index| block.create_receipt(index));
        assert!(
            messages.into_iter().eq(receipts.map(|receipt| ServerMessage::Receipt(receipt.into())))
        );
        assert_eq!(exchange_datagrams(&mut terminal, &mut replica), lost_count);
    }
}
