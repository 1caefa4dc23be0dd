//! Statements of a period. f + 1 replicas sign the balances and a digest of all rows, so that no
//! row can be changed, added or omitted. `journal/statements.md` has the alternatives.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, CertifiedCurrency, Committee, Day, Digest, EntryPosition, Height, Micros, Movement,
    Operation, PageScope, PaymentTerms, Reference, Remittance, RequestId, ReturnLink, Signable,
    SignatureSet, StatementRow, Threshold, hash_remittance, hash_value,
};

/// Selects consecutive blocks.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Period {
    /// A closed business day.
    Day(Day),
    /// The blocks whose ledger time is at least `from` and less than `until`.
    Time { from: Micros, until: Micros },
}

/// One row of a statement.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Posting {
    pub position: EntryPosition,
    pub ledger_time: Micros,
    #[serde(with = "crate::decimal::text")]
    pub request_id: RequestId,
    pub request_digest: Digest,
    /// `None` for an issue.
    pub from: Option<AccountId>,
    /// `None` for a withdrawal.
    pub to: Option<AccountId>,
    #[serde(with = "crate::decimal")]
    pub amount: u64,
    pub reference: Option<Reference>,
    /// `request_digest` proves it, so a replica can sign without holding the payload.
    #[borsh(skip)]
    pub remittance: Option<Remittance>,
    /// Present if `remittance` was decrypted.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub disclosure: Option<Box<crate::Disclosure>>,
    /// Present if the row is a return.
    #[borsh(serialize_with = "serialize_if_present")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub return_link: Option<Box<ReturnLink>>,
    #[borsh(serialize_with = "serialize_terms")]
    #[serde(default, skip_serializing_if = "PaymentTerms::is_default")]
    pub terms: PaymentTerms,
}

/// Default terms add nothing. Others follow a marker, with which no return link starts.
fn serialize_terms<W: std::io::Write>(terms: &PaymentTerms, writer: &mut W) -> std::io::Result<()> {
    if terms.is_default() {
        Ok(())
    } else {
        BorshSerialize::serialize(&(Height::MAX, terms), writer)
    }
}

/// Writes no tag, so that every other row keeps the encoding of version 2.
fn serialize_if_present<W: std::io::Write>(
    link: &Option<Box<ReturnLink>>,
    writer: &mut W,
) -> std::io::Result<()> {
    link.iter().try_for_each(|link| BorshSerialize::serialize(link, writer))
}

impl Posting {
    /// Returns `None` if the entry of `row` moved no money.
    pub fn from_row(row: &StatementRow) -> Option<Self> {
        let Movement { from, to, amount } = row.entry.get_movement()?;
        Some(Self {
            position: row.position,
            ledger_time: row.ledger_time,
            request_id: row.entry.id,
            request_digest: row.entry.request_digest,
            from,
            to,
            amount,
            reference: row.entry.operation.get_reference().cloned(),
            remittance: None,
            disclosure: None,
            return_link: row.entry.operation.get_return().map(|own| own.create_link().into()),
            terms: row.entry.operation.get_terms(),
        })
    }

    /// Returns the amounts that left and entered `scope`. A transfer inside it does both.
    pub fn get_debit_and_credit(&self, scope: PageScope) -> (u64, u64) {
        let get_amount = |account: Option<AccountId>| {
            account.filter(|&account| scope.contains_account(account)).map_or(0, |_| self.amount)
        };
        (get_amount(self.from), get_amount(self.to))
    }

    /// Returns the credit minus the debit of `scope`.
    pub fn get_change(&self, scope: PageScope) -> i128 {
        let (debit, credit) = self.get_debit_and_credit(scope);
        i128::from(credit) - i128::from(debit)
    }

    fn verify_remittance(&self, committee: &Committee) -> bool {
        let disclosure = self.disclosure.as_deref();
        self.remittance.as_ref().map_or(disclosure.is_none(), |remittance| {
            remittance.verify_signed_form(disclosure, |signed| {
                self.has_signed_remittance(committee, signed)
            })
        })
    }

