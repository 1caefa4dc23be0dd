//! Decides which sessions a full port keeps.
//!
//! A connection needs a descriptor and tens of kilobytes, and its datagram session under one. So a
//! full port first *detaches* sessions: it closes their connections, and still serves their datagrams.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::HashMap;
use wulan_network::client_datagram::SessionId;
use wulan_replica::ConnectionId;
use wulan_types::{IntervalLimit, Micros, SECOND, ServerMessage};

use super::datagram_path::DatagramPath;
use super::session::Session;
use crate::activity::Counters;
use crate::home::ClientPortConfig;

/// This fraction of the connections is reserved for new ones, which therefore displace no terminal.
const RESERVE_DIVISOR: usize = 8;
/// A terminal that has been idle for less is not closed for another terminal.
const MIN_IDLE_TIME: Micros = 10 * SECOND;
/// A detached terminal does not announce its end. After this long, even a new session replaces it.
const ABANDONED_IDLE_TIME: Micros = 600 * SECOND;
const WARNING_INTERVAL: Micros = 60 * SECOND;

/// A session is new until it has shown an enrolled key.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Class {
    NewConnection,
    Connection,
    NewDetached,
    Detached,
    Local,
}

struct Row {
    session: Arc<Session>,
    class: Class,
    /// The key in its class's queue. It may lag behind [`Self::read_last_use`].
    used_at: Micros,
}

impl Row {
    fn read_last_use(&self) -> Micros {
        match self.class {
            Class::Connection => self.session.stream_used_at.load(Relaxed),
            Class::Detached => self.session.served_at.load(Relaxed),
            Class::NewConnection | Class::NewDetached | Class::Local => 0,
        }
    }
}

pub(super) struct SessionTable {
    rows: HashMap<ConnectionId, Row>,
    datagram_sessions: HashMap<SessionId, Arc<Session>>,
    /// By [`Class`], least recently used first.
    queues: [BTreeSet<(Micros, ConnectionId)>; 5],
    max_connections: usize,
    max_detached_sessions: usize,
    counters: Arc<Counters>,
    warning_limit: IntervalLimit,
}

impl SessionTable {
    pub fn new(config: &ClientPortConfig, counters: Arc<Counters>) -> Self {
        Self {
            rows: HashMap::default(),
            datagram_sessions: HashMap::default(),
            queues: Default::default(),
            max_connections: config.max_connections,
            max_detached_sessions: config.max_detached_sessions,
            counters,
            warning_limit: IntervalLimit::default(),
        }
    }

    fn count_sessions(&self, class: Class) -> usize {
        self.queues[class as usize].len()
    }

    pub fn count_connections(&self) -> usize {
        self.count_sessions(Class::NewConnection) + self.count_sessions(Class::Connection)
    }

    pub fn count_detached_sessions(&self) -> usize {
        self.count_sessions(Class::NewDetached) + self.count_sessions(Class::Detached)
    }

    pub fn find_session(&self, id: ConnectionId) -> Option<&Arc<Session>> {
        Some(&self.rows.get(&id)?.session)
    }

    pub fn find_datagram_session(&self, id: &SessionId) -> Option<&Arc<Session>> {
        self.datagram_sessions.get(id)
    }

    pub fn insert_local_session(&mut self, session: Arc<Session>) {
        self.insert_row(Row { session, class: Class::Local, used_at: 0 });
    }

    pub fn insert_connection(&mut self, now: Micros, session: Arc<Session>) {
        if self.count_connections() >= self.max_connections
            && let Some((_, id)) = self.find_idlest(Class::NewConnection)
            && !self.try_detach(now, id, Class::NewDetached)
        {
            self.evict_session(id);
        }
        self.insert_row(Row { session, class: Class::NewConnection, used_at: now });
    }

    pub fn attach_datagram_path(&mut self, id: ConnectionId, path: DatagramPath) {
        if let Some(Row { session, .. }) = self.rows.get(&id) {
            let path = session.datagram_path.get_or_init(|| path);
            self.datagram_sessions.insert(path.session_id, session.clone());
        }
    }

