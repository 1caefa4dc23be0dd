//! Limits the rate of handshakes. Anyone can start one, and its key exchange and signature run on
//! the thread that serves the established links.

use std::collections::HashMap;

use crate::Micros;
use crate::token_bucket::TokenBucket;

/// Handshakes a second, and the burst, of all dialers whose address proves nothing.
const SHARED_LIMIT: (f64, f64) = (50.0, 128.0);
/// The same for one peer at its configured address. A correct dialer starts under 7 a second.
const PEER_LIMIT: (f64, f64) = (10.0, 16.0);

/// What the source address of a handshake proves.
#[derive(Clone, Copy, PartialEq)]
pub enum Origin {
    /// The address may be forged.
    Unvalidated,
    /// The dialer receives packets at its address, which is not the claimed peer's.
    Foreign,
    /// The dialer receives packets at the configured address of this peer.
    Peer(u16),
}

/// Each peer has its own budget, so that no one else can keep it from connecting.
#[derive(Default)]
pub struct HandshakeLimiter {
    buckets: HashMap<Option<u16>, TokenBucket>,
}

impl HandshakeLimiter {
    /// Charges one handshake, or returns false if the budget of `origin` is used up.
    pub fn admit_handshake(&mut self, now: Micros, origin: Origin) -> bool {
        let (key, (rate, burst)) = match origin {
            Origin::Peer(index) => (Some(index), PEER_LIMIT),
            Origin::Unvalidated | Origin::Foreign => (None, SHARED_LIMIT),
        };
        let bucket = self.buckets.entry(key).or_insert_with(TokenBucket::new);
        bucket.refill_tokens(now, rate, burst);
        let is_admitted = bucket.get_tokens() >= 1.0;
        bucket.spend_tokens(is_admitted.into());
        is_admitted
    }
}
