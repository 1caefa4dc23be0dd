//! Compares an observer's chain with that of the members.
//!
//! Members that continue from old copies abandon blocks whose certificates stay valid. So on each
//! new link an observer asks for the latest header that both have. A faulty member can replay an
//! abandoned certificate, so only the answers of f + 1 members show a difference.

use wulan_types::{Height, IntervalLimit, Micros, ReplicaId, SECOND, Threshold};

use super::requests::send_request;
use super::tags::FetchTag;
use crate::context::Context;
use crate::job::Task;
use crate::peers::PEER_DEMAND_INTERVAL;
use crate::{TransferRequest, TransferResponse};

/// After a start, an observer without links waits this long before it serves its blocks.
const CONNECTION_TIMEOUT: Micros = 2 * SECOND;

/// A request for one header.
#[derive(Clone, Copy)]
pub(crate) struct HeaderProbe {
    peer: ReplicaId,
    link_count: u64,
    pub height: Height,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Verdict {
    #[default]
    Pending,
    /// The member has the observer's chain, or no block that could contradict it.
    Consistent,
    Different,
}

#[derive(Clone, Default)]
struct PeerCheck {
    link_count: u64,
    /// The own certified height at the member's first claim on this link.
    target_height: Option<Height>,
    /// The latest comparison below `target_height` that has shown no difference.
    compared_height: Height,
    request_limit: IntervalLimit,
    verdict: Verdict,
}

pub(crate) struct ChainCheck {
    peers: Vec<PeerCheck>,
    started_at: Option<Micros>,
    is_abandoned: bool,
    /// Whether the own blocks may be abandoned, so that the observer neither serves nor extends them.
    pub is_unconfirmed: bool,
    /// One member's snapshot would move the observer above the fork, where later links compare.
    pub may_download: bool,
}

impl ChainCheck {
    pub fn new(member_count: usize) -> Self {
        let peers = vec![PeerCheck::default(); member_count];
        Self {
            peers,
            started_at: None,
            is_abandoned: false,
            is_unconfirmed: true,
            may_download: false,
        }
    }

    /// A member changes its chain only in a restart.
    pub fn handle_connected(&mut self, peer: ReplicaId) {
        let check = &mut self.peers[usize::from(peer)];
        *check = PeerCheck { link_count: check.link_count + 1, ..PeerCheck::default() };
    }

    pub fn advance_check(&mut self, context: &mut Context, certified_height: Height) {
        let (mut consistent_count, mut other_count) = (0, 0);
        for (peer, check) in (0..).zip(&mut self.peers) {
            let claim = context.peers.get_peer(peer);
            if !claim.is_progress_current || !context.is_peer_live(peer) {
                continue;
            }
            let target_height = *check.target_height.get_or_insert(certified_height);
            let height = target_height.min(claim.progress.certified_height);
            // The observer prunes such blocks as soon as it has the members' state.
            if check.verdict == Verdict::Pending && target_height < claim.progress.watermark.max(1)
            {
                check.verdict = Verdict::Consistent;
            }
            if check.verdict == Verdict::Pending
                && height > check.compared_height
                && check.request_limit.try_pass(context.now, PEER_DEMAND_INTERVAL)
            {
                let probe = HeaderProbe { peer, link_count: check.link_count, height };
                let request =
                    TransferRequest::Headers { first_height: height, last_height: height };
                send_request(context, peer, request, FetchTag::ChainCheck(probe), 0);
            }
            match check.verdict {
                Verdict::Consistent => consistent_count += 1,
                Verdict::Pending | Verdict::Different => other_count += 1,
            }
        }
        let threshold = context.get_committee().get_threshold(Threshold::PeerProgress);
        let is_connecting =
            context.now < *self.started_at.get_or_insert(context.now) + CONNECTION_TIMEOUT;
        self.is_unconfirmed = self.is_abandoned
            || (consistent_count < threshold && (other_count >= threshold || is_connecting));
        // A live member is not counted until its progress is current, and must not supply blocks before.
        let required_count = if other_count == 0 { 1 } else { threshold };
        self.may_download = !self.is_unconfirmed && consistent_count >= required_count;
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        probe: HeaderProbe,
        response: TransferResponse,
    ) {
        match response {
            TransferResponse::Busy => {}
            TransferResponse::Headers(mut headers) if !headers.is_empty() => {
                context.run_task(Task::CompareHeader(probe, headers.swap_remove(0).into()))
            }
            _ => self.handle_comparison(context, probe, false),
        }
    }

    pub fn handle_comparison(
        &mut self,
        context: &mut Context,
        probe: HeaderProbe,
        is_different: bool,
    ) {
        let check = &mut self.peers[usize::from(probe.peer)];
        if check.link_count != probe.link_count || check.verdict != Verdict::Pending {
            return;
        }
        check.compared_height = probe.height;
        if is_different {
            check.verdict = Verdict::Different;
        } else if check.target_height == Some(probe.height) {
            check.verdict = Verdict::Consistent;
        }
        let different = self.peers.iter().filter(|own| own.verdict == Verdict::Different);
        if different.count() >= context.get_committee().get_threshold(Threshold::PeerProgress)
            && !std::mem::replace(&mut self.is_abandoned, true)
        {
            context.run_task(Task::MarkChainAsAbandoned);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transfer::download_tests::create_context;

    /// B5302. After a reset of its link, a member is live before its progress is current.
    #[test]
    fn observer_downloads_nothing_until_a_member_has_confirmed_its_chain() {
        let (mut context, mut check) = (create_context(), ChainCheck::new(10));
        check.advance_check(&mut context, 5);
        context.now += CONNECTION_TIMEOUT;
        context.peers.get_peer_mut(1).heard_at = context.now;
        check.advance_check(&mut context, 5);
        assert!(!check.is_unconfirmed && !check.may_download);

        context.peers.get_peer_mut(1).is_progress_current = true;
        check.advance_check(&mut context, 5);
        let probe = HeaderProbe { peer: 1, link_count: 0, height: 5 };
        check.handle_comparison(&mut context, probe, false);
        check.advance_check(&mut context, 5);
        assert!(check.may_download);
    }
}
