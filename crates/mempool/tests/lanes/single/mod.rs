//! Rules that one mempool follows. It is replica 0 of 4, so 2 acks certify weakly and 3 make
//! a batch available. Until it gets a configuration, that also certifies the batch.

mod acks;
mod announcements;
mod entry_queue;
mod exemptions;
mod fetches;
mod keys;
mod production;
mod proposals;
mod shards;

use std::sync::Arc;

use wulan_mempool::{
    DeliveryTag, FetchRange, LaneProgress, LaneStatus, Mempool, MempoolConfig, Message, Output,
};
use wulan_types::testing::TestCluster;
use wulan_types::{
    AccountId, Approval, Author, Availability, BankId, Batch, BatchId, ConsortiumAction,
    ConsortiumProposal, ConsortiumRequest, Control, Cut, Digest, Environment, EpochConfiguration,
    LinkMeasurement, MILLISECOND, Micros, Operation, Recipients, Refusal, ReplicaId, Request,
    SECOND, SEQUENCE_BITS, Tip, TipMode,
};

use crate::cluster::create_configuration;

struct Fixture {
    keys: TestCluster,
    mempool: Mempool,
    peer_table: wulan_types::PeerTable,
    now: Micros,
    request_count: u64,
    /// They resolve the tags of acks.
    logged_ids: Vec<BatchId>,
}

/// The outputs of one iteration, by kind.
#[derive(Default)]
struct IterationOutputs {
    persisted: Vec<BatchId>,
    verified: Vec<BatchId>,
    /// As the first recipient is told.
    acked: Vec<BatchId>,
    unresolved_lanes: Vec<ReplicaId>,
    announcements: Vec<(ReplicaId, wulan_mempool::TaggedAcks)>,
    generation_digest: Option<u64>,
    /// For replica 0, if the mempool is another member's.
    acks_to_first: Vec<Message>,
    party_copies: Vec<(Recipients, Vec<Request>)>,
    sealed: Vec<Arc<Batch>>,
    sent: Vec<BatchId>,
    fetched: Vec<FetchRange>,
    declined_count: usize,
    forwards: Vec<(Recipients, Vec<Request>)>,
}

impl Fixture {
    fn new(config: MempoolConfig) -> Self {
        let keys = TestCluster::new(4);
        Self {
            peer_table: wulan_types::PeerTable::new(keys.genesis.members.len()),
            mempool: Mempool::new(keys.create_keyring(0), config, &[]),
            keys,
            now: SECOND,
            request_count: 0,
            logged_ids: Vec::new(),
        }
    }

    fn create_request(&mut self) -> Request {
        self.request_count += 1;
        let operation = Operation::Balance { account: AccountId { bank: BankId(0), number: 0 } };
        let signer = self.keys.create_signer("terminal", 0, 0);
        Request::sign(
            &*signer,
            &self.keys.committee.cluster_id,
            self.request_count,
            operation,
            &[0; 900],
        )
        .expect("the request is small")
    }

    fn create_batch(&mut self, lane: ReplicaId, parent: Tip) -> Arc<Batch> {
        let requests = vec![self.create_request()];
        Arc::new(Batch::sign(&self.keys.create_keyring(lane), parent, 0, Vec::new(), requests))
    }

    fn receive_ack(&mut self, from: ReplicaId, id: BatchId) {
        self.receive_ack_of_author(from.into(), id);
    }

    fn receive_ack_of_author(&mut self, author: Author, id: BatchId) {
        let message = Message::from_acks(vec![id], author.incarnation, LaneStatus::default());
        self.mempool.handle_message(self.now, author, message);
    }

    /// Receives a batch from its owner, and takes it through disk and verification.
    fn store_batch(&mut self, batch: &Arc<Batch>) -> IterationOutputs {
        self.mempool.handle_batch(self.now, batch.id.lane.into(), batch.clone());
        self.run_iteration(0);
        self.mempool.handle_batch_synced(self.now, batch.id);
        self.mempool.handle_batch_verified(self.now, batch.id, true);
        self.run_iteration(10 * MILLISECOND)
    }

