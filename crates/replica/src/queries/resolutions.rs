//! Finds the entries that have ended reservations.

use std::collections::BTreeSet;

use wulan_storage::history::{HistoryReader, IndexKey};
use wulan_types::{
    Access, BankId, Block, BlockResolutions, CertifiedBlock, EntryPosition, Height, Micros,
    Outcome, QueryAnswer, Refusal, RequestId,
};

use super::get_refusal;
use super::timed_history::TimedHistory;

/// Each search reads two blocks and hashes one, so this bounds the time of one query.
const MAX_SEARCH_COUNT: usize = 8;

/// Returns the id of entry `index`, if that is a reservation which `access` may read.
pub(crate) fn find_reservation_id(
    block: &Block,
    index: u32,
    access: Access,
) -> Result<RequestId, Refusal> {
    let entry = block.entries.get(index as usize).filter(|entry| {
        matches!(entry.outcome, Outcome::Reserved { .. }) && access.can_read_entry(entry)
    });
    Ok(entry.ok_or(Refusal::NotAuthorized)?.id)
}

/// Returns the proofs of those of `indexes` that `access` may read.
pub(crate) fn prove_resolutions(
    certified: &CertifiedBlock,
    indexes: impl Iterator<Item = u32>,
    access: Access,
) -> BlockResolutions {
    let is_readable = |&index: &u32| {
        certified
            .block
            .entries
            .get(index as usize)
            .is_some_and(|entry| access.can_read_entry(entry))
    };
    let proofs = indexes.filter(is_readable).filter_map(|index| certified.create_proof(index));
    BlockResolutions { certificate: certified.certificate.clone(), proofs: proofs.collect() }
}

/// A query whose reservations are all open.
pub(crate) struct ResolutionWait {
    pub bank: BankId,
    pub reservations: Vec<EntryPosition>,
    pub deadline: Micros,
}

/// A search for reservations that are older than the blocks in memory, and no longer open.
pub(crate) struct ResolutionRead {
    pub access: Access,
    pub reservations: BTreeSet<EntryPosition>,
    pub certified_height: Height,
}

impl ResolutionRead {
    pub fn read_answer(&self, history: &TimedHistory) -> Result<QueryAnswer, Refusal> {
        let (mut answer, mut reservations) = (Vec::new(), self.reservations.clone());
        for _ in 0..MAX_SEARCH_COUNT {
            let Some(&reservation) = reservations.first() else { break };
            match self.find_resolving_block(history, reservation) {
                Ok(Some(certified)) => {
                    let entries = (0..).zip(&certified.block.entries);
                    let indexes = entries.filter_map(|(index, entry)| {
                        let resolution = entry.operation.get_resolution()?;
                        reservations.remove(&resolution.reservation).then_some(index)
                    });
                    answer.push(prove_resolutions(&certified, indexes, self.access));
                }
                Ok(None) => _ = reservations.pop_first(),
                Err(reason) if answer.is_empty() => return Err(reason),
                Err(_) => break,
            }
            if !answer.is_empty() && history.is_archive_time_over() {
                break;
            }
        }
        Ok(QueryAnswer::Resolutions(answer))
    }

    /// Returns `None` if the resolution is not certified or not indexed yet.
    fn find_resolving_block(
        &self,
        history: &dyn HistoryReader,
        reservation: EntryPosition,
    ) -> Result<Option<CertifiedBlock>, Refusal> {
        let read_block = |height| history.read_block(height).map_err(get_refusal);
        let id = find_reservation_id(
            &read_block(reservation.height)?.0,
            reservation.index,
            self.access,
        )?;
        let (key, last_height) =
            (IndexKey::Request(id), self.certified_height.min(*history.get_heights().end()));
        let mut next_height = reservation.height;
        while next_height <= last_height {
            let matches =
                history.find_blocks(&key, next_height..=last_height).map_err(get_refusal)?;
            for height in matches.heights {
                let (block, certificate) = read_block(height)?;
                let mut resolutions =
                    block.entries.iter().filter_map(|own| own.operation.get_resolution());
                if resolutions.any(|own| own.reservation == reservation) {
                    return Ok(Some(CertifiedBlock::new(block, certificate)));
                }
            }
            next_height = matches.next_height;
        }
        Ok(None)
    }
}
