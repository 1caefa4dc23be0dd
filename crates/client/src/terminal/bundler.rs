//! Collects a terminal's requests into bundles. Retries and failover stay per payment, so a payment
//! may leave in several bundles, and alone.
//!
//! A request waits only while many others are in flight, and then for a small share of their latency.

use wulan_types::{
    BUNDLE_OVERHEAD_BYTES, BundleSeed, ClientMessage, ClientSigner, MILLISECOND, Micros, ReplicaId,
    Request, ShardCode, Signature, SignerError,
};

use super::replies::create_ticket_range;
use super::{Completion, Output, Terminal};
use crate::ClientError;

/// More payments save few further bytes, so none waits for them.
const TARGET_PAYMENT_COUNT: usize = 32;
/// A payee that lacks its copy of one payment decodes the whole bundle.
const MAX_PAYMENT_COUNT: usize = 64;
const MAX_BUNDLE_BYTES: usize = 80 * 1024;

/// When held requests leave.
#[derive(Debug, Clone, Copy)]
pub struct BundlePolicy {
    /// They leave once they are one in this many of those in flight, which by Little's law takes
    /// that share of the latency.
    pub in_flight_ratio: usize,
    /// They leave at the latest this long after the previous ones.
    pub max_interval: Micros,
    /// Whether requests that have their own signatures are bundled too, which costs a further one.
    pub holds_signed_requests: bool,
}

impl Default for BundlePolicy {
    fn default() -> Self {
        Self { in_flight_ratio: 16, max_interval: 10 * MILLISECOND, holds_signed_requests: true }
    }
}

/// Requests that one signature sends to `replica`.
pub struct RequestGroup {
    pub replica: ReplicaId,
    /// That of the youngest, if they are hedges.
    pub hedge_age: Option<Micros>,
    requests: Vec<Request>,
    byte_count: usize,
    is_closed: bool,
}

impl RequestGroup {
    /// Returns the bundle, or the only request. It may wait for `signer`, so it needs no terminal.
    pub fn sign_group(
        &self,
        signer: &dyn ClientSigner,
        code: ShardCode,
        seed: BundleSeed,
    ) -> Result<Request, SignerError> {
        let result = match &self.requests[..] {
            [request] if is_signed(request) => return Ok(request.clone()),
            [request] => {
                return Ok(request.with_signature(signer.request_signature(&request.digest)?));
            }
            requests => Request::create_bundle(code, seed, requests, |digest| {
                signer.request_signature(digest).map_err(ClientError::Signer)
            }),
        };
        result.map_err(|error| match error {
            ClientError::Signer(error) => error,
            error => SignerError(error.to_string()),
        })
    }
}

#[derive(Default)]
pub(super) struct Bundler {
    policy: Option<BundlePolicy>,
    groups: Vec<RequestGroup>,
    held_count: usize,
    released_at: Micros,
}

fn is_signed(request: &Request) -> bool {
    request.get_signature() != Signature::default()
}

impl Bundler {
    fn get_target_count(&self, in_flight_count: usize) -> usize {
        let ratio = self.policy.map_or(usize::MAX, |policy| policy.in_flight_ratio);
        (in_flight_count / ratio).min(TARGET_PAYMENT_COUNT)
    }

    pub fn hold_request(
        &mut self,
        replica: ReplicaId,
        request: Request,
        hedge_age: Option<Micros>,
        is_alone: bool,
    ) {
        let length = request.get_bundled_length();
        let has_space = |group: &&mut RequestGroup| {
            (group.replica, group.hedge_age.is_some()) == (replica, hedge_age.is_some())
                && !(is_alone || group.is_closed)
                && group.requests.len() < MAX_PAYMENT_COUNT
                && group.byte_count + length <= MAX_BUNDLE_BYTES
        };
        self.held_count += 1;
        if let Some(group) = self.groups.iter_mut().rev().find(has_space) {
            group.hedge_age = group.hedge_age.min(hedge_age);
            group.byte_count += length;
            return group.requests.push(request);
        }
        let (requests, byte_count) = (vec![request], BUNDLE_OVERHEAD_BYTES + length);
        self.groups.push(RequestGroup {
            replica,
            hedge_age,
            requests,
            byte_count,
            is_closed: is_alone,
        });
    }
}

