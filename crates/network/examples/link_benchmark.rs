//! Runs the traffic of a cluster over real links, and prints delays and CPU cost.
//!
//! Every replica broadcasts batches and small votes on an open-loop schedule. The delay of a
//! message counts from when it was due. `docs/benchmarks.md` shows the commands.

use std::net::{SocketAddr, TcpListener, ToSocketAddrs, UdpSocket};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use bytes::Bytes;
use clap::Parser;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use wulan_network::{
    LinkConditions, Network, NetworkConfig, NetworkOptions, Outgoing, PacketCounts, Peer,
    PeerConditions, Priority, Receiver, create_system_resolver, tls,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const VOTE_BYTES: usize = 200;
const CONNECT_US: u64 = 1_000_000;
const DRAIN_US: u64 = 1_500_000;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 31)]
    replicas: u16,
    /// Batch bytes that each replica sends to all peers together, in MB/s.
    #[arg(long, default_value_t = 60.0)]
    rate: f64,
    #[arg(long, default_value_t = 10_000)]
    batch_interval_us: u64,
    /// Each batch is longer or shorter by a uniformly random share of up to this.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..100))]
    batch_spread_percent: u8,
    #[arg(long, default_value_t = 2_500)]
    vote_interval_us: u64,
    #[arg(long, default_value_t = 2)]
    warm_up_seconds: u64,
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    /// Emulated round trip. Jitter is 5% of it.
    #[arg(long, default_value_t = 0)]
    round_trip_ms: u64,
    /// Another emulated round trip for the warm-up, to measure a jump.
    #[arg(long)]
    warm_up_round_trip_ms: Option<u64>,
    #[arg(long, default_value_t = 0.0)]
    loss_percent: f64,
    #[arg(long)]
    bandwidth_mbit: Option<u32>,
    /// Emulated limit on the UDP payload. It begins after the warm-up, to measure a fall.
    #[arg(long)]
    max_packet_bytes: Option<u16>,
    /// A line of the `[network]` table, such as `packet_bytes=9000`. Repeatable.
    #[arg(long = "option")]
    options: Vec<String>,
    /// Runs replica i on host i modulo their number. Without it, all run here on loopback.
    #[arg(long, value_delimiter = ',', requires = "start_time")]
    hosts: Vec<String>,
    #[arg(long, default_value_t = 0)]
    host_index: usize,
    #[arg(long, default_value_t = 7_000)]
    first_port: u16,
    /// Common start in Unix seconds.
    #[arg(long)]
    start_time: Option<u64>,
}

impl Arguments {
    fn get_batch_lengths(&self) -> RangeInclusive<usize> {
        let mean =
            (self.rate * self.batch_interval_us as f64 / f64::from(self.replicas - 1)) as usize;
        let spread = mean * usize::from(self.batch_spread_percent) / 100;
        mean - spread..=mean + spread
    }

    fn get_address(&self, index: u16) -> Result<SocketAddr> {
        if self.hosts.is_empty() {
            // Below the ephemeral range, so that no outgoing connection takes the port meanwhile.
            let ports = std::iter::repeat_with(|| rand::random_range(16_384..32_768)).take(100);
            let mut addresses = ports.map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
            let is_free =
                |a: &SocketAddr| UdpSocket::bind(a).is_ok() && TcpListener::bind(a).is_ok();
            return addresses.find(is_free).context("no free port");
        }
        let host = self.hosts[usize::from(index) % self.hosts.len()].as_str();
        (host, self.first_port + index).to_socket_addrs()?.next().context("host has no address")
    }

    fn create_conditions(
        &self,
        round_trip_ms: u64,
        max_packet_bytes: Option<u16>,
    ) -> LinkConditions {
        let peer = PeerConditions {
            delay_us: round_trip_ms * 500,
            jitter_us: round_trip_ms * 25,
            loss_ppm: (self.loss_percent * 10_000.0) as u32,
            max_packet_bytes,
            ..PeerConditions::default()
        };
        let peers = vec![peer; self.replicas.into()];
        LinkConditions { peers, bandwidth_mbit: self.bandwidth_mbit, ..LinkConditions::default() }
    }
}

fn get_unix_time_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

fn sleep_until(time_us: u64) {
    thread::sleep(Duration::from_micros(time_us.saturating_sub(get_unix_time_us())));
}

