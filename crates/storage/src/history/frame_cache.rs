//! Passes the log's latest frames to the sealer, which would otherwise read and decode them.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use wulan_types::{Block, Micros, SECOND};

use crate::layout::Location;

/// Beyond this, frames are dropped until the sealer runs again.
const MAX_QUEUED_BYTES: usize = 64 << 20;
/// A batch that has not executed is kept for one to two of these.
const GENERATION_DURATION: Micros = SECOND;

pub(crate) struct CachedFrame {
    pub location: Location,
    pub payload: Bytes,
    /// What `payload` encodes, if that is a block.
    pub block: Option<Arc<Block>>,
}

/// The log's side.
#[derive(Default)]
pub(crate) struct FrameQueue {
    frames: Vec<CachedFrame>,
    byte_count: usize,
}

impl FrameQueue {
    pub fn add_frames(&mut self, frames: impl Iterator<Item = CachedFrame>) {
        self.frames.extend(frames.take_while(|frame| {
            self.byte_count = self.byte_count.saturating_add(frame.payload.len());
            self.byte_count <= MAX_QUEUED_BYTES
        }));
    }
}

/// The sealer's side.
#[derive(Default)]
pub(super) struct FrameCache {
    current: BTreeMap<Location, CachedFrame>,
    previous: BTreeMap<Location, CachedFrame>,
    rotated_at: Micros,
}

impl FrameCache {
    pub fn expire_frames(&mut self, now: Micros) {
        if now.abs_diff(self.rotated_at) >= GENERATION_DURATION {
            (self.previous, self.rotated_at) = (std::mem::take(&mut self.current), now);
        }
    }

    pub fn add_frames(&mut self, queue: FrameQueue) {
        self.current.extend(queue.frames.into_iter().map(|frame| (frame.location, frame)));
    }

    pub fn take_frame(&mut self, location: Location) -> Option<CachedFrame> {
        self.current.remove(&location).or_else(|| self.previous.remove(&location))
    }
}