    /// Counts the session `id` as a terminal's. Beyond all limits, that terminal is refused.
    pub fn handle_authenticated(&mut self, now: Micros, id: ConnectionId) {
        match self.rows.get(&id).map(|row| row.class) {
            Some(Class::NewDetached) => self.move_session(id, Class::Detached, now),
            Some(Class::NewConnection) if self.reserve_connection(now) => {
                self.move_session(id, Class::Connection, now)
            }
            Some(Class::NewConnection) if !self.try_detach(now, id, Class::Detached) => {
                if self.warning_limit.try_pass(now, WARNING_INTERVAL) {
                    tracing::warn!(
                        max_connections = self.max_connections,
                        max_detached_sessions = self.max_detached_sessions,
                        "the client port is full of active terminals, and refuses further ones"
                    );
                }
                self.rows[&id].session.close_after_message(ServerMessage::PORT_FULL);
                self.evict_session(id);
            }
            _ => {}
        }
    }

    pub fn handle_disconnected(&mut self, id: ConnectionId) {
        let class = self.rows.get(&id).map(|row| row.class);
        if !matches!(class, Some(Class::NewDetached | Class::Detached)) {
            self.remove_session(id);
        }
    }

    /// Frees a connection for a terminal if necessary. Returns whether one is free.
    fn reserve_connection(&mut self, now: Micros) -> bool {
        let max_count = self.max_connections - self.max_connections.div_ceil(RESERVE_DIVISOR);
        self.count_sessions(Class::Connection) < max_count
            || (self.find_idlest(Class::Connection))
                .is_some_and(|(_, id)| self.try_detach(now, id, Class::Detached))
            || self.evict_idlest(now, Class::Connection, MIN_IDLE_TIME)
    }

    /// Moves the session `id` to the detached `class`, if its terminal and the limit allow that.
    fn try_detach(&mut self, now: Micros, id: ConnectionId, class: Class) -> bool {
        let session = self.rows[&id].session.clone();
        let Some(path) = session.datagram_path.get().filter(|path| path.can_detach()) else {
            return false;
        };
        let idle_time = if class == Class::Detached { MIN_IDLE_TIME } else { ABANDONED_IDLE_TIME };
        let has_space = self.count_detached_sessions() < self.max_detached_sessions
            || self.evict_idlest(now, Class::Detached, ABANDONED_IDLE_TIME)
            || self.evict_idlest(now, Class::NewDetached, 0)
            || self.evict_idlest(now, Class::Detached, idle_time);
        if has_space {
            path.discard_handshake();
            session.close_after_message(ServerMessage::DETACHED);
            self.move_session(id, class, now);
        }
        has_space
    }

    /// Updates stale keys only here, so that serving a request touches no queue.
    fn find_idlest(&mut self, class: Class) -> Option<(Micros, ConnectionId)> {
        loop {
            let &(used_at, id) = self.queues[class as usize].first()?;
            let last_use = self.rows[&id].read_last_use();
            if last_use <= used_at {
                return Some((used_at, id));
            }
            self.move_session(id, class, last_use);
        }
    }

    fn evict_idlest(&mut self, now: Micros, class: Class, min_idle_time: Micros) -> bool {
        let idlest = self.find_idlest(class);
        let victim = idlest.filter(|&(used_at, _)| now.saturating_sub(used_at) >= min_idle_time);
        victim.map(|(_, id)| self.evict_session(id)).is_some()
    }

    fn evict_session(&mut self, id: ConnectionId) {
        self.counters.evicted_connections.inc();
        self.remove_session(id).inspect(|session| session.close_connection());
    }

    fn insert_row(&mut self, row: Row) {
        self.queues[row.class as usize].insert((row.used_at, row.session.id));
        self.rows.insert(row.session.id, row);
    }

    fn remove_row(&mut self, id: ConnectionId) -> Option<Row> {
        let row = self.rows.remove(&id)?;
        self.queues[row.class as usize].remove(&(row.used_at, id));
        Some(row)
    }

    fn move_session(&mut self, id: ConnectionId, class: Class, used_at: Micros) {
        if let Some(row) = self.remove_row(id) {
            self.insert_row(Row { class, used_at, ..row });
        }
    }

    fn remove_session(&mut self, id: ConnectionId) -> Option<Arc<Session>> {
        let session = self.remove_row(id)?.session;
        if let Some(path) = session.datagram_path.get() {
            self.datagram_sessions.remove(&path.session_id);
        }
        Some(session)
    }
}
