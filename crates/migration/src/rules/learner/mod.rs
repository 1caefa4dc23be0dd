//! The learner of rules versions 3 and 4.

mod arm;
mod capacity;
mod conditions;
mod decision;
mod dwell;
mod extension;
mod features;
mod lanes;
mod leaders;
mod links;
mod model;
mod policies;
mod ranking;
mod reports;
mod statistics;
mod tuning;

pub(crate) use decision::Learner;
