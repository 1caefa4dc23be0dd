//! The round trip that a link reports, from which the replica derives its timeouts.

use crate::link::sent_packets::{SentPacket, SentPackets};
use crate::link::wire::Ack;
use crate::{MILLISECOND, Micros, SECOND};

const ROUND_TRIP: Micros = 20 * MILLISECOND;

/// Returns the estimate after one packet for each send time and ack time.
fn measure_round_trip(times: [(Micros, Micros); 3]) -> Micros {
    let mut sent = SentPackets::new(ROUND_TRIP);
    for (sent_at, now) in times {
        let contents = Default::default();
        sent.insert_packet(SentPacket {
            sent_at,
            bytes: 1,
            backlog_bytes: None,
            is_leading: false,
            is_protected: false,
            contents,
        });
        let ack =
            Ack { ranges: std::iter::once(0..sent.get_next_number()).collect(), ..Ack::default() };
        sent.handle_ack(now, &ack, |_, _| {}).unwrap();
    }
    sent.get_round_trip()
}

#[test]
fn acks_that_waited_out_a_pause_do_not_raise_the_round_trip() {
    for pause in [SECOND, 5 * SECOND] {
        assert_eq!(measure_round_trip([0, 1, 2].map(|index| (index, pause + index))), ROUND_TRIP);
    }
}

#[test]
fn lasting_delay_raises_the_round_trip() {
    let times = [0, 1, 2].map(|index| (index * SECOND, (index + 1) * SECOND));
    assert_eq!(measure_round_trip(times), SECOND);
}
