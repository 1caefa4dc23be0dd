//! The emulated delay to one replica.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use wulan_types::ReplicaId;

use crate::DelayFunction;

#[derive(Clone)]
pub(super) struct Link {
    pub replica: ReplicaId,
    pub delay_to_replica: Option<DelayFunction>,
}

impl Link {
    fn get_delay(&self) -> Option<Duration> {
        let delay = self.delay_to_replica.as_ref()?(self.replica);
        (!delay.is_zero()).then_some(delay)
    }

    pub async fn emulate_delays(&self, count: u32) {
        if let Some(delay) = self.get_delay() {
            sleep(count * delay).await;
        }
    }

    pub fn get_release_time(&self) -> Option<Instant> {
        self.get_delay().map(|delay| Instant::now() + delay)
    }
}
