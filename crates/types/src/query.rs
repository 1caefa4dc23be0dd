//! Reads of history. One replica answers them, without ordering.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, BankId, BlockReceipts, ClientSigner, ClosedDay, Day, Digest, Entry, Height,
    LedgerTable, Micros, PageScope, Period, PublicKey, Receipt, Reference, ReferencedTransfer,
    RequestId, Signable, Signature, SignatureCheck, Signed, SignerError, StatementProgress,
    StatementSummary, TablePage,
};

/// The most rows in one page.
pub const MAX_PAGE_ROWS: u32 = 1_000;
/// Denies [`QueryKind::create_earlier_credit`].
pub const NO_EARLIER_CREDIT: crate::Refusal = crate::Refusal::UnknownAccount;
/// The most subjects in one [`QueryKind::PaymentStatuses`].
pub const MAX_STATUS_SUBJECTS: usize = 100;

/// The position of an entry in the ledger.
#[derive(
    Default,
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct EntryPosition {
    pub height: Height,
    pub index: u32,
}

/// What a terminal asks about its own bank. The number 15 is retired.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum QueryKind {
    /// The receipt of a request, or a signed statement that it never executed.
    Lookup { id: RequestId },
    /// The debits and credits of an account, from `start` on.
    Statement { account: AccountId, start: EntryPosition, row_limit: u32 },
    /// The debits and credits of all accounts of a bank, from `start` on.
    Feed { bank: BankId, start: EntryPosition, row_limit: u32 },
    /// Retired: it decodes only so that it can be refused.
    #[doc(hidden)]
    LegacyNetPositions { height: Option<Height> },
    /// Retired: it decodes only so that it can be refused.
    #[doc(hidden)]
    Reference { bank: BankId, reference: Reference },
    /// Retired: it decodes only so that it can be refused.
    #[doc(hidden)]
    ReferenceStatuses { transfers: Vec<ReferencedTransfer> },
    /// The receipts and remittances of up to [`MAX_PAGE_ROWS`] of the bank's debits and credits.
    Receipts { positions: Vec<EntryPosition> },
    /// The certified positions of a business day. It needs an admin key.
    ClosedDay { day: Day },
    /// The replica's signed summary of a statement. `progress` is its previous answer, if any.
    StatementSummary {
        scope: PageScope,
        period: Period,
        progress: Option<Box<Signed<StatementProgress>>>,
    },
    /// The rows of a table from `start` on, which is zero at first. It needs an admin key.
    Table { table: LedgerTable, start: u64 },
    /// The changes of the members' keys and addresses that follow the first `known_count`.
    KeyChanges { known_count: u32 },
    /// The net positions after block `height`, or after the latest block. Only an admin key reads
    /// those of other banks.
    NetPositions { height: Option<Height> },
    /// The ledger's currency. Any key may ask.
    Currency,
    /// The receipt of one of the bank's debits and credits, without its remittance.
    RowReceipt { position: EntryPosition },
    /// The rules version that a quorum has approved, or zero. Any key may ask. With a `padding` of zero, release 0.6.0 reads it as a
    /// retired query and refuses it as malformed; at an unknown number it would close the connection.
    RulesVersion { padding: u32 },
    /// What the records of the key's bank, or else the retained history, show of each subject.
    PaymentStatuses { subjects: Vec<crate::StatusSubject> } = 16,
    /// The receipt of a payment that a status names, whatever its outcome, without its remittance.
    PaymentReceipt { position: EntryPosition },
    /// The time zone, and the lifetimes of the key's bank.
    ReferenceRules,
    /// Like `Feed`, but the page proves that it omits no row. A `start` before the first block with
    /// commitments gets the `Summary` that shows this.
    ProvenFeed(crate::FeedQuery),
    /// The summary of the latest block. Any key may ask.
    LatestSummary,
    /// The proof of header `height` from the latest one. Any key may ask.
    BlockProof { height: Height },
    /// The public keys to which remittances are encrypted. Any key may ask.
    KeyDirectory = 40,
    /// The receipt of the latest credit or reservation to the key's bank that `payer_bank` has
    /// paid under `reference`. It is `NotAuthorized` if the retained history has none.
    /// [`QueryKind::create_earlier_credit`] has its second form.
    Credit { payer_bank: BankId, reference: Reference } = 45,
    /// The banks and the nodes. Any key may ask.
    Participants = 50,
    /// The accounts of BICs and clearing member ids. Any key may ask.
    AgentDirectory = 60,
    /// The receipts that end up to [`MAX_PAGE_ROWS`] reservations of the bank's debits and credits.
    /// While all of them are open, the replica may wait for `max_wait_ms`.
    Resolutions { reservations: Vec<EntryPosition>, max_wait_ms: u16 },
    /// The directory with its recent changes. Any key may ask.
    AgentHistory = 62,
}

/// No bank has this number.
const EARLIER_CREDIT_BANK: BankId = BankId(u16::MAX);

