//! The messages of the upgrade. They share the replicas' links, behind a tag.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{
    Batch, BatchId, BlockCertificate, CertifiedChange, Committee, Digest, Height, Signable,
    Signature, SignatureSet, Signed, SnapshotCertificate, SnapshotManifest, Threshold, Tip, decode,
    encode,
};

use super::agreement::AgreementStatus;
use super::outline::Outline;
use super::votes::LoggedVotes;

/// The first byte of each message. No message of a running replica starts with it.
const MESSAGE_TAG: u8 = u8::MAX;

/// Returns whether `frame`, which a peer has sent, belongs to the upgrade.
pub fn is_upgrade_message(frame: &[u8]) -> bool {
    frame.first() == Some(&MESSAGE_TAG)
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Message {
    Status(Box<Status>),
    Request(Request),
    Report(Signed<LogReport>),
    Block(Box<Outline>, Option<BlockCertificate>),
    Batch(Height, Arc<Batch>),
    Missing(Request),
    /// This and the following variants answer a status.
    KeyChanges(Vec<CertifiedChange>),
    Completion(Box<Completion>),
    /// The sender has started without a legacy data directory.
    NoLog,
}

impl Message {
    pub fn encode_frame(&self) -> Vec<u8> {
        encode(&(MESSAGE_TAG, self))
    }

    pub fn decode_frame(frame: &[u8]) -> Option<Self> {
        decode(frame.strip_prefix(&[MESSAGE_TAG])?).ok()
    }
}

/// All that the sender has to tell. It is repeated, so no lost message matters.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Status {
    pub report_digest: Digest,
    /// Binds the sender's index to the secret of its legacy directory.
    pub directory_digest: Digest,
    pub key_change_count: u32,
    pub certified_height: Height,
    pub header_signatures: Vec<(Tip, Signature)>,
    pub agreement: AgreementStatus,
    pub snapshot_signature: Option<Signature>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) enum Request {
    Report(Digest),
    Block(Tip),
    CertifiedBlock(Height),
    /// With the height that executes it.
    Batch(Height, BatchId),
}

/// What the earlier release has left in a member's log.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct LogReport {
    /// False if the log may lack statements that the member has signed.
    pub is_intact: bool,
    pub certified_height: Height,
    /// The latest block that the member has executed.
    pub log_end: Tip,
    pub votes: LoggedVotes,
}

impl Signable for LogReport {
    const DOMAIN: &'static str = "upgrade-report";
}

/// The certificate of the first version 5 snapshot, which proves the last legacy block.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Completion {
    pub manifest: SnapshotManifest,
    pub signatures: SignatureSet,
    /// `None` if the cluster had no block. The manifest then lists no chunk.
    pub block: Option<BlockCertificate>,
}

impl Completion {
    pub fn get_boundary(&self) -> Tip {
        Tip { position: self.manifest.height, digest: self.manifest.header_digest }
    }

    pub fn create_certificate(&self) -> Option<SnapshotCertificate> {
        let Self { manifest, signatures, block } = self.clone();
        Some(SnapshotCertificate { manifest, signatures, block: block? })
    }

    pub fn verify_signatures(&self, committee: &Committee) -> bool {
        // No other snapshot has every lane at this position.
        let positions = &self.manifest.lane_positions;
        positions.iter().all(|&position| position == wulan_types::UPGRADE_LANE_POSITION)
            && match self.create_certificate() {
                Some(certificate) => {
                    let first_epoch =
                        certificate.block.header.epoch.checked_add(wulan_types::UPGRADE_EPOCH_GAP);
                    Some(self.manifest.next_epoch) == first_epoch
                        && certificate.verify_signatures(committee)
                }
                None => {
                    let digest = self.manifest.compute_digest(&committee.cluster_id);
                    let threshold = committee.get_threshold(Threshold::ExecutionResult);
                    self.manifest.height == 0
                        && committee.verify_set(digest, &self.signatures, threshold)
                }
            }
    }
}
