//! Receipt verification. A process verifies each (header, signer, signature) once.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::RwLock;
use wulan_types::{
    BlockCertificate, BlockHeader, BlockReceipts, Committee, EntryPosition, Height, QueryAnswer,
    QueryKind, Receipt, ReplicaId, Signable, Signature, SignatureSet,
};

const MAX_CACHED_HEADERS: usize = 1_024;

struct VerifiedHeader {
    header: BlockHeader,
    /// Indexed by signer.
    signatures: Vec<Option<Signature>>,
}

impl VerifiedHeader {
    fn contains_signature(&self, signer: ReplicaId, signature: &Signature) -> bool {
        self.signatures.get(usize::from(signer)).and_then(Option::as_ref) == Some(signature)
    }
}

pub(crate) struct Verifier {
    pub(crate) committee: Committee,
    cache: RwLock<BTreeMap<Height, VerifiedHeader>>,
}

impl Verifier {
    pub(crate) fn new(committee: Committee) -> Self {
        Self { committee, cache: RwLock::default() }
    }

    pub(crate) fn verify_receipt(&self, receipt: &Receipt) -> bool {
        receipt.verify_entry(&self.committee.cluster_id)
            && self.verify_certificate(&receipt.certificate)
    }

    /// Returns whether `answer` holds at least one receipt, and only valid ones at `positions`.
    pub(crate) fn verify_answer(
        &self,
        answer: &[BlockReceipts],
        positions: &[EntryPosition],
    ) -> bool {
        let expected: BTreeSet<_> = positions.iter().collect();
        let verify_block = |BlockReceipts { certificate, proofs }: &BlockReceipts| {
            let header = &certificate.header;
            !proofs.is_empty()
                && proofs.iter().all(|(proof, remittance)| {
                    expected.contains(&EntryPosition { height: header.height, index: proof.index })
                        && proof.verify_inclusion(header)
                        && proof.verify_remittance(&self.committee.cluster_id, remittance)
                })
                && self.verify_certificate(certificate)
        };
        !answer.is_empty() && answer.iter().all(verify_block)
    }

    /// Returns whether `answer` is a valid one of `replica` to a query for a closed day, a summary
    /// or a table. A continuation must advance.
    pub(crate) fn verify_report(
        &self,
        replica: ReplicaId,
        kind: &QueryKind,
        answer: &QueryAnswer,
    ) -> bool {
        match (kind, answer) {
            (QueryKind::ClosedDay { day }, QueryAnswer::ClosedDay(closed)) => {
                closed.day == *day
                    && closed.verify_positions()
                    && self.verify_receipt(&closed.receipt)
            }
            (
                QueryKind::StatementSummary { scope, period, .. },
                QueryAnswer::StatementSummary(signed),
            ) => {
                (signed.signer, signed.value.scope, signed.value.period)
                    == (replica, *scope, *period)
                    && (self.committee.create_signed_check(signed))
                        .is_some_and(|check| self.committee.scheme.verify_strictly(&check))
            }
            (
                QueryKind::StatementSummary { progress, .. },
                QueryAnswer::StatementProgress(next),
            ) => progress.as_ref().is_none_or(|previous| previous.value.next < next.value.next),
            (QueryKind::Table { start, .. }, QueryAnswer::Table(page)) => {
                page.next.is_none_or(|next| next > *start)
            }
            _ => false,
        }
    }

    fn verify_certificate(&self, certificate: &BlockCertificate) -> bool {
        let BlockCertificate { header, signatures } = certificate;
        if signatures.len() < self.committee.get_weak_quorum()
            || !signatures.is_sorted_by(|left, right| left.0 < right.0)
        {
            return false;
        }
        let unseen = self.list_unseen_signatures(certificate);
        if unseen.is_empty() {
            return true;
        }
        let digest = header.compute_digest(&self.committee.cluster_id);
        let is_valid = self.committee.verify_set_strictly(digest, &unseen, 0);
        if is_valid {
            self.insert_signatures(header, unseen);
        }
        is_valid
    }

    fn list_unseen_signatures(&self, certificate: &BlockCertificate) -> SignatureSet {
        let cache = self.cache.read();
        let known = cache
            .get(&certificate.header.height)
            .filter(|known| known.header == certificate.header);
        let is_unseen = |(signer, signature): &&(ReplicaId, Signature)| {
            !known.is_some_and(|known| known.contains_signature(*signer, signature))
        };
        certificate.signatures.iter().filter(is_unseen).copied().collect()
    }

    fn insert_signatures(&self, header: &BlockHeader, signatures: SignatureSet) {
        let mut cache = self.cache.write();
        let known = cache.entry(header.height).or_insert_with(|| VerifiedHeader {
            header: header.clone(),
            signatures: vec![None; self.committee.get_size()],
        });
        if known.header == *header {
            for (signer, signature) in signatures {
                known.signatures[usize::from(signer)] = Some(signature);
            }
        }
        if cache.len() > MAX_CACHED_HEADERS {
            cache.pop_first();
        }
    }
}
