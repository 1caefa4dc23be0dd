//! Names a single request or a bundle by 64 bits. A false match costs one retry, so that is enough.

use wulan_types::{Batch, Digest, Request};

fn truncate_digest(digest: Digest) -> u64 {
    digest.0.first_chunk().copied().map_or(0, u64::from_le_bytes)
}

pub fn compute_fingerprint(request: &Request) -> u64 {
    truncate_digest(request.get_signed_digest())
}

pub fn list_fingerprints(batch: &Batch) -> impl Iterator<Item = u64> {
    batch.list_signed_digests().map(truncate_digest)
}
