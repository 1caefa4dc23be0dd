//! What a transfer request in flight is for.

use wulan_types::Height;

/// What a request is for.
#[derive(Clone)]
pub(crate) enum FetchTag {
    Blocks(Purpose, BlockTag),
    SnapshotCertificate,
    Lease(Height),
    ChainCheck(super::HeaderProbe),
    Piece(Piece),
    /// A fetch and its items.
    Payloads(u64, Vec<usize>),
}

/// A peer that lacks the data of one kind may have that of another, so each has its own back-off.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FetchKind {
    Blocks(Purpose),
    SnapshotCertificate,
    Chunks,
    Payloads,
}

impl FetchTag {
    /// Leases and chain checks go to all peers and overtake other responses, so they rate no source.
    pub(crate) fn get_kind(&self) -> Option<FetchKind> {
        match self {
            Self::Blocks(purpose, _) => Some(FetchKind::Blocks(*purpose)),
            Self::SnapshotCertificate => Some(FetchKind::SnapshotCertificate),
            Self::Lease(_) | Self::ChainCheck(_) => None,
            Self::Piece(_) => Some(FetchKind::Chunks),
            Self::Payloads(..) => Some(FetchKind::Payloads),
        }
    }
}

impl FetchKind {
    pub(crate) fn is_background(self) -> bool {
        matches!(self, Self::Blocks(Purpose::History) | Self::Payloads)
    }
}

/// What a request asked for.
#[derive(Clone, Copy)]
pub(crate) struct Piece {
    pub height: Height,
    pub(crate) index: u32,
    pub(crate) offset: usize,
    pub(crate) max_bytes: usize,
}

#[derive(Clone)]
pub(crate) enum BlockTag {
    /// The headers from this height downwards.
    Headers(Height),
    Metadata {
        first_height: Height,
        count: usize,
    },
    /// A piece of the results of this height, at this offset.
    Results(Height, usize),
    /// Heights, with indexes into their lists of batches.
    Batches(Vec<(Height, usize)>),
}

/// What the downloaded blocks are for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Purpose {
    Execution,
    /// Blocks below the executed state. The highest comes first, with its results, in the background.
    History,
}
