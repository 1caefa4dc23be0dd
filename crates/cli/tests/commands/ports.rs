//! Gives each test loopback ports that no other test takes, even while its cluster is stopped.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use crate::harness::wait_until;

/// Below the ports that the lab, `testnet` and the kernel choose.
const PORT_RANGE: Range<u16> = 2_048..7_360;
const BLOCK_LENGTH: u16 = 32;

/// A socket on the first port of a block reserves the block, across processes.
static RESERVATIONS: Mutex<BTreeMap<PathBuf, UdpSocket>> = Mutex::new(BTreeMap::new());

fn reserve_block(first_port: u16) -> Option<UdpSocket> {
    let is_free = |port| {
        let address = (Ipv4Addr::LOCALHOST, port);
        TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok()
    };
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, first_port)).ok()?;
    (first_port + 1..first_port + BLOCK_LENGTH).all(is_free).then_some(socket)
}

/// Returns the first of 31 ports that belong to `directory` for as long as it exists.
pub fn reserve_ports(directory: &Path) -> u16 {
    let mut reservations = RESERVATIONS.lock().unwrap();
    wait_until("a block of ports is free", || {
        reservations.retain(|directory, _| directory.exists());
        if !reservations.contains_key(directory) {
            let socket = PORT_RANGE.step_by(BLOCK_LENGTH.into()).find_map(reserve_block);
            reservations.extend(socket.map(|socket| (directory.into(), socket)));
        }
        reservations.contains_key(directory)
    });
    reservations[directory].local_addr().unwrap().port() + 1
}
