//! Receipt verification. A process verifies each (header, signer, signature) once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arc_swap::ArcSwap;
use parking_lot::RwLock;
use wulan_types::{
    BlockCertificate, BlockHeader, BlockProof, BlockReceipts, BlockResolutions, Committee, Digest,
    EntryPosition, Height, KeyHistory, PageScope, QueryAnswer, QueryKind, Receipt, ReplicaId,
    Signable, Signature, SignatureSet, Threshold,
};

use crate::pages::is_valid_page;

const MAX_CACHED_HEADERS: usize = 1_024;

struct VerifiedHeader {
    header: BlockHeader,
    /// Of the committee that verified the signatures. A later change may show it to be the wrong one.
    change_count: u32,
    /// Indexed by signer.
    signatures: Vec<Option<Signature>>,
}

impl VerifiedHeader {
    fn matches_header(&self, signers: &Committee, header: &BlockHeader) -> bool {
        self.header == *header && self.change_count == signers.get_change_count()
    }

    fn contains_signature(&self, signer: ReplicaId, signature: &Signature) -> bool {
        self.signatures.get(usize::from(signer)).and_then(Option::as_ref) == Some(signature)
    }
}

pub(crate) struct Verifier {
    pub(crate) cluster_id: Digest,
    /// Reading it takes no lock, which the child of a fork could find held.
    history: ArcSwap<KeyHistory>,
    cache: RwLock<BTreeMap<Height, VerifiedHeader>>,
}

impl Verifier {
    pub(crate) fn new(history: KeyHistory) -> Self {
        let cluster_id = history.get_committee().cluster_id;
        Self { cluster_id, history: Arc::new(history).into(), cache: RwLock::default() }
    }

    pub(crate) fn read_history<T>(&self, read: impl FnOnce(&Arc<KeyHistory>) -> T) -> T {
        read(&self.history.load())
    }

    pub(crate) fn get_committee(&self) -> Arc<Committee> {
        self.history.load().get_committee().clone()
    }

    /// Returns whether `history` is longer than the known one, which it then replaces.
    pub(crate) fn adopt_history(&self, history: KeyHistory) -> bool {
        let history = Arc::new(history);
        let is_shorter = |known: &KeyHistory| known.get_change_count() < history.get_change_count();
        is_shorter(
            &self.history.rcu(|known| if is_shorter(known) { &history } else { known }.clone()),
        )
    }

    pub(crate) fn verify_receipt(&self, receipt: &Receipt) -> bool {
        let committee = self.get_committee();
        receipt.verify_entry(&committee)
            && !committee.is_backdated(&receipt.proof.entry, &receipt.certificate.header)
            && self.verify_certificate(&committee, &receipt.certificate)
    }

    /// Returns whether `answer` holds at least one receipt, and only valid ones at `positions`.
    pub(crate) fn verify_answer(
        &self,
        answer: &[BlockReceipts],
        positions: &[EntryPosition],
    ) -> bool {
        let committee = self.get_committee();
        let expected: BTreeSet<_> = positions.iter().collect();
        let verify_block = |BlockReceipts { certificate, proofs }: &BlockReceipts| {
            let header = &certificate.header;
            !proofs.is_empty()
                && proofs.iter().all(|(proof, remittance)| {
                    expected.contains(&EntryPosition { height: header.height, index: proof.index })
                        && proof.verify_inclusion(header)
                        && proof.verify_remittance(&committee, remittance)
                        && !committee.is_backdated(&proof.entry, header)
                })
                && self.verify_certificate(&committee, certificate)
        };
        !answer.is_empty() && answer.iter().all(verify_block)
    }

    pub(crate) fn verify_resolutions(
        &self,
        blocks: &[BlockResolutions],
        reservations: &[EntryPosition],
    ) -> bool {
        let committee = self.get_committee();
        let mut expected = BTreeSet::from_iter(reservations);
        blocks.iter().all(|BlockResolutions { certificate, proofs }| {
            proofs.iter().all(|proof| {
                let resolution = proof.entry.operation.get_resolution();
                let position =
                    EntryPosition { height: certificate.header.height, index: proof.index };
                // Retired keys sign no later height, so they cannot resolve a later reservation.
                resolution.is_some_and(|own| {
                    own.reservation < position && expected.remove(&own.reservation)
                }) && proof.verify_inclusion(&certificate.header)
                    && !committee.is_backdated(&proof.entry, &certificate.header)
            }) && (proofs.is_empty() || self.verify_certificate(&committee, certificate))
        })
    }

