//! The HTTP API's limits on connections and time. The clock is paused, and jumps whenever all tasks wait.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use axum::Router;
use axum::routing::get;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::phase::IDLE_TIMEOUT;
use super::{HttpServer, bind_listener};

const SLOW_CALL_DURATION: Duration = Duration::from_secs(30);

fn start_server() -> SocketAddr {
    start_stoppable_server(CancellationToken::new()).0
}

fn start_stoppable_server(stop: CancellationToken) -> (SocketAddr, tokio::task::JoinHandle<()>) {
    let listener = bind_listener((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    let answer_slowly = async || {
        sleep(SLOW_CALL_DURATION).await;
        "ok"
    };
    let router = Router::new()
        .route("/", get("ok").post(async |_: String| "ok"))
        .route("/slow", get(answer_slowly));
    let server = HttpServer { router, max_connections: 256, stop, ..Default::default() };
    let task = tokio::spawn(server.serve_listener(listener));
    // Short steps keep the clock from jumping to a timeout while bytes are in a socket.
    tokio::spawn(async {
        loop {
            sleep(Duration::from_millis(1)).await;
        }
    });
    (address, task)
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
    read_response(socket).await.is_some()
}

async fn read_response(socket: &mut TcpStream) -> Option<String> {
    let mut response = Vec::new();
    while !response.ends_with(b"\r\n\r\nok") {
        socket.read_buf(&mut response).await.ok().filter(|&byte_count| byte_count > 0)?;
    }
    String::from_utf8(response).ok()
}

/// Makes one call, which must be answered, and returns whether the response announces the closure.
async fn is_last_call(socket: &mut TcpStream, headers: &str) -> bool {
    let request = format!("GET / HTTP/1.1\r\nhost: wulan\r\n{headers}\r\n");
    socket.write_all(request.as_bytes()).await.unwrap();
    read_response(socket).await.expect("the call was lost").contains("connection: close")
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
    assert!(started_at.elapsed() < Duration::from_secs(10));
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
    while started_at.elapsed().as_secs() < 200 && !is_last_call(&mut socket, "").await {
        sleep(Duration::from_secs(7)).await;
    }
    assert!((120..130).contains(&started_at.elapsed().as_secs()));
    assert!(!make_call(&mut socket).await);
}

#[tokio::test(start_paused = true)]
async fn http_connection_outlasts_a_pools_timeout_but_not_with_partial_headers() {
    let mut socket = open_connection(start_server());
    assert!(!is_last_call(&mut socket, "").await);
    sleep(Duration::from_secs(61)).await;
    assert!(!is_last_call(&mut socket, "").await);
    let started_at = Instant::now();
    socket.write_all(b"GET / HT").await.unwrap();
    assert!(!read_answer(&mut socket).await);
    assert_eq!(started_at.elapsed().as_secs(), 10);
}

#[tokio::test(start_paused = true)]
async fn http_response_to_an_unread_body_announces_the_closure() {
    assert!(is_last_call(&mut open_connection(start_server()), "content-length: 9\r\n").await);
}

#[tokio::test(start_paused = true)]
async fn http_connection_beyond_the_limit_costs_no_busy_one_a_call() {
    let address = start_server();
    let mut callers = tokio::task::JoinSet::new();
    for _ in 0..260 {
        let mut socket = open_connection(address);
        assert!(make_call(&mut socket).await);
        callers.spawn(async move {
            while !is_last_call(&mut socket, "").await {
                sleep(Duration::from_millis(200)).await;
            }
        });
    }
    for _ in 256..260 {
        callers.join_next().await.unwrap().unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn http_stop_answers_every_established_connection() {
    let stop = CancellationToken::new();
    let (address, task) = start_stoppable_server(stop.clone());
    let [mut idle, mut busy, mut waiting] = [address; 3].map(open_connection);
    waiting.write_all(b"GET /slow HTTP/1.1\r\nhost: wulan\r\n\r\n").await.unwrap();
    assert!(make_call(&mut idle).await && make_call(&mut busy).await);
    let mut unaccepted = open_connection(address);
    stop.cancel();
    sleep(Duration::from_millis(200)).await;
    assert!(std::net::TcpStream::connect(address).is_err());
    assert!(is_last_call(&mut busy, "").await && is_last_call(&mut unaccepted, "").await);
    assert!(!read_answer(&mut idle).await && !task.is_finished());
    assert!(read_response(&mut waiting).await.unwrap().contains("connection: close"));
    tokio::time::timeout(Duration::from_secs(2), task).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn http_uploads_that_stall_on_every_connection_block_no_call() {
    let (address, mut sockets) = (start_server(), Vec::new());
    for _ in 0..256 {
        let mut socket = open_connection(address);
        socket.write_all(b"POST / HTTP/1.1\r\ncontent-length: 2\r\n\r\nx").await.unwrap();
        sockets.push(socket);
        sleep(Duration::from_millis(2)).await;
    }
    let started_at = Instant::now();
    assert!(make_call(&mut open_connection(address)).await);
    assert!(started_at.elapsed() < Duration::from_secs(1));
    sockets[255].write_all(b"x").await.unwrap();
    assert!(!read_response(&mut sockets[255]).await.unwrap().contains("connection: close"));
}

#[tokio::test(start_paused = true)]
async fn malformed_or_oversized_headers_get_a_json_error() {
    let address = start_server();
    let oversized = format!("padding: {}", "x".repeat(200_000));
    for (header, code, is_first) in
        [("content-length: x", 400, true), ("no colon", 400, false), (&oversized, 431, false)]
    {
        let (mut socket, mut response) = (open_connection(address), String::new());
        assert!(is_first || make_call(&mut socket).await);
        socket.write_all(format!("POST / HTTP/1.1\r\n{header}\r\n\r\n").as_bytes()).await.unwrap();
        socket.read_to_string(&mut response).await.unwrap();
        let (head, body) = response.split_once("\r\n\r\n").unwrap();
        assert!(head.starts_with(&format!("HTTP/1.1 {code}")), "{head}");
        assert!(head.contains(&format!("content-length: {}\r\n", body.len())), "{response}");
        assert_eq!(serde_json::from_str::<serde_json::Value>(body).unwrap()["status"], "error");
    }
}
