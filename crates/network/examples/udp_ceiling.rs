//! Measures how many plain UDP packets a set of hosts carries: the upper bound for the links.
//!
//! Every host runs the same command with its own index. Each step sends to all other hosts on an
//! open-loop schedule, and prints what this host sent and received.

use std::net::{SocketAddr, ToSocketAddrs, UdpSocket};
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use clap::Parser;

const STEP_DURATION: Duration = Duration::from_millis(1_500);
/// The start of each step is not counted, because queues absorb an excess for a while.
const WARM_UP: Duration = Duration::from_millis(500);
const DRAIN_DURATION: Duration = Duration::from_millis(500);

static RECEIVED_COUNT: AtomicU64 = AtomicU64::new(0);

#[derive(Parser)]
struct Arguments {
    /// `HOST:PORT` of every host.
    #[arg(long, value_delimiter = ',', required = true)]
    addresses: Vec<String>,
    #[arg(long)]
    host_index: usize,
    /// Common start in Unix seconds.
    #[arg(long)]
    start_time: u64,
    #[arg(long, default_value_t = 1_450)]
    packet_bytes: usize,
    /// Packets a second that this host sends in each step.
    #[arg(long, value_delimiter = ',', required = true)]
    rates: Vec<f64>,
    /// Consecutive packets for one host.
    #[arg(long, default_value_t = 8)]
    burst_length: usize,
}

fn sleep_until(time: SystemTime) {
    thread::sleep(time.duration_since(SystemTime::now()).unwrap_or_default());
}

fn resolve_address(address: &String) -> Result<SocketAddr> {
    address.to_socket_addrs()?.next().with_context(|| format!("{address} has no IP address"))
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let mut peers = arguments.addresses.iter().map(resolve_address).collect::<Result<Vec<_>>>()?;
    anyhow::ensure!(
        peers.len() > arguments.host_index.max(1),
        "expected 2 or more addresses, and host_index below their number"
    );
    let socket = UdpSocket::bind(peers.remove(arguments.host_index))?;
    socket2::SockRef::from(&socket).set_recv_buffer_size(32 << 20)?;
    let receiver = socket.try_clone()?;
    thread::spawn(move || {
        let mut buffer = vec![0; 1 << 16];
        while receiver.recv(&mut buffer).is_ok() {
            RECEIVED_COUNT.fetch_add(1, Ordering::Relaxed);
        }
    });
    let mut packet = vec![0; arguments.packet_bytes];
    rand::fill(&mut packet[..]);
    let mut start = SystemTime::UNIX_EPOCH + Duration::from_secs(arguments.start_time);
    for rate in arguments.rates {
        sleep_until(start);
        let (mut sent_count, mut warm_up_count) = (0, 0);
        while let elapsed = start.elapsed().unwrap_or_default()
            && elapsed < STEP_DURATION
        {
            if elapsed < WARM_UP {
                warm_up_count = RECEIVED_COUNT.load(Ordering::Relaxed);
            }
            if sent_count as f64 >= rate * elapsed.as_secs_f64() {
                thread::sleep(Duration::from_millis(1));
                continue;
            }
            socket.send_to(&packet, peers[sent_count / arguments.burst_length % peers.len()])?;
            sent_count += 1;
        }
        let received_count = RECEIVED_COUNT.load(Ordering::Relaxed) - warm_up_count;
        let received_rate = received_count as f64 / (STEP_DURATION - WARM_UP).as_secs_f64();
        println!(
            "{} bytes: sent {:.0}/s, received {received_rate:.0}/s, {:.0} MB/s",
            packet.len(),
            sent_count as f64 / STEP_DURATION.as_secs_f64(),
            received_rate * packet.len() as f64 / 1e6
        );
        start += STEP_DURATION + DRAIN_DURATION;
    }
    Ok(())
}
