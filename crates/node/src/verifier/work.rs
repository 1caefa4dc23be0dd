//! One unit of verification, and the check of a group of them.

use std::ops::Range;
use std::sync::Arc;

use wulan_types::{ClientMessage, Committee, NodeId, SignatureCheck};

use crate::inbox::MESSAGE_OVERHEAD_BYTES;
use crate::terminals::Session;
use crate::verifier::member_work::MemberWork;

/// Something whose signatures are not yet verified.
pub(crate) enum Work {
    Member(MemberWork),
    Terminal { session: Arc<Session>, message: ClientMessage },
}

impl Work {
    pub fn get_signature_count(&self) -> usize {
        match self {
            Self::Member(work) => work.get_signature_count(),
            Self::Terminal { message: ClientMessage::Request(request), .. } => {
                request.count_signatures()
            }
            Self::Terminal { .. } => 1,
        }
    }

    /// The mempool bounds the work of members, so only that of terminals counts here.
    pub fn get_terminal_bytes(&self) -> usize {
        match self {
            Self::Terminal { message: ClientMessage::Request(request), .. } => {
                request.get_bytes().len() + MESSAGE_OVERHEAD_BYTES
            }
            Self::Terminal { message, .. } => {
                borsh::object_length(message).unwrap_or(0) + MESSAGE_OVERHEAD_BYTES
            }
            Self::Member(_) => 0,
        }
    }

    /// Returns the node that is suspended if a signature is invalid.
    pub fn find_node(&self, committee: &Committee) -> Option<NodeId> {
        match self {
            Self::Member(work) => {
                committee.seats.get(usize::from(work.get_member())).map(|seat| seat.node)
            }
            Self::Terminal { .. } => None,
        }
    }

    /// Appends the signatures. Returns false if the work is invalid whatever they yield.
    pub fn add_checks(&self, committee: &Committee, checks: &mut Vec<SignatureCheck>) -> bool {
        let cluster_id = &committee.cluster_id;
        match self {
            Self::Member(work) => work.add_checks(committee, checks),
            Self::Terminal { message: ClientMessage::Request(request), .. } => {
                request.add_checks(cluster_id, checks)
                    && request.has_valid_root(committee.get_shard_code())
            }
            Self::Terminal { message: ClientMessage::Query(query), .. } => {
                checks.push(query.create_check(cluster_id));
                true
            }
        }
    }
}

/// Returns whether each element of `group` is valid. Valid input costs one batch verification.
pub(super) fn verify_group(committee: &Committee, group: &[Work]) -> Vec<bool> {
    let mut checks = Vec::with_capacity(group.iter().map(Work::get_signature_count).sum());
    let add_work = |work: &Work| {
        let start = checks.len();
        let is_plausible = work.add_checks(committee, &mut checks);
        if !is_plausible {
            checks.truncate(start);
        }
        is_plausible.then_some(start..checks.len())
    };
    let ranges: Vec<Option<Range<usize>>> = group.iter().map(add_work).collect();
    let is_group_valid = committee.scheme.verify_all(&checks);
    let verify_range = |range: Range<usize>| {
        is_group_valid || (group.len() > 1 && committee.scheme.verify_all(&checks[range]))
    };
    ranges.into_iter().map(|range| range.is_some_and(verify_range)).collect()
}
