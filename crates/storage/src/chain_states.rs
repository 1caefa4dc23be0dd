//! Keeps the first chunk of one snapshot for each bucket, with its certificate. That chunk holds the
//! learner's state, from which an audit replays decisions once the earlier blocks are pruned.

use std::io;

use wulan_types::{Height, SnapshotCertificate, encode};

use crate::chunks::ChunkStore;
use crate::error::PathContext;
use crate::files::{allow_missing, create_parents, replace_file};
use crate::layout::{Layout, get_bucket};

const EXTENSION: &str = "state";

/// Does nothing if the bucket of the snapshot has a file already.
pub(crate) fn write_chain_state(
    layout: &Layout,
    chunks: &ChunkStore,
    certificate: &SnapshotCertificate,
) -> io::Result<()> {
    let height = certificate.manifest.height;
    let path = layout.get_bucket_path(get_bucket(height), EXTENSION);
    if path.try_exists().with_path(&path)? {
        return Ok(());
    }
    create_parents(&path)?;
    replace_file(&path, &encode(&(certificate, &chunks.read_chunk(height, 0)?[..])))
}

/// Returns the certificate and the first chunk of the snapshot at `height`, if its bucket keeps them.
pub(crate) fn read_chain_state(
    layout: &Layout,
    height: Height,
) -> io::Result<Option<(SnapshotCertificate, Vec<u8>)>> {
    let path = layout.get_bucket_path(get_bucket(height), EXTENSION);
    let stored = allow_missing(std::fs::read(&path).and_then(|bytes| borsh::from_slice(&bytes)));
    let stored: Option<(SnapshotCertificate, _)> = stored.with_path(&path)?;
    Ok(stored.filter(|(certificate, _)| certificate.manifest.height == height))
}
