//! The task that signs and sends a client's held requests, and the switch that enables bundles.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::Notify;
use wulan_types::{BundleSeed, ClientMessage, Micros, Operation, Rules, SECOND, SignerError};

use crate::connection::Command;
use crate::shared::{Shared, State};
use crate::{BundlePolicy, Client, RequestGroup};

/// How often a busy client asks whether the cluster has activated bundles.
const RULES_READ_INTERVAL: Micros = 10 * SECOND;
/// A token that has signed this recently is busy, and presumed to work.
const TOKEN_ACTIVITY_WINDOW: Micros = SECOND;

#[derive(Default)]
pub(crate) struct BundlingState {
    /// Wakes the task. It exists while the task runs.
    task_signal: Option<Arc<Notify>>,
    next_rules_read_at: Micros,
    /// When a blocking signer last signed a request, or why it could not.
    token_result: Option<Result<Micros, SignerError>>,
}

#[derive(PartialEq)]
enum BundleSupport {
    Enabled,
    Disabled,
    NeedsRulesRead,
}

impl Client {
    /// Enables bundles once they would help and the cluster permits them. Returns whether to ask for that.
    pub(crate) fn update_bundling(&self, state: &mut State, now: Micros) -> bool {
        // A token's bundles are enabled by `claim_deferred_signature`.
        if !state.terminal.needs_bundles()
            || self.0.options.disables_bundles
            || self.0.signer.is_blocking()
        {
            return false;
        }
        self.enable_permitted_bundles(state, now) == BundleSupport::NeedsRulesRead
    }

    /// Returns whether `operation` is signed only when it is sent. An idle or failing token signs at
    /// once, so that the caller gets its error.
    pub(crate) fn claim_deferred_signature(&self, operation: &Operation) -> bool {
        if !self.has_blocking_signer() {
            return true;
        }
        let (now, mut state) = (self.0.cluster.get_time(), self.0.state.lock());
        let signed_at = state.bundling.token_result.clone().and_then(Result::ok);
        if self.0.options.disables_bundles
            || !operation.can_be_bundled()
            || signed_at.is_none_or(|time| now >= time + TOKEN_ACTIVITY_WINDOW)
            || tokio::runtime::Handle::try_current().is_err()
        {
            return false;
        }
        let support = self.enable_permitted_bundles(&mut state, now);
        drop(state);
        if support == BundleSupport::NeedsRulesRead {
            self.start_rules_read();
        }
        support == BundleSupport::Enabled
    }

    /// Returns the error of the token's latest signature of a request. It explains an unknown result
    /// of one from [`Self::prepare_request`].
    pub fn get_signer_failure(&self) -> Option<SignerError> {
        self.0.state.lock().bundling.token_result.clone()?.err()
    }

    fn enable_permitted_bundles(&self, state: &mut State, now: Micros) -> BundleSupport {
        if Rules::from_version(self.0.cluster.rules_version.load(Relaxed)).permits_bundles {
            // A token's rate is the limit, so it signs nothing twice.
            let holds_signed_requests = !self.has_blocking_signer();
            let policy = BundlePolicy { holds_signed_requests, ..Default::default() };
            state.terminal.enable_bundles(policy);
            return BundleSupport::Enabled;
        }
        if now < state.bundling.next_rules_read_at {
            return BundleSupport::Disabled;
        }
        state.bundling.next_rules_read_at = now + RULES_READ_INTERVAL;
        BundleSupport::NeedsRulesRead
    }

    pub(crate) fn start_rules_read(&self) {
        let client = self.clone();
        let read: futures_util::future::BoxFuture<_> =
            Box::pin(async move { drop(client.read_rules().await) });
        tokio::spawn(read);
    }
}

impl Shared {
    pub(crate) fn record_signer_result<T>(&self, result: &Result<T, SignerError>) {
        if self.signer.is_blocking() {
            let result = result.as_ref().map(|_| self.cluster.get_time()).map_err(Clone::clone);
            self.state.lock().bundling.token_result = Some(result);
        }
    }

    /// Starts or wakes the task, if requests are held.
    pub(crate) fn schedule_groups(self: &Arc<Self>, state: &mut State, now: Micros) {
        let Some(deadline) = state.terminal.get_group_deadline() else { return };
        match &state.bundling.task_signal {
            Some(signal) if deadline <= now => signal.notify_one(),
            Some(_) => {}
            None => {
                let signal = state.bundling.task_signal.insert(Arc::default()).clone();
                tokio::spawn(self.clone().send_groups(signal));
            }
        }
    }

    async fn send_groups(self: Arc<Self>, signal: Arc<Notify>) {
        loop {
            let (groups, deadline) = {
                let state = &mut *self.state.lock();
                let Some(deadline) = state.terminal.get_group_deadline() else {
                    state.bundling.task_signal = None;
                    return;
                };
                (state.terminal.take_groups(self.cluster.get_time()), deadline)
            };
            if groups.is_empty() {
                let wake_at = self.cluster.started_at + Duration::from_micros(deadline);
                _ = tokio::time::timeout_at(wake_at, signal.notified()).await;
                continue;
            }
            if self.signer.is_blocking() {
                // Requests that arrive meanwhile form the next groups.
                let tasks = groups.into_iter().map(|group| {
                    let shared = self.clone();
                    tokio::task::spawn_blocking(move || shared.send_group(group))
                });
                futures_util::future::join_all(tasks).await;
                continue;
            }
            groups.into_iter().for_each(|group| self.send_group(group));
            // The connection's task may share this thread.
            tokio::task::yield_now().await;
        }
    }

    fn send_group(self: &Arc<Self>, group: RequestGroup) {
        let mut seed = BundleSeed::default();
        getrandom::fill(&mut seed).expect("the operating system supplies randomness");
        let code = self.cluster.get_committee().get_shard_code();
        let result = group.sign_group(&*self.signer, code, seed);
        self.record_signer_result(&result);
        self.update_state(|state, _| match result {
            Ok(request) => {
                let (message, sender) = (ClientMessage::Request(request), Arc::downgrade(self));
                let command = Command::Send { message, hedge_age: group.hedge_age, sender };
                self.queue_command(&mut state.home_connection, group.replica, command);
            }
            Err(error) => state.terminal.handle_signer_failure(group, &error),
        });
    }
}
