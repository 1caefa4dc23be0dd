//! The segment files, their reader and their verifier, without a disk.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use wulan_storage::history::{
    BlockRemittances, HistoryReader, IndexKey, MemorySource, ReadError, Segment, SegmentFile,
    SegmentReader, SegmentReport, SegmentSource, SegmentWriter, StoredBlock, VerificationDepth,
    verify_segment, verify_segment_with, write_remittances,
};
use wulan_types::{Digest, ReplicaId, RequestId};

use crate::chain::{CLUSTER_ID, Chain, TestBlock};
use crate::harness::{assert_stored, is_damaged};

pub fn write_segment(
    member: ReplicaId,
    blocks: impl Iterator<Item = TestBlock>,
) -> (Segment, MemorySource) {
    let mut writer = SegmentWriter::new(CLUSTER_ID, member, Vec::new(), Vec::new());
    blocks.for_each(|block| writer.append_block(&block.into()).unwrap());
    let (description, blocks, share) = writer.finish().unwrap();
    let (first_height, last_height) = (description.first_height, description.last_height);
    let files = [(SegmentFile::Blocks, blocks.into()), (SegmentFile::Share, share.into())];
    (Segment { first_height, last_height, id: Some(description.id) }, MemorySource(files.into()))
}

fn verify_files(
    source: &MemorySource,
    segment: Segment,
    depth: VerificationDepth,
) -> SegmentReport {
    verify_segment(Arc::new(source.clone()), CLUSTER_ID, segment, depth).unwrap()
}

#[derive(Default)]
struct CountingSource {
    files: MemorySource,
    read_count: AtomicU64,
    byte_count: AtomicU64,
    is_unavailable: AtomicBool,
}

impl CountingSource {
    fn count_read(&self, byte_count: u64) -> io::Result<()> {
        self.read_count.fetch_add(1, Relaxed);
        self.byte_count.fetch_add(byte_count, Relaxed);
        if self.is_unavailable.load(Relaxed) { Err(io::ErrorKind::TimedOut.into()) } else { Ok(()) }
    }
}

impl SegmentSource for CountingSource {
    fn read_suffix(&self, file: SegmentFile, max_length: u64) -> io::Result<(u64, Bytes)> {
        self.count_read(max_length).and_then(|()| self.files.read_suffix(file, max_length))
    }

    fn read_range(&self, file: SegmentFile, range: Range<u64>) -> io::Result<Bytes> {
        self.count_read(range.end - range.start).and_then(|()| self.files.read_range(file, range))
    }
}

#[test]
fn a_flip_or_a_truncation_at_every_offset_is_reported_and_never_read_as_data() {
    let chain = Chain::create_coded(20);
    let (segment, original) = write_segment(0, (1..=3).map(|height| chain.create_shares(height)));
    assert!(verify_files(&original, segment, VerificationDepth::Contents).is_complete());
    let key = IndexKey::Request(chain.create_block(2).block.entries[0].id);
    let expected_blocks =
        Vec::from_iter((1..=3).map(|height| StoredBlock::from(chain.create_shares(height))));
    for (&file, bytes) in &original.0 {
        for offset in 0..bytes.len() {
            let mut flipped = bytes.to_vec();
            flipped[offset] ^= 1 << (offset % 8);
            for damaged_bytes in [flipped.into(), bytes.slice(..offset)] {
                let mut source = original.clone();
                source.0.insert(file, damaged_bytes);
                let report = verify_files(&source, segment, VerificationDepth::Checksums);
                assert!(report.damaged_files.keys().eq([&file]), "{file:?} at {offset}");
                let reader = SegmentReader::new(Arc::new(source), CLUSTER_ID, segment);
                for (height, expected) in (1..).zip(&expected_blocks) {
                    let result = reader.read_stored_block(height);
                    assert_eq!(
                        result.is_err(),
                        report.damaged.contains(&height),
                        "{file:?} at {offset}"
                    );
                    assert!(result.as_ref() == Ok(expected) || is_damaged(result));
                }
                let matches = reader.find_blocks(&key, 1..=3).map(|matches| matches.heights);
                assert!(matches == Ok(vec![2]) || is_damaged(matches));
            }
        }
    }
}

