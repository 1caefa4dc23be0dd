//! Passes numbered packets to a link that is also sending.
#![no_main]

use wulan_network::Priority;
use wulan_network::egress::Egress;
use wulan_network::link::{Link, LinkConfig, PacketWriter};

const CONFIG: LinkConfig = LinkConfig {
    queue_bytes: 1 << 20,
    max_rate: 125e6,
    redundancy: true,
    preventive_redundancy: false,
};

libfuzzer_sys::fuzz_target!(|packets: Vec<(u64, Vec<u8>)>| {
    let mut link = Link::new(0, CONFIG, 1_000);
    let (egress, buffer) =
        (&mut Egress::new(&Default::default(), 1, Default::default()), &mut Default::default());
    for (now, (number, packet)) in (0..).step_by(7_000).zip(packets) {
        link.set_packet_capacity(packet.len());
        link.push_message(now, Priority::Batch, &vec![0; 3 * packet.len()].into());
        link.write_packets(&mut PacketWriter { now, egress, buffer, emit: |_| {} });
        egress.update_rates(now, std::iter::once(&mut link));
        if link.handle_packet(now, number, &packet, |_| {}).is_err() {
            return;
        }
    }
});
