//! How many packets the links send, and when.

use super::simulation::{CONFIG, PACKET_CAPACITY, Simulation};
use crate::erasure::{Decoder, encode_parity};
use crate::link::LinkConfig;
use crate::{MILLISECOND, PacketCounts, Priority, SECOND};

#[test]
fn a_loaded_replica_sends_nearly_the_minimum_of_packets() {
    let mut simulation = Simulation::new(30, 20_000, CONFIG);
    simulation.set_tick_interval(5 * MILLISECOND);
    simulation.set_conditions(5, 0, None);
    simulation.run_traffic(2 * SECOND);
    let min_count = 2 * 30 * (100 * 20_000 + 400 * 200) / PACKET_CAPACITY as u64;
    let PacketCounts { full, short, ack, parity, .. } =
        simulation.get_egress_statistics().packet_counts;
    assert!(full + short < min_count * 113 / 100, "{full} full and {short} short packets");
    assert_eq!((ack, parity), (0, 0));
}

#[test]
fn a_quiet_link_sends_at_once_and_otherwise_only_keepalives() {
    let mut simulation = Simulation::new(30, 0, CONFIG);
    simulation.run_without_traffic(2 * SECOND);
    assert!((500..=600).contains(&simulation.get_egress_statistics().packet_counts.ack));
    for _ in 0..5 {
        simulation.broadcast_message(Priority::Control, 200);
        simulation.run_without_traffic(MILLISECOND / 2);
    }
    // The simulation itself takes one step.
    let delays: Vec<_> = simulation.deliveries.iter().map(|d| d.delivered_at - d.sent_at).collect();
    assert_eq!(delays, [250; 5 * 30]);
}

#[test]
fn parity_restores_any_three_sources_in_any_order() {
    let sources: Vec<Vec<u8>> = (1..=8_usize)
        .map(|n| (0..n * 171).map(|index| (index * n % 251 + 1) as u8).collect())
        .collect();
    let list_sources = || (0..).zip(sources.iter().map(Vec::as_slice));
    for lost_mask in (0..256_u32).filter(|mask| mask.count_ones() == 3) {
        let (mut decoder, mut known) = (Decoder::default(), vec![Vec::new(); 8]);
        let order = (0..11).map(|index| index * (1 + u64::from(lost_mask) % 10) % 11);
        for number in order.filter(|number| lost_mask >> number & 1 == 0) {
            if let Some(source) = sources.get(number as usize) {
                decoder.insert_source(number, source);
                known[number as usize].clone_from(source);
            } else {
                let (mask, symbol) = encode_parity(number, list_sources());
                decoder.insert_parity(number, mask, &symbol);
            }
            while let Some((number, mut source)) = decoder.pop_restored_source() {
                while source.pop_if(|byte| *byte == 0).is_some() {}
                known[number as usize] = source;
            }
        }
        assert!(known == sources, "lost_mask is {lost_mask:#b}");
    }
}

#[test]
fn rare_loss_costs_a_loaded_replica_little_parity() {
    let mut simulation = Simulation::new(30, 17_000, CONFIG);
    simulation.set_tick_interval(5 * MILLISECOND);
    simulation.set_path(50, 1_000, None);
    simulation.run_traffic(2 * SECOND);
    let period = simulation.run_traffic(2 * SECOND);
    simulation.run_traffic(SECOND / 4);
    let PacketCounts { full, short, parity, .. } = simulation.get_egress_statistics().packet_counts;
    assert!(parity < (full + short) / 16, "{parity} parity packets for {}", full + short);
    assert!(simulation.get_delay_quantile(Priority::Batch, &period, 0.995) < 50 * MILLISECOND);
}

#[test]
fn only_a_lasting_long_round_trip_gets_preventive_parity() {
    let config = LinkConfig { preventive_redundancy: true, ..CONFIG };
    let mut simulation = Simulation::new(3, 5_000, config);
    for round_trip_ms in [20, 160, 20, 160, 20, 160] {
        simulation.set_conditions(round_trip_ms, 0, None);
        simulation.run_traffic(SECOND / 5);
    }
    assert_eq!(simulation.get_egress_statistics().packet_counts.parity, 0);
    simulation.run_traffic(2 * SECOND);
    assert!(simulation.get_egress_statistics().packet_counts.parity > 0);
}
