//! Archives in temporary directories, driven step by step.

mod faulty_objects;
mod forks;
mod harness;
mod location;
mod read_faults;
mod repair;
mod restore;
mod retired_keys;
mod socket;
