//! The operations of requests.

mod encoding;

use std::borrow::Cow;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    AccountId, BankAction, ConsortiumRequest, CreditReturn, DecodeError, Digest, FundingOrder,
    LedgerEvent, ListDeclaration, MAX_REQUEST_BYTES, Micros, PageScope, PaymentTerms, PaymentView,
    Recall, Reference, ReferencedTransfer, ReservationAnswer, ResolvedReservation, VerdictImport,
};

pub(crate) use self::encoding::RETURNABLE_OPERATION_TAGS;

/// Exceeds every operation that can take effect, without its approvals or a return's signatures.
const MAX_UNSIGNED_OPERATION_BYTES: usize = 2_048;

/// What a request asks the ledger to do. Amounts are in minor units.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    Transfer {
        from: AccountId,
        to: AccountId,
        #[serde(with = "crate::decimal")]
        amount: u64,
    },
    Balance {
        account: AccountId,
    },
    /// Signed with a bank's admin key.
    Bank(Box<BankAction>),
    /// Signed with any bank's admin key, and approved by a quorum of banks.
    Consortium(Box<ConsortiumRequest>),
    /// Shared, so that the core thread allocates nothing when it copies a request.
    ReferencedTransfer(Arc<ReferencedTransfer>),
    Return(Box<CreditReturn>),
    DeclareList(Box<ListDeclaration>),
    ImportVerdict(Box<VerdictImport>),
    /// A `Bank` that was signed again. The time of its first signature orders it among the changes
    /// of its setting.
    RenewedBank(Box<BankAction>, Micros),
    Recall(Box<Recall>),
    /// Signed by the payee's bank. A resolution follows its entry for each reservation that was open.
    AnswerReservations(Box<[ReservationAnswer]>),
    /// Only in entries.
    Resolution(Arc<ResolvedReservation>),
    /// Signed by the settlement agent.
    Funding(Box<FundingOrder>),
    /// An entry with the report follows its own.
    ReadLiquidity {
        scope: PageScope,
    },
    /// Only in entries.
    Event(Box<LedgerEvent>),
}

impl Operation {
    /// Creates the transfer of a request that carries `remittance`.
    pub fn create_transfer(
        from: AccountId,
        to: AccountId,
        amount: u64,
        reference: Option<Reference>,
        remittance: &[u8],
    ) -> Self {
        match reference {
            None => Self::Transfer { from, to, amount },
            Some(reference) => Self::ReferencedTransfer(Arc::new(ReferencedTransfer::new(
                from, to, amount, reference, remittance,
            ))),
        }
    }

    /// Sets the terms of a referenced transfer, a return or a recall.
    ///
    /// # Panics
    /// If the operation is none of those and `terms` are not the default, since it would ignore them.
    #[must_use]
    pub fn with_terms(mut self, terms: PaymentTerms) -> Self {
        match &mut self {
            Self::ReferencedTransfer(transfer) => {
                let transfer = Arc::make_mut(transfer);
                transfer.terms = terms;
                if terms.has_keyed_tag() {
                    transfer.remittance_digest = Digest::default();
                }
            }
            Self::Return(credit_return) => credit_return.transfer.terms = terms,
            Self::Recall(recall) => recall.details.terms = terms,
            _ => assert!(terms.is_default(), "only a payment with a reference has terms"),
        }
        self
    }

    /// Returns the default for an operation without [details](Self::get_details).
    pub fn get_terms(&self) -> PaymentTerms {
        self.get_details().map(|details| details.terms).unwrap_or_default()
    }

    /// Returns the tag of a payment that has one, or of a list's rows.
    pub fn get_content_tag(&self) -> Option<crate::ContentTag> {
        match self {
            Self::DeclareList(list) => Some(list.rows),
            _ => self.get_details()?.terms.content_tag,
        }
    }

