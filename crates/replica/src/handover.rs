//! Collects the acceptances that let every node leave a committee.
//!
//! The certificate of a change shows only that one correct member has its block. The old committee
//! therefore runs on, with all its keys and links, until enough members of the new one have stored
//! that block and its ancestors. From then on those serve whoever lags, and nothing needs the old
//! committee again. `docs/membership.md` has the argument.

use std::collections::BTreeMap;

use wulan_types::{
    Acceptance, CertifiedChange, Committee, Digest, Height, IntervalLimit, Micros, NodeId,
    Recipients, ReplicaId, SECOND, Signable, Signature,
};

use crate::PeerMessage;
use crate::context::Context;
use crate::replica::PEER_DEMAND_INTERVAL;

/// How long an acceptance waits for the own shares, which members that leave may have to supply.
const SHARE_TIMEOUT: Micros = 3 * SECOND;

/// A change whose block is certified here.
struct PendingChange {
    certified: CertifiedChange,
    successor: Committee,
    /// What the members of `successor` sign.
    digest: Digest,
    /// The record count at which the block's certificate is durable.
    record_count: u64,
    synced_at: Option<Micros>,
    acceptances: BTreeMap<ReplicaId, Signature>,
    send_limit: IntervalLimit,
}

#[derive(Default)]
pub(crate) struct Handover {
    pending: Option<PendingChange>,
    /// Each node's latest acceptance, which may precede the own certificate.
    unverified: BTreeMap<NodeId, Signature>,
}

impl Handover {
    /// Starts to collect for `certified`, which follows the committee of `context`.
    pub fn start_handover(
        &mut self,
        context: &Context,
        certified: CertifiedChange,
        record_count: u64,
    ) {
        let (committee, header) = (&context.keyring.committee, &certified.certificate.header);
        self.pending = Some(PendingChange {
            successor: committee.create_successor(header, &certified.change),
            digest: Acceptance(header).compute_digest(&committee.cluster_id),
            certified,
            record_count,
            synced_at: None,
            acceptances: BTreeMap::new(),
            send_limit: IntervalLimit::default(),
        });
    }

    pub fn add_acceptance(&mut self, node: NodeId, signature: Signature) {
        self.unverified.insert(node, signature);
    }

    /// Returns the height of a change that removes a node, once when its block has become durable.
    pub fn take_synced_removal(&mut self, context: &Context) -> Option<Height> {
        let pending = self
            .pending
            .as_mut()
            .filter(|own| own.synced_at.is_none() && context.is_synced(own.record_count))?;
        pending.synced_at = Some(context.now);
        pending
            .certified
            .change
            .has_removal()
            .then_some(pending.certified.certificate.header.height)
    }

    /// Signs and repeats the own acceptance. Returns the change once it has enough of them.
    pub fn advance_handover(
        &mut self,
        context: &mut Context,
        has_shares: bool,
    ) -> Option<CertifiedChange> {
        let PendingChange {
            certified, successor, digest, synced_at, acceptances, send_limit, ..
        } = self.pending.as_mut()?;
        let own_key = context.keyring.signer.get_public_key();
        let is_due = |time| {
            has_shares || !certified.change.has_removal() || context.now >= time + SHARE_TIMEOUT
        };
        if synced_at.is_some_and(is_due)
            && let Some(own_id) = successor.keys.iter().position(|key| *key == own_key)
            && send_limit.try_pass(context.now, PEER_DEMAND_INTERVAL)
        {
            let signature = *acceptances
                .entry(own_id as ReplicaId)
                .or_insert_with(|| context.keyring.signer.sign_digest(digest));
            let nodes = context.roster.entries.keys().copied().collect();
            context.send_message(Recipients::Nodes(nodes), PeerMessage::Acceptance(signature));
        }
        for (node, signature) in std::mem::take(&mut self.unverified) {
            if let Some(signer) =
                successor.find_node(node).filter(|id| !acceptances.contains_key(id))
                && successor.verify_set(*digest, &[(signer, signature)], 1)
            {
                acceptances.insert(signer, signature);
            }
        }
        (acceptances.len() >= successor.get_acceptance_threshold()).then(|| CertifiedChange {
            acceptances: acceptances.clone().into_iter().collect(),
            ..certified.clone()
        })
    }
}
