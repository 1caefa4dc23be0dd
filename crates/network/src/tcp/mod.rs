//! Links over TLS on TCP, for networks that block UDP and for comparison.
//!
//! A replica dials one connection for each peer and priority, and sends only on those. After the
//! handshake the dialer writes the priority as one byte. Frames follow: a length (u32) and a
//! message, or [`PING`] and a time (u64), which the acceptor echoes.
//!
//! The emulator cannot reach TCP's packets. It delays and rate-limits whole messages, and
//! ignores `loss_ppm`.

mod acceptor;
mod channel;
mod dialer;
mod pending_handshakes;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;

use self::channel::Channel;
use self::dialer::Dialer;
use crate::context::Context;
use crate::{LinkConditions, LinkStatistics, Micros, NetworkError, Outgoing, Priority};

/// Stands for the length in a ping frame.
const PING: u32 = u32::MAX;
/// Limit on a handshake, on the silence of an established connection, and on unacknowledged data.
const TIMEOUT: Duration = Duration::from_secs(3);
/// Shows liveness while a ping waits behind messages.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(500);
const STREAM_BUFFER_BYTES: usize = 64 << 10;

pub struct TcpTransport {
    /// By peer index.
    channels: RwLock<BTreeMap<u16, Vec<Arc<Channel>>>>,
    conditions: watch::Sender<LinkConditions>,
    runtime: Mutex<Option<Runtime>>,
}

impl TcpTransport {
    pub fn start(context: &Arc<Context>) -> Result<Self, NetworkError> {
        let config = &context.config;
        let runtime = Builder::new_multi_thread()
            .worker_threads(config.options.get_thread_count())
            .thread_name("network-tcp")
            .enable_all()
            .build()
            .map_err(NetworkError::Thread)?;
        let handle = runtime.handle().clone();
        let _guard = handle.enter();
        let transport = Self {
            channels: RwLock::default(),
            conditions: watch::Sender::default(),
            runtime: Mutex::new(Some(runtime)),
        };
        handle.spawn(acceptor::Acceptor::bind(context, transport.conditions.subscribe())?.run());
        transport.update_peers(context);
        Ok(transport)
    }

    /// Starts a dialer for each new peer.
    pub fn update_peers(&self, context: &Arc<Context>) {
        let Some(runtime) = &*self.runtime.lock() else { return };
        let mut table = self.channels.write();
        for index in context.keys.list_indexes() {
            let Entry::Vacant(entry) = table.entry(index) else { continue };
            let channels: Vec<_> = (Priority::ALL.iter())
                .map(|priority| Arc::new(Channel::new(context.clone(), index, *priority)))
                .collect();
            entry.insert(channels.clone());
            let dialer = Dialer {
                context: context.clone(),
                peer_index: index,
                channels,
                conditions: self.conditions.subscribe(),
            };
            runtime.spawn(dialer.run());
        }
    }

    pub fn send(&self, messages: Vec<Outgoing>) {
        let (conditions, table) = (self.conditions.borrow(), self.channels.read());
        for outgoing in messages {
            let peers = outgoing.recipients.iter().filter_map(|peer| table.get(peer));
            for channel in peers.flatten().filter(|channel| channel.priority == outgoing.priority) {
                channel.push_message(&outgoing, &conditions);
            }
        }
    }

    pub fn copy_link_statistics(&self, links: &mut [LinkStatistics]) {
        let table = self.channels.read();
        for (index, link) in (0..).zip(links) {
            let statistics =
                table.get(&index).into_iter().flatten().map(|own| own.get_statistics());
            *link = statistics.reduce(LinkStatistics::merge_with).unwrap_or_default();
        }
    }

    pub fn set_link_conditions(&self, conditions: &LinkConditions) {
        if conditions.peers.iter().any(|peer| peer.loss_ppm > 0) {
            tracing::warn!("loss_ppm is not emulated on TCP connections");
        }
        self.conditions.send_replace(conditions.clone());
    }

    pub fn shut_down(&self) {
        let Some(runtime) = self.runtime.lock().take() else { return };
        // tokio refuses to wait for a runtime on a thread that belongs to one.
        let _ = std::thread::spawn(|| runtime.shutdown_timeout(crate::SHUTDOWN_TIMEOUT)).join();
    }
}

impl Drop for TcpTransport {
    fn drop(&mut self) {
        self.shut_down();
    }
}

/// Runs `task`, and fails as soon as the emulator isolates this replica.
async fn run_unless_isolated<T>(
    conditions: &watch::Receiver<LinkConditions>,
    task: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let mut conditions = conditions.clone();
    tokio::select! {
        biased;
        _ = conditions.wait_for(|conditions| conditions.isolated) => {
            Err(io::Error::other("the replica is isolated"))
        }
        result = task => result,
    }
}

async fn sleep_until(context: &Context, time: Micros) {
    let duration = time.saturating_sub(context.get_time());
    if duration > 0 {
        tokio::time::sleep(Duration::from_micros(duration)).await;
    }
}
