//! Passes numbered packets to a link that is also sending.
#![no_main]

use std::sync::Arc;

use wulan_network::Priority;
use wulan_network::link::{Link, LinkConfig, Payload};

const CONFIG: LinkConfig = LinkConfig { queue_bytes: 1 << 20, max_rate: 125e6, redundancy: true };

libfuzzer_sys::fuzz_target!(|packets: Vec<(u64, Vec<u8>)>| {
    let mut link = Link::new(0, CONFIG, 1_000);
    for (now, (number, packet)) in (0..).step_by(7_000).zip(packets) {
        let payload = Payload::new(vec![0; 3 * packet.len()].into());
        link.set_packet_capacity(packet.len());
        link.push_message(Priority::Batch, &Arc::new(payload));
        link.write_packets(now, &mut Vec::new(), |_| {});
        if link.handle_packet(now, number, &packet, |_| {}).is_err() {
            return;
        }
    }
});