fn get_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// Records the delay of each message that was due in `window`, by sender: votes, then batches.
struct Recorder {
    window: std::ops::Range<u64>,
    delays: Vec<Mutex<[Vec<i64>; 2]>>,
    connection_count: AtomicU64,
}

impl Receiver for Recorder {
    fn handle_message(&self, from: u16, _: wulan_types::KeyGeneration, message: Bytes) {
        let due_at = message.first_chunk().copied().map_or(0, u64::from_le_bytes);
        if self.window.contains(&due_at) {
            let delay = get_unix_time_us() as i64 - due_at as i64;
            let kind = usize::from(message.len() > VOTE_BYTES);
            self.delays[usize::from(from)].lock()[kind].push(delay);
        }
    }

    fn handle_connected(&self, _peer: u16) {
        if self.window.contains(&get_unix_time_us()) {
            self.connection_count.fetch_add(1, Ordering::Relaxed);
        }
    }
}

fn send_traffic(arguments: &Arguments, network: &Network, start: u64, end: u64) {
    let batch_lengths = arguments.get_batch_lengths();
    let mut filler = vec![0; *batch_lengths.end()];
    rand::fill(&mut filler[..]);
    let mut streams = [
        (Priority::Control, arguments.vote_interval_us, VOTE_BYTES..=VOTE_BYTES),
        (Priority::Batch, arguments.batch_interval_us, batch_lengths),
    ]
    .map(|stream| (start + rand::random_range(0..stream.1), stream));
    while let Some(now) = streams.iter().map(|stream| stream.0).min().filter(|due| *due < end) {
        sleep_until(now);
        let mut messages = Vec::new();
        for (due_at, (priority, interval, lengths)) in &mut streams {
            while *due_at <= get_unix_time_us().min(end) {
                let length = rand::random_range(lengths.clone());
                let message = [&due_at.to_le_bytes(), &filler[8..length]].concat().into();
                let recipients = (0..arguments.replicas).collect();
                messages.push(Outgoing::new(recipients, *priority, message));
                *due_at += *interval;
            }
        }
        network.send(messages);
    }
}

/// Formats the delays above each link's base. On one machine the base is the emulated delay.
/// Between machines, whose clocks differ, it is the link's fastest vote.
fn format_delays(arguments: &Arguments, recorders: &[Arc<Recorder>], kind: usize) -> String {
    let mut delays = Vec::new();
    for link in recorders.iter().flat_map(|recorder| &recorder.delays) {
        let link = link.lock();
        let base = match link[0].iter().min() {
            Some(minimum) if !arguments.hosts.is_empty() => *minimum,
            _ => arguments.round_trip_ms as i64 * 500,
        };
        delays.extend(link[kind].iter().map(|delay| delay - base));
    }
    delays.sort_unstable();
    let interval = [arguments.vote_interval_us, arguments.batch_interval_us][kind];
    let link_count = recorders.len() as f64 * f64::from(arguments.replicas - 1);
    let expected_count = link_count * (arguments.seconds * 1_000_000) as f64 / interval as f64;
    // A message that never arrived is infinitely late.
    let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|quantile| {
        delays.get((expected_count * quantile) as usize).map_or(f64::INFINITY, |d| *d as f64 / 1e3)
    });
    format!("{p50:.1}/{p99:.1}/{p999:.1} ms ({:.1}%)", 100.0 * delays.len() as f64 / expected_count)
}

