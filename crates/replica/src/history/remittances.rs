//! Caches the coded requests that debit or credit the own bank, so that its reads stay local.
//!
//! A query decodes what the cache lacks. So the cache skips the blocks that leave memory before
//! their turn, and affects neither health nor pruning.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashSet;
use wulan_storage::history::HistoryStore;
use wulan_types::{Committee, Height, IntervalLimit, MILLISECOND, Micros, Request, SignatureCheck};

use super::recent::{RecentBlock, RecentBlocks};
use crate::context::Context;
use crate::transfer::{FetchedPayload, MissingPayload};

/// Collects the requests of several blocks in one message to each owner.
const ROUND_INTERVAL: Micros = 200 * MILLISECOND;
const MAX_ROUND_BYTES: usize = 64 << 20;

#[derive(Default)]
pub(super) struct RemittanceCache {
    scanned_height: Height,
    is_scan_running: bool,
    /// Of the requests that are being fetched.
    fetched_bytes: usize,
    round_limit: IntervalLimit,
}

impl RemittanceCache {
    /// Returns the scan of the new certified blocks, if one is due. It waits for no fetch, because
    /// the requests that are here would leave memory meanwhile.
    pub fn start_round(
        &mut self,
        context: &Context,
        recent_blocks: &RecentBlocks,
        certified_height: Height,
        may_fetch: bool,
    ) -> Option<RemittanceScan> {
        if self.is_scan_running || context.environment.is_disk_full {
            return None;
        }
        let blocks = recent_blocks.list_blocks(self.scanned_height + 1..=certified_height);
        if blocks.is_empty() || !self.round_limit.try_pass(context.now, ROUND_INTERVAL) {
            return None;
        }
        (self.scanned_height, self.is_scan_running) = (certified_height, true);
        // A fetch must end while the owners still have the batches in memory.
        let max_bytes = MAX_ROUND_BYTES.min(context.get_background_rate() as usize);
        let max_bytes = if may_fetch { max_bytes.saturating_sub(self.fetched_bytes) } else { 0 };
        Some(RemittanceScan { blocks, max_bytes })
    }

    /// Returns the bytes of `missing`, which count as being fetched until [`Self::finish_fetch`].
    pub fn finish_scan(&mut self, missing: &[MissingPayload]) -> usize {
        let byte_count = missing.iter().map(MissingPayload::estimate_bytes).sum();
        self.is_scan_running = false;
        self.fetched_bytes += byte_count;
        byte_count
    }

    pub fn finish_fetch(&mut self, byte_count: usize) {
        self.fetched_bytes -= byte_count;
    }
}

pub(crate) struct RemittanceScan {
    blocks: Vec<Arc<RecentBlock>>,
    max_bytes: usize,
}

impl RemittanceScan {
    /// Caches the requests of the own bank that are here, and returns the other ones.
    pub(super) fn scan_blocks(
        self,
        store: &dyn HistoryStore,
        committee: &Committee,
        bank: wulan_types::BankId,
    ) -> Vec<MissingPayload> {
        let (mut missing, mut missing_bytes) = (Vec::new(), 0);
        let copies = self.blocks.iter().flat_map(|recent| recent.party_requests.iter());
        let forged = find_forged_signatures(
            committee,
            copies.filter(|own| !own.is_signature_verified).map(|own| &own.request),
        );
        for recent in &self.blocks {
            let height = recent.block.header.height;
            let entries = recent.block.entries.iter().filter(|entry| entry.has_request_for(bank));
            let own_digests: HashSet<_> = entries.map(|entry| entry.request_digest).collect();
            let mut digests: HashSet<_> = (recent.list_shard_forms())
                .flat_map(|batch| batch.requests.iter().map(|request| request.digest))
                .filter(|digest| own_digests.contains(digest))
                .collect();
            let present = recent.party_requests.iter().map(|own| &own.request);
            let requests: Vec<_> = present
                .filter(|request| {
                    !forged.contains(&create_check(request)) && digests.remove(&request.digest)
                })
                .cloned()
                .collect();
            store.cache_requests(height, &requests);
            for batch in recent.list_shard_forms() {
                if missing_bytes < self.max_bytes
                    && let Some(payload) =
                        MissingPayload::for_requests(height, batch, |digest| digests.remove(digest))
                {
                    missing_bytes += payload.estimate_bytes();
                    missing.push(payload);
                }
            }
        }
        missing
    }
}

fn create_check(request: &Request) -> SignatureCheck {
    SignatureCheck {
        key: request.id.terminal,
        digest: request.digest,
        signature: request.get_signature(),
    }
}

/// An audit would take a cached request with a wrong signature for a forgery.
fn find_forged_signatures<'a>(
    committee: &Committee,
    requests: impl Iterator<Item = &'a Request>,
) -> HashSet<SignatureCheck> {
    let checks = Vec::from_iter(requests.map(create_check));
    let results = committee.scheme.verify_each(&checks);
    checks
        .into_iter()
        .zip(results)
        .filter_map(|(check, is_valid)| (!is_valid).then_some(check))
        .collect()
}

/// Decodes `fetched`, and caches the requests that have their terminals' signatures.
pub(super) fn cache_payloads(
    store: &dyn HistoryStore,
    committee: &Committee,
    fetched: &[FetchedPayload],
) {
    let mut blocks = BTreeMap::<_, Vec<_>>::new();
    for payload in fetched {
        blocks
            .entry(payload.height)
            .or_default()
            .extend(payload.decode_requests().into_iter().flatten());
    }
    let forged = find_forged_signatures(committee, blocks.values().flatten());
    for (height, mut requests) in blocks {
        requests.retain(|request| !forged.contains(&create_check(request)));
        store.cache_requests(height, &requests);
    }
}
