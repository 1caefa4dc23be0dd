//! The other members' archives, for one ascending pass. The caller verifies all that they supply.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use wulan_storage::history::{HistoryReader, ReadError, SegmentFile, SegmentReader};
use wulan_types::{Digest, Height, ReplicaId};

use super::timed_source::{Deadline, TimedSource};
use crate::{PeerCatalog, SegmentCatalog};

/// A peer is used until it has taken this much longer than another, since a change of the peer
/// discards what was read ahead.
const TURN_DURATION: Duration = Duration::from_secs(5);
const MIN_FAILURE_COST: Duration = Duration::from_millis(1);

struct Peer {
    member: ReplicaId,
    catalog: Arc<dyn SegmentCatalog>,
    cluster_id: Digest,
    /// The argument and the result of the latest call of `find_segment`.
    lookup: Option<(Height, Option<Arc<SegmentReader>>)>,
    busy_time: Duration,
    /// How much longer it may take without supplying verified data. At zero it is dropped.
    remaining_time: Duration,
    deadline: Deadline,
    is_unavailable: bool,
}

impl Peer {
    fn is_usable(&self) -> bool {
        !self.is_unavailable && !self.remaining_time.is_zero()
    }

    fn find_segment(&mut self, height: Height) -> Result<Option<Arc<SegmentReader>>, ReadError> {
        if let Some((start_height, reader)) = &self.lookup
            && reader.as_ref().map_or(*start_height <= height, |reader| {
                let (first_height, last_height) = reader.get_heights().into_inner();
                (first_height.min(*start_height)..=last_height).contains(&height)
            })
        {
            return Ok(reader.clone());
        }
        let segment = (self.catalog.find_segment(height))
            .map_err(|error| ReadError::Unavailable { cause: error.to_string() })?;
        let reader = segment.map(|segment| {
            let source = TimedSource::new(self.catalog.open_source(segment), self.deadline.clone());
            Arc::new(SegmentReader::new(source, self.cluster_id, segment).with_read_ahead())
        });
        Ok(self.lookup.insert((height, reader)).1.clone())
    }

    /// Applies `read` to the first segment that ends at or above `height`, and charges its time.
    /// Also returns that time, or `None` after a failure.
    fn read_segment<T>(
        &mut self,
        height: Height,
        read: impl FnOnce(&SegmentReader) -> Result<T, ReadError>,
    ) -> Option<(T, Duration)> {
        let started_at = self.is_usable().then(Instant::now)?;
        self.deadline.set_time(started_at + self.remaining_time);
        let result = (self.find_segment(height))
            .and_then(|reader| reader.map(|reader| read(&reader)).transpose());
        let duration = started_at.elapsed();
        let cost = if result.is_ok() { duration } else { duration.max(MIN_FAILURE_COST) };
        self.busy_time += duration;
        self.remaining_time = self.remaining_time.saturating_sub(cost);
        if let Err(ReadError::Unavailable { cause }) = &result {
            tracing::debug!(height, cause, "another member's archive is unavailable");
            self.is_unavailable = true;
        }
        Some((result.ok()??, duration))
    }
}

/// A peer wastes at most the timeout, and as much time again as all peers spend on verified data.
#[derive(Default)]
pub(crate) struct Peers {
    peers: Vec<Peer>,
    timeout: Duration,
}

impl Peers {
    pub fn new(catalogs: Vec<PeerCatalog>, cluster_id: Digest, timeout: Duration) -> Self {
        let create_peer = |(member, catalog)| Peer {
            member,
            catalog,
            cluster_id,
            lookup: None,
            busy_time: Duration::ZERO,
            remaining_time: timeout,
            deadline: Deadline::default(),
            is_unavailable: false,
        };
        Self { peers: catalogs.into_iter().map(create_peer).collect(), timeout }
    }

    pub fn is_empty(&self) -> bool {
        self.peers.is_empty()
    }

    pub fn count_usable_peers(&self) -> usize {
        self.peers.iter().filter(|peer| peer.is_usable()).count()
    }

    pub fn has_slow_peer(&self) -> bool {
        self.peers.iter().any(|peer| peer.remaining_time.is_zero())
    }

    /// Applies `read` to each peer's segment with `height` until it returns a value. Peers that have
    /// taken the least time come first, which spreads the load and avoids slow ones.
    fn read_peers<T>(
        &mut self,
        height: Height,
        is_verified: bool,
        mut read: impl FnMut(&SegmentReader) -> Result<Option<T>, ReadError>,
    ) -> Option<T> {
        self.peers.sort_by_key(|peer| peer.busy_time.as_millis() / TURN_DURATION.as_millis());
        (0..self.peers.len()).find_map(|index| {
            let (value, duration) = self.peers[index].read_segment(height, |reader| {
                reader.get_heights().contains(&height).then(|| read(reader)).transpose()
            })?;
            let value = value?;
            if is_verified {
                self.peers[index].remaining_time = self.timeout;
                for peer in self.peers.iter_mut().filter(|peer| peer.is_usable()) {
                    peer.remaining_time = self.timeout.min(peer.remaining_time + duration);
                }
            }
            value
        })
    }

