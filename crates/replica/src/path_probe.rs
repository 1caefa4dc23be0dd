//! Finds broken paths between other members, and those that drop large packets in an idle cluster.

use wulan_types::{IntervalLimit, Micros, Recipients, ReplicaId, ReplicaSet, SECOND, Threshold};

use crate::PeerMessage;
use crate::context::Context;
use crate::peers::Peer;
use crate::vertex_cover::find_vertex_cover;

const PROBE_INTERVAL: Micros = 10 * SECOND;
const PROBE_TIMEOUT: Micros = 35 * SECOND;
/// Exceeds `MAX_SILENCE`, so that a member that has failed is first seen as silent everywhere.
const BROKEN_LINK_SILENCE: Micros = 4 * SECOND;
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

/// Returns the peers whose probes do not arrive here. That includes the silent ones, unless they are
/// more than f: then this replica has stalled, which its peers must not take for a loss of probes.
pub(crate) fn list_unprobed_peers(context: &Context) -> ReplicaSet {
    let others = ReplicaSet::from_iter(context.keyring.get_peers());
    let select_peers = |is_lost: &dyn Fn(&Peer) -> bool| {
        others.subtract(context.peers.select_peers(|peer| !is_lost(peer)))
    };
    let peers = select_peers(&|peer| context.now > peer.probed_at + PROBE_TIMEOUT);
    let all_peers =
        peers.unite(select_peers(&|peer| context.now > peer.heard_at + BROKEN_LINK_SILENCE));
    if all_peers.get_count() <= context.get_committee().get_fault_bound() {
        all_peers
    } else {
        peers
    }
}

/// Returns the peers whose probes `member` does not get. The claim of a silent member is outdated.
fn get_claim(context: &Context, member: ReplicaId) -> ReplicaSet {
    if member == context.keyring.own_id {
        list_unprobed_peers(context)
    } else if is_unresponsive(context, context.now, member) {
        ReplicaSet::default()
    } else {
        context.peers.get_peer(member).progress.unprobed_peers
    }
}

/// Returns whether more than f members lose the probes of `id`, or it loses those of more than f.
pub(crate) fn has_lost_probes(context: &Context, id: ReplicaId) -> bool {
    let committee = context.get_committee();
    let receivers = committee.get_ids().filter(|&member| get_claim(context, member).contains(id));
    receivers.count().max(get_claim(context, id).get_count())
        >= committee.get_threshold(Threshold::Timeout)
}

/// Returns the fewest members without which the other `members` all hear each other, so that each
/// liar's claims cost only one member.
pub(crate) fn cover_broken_links(context: &Context, members: ReplicaSet) -> ReplicaSet {
    let mut neighbours = vec![ReplicaSet::default(); context.get_committee().get_size()];
    for member in members.list_members() {
        let peers = get_claim(context, member).intersect(members).list_members();
        for peer in peers.filter(|&peer| peer != member) {
            neighbours[usize::from(member)].insert(peer);
            neighbours[usize::from(peer)].insert(member);
        }
    }
    find_vertex_cover(&neighbours)
}

/// A live peer sends every 50 ms, and an idle one every 600 ms.
pub(crate) const MAX_SILENCE: Micros = 2 * SECOND;

pub(crate) fn is_unresponsive(context: &Context, now: Micros, id: ReplicaId) -> bool {
    let link = context.environment.links.get(usize::from(id));
    id != context.keyring.own_id
        && (!link.is_some_and(|link| link.is_connected)
            || now.saturating_sub(context.peers.get_peer(id).heard_at) > MAX_SILENCE)
}
