//! Runs a replica: threads, timers, signature verification, the client port and operator HTTP.
//!
//! | Thread | Work |
//! |---|---|
//! | `core` | The replica's state machine. It neither decodes, hashes payloads nor blocks on I/O. |
//! | network threads | Links to peers. They decode and hash what they receive. |
//! | `verify`, `verify-new`, `verify-suspect` | Signatures of batches and requests, in groups |
//! | `port` | Terminals' datagrams, and the distribution of replies |
//! | `client` | TLS connections of terminals, HTTP |
//! | `job`, `job-read`, `job-archive`, `job-pruned`, `job-long`, `encode` | State transfer, terminals' reads of the disk and of the archive, peers' reads of it, snapshots, large messages |
//! | `operator`, `observer`, `signals` | The operator port; samples and rows of the timeline; SIGTERM and SIGHUP |
//! | `archive` | Polls the status of the archive process |
//! | `sampler`, `recorder`, `log` | Measurements for the core; metrics and the history file; standard error |

mod activity;
mod api;
mod archive;
mod budget;
mod clock;
mod codes;
mod core_loop;
mod executor_inbox;
mod executor_loop;
pub mod history;
mod home;
mod http;
mod inbox;
mod key_changes;
mod operator;
mod pacing;
mod peers;
mod process;
mod run;
mod status;
mod terminals;
#[cfg(test)]
mod tests;
pub mod trace;
mod upgrade;
mod verifier;
mod violators;
mod workers;

pub use activity::{ChangeTracker, EventKind, TimelineEvent};
pub use api::{TrustedClients, create_tls_acceptor, watch_acceptor};
pub use archive::{create_archive, has_archive, open_imported_archive, run_archive, start_archive};
pub use clock::get_unix_time;
pub use codes::get_code;
pub use home::{
    ApiConfig, ClientPortConfig, Home, LogFormat, NodeConfig, ReplicaSecrets, create_home,
    create_home_with_config_text, read_genesis_file, read_private_file, write_new_file,
};
pub use http::{ConnectionHandle, HttpServer, bind_listener};
pub use process::{
    TerminationSignals, exit_on_signals, flush_log, log_exit_as_json, raise_file_limit,
    start_logging,
};
pub use run::{mark_directory_as_copy, run_node};
pub use status::{NodeStatus, fetch_status};
pub use terminals::SessionRegistry;
pub use verifier::MemberWork;
pub use violators::Violators;
pub use wulan_replica::Problem;
