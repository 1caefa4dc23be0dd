//! Fetches the changes of the members and their keys.

use std::sync::Arc;

use wulan_types::{KeyHistory, QueryKind, Threshold};

use crate::agreement::ReplicaPoll;
use crate::{Client, ClientError};

impl Client {
    /// Fetches the key changes that this process lacks, until f + 1 replicas know no further one.
    pub async fn refresh_key_history(&self) -> Result<Arc<KeyHistory>, ClientError> {
        loop {
            let known_count = self.0.cluster.get_change_count();
            let mut poll = ReplicaPoll::new(self, QueryKind::KeyChanges { known_count });
            // The terminal adopts the valid changes of any one answer.
            while self.0.cluster.get_change_count() == known_count {
                if poll.list_answers().len() >= poll.get_threshold(Threshold::PeerProgress) {
                    return Ok(self.0.cluster.get_key_history());
                }
                poll.receive_result().await?;
            }
        }
    }
}
