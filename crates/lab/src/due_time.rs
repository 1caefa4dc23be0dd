//! Carries a request's due time in its remittance, since the payee may be on another host.

use wulan_types::Micros;

use crate::scenario::WorkloadMix;

/// Replaces the first bytes of `remittance`, if feeds are followed and it is long enough.
pub(crate) fn write_due_time(mix: &WorkloadMix, remittance: &mut [u8], due: Micros) {
    if let Some(bytes) = remittance.first_chunk_mut().filter(|_| mix.follows_feeds) {
        *bytes = due.to_be_bytes();
    }
}

pub(crate) fn read_due_time(remittance: &[u8]) -> Option<Micros> {
    remittance.first_chunk().copied().map(Micros::from_be_bytes)
}
