//! Consortium actions: a proposal file, approvals that banks sign offline, and their submission.

pub mod approval;
pub mod arguments;
mod file;
pub mod propose;