impl Terminal {
    /// Lets the terminal bundle its own requests. Its driver must then serve
    /// [`Self::get_group_deadline`], as it must for requests without a signature.
    pub fn enable_bundles(&mut self, policy: BundlePolicy) {
        self.bundler.policy = Some(policy);
    }

    /// Returns whether so many requests are in flight that [`Self::enable_bundles`] would have an effect.
    pub(crate) fn needs_bundles(&self) -> bool {
        self.bundler.policy.is_none()
            && self.submissions.len() >= 2 * BundlePolicy::default().in_flight_ratio
    }

    /// Only what this process has created for its own key is signed again.
    pub(super) fn can_sign(&self, request: &Request) -> bool {
        request.is_local() && request.id.terminal == self.public_key
    }

    /// Moves the requests that need a signature, or that should wait for others, out of the outputs.
    pub(super) fn hold_requests(&mut self) {
        let has_backlog = self.bundler.held_count > 0
            || self.bundler.get_target_count(self.submissions.len()) > 1;
        let holds_signed =
            has_backlog && self.bundler.policy.is_some_and(|policy| policy.holds_signed_requests);
        let mut outputs = std::mem::take(&mut self.router.outputs);
        outputs.retain(|output| {
            let &Output::Send { replica, message: ClientMessage::Request(ref request), hedge_age } =
                output
            else {
                return true;
            };
            let can_bundle = self.bundler.policy.is_some() && request.operation.can_be_bundled();
            let is_held =
                self.can_sign(request) && ((can_bundle && holds_signed) || !is_signed(request));
            if is_held {
                self.bundler.hold_request(replica, request.clone(), hedge_age, !can_bundle);
            }
            !is_held
        });
        self.router.outputs = outputs;
    }

    /// Returns when to call [`Self::take_groups`], after [`Self::drain_outputs`]. It may be in the past.
    pub fn get_group_deadline(&self) -> Option<Micros> {
        let Bundler { policy, held_count, released_at, .. } = self.bundler;
        let is_short = held_count < self.bundler.get_target_count(self.submissions.len());
        let policy = policy.filter(|_| is_short);
        (held_count > 0).then(|| policy.map_or(0, |policy| released_at + policy.max_interval))
    }

    /// Returns the held requests if they are due. The driver signs and sends each group.
    pub fn take_groups(&mut self, now: Micros) -> Vec<RequestGroup> {
        if self.get_group_deadline().is_none_or(|deadline| now < deadline) {
            return Vec::new();
        }
        (self.bundler.held_count, self.bundler.released_at) = (0, now);
        let mut groups = std::mem::take(&mut self.bundler.groups);
        groups.retain_mut(|group| {
            group.requests.retain(|request| {
                self.submissions.range(create_ticket_range(request.digest)).next().is_some()
            });
            !group.requests.is_empty()
        });
        groups
    }

    /// Sends the requests of `group` that have their own signatures, and ends the others.
    pub fn handle_signer_failure(&mut self, group: RequestGroup, error: &SignerError) {
        for request in group.requests {
            if is_signed(&request) {
                let (replica, hedge_age) = (group.replica, group.hedge_age);
                self.bundler.hold_request(replica, request, hedge_age, true);
                continue;
            }
            let submissions = self.submissions.range(create_ticket_range(request.digest));
            for ticket in Vec::from_iter(submissions.map(|(&ticket, _)| ticket)) {
                self.complete_submission(ticket, Completion::SignerFailure(error.clone()));
            }
        }
    }

    /// Sends the request `digest` to `replica` once more, alone.
    pub(super) fn handle_declined_bundle(
        &mut self,
        replica: ReplicaId,
        digest: wulan_types::Digest,
    ) {
        for ticket in self.list_tickets(digest, replica) {
            let Some(submission) = self.submissions.get_mut(&ticket) else { continue };
            let is_first = !submission.declining_replicas.contains(replica);
            submission.declining_replicas.insert(replica);
            if let ClientMessage::Request(request) = submission.message.clone()
                && is_first
                && self.bundler.policy.is_some()
                && self.can_sign(&request)
            {
                wulan_types::mark_coverage("declined_payment_is_sent_alone", true);
                self.bundler.hold_request(replica, request, None, true);
            }
        }
    }
}
