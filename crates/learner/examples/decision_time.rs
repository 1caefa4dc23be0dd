//! Times the decisions of each policy on the tests' cluster of 31 members.
//!
//! `cargo run --release -p wulan-learner --example decision_time`

#[allow(dead_code)]
#[path = "../tests/learner/fixture.rs"]
mod fixture;

use std::time::Instant;

use fixture::{Fixture, Network};
use wulan_types::{Policy, ProtocolKind, encode};

fn main() {
    for policy in [Policy::Learned, Policy::Forest, Policy::Fixed(ProtocolKind::Pbft)] {
        let mut fixture = Fixture::new(policy, Network::Sites);
        let mut durations = Vec::new();
        for epoch in 0..4_000 {
            let networks = [5, 50, 200].map(|round_trip_ms| Network::Uniform { round_trip_ms });
            fixture.network = networks.get(epoch / 50 % 6).copied().unwrap_or(Network::Sites);
            let input = fixture.create_input(|member, report| {
                for (peer, round_trip) in report.round_trip_us.iter_mut().enumerate() {
                    *round_trip += ((epoch + member) * peer * 7_919 % 997) as u32;
                }
            });
            let started_at = Instant::now();
            std::hint::black_box(fixture.learner.decide(&input));
            durations.push(started_at.elapsed());
        }
        durations.sort();
        let [median, p99] = [50, 99].map(|percent| durations[durations.len() * percent / 100]);
        let byte_count = encode(&fixture.learner).len();
        println!("{policy}: median {median:?}, p99 {p99:?}, state {byte_count} bytes");
    }
}
