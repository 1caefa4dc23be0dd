//! View synchronization and the coarse timers of all protocols.
//!
//! A replica that suspects the leader only *requests* a higher view, and keeps voting. It repeats
//! a request of f + 1 members, and enters a view that a quorum requests. So a replica that times
//! out alone stays in its view, and when one correct replica enters a view, all do.

use wulan_types::{MILLISECOND, Micros, ReplicaId, SECOND, Tally, Threshold, View};

use crate::context::Context;
use crate::{Host, IDLE_INTERVAL};

/// The resolution of every timeout.
pub const TICK_INTERVAL: Micros = 20 * MILLISECOND;
/// Bounds the back-off of retransmissions, and so the recovery time after an outage.
const MAX_RESEND_BACK_OFF: Micros = SECOND / 2;

pub struct Pacemaker {
    view: View,
    /// The highest view that each member has requested.
    requests: Tally<View>,
    has_new_requests: bool,
    view_started_at: Micros,
    progress_at: Micros,
    resent_at: Micros,
    resend_back_off: Micros,
    next_tick_at: Micros,
}

impl Pacemaker {
    pub fn new(now: Micros) -> Self {
        Self {
            view: 0,
            requests: Tally::default(),
            has_new_requests: false,
            view_started_at: now,
            progress_at: now,
            resent_at: now,
            resend_back_off: 0,
            next_tick_at: now,
        }
    }

    pub fn get_view(&self) -> View {
        self.view
    }

    pub fn get_view_start(&self) -> Micros {
        self.view_started_at
    }

    pub fn get_deadline(&self) -> Micros {
        self.next_tick_at
    }

    pub fn get_request(&self, context: &Context, member: ReplicaId) -> View {
        self.requests.get_statement(&context.generations, member).copied().unwrap_or(0)
    }

    /// Returns whether the timers are due, and if so updates the timeouts.
    pub fn take_tick(&mut self, context: &mut Context, host: &dyn Host) -> bool {
        let now = host.get_time();
        if now < self.next_tick_at {
            return false;
        }
        // Time in which this process was paused says nothing about the leader.
        let pause = (now - self.next_tick_at).saturating_sub(IDLE_INTERVAL);
        self.progress_at = self.progress_at.saturating_add(pause).min(now);
        if pause > 0 {
            self.view_started_at = now;
        }
        if host.is_idle() {
            self.progress_at = now;
        }
        self.next_tick_at = now + TICK_INTERVAL;
        context.expire_bans(now);
        context.timeouts.update(
            host,
            &context.keyring,
            &context.configuration,
            context.has_failed_view,
        );
        true
    }

    /// Records a request, and returns whether it is the member's highest so far.
    pub fn add_request(&mut self, context: &Context, member: ReplicaId, view: View) -> bool {
        let is_higher = view > self.get_request(context, member);
        if is_higher {
            context.set_statement(&mut self.requests, member, view);
            self.has_new_requests = true;
        }
        is_higher
    }

    /// Returns the highest view whose requests reach `threshold`.
    fn find_requested_view(&self, context: &Context, threshold: Threshold) -> View {
        self.requests.find_highest(&context.generations, threshold).copied().unwrap_or(0)
    }

    /// Repeats the request of f + 1 members, and returns whether that raised the own request.
    pub fn join_requests(&mut self, context: &Context) -> bool {
        self.has_new_requests && {
            let view = self.find_requested_view(context, Threshold::Timeout);
            self.add_request(context, context.get_own_id(), view)
        }
    }

    /// Returns a higher view that a quorum requests. Call it after [`Self::join_requests`].
    pub fn take_agreed_view(&mut self, context: &Context) -> Option<View> {
        std::mem::take(&mut self.has_new_requests)
            .then(|| self.find_requested_view(context, Threshold::ViewEntry))
            .filter(|&view| view > self.view)
    }

    /// Requests the first view after `failed_view` whose leader `should_skip` accepts, skipping at
    /// most f. Returns whether that raised the own request.
    pub fn request_successor(
        &mut self,
        context: &Context,
        failed_view: View,
        should_skip: impl Fn(ReplicaId) -> bool,
    ) -> bool {
        let first_view = failed_view.saturating_add(1);
        let last_view =
            first_view.saturating_add(context.get_committee().get_fault_bound() as View);
        let view = (first_view..=last_view).find(|&view| !should_skip(context.get_leader(view)));
        self.get_request(context, context.get_own_id()) <= failed_view
            && self.add_request(context, context.get_own_id(), view.unwrap_or(first_view))
    }

    /// Moves to `view`, or restarts its timers.
    pub fn enter_view(&mut self, context: &Context, now: Micros, view: View) {
        self.view = view;
        self.add_request(context, context.get_own_id(), view);
        self.suspend_timers(now);
        self.record_progress(now);
    }

    /// Restarts the progress and retransmission timers.
    pub fn record_progress(&mut self, now: Micros) {
        self.progress_at = now;
        self.resent_at = now;
        self.resend_back_off = 0;
    }

    /// Keeps the progress and censorship timers at zero while the leader has nothing to do.
    pub fn suspend_timers(&mut self, now: Micros) {
        self.progress_at = now;
        self.suspend_censorship_timer(now);
    }

    pub fn suspend_censorship_timer(&mut self, now: Micros) {
        self.view_started_at = now;
    }

    pub fn get_time_without_progress(&self, now: Micros) -> Micros {
        now.saturating_sub(self.progress_at)
    }

    /// Returns the time since `waiting_since`, or since the start of the view if that is later.
    pub fn measure_wait(&self, now: Micros, waiting_since: Option<Micros>) -> Micros {
        waiting_since.map_or(0, |time| now.saturating_sub(time.max(self.view_started_at)))
    }

    /// Returns whether to retransmit now, given since when work has waited, if any does.
    pub fn take_resend(
        &mut self,
        context: &Context,
        now: Micros,
        opened_at: Option<Micros>,
    ) -> bool {
        let timeout = context.timeouts.get_slot_timeout()
            + context.configuration.block_interval_us.min(SECOND);
        let started_at = match opened_at {
            Some(opened_at) => opened_at.max(self.resent_at),
            None => self.resent_at + IDLE_INTERVAL,
        };
        if now.saturating_sub(started_at) < timeout + self.resend_back_off {
            return false;
        }
        self.resent_at = now;
        self.resend_back_off = (2 * self.resend_back_off + TICK_INTERVAL).min(MAX_RESEND_BACK_OFF);
        true
    }
}
