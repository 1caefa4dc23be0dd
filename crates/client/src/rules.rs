//! The rules version that the cluster executes.

use std::sync::atomic::Ordering::Relaxed;

use wulan_types::{
    BASE_RULES_VERSION, LATEST_RULES_VERSION, QueryAnswer, QueryKind, Refusal, Rules,
};

use crate::{Client, ClientError};

impl Client {
    /// Reads the approved rules, which all members support, and execute from the next epoch on. While
    /// f + 1 replicas run 0.6.0, it returns those of the genesis. Such a replica closes the connection
    /// at a query or an operation of later rules.
    pub async fn read_rules(&self) -> Result<Rules, ClientError> {
        // A version is never deactivated.
        let known_version = &self.0.cluster.rules_version;
        if known_version.load(Relaxed) < LATEST_RULES_VERSION {
            let query = QueryKind::RulesVersion { padding: 0 };
            let version = match self.read_agreed_answer(query, Clone::clone).await {
                Ok(QueryAnswer::RulesVersion(version)) => version,
                Err(ClientError::Refused(Refusal::Malformed)) => BASE_RULES_VERSION,
                Ok(_) => return Err(ClientError::Timeout),
                Err(error) => return Err(error),
            };
            known_version.fetch_max(version, Relaxed);
        }
        Ok(Rules::from_version(known_version.load(Relaxed)))
    }
}
