//! Which host runs which replicas and terminals, and on which addresses.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, ToSocketAddrs, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use rand::seq::SliceRandom;
use wulan_types::{MAX_REPLICAS, ReplicaId};

use super::arguments::HostOptions;
use crate::workload::{TerminalIndex, Workload};

const DEFAULT_BASE_PORT: u16 = 7_400;
const PORTS_PER_REPLICA: u16 = 3;
/// Below the ephemeral ports, so that no connection takes the port of a replica that is down.
const LOCAL_PORTS: Range<u16> = 12_000..32_000;
const LOCAL_BLOCK_PORTS: usize = 1 + PORTS_PER_REPLICA as usize * MAX_REPLICAS;

/// The listening ports of a replica.
#[derive(Debug, Clone, Copy)]
pub(super) enum Port {
    Peer,
    Client,
    Operator,
}

/// Every host derives the same placement from the same arguments.
pub(super) struct Placement {
    pub hosts: Vec<String>,
    pub host_index: usize,
    replica_count: usize,
    replica_host_count: usize,
    base_port: u16,
    listen_ip: IpAddr,
    /// Keeps other runs on this machine out of the block of ports.
    _reservation: Option<TcpListener>,
}

/// Returns whether `port` is free on loopback, for both TCP and UDP.
pub fn is_port_free(port: u16) -> bool {
    let address = (Ipv4Addr::LOCALHOST, port);
    TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok()
}

/// Returns the `port_count` ports from the value of `--base-port`.
pub fn create_port_range(base_port: u16, port_count: u16) -> Result<Range<u16>> {
    let max_port = u16::MAX - port_count;
    ensure!(
        (1..=max_port).contains(&base_port),
        "--base-port is {base_port}, expected 1 to {max_port}"
    );
    Ok(base_port..base_port + port_count)
}

/// Fails unless each of `ports` passes [`is_port_free`].
pub fn check_free_ports(ports: Range<u16>) -> Result<()> {
    match ports.clone().find(|&port| !is_port_free(port)) {
        Some(port) => bail!(
            "cannot listen on port {port}; --base-port needs {} free ports in a row",
            ports.len()
        ),
        None => Ok(()),
    }
}

fn reserve_local_ports(port_count: u16) -> Result<(u16, TcpListener)> {
    let mut blocks: Vec<_> = LOCAL_PORTS.step_by(LOCAL_BLOCK_PORTS).collect();
    blocks.shuffle(&mut rand::rng());
    let reserve_block = |port: u16| {
        let reservation = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()?;
        (port + 1..=port + port_count).all(is_port_free).then_some((port + 1, reservation))
    };
    let reservation = blocks.into_iter().find_map(reserve_block);
    reservation
        .with_context(|| format!("no {port_count} consecutive ports in {LOCAL_PORTS:?} are free"))
}

fn resolve_host(host: &str) -> Result<IpAddr> {
    let addresses =
        (host, 0).to_socket_addrs().with_context(|| format!("cannot resolve host {host:?}"))?;
    let address = addresses.into_iter().find(SocketAddr::is_ipv4);
    Ok(address.with_context(|| format!("host {host:?} has no IPv4 address"))?.ip())
}

impl Placement {
    pub fn new(options: &HostOptions, replica_count: usize) -> Result<Self> {
        let port_count = PORTS_PER_REPLICA * replica_count as u16;
        let is_one_machine = options.hosts.is_empty();
        let hosts = if is_one_machine {
            vec![Ipv4Addr::LOCALHOST.to_string()]
        } else {
            options.hosts.clone()
        };
        let needs_ports = is_one_machine && options.base_port.is_none();
        let (free_port, reservation) =
            needs_ports.then(|| reserve_local_ports(port_count)).transpose()?.unzip();
        let base_port = free_port.or(options.base_port).unwrap_or(DEFAULT_BASE_PORT);
        let ports = create_port_range(base_port, port_count)?;
        if is_one_machine {
            check_free_ports(ports)?;
        }
        let host_index = options.host_index.unwrap_or(0);
        ensure!(
            host_index < hosts.len(),
            "--host-index is {host_index}, but --hosts has {} entries",
            hosts.len()
        );
        let max_host_count = hosts.len().min(replica_count);
        let replica_host_count = options.replica_hosts.unwrap_or(max_host_count);
        ensure!(
            (1..=max_host_count).contains(&replica_host_count),
            "--replica-hosts is {replica_host_count}, expected 1 to {max_host_count}"
        );
        let ips = hosts.iter().map(|host| resolve_host(host)).collect::<Result<Vec<_>>>()?;
        let is_local = ips.iter().all(IpAddr::is_loopback);
        Ok(Self {
            listen_ip: if is_local { ips[host_index] } else { Ipv4Addr::UNSPECIFIED.into() },
            hosts,
            host_index,
            replica_count,
            replica_host_count,
            base_port,
            _reservation: reservation,
        })
    }

    fn get_replica_host(&self, replica_id: ReplicaId) -> usize {
        usize::from(replica_id) % self.replica_host_count
    }

    pub fn list_local_replicas(&self) -> Vec<ReplicaId> {
        let ids = 0..self.replica_count as ReplicaId;
        ids.filter(|&id| self.get_replica_host(id) == self.host_index).collect()
    }

    pub fn list_local_terminals(&self, workload: &Workload) -> Vec<TerminalIndex> {
        let load_host_count = self.hosts.len() - self.replica_host_count;
        let terminals = 0..workload.get_scenario().terminals;
        let gateway_hosts = workload.distribute_gateways(terminals.clone(), load_host_count);
        let get_host = |terminal| match load_host_count {
            0 => self.get_replica_host(workload.get_bank(terminal)),
            _ => {
                let gateway_host = gateway_hosts.get(&terminal).copied();
                self.replica_host_count
                    + gateway_host.unwrap_or(terminal as usize % load_host_count)
            }
        };
        terminals.filter(|&terminal| get_host(terminal) == self.host_index).collect()
    }

    fn get_port(&self, replica_id: ReplicaId, port: Port) -> u16 {
        self.base_port + PORTS_PER_REPLICA * replica_id + port as u16
    }

    /// Returns the `HOST:PORT` of the genesis.
    pub fn get_public_address(&self, replica_id: ReplicaId, port: Port) -> String {
        let host = &self.hosts[self.get_replica_host(replica_id)];
        format!("{host}:{}", self.get_port(replica_id, port))
    }

    pub fn get_listen_address(&self, replica_id: ReplicaId, port: Port) -> SocketAddr {
        let ip = match port {
            Port::Peer | Port::Client => self.listen_ip,
            Port::Operator => Ipv4Addr::LOCALHOST.into(),
        };
        (ip, self.get_port(replica_id, port)).into()
    }
}
