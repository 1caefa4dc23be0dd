//! `flood`: valid and invalid traffic of every kind that costs its receiver work. `flood_valid`
//! leaves out the invalid request signatures, so that receivers have no proof to suspend it.

use std::sync::Arc;

use rand::RngExt;
use wulan_consensus::{Message, Status};
use wulan_mempool::{FetchRange, Message as MempoolMessage};
use wulan_replica::{Action, HeightSignature, PeerMessage, TransferRequest};
use wulan_types::{
    Batch, BatchId, Height, MILLISECOND, Micros, Recipients, Record, Request, Tip, Vote,
};

use super::attacker::Attacker;
use crate::scenario::FaultKind;

const REMITTANCE_BYTES: usize = 900;

/// How much a flooding replica broadcasts.
#[derive(Debug, Clone, Copy)]
pub struct FloodRate {
    pub interval: Micros,
    /// The messages in each interval, and the requests in each message that has any.
    pub message_count: usize,
}

impl FloodRate {
    /// 16,000 broadcasts and 50 MB a second for each peer, which is more than a link carries.
    pub const UNLIMITED: Self = Self { interval: MILLISECOND, message_count: 16 };
}

pub(super) struct Flooder {
    pub next_burst_at: Micros,
    rate: FloodRate,
    /// Invalid and valid requests. They are reused, so that signing does not limit the rate.
    requests: [Vec<Request>; 2],
    latest_vote: Option<Vote>,
    latest_batch: Option<Arc<Batch>>,
    foreign_batch: Option<BatchId>,
    height: Height,
}

impl Flooder {
    pub fn new(rate: FloodRate) -> Self {
        Self {
            next_burst_at: 0,
            rate,
            requests: Default::default(),
            latest_vote: None,
            latest_batch: None,
            foreign_batch: None,
            height: 0,
        }
    }

    pub fn add_traffic(&mut self, now: Micros, attacker: &mut Attacker, actions: &mut Vec<Action>) {
        actions.iter().for_each(|action| self.observe_action(attacker, action));
        if now < self.next_burst_at {
            return;
        }
        self.next_burst_at = now + self.rate.interval;
        for (requests, is_valid) in self.requests.iter_mut().zip([false, true]) {
            requests.resize_with(self.rate.message_count, || {
                attacker.create_request(REMITTANCE_BYTES, is_valid)
            });
        }
        let messages = (0..self.rate.message_count).filter_map(|_| self.create_message(attacker));
        actions.extend(messages.map(|message| Action::Send { to: Recipients::AllPeers, message }));
    }

    fn observe_action(&mut self, attacker: &Attacker, action: &Action) {
        match action {
            Action::Send {
                message: PeerMessage::Consensus { message: Message::Vote(vote), .. },
                ..
            } => {
                self.latest_vote = Some(vote.value);
            }
            Action::Send { message: PeerMessage::Batch(batch), .. }
                if batch.id.lane == attacker.keyring.own_id =>
            {
                self.latest_batch = Some(batch.clone());
            }
            Action::Append(Record::Batch(batch)) if batch.id.lane != attacker.keyring.own_id => {
                self.foreign_batch = Some(batch.id);
            }
            Action::Certified(block) => self.height = block.certificate.header.height,
            _ => {}
        }
    }

    fn create_message(&self, attacker: &mut Attacker) -> Option<PeerMessage> {
        let (digest, number) = (attacker.sample_digest(), attacker.rng.random::<u64>());
        // Near distances stay within the receivers' windows, and far ones test their limits.
        let distance = 1 + (number >> attacker.rng.random_range(20..64));
        let is_valid = number % 2 == 1 || attacker.has_fault(FaultKind::FloodValid);
        let requests = || self.requests[usize::from(is_valid)].clone();
        let keyring = &attacker.keyring;
        Some(match attacker.rng.random_range(0..12) {
            0 => PeerMessage::Batch(self.latest_batch.clone()?),
            // Far ahead of the real chain, so that it is no evidence of a fork.
            1 => {
                let position = self
                    .latest_batch
                    .as_ref()?
                    .id
                    .position
                    .checked_add((1 << 24) + (number >> 28))
                    .filter(|&position| position < u64::MAX)?;
                PeerMessage::Batch(Arc::new(Batch::sign(
                    keyring,
                    Tip { position, digest },
                    0,
                    Vec::new(),
                    requests(),
                )))
            }
            2 => PeerMessage::Mempool(MempoolMessage::Forward {
                sequence_number: number,
                requests: requests(),
            }),
            3 => PeerMessage::Mempool(MempoolMessage::Fetch(vec![FetchRange {
                needs_full_form: true,
                tip: self.foreign_batch?,
                above_position: 0,
            }])),
            4 => {
                let known = self.foreign_batch?;
                let acks = vec![BatchId { position: known.position + distance, digest, ..known }];
                super::withholding::create_false_acks(acks, attacker.incarnation)
            }
            selector @ (5 | 6) => {
                let mut vote = self.latest_vote?;
                let field = if selector == 5 { &mut vote.view } else { &mut vote.epoch };
                *field = field.wrapping_add(distance);
                PeerMessage::Consensus {
                    epoch: vote.epoch,
                    message: Message::Vote(keyring.sign_value(vote)),
                }
            }
            7 => {
                let Vote { epoch, view, .. } = self.latest_vote?;
                let status = Status {
                    view,
                    is_active: false,
                    is_stalled: true,
                    committed_slot: 0,
                    decided_slots: Vec::new(),
                };
                PeerMessage::Consensus { epoch, message: Message::Status(status) }
            }
            8 => PeerMessage::HeaderSignature(HeightSignature {
                height: self.height + distance,
                digest,
                signature: Default::default(),
            }),
            9 => PeerMessage::HandshakeRequest { nonce: digest },
            10 => PeerMessage::Resume,
            _ => {
                let request = TransferRequest::Metadata {
                    first_height: 1 + number % self.height.max(1),
                    count: 64,
                    with_results: true,
                };
                PeerMessage::TransferRequest { id: number, request }
            }
        })
    }
}
