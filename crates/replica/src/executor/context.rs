//! What all parts of the executor share.

use std::sync::Arc;

use wulan_types::{
    BankId, Committee, Digest, Genesis, Height, KeyHistory, Keyring, Micros, NO_REPLICA, Refusal,
    Request, ServerMessage,
};

use super::messages::{Conditions, ExecutorOutput, Output, Submission, count_request_bytes};
use crate::job::Task;
use crate::queries::SearchCache;
use crate::{Action, ConnectionId, Job, ReplicaConfig};

/// Requests are refused while the orderer has yet to handle this many bytes of them.
const MAX_UNHANDLED_BYTES: u64 = 64 << 20;

pub(crate) struct Context {
    pub now: Micros,
    /// Unix time minus `now`.
    pub clock_offset_us: i64,
    pub genesis: Arc<Genesis>,
    pub keyring: Keyring,
    pub key_history: Arc<KeyHistory>,
    pub own_bank: Option<BankId>,
    pub config: ReplicaConfig,
    pub conditions: Conditions,
    pub certified_height: Height,
    pub certified_at: Micros,
    pub search_cache: SearchCache,
    pub actions: Vec<Action>,
    /// They leave as one message.
    pub submissions: Vec<Submission>,
    /// The total size of all submissions.
    submitted_bytes: u64,
}

impl Context {
    pub fn new(orderer: &crate::context::Context) -> Self {
        Self {
            now: 0,
            clock_offset_us: 0,
            genesis: orderer.genesis.clone(),
            keyring: orderer.keyring.clone(),
            key_history: orderer.key_history.clone(),
            own_bank: orderer.own_bank,
            config: orderer.config.clone(),
            conditions: Conditions::default(),
            certified_height: 0,
            certified_at: 0,
            search_cache: SearchCache::default(),
            actions: Vec::new(),
            submissions: Vec::new(),
            submitted_bytes: 0,
        }
    }

    pub fn is_observer(&self) -> bool {
        self.keyring.own_id == NO_REPLICA
    }

    pub fn get_committee(&self) -> &Committee {
        &self.keyring.committee
    }

    pub fn get_unix_time(&self) -> Micros {
        self.now.saturating_add_signed(self.clock_offset_us)
    }

    pub fn send_output(&mut self, output: Output) {
        self.actions.push(Action::ToOrderer(ExecutorOutput(output)));
    }

    /// Precedes [`Self::submit_request`].
    pub fn require_submission_capacity(&self) -> Result<(), Refusal> {
        let byte_count = self.submitted_bytes - self.conditions.handled_submission_bytes;
        (byte_count < MAX_UNHANDLED_BYTES).then_some(()).ok_or(Refusal::Busy)
    }

    /// Asks the terminal to send each payment of `bundle` alone.
    pub fn decline_bundle(&mut self, connection: ConnectionId, bundle: &Request) {
        for payment in bundle.list_payments() {
            let (digest, notice) = (payment.digest, wulan_types::Notice::BundleDeclined);
            self.send_reply(connection, ServerMessage::Notice { digest, notice });
        }
    }

    pub fn submit_request(&mut self, submission: Submission) {
        self.submitted_bytes += count_request_bytes(&submission.request) as u64;
        self.submissions.push(submission);
    }

    /// Reverses [`Self::submit_request`] for all submissions of this poll.
    pub fn withdraw_submissions(&mut self) -> Vec<Submission> {
        let byte_count: usize =
            self.submissions.iter().map(|own| count_request_bytes(&own.request)).sum();
        self.submitted_bytes -= byte_count as u64;
        std::mem::take(&mut self.submissions)
    }

    pub fn send_reply(&mut self, connection: ConnectionId, message: ServerMessage) {
        self.actions.push(Action::Reply { connection, message });
    }

    pub fn send_refusal(&mut self, connection: ConnectionId, digest: Digest, reason: Refusal) {
        self.send_reply(connection, ServerMessage::Refusal { digest, reason });
    }

    pub fn run_task(&mut self, task: Task) {
        self.actions.push(Action::Run(Job(task)));
    }
}
