//! Finds the terminals that a connection's replies are for.

use std::collections::hash_map::Entry;
use std::sync::Weak;

use foldhash::HashMap;
use wulan_types::{Digest, Micros, SECOND, ServerMessage};

use crate::shared::Shared;

/// An unanswered message is forgotten after this time. Its terminal has sent it again by then.
const ROUTE_LIFETIME: Micros = 60 * SECOND;

struct Route {
    last_sent_at: Micros,
    /// One element for each unanswered transmission, oldest first.
    senders: Vec<Weak<Shared>>,
}

/// The senders of the unanswered messages of one connection.
#[derive(Default)]
pub(super) struct RouteTable {
    routes: HashMap<Digest, Route>,
    last_sender: Weak<Shared>,
    next_expiry_at: Micros,
}

impl RouteTable {
    pub(super) fn add_route(&mut self, now: Micros, digest: Digest, sender: Weak<Shared>) {
        if now >= self.next_expiry_at {
            self.next_expiry_at = now + ROUTE_LIFETIME;
            self.routes.retain(|_, route| now < route.last_sent_at + ROUTE_LIFETIME);
        }
        self.last_sender = sender.clone();
        let route =
            self.routes.entry(digest).or_insert(Route { last_sent_at: now, senders: Vec::new() });
        route.last_sent_at = now;
        route.senders.push(sender);
    }

    /// Removes and returns the senders that `reply` answers. A replica sends one receipt for all
    /// pending copies of a request, and any other reply for one copy.
    pub(super) fn take_recipients(&mut self, reply: &ServerMessage) -> Vec<Weak<Shared>> {
        let Entry::Occupied(mut entry) = self.routes.entry(reply.get_digest()) else {
            return Vec::new();
        };
        if !reply.is_final_reply() {
            return remove_duplicates(entry.get().senders.clone());
        }
        if matches!(reply, ServerMessage::Receipt(_)) || entry.get().senders.len() == 1 {
            return remove_duplicates(entry.remove().senders);
        }
        vec![entry.get_mut().senders.remove(0)]
    }

    /// Lists each terminal that has an unanswered message or sent the latest one.
    pub(super) fn list_senders(&self) -> Vec<Weak<Shared>> {
        let senders = self.routes.values().flat_map(|route| &route.senders);
        remove_duplicates(senders.chain([&self.last_sender]).cloned().collect())
    }
}

fn remove_duplicates(mut senders: Vec<Weak<Shared>>) -> Vec<Weak<Shared>> {
    senders.sort_unstable_by_key(Weak::as_ptr);
    senders.dedup_by_key(|sender| sender.as_ptr());
    senders
}
