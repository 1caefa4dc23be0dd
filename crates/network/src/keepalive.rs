//! Detection of dead TCP connections between terminals and replicas, and of HTTP callers.

use std::io;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;

/// Below the idle timeouts of firewalls and load balancers, which start at a minute.
const IDLE_TIME: Duration = Duration::from_secs(30);
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const PROBE_COUNT: u32 = 3;

/// Makes the kernel close `stream` 45 s after the peer's last acknowledgement. By default it
/// retransmits for 15 minutes, and never tests an idle connection.
pub fn enable_keepalive(stream: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(stream);
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(IDLE_TIME + PROBE_COUNT * PROBE_INTERVAL))?;
    let keepalive = TcpKeepalive::new().with_time(IDLE_TIME);
    socket.set_tcp_keepalive(&keepalive.with_interval(PROBE_INTERVAL).with_retries(PROBE_COUNT))
}
