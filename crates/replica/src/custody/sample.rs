//! Chooses the stored request that a spot check asks for.

use std::ops::RangeInclusive;

use wulan_types::{Committee, Digest, Height, ReplicaId, Store, hash_value};

use crate::custody::state::Replacements;
use crate::transfer::MissingPayload;

/// The most blocks that one sample reads.
const MAX_SAMPLED_BLOCKS: usize = 8;

/// Pseudorandom numbers from a secret seed.
#[derive(Clone, Copy)]
pub(crate) struct Random(pub Digest);

impl Random {
    pub fn generate_below(&mut self, limit: u64) -> u64 {
        self.0 = hash_value("spot-check", &self.0);
        u64::from_le_bytes(std::array::from_fn(|index| self.0.0[index])) % limit.max(1)
    }
}

/// The search for a request that `holder` has acknowledged.
pub(crate) struct Sample {
    pub holder: ReplicaId,
    pub heights: RangeInclusive<Height>,
    pub substitute_height: Height,
    pub replacements: Replacements,
    pub random: Random,
}

impl Sample {
    pub fn choose_request(
        &self,
        store: &dyn Store,
        committee: &Committee,
    ) -> Option<MissingPayload> {
        let (mut random, (first, last)) = (self.random, self.heights.clone().into_inner());
        (0..MAX_SAMPLED_BLOCKS).find_map(|_| {
            let height = first + random.generate_below(last - first + 1);
            let mut ids = store.read_block(height)?.0.batches.clone();
            let first_index = random.generate_below(ids.len() as u64);
            ids.rotate_left(first_index as usize);
            let batch = ids.iter().filter_map(|id| store.read_batch(height, id)).find(|batch| {
                batch.is_coded()
                    || batch.get_holders().contains(self.holder)
                    || (height <= self.substitute_height
                        && self
                            .replacements
                            .get_substitutes(committee, height, batch)
                            .contains(self.holder))
            })?;
            let request =
                batch.requests.get(random.generate_below(batch.requests.len() as u64) as usize)?;
            MissingPayload::for_spot_check(height, &batch, request.digest)
        })
    }
}
