//! Archives in temporary directories, driven step by step.

mod harness;
mod location;
mod repair;
mod restore;
mod socket;
