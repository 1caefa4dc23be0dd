//! Restarts and outages.

use wulan_network::{NetworkOptions, Priority};

use crate::cluster::*;

pub fn check_restart(options: NetworkOptions) {
    let configs = create_configs(2, &options);
    let mut replicas = start_cluster(&configs);
    for (restarted, survivor) in [(0, 1), (1, 0)] {
        check_exchange(&replicas);
        let connection_count = replicas[survivor].count_connections();
        // Isolation suppresses the close frame, as a crash does.
        replicas[restarted].set_isolated(true);
        replicas[restarted].network.shut_down();
        replicas[restarted] = Replica::start(&configs[restarted]);
        wait_until(|| replicas[survivor].count_connections() > connection_count);
        wait_for_links(&replicas);
    }
    check_exchange(&replicas);
}

pub fn check_isolation(options: NetworkOptions) {
    let replicas = start_cluster(&create_configs(2, &options));
    replicas[1].set_isolated(true);
    wait_until(|| !replicas[0].get_link(1).connected && !replicas[1].get_link(0).connected);
    replicas[0].send(&[1], Priority::Control, &create_messages([77]));
    replicas[1].send(&[0], Priority::Control, &create_messages([77]));
    replicas[1].set_isolated(false);
    wait_for_links(&replicas);
    assert!(replicas.iter().all(|replica| replica.count_connections() >= 2));
    check_exchange(&replicas);
}

#[test]
fn reconnects_after_either_side_restarts() {
    check_restart(NetworkOptions::default());
}

#[test]
fn drops_messages_during_isolation_and_reconnects() {
    check_isolation(NetworkOptions::default());
}

#[test]
fn dropping_the_last_handle_closes_the_links() {
    let configs = create_configs(2, &NetworkOptions::default());
    let mut replicas = start_cluster(&configs);
    replicas.pop();
    wait_until(|| !replicas[0].get_link(1).connected);
    std::net::UdpSocket::bind(configs[1].listen_address).unwrap();
}

#[test]
fn suspension_by_either_side_closes_the_link_until_it_ends() {
    let replicas = start_cluster(&create_configs(2, &NetworkOptions::default()));
    for (receiver, violator) in [(&replicas[0], 1), (&replicas[1], 0)] {
        *receiver.recorder.suspended_peer.lock() = Some(violator);
        wait_until(|| !replicas[0].get_link(1).connected && !replicas[1].get_link(0).connected);
        let connection_count = receiver.count_connections();
        let rejected_count = receiver.get_link(violator).rejected_handshake_count;
        wait_until(|| receiver.get_link(violator).rejected_handshake_count >= rejected_count + 6);
        assert_eq!(receiver.count_connections(), connection_count);
        *receiver.recorder.suspended_peer.lock() = None;
        wait_for_links(&replicas);
        check_exchange(&replicas);
    }
}
