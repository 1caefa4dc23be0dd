//! The bounds of the waits between repeated attempts.

use std::time::Duration;

pub(crate) const FIRST_BACKOFF: Duration = Duration::from_millis(20);

pub(crate) const MAX_BACKOFF: Duration = Duration::from_secs(1);