    fn has_signed_remittance(
        &self,
        committee: &Committee,
        remittance @ Remittance(bytes): &Remittance,
    ) -> bool {
        if let Some(link) = &self.return_link {
            return hash_remittance(bytes) == link.remittance_digest;
        }
        let Some((from, to)) = self.from.zip(self.to) else { return false };
        let operation =
            Operation::create_transfer(from, to, self.amount, self.reference.clone(), bytes);
        (self.reference.is_some() || self.terms.is_default())
            && remittance.matches_request(
                committee,
                self.request_id,
                &operation.with_terms(self.terms),
                self.request_digest,
            )
    }
}

/// What a replica signs about a statement. A bank's balance is the sum over its accounts.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StatementSummary {
    pub scope: PageScope,
    pub period: Period,
    /// The last block before the period, or zero.
    pub opening_height: Height,
    /// The last block of the period, or `opening_height` if it has none.
    pub closing_height: Height,
    #[serde(with = "crate::decimal")]
    pub opening_balance: u64,
    #[serde(with = "crate::decimal")]
    pub closing_balance: u64,
    pub row_count: u64,
    /// A hash chain over the rows, which starts from zero.
    pub rows_digest: Digest,
}

impl Signable for StatementSummary {
    const DOMAIN: &'static str = "statement";
}

impl StatementSummary {
    /// Creates a summary without rows. `heights` are `opening_height` and `closing_height`.
    pub fn new(scope: PageScope, period: Period, heights: (Height, Height), balance: u64) -> Self {
        Self {
            scope,
            period,
            opening_height: heights.0,
            closing_height: heights.1,
            opening_balance: balance,
            closing_balance: balance,
            row_count: 0,
            rows_digest: Digest::default(),
        }
    }

    /// Appends a row. `closing_balance` wraps, so the opening balance may be added afterwards.
    pub fn append_posting(&mut self, posting: &Posting) {
        let change = posting.get_change(self.scope);
        self.closing_balance = self.closing_balance.wrapping_add(change as u64);
        self.row_count = self.row_count.saturating_add(1);
        self.rows_digest = hash_value("posting", &(self.rows_digest, posting));
    }

    /// Returns the position from which the rows are read.
    pub fn get_start(&self) -> EntryPosition {
        EntryPosition { height: self.opening_height.saturating_add(1), index: 0 }
    }
}

/// A replica's unfinished summary. The terminal hands it back, so the replica keeps no state.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct StatementProgress {
    /// The rows of the period before `next`, from an opening balance of zero.
    pub summary: StatementSummary,
    pub next: EntryPosition,
    /// The committed block, at or after the period's end, whose balance the replica knew.
    pub anchor_height: Height,
    /// That balance minus the changes of the rows before `next`, wrapping. It ends as the opening
    /// balance.
    pub remaining_balance: u64,
}

impl Signable for StatementProgress {
    const DOMAIN: &'static str = "statement-progress";
}

/// A summary with f + 1 signatures.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StatementCertificate {
    pub summary: StatementSummary,
    pub signatures: SignatureSet,
}

impl StatementCertificate {
    /// Returns whether a holder of retired keys could have made this valid certificate up.
    pub fn has_retired_signers(&self, committee: &Committee) -> bool {
        !committee.has_current_signatures(&self.summary, &self.signatures)
    }

    /// Verifies that f + 1 distinct members signed the summary, with keys that outlasted its period.
    pub fn verify_signatures(&self, committee: &Committee) -> Result<(), StatementError> {
        let (digest, threshold) = (
            self.summary.compute_digest(&committee.cluster_id),
            committee.get_threshold(Threshold::ExecutionResult),
        );
        let is_valid = (committee.list_since(self.summary.closing_height, self.summary.period))
            .any(|signers| signers.verify_set_strictly(digest, &self.signatures, threshold));
        is_valid.then_some(()).ok_or(StatementError::InvalidSignatures { threshold })
    }
}

/// A statement that fits in memory.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Statement {
    pub certificate: StatementCertificate,
    pub rows: Vec<Posting>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub currency: Option<CertifiedCurrency>,
}

