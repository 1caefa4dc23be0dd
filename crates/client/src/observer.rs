//! An observer as a further source of proofs. It has a client of its own, so it counts towards no
//! threshold and hides no member.

use std::pin::pin;

use futures_util::FutureExt;
use tokio::time::timeout;
use wulan_types::{QueryAnswer, QueryKind, ReplicaId};

use crate::{Client, ClientError, Completion};

fn has_provable_answer(kind: &QueryKind) -> bool {
    matches!(
        kind,
        QueryKind::Lookup { .. }
            | QueryKind::ProvenFeed(_)
            | QueryKind::Receipts { .. }
            | QueryKind::RowReceipt { .. }
            | QueryKind::PaymentReceipt { .. }
            | QueryKind::ClosedDay { .. }
            | QueryKind::BlockProof { .. }
            | QueryKind::KeyChanges { .. }
    )
}

/// The terminal has verified `completion`, which ends a query with [`has_provable_answer`].
fn has_proof(completion: &Completion) -> bool {
    match completion {
        Completion::Answer(answer) => **answer != QueryAnswer::KeyChanges(Vec::new()),
        completion => matches!(completion, Completion::Receipt(_)),
    }
}

impl Client {
    /// Like [`Self::complete_query`], but first asks the observer, if its answer can have a proof.
    pub(crate) async fn prefer_observer(
        &self,
        kind: QueryKind,
        replica: Option<ReplicaId>,
    ) -> Result<Completion, ClientError> {
        match self.0.observer.as_ref().filter(|_| has_provable_answer(&kind)) {
            // Boxed, so that the futures of all other clients stay small.
            Some(observer) => Box::pin(self.hedge_observer(observer, kind, replica)).await,
            None => self.complete_query(kind, replica, None).await,
        }
    }

    async fn hedge_observer(
        &self,
        observer: &Client,
        kind: QueryKind,
        replica: Option<ReplicaId>,
    ) -> Result<Completion, ClientError> {
        self.start_due_refresh();
        let query = observer.run_query(kind.clone(), Some(observer.0.home_replica), None);
        let mut proof = pin!(query.map(|own| Some(own).filter(has_proof)).fuse());
        if let Ok(Some(completion)) = timeout(self.get_hedge_delay(), &mut proof).await {
            return Ok(completion);
        }
        tokio::select! {
            Some(completion) = proof => Ok(completion),
            result = self.complete_query(kind, replica, None) => result,
        }
    }
}
