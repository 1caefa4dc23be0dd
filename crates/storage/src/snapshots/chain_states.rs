//! Keeps the first chunk of one snapshot for each segment, with its certificate. That chunk holds the
//! learner's state, from which an audit replays decisions once the earlier blocks are pruned.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use wulan_types::{Committee, Height, SnapshotCertificate, encode, hash_chunk};

use super::chunks::ChunkStore;
use crate::error::PathContext;
use crate::file_system::{OpenMode, OsFileSystem, allow_missing};
use crate::layout::Layout;

fn get_state_path(layout: &Layout, height: Height) -> PathBuf {
    layout.get_states_directory().join(format!("{height:012}.state"))
}

pub(super) fn write_chain_state(
    layout: &Layout,
    chunks: &ChunkStore,
    certificate: &SnapshotCertificate,
) -> io::Result<()> {
    let height = certificate.manifest.height;
    let (path, chunk) = (get_state_path(layout, height), chunks.read_chunk(height, 0)?);
    layout.create_parents(&path)?;
    layout.file_system.replace_file(&path, &encode(&(certificate, &chunk[..])))
}

/// Moves the file `source`, which an earlier release wrote for `height`, among the chain states.
pub fn adopt_chain_state(data_directory: &Path, height: Height, source: &Path) -> io::Result<()> {
    let layout = Layout {
        file_system: Arc::new(OsFileSystem),
        root: data_directory.into(),
        secret: Default::default(),
    };
    let path = get_state_path(&layout, height);
    layout.create_parents(&path)?;
    std::fs::rename(source, &path).with_path(source)?;
    layout.file_system.sync_parent(&path)
}

pub(crate) fn list_chain_states(layout: &Layout) -> io::Result<Vec<Height>> {
    let files = layout.file_system.list_numbered_entries(&layout.get_states_directory())?;
    Ok(files.into_iter().map(|(height, _)| height).collect())
}

pub(crate) fn read_chain_state(
    layout: &Layout,
    height: Height,
) -> io::Result<Option<(SnapshotCertificate, Vec<u8>)>> {
    let path = get_state_path(layout, height);
    let bytes = allow_missing(layout.file_system.read_file(&path))?;
    bytes.map(|bytes| borsh::from_slice(&bytes).with_path(&path)).transpose()
}

/// Returns whether `chunk` is the first of the certified snapshot at `height`.
pub fn verify_chain_state(
    (certificate, chunk): &(SnapshotCertificate, Vec<u8>),
    height: Height,
    committee: &Committee,
) -> bool {
    certificate.manifest.height == height
        && certificate.manifest.chunk_digests.first() == Some(&hash_chunk(chunk))
        && certificate.verify_signatures(committee)
}

/// Also lists the states in `states/unverified/`.
pub(crate) fn list_scrubbed_states(layout: &Layout) -> io::Result<Vec<(Height, PathBuf)>> {
    let (file_system, unverified) = (&layout.file_system, get_unverified_directory(layout));
    let entries = allow_missing(file_system.list_directory(&layout.get_states_directory()))?;
    let mut paths = entries.unwrap_or_default();
    if paths.contains(&unverified) {
        paths.extend(file_system.list_directory(&unverified)?);
    }
    let parse_height =
        |path: &Path| path.file_name()?.to_str()?.strip_suffix(".state")?.parse().ok();
    let mut files =
        Vec::from_iter(paths.into_iter().filter_map(|path| Some((parse_height(&path)?, path))));
    files.sort_unstable();
    Ok(files)
}

fn get_unverified_directory(layout: &Layout) -> PathBuf {
    layout.get_states_directory().join("unverified")
}

/// Verifies the state at `height` in the file `path`, and returns its length. No peer serves one, and
/// an audit can do with an earlier state. `committee` may lack a key change, so a state that fails
/// is not deleted: it stays in `states/unverified/` until it passes.
pub(crate) fn scrub_chain_state(
    layout: &Layout,
    (height, path): (Height, PathBuf),
    committee: &Committee,
) -> io::Result<u64> {
    let Some(file) = allow_missing(layout.file_system.open_file(&path, OpenMode::Read))? else {
        return Ok(0);
    };
    let mut bytes = Vec::new();
    file.evict_pages();
    let has_bad_sector = file.read_intact_sectors(&mut bytes)?.is_some();
    let is_valid =
        borsh::from_slice(&bytes).is_ok_and(|state| verify_chain_state(&state, height, committee));
    let mut target = get_state_path(layout, height);
    if !is_valid {
        target = get_unverified_directory(layout).join(target.file_name().unwrap_or_default());
        if path != target {
            tracing::error!(
                height,
                has_bad_sector,
                "a chain state is damaged, or has unknown signers"
            );
        }
    }
    // A read error may pass.
    if path != target && !has_bad_sector {
        layout.create_parents(&target)?;
        allow_missing(layout.file_system.rename_file(&path, &target))?;
    }
    Ok(bytes.len() as u64)
}
