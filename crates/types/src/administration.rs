//! Operations that banks and the consortium sign with admin keys.

use std::fmt;
use std::io::{self, Read};
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, BankId, ClientSigner, DecodeError, Digest, Micros, ProtocolKind, PublicKey,
    ReferenceLimits, Signable, Signature, SignatureCheck, SignerError, hash_value,
};

/// What one bank may do alone, to its own accounts and terminals.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BankAction {
    OpenAccount {
        account: AccountId,
    },
    SetFrozen {
        account: AccountId,
        is_frozen: bool,
    },
    /// Always rejected, since any bank could name the key. Blocks of rules version 1 contain it.
    EnrolTerminal {
        terminal: PublicKey,
    },
    RevokeTerminal {
        terminal: PublicKey,
    },
    Enrol(Enrolment),
    /// Like `Enrol`, but it also replaces the permissions of a key that the bank has enrolled.
    EnrolRestricted {
        enrolment: Enrolment,
        permissions: crate::Permissions,
    },
    SetAddresses(crate::Addresses),
    /// Like `EnrolRestricted`, but the key keeps each limit that `update` omits.
    EnrolPartial {
        enrolment: Enrolment,
        update: crate::PermissionUpdate,
    },
    /// Makes the admin key and its successors read-only for payments. Nothing reverses it. From then
    /// on, only `EnrolApproved` lets a terminal pay more than it could before.
    BarAdminPayments,
    /// Like `BarAdminPayments`, and names the key that approves enrolments. Only a quorum can change it.
    BarWithApprover {
        approver: PublicKey,
    },
    EnrolApproved(crate::ApprovedEnrolment),
    /// Requests may use the previous keys for [`crate::KEY_GRACE_PERIOD`], unless they are revoked.
    PublishKeys {
        keys: crate::EncryptionKeys,
        revokes_previous: bool,
    },
    /// `None` lets all credits settle at once. Open reservations keep their deadlines.
    SetAcceptance(Option<crate::AcceptanceRule>),
    /// Replaces the bank's rules.
    SetAlertRules(Vec<crate::AlertRule>),
}

/// A terminal key's signed request to belong to `bank`. Its text form is `BANK:KEY:PROOF`.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Enrolment {
    pub bank: BankId,
    pub terminal: PublicKey,
    /// The proof of possession: the signature of `terminal` on the cluster id, `bank` and `terminal`.
    pub proof: Signature,
}

impl Enrolment {
    /// Creates the enrolment of the key of `signer` in `bank`.
    pub fn sign(
        signer: &dyn ClientSigner,
        cluster_id: &Digest,
        bank: BankId,
    ) -> Result<Self, SignerError> {
        let terminal = signer.get_verifying_key();
        let proof = signer.request_signature(&Self::compute_digest(cluster_id, bank, terminal))?;
        Ok(Self { bank, terminal, proof })
    }

    /// Returns the check that validates `proof`.
    pub fn create_check(&self, cluster_id: &Digest) -> SignatureCheck {
        let digest = Self::compute_digest(cluster_id, self.bank, self.terminal);
        SignatureCheck { key: self.terminal, digest, signature: self.proof }
    }

    fn compute_digest(cluster_id: &Digest, bank: BankId, terminal: PublicKey) -> Digest {
        hash_value("enrolment", &(cluster_id, bank, terminal))
    }
}

impl fmt::Display for Enrolment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}:{}", self.bank, self.terminal, self.proof)
    }
}

impl FromStr for Enrolment {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        let parse_fields = || {
            let (bank, rest) = text.trim().split_once(':')?;
            let (terminal, proof) = rest.split_once(':')?;
            let (terminal, proof) = (terminal.parse().ok()?, proof.parse().ok()?);
            Some(Self { bank: bank.parse().ok()?, terminal, proof })
        };
        parse_fields().ok_or_else(|| {
            DecodeError(
                "expected BANK:KEY:PROOF, which the holder of the terminal key gets from \
                 `wulan admin request-enrolment --bank BANK --key FILE`"
                    .into(),
            )
        })
    }
}