impl Statement {
    /// Verifies the signatures, the currency, and that `rows` are exactly the signed ones. It fails with
    /// [`StatementError::RetiredSigners`] only if all of that holds.
    pub fn verify_proof(&self, committee: &Committee) -> Result<(), StatementError> {
        self.certificate.verify_signatures(committee)?;
        if self.currency.as_ref().is_some_and(|currency| !currency.verify_proof(committee)) {
            return Err(StatementError::InvalidCurrency);
        }
        let mut verifier = PostingVerifier::new(committee, &self.certificate.summary);
        self.rows.iter().try_for_each(|posting| verifier.add_posting(posting))?;
        verifier.verify_totals()?;
        let has_retired_signers = self.certificate.has_retired_signers(committee)
            || self.currency.as_ref().is_some_and(|own| own.has_retired_signers(committee));
        if has_retired_signers { Err(StatementError::RetiredSigners) } else { Ok(()) }
    }
}

/// Why a statement fails verification.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum StatementError {
    #[error("the summary lacks {threshold} valid signatures of this cluster's members")]
    InvalidSignatures { threshold: usize },
    #[error("the statement has {actual} rows, but the replicas signed {expected}")]
    WrongRowCount { actual: u64, expected: u64 },
    #[error("the rows lead to a balance of {actual}, but the replicas signed {expected}")]
    WrongBalance { actual: u64, expected: u64 },
    #[error("the rows or their order differ from those that the replicas signed")]
    WrongRows,
    #[error("the currency is neither that of the genesis nor signed by this cluster's members")]
    InvalidCurrency,
    #[error(
        "too few of the statement's signers still have their keys, so a holder of retired keys could have made it up"
    )]
    RetiredSigners,
    #[error("the remittance at height {}, index {} is not that of the request", .0.height, .0.index)]
    WrongRemittance(EntryPosition),
}

/// Checks a statement's rows against a verified summary, in constant memory.
pub struct PostingVerifier {
    committee: Committee,
    expected: StatementSummary,
    actual: StatementSummary,
}

impl PostingVerifier {
    pub fn new(committee: &Committee, expected: &StatementSummary) -> Self {
        let StatementSummary { scope, period, opening_balance, .. } = *expected;
        let heights = (expected.opening_height, expected.closing_height);
        let actual = StatementSummary::new(scope, period, heights, opening_balance);
        Self { committee: committee.clone(), expected: expected.clone(), actual }
    }

    /// Continues after the rows of `partial_summary`, which [`Self::get_partial_summary`] returned.
    pub fn resume_after(self, partial_summary: StatementSummary) -> Self {
        Self { actual: partial_summary, ..self }
    }

    /// Returns the summary of the rows that have been added.
    pub fn get_partial_summary(&self) -> &StatementSummary {
        &self.actual
    }

    /// Adds the next row. No row is proven until [`Self::verify_totals`] succeeds.
    pub fn add_posting(&mut self, posting: &Posting) -> Result<(), StatementError> {
        if !posting.verify_remittance(&self.committee) {
            return Err(StatementError::WrongRemittance(posting.position));
        }
        self.add_verified_posting(posting)
    }

    /// Like [`Self::add_posting`], for a row whose remittance the caller has verified.
    pub fn add_verified_posting(&mut self, posting: &Posting) -> Result<(), StatementError> {
        self.actual.append_posting(posting);
        if self.actual.row_count > self.expected.row_count { self.verify_totals() } else { Ok(()) }
    }

    /// Verifies that the added rows are exactly the signed ones, and lead to the closing balance.
    pub fn verify_totals(&self) -> Result<(), StatementError> {
        let Self { actual, expected, .. } = self;
        if actual.row_count != expected.row_count {
            let (actual, expected) = (actual.row_count, expected.row_count);
            return Err(StatementError::WrongRowCount { actual, expected });
        }
        if actual.closing_balance != expected.closing_balance {
            let (actual, expected) = (actual.closing_balance, expected.closing_balance);
            return Err(StatementError::WrongBalance { actual, expected });
        }
        (actual == expected).then_some(()).ok_or(StatementError::WrongRows)
    }
}
