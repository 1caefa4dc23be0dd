//! The limit on open files, and its division among the ports.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// File descriptors kept for storage, links and the operator port.
const RESERVED_FILE_COUNT: usize = 512;
const MAX_API_CONNECTIONS: usize = 2_048;
const MAX_OPERATOR_CONNECTIONS: usize = 64;

/// Raises the soft limit on open files to the hard limit, and returns the limit in force.
pub fn raise_file_limit() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// The most connections of each port. The remaining descriptors are for storage and links, so that
/// no client can make a write to the log fail.
#[derive(Clone, Copy)]
pub(crate) struct ConnectionLimits {
    pub client: usize,
    pub api: usize,
    pub operator: usize,
}

impl ConnectionLimits {
    pub fn new(file_limit: u64, max_client_connections: usize) -> Self {
        let file_limit = usize::try_from(file_limit).unwrap_or(usize::MAX);
        let api = MAX_API_CONNECTIONS.min(file_limit / 8);
        let spare_count = file_limit.saturating_sub(RESERVED_FILE_COUNT + api).max(file_limit / 4);
        Self {
            client: max_client_connections.min(spare_count),
            api,
            operator: MAX_OPERATOR_CONNECTIONS.min(file_limit / 16),
        }
    }
}
