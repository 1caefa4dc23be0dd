//! Queries about references, as of the state in which they arrived.

use wulan_ledger::{Ledger, ReferenceExtents, ReferenceLookup, ReferenceReads, RejectionLookup};
use wulan_types::{
    Access, Height, MAX_STATUS_TRANSFERS, Micros, QueryAnswer, ReferenceStatus, ReferencedTransfer,
    Refusal, Store, TransactionStatus,
};

use super::{Plan, ReadKind};

/// `height` is the certified one. The ledger also holds later blocks, which may still be undone.
///
/// Ledger time stands still in an idle cluster and after an outage. A reference that has expired
/// only by the replica's clock `unix_time` is `Undecided`: the next block will probably free it, but
/// no clock proves that.
pub(crate) enum ReferenceQuery {
    Receipt {
        height: Height,
        unix_time: Micros,
        access: Access,
        lookup: ReferenceLookup,
    },
    Statuses {
        height: Height,
        unix_time: Micros,
        window_us: Micros,
        lookups: Vec<(ReferencedTransfer, ReferenceLookup)>,
        /// One for each of `lookups`, if the query asks for them.
        rejections: Option<Vec<RejectionLookup>>,
    },
}

impl ReferenceQuery {
    pub fn from_transfers(
        ledger: &Ledger,
        height: Height,
        unix_time: Micros,
        access: Access,
        transfers: &[ReferencedTransfer],
        has_rejections: bool,
    ) -> Result<Self, Refusal> {
        if transfers.len() > MAX_STATUS_TRANSFERS {
            return Err(Refusal::Malformed);
        }
        let lookups = (transfers.iter())
            .map(|transfer| {
                (transfer.clone(), ledger.look_up_reference(access.bank, &transfer.reference))
            })
            .collect();
        let look_up_rejection =
            |transfer: &ReferencedTransfer| ledger.look_up_rejection(access, &transfer.reference);
        Ok(Self::Statuses {
            height,
            unix_time,
            window_us: ledger.compute_assured_window(access.bank),
            lookups,
            rejections: has_rejections.then(|| transfers.iter().map(look_up_rejection).collect()),
        })
    }

    /// Plans the answer, or the reads that it needs.
    pub fn create_plan(self) -> Result<Plan, Refusal> {
        self.resolve_lookups(&ReferenceExtents::default()).unwrap_or_else(|reads| {
            Ok(Plan::Read(ReadKind::References(Box::new(ReferenceRead { query: self, reads }))))
        })
    }

    fn resolve_lookups(
        &self,
        extents: &ReferenceExtents,
    ) -> Result<Result<Plan, Refusal>, ReferenceReads> {
        match *self {
            Self::Receipt { height, unix_time, access, ref lookup } => {
                Ok(match lookup.find_position(extents)? {
                    None => Ok(Plan::Answer(QueryAnswer::UnusedReference { height })),
                    Some(position) if position.height > height => Err(Refusal::Undecided),
                    Some(_) if lookup.expires_before(unix_time, extents)? => {
                        Err(Refusal::Undecided)
                    }
                    Some(position) if access.permissions.has_all_accounts() => {
                        Ok(Plan::Read(ReadKind::ReceiptAt(position)))
                    }
                    Some(position) => {
                        let lookup = Box::new(ReadKind::ReceiptAt(position));
                        Ok(Plan::Read(ReadKind::Filtered { access, lookup }))
                    }
                })
            }
            Self::Statuses { height, unix_time, window_us, ref lookups, ref rejections } => {
                let (mut statuses, mut missing_reads) = (Vec::new(), ReferenceReads::default());
                for (transfer, lookup) in lookups {
                    match lookup.get_status(transfer, extents) {
                        Ok(
                            ReferenceStatus::Settled(position)
                            | ReferenceStatus::Conflict(position),
                        ) if position.height > height => return Ok(Err(Refusal::Undecided)),
                        Ok(_) if lookup.expires_before(unix_time, extents)? => {
                            return Ok(Err(Refusal::Undecided));
                        }
                        Ok(status) => statuses.push(status),
                        Err(reads) => missing_reads.add_reads(reads),
                    }
                }
                let mut records = Vec::new();
                for lookup in rejections.iter().flatten() {
                    match lookup.find_rejection(extents) {
                        Ok(Some(record)) if record.position.height > height => {
                            return Ok(Err(Refusal::Undecided));
                        }
                        Ok(record) => records.push(record),
                        Err(reads) => missing_reads.add_reads(reads),
                    }
                }
                if !missing_reads.is_empty() {
                    return Err(missing_reads);
                }
                Ok(Ok(Plan::Answer(if rejections.is_some() {
                    let statuses = (statuses.into_iter().zip(records))
                        .map(|(settlement, rejection)| TransactionStatus { settlement, rejection })
                        .collect();
                    QueryAnswer::TransactionStatuses { height, window_us, statuses }
                } else {
                    QueryAnswer::ReferenceStatuses { height, window_us, statuses }
                })))
            }
        }
    }
}

/// A query that needs references from the disk.
pub(crate) struct ReferenceRead {
    query: ReferenceQuery,
    reads: ReferenceReads,
}

impl ReferenceRead {
    /// After a failed read the terminal asks another replica.
    pub fn read_references(self, store: &dyn Store) -> Result<Plan, Refusal> {
        let extents = self.reads.load_extents(|ranges| store.read_chunk_ranges(ranges));
        (extents.and_then(|extents| self.query.resolve_lookups(&extents).ok()))
            .unwrap_or(Err(Refusal::NotReady))
    }
}
