//! Reads the list of banks and nodes.

use std::sync::Arc;

use wulan_types::{Participants, QueryAnswer, QueryKind};

use crate::{Client, ClientError};

impl Client {
    /// Returns the banks and the nodes that f + 1 replicas agree on, and passes them to the cluster.
    pub async fn read_participants(&self) -> Result<Arc<Participants>, ClientError> {
        match self.read_agreed_answer(QueryKind::Participants, QueryAnswer::clone).await? {
            QueryAnswer::Participants(participants) => {
                self.0.cluster.set_participants(participants.clone());
                Ok(participants)
            }
            _ => Err(ClientError::Timeout),
        }
    }
}
