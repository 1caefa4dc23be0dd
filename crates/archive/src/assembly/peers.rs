//! The other members' archives, for one ascending pass. The caller verifies all that they supply.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use wulan_storage::history::{HistoryReader, ReadError, SegmentFile, SegmentReader};
use wulan_types::{Digest, Height};

use crate::SegmentCatalog;

/// A peer is used until it has taken this much longer than another, since a change of the peer
/// discards what was read ahead.
const TURN_DURATION: Duration = Duration::from_secs(5);
/// A peer is dropped from the pass once reads of data that it lists but lacks have taken this long.
const MAX_FAILED_TIME: Duration = Duration::from_secs(30);
const MIN_FAILURE_COST: Duration = Duration::from_millis(1);

struct Peer {
    catalog: Arc<dyn SegmentCatalog>,
    cluster_id: Digest,
    /// The argument and the result of the latest call of `find_segment`.
    lookup: Option<(Height, Option<Arc<SegmentReader>>)>,
    busy_time: Duration,
    failed_time: Duration,
}

impl Peer {
    fn is_usable(&self) -> bool {
        self.failed_time < MAX_FAILED_TIME
    }

    fn find_segment(&mut self, height: Height) -> Result<Option<Arc<SegmentReader>>, ReadError> {
        if let Some((start_height, reader)) = &self.lookup
            && *start_height <= height
            && reader.as_ref().is_none_or(|reader| height <= *reader.get_heights().end())
        {
            return Ok(reader.clone());
        }
        let segment = (self.catalog.find_segment(height))
            .map_err(|error| ReadError::Unavailable { cause: error.to_string() })?;
        let reader = segment.map(|segment| {
            let source = self.catalog.open_source(segment);
            Arc::new(SegmentReader::new(source, self.cluster_id, segment).with_read_ahead())
        });
        Ok(self.lookup.insert((height, reader)).1.clone())
    }

    /// Applies `read` to the first segment that ends at or above `height`.
    fn read_segment<T>(
        &mut self,
        height: Height,
        read: impl FnOnce(&SegmentReader) -> Result<Option<T>, ReadError>,
    ) -> Option<T> {
        let started_at = self.is_usable().then(Instant::now)?;
        let result = (self.find_segment(height))
            .and_then(|reader| reader.map_or(Ok(None), |reader| read(&reader)));
        self.busy_time += started_at.elapsed();
        match &result {
            Ok(_) => {}
            Err(ReadError::Unavailable { cause }) => {
                tracing::debug!(height, cause, "another member's archive is unavailable");
                self.failed_time = MAX_FAILED_TIME;
            }
            Err(_) => self.failed_time += started_at.elapsed().max(MIN_FAILURE_COST),
        }
        result.ok()?
    }
}

#[derive(Default)]
pub(crate) struct Peers(Vec<Peer>);

impl Peers {
    pub fn new(catalogs: Vec<Arc<dyn SegmentCatalog>>, cluster_id: Digest) -> Self {
        let (busy_time, failed_time) = Default::default();
        let create_peer =
            |catalog| Peer { catalog, cluster_id, lookup: None, busy_time, failed_time };
        Self(catalogs.into_iter().map(create_peer).collect())
    }

    pub fn count_usable_peers(&self) -> usize {
        self.0.iter().filter(|peer| peer.is_usable()).count()
    }

    /// Applies `read` to each peer's segment with `height` until it returns a value. Peers that have
    /// taken the least time come first, which spreads the load and avoids slow ones.
    pub(super) fn find_value<T>(
        &mut self,
        height: Height,
        mut read: impl FnMut(&SegmentReader) -> Result<Option<T>, ReadError>,
    ) -> Option<T> {
        self.0.sort_by_key(|peer| peer.busy_time.as_millis() / TURN_DURATION.as_millis());
        self.0.iter_mut().find_map(|peer| {
            peer.read_segment(height, |reader| {
                if reader.get_heights().contains(&height) { read(reader) } else { Ok(None) }
            })
        })
    }

    /// Returns where the segment with `height` ends at `sufficient_count` peers, or else at most.
    /// Any end is safe, because readers find segments by height.
    pub(super) fn find_segment_end(
        &mut self,
        height: Height,
        sufficient_count: usize,
    ) -> Option<Height> {
        let mut peer_counts = BTreeMap::<Height, usize>::new();
        self.find_value(height, |reader| {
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
        self.0.iter_mut().filter_map(find_height).min()
    }
}
