//! The `tcp` transport keeps the promises of the default one.

use std::io::Read;
use std::net::{Shutdown, TcpStream};
use std::time::Instant;

use wulan_network::{NetworkOptions, Transport};

use crate::authentication::{check_refusal, use_unknown_key};
use crate::cluster::{Replica, create_configs};
use crate::delivery::check_all_to_all;
use crate::recovery::{check_isolation, check_restart};

pub fn create_options() -> NetworkOptions {
    NetworkOptions { transport: Transport::Tcp, ..Default::default() }
}

#[test]
fn delivers_every_message_once() {
    check_all_to_all(create_options(), 0);
}

#[test]
fn refuses_an_unknown_key_and_another_cluster() {
    let options = create_options();
    check_refusal(&options, 0, use_unknown_key);
    check_refusal(&options, 0, |config, _| config.cluster_id = [8; 32]);
}

#[test]
fn reconnects_after_either_side_restarts() {
    check_restart(create_options());
}

#[test]
fn drops_messages_during_isolation_and_reconnects() {
    check_isolation(create_options());
}

#[test]
fn closed_connections_cancel_no_pending_handshake() {
    let config = create_configs(2, &create_options()).remove(0);
    let _replica = Replica::start(&config);
    let started_at = Instant::now();
    let mut pending = TcpStream::connect(config.listen_address).unwrap();
    for _ in 0..1_100 {
        let mut other = TcpStream::connect(config.listen_address).unwrap();
        other.shutdown(Shutdown::Write).unwrap();
        _ = other.read_to_end(&mut Vec::new());
    }
    _ = pending.read_to_end(&mut Vec::new());
    assert!(started_at.elapsed().as_secs() >= 3, "the handshake ended before its timeout");
}
