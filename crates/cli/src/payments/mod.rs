//! The commands that move money.

pub mod gateway;
pub mod payment_file;
pub mod recalls;
pub mod references;
pub mod reservations;
pub mod returns;
pub mod transfer;
