//! Finds the certified blocks in a log that another process may be writing.

use std::io;

use bytes::Bytes;
use wulan_types::{Batch, Record};

use super::file_chain::LogFileChain;
use super::file_scan::LogFileScan;
use super::records::decode_record;
use super::tracker::Tracker;
use crate::error::{PathContext, create_data_error};
use crate::frame::FrameKind;
use crate::history::CertifiedHeight;
use crate::layout::{Layout, Location};
use crate::manifest::Manifest;

/// Returns the heights after the current snapshot, and a description of the first loss of synced
/// records there.
pub(crate) fn scan_certified_heights(
    layout: &Layout,
    manifest: &Manifest,
) -> io::Result<(Vec<CertifiedHeight>, Option<String>)> {
    let start = Location { file: manifest.get_replay_file(), offset: manifest.replay_offset };
    let (mut tracker, mut chain) = (Tracker::new(manifest.owner), LogFileChain::default());
    let (mut heights, mut losses, mut file) = (Vec::new(), Vec::new(), start.file);
    let mut buffer = Vec::new();
    while layout.find_last_log_file(file)?.is_some() {
        let scan = LogFileScan::read_settled_file(layout, file, std::mem::take(&mut buffer))?;
        // A file has `MIN_FILE_BYTES` before its predecessor is sealed.
        let is_truncated = |scan: &LogFileScan| scan.is_file_empty() && chain.lacks_last_file();
        let Some(scan) = scan.filter(|scan| !is_truncated(scan)) else {
            losses.push(Location { file, offset: 0 });
            file += 1;
            continue;
        };
        let damaged =
            scan.damaged_ranges.iter().filter(|own| Location { file, offset: own.end } > start);
        losses.extend(damaged.map(|offsets| Location { file, offset: offsets.start }));
        for frame in &scan.frames {
            let record = decode_for_tracker(frame.header.kind, scan.get_payload(frame));
            let record = match record.with_path(&layout.get_log_file_path(file)) {
                Ok(record) => record,
                Err(error) => {
                    return Ok((select_unflushed(heights, manifest), Some(error.to_string())));
                }
            };
            let location = Location { file, offset: frame.range.start as u64 };
            heights.extend(
                record.and_then(|record| tracker.track_record(&record, location, &frame.header)),
            );
        }
        for (file, offset) in chain.add_file(file, scan.end_offset, scan.is_sealed()) {
            // The replica may have ended that file since it was read.
            if LogFileScan::read_file(layout, file)?.is_some_and(|scan| scan.is_sealed()) {
                heights.retain(|own| {
                    own.logged.as_ref().is_some_and(|own| own.certificate.file <= file)
                });
                return Ok((select_unflushed(heights, manifest), describe_loss(layout, &losses)));
            }
            losses.push(Location { file, offset });
        }
        (file, buffer) = (file + 1, scan.into_buffer());
    }
    if chain.lacks_last_file() && (file > start.file || !manifest.snapshots.is_empty()) {
        losses.push(Location { file, offset: 0 });
    }
    Ok((select_unflushed(heights, manifest), describe_loss(layout, &losses)))
}

/// The tracker needs neither a block's entries nor a batch's requests, whose decoding hashes them.
fn decode_for_tracker(kind: FrameKind, payload: &[u8]) -> io::Result<Option<Record>> {
    if kind != FrameKind::Batch {
        return Ok(decode_record(kind, payload)?.map(|decoded| decoded.record));
    }
    let batch = Batch::parse_preamble(Bytes::copy_from_slice(payload));
    Ok(Some(Record::Batch(batch.map_err(|error| create_data_error(error.0))?.into())))
}

/// The replica has no record of the logged blocks below its snapshot, so they must not hide a loss.
fn select_unflushed(
    mut heights: Vec<CertifiedHeight>,
    manifest: &Manifest,
) -> Vec<CertifiedHeight> {
    heights.retain(|own| own.height > manifest.get_snapshot_height());
    heights
}

fn describe_loss(layout: &Layout, losses: &[Location]) -> Option<String> {
    let Location { file, offset } = losses.iter().min()?;
    let path = layout.get_log_file_path(*file);
    Some(format!("{} has lost synced records at offset {offset}", path.display()))
}
