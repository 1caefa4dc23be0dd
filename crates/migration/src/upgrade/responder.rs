//! Answers the members that have yet to finish the upgrade.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use wulan_storage::history::{HistoryReader, StoredBlock};
use wulan_types::{Height, KeyHistory, Micros, ReplicaId, SECOND};

use super::directory::read_completion;
use super::message::{Completion, Message, Request};
use super::outline::Outline;

/// Bounds the disk reads that one peer causes in a second.
const MAX_READS_PER_S: u32 = 200;

/// Serves certified blocks. It keeps the latest ones, whose batches are requested next.
#[derive(Default)]
pub(super) struct BlockServer {
    recent_blocks: BTreeMap<Height, StoredBlock>,
}

impl BlockServer {
    pub fn serve_request(
        &mut self,
        request: Request,
        read_block: impl FnOnce(Height) -> Option<StoredBlock>,
    ) -> Message {
        let height = match request {
            Request::Block(tip) => tip.position,
            Request::CertifiedBlock(height) | Request::Batch(height, _) => height,
            Request::Report(_) => return Message::Missing(request),
        };
        if !self.recent_blocks.contains_key(&height) {
            let window_length = super::certifier::WINDOW_LENGTH as u64;
            self.recent_blocks.retain(|other, _| other.abs_diff(height) < window_length);
            self.recent_blocks.extend(read_block(height).map(|stored| (height, stored)));
        }
        let response = self.recent_blocks.get(&height).and_then(|stored| match request {
            Request::Batch(_, id) => stored
                .batches
                .iter()
                .find(|batch| batch.id == id)
                .map(|batch| Message::Batch(height, batch.clone())),
            _ => Some(Message::Block(
                Outline::new(&stored.block, &stored.batches).into(),
                Some(stored.certificate.clone()),
            )),
        });
        response.unwrap_or(Message::Missing(request))
    }
}

/// The part of a running replica in the upgrade of its peers.
pub struct UpgradeResponder {
    completion: Option<Completion>,
    key_history: KeyHistory,
    history: Arc<dyn HistoryReader>,
    server: BlockServer,
    /// The current second, and each peer's requests in it.
    request_counts: (Micros, BTreeMap<ReplicaId, u32>),
}

impl UpgradeResponder {
    /// Reads the result of the upgrade of `data_directory`, if it has had one.
    pub fn new(
        data_directory: &Path,
        key_history: KeyHistory,
        history: Arc<dyn HistoryReader>,
    ) -> Self {
        let completion = read_completion(data_directory).unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot read the result of the upgrade");
            None
        });
        Self {
            completion,
            key_history,
            history,
            server: BlockServer::default(),
            request_counts: Default::default(),
        }
    }

    /// Frees the cached blocks. The caller does so when no message has come for a while.
    pub fn clear_cache(&mut self) {
        self.server = BlockServer::default();
    }

    /// Returns the answer to `frame`, which `peer` has sent. It may read the disk.
    pub fn answer_message(
        &mut self,
        now: Micros,
        peer: ReplicaId,
        frame: &[u8],
    ) -> Option<Vec<u8>> {
        if self.request_counts.0 != now / SECOND {
            self.request_counts = (now / SECOND, BTreeMap::new());
        }
        let request_count = self.request_counts.1.entry(peer).or_default();
        *request_count += 1;
        if *request_count > MAX_READS_PER_S {
            return None;
        }
        let answer = match (Message::decode_frame(frame)?, &self.completion) {
            (Message::Status(status), _)
                if status.key_change_count < self.key_history.get_change_count() =>
            {
                Message::KeyChanges(self.key_history.list_changes_after(status.key_change_count))
            }
            (Message::Status(_), Some(completion)) => {
                Message::Completion(completion.clone().into())
            }
            (Message::Status(_), None) => Message::NoLog,
            (Message::Request(request), completion) => {
                let last_height =
                    completion.as_ref().map_or(0, |completion| completion.manifest.height);
                let read_block = |height| {
                    (height <= last_height).then(|| self.history.read_stored_block(height).ok())?
                };
                self.server.serve_request(request, read_block)
            }
            _ => return None,
        };
        Some(answer.encode_frame())
    }
}
