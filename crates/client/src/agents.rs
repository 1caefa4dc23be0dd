//! The ledger's directory of BICs and clearing member ids.

use std::sync::Arc;

use wulan_types::{AgentDirectory, AgentHistory, QueryAnswer, QueryKind};

use crate::{Client, ClientError};

impl Client {
    /// Reads the directory, on which f + 1 replicas agree.
    pub async fn read_agent_directory(&self) -> Result<Arc<AgentDirectory>, ClientError> {
        match self.read_agreed_answer(QueryKind::AgentDirectory, Clone::clone).await? {
            QueryAnswer::AgentDirectory(directory) => Ok(directory),
            _ => Err(ClientError::Timeout),
        }
    }

    /// Reads the directory with its changes, of which earlier rules versions than 7 record none.
    pub async fn read_agent_history(&self) -> Result<Arc<AgentHistory>, ClientError> {
        if !self.read_rules().await?.records_agent_changes {
            let directory = self.read_agent_directory().await?;
            return Ok(AgentHistory { directory, changes: Vec::new() }.into());
        }
        match self.read_agreed_answer(QueryKind::AgentHistory, Clone::clone).await? {
            QueryAnswer::AgentHistory(history) => Ok(history),
            _ => Err(ClientError::Timeout),
        }
    }
}
