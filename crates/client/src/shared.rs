//! The state that a client shares with its connections.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use wulan_types::{ClientSigner, Micros, NewNode, ReplicaId, ReplicaSet, SECOND};

use crate::connection::{Command, Connection};
use crate::options::ClientOptions;
use crate::{Client, Cluster, Completion, Output, Terminal, Ticket};

/// How often an active terminal renews the connections to its standbys. A process that ends
/// sooner opens none.
pub(crate) const STANDBY_RENEWAL_INTERVAL: Micros = 5 * SECOND;

pub(crate) struct State {
    pub(crate) terminal: Terminal,
    pub(crate) home_connection: Option<Connection>,
    pub(crate) standby_renewed_at: Micros,
    /// Those that have kept a poll waiting, and have not answered one in time since.
    pub(crate) late_replicas: ReplicaSet,
    /// When each replica last timed out in a poll, if it has given no final reply since.
    pub(crate) silent_replicas: BTreeMap<ReplicaId, tokio::time::Instant>,
    /// The latest reading for which the members have accepted a query.
    pub(crate) accepted_clock: Option<crate::clock::ClockReading>,
    /// The finished lookups of payments.
    pub(crate) lookup_count: u64,
    pub(crate) feed_source: crate::pages::FeedSource,
    pub(crate) watch_queue: crate::reservations::WatchQueue,
    pub(crate) bundling: crate::bundling::BundlingState,
    pub(crate) waiters: BTreeMap<Ticket, oneshot::Sender<Completion>>,
}

pub(crate) struct Shared {
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) home_replica: ReplicaId,
    pub(crate) options: ClientOptions,
    /// The client for `options.observer`.
    pub(crate) observer: Option<Client>,
    /// Set only in that client, which connects to this node in place of `home_replica`, and to no member.
    pub(crate) observed_node: Option<NewNode>,
    /// For searches of the history, of which a replica serves few at a time.
    pub(crate) lookup_permits: tokio::sync::Semaphore,
    /// Set once it can grow no further.
    pub(crate) full_coverage: std::sync::OnceLock<wulan_types::RecordCoverage>,
    pub(crate) state: Mutex<State>,
    pub(crate) signer: Arc<dyn ClientSigner>,
}

impl Shared {
    /// Runs `update` with the current time, and then carries out the terminal's outputs.
    pub(crate) fn update_state<T>(
        self: &Arc<Self>,
        update: impl FnOnce(&mut State, Micros) -> T,
    ) -> T {
        let state = &mut *self.state.lock();
        let now = self.cluster.get_time();
        let result = update(state, now);
        for output in state.terminal.drain_outputs() {
            match output {
                Output::Send { replica, message, hedge_age } => {
                    let command =
                        Command::Send { message, hedge_age, sender: Arc::downgrade(self) };
                    self.queue_command(&mut state.home_connection, replica, command);
                }
                Output::Complete { ticket, completion } => {
                    // A caller that has gone needs no completion.
                    state.waiters.remove(&ticket).map(|waiter| waiter.send(completion));
                }
            }
        }
        self.schedule_groups(state, now);
        result
    }

    pub(crate) fn connect_standbys(self: &Arc<Self>, state: &mut State, now: Micros) {
        state.standby_renewed_at = now;
        if self.observed_node.is_some() {
            return;
        }
        for replica in state.terminal.select_standby_replicas(now) {
            self.cluster.connection_pool.get_connection(self, replica).add_reservation(self);
        }
    }

    /// Queues `command` on an open connection to `replica`.
    pub(crate) fn queue_command(
        self: &Arc<Self>,
        home_connection: &mut Option<Connection>,
        replica: ReplicaId,
        command: Command,
    ) {
        if replica == self.home_replica {
            home_connection.take_if(|connection| !connection.is_open());
            home_connection
                .get_or_insert_with(|| Connection::open(self, replica))
                .queue_command(command);
        } else {
            self.cluster.connection_pool.get_connection(self, replica).queue_command(command);
        }
    }
}
