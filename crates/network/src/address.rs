//! The socket addresses of a peer, whose host name may resolve late or change.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;

/// The least time from the end of one lookup of a name to the start of the next.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);

/// Looks up `HOST:PORT`. It runs on a thread of its own, so it may block.
pub type Resolver = Arc<dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync>;

/// Returns the resolver of the operating system.
pub fn create_system_resolver() -> Resolver {
    Arc::new(|name| name.to_socket_addrs().map(Vec::from_iter))
}

#[derive(Default)]
struct State {
    name: String,
    /// The result of the last successful lookup.
    addresses: Vec<SocketAddr>,
    /// `None` for a numeric address, and while a lookup is running.
    next_lookup_at: Option<Instant>,
    has_reported_failure: bool,
    /// Counts the events after which a dial is likely to succeed.
    revision: u64,
}

pub(crate) struct PeerAddress {
    resolver: Resolver,
    prefers_ipv4: bool,
    state: Mutex<State>,
    contact: Notify,
}

impl PeerAddress {
    /// Addresses in the family of `listen_address` are tried first.
    pub fn new(name: &str, resolver: &Resolver, listen_address: SocketAddr) -> Arc<Self> {
        let (resolver, prefers_ipv4) = (resolver.clone(), listen_address.is_ipv4());
        let address =
            Self { resolver, prefers_ipv4, state: Mutex::default(), contact: Notify::new() };
        address.set_name(name);
        Arc::new(address)
    }

    /// Replaces the `HOST:PORT` that later attempts dial.
    pub fn set_name(&self, name: &str) {
        let mut state = self.state.lock();
        if state.name != name {
            let numeric = name.parse().ok().map(canonicalize_address);
            *state = State {
                name: name.to_owned(),
                addresses: numeric.into_iter().collect(),
                next_lookup_at: numeric.is_none().then(Instant::now),
                has_reported_failure: false,
                revision: state.revision + 1,
            };
        }
    }

    /// Returns the address for attempt `attempt_index`, and refreshes the addresses in the
    /// background. So a name is looked up only while its link is down.
    pub fn select_address(self: &Arc<Self>, attempt_index: usize) -> Option<SocketAddr> {
        let mut state = self.state.lock();
        if state.next_lookup_at.take_if(|time| *time <= Instant::now()).is_some() {
            let (peer, name) = (Arc::clone(self), state.name.clone());
            let look_up = move || peer.record_lookup(&name, (peer.resolver)(&name));
            if thread::Builder::new().name("resolver".into()).spawn(look_up).is_err() {
                state.next_lookup_at = Some(Instant::now() + LOOKUP_INTERVAL);
            }
        }
        Some(state.addresses[attempt_index.checked_rem(state.addresses.len())?])
    }

    pub fn is_unresolved(&self) -> bool {
        self.state.lock().addresses.is_empty()
    }

    /// Returns whether `address` is on the peer's host.
    pub fn has_host(&self, address: SocketAddr) -> bool {
        self.state.lock().addresses.iter().any(|known| known.ip() == address.ip())
    }

    /// Records that the peer has connected to this replica, and so is running.
    pub fn record_contact(&self) {
        self.state.lock().revision += 1;
        self.contact.notify_waiters();
    }

    /// Completes at the first contact after this call.
    pub fn wait_for_contact(&self) -> impl Future<Output = ()> {
        self.contact.notified()
    }

    /// Returns a number that changes with the addresses and with each contact.
    pub fn get_revision(&self) -> u64 {
        self.state.lock().revision
    }

    fn record_lookup(&self, name: &str, result: io::Result<Vec<SocketAddr>>) {
        let mut state = self.state.lock();
        if state.name != name {
            return;
        }
        state.next_lookup_at = Some(Instant::now() + LOOKUP_INTERVAL);
        let had_failed = std::mem::replace(&mut state.has_reported_failure, result.is_err());
        match result {
            Ok(addresses) => {
                let mut addresses: Vec<_> =
                    addresses.into_iter().map(canonicalize_address).collect();
                addresses.sort_by_key(|address| (address.is_ipv4() != self.prefers_ipv4, *address));
                if addresses != state.addresses {
                    tracing::info!(peer_address = name, ?addresses, "resolved");
                    state.addresses = addresses;
                    state.revision += 1;
                }
            }
            Err(error) if !had_failed => {
                tracing::warn!(peer_address = name, %error, "cannot resolve, retrying");
            }
            Err(_) => {}
        }
    }
}

/// Converts an IPv4-mapped IPv6 address to IPv4, so that one host has one address.
pub(crate) fn canonicalize_address(mut address: SocketAddr) -> SocketAddr {
    address.set_ip(address.ip().to_canonical());
    address
}
