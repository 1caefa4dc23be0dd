//! Identifiers, signatures, canonical encodings and wire messages.
//!
//! Everything that is hashed or signed is encoded with Borsh. `docs/wire-format.md` has the layouts.

mod account;
mod administration;
mod agent_history;
mod agents;
mod approved_enrolment;
mod bank;
mod batch;
mod batch_header;
mod batch_verification;
mod block;
mod bundle;
mod business_calendar;
mod business_day;
mod client_message;
mod coding;
mod commitments;
mod committee;
mod control;
mod coverage;
mod currency;
mod cut;
mod decimal;
mod encoding;
mod encryption;
mod epoch;
mod event;
mod feed_page;
mod feed_row;
mod genesis;
mod hash;
mod identity;
mod key_history;
mod liquidity;
mod listing;
mod measurement;
mod merkle;
mod operation;
mod outcome;
mod packed_request;
mod participants;
mod payload;
mod payment;
mod peer_progress;
mod permissions;
mod priority;
mod protocol;
mod query;
mod rate_limit;
mod reason;
mod recall;
mod reference;
mod registration;
mod remittance;
mod replica_set;
mod request;
mod request_id;
mod request_record;
mod request_size;
mod reservation;
mod retention;
mod returns;
mod rules;
mod setting;
mod shard_record;
mod signature;
mod signed_record;
mod snapshot;
mod statement;
mod statement_proof;
mod store;
mod tally;
pub mod testing;
mod threshold;
pub mod version_1;
pub mod version_2;

pub use account::AccountId;
pub use administration::*;
pub use agent_history::*;
pub use agents::*;
pub use approved_enrolment::*;
pub use bank::BankId;
pub use batch::*;
pub use batch_header::*;
pub use batch_verification::{verify_batch_with_avx2, verify_batch_with_ifma};
pub use block::*;
pub use bundle::{BUNDLE_OVERHEAD_BYTES, BundleSeed, MAX_BUNDLE_PAYMENTS};
pub use business_calendar::*;
pub use business_day::*;
pub use client_message::*;
pub use coding::*;
pub use commitments::*;
pub use committee::*;
pub use control::*;
pub use coverage::*;
pub use currency::*;
pub use cut::*;
pub use encoding::*;
pub use encryption::*;
pub use epoch::*;
pub use event::LedgerEvent;
pub use feed_page::*;
pub use feed_row::RowKind;
pub use genesis::*;
pub use hash::*;
pub use identity::*;
pub use key_history::*;
pub use liquidity::*;
pub use listing::*;
pub use measurement::*;
pub use merkle::*;
pub use operation::Operation;
pub use outcome::*;
pub use packed_request::{append_varint, deserialize_requests, parse_varint, serialize_requests};
pub use participants::*;
pub use payload::*;
pub use payment::*;
pub use peer_progress::{PeerProgress, PeerTable};
pub use permissions::*;
pub use priority::*;
pub use protocol::*;
pub use query::*;
pub use rate_limit::*;
pub use reason::*;
pub use recall::*;
pub use reference::*;
pub use registration::*;
pub use remittance::*;
pub use replica_set::*;
pub use request::*;
pub use request_id::*;
pub use request_size::MAX_REQUEST_BYTES;
pub use reservation::*;
pub use retention::*;
pub use returns::*;
pub use rules::*;
pub use setting::{Setting, WriteTime};
pub use shard_record::*;
pub use signature::*;
pub use snapshot::*;
pub use statement::*;
pub use statement_proof::*;
pub use store::*;
pub use tally::*;
pub use threshold::*;

/// Index of a member in its committee. It also names the member's lane and shard.
pub type ReplicaId = u16;
/// The index of a node outside the committee.
pub const NO_REPLICA: ReplicaId = ReplicaId::MAX;
/// A duration or a point in time, in microseconds.
pub type Micros = u64;
/// Position of a block in the ledger. The first block has height 1.
pub type Height = u64;
/// Epoch number. The first epoch is 0.
pub type Epoch = u64;
/// Position of a block in its epoch. The first slot is 1.
pub type Slot = u64;
/// View number in one epoch. The first view is 0.
pub type View = u64;

/// One millisecond.
pub const MILLISECOND: Micros = 1_000;
/// One second.
pub const SECOND: Micros = 1_000_000;
