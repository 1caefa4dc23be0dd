//! An operation's claim to a key, and its comparison with the record that holds the key.

use wulan_types::{
    Access, AccountId, BankId, ContentRule, Lifetime, ListDeclaration, Micros, Operation,
    PaymentDate, PaymentStatus, PaymentView, RecallKind, Reference, StatusSubject, VerdictImport,
    hash_values,
};

use super::record::{
    DetailedRecord, ReferenceKey, ReferenceRecord, Verdict, compute_key, truncate_key,
};
use super::retention::is_binding;
use super::table::{ReferenceExtents, ReferenceReads, TableId, TableLookup};
use crate::duplicates::{Fingerprint, get_fingerprint};
use crate::state::State;

const REFERENCE_DOMAIN: &str = "reference";

/// What is looked up.
#[derive(Clone, Copy)]
pub(super) enum Claim<'a> {
    Payment(PaymentView<'a>),
    /// Compared like a payment, but under a key of its own.
    Recall(RecallKind, PaymentView<'a>),
    List(&'a ListDeclaration),
    Import(&'a VerdictImport),
    /// A query for a payment of any content.
    Reference(&'a Reference),
}

/// The hashes of a claim, which a job can compute before execution.
#[derive(Clone, Copy)]
pub(crate) struct ClaimDigests {
    pub bank: BankId,
    pub(super) key: ReferenceKey,
    pub(super) rule: ContentRule,
    pub(super) content: Fingerprint,
    /// By lifetime. False if a prefetch has found that the table's current stored pages lack `key`.
    pub(super) may_be_stored: [bool; 2],
}

/// Returns the digests of `payments` for their payers' banks, and hashes them in parallel.
pub(super) fn hash_payments(payments: &[PaymentView]) -> Vec<ClaimDigests> {
    let rules = Vec::from_iter(payments.iter().map(PaymentView::get_record_rule));
    let keys = hash_values(REFERENCE_DOMAIN, payments.iter().map(|own| &own.transfer.reference));
    let contents = (payments.iter().zip(&rules))
        .map(|(payment, &rule)| payment.view_content(rule).expect("a payment has its own rule"));
    let contents = hash_values(PaymentView::CONTENT_DOMAIN, contents);
    let digests =
        itertools::izip!(payments, keys, rules, contents).map(|(payment, key, rule, content)| {
            ClaimDigests {
                bank: payment.transfer.from.bank,
                key: truncate_key(&key),
                rule,
                content: get_fingerprint(&content),
                may_be_stored: [true; 2],
            }
        });
    digests.collect()
}

impl<'a> Claim<'a> {
    pub fn from_operation(operation: &'a Operation) -> Option<Self> {
        match operation {
            Operation::DeclareList(list) => Some(Self::List(list)),
            Operation::ImportVerdict(import) => Some(Self::Import(import)),
            Operation::Recall(recall) => Some(Self::Recall(
                recall.kind,
                PaymentView { transfer: &recall.details, credit: None },
            )),
            _ => operation.view_payment().map(Self::Payment),
        }
    }

    pub fn from_subject(subject: &'a StatusSubject) -> Self {
        match subject {
            StatusSubject::Reference(reference) => Self::Reference(reference),
            StatusSubject::List(list) => Self::List(list),
            StatusSubject::Payment { transfer, credit } => {
                Self::Payment(PaymentView { transfer, credit: *credit })
            }
        }
    }

    pub fn get_account(&self) -> Option<AccountId> {
        match self {
            Self::Payment(payment) | Self::Recall(_, payment) => Some(payment.transfer.from),
            Self::Import(import) => Some(import.from),
            Self::List(_) | Self::Reference(_) => None,
        }
    }

    pub fn get_date(&self) -> Option<PaymentDate> {
        match self {
            Self::Payment(payment) | Self::Recall(_, payment) => payment.transfer.terms.date,
            Self::List(list) => Some(PaymentDate::Day(list.date)),
            Self::Import(import) => import.date,
            Self::Reference(_) => None,
        }
    }

    pub fn get_lifetime(&self) -> Lifetime {
        let Self::Payment(payment) = self else { return Lifetime::Standard };
        payment.get_lifetime()
    }

    pub fn get_reference(&self) -> Option<&Reference> {
        match self {
            Self::Payment(payment) | Self::Recall(_, payment) => Some(&payment.transfer.reference),
            Self::Import(import) => Some(&import.reference),
            Self::Reference(reference) => Some(reference),
            Self::List(_) => None,
        }
    }

    /// Returns the reference, unless a converted rejection does not bind this claim.
    fn get_final_reference(&self) -> Option<&Reference> {
        match self {
            Self::Payment(PaymentView { transfer, .. }) => {
                transfer.terms.is_rejection_final.then_some(&transfer.reference)
            }
            Self::Import(import) => Some(&import.reference),
            Self::Reference(reference) => Some(reference),
            Self::List(_) | Self::Recall(..) => None,
        }
    }

    pub fn compute_key(&self) -> ReferenceKey {
        match *self {
            Self::Payment(payment) => compute_key(REFERENCE_DOMAIN, &payment.transfer.reference),
            Self::Recall(kind, payment) => {
                compute_key("recall", &(kind, &payment.transfer.reference))
            }
            Self::List(list) => compute_key("list", &(&list.list_id, list.date)),
            Self::Import(VerdictImport { reference, .. }) | Self::Reference(reference) => {
                compute_key(REFERENCE_DOMAIN, reference)
            }
        }
    }

    pub fn compute_digests(&self, bank: BankId) -> ClaimDigests {
        let (rule, content) = match *self {
            Self::Payment(payment) => return ClaimDigests { bank, ..hash_payments(&[payment])[0] },
            Self::Recall(_, payment) => {
                return ClaimDigests {
                    bank,
                    key: self.compute_key(),
                    ..hash_payments(&[payment])[0]
                };
            }
            Self::List(list) => (list.rows.rule, get_fingerprint(&list.rows.digest)),
            Self::Import(_) | Self::Reference(_) => {
                let number = self.get_account().map_or(0, |account| account.number);
                (ContentRule::REFERENCE_ONLY, ReferenceRecord::encode_account_number(number))
            }
        };
        ClaimDigests { bank, key: self.compute_key(), rule, content, may_be_stored: [true; 2] }
    }

    /// Returns whether `record` is of this content, under its own rule. `None` if that is unknown.
    fn is_content_equal(&self, digests: &ClaimDigests, record: &ReferenceRecord) -> Option<bool> {
        match self {
            Self::Import(_) | Self::Reference(_) => Some(true),
            _ if record.rule == digests.rule => Some(record.content == digests.content),
            Self::Payment(payment) | Self::Recall(_, payment)
                if payment.is_excluded_by(record.rule) =>
            {
                Some(false)
            }
            Self::Payment(payment) | Self::Recall(_, payment) => {
                let is_equal =
                    get_fingerprint(&payment.compute_content(record.rule)?) == record.content;
                // A tag may describe the same payment with another remittance.
                (is_equal || payment.transfer.terms.content_tag.is_none()).then_some(is_equal)
            }
            Self::List(_) => None,
        }
    }

    /// Returns what `record` says of this claim to a key with `access`.
    pub fn compare_record(
        &self,
        digests: &ClaimDigests,
        record: &ReferenceRecord,
        access: Access,
    ) -> PaymentStatus {
        let is_equal = if record.rule == ContentRule::REFERENCE_ONLY {
            let account = AccountId { bank: digests.bank, number: record.decode_account_number() };
            access.can_read_account(account).then_some(true)
        } else {
            self.is_content_equal(digests, record)
        };
        let position = record.position;
        match (is_equal, record.verdict) {
            (None, _) | (_, Verdict::UnverifiedSettlement) => PaymentStatus::NotComparable,
            (Some(true), Verdict::Settled) => PaymentStatus::Settled(position),
            (Some(true), Verdict::Reserved) => PaymentStatus::Reserved(position),
            (Some(true), Verdict::Rejected(reason)) => {
                PaymentStatus::Rejected { reason, position: Some(position) }
            }
            (Some(false), verdict) => {
                PaymentStatus::Conflict { is_settled: verdict == Verdict::Settled, position }
            }
        }
    }
}

/// One claim in both tables of its bank, as of one ledger state. It completes without the ledger.
pub(super) struct ClaimLookup {
    /// By lifetime.
    tables: [TableLookup; 2],
    converted_rejection: Option<Box<TableLookup>>,
    /// An instant record before this time is only retained.
    instant_horizon: Micros,
    /// See [`State::compute_binding_time`].
    binding_time: Micros,
    /// See [`State::find_day_end`].
    day_end: Option<Micros>,
}

/// The held records of one key.
pub(super) struct HeldRecords {
    /// The one with the latest verdict.
    pub record: DetailedRecord,
    /// The latest `last_time` under the claim's own key, by lifetime. A retained record has none.
    pub last_times: [Option<Micros>; 2],
}

impl ClaimLookup {
    #[inline]
    pub fn find_records(
        &self,
        extents: &ReferenceExtents,
    ) -> Result<Option<HeldRecords>, ReferenceReads> {
        let lookups = || self.tables.iter().chain(self.converted_rejection.as_deref());
        if lookups().all(TableLookup::is_empty) {
            return Ok(None);
        }
        extents.require_lookups(lookups())?;
        let [standard, mut instant] =
            self.tables.each_ref().map(|lookup| lookup.find_latest_record(extents));
        let retained = (instant.take_if(|record| record.last_time < self.instant_horizon))
            .filter(|record| is_binding(record, self.binding_time));
        let records = [standard, instant.or(retained)];
        let record = (records.into_iter().flatten().max_by_key(|record| record.position))
            .or_else(|| self.converted_rejection.as_ref()?.find_latest_record(extents));
        let last_times = [standard, instant].map(|record| Some(record?.last_time));
        let select_record = |latest| self.find_own_day(&latest, extents).unwrap_or(latest);
        Ok(record.map(|latest| HeldRecords { record: select_record(latest), last_times }))
    }

    /// Returns the instant record of the claim's day, if the `latest` record is of a later day.
    fn find_own_day(
        &self,
        latest: &DetailedRecord,
        extents: &ReferenceExtents,
    ) -> Option<DetailedRecord> {
        let day_end = self.day_end.filter(|&time| latest.details.is_dated_from(time))?;
        (self.tables[Lifetime::Instant as usize].iterate_records(extents))
            .filter(|own| own.last_time >= self.binding_time && !own.details.is_dated_from(day_end))
            .max_by_key(|own| (own.last_time, own.position))
    }
}

impl State {
    pub(crate) fn get_horizon(&self, id: TableId) -> Micros {
        self.totals.reference_policy.get_table(id).get_horizon(self.totals.ledger_time)
    }

    /// `digests.bank` exists.
    #[inline]
    pub(super) fn look_up_claim(&self, claim: &Claim, digests: &ClaimDigests) -> ClaimLookup {
        let bank = digests.bank;
        let look_up_key = |lifetime, key, may_be_stored| {
            let id = TableId { bank, lifetime };
            let table = &self.references[id];
            let mut lookup = table.look_up_key(key, self.get_retention_horizon(id));
            // The latest record suffices, unless one of another day can take its place.
            let needs_all = || lifetime == Lifetime::Instant && self.find_day_end(claim).is_some();
            if may_be_stored && (lookup.records.is_empty() || needs_all()) {
                table.stored.extend_lookup(&mut lookup);
            }
            lookup
        };
        let tables = Lifetime::ALL.map(|lifetime| {
            look_up_key(lifetime, digests.key, digests.may_be_stored[lifetime as usize])
        });
        let converted_time = self.totals.reference_policy.get_bank(bank).converted_rejection_time;
        let converted_rejection = (claim.get_final_reference())
            .filter(|_| converted_time >= Some(tables[Lifetime::Standard as usize].horizon))
            .map(|reference| compute_key("rejected-reference", reference))
            .map(|key| look_up_key(Lifetime::Standard, key, true).into());
        // Nearly every reference is new, and needs none of these times.
        let (instant_horizon, binding_time, day_end) =
            if tables[Lifetime::Instant as usize].is_empty() {
                (0, 0, None)
            } else {
                let id = TableId { bank, lifetime: Lifetime::Instant };
                (self.get_horizon(id), self.compute_binding_time(claim), self.find_day_end(claim))
            };
        ClaimLookup { tables, converted_rejection, instant_horizon, binding_time, day_end }
    }
}
