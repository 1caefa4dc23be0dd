//! Host names, changed addresses and address families.

use std::collections::HashMap;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;

use parking_lot::Mutex;
use wulan_network::{NetworkConfig, NetworkOptions, Transport};

use crate::cluster::*;

const TRANSPORTS: [Transport; 2] = [Transport::Quic, Transport::Tcp];

type HostTable = Arc<Mutex<HashMap<String, Vec<SocketAddr>>>>;

fn create_pair(transport: Transport) -> Vec<NetworkConfig> {
    create_configs(2, &NetworkOptions { transport, ..Default::default() })
}

/// Names replica `i` as `bank{i}:1`, and returns the empty table that resolves the names.
fn use_host_names(configs: &mut [NetworkConfig]) -> HostTable {
    let hosts = HostTable::default();
    for config in configs {
        (0..).zip(&mut config.peers).for_each(|(i, peer)| peer.address = format!("bank{i}:1"));
        let hosts = hosts.clone();
        let resolve_name = move |name: &str| hosts.lock().get(name).cloned();
        config.resolver = Arc::new(move |name| resolve_name(name).ok_or(io::Error::other(name)));
    }
    hosts
}

fn register_host(hosts: &HostTable, config: &NetworkConfig) {
    hosts.lock().insert(format!("bank{}:1", config.own_index), vec![config.listen_address]);
}

fn require_ipv6() {
    UdpSocket::bind((Ipv6Addr::LOCALHOST, 0)).expect("this test needs the IPv6 address ::1");
}

#[test]
fn connects_once_the_names_resolve() {
    for transport in TRANSPORTS {
        let mut configs = create_pair(transport);
        let hosts = use_host_names(&mut configs);
        let (lookup_sender, lookups) = std::sync::mpsc::channel();
        let resolver = configs[0].resolver.clone();
        configs[0].resolver = Arc::new(move |name| {
            let result = resolver(name);
            let _ = lookup_sender.send(result.is_ok());
            result
        });
        let replicas: Vec<_> = configs.iter().map(Replica::start).collect();
        wait_until(|| lookups.try_recv() == Ok(false));
        assert!(replicas[0].get_link(1).is_address_unresolved);
        register_host(&hosts, &configs[1]);
        wait_until(|| lookups.try_recv() == Ok(true));
        register_host(&hosts, &configs[0]);
        wait_for_links(&replicas);
        assert!(!replicas[0].get_link(1).is_address_unresolved);
        check_exchange(&replicas);
    }
}

#[test]
fn follows_a_changed_address() {
    for transport in TRANSPORTS {
        let mut configs = create_pair(transport);
        let hosts = use_host_names(&mut configs);
        register_host(&hosts, &configs[1]);
        // Only TCP needs both directions. Otherwise the moved replica cannot make the link itself.
        if transport == Transport::Tcp {
            register_host(&hosts, &configs[0]);
        }
        let mut replicas = start_cluster(&configs);
        replicas[1].network.shut_down();
        wait_until(|| !replicas[0].get_link(1).connected);
        configs[1].listen_address = allocate_address();
        replicas[1] = Replica::start(&configs[1]);
        register_host(&hosts, &configs[1]);
        wait_for_links(&replicas);
        check_exchange(&replicas);
    }
}

#[test]
fn tries_every_address_of_a_name() {
    let mut configs = create_pair(Transport::Quic);
    let hosts = use_host_names(&mut configs);
    let mut addresses = [allocate_address(), allocate_address()];
    addresses.sort();
    configs[1].listen_address = addresses[1];
    hosts.lock().insert("bank1:1".into(), addresses.into());
    check_exchange(&start_cluster(&configs));
}

#[test]
fn either_replica_alone_can_make_the_link_across_address_families() {
    require_ipv6();
    for (ipv6_index, dialer) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let mut configs = create_pair(Transport::Quic);
        let hosts = use_host_names(&mut configs);
        configs[ipv6_index].listen_address.set_ip(Ipv6Addr::LOCALHOST.into());
        register_host(&hosts, &configs[1 - dialer]);
        check_exchange(&start_cluster(&configs));
    }
}

#[test]
fn tcp_connects_across_address_families() {
    require_ipv6();
    let mut configs = create_pair(Transport::Tcp);
    configs[0].listen_address.set_ip(Ipv6Addr::LOCALHOST.into());
    configs[1].peers[0].address = configs[0].listen_address.to_string();
    check_exchange(&start_cluster(&configs));
}

#[test]
fn a_mapped_address_is_its_ipv4_address() {
    let mut configs = create_pair(Transport::Quic);
    configs[0].listen_address.set_ip(Ipv4Addr::LOCALHOST.to_ipv6_mapped().into());
    configs[1].peers[0].address = configs[0].listen_address.to_string();
    configs[0].peers[1].address = UNRESOLVED_ADDRESS.into();
    check_exchange(&start_cluster(&configs));
}
