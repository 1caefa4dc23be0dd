//! The UDP socket that all connections of one runtime share.
//!
//! Its task also runs their timers and emulated delays, so a request wakes no connection's task.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, Weak};

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::net::UdpSocket;
use tokio::sync::Notify;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep_until};
use wulan_network::client_datagram::{
    MAX_DATAGRAM_BYTES, SessionId, bind_socket, parse_session_id,
};

use super::link::Link;

/// Holds the receipts of one block for a few thousand terminals.
const RECEIVE_BUFFER_BYTES: usize = 4 * 1024 * 1024;
/// With tokio's own limit of 128, a busy runtime lets the socket's buffer overflow.
const DATAGRAMS_PER_YIELD: usize = 4_096;

pub(super) trait DatagramHandler: Send + Sync {
    fn handle_datagram(&self, datagram: &[u8]);
    fn handle_timer(&self);
}

enum Event {
    Send(Vec<u8>, SocketAddr),
    Receive(Vec<u8>, Weak<dyn DatagramHandler>),
    Timer(Weak<dyn DatagramHandler>),
}

#[derive(Default)]
struct Schedule {
    /// By deadline and sequence number.
    events: BTreeMap<(Instant, u64), Event>,
    event_count: u64,
}

type Route = (Weak<dyn DatagramHandler>, Link);

struct Driver {
    socket: UdpSocket,
    handlers: Mutex<HashMap<SessionId, Route>>,
    schedule: Mutex<Schedule>,
    deadline_change: Notify,
}

pub(super) struct DatagramSocket {
    driver: Arc<Driver>,
    task: AbortHandle,
}

impl DatagramSocket {
    pub fn bind_any_port(is_ipv4: bool) -> io::Result<Self> {
        let host: IpAddr =
            if is_ipv4 { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let driver = Arc::new(Driver {
            socket: UdpSocket::from_std(bind_socket((host, 0).into(), RECEIVE_BUFFER_BYTES)?)?,
            handlers: Mutex::default(),
            schedule: Mutex::default(),
            deadline_change: Notify::new(),
        });
        Ok(Self { task: tokio::spawn(driver.clone().run_events()).abort_handle(), driver })
    }

    pub fn add_handler(
        &self,
        session_id: SessionId,
        handler: Weak<dyn DatagramHandler>,
        link: Link,
    ) {
        self.driver.handlers.lock().insert(session_id, (handler, link));
    }

    pub fn remove_handler(&self, session_id: &SessionId) {
        self.driver.handlers.lock().remove(session_id);
    }

    /// Returns once [`Self::send_datagram`] can succeed on a new socket.
    pub async fn wait_until_writable(&self) -> io::Result<()> {
        self.driver.socket.writable().await
    }

    pub fn send_datagram(&self, datagram: Vec<u8>, address: SocketAddr, link: &Link) {
        self.driver.submit_event(link.get_release_time(), Event::Send(datagram, address));
    }

    pub fn start_timer(&self, deadline: Instant, handler: Weak<dyn DatagramHandler>) {
        self.driver.submit_event(Some(deadline), Event::Timer(handler));
    }
}

impl Drop for DatagramSocket {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Driver {
    /// Handles `event` at `deadline`, or without one at once.
    fn submit_event(&self, deadline: Option<Instant>, event: Event) {
        let Some(deadline) = deadline else { return self.handle_event(event) };
        let Schedule { events, event_count } = &mut *self.schedule.lock();
        if events.first_key_value().is_none_or(|(first, _)| deadline < first.0) {
            self.deadline_change.notify_one();
        }
        *event_count += 1;
        events.insert((deadline, *event_count), event);
    }

    fn handle_event(&self, event: Event) {
        match event {
            // A datagram that the socket does not accept is lost like any other.
            Event::Send(datagram, address) => drop(self.socket.try_send_to(&datagram, address)),
            Event::Receive(datagram, handler) => {
                handler.upgrade().inspect(|handler| handler.handle_datagram(&datagram));
            }
            Event::Timer(handler) => {
                drop(handler.upgrade().inspect(|handler| handler.handle_timer()))
            }
        }
    }

    /// Returns the next event that is due at `now`, or else the next deadline.
    fn pop_event(&self, now: Instant) -> Result<Event, Option<Instant>> {
        match self.schedule.lock().events.first_entry() {
            Some(first) if first.key().0 <= now => Ok(first.remove()),
            first => Err(first.map(|first| first.key().0)),
        }
    }

    /// Returns whether the socket is empty.
    fn receive_datagrams(&self) -> bool {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        for _ in 0..DATAGRAMS_PER_YIELD {
            let datagram = match self.socket.try_recv_from(&mut buffer) {
                Ok((length, _)) => &buffer[..length],
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return true,
                // It reports an earlier datagram as undeliverable.
                Err(_) => continue,
            };
            let route = parse_session_id(datagram).and_then(|id| {
                let handlers = self.handlers.lock();
                handlers.get(id).map(|(handler, link)| (handler.clone(), link.get_release_time()))
            });
            if let Some((handler, release_at)) = route {
                self.submit_event(release_at, Event::Receive(datagram.to_vec(), handler));
            }
        }
        false
    }

    async fn run_events(self: Arc<Self>) {
        loop {
            if !self.receive_datagrams() {
                tokio::task::yield_now().await;
            }
            let now = Instant::now();
            let deadline = loop {
                match self.pop_event(now) {
                    Ok(event) => self.handle_event(event),
                    Err(deadline) => break deadline,
                }
            };
            tokio::select! {
                _ = self.socket.readable() => tokio::task::coop::consume_budget().await,
                () = self.deadline_change.notified() => {}
                Some(()) = async { sleep_until(deadline?).await; Some(()) } => {}
            }
        }
    }
}
