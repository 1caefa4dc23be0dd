//! Records when a sample of the requests passes each milestone on this replica.
//!
//! All replicas sample the same requests, so their traces can be joined. A trace file is a
//! concatenation of Borsh-encoded [`RequestTrace`] records.

use std::collections::{BTreeMap, HashMap};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use wulan_consensus::Message;
use wulan_replica::{Action, Event, PeerMessage};
use wulan_types::{
    Batch, Block, Digest, Entry, Epoch, Micros, Record, ReplicaId, Request, SECOND, Slot, VoteKind,
};

/// One request in 16 has a key below this.
pub const SAMPLED_KEY_LIMIT: TraceKey = TraceKey::MAX / 16;
/// The most unfinished traces in each of the two generations, about 10 MB.
const MAX_TRACE_COUNT: usize = 65_536;
const MAX_SLOT_COUNT: usize = 4_096;
/// A request that takes less than this keeps all its milestones.
const GENERATION_DURATION: Micros = 5 * SECOND;

/// The first 8 bytes of a request's digest, as a little-endian integer.
pub type TraceKey = u64;
/// Unix times by [`Milestone`]. Zero means that it was not observed.
pub type MilestoneTimes = [Micros; STAGE_NAMES.len()];

/// A point on the path of a request. Unless stated, it is on the entry replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Milestone {
    /// On the terminal.
    Sent,
    Received,
    Verified,
    Admitted,
    /// On the lane's owner: a forwarded request is verified again and queued.
    Forwarded,
    /// On the lane's owner.
    Sealed,
    /// On the lane's owner.
    BatchSent,
    /// On the leader.
    BatchReceived,
    /// On the leader: the proposal is sent.
    Proposed,
    ProposalReceived,
    Voted,
    /// The start of the loop iteration that passes the committed cut to the executor.
    Committed,
    Executed,
    HeaderSigned,
    Certified,
    Replied,
    /// On the terminal: the receipt is verified.
    Answered,
}

/// The name of the stage that ends at each [`Milestone`].
pub const STAGE_NAMES: [&str; Milestone::Answered as usize + 1] = [
    "send_lag",
    "to_entry",
    "verification",
    "admission",
    "forward",
    "seal",
    "batch_sync",
    "to_leader",
    "proposal",
    "to_voter",
    "vote",
    "commit",
    "execution",
    "block_sync",
    "certificate",
    "reply",
    "to_terminal",
];

/// What one replica observed of one request, as its entry replica, lane owner or leader.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RequestTrace {
    pub key: TraceKey,
    pub created_at: Micros,
    pub times: MilestoneTimes,
}

impl RequestTrace {
    /// Lists the name and the duration of each stage that ends at an observed milestone. A stage
    /// includes the preceding ones that ended on other replicas.
    pub fn list_stages(&self) -> impl Iterator<Item = (&'static str, Micros)> {
        let mut observed = STAGE_NAMES.into_iter().zip(self.times).filter(|&(_, time)| time != 0);
        let mut previous = observed.next().map_or(0, |(_, time)| time);
        observed.map(move |(name, time)| {
            let duration = time.saturating_sub(previous);
            previous += duration;
            (name, duration)
        })
    }
}

fn get_sampled_key(digest: &Digest) -> Option<TraceKey> {
    Some(TraceKey::from_le_bytes(*digest.0.first_chunk()?)).filter(|&key| key < SAMPLED_KEY_LIMIT)
}

/// Keeps the earliest observation of each milestone.
pub fn merge_times(times: &mut MilestoneTimes, other: &MilestoneTimes) {
    times.iter_mut().zip(other).for_each(|(time, &other)| keep_earliest(time, other));
}

fn keep_earliest(time: &mut Micros, other: Micros) {
    if other != 0 && (*time == 0 || other < *time) {
        *time = other;
    }
}

#[derive(Default)]
struct Generation {
    requests: HashMap<TraceKey, MilestoneTimes>,
    slots: BTreeMap<(Epoch, Slot), MilestoneTimes>,
}

#[derive(Default)]
struct State {
    /// The newer one first. Dropping the older one forgets what never finished.
    generations: [Generation; 2],
    rotated_at: Micros,
    finished: Vec<RequestTrace>,
}

impl State {
    fn take_request(&mut self, key: TraceKey) -> MilestoneTimes {
        let mut times = MilestoneTimes::default();
        let parts = self.generations.iter_mut().filter_map(|part| part.requests.remove(&key));
        parts.for_each(|part| merge_times(&mut times, &part));
        times
    }

    fn finish_trace(&mut self, key: TraceKey, entry: &Entry, times: MilestoneTimes) {
        if self.finished.len() < MAX_TRACE_COUNT {
            self.finished.push(RequestTrace { key, created_at: entry.id.created_at, times });
        }
    }
}

/// Derives the milestones from a replica's events and actions. All times are Unix times.
pub struct Tracer {
    own_id: ReplicaId,
    state: Mutex<State>,
}

impl Tracer {
    /// Creates the tracer of the replica `own_id`.
    pub fn new(own_id: ReplicaId) -> Self {
        Self { own_id, state: Mutex::default() }
    }

    /// Records that the request `digest` reached `milestone`. `get_time` runs only for a sample.
    pub fn record_request(
        &self,
        milestone: Milestone,
        digest: &Digest,
        get_time: impl FnOnce() -> Micros,
    ) {
        let Some(key) = get_sampled_key(digest) else { return };
        let time = get_time();
        let requests = &mut self.state.lock().generations[0].requests;
        if requests.len() < MAX_TRACE_COUNT {
            keep_earliest(&mut requests.entry(key).or_default()[milestone as usize], time);
        }
    }