    /// Asks the peers in turn. `read` fails unless it has verified what the peer has supplied.
    pub(super) fn find_value<T>(
        &mut self,
        height: Height,
        read: impl FnMut(&SegmentReader) -> Result<Option<T>, ReadError>,
    ) -> Option<T> {
        self.read_peers(height, true, read)
    }

    /// Like [`Self::find_value`], for a `read` that a peer can satisfy without any real data.
    pub(super) fn find_claim<T>(
        &mut self,
        height: Height,
        read: impl FnMut(&SegmentReader) -> Result<Option<T>, ReadError>,
    ) -> Option<T> {
        self.read_peers(height, false, read)
    }

    /// Applies `read` to every peer's segment with `height`, and returns each value with its member.
    pub(super) fn collect_claims<T>(
        &mut self,
        height: Height,
        read: impl Fn(&SegmentReader) -> Result<T, ReadError>,
    ) -> Vec<(ReplicaId, T)> {
        let read_claim = |peer: &mut Peer| {
            let (value, _) = peer.read_segment(height, |reader| {
                reader.get_heights().contains(&height).then(|| read(reader)).transpose()
            })?;
            Some((peer.member, value?))
        };
        self.peers.iter_mut().filter_map(read_claim).collect()
    }

    /// Returns where the segment with `height` ends at `sufficient_count` peers, or else at most.
    /// Any end is safe, because readers find segments by height.
    pub(super) fn find_segment_end(
        &mut self,
        height: Height,
        sufficient_count: usize,
    ) -> Option<Height> {
        let mut peer_counts = BTreeMap::<Height, usize>::new();
        self.find_claim(height, |reader| {
            let count = peer_counts.entry(*reader.get_heights().end()).or_default();
            *count += 1;
            Ok((*count >= sufficient_count).then_some(()))
        });
        peer_counts.into_iter().max_by_key(|&(_, count)| count).map(|(end, _)| end)
    }

    /// Returns the first height from `height` on that a peer may supply.
    pub(super) fn find_next_height(&mut self, height: Height) -> Option<Height> {
        let find_height = |peer: &mut Peer| {
            let mut next_height = None;
            peer.read_segment(height, |reader| {
                let (first_height, last_height) = reader.get_heights().into_inner();
                next_height = Some(last_height + 1);
                for file in SegmentFile::REQUIRED {
                    reader.read_description(file)?;
                }
                Ok(next_height.replace(first_height.max(height)))
            });
            next_height
        };
        self.peers.iter_mut().filter_map(find_height).min()
    }
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::ops::Range;
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use bytes::Bytes;
    use wulan_storage::history::{Segment, SegmentSource};

    use super::*;

    const DELAY: Duration = Duration::from_millis(10);
    const FILE_BYTES: u64 = 250 << 20;

    /// Lists endless segments, each with a huge footer, and counts its slow answers.
    #[derive(Clone, Default)]
    struct SlowArchive(Arc<AtomicU64>);

    impl SlowArchive {
        fn delay_answer(&self) {
            self.0.fetch_add(1, Relaxed);
            std::thread::sleep(DELAY);
        }
    }

    impl SegmentCatalog for SlowArchive {
        fn find_segment(&self, height: Height) -> io::Result<Option<Segment>> {
            self.delay_answer();
            Ok(Some(crate::store::create_segment(&(height..=height))))
        }

        fn open_source(&self, _: Segment) -> Arc<dyn SegmentSource> {
            Arc::new(self.clone())
        }
    }

    impl SegmentSource for SlowArchive {
        fn read_suffix(&self, _: SegmentFile, _: u64) -> io::Result<(u64, Bytes)> {
            let trailer = (0u64, FILE_BYTES as u32 - 32, 0u64, 5u32, *b"WULANSEG");
            Ok((FILE_BYTES, borsh::to_vec(&trailer)?.into()))
        }

        fn read_range(&self, _: SegmentFile, range: Range<u64>) -> io::Result<Bytes> {
            self.delay_answer();
            Ok(vec![0; (range.end - range.start) as usize].into())
        }
    }

    #[test]
    fn peer_without_verified_data_is_dropped_after_its_timeout() {
        for reads_footer in [false, true] {
            let archive = SlowArchive::default();
            let mut peers =
                Peers::new(vec![(1, Arc::new(archive.clone()))], Digest::default(), 5 * DELAY);
            for height in 1..=100 {
                match reads_footer {
                    true => peers.find_next_height(height),
                    false => peers.find_segment_end(height, 1),
                };
            }
            assert!(peers.has_slow_peer() && archive.0.load(Relaxed) <= 5);
        }
    }
}
