//! The ledger's currency: from the genesis, from a stored proof, or from f + 1 replicas.

use std::collections::BTreeMap;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use wulan_types::{
    CertifiedCurrency, Currency, QueryAnswer, QueryKind, ReplicaId, Signed, Threshold, encode,
};

use crate::settlement::MAX_BACKOFF;
use crate::{Client, ClientError};

impl Client {
    /// Returns the ledger's currency, which is verified. Once known, it costs no query.
    /// `None` (not set yet) is one replica's unverified response.
    pub async fn read_currency(&self) -> Result<Option<Currency>, ClientError> {
        let cluster = &self.0.cluster;
        if cluster.get_currency().is_none()
            && let QueryAnswer::Currency(Some(_)) = self.repeat_query(QueryKind::Currency).await?
        {
            let certified = tokio::time::timeout(self.get_query_timeout(), self.certify_currency());
            cluster.add_currency(certified.await.ok().flatten().ok_or(ClientError::Timeout)?);
        }
        Ok(cluster.get_currency())
    }

    async fn certify_currency(&self) -> Option<CertifiedCurrency> {
        // All signatures must be those of one committee.
        drop(self.refresh_key_history().await);
        let committee = self.0.cluster.get_committee();
        let mut answers: FuturesUnordered<_> =
            committee.get_ids().map(|replica| self.wait_for_currency(replica)).collect();
        let mut signature_sets = BTreeMap::<_, Vec<_>>::new();
        loop {
            let Signed { value, signer, signature } = answers.next().await?;
            let signatures = signature_sets.entry(encode(&value)).or_default();
            signatures.push((signer, signature));
            if signatures.len() == committee.get_threshold(Threshold::ExecutionResult) {
                signatures.sort_unstable();
                let certified = CertifiedCurrency { value, signatures: signatures.clone() };
                return Some(certified)
                    .filter(|certified| self.0.cluster.verify_currency(certified));
            }
        }
    }

    /// A correct replica without a currency has yet to commit the block that sets it.
    async fn wait_for_currency(&self, replica: ReplicaId) -> Signed<Currency> {
        loop {
            let answer = self.send_query_to(QueryKind::Currency, Some(replica)).await;
            if let Ok(QueryAnswer::Currency(Some(signed))) = answer {
                return signed;
            }
            tokio::time::sleep(MAX_BACKOFF / 10).await;
        }
    }
}
