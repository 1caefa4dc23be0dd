//! The rate controller behind the emulated bottleneck. Six links offer 100 Mbit/s.

use super::simulation::{CONFIG, Simulation};
use crate::{MILLISECOND, Priority, SECOND};

fn create_simulation() -> Simulation {
    Simulation::new(6, 20_000, CONFIG)
}

#[test]
fn yields_to_a_bottleneck_and_recovers() {
    let mut simulation = create_simulation();
    simulation.set_conditions(50, 0, Some(50));
    simulation.run_traffic(3 * SECOND);
    let sent_before = simulation.sum_statistic(|link| link.sent_bytes);
    let period = simulation.run_traffic(4 * SECOND);
    let sent_mbit = (simulation.sum_statistic(|link| link.sent_bytes) - sent_before) / 500_000;
    let goodput_mbit = simulation.get_goodput_mbit(&period);
    assert!(sent_mbit <= 55 && goodput_mbit > 40.0, "sent {sent_mbit}, goodput {goodput_mbit}");

    simulation.set_conditions(50, 0, None);
    simulation.run_traffic(3 * SECOND);
    assert!(simulation.get_delay_quantile(Priority::Control, &period, 0.9) < 80 * MILLISECOND);
    assert!(simulation.get_delay_quantile(Priority::Batch, &period, 1.0) < 10 * SECOND);
    assert!(simulation.sum_statistic(|link| link.queued_bytes) < 10_000);
}

#[test]
fn short_stalls_do_not_cut_the_rate() {
    let mut simulation = create_simulation();
    for _ in 0..3 {
        simulation.set_conditions(200, 2, Some(220));
        simulation.run_traffic(1_600 * MILLISECOND);
        simulation.set_conditions(200, 2, Some(60));
        simulation.run_traffic(400 * MILLISECOND);
    }
    simulation.set_conditions(200, 2, None);
    simulation.run_traffic(SECOND);
    assert!(simulation.get_delay_quantile(Priority::Batch, &(0..6 * SECOND), 0.5) < 120_000);
    assert!(simulation.sum_statistic(|link| link.rate_limit) >= 6 * 16_000_000);
}

#[test]
fn gives_up_redundancy_when_only_the_data_fits() {
    let mut simulation = create_simulation();
    simulation.set_conditions(50, 5, Some(125));
    simulation.run_traffic(2 * SECOND);
    let period = simulation.run_traffic(6 * SECOND);
    assert!(simulation.get_goodput_mbit(&period) > 95.0);
}

#[test]
fn heavy_random_loss_does_not_starve_the_link() {
    let mut simulation = create_simulation();
    simulation.set_conditions(50, 25, None);
    simulation.run_traffic(5 * SECOND);
    let period = simulation.run_traffic(2 * SECOND);
    assert!(simulation.get_goodput_mbit(&period) > 95.0);
}
