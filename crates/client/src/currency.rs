//! The ledger's currency: from the genesis, from a stored proof, or from f + 1 replicas.

use std::time::Duration;

use tokio::time::Instant;
use wulan_types::{CertifiedCurrency, Currency, QueryAnswer, QueryKind, Signed, Threshold};

use crate::agreement::ReplicaPoll;
use crate::{Client, ClientError};

/// How long correct replicas may lack a currency that another has.
const MAX_LAG: Duration = Duration::from_secs(3);

fn get_signed_currency(answer: &QueryAnswer) -> Option<&Signed<Currency>> {
    let QueryAnswer::Currency(signed) = answer else { return None };
    signed.as_ref()
}

impl Client {
    /// Returns the ledger's currency, which is verified. Once known, it costs no query.
    /// `None` means that f + 1 replicas have none yet.
    pub async fn read_currency(&self) -> Result<Option<Currency>, ClientError> {
        let cluster = &self.0.cluster;
        if cluster.get_currency().is_none()
            && let Some(certified) = self.certify_currency().await?
        {
            cluster.add_currency(certified);
        }
        Ok(cluster.get_currency())
    }

    /// Like [`Self::read_currency`], with a proof by the current keys.
    pub async fn read_certified_currency(&self) -> Result<Option<CertifiedCurrency>, ClientError> {
        self.read_currency().await?;
        match self.0.cluster.get_certified_currency() {
            Some(stored) if stored.has_retired_signers(&self.0.cluster.get_committee()) => {
                Ok(self.certify_currency().await?.or(Some(stored)))
            }
            stored => Ok(stored),
        }
    }

    async fn certify_currency(&self) -> Result<Option<CertifiedCurrency>, ClientError> {
        let (mut poll, started_at) = (ReplicaPoll::new(self, QueryKind::Currency), Instant::now());
        let threshold = poll.get_threshold(Threshold::ExecutionResult);
        let max_lag = MAX_LAG.min(self.get_query_timeout() / 4);
        loop {
            poll.receive_result().await?;
            let (answers, committee) = (poll.list_answers(), self.0.cluster.get_committee());
            let mut claims: Vec<_> =
                answers.iter().copied().filter_map(get_signed_currency).collect();
            let denial_count = answers.len() - claims.len();
            if claims.len() >= threshold {
                // A key may have been retired since its answer arrived.
                claims.retain(|signed| committee.verify_signed(signed));
            }
            for value in claims.iter().map(|signed| signed.value) {
                let matching = claims.iter().filter(|signed| signed.value == value);
                let mut signatures: Vec<_> =
                    matching.map(|signed| (signed.signer, signed.signature)).collect();
                if signatures.len() >= threshold {
                    signatures.sort_unstable();
                    return Ok(Some(CertifiedCurrency { value, signatures }));
                }
            }
            if denial_count >= threshold && (claims.is_empty() || started_at.elapsed() > max_lag) {
                return Ok(None);
            }
        }
    }
}
