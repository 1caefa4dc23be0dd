//! Limits the rate of handshakes. Anyone can start one, and its key exchange and signature run on
//! the thread that serves the established links.

use std::collections::HashMap;

use wulan_types::{Micros, RateLimiter, SECOND, compute_cost};

/// Handshakes a second, and the burst, of all dialers whose address proves nothing.
const SHARED_LIMIT: (u64, u64) = (50, 128);
/// The same for one peer at its configured address. A correct dialer starts under 7 a second.
const PEER_LIMIT: (u64, u64) = (10, 16);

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
    limiters: HashMap<Option<u16>, RateLimiter>,
}

impl HandshakeLimiter {
    /// Charges one handshake, or returns false if the budget of `origin` is used up.
    pub fn admit_handshake(&mut self, now: Micros, origin: Origin) -> bool {
        let (key, (rate, burst)) = match origin {
            Origin::Peer(index) => (Some(index), PEER_LIMIT),
            Origin::Unvalidated | Origin::Foreign => (None, SHARED_LIMIT),
        };
        let limiter = self.limiters.entry(key).or_insert(RateLimiter::new(burst * SECOND / rate));
        limiter.admit_cost(now, compute_cost(1, rate))
    }
}
