//! Two-phase payments. `docs/two-phase-payments.md` has the rules.
//!
//! Invariant: an account's balance is at least the sum of its open reservations, so an accepted
//! payment never lacks funds. A reservation moves nothing, so statements need not know of it.

mod rules;
mod table;

pub use self::rules::{MAX_OPEN_RESERVATIONS, MAX_TIMEOUTS_PER_BLOCK};
pub use self::table::Reservation;
pub(crate) use self::table::ReservationTable;
