//! The second signature that a barred admin key needs to let a terminal pay.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Approval, BankAction, ClientSigner, DecodeError, Digest, Enrolment, Micros, PermissionUpdate,
    Permissions, Signature, SignatureCheck, SignerError, hash_value,
};

/// An enrolment that its bank's approver has signed. It takes effect at most once.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct ApprovedEnrolment {
    pub enrolment: Enrolment,
    pub permissions: Permissions,
    pub expires_at: Micros,
    pub approval: Approval,
}

impl ApprovedEnrolment {
    pub fn sign(
        approver: &dyn ClientSigner,
        cluster_id: &Digest,
        enrolment: Enrolment,
        permissions: Permissions,
        expires_at: Micros,
    ) -> Result<Self, SignerError> {
        let approval =
            Approval { key: approver.get_verifying_key(), signature: Signature::default() };
        let mut approved = Self { enrolment, permissions, expires_at, approval };
        approved.approval.signature =
            approver.request_signature(&approved.create_check(cluster_id).digest)?;
        Ok(approved)
    }

    /// Returns the check that validates the approver's signature.
    pub fn create_check(&self, cluster_id: &Digest) -> SignatureCheck {
        let (Enrolment { bank, terminal, .. }, Approval { key, signature }) =
            (self.enrolment, self.approval);
        let fields = (cluster_id, bank, terminal, self.permissions, self.expires_at);
        SignatureCheck { key, digest: hash_value("enrolment-approval", &fields), signature }
    }
}

/// A bank whose admin key may not pay.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BarredBank {
    pub bank: crate::BankId,
    /// The key that approves its enrolments. Releases before 0.5.0 named none.
    pub approver: Option<crate::PublicKey>,
}

impl fmt::Display for ApprovedEnrolment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { enrolment, expires_at, approval: Approval { key, signature }, .. } = self;
        let Permissions { first_account, last_account, max_amount } = self.permissions;
        write!(
            formatter,
            "{enrolment}/{first_account}/{last_account}/{max_amount}/{expires_at}/{key}/{signature}"
        )
    }
}

impl FromStr for ApprovedEnrolment {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        let parse_fields = || {
            let [enrolment, first, last, max_amount, expires_at, key, signature] =
                Vec::from_iter(text.trim().split('/')).try_into().ok()?;
            Some(Self {
                enrolment: enrolment.parse().ok()?,
                permissions: Permissions {
                    first_account: first.parse().ok()?,
                    last_account: last.parse().ok()?,
                    max_amount: max_amount.parse().ok()?,
                },
                expires_at: expires_at.parse().ok()?,
                approval: Approval { key: key.parse().ok()?, signature: signature.parse().ok()? },
            })
        };
        parse_fields().ok_or_else(|| {
            DecodeError("expected the line that `wulan admin approve-enrolment` printed".into())
        })
    }
}

impl PermissionUpdate {
    /// Returns the action for the text of an [`Enrolment`], or of an [`ApprovedEnrolment`], which
    /// has its own limits.
    pub fn parse_enrolment(self, text: &str) -> Result<BankAction, DecodeError> {
        match (text.contains('/'), self.accounts, self.max_amount) {
            (false, ..) => Ok(self.create_action(text.parse()?)),
            (true, None, None) => Ok(BankAction::EnrolApproved(text.parse()?)),
            _ => Err(DecodeError(
                "an approved enrolment has the limits of its approval; pass no others".into(),
            )),
        }
    }
}
