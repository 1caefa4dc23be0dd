//! The keys with which the terminals of real processes encrypt their remittances.

use std::sync::Arc;

use wulan_client::{RemittanceKeys, Secret};
use wulan_types::testing::derive_seed;
use wulan_types::{ENVELOPE_MARKER, Genesis, ReplicaId, get_envelope_length};

use crate::workload::Workload;
use crate::workload_references::KEYED_REFERENCE_OVERHEAD_BYTES;

/// Returns the length of the longest text whose remittance has at most `byte_count` bytes.
pub(crate) fn compute_text_length(genesis: &Genesis, byte_count: usize) -> usize {
    if genesis.members[0].encryption_keys.is_none() {
        return byte_count;
    }
    let reader_count = 2 + usize::from(genesis.parameters.regulator_key.is_some());
    (0..byte_count)
        .rfind(|&length| get_envelope_length(reader_count, length) <= byte_count)
        .unwrap_or(0)
}

/// Keeps random `bytes` from starting as no text may.
pub(crate) fn remove_envelope_marker(bytes: &mut [u8]) {
    if bytes.starts_with(&ENVELOPE_MARKER) {
        bytes[0] = 0;
    }
}

impl Workload {
    /// Derives the reading key and the tag key of `bank`.
    pub fn create_remittance_keys(&self, bank: ReplicaId) -> Arc<RemittanceKeys> {
        let [reading_key, tag_key] =
            ["reading", "tag"].map(|role| Secret(derive_seed(role, bank, 0)));
        RemittanceKeys::from_secrets(&[reading_key], &[tag_key]).into()
    }

    /// Returns whether `request_bytes` has room for an encrypted remittance in every transfer.
    pub fn can_encrypt(&self) -> bool {
        let has_references = self.get_scenario().workload.reference_fraction > 0.0;
        let reference_bytes = if has_references { KEYED_REFERENCE_OVERHEAD_BYTES } else { 0 };
        self.get_remittance_length() >= reference_bytes + get_envelope_length(2, 1)
    }

    /// Makes the cluster of `genesis` encrypt, if it [can](Self::can_encrypt).
    pub fn add_encryption_keys(&self, genesis: &mut Genesis) {
        for (bank, member) in (0..).zip(&mut genesis.members).filter(|_| self.can_encrypt()) {
            member.encryption_keys = self.create_remittance_keys(bank).get_public_keys();
        }
    }
}
