//! The values that the thief forges. Each is a function of its position alone, so the statements
//! of different keys at different times agree.

use std::rc::Rc;
use std::sync::Arc;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use wulan_replica::{PeerMessage, TransferRequest};
use wulan_types::{
    AccountId, BankId, Batch, BatchId, BlockCertificate, BlockHeader, Committee, Cut, Digest,
    Epoch, Height, Keyring, Operation, ReplicaId, Request, SEQUENCE_BITS, Signable, SignatureSet,
    Slot, Tip, View, compute_summary_digest, get_incarnation, testing,
};

use super::MemberKey;
use crate::simulation::ChangeKind;
use crate::simulation::queue::{MachineIndex, UNIX_START};
use crate::simulation::world::World;

/// Forged batches have positions that are multiples of this.
pub(super) const FORGED_POSITION_STRIDE: u64 = 32;

/// What a forged message is about.
#[derive(Clone)]
pub(super) struct Subject {
    /// Gives the indexes.
    pub committee: Arc<Committee>,
    pub epoch: Epoch,
    pub view: View,
    pub slot: Slot,
    pub height: Height,
    /// The executed position of each lane.
    pub lane_positions: Rc<[u64]>,
    /// How many incarnations the sender claims beyond its own.
    incarnation_lead: u64,
    /// The message that is being answered.
    pub request: Option<Rc<PeerMessage>>,
}

impl Subject {
    /// Returns what the replica on machine `index` is about to order and execute.
    pub fn from_machine(world: &World, index: MachineIndex) -> Option<Self> {
        let status = world.machines[index].get_status(world.queue.now)?;
        let height = status.executed_height + 1;
        let (epoch, slot) = match world.invariants.get_block(height) {
            Some((block, _)) => (block.header.epoch, block.header.slot),
            None => world.invariants.get_next_slot(),
        };
        let own_committee = &world.machines[index].process.as_ref()?.committee;
        let is_latest = world.invariants.has_latest_seats(own_committee);
        let committee = Arc::clone(if is_latest { &world.keys.committee } else { own_committee });
        let get_position =
            |id: usize| status.members.get(id).map_or(0, |member| member.lane_position);
        let lane_positions = (0..committee.get_size()).map(get_position).collect();
        let view = status.view;
        Some(Self {
            committee,
            epoch,
            view,
            slot,
            height,
            lane_positions,
            incarnation_lead: 0,
            request: None,
        })
    }

    /// Returns a subject that is `lead` epochs, heights and incarnations later.
    pub fn sample_later(&self, rng: &mut ChaCha8Rng, lead: u64) -> Self {
        let (view, slot) = if lead == 0 { (self.view, self.slot) } else { (0, 1) };
        Self {
            epoch: self.epoch + lead,
            view: view + rng.random_range(0..2),
            slot: slot + rng.random_range(0..4),
            height: self.height + lead,
            incarnation_lead: lead,
            ..self.clone()
        }
    }

    /// Returns the subject of an answer to `request`.
    pub fn adopt_request(mut self, request: &PeerMessage) -> Self {
        use wulan_consensus::Message::Fetch;
        match *request {
            PeerMessage::Consensus { epoch, message: Fetch { slot, .. } } => {
                (self.epoch, self.slot) = (epoch, slot)
            }
            PeerMessage::TransferRequest {
                request:
                    TransferRequest::Metadata { first_height: height, .. }
                    | TransferRequest::Headers { last_height: height, .. },
                ..
            } => self.height = height,
            _ => {}
        }
        Self { request: Some(Rc::new(request.clone())), ..self }
    }
}

/// Creates the parts of one message.
pub(super) struct Forger<'a> {
    pub world: &'a World<'a>,
    pub node: wulan_types::NodeId,
    pub keyring: Keyring,
    pub subject: &'a Subject,
    active_keys: &'a [MemberKey],
    receivers: &'a [MachineIndex],
}

/// A node outside `committee` claims the index of a member.
pub(super) fn create_keyring(world: &World, committee: &Arc<Committee>, key: MemberKey) -> Keyring {
    let signer = world.keys.create_signer("signing", key.member, key.index);
    let own_id =
        committee.find_node(key.member).unwrap_or(key.member % committee.get_size() as ReplicaId);
    Keyring { committee: committee.clone(), own_id, signer }
}

impl<'a> Forger<'a> {
    pub fn new(
        world: &'a World<'a>,
        key: MemberKey,
        active_keys: &'a [MemberKey],
        receivers: &'a [MachineIndex],
        subject: &'a Subject,
    ) -> Self {
        let keyring = create_keyring(world, &subject.committee, key);
        Self { world, node: key.member, keyring, subject, active_keys, receivers }
    }

    /// Returns whether the thief may sign with `key`. A retired key is no fault only for a replica
    /// that knows of its retirement.
    pub fn holds_key(&self, key: MemberKey) -> bool {
        let bank = self.world.machines[usize::from(key.member)].bank;
        let may_return = self.world.plan.has_change(bank, |kind| kind == ChangeKind::Admission);
        let removal = self.world.invariants.removals.get(&key.member).filter(|_| !may_return);
        let knows_retirement = |&receiver: &MachineIndex| {
            let known_count = self.world.machines[receiver].known_change_count;
            self.world.get_pinned_index(receiver, key.member) > key.index
                || removal.is_some_and(|&number| known_count >= number)
        };
        self.active_keys.contains(&key)
            || (self.world.plan.thief.holds_all_faulty_keys
                && self.receivers.iter().all(knows_retirement))
    }

