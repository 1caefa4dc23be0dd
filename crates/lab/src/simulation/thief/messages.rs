//! One forgery for each kind of message. The matches are exhaustive, so a new kind needs one too.

use std::sync::Arc;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use strum::IntoEnumIterator;
use wulan_consensus::MessageKind as ConsensusKind;
use wulan_mempool::{
    FetchRange, LaneStatus, Message as MempoolMessage, MessageKind as MempoolKind,
};
use wulan_replica::{
    BlockMetadata, BlockResults, HandshakeAnswer, HeightSignature, PayloadKey, PeerMessage,
    PeerMessageKind, Progress, ReplicaState, TransferRequest, TransferRequestKind,
    TransferResponse, TransferResponseKind,
};
use wulan_types::{
    BatchId, BlockHeader, CertifiedChange, ClockReading, Cut, Digest, KeyChange, Payload, Rejoin,
    Signable, SnapshotCertificate, SnapshotManifest, VoteKind,
};

use super::forger::Forger;
use crate::simulation::queue::UNIX_START;

/// How many forged batches of each lane one message acks.
const ACKED_STRIDE_COUNT: u64 = 4;
/// The most genuine blocks that precede a forged one in a response.
const MAX_GENUINE_COUNT: u64 = 8;

/// A kind of message that wraps no further kinds.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    Peer(PeerMessageKind),
    Mempool(MempoolKind),
    Consensus(ConsensusKind),
    Request(TransferRequestKind),
    Response(TransferResponseKind),
}

impl Kind {
    pub fn list_all() -> impl Iterator<Item = Self> {
        PeerMessageKind::iter().flat_map(|kind| -> Vec<_> {
            match kind {
                PeerMessageKind::Mempool => MempoolKind::iter().map(Self::Mempool).collect(),
                PeerMessageKind::Consensus => ConsensusKind::iter().map(Self::Consensus).collect(),
                PeerMessageKind::TransferRequest => {
                    TransferRequestKind::iter().map(Self::Request).collect()
                }
                PeerMessageKind::TransferResponse => {
                    TransferResponseKind::iter().map(Self::Response).collect()
                }
                // Only a status depends on it.
                PeerMessageKind::ArchivedHeights => Vec::new(),
                _ => vec![Self::Peer(kind)],
            }
        })
    }

    /// Returns the kind that answers `message`, if that is a request.
    pub fn find_answer(message: &PeerMessage) -> Option<Self> {
        Some(match message {
            PeerMessage::Mempool(MempoolMessage::Fetch(_)) => Self::Peer(PeerMessageKind::Batch),
            PeerMessage::Consensus { message: wulan_consensus::Message::Fetch { .. }, .. } => {
                Self::Consensus(ConsensusKind::Proposal)
            }
            PeerMessage::HandshakeRequest { .. } => Self::Peer(PeerMessageKind::HandshakeAnswer),
            PeerMessage::HandoverRequest { .. } => Self::Peer(PeerMessageKind::HandoverBlocks),
            PeerMessage::TransferRequest { request, .. } => Self::Response(match request {
                TransferRequest::Metadata { .. } => TransferResponseKind::Metadata,
                TransferRequest::Headers { .. } => TransferResponseKind::Headers,
                TransferRequest::Batches(_) => TransferResponseKind::Batches,
                TransferRequest::Payloads(_) => TransferResponseKind::Payloads,
                TransferRequest::SnapshotCertificate => TransferResponseKind::SnapshotCertificate,
                TransferRequest::Chunk { .. } | TransferRequest::Page { .. } => {
                    TransferResponseKind::Chunk
                }
                TransferRequest::SnapshotLease { .. } => TransferResponseKind::SnapshotLease,
            }),
            _ => return None,
        })
    }
}

