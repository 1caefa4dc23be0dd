//! The status that the core thread publishes, corrected for the pauses of that thread.

use std::ops::Range;

use wulan_replica::{MemberHealth, Problem, ReplicaStatus};
use wulan_types::{Micros, SECOND};

/// The core thread publishes 20 times a second, so it has not run during such a gap.
const MIN_PAUSE: Micros = 2 * SECOND;
/// For this long after a pause, the replica may still be processing the messages that have waited.
const PAUSE_RECOVERY: Micros = 3 * SECOND;

#[derive(Clone)]
pub(crate) struct Publication {
    pub replica: ReplicaStatus,
    pub cpu_permille: u16,
    pub published_at: Micros,
    pub progressed_at: Micros,
    pub has_been_ready: bool,
    /// The latest gap of `MIN_PAUSE` between two publications.
    pause: Option<Range<Micros>>,
}

impl Publication {
    pub(super) fn new(
        previous: Option<&Self>,
        replica: ReplicaStatus,
        cpu_permille: u16,
        now: Micros,
    ) -> Self {
        let mut publication = Self {
            has_been_ready: replica.is_ready,
            replica,
            cpu_permille,
            published_at: now,
            progressed_at: now,
            pause: None,
        };
        let Some(previous) = previous else { return publication };
        let replica = &mut publication.replica;
        if previous.replica.certified_height == replica.certified_height && !replica.is_idle {
            publication.progressed_at = previous.progressed_at;
        }
        publication.has_been_ready |= previous.has_been_ready;
        publication.pause = previous.find_pause(now);
        if publication.pause.is_some() {
            restore_timed_observations(replica, &previous.replica);
        }
        publication
    }

    /// Returns the pause that still lasts at `now`, or has just ended.
    pub(super) fn find_pause(&self, now: Micros) -> Option<Range<Micros>> {
        match now >= self.published_at + MIN_PAUSE {
            true => Some(self.published_at..now),
            false => self.pause.clone().filter(|pause| now < pause.end + PAUSE_RECOVERY),
        }
    }
}

/// After a pause, every timeout has expired and every waiting message has an old clock reading. So
/// whatever derives from those keeps its `previous` value. Readiness and the fault margin stay current.
fn restore_timed_observations(status: &mut ReplicaStatus, previous: &ReplicaStatus) {
    let is_timed = |health| {
        use MemberHealth::{BatchesLost, ClockSkewed, Lagging, LaneStalled, LinkBroken, Silent};
        matches!(health, Silent | ClockSkewed | BatchesLost | LaneStalled | Lagging | LinkBroken)
    };
    for (health, &previous_health) in status.member_health.iter_mut().zip(&previous.member_health) {
        if is_timed(*health) {
            *health = previous_health;
        }
    }
    for (member, previous_member) in status.members.iter_mut().zip(&previous.members) {
        member.clock_offset_us = previous_member.clock_offset_us;
    }
    let is_problem_timed = matches!(
        status.problem,
        Some(Problem::BatchesLost | Problem::LaneStalled | Problem::ClockSkewed)
    );
    if is_problem_timed && status.problem != previous.problem {
        status.problem = Some(Problem::Stalled);
    }
}
