//! A reply that waits for its connection.

use std::sync::Arc;

use parking_lot::Mutex;
use wulan_replica::{ConnectionId, PortMonitor, Reader};
use wulan_types::{CertifiedBlock, Digest, Height, ServerMessage};

/// A receipt without its certificate, in a block of a few thousand entries.
const SHORT_RECEIPT_BYTES: usize = 512;

/// Output of the core for terminals.
pub(crate) enum Reply {
    Message { connection: ConnectionId, message: ServerMessage },
    Receipts { block: Arc<CertifiedBlock>, recipients: Vec<(ConnectionId, u32)> },
    Resolutions { block: Arc<CertifiedBlock>, recipients: Vec<(ConnectionId, u32)> },
    Bank { connection: ConnectionId, bank: wulan_types::BankId },
    Assignment { connection: ConnectionId, reader: Reader },
}

/// A queued reply. The connection's own task builds a receipt from its block.
pub(crate) enum Delivery {
    Message(ServerMessage),
    Receipt { block: Arc<CertifiedBlock>, index: u32 },
}

impl Delivery {
    /// Builds the message. `certified_height` is the height of the connection's previous full
    /// receipt, whose certificate need not be sent again.
    pub fn create_message(self, certified_height: &mut Option<Height>) -> Option<ServerMessage> {
        let message = match self {
            Self::Message(message) => message,
            Self::Receipt { block, index } => {
                let height = block.certificate.header.height;
                if *certified_height == Some(height) {
                    ServerMessage::ShortReceipt { height, proof: block.create_proof(index)? }
                } else {
                    ServerMessage::Receipt(Box::new(block.create_receipt(index)?))
                }
            }
        };
        if let ServerMessage::Receipt(receipt) = &message {
            *certified_height = Some(receipt.certificate.header.height);
        }
        Some(message)
    }

    pub(super) fn is_final_reply(&self) -> bool {
        !matches!(self, Self::Message(message) if !message.is_final_reply())
    }

    /// Tells `monitor` that the request no longer waits.
    pub(super) fn record_reply(&self, monitor: &Mutex<PortMonitor>) {
        if let Some(digest) = self.get_digest().filter(|_| self.is_final_reply()) {
            monitor.lock().record_reply(&digest);
        }
    }

    /// Returns the digest of the message that it concerns.
    pub(super) fn get_digest(&self) -> Option<Digest> {
        match self {
            Self::Message(message) => Some(message.get_digest()),
            Self::Receipt { block, index } => {
                Some(block.block.entries.get(*index as usize)?.request_digest)
            }
        }
    }

    pub(super) fn estimate_bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Message(message) => borsh::object_length(message).unwrap_or(0),
                Self::Receipt { block, index } => {
                    let entry = block.block.entries.get(*index as usize);
                    SHORT_RECEIPT_BYTES
                        + entry.map_or(0, |entry| entry.operation.estimate_heap_bytes())
                }
            }
    }
}
