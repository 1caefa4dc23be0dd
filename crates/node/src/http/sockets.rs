//! TCP listeners, which the client port uses too.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::{TcpListener, TcpSocket, TcpStream};

const LISTEN_BACKLOG: u32 = 8_192;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Opens a listener that a restarted process can bind again at once. `[::]` accepts IPv4 too,
/// whatever `net.ipv6.bindv6only` is.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if address.is_ipv6() {
        rustix::net::sockopt::set_ipv6_v6only(&socket, false)?;
    }
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Repeats `accept` until it succeeds.
pub(crate) async fn accept_socket(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(connection) => return connection,
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
    }
}

/// Closes `listener`, and returns up to `max_count` connections that the kernel has already
/// established, and would otherwise reset.
pub(super) fn close_listener(listener: TcpListener, max_count: usize) -> Vec<TcpStream> {
    let Ok(listener) = listener.into_std() else { return Vec::new() };
    let accept_socket = || {
        let (socket, _) = listener.accept()?;
        socket.set_nonblocking(true)?;
        TcpStream::from_std(socket)
    };
    std::iter::from_fn(|| accept_socket().ok()).take(max_count).collect()
}
