//! The classes of messages that a disruption or the adversary can select.

use serde::{Deserialize, Serialize};
use wulan_consensus::Message;
use wulan_replica::PeerMessage;
use wulan_types::VoteKind;

/// A class of messages.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Traffic {
    All,
    Consensus,
    Proposals,
    /// Votes and certificates of one kind.
    Votes(VoteKind),
    /// The reports of a view change.
    ViewReports,
    Batches,
    Acks,
    /// Plain and masked.
    HeaderSignatures,
    /// Blocks, batches and snapshots for a replica that is behind.
    CatchUp,
}

impl Traffic {
    /// Returns whether `message` is of this class.
    pub fn contains_message(self, message: &PeerMessage) -> bool {
        match (self, message) {
            (Self::All, _)
            | (Self::Consensus, PeerMessage::Consensus { .. })
            | (Self::Batches, PeerMessage::Batch(_))
            | (Self::Acks, PeerMessage::Mempool(_))
            | (
                Self::CatchUp,
                PeerMessage::TransferResponse { .. } | PeerMessage::HandoverBlocks(_),
            )
            | (
                Self::HeaderSignatures,
                PeerMessage::HeaderSignature(_)
                | PeerMessage::EarlyReceipt(wulan_replica::EarlyReceiptMessage::Signature(_)),
            ) => true,
            (_, PeerMessage::Consensus { message, .. }) => match message {
                Message::Proposal(_) | Message::Block(_) | Message::Round(_) => {
                    self == Self::Proposals
                }
                Message::Vote(vote) => self == Self::Votes(vote.value.kind),
                Message::Certificate(certificate) => self == Self::Votes(certificate.kind),
                Message::ViewChange(_) => self == Self::ViewReports,
                _ => false,
            },
            _ => false,
        }
    }
}
