//! Chooses each epoch's configuration from signed reports.
//!
//! [`Learner`] is replicated: it uses integers only and is a function of the committed log.
//! [`Monitor`] is local: it turns observations into reports and complaints. [`Auditor`] replays
//! the decisions. `docs/learner.md` describes the rules and what Byzantine members can achieve.

mod arm;
mod audit;
mod capacity;
mod conditions;
mod explain;
mod hysteresis;
mod lanes;
mod leaders;
mod learner;
mod links;
mod monitor;
mod network;
mod policies;
mod ranking;
mod replay;
mod reports;
mod slowdowns;
mod statistics;
mod tuning;
mod uplink;

pub use audit::{AuditError, AuditFinding, Auditor, Decider, verify_decision_inputs};
pub use capacity::compute_received_permille;
pub use explain::{describe_arm, describe_reasons, describe_record, explain_decision};
pub use learner::Learner;
pub use links::get_dispute_limit;
pub use monitor::{EpochProgress, Monitor, MonitorOutput};
pub use replay::predict_latency;
