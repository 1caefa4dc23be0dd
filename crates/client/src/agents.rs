//! The ledger's directory of BICs and clearing member ids.

use std::sync::Arc;

use wulan_types::{AgentDirectory, QueryAnswer, QueryKind};

use crate::{Client, ClientError};

impl Client {
    /// Reads the directory, on which f + 1 replicas agree.
    pub async fn read_agent_directory(&self) -> Result<Arc<AgentDirectory>, ClientError> {
        match self.read_agreed_answer(QueryKind::AgentDirectory, Clone::clone).await? {
            QueryAnswer::AgentDirectory(directory) => Ok(directory),
            _ => Err(ClientError::Timeout),
        }
    }
}
