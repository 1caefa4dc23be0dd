//! Passes messages and blocks through their production encodings.

use std::rc::Rc;

use wulan_consensus::Message;
use wulan_mempool::Message::{Acks, Announcements};
use wulan_replica::PeerMessage;
use wulan_types::{Block, Entry, decode, encode, encode_into};

use super::check::{CheckResult, require};

/// Holds most messages without a reallocation.
const BUFFER_BYTES: usize = 1024;
/// One in this many routine messages is encoded. Encoding all of them slows a sweep by 9%.
const ROUTINE_SAMPLE_INTERVAL: u64 = 13;

/// Returns whether `message` is of a kind that every block repeats with other numbers.
fn is_routine(message: &PeerMessage) -> bool {
    match message {
        PeerMessage::Batch(batch) => batch.requests.is_empty() && batch.controls.is_empty(),
        PeerMessage::Consensus { message, .. } => matches!(
            message,
            Message::Vote(_) | Message::Proposal(_) | Message::Block(_) | Message::Round(_)
        ),
        PeerMessage::Mempool(Acks { .. } | Announcements { .. })
        | PeerMessage::HeaderSignature(_)
        | PeerMessage::EarlyReceipt(_)
        | PeerMessage::Progress(_) => true,
        _ => false,
    }
}

#[derive(Default)]
pub(super) struct Transcoder {
    message_count: u64,
    /// That of the latest sender of a batch. A receiver's table is a prefix of it, or extends it.
    pub key_table: wulan_types::KeyTable,
}

impl Transcoder {
    /// Returns `message` as its receivers decode it, or `None` if they drop it. A message of a
    /// correct replica must decode to what was sent.
    pub fn transcode_message(
        &mut self,
        message: PeerMessage,
        is_sender_correct: bool,
    ) -> Result<Option<Rc<PeerMessage>>, String> {
        self.message_count += 1;
        if is_routine(&message) && !self.message_count.is_multiple_of(ROUTINE_SAMPLE_INTERVAL) {
            return Ok(Some(Rc::new(message)));
        }
        let mut bytes = Vec::with_capacity(BUFFER_BYTES);
        encode_into(&mut bytes, &message);
        let decoded = PeerMessage::decode(bytes.into(), &self.key_table);
        let is_unchanged = match (&message, &decoded) {
            // A batch carries parsed fields beside its bytes.
            (PeerMessage::Batch(sent), Ok(PeerMessage::Batch(received))) => sent == received,
            _ => decoded.is_ok(),
        };
        require!(
            is_unchanged || !is_sender_correct,
            "sent {message:?}, which decodes to {decoded:?}"
        );
        Ok(decoded.ok().map(Rc::new))
    }

    /// Does the same for a message that a script or the adversary has made.
    pub fn transcode_forgery(&mut self, message: PeerMessage) -> Option<Rc<PeerMessage>> {
        self.transcode_message(message, false).ok().flatten()
    }
}

/// Checks that the entries of `block` can be stored and read back.
pub(super) fn check_entry_encoding(block: &Block) -> CheckResult {
    let decoded = decode::<Vec<Entry>>(&encode(&block.entries));
    require!(
        decoded.as_ref() == Ok(&block.entries),
        "executed {:?}, which decode to {decoded:?}",
        block.entries
    );
    Ok(())
}