impl QueryKind {
    /// Asks for the latest credit in a block below `position` that has the payer's bank and the
    /// reference of the credit or reservation there. It is a form of `Credit`, which is the only one
    /// that release 0.6.0 answers.
    pub fn create_earlier_credit(position: EntryPosition) -> Self {
        let reference =
            position.to_string().try_into().expect("it has at most 31 ASCII characters");
        Self::Credit { payer_bank: EARLIER_CREDIT_BANK, reference }
    }

    /// Reverses [`Self::create_earlier_credit`].
    pub fn find_later_credit(&self) -> Option<EntryPosition> {
        let Self::Credit { payer_bank: EARLIER_CREDIT_BANK, reference } = self else { return None };
        reference.as_str().parse().ok()
    }
}

/// The signed part of a query.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Query {
    pub terminal: PublicKey,
    /// Bounds the time in which a captured query can be replayed.
    pub created_at: Micros,
    pub kind: QueryKind,
}

impl Signable for Query {
    const DOMAIN: &'static str = "query";
}

/// A query with its terminal's signature, not necessarily verified.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SignedQuery {
    pub query: Query,
    pub signature: Signature,
}

impl SignedQuery {
    /// Creates and signs a query.
    pub fn sign(
        signer: &dyn ClientSigner,
        cluster_id: &Digest,
        created_at: Micros,
        kind: QueryKind,
    ) -> Result<Self, SignerError> {
        let query = Query { terminal: signer.get_verifying_key(), created_at, kind };
        Ok(Self { signature: signer.request_signature(&query.compute_digest(cluster_id))?, query })
    }

    /// Returns the check of the signature. Its digest identifies the query in the answer.
    pub fn create_check(&self, cluster_id: &Digest) -> SignatureCheck {
        SignatureCheck {
            key: self.query.terminal,
            digest: self.query.compute_digest(cluster_id),
            signature: self.signature,
        }
    }
}

/// A replica's statement that a request has expired and that its history, which covers the whole
/// validity window, holds no execution of it. f + 1 of these are proof.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Absence {
    pub id: RequestId,
}

impl Signable for Absence {
    const DOMAIN: &'static str = "absence";
}

/// Which repeats of a bank's payments execution recognizes, so that a terminal need not look for them
/// before it pays. No field returns to `false`.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct RecordCoverage {
    /// No record that could bind a payment has been dropped.
    pub has_all_records: bool,
    /// Each record that could bind an ISO 20022 payment is stored under its id without spaces.
    pub has_unspaced_records: bool,
}

/// An entry of a statement or a feed.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct StatementRow {
    pub position: EntryPosition,
    pub ledger_time: Micros,
    pub entry: Entry,
}

/// Consecutive rows of a statement or feed.
#[derive(
    Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Page {
    pub rows: Vec<StatementRow>,
    /// The `start` of the query that continues after this page.
    pub next: EntryPosition,
    /// Whether the page reaches the latest indexed block.
    pub is_complete: bool,
}

/// The answer to a query. Only one with a receipt or a signature can be verified. The
/// numbers 4, 5, 15 and 16 are retired.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum QueryAnswer {
    Receipt(Box<Receipt>),
    Absence(Signed<Absence>),
    Page(Page),
    /// At least one of the receipts that the query names. Ask again for the others.
    Receipts(Vec<BlockReceipts>) = 6,
    ClosedDay(Box<ClosedDay>),
    StatementSummary(Box<Signed<StatementSummary>>),
    /// Repeat the query with this value, at the same replica.
    StatementProgress(Box<Signed<StatementProgress>>),
    Table(TablePage),
    /// The next changes. Ask again until there is none.
    KeyChanges(Vec<crate::CertifiedChange>),
    NetPositions {
        height: Height,
        /// By bank. `None` if the query's key may not read it.
        positions: Vec<Option<i128>>,
    },
    /// f + 1 equal ones are proof. `None` if no currency is set.
    Currency(Option<Signed<crate::Currency>>),
    /// Answers one position of a `Receipts` query. Ask again for the others.
    InvalidRemittance(Box<crate::InvalidRemittance>),
    /// The statuses of the query's first subjects after block `height`. Ask again for the others.
    PaymentStatuses {
        height: Height,
        statuses: Vec<crate::PaymentStatus>,
    } = 17,
    ReferenceRules(crate::ReferenceRules),
    FeedPage(Box<crate::FeedPage>),
    Summary(Box<crate::CertifiedSummary>),
    BlockProof(Box<crate::BlockProof>),
    KeyDirectory(std::sync::Arc<crate::KeyDirectory>) = 40,
    Participants(std::sync::Arc<crate::Participants>) = 50,
    AgentDirectory(std::sync::Arc<crate::AgentDirectory>) = 60,
    /// Any number of the resolutions that the query names. Ask again for the others.
    Resolutions(Vec<crate::BlockResolutions>),
    AgentHistory(std::sync::Arc<crate::AgentHistory>) = 62,
    RulesVersion {
        version: crate::RulesVersion,
        coverage: RecordCoverage,
    } = 63,
}