    fn record_requests(&self, milestone: Milestone, requests: &[Request], time: Micros) {
        for request in requests.iter().flat_map(Request::list_payments) {
            self.record_request(milestone, &request.digest, || time);
        }
    }

    fn record_batch(&self, milestone: Milestone, batch: &Batch, time: Micros) {
        if (batch.id.lane == self.own_id) != (milestone == Milestone::BatchReceived) {
            for request in batch.requests.iter() {
                self.record_request(milestone, &request.digest, || time);
            }
        }
    }

    fn record_slot(&self, milestone: Milestone, slot: (Epoch, Slot), time: Micros) {
        let slots = &mut self.state.lock().generations[0].slots;
        if slots.len() < MAX_SLOT_COUNT {
            keep_earliest(&mut slots.entry(slot).or_default()[milestone as usize], time);
        }
    }

    /// Observes an event that the replica handles at `time`.
    pub fn observe_event(&self, time: Micros, event: &Event) {
        match event {
            Event::Request { request, .. } => {
                self.record_requests(Milestone::Admitted, std::slice::from_ref(request), time)
            }
            Event::ForwardVerified { requests, .. } => {
                self.record_requests(Milestone::Forwarded, requests, time)
            }
            Event::Peer { message: PeerMessage::Batch(batch), .. } => {
                self.record_batch(Milestone::BatchReceived, batch, time)
            }
            Event::Peer {
                message: PeerMessage::Consensus { epoch, message: Message::Proposal(proposal) },
                ..
            } => {
                let slot = (*epoch, proposal.vote.value.slot);
                self.record_slot(Milestone::ProposalReceived, slot, time)
            }
            _ => {}
        }
    }

    /// Observes an action of the poll that ran from `started_at` to `time`.
    pub fn observe_action(&self, started_at: Micros, time: Micros, action: &Action) {
        match action {
            Action::Append(Record::Batch(batch)) => {
                self.record_batch(Milestone::Sealed, batch, time)
            }
            Action::Append(Record::Block(block)) => {
                let slot = (block.header.epoch, block.header.slot);
                self.record_slot(Milestone::Executed, slot, time);
            }
            Action::ToExecutor(input) => {
                if let Some(slot) = input.get_committed_slot() {
                    self.record_slot(Milestone::Committed, slot, started_at)
                }
            }
            Action::Send { message, .. } => self.observe_sent_message(time, message),
            Action::Certified(certified) => self.finish_block(time, &certified.block),
            _ => {}
        }
    }

    fn observe_sent_message(&self, time: Micros, message: &PeerMessage) {
        match message {
            PeerMessage::Batch(batch) => self.record_batch(Milestone::BatchSent, batch, time),
            PeerMessage::Consensus { epoch, message: Message::Proposal(proposal) }
                if proposal.vote.signer == self.own_id =>
            {
                self.record_slot(Milestone::Proposed, (*epoch, proposal.vote.value.slot), time)
            }
            PeerMessage::Consensus { epoch, message: Message::Vote(vote) }
                if vote.value.kind == VoteKind::Prepare =>
            {
                self.record_slot(Milestone::Voted, (*epoch, vote.value.slot), time)
            }
            PeerMessage::HeaderSignature(signature) => {
                self.record_slot(Milestone::HeaderSigned, get_height_key(signature.height), time)
            }
            _ => {}
        }
    }

    /// Finishes the traces of `block`, except those that still wait for [`Self::record_reply`].
    fn finish_block(&self, time: Micros, block: &Block) {
        let (state, header) = (&mut *self.state.lock(), &block.header);
        let mut block_times = MilestoneTimes::default();
        for slot in [(header.epoch, header.slot), get_height_key(header.height)] {
            let parts = state.generations.iter_mut().filter_map(|part| part.slots.remove(&slot));
            parts.for_each(|part| merge_times(&mut block_times, &part));
        }
        block_times[Milestone::Certified as usize] = time;
        let proposed_at = block_times[Milestone::Proposed as usize];
        for entry in block.entries.iter().filter(|entry| !entry.is_generated()) {
            let Some(key) = get_sampled_key(&entry.request_digest) else { continue };
            let mut times = state.take_request(key);
            times[Milestone::Proposed as usize] = proposed_at;
            if proposed_at == 0 {
                times[Milestone::BatchReceived as usize] = 0;
            }
            if times[Milestone::Admitted as usize] != 0 {
                merge_times(&mut times, &block_times);
                state.generations[0].requests.insert(key, times);
            } else if times != MilestoneTimes::default() {
                state.finish_trace(key, entry, times);
            }
        }
        if time.abs_diff(state.rotated_at) >= GENERATION_DURATION {
            state.rotated_at = time;
            state.generations.swap(0, 1);
            state.generations[0].requests.clear();
            state.generations[0].slots.clear();
        }
    }

    /// Finishes the trace of `entry`, whose receipt was handed to its connection at `time`.
    pub fn record_reply(&self, time: Micros, entry: &Entry) {
        let Some(key) = get_sampled_key(&entry.request_digest) else { return };
        let state = &mut *self.state.lock();
        let mut times = state.take_request(key);
        if times[Milestone::Certified as usize] != 0 {
            times[Milestone::Replied as usize] = time;
            state.finish_trace(key, entry, times);
        }
    }

    /// Removes and returns the finished traces.
    pub fn take_traces(&self) -> Vec<RequestTrace> {
        std::mem::take(&mut self.state.lock().finished)
    }
}

/// A header's signature names no slot, so it is filed under an epoch that never starts.
fn get_height_key(height: u64) -> (Epoch, Slot) {
    (Epoch::MAX, height)
}
