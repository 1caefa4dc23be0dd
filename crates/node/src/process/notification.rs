//! Messages to the service manager, as sd_notify(3) defines them.

use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{env, io};

use rustix::time::{ClockId, clock_gettime};

const SEND_TIMEOUT: Duration = Duration::from_secs(1);

static HAS_REPORTED_READINESS: AtomicBool = AtomicBool::new(false);

/// The crate `sd-notify` cannot address the abstract namespace.
fn send_datagram(message: &str) -> io::Result<()> {
    let name = env::var_os("NOTIFY_SOCKET").unwrap_or_default();
    let address = match name.as_bytes() {
        [] => return Ok(()),
        #[cfg(target_os = "linux")]
        [b'@', name @ ..] => {
            <SocketAddr as std::os::linux::net::SocketAddrExt>::from_abstract_name(name)?
        }
        _ => SocketAddr::from_pathname(&name)?,
    };
    let socket = UnixDatagram::unbound()?;
    socket.set_write_timeout(Some(SEND_TIMEOUT))?;
    socket.send_to_addr(message.as_bytes(), &address).map(drop)
}

pub(super) fn send_notification(message: &str) {
    if let Err(error) = send_datagram(message) {
        tracing::warn!(%error, "cannot send {message:?} to the service manager's NOTIFY_SOCKET");
    }
}

pub(crate) fn report_readiness() {
    HAS_REPORTED_READINESS.store(true, Ordering::SeqCst);
    send_notification("READY=1\n");
}

/// A unit of `Type=notify-reload` waits for both messages.
pub(super) fn report_reload() {
    if HAS_REPORTED_READINESS.load(Ordering::SeqCst) {
        let time = clock_gettime(ClockId::Monotonic);
        let time_us = time.tv_sec * 1_000_000 + time.tv_nsec / 1_000;
        send_notification(&format!("RELOADING=1\nMONOTONIC_USEC={time_us}\n"));
        report_readiness();
    }
}

/// Returns half of the unit's `WatchdogSec`, if that applies to this process.
pub(super) fn get_watchdog_interval() -> Option<Duration> {
    let read_number = |name| env::var(name).ok()?.parse::<u64>().ok();
    let is_own = read_number("WATCHDOG_PID").is_none_or(|id| id == u64::from(std::process::id()));
    let timeout_us = read_number("WATCHDOG_USEC").filter(|&timeout_us| is_own && timeout_us > 0)?;
    Some(Duration::from_micros(timeout_us) / 2)
}
