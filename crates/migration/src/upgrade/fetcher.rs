//! Asks peers in turn for what is missing. Any member may be the only correct holder.

use std::collections::{BTreeMap, BTreeSet};

use wulan_types::{Digest, Height, MILLISECOND, Micros, ReplicaId, SECOND};

use super::message::Request;

const MAX_REQUEST_COUNT: usize = 64;
const RESPONSE_TIMEOUT: Micros = 500 * MILLISECOND;
/// Precedes the next attempt after an answer that did not suffice.
const RETRY_DELAY: Micros = 20 * MILLISECOND;
/// A request that nothing has missed for this long is forgotten, and its response dropped.
const REQUEST_LIFETIME: Micros = 5 * SECOND;

struct Attempt {
    /// Selects the peer.
    number: usize,
    peer: ReplicaId,
    retry_at: Micros,
}

#[derive(Default)]
pub(super) struct Fetcher {
    attempts: BTreeMap<Request, Attempt>,
    request_count: usize,
}

impl Fetcher {
    /// Returns the due requests among `misses`. `peers` are live, and come with their certified heights and reports.
    pub fn schedule_requests(
        &mut self,
        now: Micros,
        misses: BTreeSet<Request>,
        peers: &[(ReplicaId, Height, Option<Digest>)],
    ) -> Vec<(ReplicaId, Request)> {
        self.attempts.retain(|_, attempt| now < attempt.retry_at + REQUEST_LIFETIME);
        let schedule_request = |request| {
            let number = match self.attempts.get(&request) {
                Some(attempt) if now < attempt.retry_at => return None,
                Some(attempt) => attempt.number + 1,
                None => self.request_count,
            };
            self.request_count += 1;
            let mut sources =
                Vec::from_iter(peers.iter().filter(|&&(_, certified_height, report_digest)| {
                    match request {
                        Request::CertifiedBlock(height) => certified_height >= height,
                        // Every second attempt goes to the report's author.
                        Request::Report(digest) => report_digest == Some(digest) && number % 2 == 0,
                        Request::Block(_) | Request::Batch(..) => true,
                    }
                }));
            let mut index = number;
            if let Request::Report(_) = request {
                index /= 2;
                sources.extend(peers.iter().filter({
                    let is_empty = sources.is_empty();
                    move |_| is_empty
                }));
            }
            let (peer, ..) = *sources[index.checked_rem(sources.len())?];
            self.attempts
                .insert(request, Attempt { number, peer, retry_at: now + RESPONSE_TIMEOUT });
            Some((peer, request))
        };
        misses.into_iter().take(MAX_REQUEST_COUNT).filter_map(schedule_request).collect()
    }

    /// Returns whether `request`, which `peer` has answered, was made.
    pub fn record_response(&mut self, now: Micros, peer: ReplicaId, request: Request) -> bool {
        let Some(attempt) = self.attempts.get_mut(&request) else { return false };
        if attempt.peer == peer {
            attempt.retry_at = attempt.retry_at.min(now + RETRY_DELAY);
        }
        true
    }
}
