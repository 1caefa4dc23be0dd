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
const SLOW_CALL_DURATION: Duration = Duration::from_secs(30);

fn start_server() -> SocketAddr {
    let listener = bind_listener((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    let answer_slowly = async || {
        sleep(SLOW_CALL_DURATION).await;
        "ok"
    };
    let router = Router::new().route("/", get("ok")).route("/slow", get(answer_slowly));
    tokio::spawn(serve_listener(listener, 256, None, router));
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
    socket.write_all(b"GET / HTTP/1.1\r\nhost: wulan\r\n\r\n").await.is_ok()
        && read_answer(socket).await
}

async fn read_answer(socket: &mut TcpStream) -> bool {
    let (mut response, mut is_open) = (Vec::new(), true);
    while is_open && !response.ends_with(b"\r\n\r\nok") {
        is_open = socket.read_buf(&mut response).await.is_ok_and(|byte_count| byte_count > 0);
    }
    is_open
}

#[tokio::test(start_paused = true)]
async fn http_connection_beyond_the_limit_replaces_the_longest_idle_one() {
    let (address, started_at) = (start_server(), Instant::now());
    let mut sockets: Vec<_> = (0..256).map(|_| open_connection(address)).collect();
    for index in (1..256).chain([0]) {
        assert!(make_call(&mut sockets[index]).await);
        sleep(Duration::from_millis(1)).await;
    }
    assert!(make_call(&mut open_connection(address)).await);
    assert!(!make_call(&mut sockets[1]).await);
    assert!(make_call(&mut sockets[0]).await);
    assert!(started_at.elapsed() < IDLE_TIMEOUT);
    sleep(IDLE_TIMEOUT + Duration::from_secs(1)).await;
    assert!(!make_call(&mut sockets[0]).await);
}

#[tokio::test(start_paused = true)]
async fn http_calls_beyond_the_limit_are_refused_and_interrupt_no_other() {
    let (address, started_at) = (start_server(), Instant::now());
    let start_slow_call = async || {
        let mut socket = open_connection(address);
        socket.write_all(b"GET /slow HTTP/1.1\r\nhost: wulan\r\n\r\n").await.unwrap();
        socket
    };
    let mut sockets = Vec::new();
    for _ in 0..224 {
        sockets.push(start_slow_call().await);
    }
    sleep(Duration::from_secs(1)).await;
    for _ in 0..64 {
        let (mut socket, mut status_line) = (start_slow_call().await, [0; 12]);
        socket.read_exact(&mut status_line).await.unwrap();
        assert_eq!(&status_line, b"HTTP/1.1 503");
        sockets.push(socket);
    }
    assert!(started_at.elapsed() < SLOW_CALL_DURATION);
    for socket in &mut sockets[..224] {
        assert!(read_answer(socket).await);
    }
}

#[tokio::test(start_paused = true)]
async fn http_connection_in_use_is_closed_at_the_end_of_its_lifetime() {
    let (mut socket, started_at) = (open_connection(start_server()), Instant::now());
    while started_at.elapsed().as_secs() < 200 && make_call(&mut socket).await {
        sleep(IDLE_TIMEOUT / 2).await;
    }
    assert!((120..130).contains(&started_at.elapsed().as_secs()));
}