#[test]
fn forged_files_with_valid_checksums_fail_the_verification_of_contents() {
    let chain = Chain::new(20);
    let mut blocks = Vec::from_iter((1..=3).map(|height| chain.create_block(height)));
    let (segment, original) = write_segment(0, blocks.iter().cloned());
    Arc::make_mut(&mut blocks[1].block).entries.swap(0, 1);
    let (_, forged) = write_segment(0, blocks.into_iter());
    assert!(verify_files(&forged, segment, VerificationDepth::Checksums).is_complete());
    assert_eq!(verify_files(&forged, segment, VerificationDepth::Contents).damaged, [2..=2].into());

    let (_, fork) = write_segment(0, (1..=3).map(|height| Chain::new(21).create_block(height)));
    assert_eq!(verify_files(&fork, segment, VerificationDepth::Checksums).damaged, [1..=3].into());
    let mut mixed = original.clone();
    mixed.0.insert(SegmentFile::Share, fork.0[&SegmentFile::Share].clone());
    assert!(
        !verify_files(&mixed, Segment { id: None, ..segment }, VerificationDepth::Checksums)
            .is_complete()
    );
    let foreign = verify_segment(
        Arc::new(original.clone()),
        Digest::default(),
        segment,
        VerificationDepth::Checksums,
    );
    assert_eq!(foreign.unwrap().damaged, [1..=3].into());
    // The certificates of a test chain have no signatures.
    let unsigned =
        verify_files(&original, segment, VerificationDepth::Signatures(&chain.cluster.committee));
    assert!(unsigned.damaged_files.keys().eq([&SegmentFile::Share]));
}

#[test]
fn the_writer_refuses_a_block_that_is_not_the_child_of_the_previous_one() {
    let mut writer = SegmentWriter::new(CLUSTER_ID, 0, Vec::new(), Vec::new());
    writer.append_block(&Chain::new(0).create_block(1).into()).unwrap();
    assert!(writer.append_block(&Chain::new(0).create_block(3).into()).is_err());
    assert!(writer.append_block(&Chain::new(1).create_block(2).into()).is_err());
}

#[test]
fn reads_take_few_requests_and_an_outage_is_no_damage() {
    let chain = Chain::new(0);
    let (segment, files) = write_segment(0, (1..=3_000).map(|height| chain.create_block(height)));
    let source = Arc::new(CountingSource { files, ..CountingSource::default() });
    let create_reader = || SegmentReader::new(source.clone(), CLUSTER_ID, segment);
    let take_read_count = || source.read_count.swap(0, Relaxed);
    for height in (1..=3_000).step_by(97) {
        let (reader, id) = (create_reader(), chain.create_block(height).block.entries[1].id);
        source.byte_count.store(0, Relaxed);
        assert_eq!(
            reader.find_blocks(&IndexKey::Request(id), 1..=3_000).unwrap().heights,
            [height]
        );
        assert!(take_read_count() <= 2 && source.byte_count.load(Relaxed) < 65_536);
        assert_eq!(reader.read_block_only(height), Ok(chain.create_block(height).block));
        assert!(take_read_count() <= 2);
        let unknown_key = IndexKey::Request(RequestId { nonce: 1, ..id });
        assert!(reader.find_blocks(&unknown_key, 1..=3_000).unwrap().heights.is_empty());
        assert!(take_read_count() <= 1);
    }
    assert_stored(&create_reader().with_read_ahead(), &chain, 1..=3_000);
    assert!(take_read_count() <= 20);
    let digests = create_reader().read_header_digests(1..=3_000).unwrap();
    assert!(digests.into_iter().eq((1..=3_000).map(|height| chain.compute_digest(height))));
    assert!(take_read_count() <= 7);

    source.is_unavailable.store(true, Relaxed);
    assert!(matches!(create_reader().read_block(1), Err(ReadError::Unavailable { .. })));
    let result = verify_segment(source.clone(), CLUSTER_ID, segment, VerificationDepth::Checksums);
    assert!(matches!(result, Err(ReadError::Unavailable { .. })));
}

#[test]
fn remittances_are_served_and_must_belong_to_their_blocks() {
    let chain = Chain::create_coded(300);
    let (segment, mut source) = write_segment(0, (1..=3).map(|height| chain.create_shares(height)));
    let reader = SegmentReader::new(Arc::new(source.clone()), CLUSTER_ID, segment);
    for height_offset in [1, 0] {
        let bytes = write_remittances(&reader, Vec::new(), |height| {
            Ok(BlockRemittances {
                requests: vec![chain.create_request(height + height_offset)],
                proofs: Vec::new(),
            })
        });
        source.0.insert(SegmentFile::Remittances, bytes.unwrap().into());
        let mut request_count = 0;
        let count_requests = &mut |stored: &StoredBlock| request_count += stored.requests.len();
        let report = verify_segment_with(
            Arc::new(source.clone()),
            CLUSTER_ID,
            segment,
            VerificationDepth::Contents,
            count_requests,
        )
        .unwrap();
        assert!(report.damaged.is_empty());
        assert_eq!(
            (report.is_complete(), request_count),
            if height_offset == 0 { (true, 3) } else { (false, 0) }
        );
    }
    let (reader, request) =
        (SegmentReader::new(Arc::new(source), CLUSTER_ID, segment), chain.create_request(2));
    assert_eq!(
        reader.read_requests(&chain.create_block(2).block, &[request.digest]),
        Ok(vec![Some(request)])
    );
}
