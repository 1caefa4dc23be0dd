//! Handles the executor's messages, and keeps its view of the orderer current.

use wulan_mempool::Message as MempoolMessage;
use wulan_types::{
    Control, MILLISECOND, Micros, Observation, Record, Refusal, ReplicaId, Replication, Request,
    SECOND,
};

use crate::executor::{
    Conditions, Forward, Input, LedgerSummary, Output, Submission, count_request_bytes,
};
use crate::idle::has_idle_peer;
use crate::{Action, ExecutorInput, Orderer, PeerMessage};

/// An answer that a later block can contradict covers all receipts that are older than this.
const MAX_STALENESS: Micros = 3 * SECOND;
/// Terminals are redirected while f + 1 peers are further ahead than both of these.
const MAX_LAG: Micros = 200 * MILLISECOND;
const MIN_LAG_BLOCK_COUNT: u64 = 4;
/// How often a request of one peer's declined forwards is verified.
const SAMPLE_INTERVAL: Micros = 10 * MILLISECOND;

impl Orderer {
    pub(super) fn handle_executor_output(&mut self, output: Output) {
        let now = self.context.now;
        match output {
            Output::Committed(committed) => self.log_block(*committed),
            Output::Speculated(block, digest) => self.send_masked_signature(&block, digest),
            Output::Summary(summary) => self.set_summary(*summary),
            Output::Submissions(submissions) => self.submit_requests(submissions),
            Output::Forward { forward, sample } => self.handle_forward(forward, sample),
            Output::TerminalTime(time) => {
                self.mempool.submit_control(now, Control::TerminalTime(time))
            }
            Output::RequestLatency(latency_us) => {
                let own_bank = self.context.keyring.get_own_bank();
                let is_refusing = self.admission.refused_banks.contains(own_bank.0);
                let observation = Observation::RequestLatency { latency_us, is_refusing };
                self.monitor.record_observation(now, observation)
            }
            Output::IncompleteAnswer(answer) => {
                self.history.complete_answer(&mut self.context, answer)
            }
            Output::Status(status) => self.service_status = status,
            Output::Stop(reason) => self.context.stop_replica(reason),
        }
    }

    pub(super) fn set_summary(&mut self, summary: LedgerSummary) {
        self.summary = summary;
        self.publish_keys();
    }

    pub(super) fn publish_keys(&mut self) {
        if let Some(keys) = self.summary.new_keys.take().filter(|_| !self.context.is_observer()) {
            self.key_index.add_keys(&mut self.context, keys);
        }
    }

    fn submit_requests(&mut self, submissions: Vec<Submission>) {
        let (now, mut refusals) = (self.context.now, Vec::new());
        for Submission { request, bank, is_administration, repeating_connection } in submissions {
            self.handled_submission_bytes += count_request_bytes(&request) as u64;
            let digests = Vec::from_iter(request.list_payments().iter().map(|own| own.digest));
            let result = match is_administration {
                true => self.mempool.submit_administration(now, bank, request),
                false => self.mempool.submit_request(now, bank, request),
            };
            for digest in digests {
                match (result, repeating_connection) {
                    (Ok(()), _) => self.monitor.record_observation(now, Observation::Offered),
                    (Err(reason), Some(connection)) => {
                        self.context.send_refusal(connection, digest, reason)
                    }
                    (Err(reason), None) => refusals.push((digest, reason)),
                }
            }
        }
        if !refusals.is_empty() {
            self.context.send_input(Input::Refusals(refusals));
        }
    }

    /// Passes the admission controller's decisions to the driver and to the executor.
    pub(super) fn update_admission(&mut self) {
        let block_count = (MAX_LAG / self.get_block_interval().max(1)).max(MIN_LAG_BLOCK_COUNT);
        let context = &mut self.context;
        let is_lagging = context.is_cluster_above(self.certifier.certified_height + block_count);
        self.mempool.update_inputs(|inputs| inputs.is_lagging = is_lagging);
        let validity = context.genesis.parameters.validity_after_us;
        let (admission, expired) =
            self.mempool.update_admission(self.state.ledger_time.saturating_sub(validity));
        if std::mem::replace(&mut self.admission, admission) != admission {
            context.actions.push(Action::SetAdmission(admission));
        }
        if !expired.is_empty() {
            let refusals = expired.into_iter().map(|digest| (digest, Refusal::Busy));
            context.send_input(Input::Refusals(refusals.collect()));
        }
    }

