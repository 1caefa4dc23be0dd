//! Finds paths that drop large packets while the cluster is idle, when no batch would.

use wulan_types::{IntervalLimit, Micros, Recipients, ReplicaId, ReplicaSet, SECOND, Threshold};

use crate::PeerMessage;
use crate::context::Context;

const PROBE_INTERVAL: Micros = 10 * SECOND;
const PROBE_TIMEOUT: Micros = 35 * SECOND;
/// Fills a packet of the size that every path must carry.
const PROBE_BYTES: usize = 1_200;

#[derive(Default)]
pub(crate) struct PathProber(IntervalLimit);

impl PathProber {
    pub fn send_probes(&mut self, context: &mut Context, is_idle: bool) {
        let now = context.now;
        for id in context.keyring.get_peers() {
            if !context.peers.get_peer(id).progress.is_idle || is_unresponsive(context, now, id) {
                context.peers.get_peer_mut(id).probed_at = now;
            }
        }
        if is_idle && self.0.try_pass(now, PROBE_INTERVAL) {
            context.send_message(Recipients::AllPeers, PeerMessage::Probe(vec![0; PROBE_BYTES]));
        }
    }
}

/// Returns the peers whose short messages arrive here, but whose probes do not.
pub(crate) fn list_unprobed_peers(context: &Context) -> ReplicaSet {
    let mut peers = context.peers.select_peers(|peer| context.now > peer.probed_at + PROBE_TIMEOUT);
    peers.remove(context.keyring.own_id);
    peers
}

/// Returns whether more than f members lose the probes of `id`, or it loses those of more than f.
pub(crate) fn has_lost_probes(context: &Context, id: ReplicaId) -> bool {
    let get_claim = |member| match member == context.keyring.own_id {
        true => list_unprobed_peers(context),
        false => context.peers.get_peer(member).progress.unprobed_peers,
    };
    let committee = context.get_committee();
    let receivers = committee.get_ids().filter(|&member| get_claim(member).contains(id));
    receivers.count().max(get_claim(id).get_count()) >= committee.get_threshold(Threshold::Timeout)
}

/// A live peer sends every 50 ms, and an idle one every 600 ms.
pub(crate) const MAX_SILENCE: Micros = 2 * SECOND;

pub(crate) fn is_unresponsive(context: &Context, now: Micros, id: ReplicaId) -> bool {
    let link = context.environment.links.get(usize::from(id));
    id != context.keyring.own_id
        && (!link.is_some_and(|link| link.is_connected)
            || now.saturating_sub(context.peers.get_peer(id).heard_at) > MAX_SILENCE)
}