    /// Returns whether `answer` is a valid one of `replica` to a query for a page, a closed day, a
    /// summary or a table. A continuation must advance.
    pub(crate) fn verify_report(
        &self,
        replica: ReplicaId,
        kind: &QueryKind,
        answer: &QueryAnswer,
    ) -> bool {
        match (kind, answer) {
            (&QueryKind::Statement { account, start, row_limit }, QueryAnswer::Page(page)) => {
                is_valid_page(page, PageScope::Account(account), start, row_limit)
            }
            (&QueryKind::Feed { bank, start, row_limit }, QueryAnswer::Page(page)) => {
                is_valid_page(page, PageScope::Bank(bank), start, row_limit)
            }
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
                    && self.verify_signed(signed)
            }
            (QueryKind::Receipts { positions }, QueryAnswer::InvalidRemittance(invalid)) => {
                positions.contains(&invalid.receipt.get_position())
                    && invalid.proof.verify_fault(
                        &self.get_committee(),
                        &invalid.receipt.proof.entry.request_digest,
                    )
                    && self.verify_receipt(&invalid.receipt)
            }
            (QueryKind::RowReceipt { position }, QueryAnswer::Receipt(receipt)) => {
                receipt.get_position() == *position && self.verify_receipt(receipt)
            }
            (QueryKind::ProvenFeed(query), QueryAnswer::FeedPage(page)) => {
                page.verify_rows(&self.cluster_id, query)
                    && (query.accepts_unproven_page()
                        || self.verify_current_certificate(page.get_certificate()))
            }
            (QueryKind::ProvenFeed(query), QueryAnswer::Summary(latest)) => {
                query.get_start().height < latest.summary.first_height
                    && self.verify_report(replica, &QueryKind::LatestSummary, answer)
            }
            (QueryKind::LatestSummary, QueryAnswer::Summary(latest)) => {
                latest.verify_summary() && self.verify_current_certificate(&latest.certificate)
            }
            (QueryKind::BlockProof { height }, QueryAnswer::BlockProof(proof)) => {
                self.verify_block_proof(proof, *height)
            }
            (QueryKind::Credit { payer_bank, reference }, QueryAnswer::Receipt(receipt)) => {
                let is_match = match kind.find_later_credit() {
                    Some(later) => receipt.get_position().height < later.height,
                    None => receipt.proof.entry.is_credit_with(*payer_bank, reference),
                };
                is_match && self.verify_receipt(receipt)
            }
            (QueryKind::PaymentReceipt { position }, QueryAnswer::Receipt(receipt)) => {
                receipt.get_position() == *position && self.verify_receipt(receipt)
            }
            (
                QueryKind::PaymentStatuses { subjects },
                QueryAnswer::PaymentStatuses { statuses, .. },
            ) => (1..=subjects.len()).contains(&statuses.len()),
            (QueryKind::ReferenceRules, QueryAnswer::ReferenceRules(_))
            | (QueryKind::Participants, QueryAnswer::Participants(_))
            | (QueryKind::AgentDirectory, QueryAnswer::AgentDirectory(_))
            | (QueryKind::AgentHistory, QueryAnswer::AgentHistory(_))
            | (QueryKind::RulesVersion { .. }, QueryAnswer::RulesVersion { .. })
            | (QueryKind::KeyDirectory, QueryAnswer::KeyDirectory(_)) => true,
            (QueryKind::Resolutions { reservations, .. }, QueryAnswer::Resolutions(blocks)) => {
                self.verify_resolutions(blocks, reservations)
            }
            (QueryKind::Currency, QueryAnswer::Currency(signed)) => signed
                .as_ref()
                .is_none_or(|signed| signed.signer == replica && self.verify_signed(signed)),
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

    pub(crate) fn verify_block_proof(&self, proof: &BlockProof, height: Height) -> bool {
        proof.height == height
            && proof.verify_path(&self.cluster_id)
            && self.verify_current_certificate(&proof.anchor.certificate)
    }

    fn verify_signed<T: Signable>(&self, signed: &wulan_types::Signed<T>) -> bool {
        let committee = self.get_committee();
        committee
            .create_signed_check(signed)
            .is_some_and(|check| committee.scheme.verify_strictly(&check))
    }

    /// Also rejects a certificate that a holder of retired keys could have made.
    fn verify_current_certificate(&self, certificate: &BlockCertificate) -> bool {
        let committee = self.get_committee();
        certificate.is_unforgeable(&committee) && self.verify_certificate(&committee, certificate)
    }

    /// Returns the highest block whose certificate this process has verified with the current keys.
    pub(crate) fn get_latest_height(&self) -> Height {
        let (change_count, cache) = (self.get_committee().get_change_count(), self.cache.read());
        let latest = cache.values().rfind(|known| known.change_count == change_count);
        latest.map_or(0, |known| known.header.height)
    }

    fn verify_certificate(&self, committee: &Committee, certificate: &BlockCertificate) -> bool {
        let BlockCertificate { header, signatures } = certificate;
        let Some(signers) = committee.find_signers(header) else { return false };
        if signatures.len() < signers.get_threshold(Threshold::ExecutionResult)
            || !signatures.is_sorted_by(|left, right| left.0 < right.0)
        {
            return false;
        }
        let unseen = self.list_unseen_signatures(signers, certificate);
        if unseen.is_empty() {
            return true;
        }
        let digest = header.compute_digest(&self.cluster_id);
        let is_valid = signers.verify_set_strictly(digest, &unseen, 0);
        if is_valid {
            self.insert_signatures(signers, header, unseen);
        }
        is_valid
    }

    fn list_unseen_signatures(
        &self,
        signers: &Committee,
        certificate: &BlockCertificate,
    ) -> SignatureSet {
        let cache = self.cache.read();
        let known = cache
            .get(&certificate.header.height)
            .filter(|known| known.matches_header(signers, &certificate.header));
        let is_unseen = |(signer, signature): &&(ReplicaId, Signature)| {
            !known.is_some_and(|known| known.contains_signature(*signer, signature))
        };
        certificate.signatures.iter().filter(is_unseen).copied().collect()
    }

    fn insert_signatures(
        &self,
        signers: &Committee,
        header: &BlockHeader,
        signatures: SignatureSet,
    ) {
        let mut cache = self.cache.write();
        let known = cache.entry(header.height).or_insert_with(|| VerifiedHeader {
            header: header.clone(),
            change_count: signers.get_change_count(),
            signatures: vec![None; signers.get_size()],
        });
        if known.matches_header(signers, header) {
            for (signer, signature) in signatures {
                known.signatures[usize::from(signer)] = Some(signature);
            }
        }
        if cache.len() > MAX_CACHED_HEADERS {
            cache.pop_first();
        }
    }
}
