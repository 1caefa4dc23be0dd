//! Gives each test loopback ports that no other test takes, even while its cluster is stopped.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, UdpSocket};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use crate::harness::wait_until;

/// Below the ports that the lab, `testnet` and the kernel choose.
const PORT_RANGE: Range<u16> = 2_048..7_360;
const BLOCK_LENGTH: u16 = 32;
const TIME_WAIT: &str = "06";

/// A socket on the first port of a block reserves the block, across processes.
static RESERVATIONS: Mutex<BTreeMap<PathBuf, UdpSocket>> = Mutex::new(BTreeMap::new());

/// A probing socket would stay open in any child that another thread has just forked.
fn list_bound_ports() -> Vec<u16> {
    let tables = ["tcp", "tcp6", "udp", "udp6"]
        .map(|name| std::fs::read_to_string(format!("/proc/net/{name}")).unwrap_or_default());
    let parse_port = |line: &str| {
        let fields: Vec<_> = line.split_whitespace().collect();
        let port = u16::from_str_radix(fields[1].split_once(':')?.1, 16).ok();
        port.filter(|_| fields[3] != TIME_WAIT)
    };
    tables.iter().flat_map(|table| table.lines()).filter_map(parse_port).collect()
}

fn reserve_block(first_port: u16) -> Option<UdpSocket> {
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, first_port)).ok()?;
    let ports = first_port + 1..first_port + BLOCK_LENGTH;
    list_bound_ports().iter().all(|port| !ports.contains(port)).then_some(socket)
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
