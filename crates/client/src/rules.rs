//! The rules version that the cluster executes.

use std::sync::atomic::Ordering::Relaxed;

use wulan_types::{LATEST_RULES_VERSION, QueryAnswer, QueryKind, RecordCoverage, Refusal, Rules};

use crate::{Client, ClientError};

impl Client {
    /// Reads the approved rules, which all members support, and execute from the next epoch on. While
    /// f + 1 replicas run 0.6.0, it returns those of the genesis. Such a replica closes the connection
    /// at a query or an operation of later rules.
    pub async fn read_rules(&self) -> Result<Rules, ClientError> {
        // A version is never deactivated.
        let known_version = &self.0.cluster.rules_version;
        if known_version.load(Relaxed) < LATEST_RULES_VERSION {
            self.poll_rules().await?;
        }
        Ok(Rules::from_version(known_version.load(Relaxed)))
    }

    /// Reads which repeats of this bank's payments the ledger recognizes, on which f + 1 replicas agree.
    pub async fn read_record_coverage(&self) -> Result<RecordCoverage, ClientError> {
        if let Some(&coverage) = self.0.full_coverage.get() {
            return Ok(coverage);
        }
        // Boxed, so that the future of a payment stays small.
        Box::pin(self.poll_rules()).await
    }

    async fn poll_rules(&self) -> Result<RecordCoverage, ClientError> {
        match self.read_agreed_answer(QueryKind::RulesVersion { padding: 0 }, Clone::clone).await {
            Ok(QueryAnswer::RulesVersion { version, coverage }) => {
                self.0.cluster.rules_version.fetch_max(version, Relaxed);
                if coverage.has_all_records && coverage.has_unspaced_records {
                    _ = self.0.full_coverage.set(coverage);
                }
                Ok(coverage)
            }
            Err(ClientError::Refused(Refusal::Malformed)) => Ok(RecordCoverage::default()),
            Ok(_) => Err(ClientError::Timeout),
            Err(error) => Err(error),
        }
    }
}
