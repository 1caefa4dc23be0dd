//! The commands of administrators and of the consortium.

pub mod agents;
pub mod calendar;
pub mod commands;
pub mod currency;
pub mod key;
pub mod liquidity;
pub mod members;
pub mod participants;
pub mod proposals;
pub mod retention;
pub mod tables;
