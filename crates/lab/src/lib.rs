//! The lab: one scenario file drives the simulator, real processes on one machine, or real
//! processes on many. `docs/lab.md` describes the commands and the file formats.

pub mod checker;
pub mod host_summary;
pub mod liars;
pub mod records;
pub mod report;
pub mod scenario;
pub mod simulation;
pub mod statistics;
pub mod summary;
pub mod workload;
