//! Runs clusters of protocol instances on virtual time.
#![allow(clippy::unwrap_used)]

mod attacks;
mod cluster;
mod coded;
mod cost;
mod forgery;
mod host;
mod leader_change;
mod leaderless;
mod normal_case;
mod randomized;
mod schedules;
mod validation;