impl Forger<'_> {
    pub fn forge_message(&self, kind: Kind, rng: &mut ChaCha8Rng) -> Option<PeerMessage> {
        let id = match self.subject.request.as_deref() {
            Some(PeerMessage::TransferRequest { id, .. }) => *id,
            _ => rng.random_range(0..16),
        };
        Some(match kind {
            Kind::Peer(kind) => self.forge_peer_message(kind, rng)?,
            Kind::Mempool(kind) => PeerMessage::Mempool(self.forge_mempool_message(kind, id, rng)),
            Kind::Consensus(kind) => PeerMessage::Consensus {
                epoch: self.subject.epoch,
                message: self.forge_consensus_message(kind, rng),
            },
            Kind::Request(kind) => {
                PeerMessage::TransferRequest { id, request: self.forge_transfer_request(kind, rng) }
            }
            Kind::Response(kind) => {
                PeerMessage::TransferResponse { id, response: self.forge_response(kind, rng) }
            }
        })
    }

    fn forge_peer_message(
        &self,
        kind: PeerMessageKind,
        rng: &mut ChaCha8Rng,
    ) -> Option<PeerMessage> {
        use PeerMessageKind as Variant;
        let (keyring, height) = (&self.keyring, self.subject.height);
        let unix_time = UNIX_START + self.world.queue.now;
        let key_change_count = keyring.committee.get_change_count() + rng.random_range(0..2);
        let nonce = match self.subject.request.as_deref() {
            Some(PeerMessage::HandshakeRequest { nonce }) => *nonce,
            _ => Digest::default(),
        };
        let forge_header = || self.forge_certificate(height, &Cut::default()).header;
        Some(match kind {
            Variant::Mempool
            | Variant::Consensus
            | Variant::TransferRequest
            | Variant::TransferResponse => return None,
            Variant::Batch => PeerMessage::Batch(match self.subject.request.as_deref() {
                Some(PeerMessage::Mempool(MempoolMessage::Fetch(ranges))) => {
                    ranges.iter().find_map(|&FetchRange { tip, .. }| {
                        Some(self.forge_batch(tip.lane, tip.position)).filter(|own| own.id == tip)
                    })?
                }
                _ => Arc::new(self.fork_own_lane(rng)),
            }),
            Variant::HeaderSignature => {
                PeerMessage::HeaderSignature(self.sign_at_height(&forge_header()))
            }
            Variant::SnapshotSignature => {
                PeerMessage::SnapshotSignature(self.sign_at_height(&self.forge_snapshot().manifest))
            }
            Variant::Progress => PeerMessage::Progress(Progress {
                certified_height: height,
                snapshot_height: height * rng.random_range(0..2),
                key_change_count,
                repair_epoch: self.subject.epoch,
                state: ReplicaState::Voting,
                unix_time,
                ..Progress::default()
            }),
            Variant::Probe => PeerMessage::Probe(Vec::new()),
            Variant::HandshakeRequest => PeerMessage::HandshakeRequest { nonce },
            Variant::HandshakeAnswer => PeerMessage::HandshakeAnswer(Box::new(HandshakeAnswer {
                nonce,
                batch: Some(self.fork_own_lane(rng).header),
                vote: Some(keyring.sign_value(self.create_vote(VoteKind::Prepare))),
                retained_statements: Vec::new(),
                executed_position: u64::MAX,
                certificate: None,
                key_change_count,
            })),
            Variant::EarlyReceipt => PeerMessage::EarlyReceipt(match rng.random_range(0..3) {
                0 => wulan_replica::EarlyReceiptMessage::Key(rng.random()),
                1 => wulan_replica::EarlyReceiptMessage::Tokens(wulan_replica::VoteTokens {
                    epoch: self.subject.epoch,
                    slot: self.subject.slot,
                    is_commit: rng.random(),
                    cut_tag: rng.random(),
                    tokens: vec![rng.random(); self.keyring.committee.get_fault_bound() + 1],
                }),
                _ => {
                    wulan_replica::EarlyReceiptMessage::Signature(wulan_replica::MaskedSignature {
                        height: self.subject.height,
                        chain_length: rng.random(),
                        mask: Default::default(),
                        ciphertext: [0; 80],
                    })
                }
            }),
            Variant::StartMarkerRequest => PeerMessage::StartMarkerRequest { nonce },
            Variant::ArchivedHeights => PeerMessage::ArchivedHeights(vec![(1..=height).into()]),
            Variant::Resume => PeerMessage::Resume,
            Variant::Rejoin => {
                let incarnation = self.get_claimed_incarnation();
                PeerMessage::Rejoin(keyring.sign_value(Rejoin { incarnation, nonce }))
            }
            Variant::ClockReading => PeerMessage::ClockReading(
                keyring.sign_value(ClockReading { batch_timestamp: 0, timestamp: 2 * unix_time }),
            ),
            Variant::KeyChanges => {
                PeerMessage::KeyChanges(vec![self.forge_change(key_change_count)])
            }
            Variant::HandoverRequest => PeerMessage::HandoverRequest { height: height - 1 },
            Variant::UncertifiedHeaders => {
                let change = self.world.invariants.key_changes.last();
                PeerMessage::UncertifiedHeaders(
                    self.forge_headers(change.map_or(height, |change| change.0), rng),
                )
            }
            Variant::HandoverBlocks => {
                PeerMessage::HandoverBlocks(vec![(forge_header(), Cut::default())])
            }
        })
    }

    pub fn create_acks(&self, acks: Vec<BatchId>) -> MempoolMessage {
        MempoolMessage::from_acks(acks, self.get_claimed_incarnation(), LaneStatus::AVAILABLE)
    }

    fn forge_mempool_message(
        &self,
        kind: MempoolKind,
        sequence_number: u64,
        rng: &mut ChaCha8Rng,
    ) -> MempoolMessage {
        match kind {
            MempoolKind::Acks => self.create_acks(
                (1..=ACKED_STRIDE_COUNT).flat_map(|count| self.list_forged_ids(count)).collect(),
            ),
            MempoolKind::Announcements => {
                let mut tags = wulan_mempool::TaggedAcks::default();
                let ids = (1..=ACKED_STRIDE_COUNT).flat_map(|count| self.list_forged_ids(count));
                ids.for_each(|id| tags.push_ack(&id));
                let incarnation = self.get_claimed_incarnation();
                let generation_digest = self.world.invariants.acks.generation_digest;
                MempoolMessage::Announcements { tags, incarnation, generation_digest }
            }
            MempoolKind::Fetch => {
                let create_range =
                    |tip| FetchRange { tip, above_position: 0, needs_full_form: rng.random() };
                MempoolMessage::Fetch(
                    self.list_forged_ids(1).into_iter().map(create_range).collect(),
                )
            }
            MempoolKind::Forward => {
                MempoolMessage::Forward { sequence_number, requests: vec![self.forge_request()] }
            }
            MempoolKind::PartyCopies => MempoolMessage::PartyCopies {
                position: u64::MAX,
                requests: vec![self.forge_request()],
            },
            MempoolKind::FetchSignatures => {
                MempoolMessage::FetchSignatures(self.list_forged_ids(1)[0])
            }
            MempoolKind::Signatures => MempoolMessage::Signatures {
                id: self.list_forged_ids(1)[0],
                signatures: vec![0; 64],
            },
            MempoolKind::Decline => MempoolMessage::Decline { sequence_number },
        }
    }

    fn forge_transfer_request(
        &self,
        kind: TransferRequestKind,
        rng: &mut ChaCha8Rng,
    ) -> TransferRequest {
        let height = rng.random_range(0..=self.subject.height);
        let batch = self.forge_batch(self.keyring.own_id, self.get_own_position()).id;
        match kind {
            TransferRequestKind::Metadata => TransferRequest::Metadata {
                first_height: height,
                count: u32::MAX,
                with_results: rng.random(),
            },
            TransferRequestKind::Headers => {
                TransferRequest::Headers { first_height: 0, last_height: height }
            }
            TransferRequestKind::Batches => TransferRequest::Batches(vec![(height, batch)]),
            TransferRequestKind::Payloads => {
                let request_indexes = vec![0, u32::MAX];
                TransferRequest::Payloads(vec![PayloadKey { height, batch, request_indexes }])
            }
            TransferRequestKind::SnapshotCertificate => TransferRequest::SnapshotCertificate,
            TransferRequestKind::Chunk => {
                TransferRequest::Chunk { height, index: 0, offset: 1, max_bytes: u32::MAX }
            }
            TransferRequestKind::Page => {
                let id = wulan_types::PageId { table: 0, number: height % 2 };
                TransferRequest::Page { id, offset: 1, max_bytes: u32::MAX }
            }
            TransferRequestKind::SnapshotLease => TransferRequest::SnapshotLease { height },
        }
    }

    fn forge_response(&self, kind: TransferResponseKind, rng: &mut ChaCha8Rng) -> TransferResponse {
        match kind {
            TransferResponseKind::Metadata => TransferResponse::Metadata(self.forge_metadata(rng)),
            TransferResponseKind::Headers => {
                TransferResponse::Headers(self.forge_headers(self.subject.height, rng))
            }
            TransferResponseKind::Batches => {
                TransferResponse::Batches(vec![Arc::new(self.fork_own_lane(rng))])
            }
            TransferResponseKind::Payloads => {
                TransferResponse::Payloads(vec![Some(Payload::Requests(vec![
                    self.forge_request(),
                ]))])
            }
            TransferResponseKind::SnapshotCertificate => {
                TransferResponse::SnapshotCertificate(Box::new(self.forge_snapshot()))
            }
            TransferResponseKind::Chunk => TransferResponse::Chunk(vec![0; 8]),
            TransferResponseKind::Unavailable => TransferResponse::Unavailable,
            TransferResponseKind::Busy => TransferResponse::Busy,
            TransferResponseKind::SnapshotLease => TransferResponse::SnapshotLease,
        }
    }

    /// Returns some genuine blocks from the subject's height on, and a forged one after them.
    fn forge_metadata(&self, rng: &mut ChaCha8Rng) -> Vec<BlockMetadata> {
        let has_results = matches!(
            self.subject.request.as_deref(),
            Some(PeerMessage::TransferRequest {
                request: TransferRequest::Metadata { with_results: true, .. },
                ..
            })
        );
        let genuine_count = if has_results { 0 } else { rng.random_range(0..=MAX_GENUINE_COUNT) };
        let heights = self.subject.height..self.subject.height + genuine_count;
        let mut blocks: Vec<_> = (heights
            .map_while(|height| self.world.certified_blocks.get(&height)))
        .map(|stored| BlockMetadata {
            certificate: stored.certificate.clone(),
            cut: stored.block.cut.clone(),
            batches: stored.block.batches.clone(),
            net_positions: stored.block.net_positions.clone(),
            commitments: stored.block.commitments.clone(),
            results: None,
        })
        .collect();
        let cut = self.sample_cut(rng);
        let results = BlockResults {
            outcomes: Vec::new(),
            generated_entries: Vec::new(),
            decision: Default::default(),
        };
        blocks.push(BlockMetadata {
            certificate: self.forge_certificate(self.subject.height + blocks.len() as u64, &cut),
            cut,
            batches: Vec::new(),
            net_positions: Vec::new(),
            commitments: None,
            results: has_results.then_some(results),
        });
        blocks
    }

    /// Returns some genuine headers from `top_height` downwards, and a forged one below.
    fn forge_headers(&self, top_height: u64, rng: &mut ChaCha8Rng) -> Vec<BlockHeader> {
        let height = top_height.saturating_sub(rng.random_range(0..=MAX_GENUINE_COUNT));
        let blocks = (height + 1..=top_height)
            .rev()
            .filter_map(|height| self.world.invariants.get_block(height));
        let forged = self.forge_certificate(height, &Cut::default()).header;
        blocks.map(|(block, _)| block.header.clone()).chain([forged]).collect()
    }

    fn sign_at_height(&self, value: &impl Signable) -> HeightSignature {
        let digest = value.compute_digest(&self.keyring.committee.cluster_id);
        let signature = self.keyring.signer.sign_digest(&digest);
        HeightSignature { height: self.subject.height, digest, signature }
    }

    fn forge_snapshot(&self) -> SnapshotCertificate {
        let block = self.forge_certificate(self.subject.height, &Cut::default());
        let manifest = SnapshotManifest {
            height: block.header.height,
            header_digest: block.header.compute_digest(&self.keyring.committee.cluster_id),
            next_epoch: block.header.epoch + 1,
            lane_positions: self.subject.lane_positions.to_vec(),
            chunk_digests: vec![Digest::default()],
        };
        let signatures = self.collect_signatures(block.header.epoch, |_| manifest.clone());
        SnapshotCertificate { manifest, signatures, block }
    }

    /// Returns a change without members, in a block at the subject's height.
    fn forge_change(&self, number: u32) -> CertifiedChange {
        let change = KeyChange { number, closed_day_count: 0, members: Vec::new() };
        let mut certificate = self.forge_certificate(self.subject.height, &Cut::default());
        let (header, record_digest) = (&mut certificate.header, Digest::default());
        header.decision_digest = Some(change.compute_decision_digest(&record_digest));
        header.ends_epoch = true;
        certificate.signatures = self.collect_signatures(header.epoch, |_| header.clone());
        CertifiedChange { change, record_digest, certificate }
    }
}