    /// Fetches `batch` and reports its delivery, so that only the quota limits `from`.
    fn fetch_batch(&mut self, from: ReplicaId, batch: &Batch) {
        self.mempool.handle_message(self.now, from.into(), create_fetch(batch.id));
        self.report_delivery(from, batch);
    }

    fn report_delivery(&mut self, from: ReplicaId, batch: &Batch) {
        let mut message = Message::from_acks(Vec::new(), 0, LaneStatus::default());
        if let Message::Acks { deliveries, .. } = &mut message {
            deliveries.push(DeliveryTag::new(batch));
        }
        self.mempool.handle_message(self.now, from.into(), message);
    }

    fn can_vote(&mut self, cut: &Cut) -> bool {
        self.mempool.check_cut(self.now, cut) == Availability::Stored
    }

    fn advance_lane(&mut self, lane: usize, executed: Tip, is_closed: bool) {
        let mut progress = [LaneProgress::default(); 4];
        progress[lane] = LaneProgress { executed, is_closed };
        self.mempool.advance_lanes(self.now, &progress);
    }

    fn run_iteration(&mut self, delay: Micros) -> IterationOutputs {
        self.now += delay;
        self.mempool.poll(self.now, &mut self.peer_table);
        let mut ack_recipient = None;
        let mut outputs = IterationOutputs::default();
        for output in self.mempool.take_outputs() {
            match output {
                Output::Persist(batch) => {
                    outputs.persisted.push(batch.id);
                    self.logged_ids.push(batch.id);
                }
                Output::CancelVerification(_) => {}
                Output::Verify(batch) => outputs.verified.push(batch.id),
                Output::Sealed(batch) => outputs.sealed.push(batch),
                Output::SendBatch { batch, .. } => outputs.sent.push(batch.id),
                Output::Send {
                    to: Recipients::One(peer @ 1..),
                    message: Message::Acks { acks, tags, unresolved_lanes, .. },
                } if *ack_recipient.get_or_insert(peer) == peer => {
                    outputs.acked.extend(acks);
                    outputs.acked.extend(tags.list_tags().map(|tag| {
                        *self
                            .logged_ids
                            .iter()
                            .find(|id| tag.matches_digest(&id.digest))
                            .expect("an acked batch is logged")
                    }));
                    outputs.unresolved_lanes.extend(unresolved_lanes);
                }
                Output::Send {
                    to: Recipients::One(peer),
                    message: Message::Announcements { tags, generation_digest, .. },
                } => {
                    outputs.announcements.push((peer, tags));
                    outputs.generation_digest = Some(generation_digest);
                }
                Output::Send { message: Message::Fetch(ranges), .. } => {
                    outputs.fetched.extend(ranges)
                }
                Output::Send { to, message: Message::Forward { requests, .. } } => {
                    outputs.forwards.push((to, requests))
                }
                Output::Send { message: Message::Decline { .. }, .. } => {
                    outputs.declined_count += 1
                }
                Output::Send {
                    to: Recipients::One(0),
                    message: message @ Message::Acks { .. },
                } => outputs.acks_to_first.push(message),
                Output::Send { to, message: Message::PartyCopies { requests, .. } } => {
                    outputs.party_copies.push((to, requests))
                }
                Output::Code(task) => self.mempool.handle_coding_result(self.now, task.run_task()),
                _ => {}
            }
        }
        outputs
    }
}

fn create_cut(id: BatchId) -> Cut {
    let mut tips = vec![Tip::default(); 4];
    tips[usize::from(id.lane)] = id.get_tip();
    Cut { tips, ..Cut::default() }
}

fn create_fetch(tip: BatchId) -> Message {
    Message::Fetch(vec![FetchRange { tip, above_position: 0, needs_full_form: false }])
}
