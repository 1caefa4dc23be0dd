//! Indexes the log after the last snapshot, whose slots may not have been written.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use wulan_types::{BatchId, Height};

use crate::disk::frame::{FrameKind, decode_batch};
use crate::disk::layout::{FileId, Layout, Location, SegmentId};
use crate::disk::records::StoredCertificate;
use crate::disk::segment_scan::SegmentScan;

fn visit_frames(
    layout: &Layout,
    first_segment: SegmentId,
    kind: FrameKind,
    mut visit: impl FnMut(&[u8], Location) -> io::Result<()>,
) -> io::Result<()> {
    let last_segment = layout.find_last_segment(first_segment)?;
    for segment in last_segment.into_iter().flat_map(|last_segment| first_segment..=last_segment) {
        let Some(scan) = SegmentScan::read_segment(layout, segment)? else { continue };
        for frame in scan.frames.iter().filter(|frame| frame.kind == kind) {
            let (file, offset) = (FileId::Segment(segment), frame.range.start as u64);
            visit(scan.get_payload(frame), Location { file, offset })?;
        }
    }
    Ok(())
}

/// Finds the certificates whose blocks are in the log.
pub(super) fn index_certificates(
    layout: &Layout,
    first_segment: SegmentId,
) -> io::Result<BTreeMap<Height, Location>> {
    let mut locations = BTreeMap::new();
    visit_frames(layout, first_segment, FrameKind::Certificate, |payload, location| {
        let stored: StoredCertificate = borsh::from_slice(payload)?;
        locations.extend(stored.locations.map(|_| (stored.certificate.header.height, location)));
        Ok(())
    })?;
    Ok(locations)
}

/// Finds every form of each batch.
pub(super) fn index_batches(
    layout: &Layout,
    first_segment: SegmentId,
) -> io::Result<BTreeMap<BatchId, Vec<Location>>> {
    let mut locations = BTreeMap::<_, Vec<_>>::new();
    visit_frames(layout, first_segment, FrameKind::Batch, |payload, location| {
        let batch = decode_batch(Bytes::copy_from_slice(payload))?;
        locations.entry(batch.id).or_default().push(location);
        Ok(())
    })?;
    Ok(locations)
}