    /// Returns what the ledger's records compare of a referenced transfer or a return.
    pub fn view_payment(&self) -> Option<PaymentView<'_>> {
        let credit = self.get_return().map(CreditReturn::get_credit);
        Some(PaymentView { transfer: self.get_referenced_transfer()?, credit })
    }

    /// Returns the memory outside the enum itself, which only the size of a request limits.
    pub fn estimate_heap_bytes(&self) -> usize {
        match self {
            Self::Transfer { .. } | Self::Balance { .. } | Self::ReadLiquidity { .. } => 0,
            // A constant spares the core thread a cache miss for each entry.
            Self::ReferencedTransfer(_) => size_of::<ReferencedTransfer>(),
            Self::Resolution(_) => size_of::<(ResolvedReservation, ReferencedTransfer)>(),
            Self::Bank(_)
            | Self::RenewedBank(..)
            | Self::Consortium(_)
            | Self::Return(_)
            | Self::DeclareList(_)
            | Self::Recall(_)
            | Self::AnswerReservations(_)
            | Self::Funding(_)
            | Self::Event(_)
            | Self::ImportVerdict(_) => borsh::object_length(self).unwrap_or(MAX_REQUEST_BYTES),
        }
    }

    /// Returns whether only padding explains the size. Admission and voting refuse it, but
    /// it still decodes and executes, because stored batches may hold one.
    pub fn is_oversized(&self, member_count: usize) -> bool {
        self.estimate_heap_bytes()
            > MAX_UNSIGNED_OPERATION_BYTES + member_count * size_of::<crate::Approval>()
    }

    /// Returns `from`, `to` and `amount` of a transfer, a return or a resolution.
    pub fn get_transfer(&self) -> Option<(AccountId, AccountId, u64)> {
        match self {
            &Self::Transfer { from, to, amount } => Some((from, to, amount)),
            Self::ReferencedTransfer(_) | Self::Return(_) | Self::Resolution(_) => self
                .get_referenced_transfer()
                .map(|transfer| (transfer.from, transfer.to, transfer.amount)),
            Self::Balance { .. }
            | Self::Bank(_)
            | Self::RenewedBank(..)
            | Self::Consortium(_)
            | Self::DeclareList(_)
            | Self::Recall(_)
            | Self::AnswerReservations(_)
            | Self::Funding(_)
            | Self::ReadLiquidity { .. }
            | Self::Event(_)
            | Self::ImportVerdict(_) => None,
        }
    }

    /// Like [`Self::get_transfer`], but also for a recall. A remittance is encrypted for these.
    pub fn get_endpoints(&self) -> Option<(AccountId, AccountId, u64)> {
        match self.get_recall() {
            Some(Recall { details, .. }) => Some((details.from, details.to, details.amount)),
            None => self.get_transfer(),
        }
    }

    /// Like [`Self::get_referenced_transfer`], but also for a recall.
    pub fn get_details(&self) -> Option<&ReferencedTransfer> {
        self.get_referenced_transfer().or_else(|| Some(&self.get_recall()?.details))
    }

    /// Returns what the request signed: for a resolution the reserved transfer, and otherwise this.
    pub fn get_signed_operation(&self) -> Cow<'_, Self> {
        match self.get_resolution() {
            Some(resolution) => Cow::Owned(Self::ReferencedTransfer(resolution.transfer.clone())),
            None => Cow::Borrowed(self),
        }
    }

    /// Returns the debited account of a transfer, a return or an import.
    pub fn get_payer(&self) -> Option<AccountId> {
        match self {
            Self::ImportVerdict(import) => Some(import.from),
            _ => self.get_transfer().map(|(from, ..)| from),
        }
    }

    /// Returns the fields that a referenced transfer, a return and a resolution share.
    pub fn get_referenced_transfer(&self) -> Option<&ReferencedTransfer> {
        match self {
            Self::ReferencedTransfer(transfer) => Some(transfer),
            Self::Resolution(resolution) => Some(&resolution.transfer),
            _ => Some(&self.get_return()?.transfer),
        }
    }

    pub fn get_return(&self) -> Option<&CreditReturn> {
        let Self::Return(credit_return) = self else { return None };
        Some(credit_return)
    }

    /// Returns the reference of any operation that has one.
    pub fn get_reference(&self) -> Option<&Reference> {
        match self {
            Self::ImportVerdict(import) => Some(&import.reference),
            Self::Funding(order) => Some(&order.reference),
            _ => Some(&self.get_details()?.reference),
        }
    }

    /// Returns whether this is a change that takes effect once, however many requests carry it.
    pub fn is_idempotent(&self) -> bool {
        match self {
            Self::ReferencedTransfer(_)
            | Self::Return(_)
            | Self::Bank(_)
            | Self::RenewedBank(..)
            | Self::Consortium(_)
            | Self::DeclareList(_)
            | Self::Recall(_)
            | Self::AnswerReservations(_)
            | Self::Resolution(_)
            | Self::Funding(_)
            | Self::ImportVerdict(_) => true,
            Self::Transfer { .. }
            | Self::Balance { .. }
            | Self::ReadLiquidity { .. }
            | Self::Event(_) => false,
        }
    }

    pub fn get_bank_action(&self) -> Option<&BankAction> {
        let (Self::Bank(action) | Self::RenewedBank(action, _)) = self else { return None };
        Some(action)
    }

    pub fn get_enrolment(&self) -> Option<&crate::Enrolment> {
        match self.get_bank_action()? {
            BankAction::EnrolApproved(approved) => Some(&approved.enrolment),
            BankAction::Enrol(enrolment)
            | BankAction::EnrolRestricted { enrolment, .. }
            | BankAction::EnrolPartial { enrolment, .. } => Some(enrolment),
            _ => None,
        }
    }

    pub(crate) fn get_remittance_digest(&self) -> Option<&Digest> {
        match self {
            Self::ReferencedTransfer(transfer) if transfer.terms.has_keyed_tag() => None,
            Self::Resolution(resolution) if resolution.transfer.terms.has_keyed_tag() => None,
            _ => Some(&self.get_details()?.remittance_digest),
        }
    }

    /// Execution trusts `remittance_digest`, so no `Request` exists without this check.
    pub fn check_remittance_digest(&self, expected: Digest) -> Result<(), DecodeError> {
        let Some(&actual) = self.get_remittance_digest() else { return Ok(()) };
        if actual != expected {
            return Err(DecodeError(format!("remittance_digest is {actual}, expected {expected}")));
        }
        Ok(())
    }

    /// Returns whether only execution may create it. The ledger refuses a request that has one.
    pub fn is_generated(&self) -> bool {
        matches!(self, Self::Resolution(_) | Self::Event(_))
    }

    pub fn get_event(&self) -> Option<&LedgerEvent> {
        let Self::Event(event) = self else { return None };
        Some(event)
    }
}