    /// Declines `forward` if none of its requests can execute.
    fn handle_forward(&mut self, forward: Forward, sample: Option<Box<Request>>) {
        let Forward { author, sequence_number, requests } = forward;
        let (now, from) = (self.context.now, author.member);
        if !self.is_link_current(author) {
            return;
        }
        let Some(request) = sample.filter(|_| requests.is_empty()) else {
            let forward = MempoolMessage::Forward { sequence_number, requests };
            return self.mempool.handle_message(now, author, forward);
        };
        let decline = MempoolMessage::Decline { sequence_number };
        self.context.send_to_peer(from, PeerMessage::Mempool(decline));
        // A sample is still verified, because the driver suspends the sender of an invalid one.
        let peer = self.context.peers.get_peer_mut(from);
        if peer.sampled_request.is_none() && peer.sample_limit.try_pass(now, SAMPLE_INTERVAL) {
            peer.sampled_request = Some(request.digest);
            self.context.actions.push(Action::VerifyForward { from, requests: vec![*request] });
        }
    }

    /// Queues the valid `requests` of a forward of `from`, unless they are only a sample.
    pub(super) fn handle_forward_verified(&mut self, from: ReplicaId, mut requests: Vec<Request>) {
        let sampled_request = &mut self.context.peers.get_peer_mut(from).sampled_request;
        let is_sample = |digest: &mut _| requests.iter().all(|request| request.digest == *digest);
        if sampled_request.take_if(is_sample).is_some() {
            requests.clear();
        }
        self.mempool.handle_forward_verified(self.context.now, from, requests)
    }

    /// Returns the time until which the certified blocks cover all receipts but the latest.
    pub(super) fn get_current_until(&self) -> Micros {
        // An idle replica seals few batches, and relies on its peers' claims in between.
        let caught_up_at = self.caught_up_at.filter(|_| self.is_serving());
        caught_up_at.map_or(0, |time| time.max(self.idle.unoccupied_at) + MAX_STALENESS)
    }

    fn create_conditions(&self) -> Conditions {
        let context = &self.context;
        let is_following =
            context.is_observer() && !self.is_behind && !self.chain_check.is_unconfirmed;
        Conditions {
            is_serving: self.is_serving(),
            is_available: self.is_serving() || is_following,
            current_until: self.get_current_until(),
            clock_offset_us: context.environment.clock_offset_us,
            idle_ledger_time: self.idle.find_idle_ledger_time(),
            has_idle_peer: has_idle_peer(context),
            codes_batches: self.mempool.get_replication() != Replication::Full,
            tick_interval: context.get_tick_interval(),
            refused_banks: self.mempool.get_inputs().refused_banks.clone(),
            unavailable_heights: context.unavailable_heights.clone(),
            handled_submission_bytes: self.handled_submission_bytes,
        }
    }

    /// Ends a poll with the messages for the executor. They follow the poll's other actions, so
    /// that the driver has appended a block and stored a key change before a terminal learns of it.
    pub(super) fn flush_inputs(&mut self) {
        let context = &mut self.context;
        for action in &context.actions {
            if let Action::Append(Record::Batch(batch)) = action
                && !context.is_observer()
                && batch.requests.iter().any(|request| request.operation.get_reference().is_some())
            {
                context.executor_inputs.push(Input::LoggedBatch(batch.clone()));
            }
        }
        context
            .executor_inputs
            .extend(self.mempool.take_spreading_batches().into_iter().map(Input::SpreadingBatch));
        let conditions = self.create_conditions();
        if conditions != self.sent_conditions {
            self.context.send_input(Input::Conditions(conditions.clone().into()));
            self.sent_conditions = conditions;
        }
        let inputs = self.context.executor_inputs.drain(..);
        self.context.actions.extend(inputs.map(|input| Action::ToExecutor(ExecutorInput(input))));
    }
}
