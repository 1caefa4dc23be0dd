//! The lab: one scenario file drives the simulator, real processes on one machine, or real
//! processes on many. `docs/lab.md` describes the commands and the file formats.

pub mod byzantine;
pub mod checker;
mod clock;
mod command;
pub mod comparison;
mod demo;
mod due_time;
pub mod feed_digest;
pub mod host_summary;
mod load;
pub mod records;
pub mod report;
mod run;
pub mod scenario;
pub mod simulation;
pub mod statistics;
pub mod summary;
pub mod workload;

pub use command::{LabCommand, run_lab_command};
pub use demo::{DemoArguments, run_demo};
pub use run::{check_free_ports, create_port_range, is_port_free, set_death_signal};
