//! Seeded runs with loss, reordering, partitions, crashes, twins and nearly valid messages.
//!
//! `WULAN_SEEDS=first..end` replaces the default range of seeds.

use std::ops::Range;
use std::panic::catch_unwind;

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wulan_consensus::Message;
use wulan_types::*;

use crate::cluster::{Cluster, Filter, create_configuration};
use crate::forgery::mutate_message;

/// Seeds from this one on run 31 replicas.
const FIRST_LARGE_SEED: u64 = 1_000_000_000;

fn create_cluster(protocol: ProtocolKind, seed: u64) -> Cluster {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let replica_count = if seed >= FIRST_LARGE_SEED { 31 } else { [4, 4, 5, 7][seed as usize % 4] };
    let mut configuration = create_configuration(protocol, replica_count);
    configuration.block_interval_us = random.random_range(20..100) * MILLISECOND;
    configuration.fast_path_wait_us = [0, 20 * MILLISECOND][random.random_range(0..2)];
    configuration.trusted_count =
        random.random_range(get_quorum(replica_count)..=replica_count) as u16;
    configuration.block_count = [8, 40, 300][random.random_range(0..3)];
    let mut faulty_ids = configuration.leader_order.clone();
    faulty_ids[random.random_range(0..2)..].shuffle(&mut random);
    let mut cluster = Cluster::new(configuration);
    for &id in &faulty_ids[..get_fault_bound(replica_count)] {
        cluster.add_node(id);
        cluster.nodes[usize::from(id)].is_faulty = true;
        cluster.nodes.last_mut().unwrap().is_faulty = true;
    }
    cluster.sync_duration = random.random_range(0..20) * MILLISECOND;
    cluster.certifies_blocks = random.random_bool(0.7);
    cluster.random = random;
    cluster
}

/// Returns a filter for a random partition that may also hide one kind of vote from some nodes.
/// Faulty nodes change some of their messages.
fn create_filter(cluster: &mut Cluster, is_healed: bool) -> Filter {
    let mut random = ChaCha8Rng::seed_from_u64(cluster.random.random());
    let side_count = random.random_range(1..=2);
    let sides: Vec<u8> = cluster.nodes.iter().map(|_| random.random_range(0..side_count)).collect();
    let hidden_kind =
        [None, Some(VoteKind::Prepare), Some(VoteKind::Commit)][random.random_range(0..3)];
    let misses_votes: Vec<_> = cluster.nodes.iter().map(|_| random.random_bool(0.7)).collect();
    let mutation_probability = [0.0, 0.0, 0.2][random.random_range(0..3)];
    let keyrings: Vec<_> = cluster
        .nodes
        .iter()
        .map(|node| node.is_faulty.then(|| cluster.keys.create_keyring(node.host.own_id)))
        .collect();
    Box::new(move |from, to, message| {
        let is_connected = match message {
            Message::ViewRequest { .. } | Message::ChainStatus(_) if random.random_bool(0.5) => {
                true
            }
            Message::Vote(vote) if Some(vote.value.kind) == hidden_kind && misses_votes[to] => {
                false
            }
            _ => sides[from] == sides[to],
        };
        if let Some(keyring) =
            keyrings[from].as_ref().filter(|_| random.random_bool(mutation_probability))
        {
            mutate_message(keyring, message, random.random());
        }
        is_connected || (is_healed && keyrings[from].is_none())
    })
}

fn inject_faults(cluster: &mut Cluster) {
    cluster.filter = create_filter(cluster, false);
    cluster.loss_probability = [0.0, 0.02, 0.2][cluster.random.random_range(0..3)];
    cluster.jitter = [0, 30, 300][cluster.random.random_range(0..3)] * MILLISECOND;
    let crash_probability = [0.0, 0.0, 0.0, 0.2, 0.2, 1.0][cluster.random.random_range(0..6)];
    for index in 0..cluster.nodes.len() {
        if cluster.random.random_bool(crash_probability) {
            let is_unresponsive = cluster.random.random();
            cluster.crash_node(index, is_unresponsive);
        }
        if cluster.nodes[index].instance.is_none() && cluster.random.random_bool(0.7) {
            cluster.restart_node(index);
        }
        let host = &mut cluster.nodes[index].host;
        if cluster.random.random_bool(0.1) {
            host.batches_arrive_at = cluster.now + 200 * MILLISECOND;
        }
        // This makes the node suspect every leader, so that view changes interrupt open slots.
        host.oldest_uncommitted_at = cluster.random.random_bool(0.4).then_some(0);
    }
}

fn run_seed(protocol: ProtocolKind, seed: u64) {
    let mut cluster = create_cluster(protocol, seed);
    for _ in 0..16 {
        inject_faults(&mut cluster);
        let duration = cluster.random.random_range(1..900) * MILLISECOND;
        cluster.run_for(duration);
    }
    cluster.filter = create_filter(&mut cluster, true);
    (cluster.loss_probability, cluster.jitter) = (0.0, 10 * MILLISECOND);
    cluster.resume_certification();
    let stops_faulty_nodes = cluster.random.random();
    for index in 0..cluster.nodes.len() {
        cluster.nodes[index].host.oldest_uncommitted_at = None;
        if cluster.nodes[index].is_faulty && stops_faulty_nodes {
            cluster.crash_node(index, false);
        } else if cluster.nodes[index].instance.is_none() {
            cluster.restart_node(index);
        }
    }
    cluster.assert_progress(20, 30 * SECOND);
}

fn get_seeds() -> Range<u64> {
    let Ok(text) = std::env::var("WULAN_SEEDS") else { return 0..100 };
    let (first, end) = text.split_once("..").expect("WULAN_SEEDS has the form first..end");
    first.parse().unwrap()..end.parse().unwrap()
}

fn run_seeds(protocol: ProtocolKind) {
    for seed in get_seeds() {
        assert!(
            catch_unwind(|| run_seed(protocol, seed)).is_ok(),
            "{protocol} failed with seed {seed}"
        );
    }
}

#[test]
fn pbft_is_safe_and_live() {
    run_seeds(ProtocolKind::Pbft);
}

#[test]
fn zyzzyva_is_safe_and_live() {
    run_seeds(ProtocolKind::Zyzzyva);
}

#[test]
fn sbft_is_safe_and_live() {
    run_seeds(ProtocolKind::Sbft);
}

#[test]
fn cheapbft_is_safe_and_live() {
    run_seeds(ProtocolKind::CheapBft);
}

#[test]
fn prime_is_safe_and_live() {
    run_seeds(ProtocolKind::Prime);
}

#[test]
fn hotstuff2_is_safe_and_live() {
    run_seeds(ProtocolKind::HotStuff2);
}

#[test]
fn leaderless_is_safe_and_live() {
    run_seeds(ProtocolKind::Leaderless);
}
