//! The learner on synthetic reports. The lab's tests run it in whole simulated clusters.

#![allow(clippy::unwrap_used)]

mod adversarial_load;
mod arms;
mod audit;
mod comparisons;
mod determinism;
mod fixture;
mod late_leaders;
mod learned;
mod monitor;
mod shared_rules;
