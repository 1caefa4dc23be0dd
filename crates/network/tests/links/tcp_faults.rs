//! The `tcp` transport on faulty paths, and with faulty peers.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use socket2::SockRef;
use wulan_network::{NetworkConfig, Priority};

use crate::cluster::{
    Replica, allocate_address, create_configs, create_messages, start_cluster, wait_until,
};
use crate::tcp::create_options;

/// Makes replica 0 dial the returned listener instead of replica 1.
fn intercept_link(configs: &mut [NetworkConfig]) -> TcpListener {
    let address = allocate_address();
    configs[0].peers[1].address = address.to_string();
    TcpListener::bind(address).unwrap()
}

/// Relays connections. Each increment of a direction's counter freezes that direction of the open ones.
fn start_proxy(listener: TcpListener, target: SocketAddr) -> Arc<[AtomicUsize; 2]> {
    let counters = Arc::new([0, 0].map(AtomicUsize::new));
    let result = counters.clone();
    thread::spawn(move || {
        for dialer in listener.incoming().flatten() {
            let Ok(acceptor) = TcpStream::connect(target) else { continue };
            for (direction, ends) in [[&dialer, &acceptor], [&acceptor, &dialer]].iter().enumerate()
            {
                let [mut reader, mut writer] = ends.map(|end| end.try_clone().unwrap());
                let (counters, initial_count) =
                    (counters.clone(), counters[direction].load(SeqCst));
                thread::spawn(move || {
                    let mut buffer = [0; 4_096];
                    while let Ok(length @ 1..) = reader.read(&mut buffer) {
                        while counters[direction].load(SeqCst) != initial_count {
                            thread::park();
                        }
                        _ = writer.write_all(&buffer[..length]);
                    }
                });
            }
        }
    });
    result
}

#[test]
fn link_closes_if_its_data_is_not_acknowledged_while_keepalives_arrive() {
    let mut configs = create_configs(2, &create_options());
    let counters = start_proxy(intercept_link(&mut configs), configs[1].listen_address);
    let replicas = start_cluster(&configs);
    wait_until(|| replicas[0].count_connections() > 0);
    let connection_count = replicas[0].count_connections();
    counters[0].fetch_add(1, SeqCst);
    replicas[0].send(&[1], Priority::Control, &create_messages([16 << 20]));
    wait_until(|| replicas[0].count_connections() > connection_count);
}

#[test]
fn attempt_after_a_timeout_uses_small_segments() {
    let mut configs = create_configs(2, &create_options());
    let listener = intercept_link(&mut configs);
    let _replica = Replica::start(&configs[0]);
    let sockets = Vec::from_iter(listener.incoming().flatten().take(2 * Priority::ALL.len()));
    let is_small = |socket| SockRef::from(socket).tcp_mss().unwrap() <= 1_220;
    assert_eq!(
        Vec::from_iter(sockets.iter().map(is_small)),
        [false, true].map(|expected| [expected; Priority::ALL.len()]).concat()
    );
}

#[test]
fn peer_is_limited_to_8_000_messages_a_second_on_all_connections() {
    let replicas = start_cluster(&create_configs(2, &create_options()));
    let (messages, started_at) = (create_messages([1; 8_200]), Instant::now());
    Priority::ALL.iter().for_each(|priority| replicas[0].send(&[1], *priority, &messages));
    wait_until(|| replicas[1].recorder.messages.lock().len() == 3 * 8_200);
    // The burst is 16,384.
    assert!(started_at.elapsed() >= Duration::from_secs(1));
}

#[test]
fn idle_connections_hold_no_more_descriptors_than_the_limit() {
    let mut config = create_configs(2, &create_options()).remove(0);
    config.max_handshake_count = 10;
    let _replica = Replica::start(&config);
    let sockets =
        Vec::from_iter((0..50).map(|_| TcpStream::connect(config.listen_address).unwrap()));
    // The alert proves that all earlier connections were accepted.
    let mut last = TcpStream::connect(config.listen_address).unwrap();
    last.write_all(b"not a TLS record").unwrap();
    _ = last.read_to_end(&mut Vec::new());
    let is_open = |socket: &&TcpStream| {
        socket.set_nonblocking(true).unwrap();
        socket.peek(&mut [0]).is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
    };
    assert!(sockets.iter().filter(is_open).count() <= 11);
}