/// What needs the approval of a quorum of banks.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConsortiumAction {
    Issue {
        account: AccountId,
        #[serde(with = "crate::decimal")]
        amount: u64,
    },
    Withdraw {
        account: AccountId,
        #[serde(with = "crate::decimal")]
        amount: u64,
    },
    /// Limits how far the bank's net position may fall below zero. `None` removes the limit.
    SetDebitCap {
        bank: BankId,
        #[serde(with = "crate::decimal::optional")]
        cap: Option<u64>,
    },
    SetProtocolRules(ProtocolRules),
    /// Those of the standard lifetime. A longer one revives no payment that has expired.
    SetReferenceLimits {
        bank: BankId,
        limits: ReferenceLimits,
    },
    /// Activates `version` with the next epoch, unless a running member lacks it. It replaces an
    /// earlier proposal that still waits. The active version never decreases.
    ActivateRules {
        version: crate::RulesVersion,
    },
    /// Makes every policy use this replication mode. `None` returns the choice to the policy.
    PinReplication(Option<crate::Replication>),
    /// Ends the open business day with this block. Net positions count from zero in the next.
    CloseDay {
        day: crate::Day,
        /// The earliest ledger time, so that no holder of the approvals can reset its cap early.
        not_before: Micros,
    },
    ReplaceKeys(Box<crate::KeyReplacement>),
    /// A suspended bank neither pays nor is paid. Its replica and its approvals still count.
    SetSuspended {
        bank: BankId,
        is_suspended: bool,
    },
    /// Lets one key hold `percent`, from 1 to 100, of the capacity that the bank's other keys leave free.
    SetReferenceShare {
        bank: BankId,
        percent: u8,
    },
    /// Names the currency of a ledger that has none. Nothing changes it afterwards.
    SetCurrency(crate::Currency),
    /// Like `SetReferenceLimits`, for instant payments.
    SetInstantReferenceLimits {
        bank: BankId,
        limits: ReferenceLimits,
    },
    /// Applies to the days that have not begun.
    SetTimeZone(crate::TimeZone),
    SetRetention(crate::RetentionPolicy),
    /// Replaces the list of lost blocks, which no member has to store or to archive.
    ExcludeHistory(Vec<crate::HeightRange>),
    /// Names the key that approves the enrolments of a bank whose admin key is barred.
    SetApprover {
        bank: BankId,
        approver: PublicKey,
    },
    /// Makes an upgraded cluster refuse plaintext remittances. Nothing reverses it.
    RequireEncryption,
    /// Names the third reader of every later remittance. `None` removes it.
    SetRegulator {
        key: Option<crate::ReadingKey>,
        revokes_previous: bool,
    },
    /// Like `ActivateRules`, but waits only until a quorum supports `version`. The others stop.
    ForceRules {
        version: crate::RulesVersion,
    },
    /// The bank has no replica and no vote. It starts without accounts.
    AddBank {
        registration: Box<crate::BankRegistration>,
        reference_limits: ReferenceLimits,
    },
    /// From then on other banks can only return the bank's payments. Nothing reverses it.
    CloseBank {
        bank: BankId,
    },
    /// Lets the node follow the ledger as an observer, and so read every bank's entries.
    AddNode(Box<crate::NodeRegistration>),
    /// Closes the links of an observer.
    RemoveNode {
        node: crate::NodeId,
    },
    /// Changes the directory of BICs and clearing member ids.
    UpdateAgents(Vec<crate::AgentUpdate>),
    /// `None` dismisses the agent. What has been funded in the open day still counts.
    SetSettlementAgent(Option<crate::SettlementAgent>),
    /// `None` returns the closes to `CloseDay`.
    SetCalendar(Option<crate::BusinessCalendar>),
    /// Makes `node`, an observer of `bank`, that bank's member once it is ready. Its previous member
    /// becomes an observer.
    SetMember {
        bank: BankId,
        node: crate::NodeId,
    },
    /// Makes the member of `bank` an observer, once the committee has `min_member_count` others.
    RemoveMember {
        bank: BankId,
        min_member_count: u16,
    },
}

/// The consortium's limits on the learner's choice.
#[derive(
    Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct ProtocolRules {
    pub pinned: Option<ProtocolKind>,
    pub barred: Vec<ProtocolKind>,
}

/// The value that banks approve offline. It takes effect at most once.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsortiumProposal {
    /// Orders proposals for one [`crate::Setting`]. Without it, the time of the submission does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub created_at: Option<Micros>,
    pub action: ConsortiumAction,
    /// Distinguishes proposals that are otherwise equal.
    #[serde(with = "crate::decimal")]
    pub nonce: u64,
    /// The ledger time after which the approvals are void.
    pub expires_at: Micros,
}

/// Precedes `created_at`. No action has this number, so a proposal without it keeps its encoding.
const CREATION_TIME_TAG: u8 = u8::MAX;

impl BorshSerialize for ConsortiumProposal {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if let Some(created_at) = self.created_at {
            BorshSerialize::serialize(&(CREATION_TIME_TAG, created_at), writer)?;
        }
        BorshSerialize::serialize(&(&self.action, self.nonce, self.expires_at), writer)
    }
}

impl BorshDeserialize for ConsortiumProposal {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (created_at, (action, nonce, expires_at)) = match u8::deserialize_reader(reader)? {
            CREATION_TIME_TAG => {
                (Some(Micros::deserialize_reader(reader)?), <_>::deserialize_reader(reader)?)
            }
            tag => (None, <_>::deserialize_reader(&mut [tag].chain(reader))?),
        };
        Ok(Self { created_at, action, nonce, expires_at })
    }
}

impl Signable for ConsortiumProposal {
    const DOMAIN: &'static str = "proposal";
}

/// A key with its signature: an admin key's on a proposal, or a replica's on a header.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Approval {
    pub key: PublicKey,
    pub signature: Signature,
}

/// A proposal with its approvals.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ConsortiumRequest {
    pub proposal: ConsortiumProposal,
    pub approvals: Vec<Approval>,
}

impl ConsortiumAction {
    /// Lists the checks of the new keys' proofs of possession.
    pub fn list_proof_checks(&self, cluster_id: &Digest) -> Vec<SignatureCheck> {
        match self {
            Self::ReplaceKeys(replacement) => replacement.list_checks(cluster_id).collect(),
            Self::AddBank { registration, .. } => vec![registration.create_check(cluster_id)],
            Self::AddNode(registration) => registration.create_checks(cluster_id).into(),
            _ => Vec::new(),
        }
    }
}

impl ConsortiumRequest {
    /// Returns the proposal's action, if it replaces keys.
    pub fn get_key_replacement(&self) -> Option<&crate::KeyReplacement> {
        let ConsortiumAction::ReplaceKeys(replacement) = &self.proposal.action else { return None };
        Some(replacement)
    }
}
