//! Writes the lanes of the thief's members in place of their processes.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;
use wulan_replica::PeerMessage;
use wulan_types::{
    AccountId, BankId, Batch, Control, Digest, Evidence, Operation, Tip, Vote, VoteKind,
};

use super::forger::{FORGED_POSITION_STRIDE, Forger, Subject, create_keyring};
use super::{MemberKey, Thief, list_receivers};
use crate::simulation::queue::{MachineIndex, UNIX_START};
use crate::simulation::world::World;

/// The most batches of one lane that wait for their execution.
const MAX_PENDING_COUNT: u64 = 8;
const EVIDENCE_PROBABILITY: f64 = 0.2;

#[derive(Default)]
pub(super) struct LaneWriter {
    /// The latest batch of each lane that the thief has taken over.
    tips: BTreeMap<MemberKey, Tip>,
    /// The latest batch that each Byzantine process has sent.
    process_tips: BTreeMap<MemberKey, Tip>,
    /// Whether a key has stopped being active. Its acks of forged batches may still count.
    has_lost_key: bool,
}

impl LaneWriter {
    pub fn retain_keys(&mut self, keys: &[MemberKey]) {
        self.has_lost_key |= self.tips.extract_if(.., |key, _| !keys.contains(key)).count() > 0;
    }

    /// Returns whether a message of the process with `key` would disturb the thief's lane.
    pub fn replaces_message(
        &mut self,
        key: MemberKey,
        lane: Option<wulan_types::ReplicaId>,
        message: &PeerMessage,
    ) -> bool {
        match message {
            PeerMessage::Batch(batch) if Some(batch.id.lane) == lane => {
                // The first one passes, so that the thief knows a tip to continue from.
                let tip = *self.process_tips.entry(key).or_insert(batch.id.get_tip());
                self.tips.contains_key(&key) && batch.id.position > tip.position
            }
            PeerMessage::Rejoin(_) => self.tips.contains_key(&key),
            _ => false,
        }
    }
}

impl Thief {
    /// Appends a batch to the lane of `key`, and acks it with all keys.
    pub(super) fn write_lane(
        &mut self,
        world: &mut World,
        key: MemberKey,
        receivers: &[MachineIndex],
        present: &Subject,
    ) {
        let Some(full_form_count) = self.strategy.full_form_count else { return };
        let Some(lane) = present.committee.find_node(key.member) else { return };
        let forger = Forger::new(world, key, &self.active_keys, receivers, present);
        let (writer, executed_position) = (&mut self.lane_writer, forger.get_own_position());
        let tip = writer.tips.entry(key).or_default();
        match writer.process_tips.get(&key) {
            Some(process_tip) => *tip = *process_tip.max(tip),
            None if world.stolen_keys.contains(&key) => {}
            None => return,
        }
        *tip = Tip { position: executed_position, digest: Digest::default() }.max(*tip);
        if tip.position >= executed_position + MAX_PENDING_COUNT {
            return;
        }
        let position = tip.position + 1;
        let batch = if writer.has_lost_key && position.is_multiple_of(FORGED_POSITION_STRIDE) {
            forger.forge_batch(lane, position)
        } else {
            let batch = create_valid_batch(&forger, &mut self.rng, *tip);
            *tip = batch.id.get_tip();
            Arc::new(batch)
        };
        let (id, compact_form) = (batch.id, batch.create_compact_form().map(Arc::new));
        let mut receivers = receivers.to_vec();
        receivers.shuffle(&mut self.rng);
        let (holders, others) = receivers.split_at(full_form_count.min(receivers.len()));
        self.deliver_message(world, key, holders, PeerMessage::Batch(batch.clone()), 0);
        let compact_form = PeerMessage::Batch(compact_form.unwrap_or(batch));
        self.deliver_message(world, key, others, compact_form, 0);
        for acker in self.active_keys.clone().into_iter().filter(|&acker| acker != key) {
            let receivers = list_receivers(world, acker);
            let acks = Forger::new(world, acker, &[], &receivers, present).create_acks(vec![id]);
            self.deliver_message(world, acker, &receivers, PeerMessage::Mempool(acks), 0);
        }
    }
}

fn create_valid_batch(forger: &Forger, rng: &mut ChaCha8Rng, parent: Tip) -> Batch {
    let (keyring, bank) = (&forger.keyring, forger.keyring.get_own_bank().0);
    let read = Operation::Balance { account: AccountId { bank: BankId(bank), number: 0 } };
    let evidence = rng.random_bool(EVIDENCE_PROBABILITY).then(|| forge_evidence(forger, rng));
    let sign_batch =
        if parent.position.is_multiple_of(2) { Batch::sign } else { Batch::sign_coded };
    sign_batch(
        keyring,
        parent,
        UNIX_START + forger.world.queue.now,
        evidence.flatten().map(Box::new).map(Control::Evidence).into_iter().collect(),
        vec![forger.sign_request(bank, read)],
    )
}

/// Returns two conflicting statements of a retired key about a time after its retirement.
fn forge_evidence(forger: &Forger, rng: &mut ChaCha8Rng) -> Option<Evidence> {
    let invariants = &forger.world.invariants;
    let (_, change) = invariants.key_changes.choose(rng)?;
    let (member, lane_position) =
        (change.members.choose(rng)?.get_bank(), change.get_lane_position());
    let member = invariants.get_bank_node(member.0);
    let index = invariants.get_key_index(member, change.number as usize).checked_sub(1)?;
    let key = Some(MemberKey { member, index }).filter(|&key| forger.holds_key(key))?;
    let keyring = create_keyring(forger.world, &forger.keyring.committee, key);
    let position = lane_position.checked_sub(1)? + rng.random_range(0..2);
    let [first, second] = [1, 2].map(|byte| Digest([byte; 32]));
    Some(if rng.random() {
        let sign_header =
            |digest| Batch::sign(&keyring, Tip { position, digest }, 0, vec![], vec![]).header;
        Evidence::Batches(sign_header(first), sign_header(second))
    } else {
        let vote = forger.create_vote(VoteKind::Prepare);
        let sign_vote = |digest| keyring.sign_value(Vote { digest, ..vote });
        Evidence::Votes(sign_vote(first), sign_vote(second))
    })
}
