//! The HTTP API's limits on connections and time. The clock is paused, and jumps whenever all tasks wait.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use axum::Router;
use axum::routing::get;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep};

use crate::api::serve_listener;
use crate::terminals::bind_listener;

const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

fn start_server() -> SocketAddr {
    let listener = bind_listener((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(serve_listener(listener, 256, None, Router::new().route("/", get("ok"))));
    // Short steps keep the clock from jumping to a timeout while bytes are in a socket.
    tokio::spawn(async {
        loop {
            sleep(Duration::from_millis(1)).await;
        }
    });
    address
}

/// Connects without yielding, so that the clock stands still.
fn open_connection(address: SocketAddr) -> TcpStream {
    let socket = std::net::TcpStream::connect(address).unwrap();
    socket.set_nonblocking(true).unwrap();
    TcpStream::from_std(socket).unwrap()
}

/// Makes one call, and returns false if the server has closed the connection.
async fn make_call(socket: &mut TcpStream) -> bool {
    let mut response = Vec::new();
    let mut is_open = socket.write_all(b"GET / HTTP/1.1\r\nhost: wulan\r\n\r\n").await.is_ok();
    while is_open && !response.ends_with(b"\r\n\r\nok") {
        is_open = socket.read_buf(&mut response).await.is_ok_and(|byte_count| byte_count > 0);
    }
    is_open
}

#[tokio::test(start_paused = true)]
async fn http_connection_beyond_the_limit_waits_until_idle_ones_are_closed() {
    let (address, started_at) = (start_server(), Instant::now());
    let mut idle_sockets: Vec<_> = (0..255).map(|_| open_connection(address)).collect();
    let mut last_socket = open_connection(address);
    assert!(make_call(&mut last_socket).await);
    assert!(started_at.elapsed() < IDLE_TIMEOUT);
    assert!(make_call(&mut open_connection(address)).await);
    assert!((IDLE_TIMEOUT..2 * IDLE_TIMEOUT).contains(&started_at.elapsed()));
    assert!(!make_call(&mut idle_sockets[0]).await);
}

#[tokio::test(start_paused = true)]
async fn http_connection_in_use_is_closed_at_the_end_of_its_lifetime() {
    let (mut socket, started_at) = (open_connection(start_server()), Instant::now());
    while started_at.elapsed().as_secs() < 200 && make_call(&mut socket).await {
        sleep(IDLE_TIMEOUT / 2).await;
    }
    assert!((120..130).contains(&started_at.elapsed().as_secs()));
}
