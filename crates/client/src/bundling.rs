//! The task that signs and sends a client's held requests, and the switch that enables bundles.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::Notify;
use wulan_types::{BundleSeed, ClientMessage, Micros, Rules, SECOND};

use crate::connection::Command;
use crate::shared::{Shared, State};
use crate::{BundlePolicy, Client, RequestGroup};

/// How often a busy client asks whether the cluster has activated bundles.
const RULES_READ_INTERVAL: Micros = 10 * SECOND;

#[derive(Default)]
pub(crate) struct BundlingState {
    /// Wakes the task. It exists while the task runs.
    task_signal: Option<Arc<Notify>>,
    next_rules_read_at: Micros,
}

impl Client {
    /// Enables bundles once they would help and the cluster permits them. Returns whether to ask for that.
    pub(crate) fn update_bundling(&self, state: &mut State, now: Micros) -> bool {
        // A token's rate is the limit, and each request has had its signature.
        if !state.terminal.needs_bundles()
            || self.0.options.disables_bundles
            || self.0.signer.is_blocking()
        {
            return false;
        }
        if Rules::from_version(self.0.cluster.rules_version.load(Relaxed)).permits_bundles {
            state.terminal.enable_bundles(BundlePolicy::default());
            return false;
        }
        let is_due = now >= state.bundling.next_rules_read_at;
        if is_due {
            state.bundling.next_rules_read_at = now + RULES_READ_INTERVAL;
        }
        is_due
    }

    pub(crate) fn start_rules_read(&self) {
        let client = self.clone();
        let read: futures_util::future::BoxFuture<_> =
            Box::pin(async move { drop(client.read_rules().await) });
        tokio::spawn(read);
    }
}

impl Shared {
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
