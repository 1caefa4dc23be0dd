//! The deterministic simulator: the production replica, storage and terminal on virtual time, network and
//! disk. A [`Plan`] determines a run exactly. `docs/simulator.md` describes the model.

mod acks;
pub mod adversary;
mod attack;
mod availability;
mod check;
mod choices;
mod client_port;
mod command;
mod cpu;
mod disruptions;
mod driver;
mod event_loop;
mod executor;
mod hardware;
mod invariants;
mod lifecycle;
mod links;
mod machine;
mod operator;
mod outcome;
mod plan;
mod port_state;
mod progress;
mod queue;
mod rate_control;
mod routing;
mod sampling;
mod script;
mod stability;
mod stage;
mod statements;
mod storage;
mod stored_plans;
mod sweep;
mod terminals;
mod thief;
mod traffic;
mod unused_keys;
mod upgrade;
mod wire;
mod world;

pub use command::{SimulateArguments, run_simulate, simulate_scenario};
pub use hardware::{ClusterHardware, Hardware};
pub use invariants::FirstProposal;
pub use outcome::{Coverage, RunOutcome, run_plan, run_scripted_plan};
pub use plan::{
    ChangeKind, Disruption, DisruptionKind, NEVER, Noise, OperatorOptions, Plan, PlannedChange,
};
pub use port_state::PortSettings;
pub(crate) use queue::UNIX_START;
pub use sampling::{SampleOptions, sample_plan};
pub use script::Transit;
pub use stability::Bounds;
pub use storage::{FileClass, StorageFault, StorageSettings};
pub use sweep::{Sweep, run_sweep};
pub use thief::strategy::ThiefStrategy;
pub use traffic::Traffic;
pub use upgrade::PlannedUpgrade;
