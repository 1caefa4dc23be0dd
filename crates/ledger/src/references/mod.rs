//! The records that make a payment settle at most once. `docs/references.md` has the rule.
//!
//! Invariant: a record outlives every dated payment that it has answered. A record and a payment each
//! have a last time, and expire when a horizon passes it. That of the records never leads that of the payments.

mod claim;
mod index;
mod items;
mod key_usage;
mod policy;
mod prefetch;
mod read_estimate;
mod record;
mod record_page;
mod retention;
mod rules;
mod second_key;
mod section;
mod status;
mod table;

pub(crate) use self::claim::ClaimDigests;
pub use self::items::ReferenceItem;
pub(crate) use self::items::ReferenceSnapshot;
pub use self::key_usage::KeyUsage;
pub(crate) use self::policy::ReferencePolicy;
pub use self::policy::{BankPolicy, EarlierRecords, LifetimePolicy};
pub(crate) use self::prefetch::prefetch_operation;
pub use self::prefetch::{PrefetchedBatch, ReferencePrefetch};
pub use self::read_estimate::ReadEstimate;
pub(crate) use self::record::DetailedRecord;
pub use self::record::{ReferenceRecord, Verdict};
pub use self::record_page::{RECORD_PAGE_BYTES, REFERENCE_PAGE_LENGTH};
pub use self::status::{RecordStatus, StatusLookup};
pub use self::table::{
    MissingPage, REFERENCE_PAGE_BYTES, ReferenceEviction, ReferenceExtents, ReferenceReads,
    StoredReferences, encode_reference_pages, find_index_length, list_stored_pages,
};
pub(crate) use self::table::{REFERENCE_CHUNK_TAGS, ReferenceTables, TableId};