    /// Signs with every key of `epoch` that the thief holds.
    pub fn collect_signatures<T: Signable>(
        &self,
        epoch: Epoch,
        create_value: impl Fn(ReplicaId) -> T,
    ) -> SignatureSet {
        let committee = self.keyring.committee.get_at_epoch(epoch);
        let change_count = committee.get_change_count() as usize;
        let keys = committee.seats.iter().map(|seat| MemberKey {
            member: seat.node,
            index: self.world.invariants.get_key_index(seat.node, change_count),
        });
        let sign_value = |key: MemberKey| {
            let keyring = create_keyring(self.world, committee, key);
            (keyring.own_id, keyring.sign_value(create_value(keyring.own_id)).signature)
        };
        keys.filter(|&key| self.holds_key(key)).map(sign_value).collect()
    }

    pub fn get_own_position(&self) -> u64 {
        self.subject.lane_positions[usize::from(self.keyring.own_id)]
    }

    pub fn get_claimed_incarnation(&self) -> u64 {
        get_incarnation(self.get_own_position()) + self.subject.incarnation_lead
    }

    /// Returns a transfer whose terminal signature is zero.
    pub fn forge_request(&self) -> Request {
        let [from, to] = [0, 1].map(|bank| AccountId { bank: BankId(bank), number: 0 });
        let request = self.sign_request(0, Operation::Transfer { from, to, amount: 1 });
        let mut bytes = request.get_bytes().to_vec();
        bytes.last_chunk_mut::<64>().expect("a request ends with its signature").fill(0);
        Request::decode(bytes.into()).expect("only the signature has changed")
    }

    pub fn sign_request(&self, bank: ReplicaId, operation: Operation) -> Request {
        let terminal = self.world.keys.create_signer("terminal", bank, u32::MAX);
        Request::sign(&*terminal, &self.keyring.committee.cluster_id, UNIX_START, operation, &[])
            .expect("a request without remittance is within the size limit")
    }

    /// Returns a batch with [`Self::forge_request`]. No member's key signs its
    /// header, because the id covers the signature and must be the same for every sender.
    pub fn forge_batch(&self, lane: ReplicaId, position: u64) -> Arc<Batch> {
        let signer = self.world.keys.create_signer("signing", lane, u32::MAX);
        let keyring = Keyring { own_id: lane, signer, ..self.keyring.clone() };
        let parent = Tip { position: position.saturating_sub(1), digest: Digest::default() };
        Arc::new(Batch::sign(&keyring, parent, 0, Vec::new(), vec![self.forge_request()]))
    }

    /// Returns an empty fork of the sender's lane, or the first batch of a later incarnation.
    pub fn fork_own_lane(&self, rng: &mut ChaCha8Rng) -> Batch {
        let position = self.get_own_position().max(self.get_claimed_incarnation() << SEQUENCE_BITS);
        let parent = Tip { position, digest: Digest::default() };
        let timestamp = self.get_unix_time() + rng.random_range(0..2);
        Batch::sign(&self.keyring, parent, timestamp, Vec::new(), Vec::new())
    }

    /// Lists the forged batch of each lane that is `stride_count` strides ahead.
    pub fn list_forged_ids(&self, stride_count: u64) -> Vec<BatchId> {
        let forge_id = |(lane, position): (ReplicaId, &u64)| {
            let stride_index = position / FORGED_POSITION_STRIDE + stride_count;
            self.forge_batch(lane, stride_index * FORGED_POSITION_STRIDE).id
        };
        (0..).zip(&*self.subject.lane_positions).map(forge_id).collect()
    }

    pub fn get_unix_time(&self) -> wulan_types::Micros {
        UNIX_START + self.world.queue.now
    }

    /// Returns the empty cut, or one of forged batches.
    pub fn sample_cut(&self, rng: &mut ChaCha8Rng) -> Cut {
        if rng.random() {
            return Cut::default();
        }
        let tips = self.list_forged_ids(1).iter().map(BatchId::get_tip).collect();
        Cut {
            proposer: self.keyring.own_id,
            tips,
            closes_epoch: false,
            timestamp: self.get_unix_time(),
        }
    }

    /// Returns the chain's header at `height`, or one of the subject's epoch, with `cut` in place
    /// of its own, no batches and no net positions.
    pub fn forge_certificate(&self, height: Height, cut: &Cut) -> BlockCertificate {
        let Subject { epoch, slot, .. } = *self.subject;
        let mut header = match self.world.invariants.get_block(height) {
            Some((block, _)) => block.header.clone(),
            None => BlockHeader { epoch, slot, ..testing::create_header(height, &[]) },
        };
        header.cut_digest = cut.compute_digest();
        header.summary_digest = compute_summary_digest(&[], &[], None);
        let signatures = self.collect_signatures(header.epoch, |_| header.clone());
        BlockCertificate { header, signatures }
    }
}