fn start_replicas(
    arguments: &Arguments,
    window: std::ops::Range<u64>,
) -> Result<(Vec<Network>, Vec<Arc<Recorder>>)> {
    let options: NetworkOptions = toml::from_str(&arguments.options.join("\n"))?;
    let create_secret = |index: u16| std::array::from_fn(|i| index.to_le_bytes()[i % 2]);
    let (mut addresses, mut peers) = (Vec::new(), Vec::new());
    while let index = peers.len() as u16
        && index < arguments.replicas
    {
        let address = arguments.get_address(index)?;
        if !addresses.contains(&address) {
            let transport_key = tls::derive_transport_key(&create_secret(index))?;
            peers.push(Peer {
                index,
                is_observer: false,
                address: address.to_string(),
                transport_key,
                key_generation: 0,
            });
            addresses.push(address);
        }
    }
    let (mut networks, mut recorders) = (Vec::new(), Vec::new());
    let indexes = (0..arguments.replicas).skip(arguments.host_index);
    for own_index in indexes.step_by(arguments.hosts.len().max(1)) {
        let config = NetworkConfig {
            max_handshake_count: 1_024,
            own_index,
            cluster_id: [0; 32],
            link_versions: wulan_types::LINK_VERSIONS,
            transport_secret: create_secret(own_index),
            listen_address: addresses[usize::from(own_index)],
            resolver: create_system_resolver(),
            peers: peers.clone(),
            options: options.clone(),
        };
        let delays = peers.iter().map(|_| Mutex::default()).collect();
        let recorder = Recorder { window: window.clone(), delays, connection_count: 0.into() };
        let recorder = Arc::new(recorder);
        networks.push(Network::start(config, recorder.clone())?);
        recorders.push(recorder);
    }
    Ok((networks, recorders))
}

/// Returns the process's CPU seconds, then the bytes, retransmissions and packets of all links.
fn read_counters(networks: &[Network]) -> [f64; 8] {
    let links: Vec<_> = networks.iter().flat_map(Network::get_link_statistics).collect();
    let sent_bytes: u64 = links.iter().map(|link| link.sent_bytes).sum();
    let retransmission_count: u64 = links.iter().map(|link| link.retransmission_count).sum();
    let mut counters = [0.0; 8];
    counters[..3].copy_from_slice(&[
        get_cpu_seconds(),
        sent_bytes as f64,
        retransmission_count as f64,
    ]);
    for network in networks {
        let PacketCounts { total, full, short, ack, parity } =
            network.get_egress_statistics().packet_counts;
        for (counter, count) in counters[3..].iter_mut().zip([total, full, short, ack, parity]) {
            *counter += count as f64;
        }
    }
    counters
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    tracing_subscriber::fmt::init();
    anyhow::ensure!(
        arguments.replicas > 1 && *arguments.get_batch_lengths().start() > VOTE_BYTES,
        "expected 2 or more replicas and batches of more than {VOTE_BYTES} bytes"
    );
    let start = arguments.start_time.map_or_else(get_unix_time_us, |s| s * 1_000_000) + CONNECT_US;
    let window_start = start + arguments.warm_up_seconds * 1_000_000;
    let end = window_start + arguments.seconds * 1_000_000;
    let (networks, recorders) = start_replicas(&arguments, window_start..end)?;
    let set_path = |round_trip_ms, max_packet_bytes| {
        let conditions = arguments.create_conditions(round_trip_ms, max_packet_bytes);
        networks.iter().for_each(|network| network.set_link_conditions(conditions.clone()));
    };
    set_path(arguments.warm_up_round_trip_ms.unwrap_or(arguments.round_trip_ms), None);
    let (before, after, utilization_percent) = thread::scope(|scope| {
        for network in &networks {
            scope.spawn(|| send_traffic(&arguments, network, start, end));
        }
        sleep_until(window_start);
        set_path(arguments.round_trip_ms, arguments.max_packet_bytes);
        let before = read_counters(&networks);
        sleep_until(end);
        (before, read_counters(&networks), networks[0].get_egress_statistics().utilization_percent)
    });
    sleep_until(end + DRAIN_US);

    let replica_seconds = (networks.len() as u64 * arguments.seconds) as f64;
    let [cores, sent_rate, retransmission_rate, total, full, short, ack, parity] =
        std::array::from_fn(|index| (after[index] - before[index]) / replica_seconds);
    let connection_count: u64 =
        recorders.iter().map(|recorder| recorder.connection_count.load(Ordering::Relaxed)).sum();
    println!(
        "votes {} batches {} | {cores:.2} cores {:.2} us/KB | sent {:.0} MB/s at {utilization_percent}%, \
         {total:.0} packets/s ({full:.0} full, {short:.0} short, {ack:.0} ack, {parity:.0} parity), \
         {retransmission_rate:.0} retransmissions/s, {connection_count} reconnections or overflows",
        format_delays(&arguments, &recorders, 0),
        format_delays(&arguments, &recorders, 1),
        cores * 1e3 / arguments.rate,
        sent_rate / 1e6,
    );
    Ok(())
}
