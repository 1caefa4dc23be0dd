//! Finds the remittances that the cache lacks, and verifies and stores fetched ones.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashSet;
use wulan_storage::history::HistoryStore;
use wulan_types::{Committee, Keyring, Request, SignatureCheck};

use super::recent::RecentBlock;
use crate::transfer::{FetchedPayload, MissingPayload};

pub(crate) struct RemittanceScan {
    pub(crate) blocks: Vec<Arc<RecentBlock>>,
    pub(crate) max_bytes: usize,
}

impl RemittanceScan {
    /// Caches the requests of the own bank that are here, and returns the other ones.
    pub(super) fn scan_blocks(
        self,
        store: &dyn HistoryStore,
        keyring: &Keyring,
    ) -> Vec<MissingPayload> {
        let bank = keyring.get_own_bank();
        let (mut missing, mut missing_bytes) = (Vec::new(), 0);
        let copies = self.blocks.iter().flat_map(|recent| recent.party_requests.iter());
        let forged = find_forged_signatures(
            &keyring.committee,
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
                    !forged.contains(&request.create_signature_check())
                        && digests.remove(&request.digest)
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

/// An audit would take a cached request with a wrong signature for a forgery.
pub(crate) fn find_forged_signatures<'a>(
    committee: &Committee,
    requests: impl Iterator<Item = &'a Request>,
) -> HashSet<SignatureCheck> {
    let checks = Vec::from_iter(requests.map(Request::create_signature_check));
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
        requests.retain(|request| !forged.contains(&request.create_signature_check()));
        store.cache_requests(height, &requests);
    }
}
