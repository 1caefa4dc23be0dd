//! The JSON form of a replica's replies.

use serde::Serialize;
use wulan_types::{
    Absence, BlockReceipts, ClosedDay, EntryPosition, Height, Outcome, Page, QueryAnswer, Receipt,
    Refusal, Rejection, ServerMessage, Signed, StatementSummary, TablePage, encode,
};

/// The reply to one request or query.
#[derive(Serialize)]
#[serde(tag = "status", rename_all = "snake_case")]
pub(super) enum ApiResult {
    Settled {
        receipt: Box<Receipt>,
        /// Where the same payment settled before, if the request repeats its reference.
        #[serde(skip_serializing_if = "Option::is_none")]
        first_position: Option<EntryPosition>,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        is_repeat: bool,
    },
    /// Not final. A `resolutions` query for `reservation` gets the result.
    Reserved {
        reservation: EntryPosition,
        receipt: Box<Receipt>,
    },
    Rejected {
        code: Rejection,
        message: String,
        receipt: Box<Receipt>,
    },
    Refused {
        code: Refusal,
        message: String,
    },
    Unknown {
        /// Why these bytes will never execute, if that is certain.
        #[serde(skip_serializing_if = "Option::is_none")]
        code: Option<Rejection>,
        message: &'static str,
    },
    Absent {
        absence: Signed<Absence>,
    },
    Page(Page),
    NetPositions {
        height: Height,
        positions: Vec<Option<String>>,
    },
    PaymentStatuses {
        height: Height,
        statuses: Vec<wulan_types::PaymentStatus>,
    },
    ReferenceRules(wulan_types::ReferenceRules),
    KeyDirectory(std::sync::Arc<wulan_types::KeyDirectory>),
    Participants(std::sync::Arc<wulan_types::Participants>),
    AgentDirectory(std::sync::Arc<wulan_types::AgentDirectory>),
    AgentHistory(std::sync::Arc<wulan_types::AgentHistory>),
    RulesVersion {
        version: wulan_types::RulesVersion,
        coverage: wulan_types::RecordCoverage,
    },
    /// Each is `Settled` or `Rejected`.
    Resolutions {
        results: Vec<Self>,
    },
    Receipts {
        receipts: Vec<Receipt>,
    },
    InvalidRemittance {
        receipt: Box<Receipt>,
        proof: wulan_types::InconsistencyProof,
    },
    FeedPage {
        page: Box<wulan_types::FeedPage>,
        next: EntryPosition,
    },
    Summary(Box<wulan_types::CertifiedSummary>),
    BlockProof {
        proof: Box<wulan_types::BlockProof>,
    },
    ClosedDay {
        closed_day: Box<ClosedDay>,
    },
    StatementSummary {
        summary: Box<Signed<StatementSummary>>,
    },
    StatementProgress {
        /// The hexadecimal encoding, which the next query holds unchanged.
        progress: String,
    },
    Table(TablePage),
    Currency {
        currency: Option<Signed<wulan_types::Currency>>,
    },
    KeyChanges {
        changes: Vec<wulan_types::CertifiedChange>,
    },
}

impl ApiResult {
    /// `reply` is `None` after a timeout.
    pub fn from_reply(reply: Option<ServerMessage>) -> Self {
        match reply {
            Some(ServerMessage::Receipt(receipt)) => Self::from_receipt(receipt),
            Some(ServerMessage::Answer { answer, .. }) => Self::from_answer(answer),
            Some(ServerMessage::Refusal { reason, .. }) => {
                Self::Refused { code: reason, message: reason.to_string() }
            }
            Some(ServerMessage::ShortReceipt { .. } | ServerMessage::Notice { .. }) | None => {
                Self::Unknown { code: None, message: "no reply arrived before the timeout" }
            }
        }
    }

    fn from_receipt(receipt: Box<Receipt>) -> Self {
        let entry = &receipt.proof.entry;
        let late_code = entry.get_late_return().map(|_| Rejection::ReturnWindowEnded);
        if let Some(code) = entry.get_inconclusive_rejection().or(late_code) {
            return Self::Unknown { code: Some(code), message: code.get_inconclusive_message() };
        }
        let is_repeat = entry.is_repeat();
        match entry.outcome {
            Outcome::Rejected(code) => Self::Rejected { code, message: code.to_string(), receipt },
            Outcome::Reserved { .. } => {
                Self::Reserved { reservation: receipt.get_position(), receipt }
            }
            Outcome::AlreadyReserved { height, index } => {
                Self::Reserved { reservation: EntryPosition { height, index }, receipt }
            }
            Outcome::Settled
            | Outcome::AlreadySettled { .. }
            | Outcome::Balance(_)
            | Outcome::Applied
            | Outcome::AlreadyApplied => {
                Self::Settled { first_position: receipt.get_first_position(), is_repeat, receipt }
            }
        }
    }

    fn from_answer(answer: QueryAnswer) -> Self {
        match answer {
            QueryAnswer::Receipt(receipt) => Self::from_receipt(receipt),
            QueryAnswer::Absence(absence) => Self::Absent { absence },
            QueryAnswer::PaymentStatuses { height, statuses } => {
                Self::PaymentStatuses { height, statuses }
            }
            QueryAnswer::KeyDirectory(directory) => Self::KeyDirectory(directory),
            QueryAnswer::Participants(participants) => Self::Participants(participants),
            QueryAnswer::AgentDirectory(directory) => Self::AgentDirectory(directory),
            QueryAnswer::AgentHistory(history) => Self::AgentHistory(history),
            QueryAnswer::RulesVersion { version, coverage } => {
                Self::RulesVersion { version, coverage }
            }
            QueryAnswer::Resolutions(blocks) => {
                let receipts =
                    blocks.into_iter().flat_map(wulan_types::BlockResolutions::into_receipts);
                Self::Resolutions {
                    results: receipts.map(|own| Self::from_receipt(own.into())).collect(),
                }
            }
            QueryAnswer::ReferenceRules(rules) => Self::ReferenceRules(rules),
            QueryAnswer::Receipts(blocks) => Self::Receipts {
                receipts: blocks.into_iter().flat_map(BlockReceipts::into_receipts).collect(),
            },
            QueryAnswer::InvalidRemittance(invalid) => {
                Self::InvalidRemittance { proof: invalid.proof, receipt: Box::new(invalid.receipt) }
            }
            QueryAnswer::FeedPage(page) => Self::FeedPage { next: page.get_end(), page },
            QueryAnswer::Summary(summary) => Self::Summary(summary),
            QueryAnswer::BlockProof(proof) => Self::BlockProof { proof },
            QueryAnswer::ClosedDay(closed_day) => Self::ClosedDay { closed_day },
            QueryAnswer::StatementSummary(summary) => Self::StatementSummary { summary },
            QueryAnswer::StatementProgress(progress) => {
                Self::StatementProgress { progress: hex::encode(encode(&progress)) }
            }
            QueryAnswer::Currency(currency) => Self::Currency { currency },
            QueryAnswer::Table(page) => Self::Table(page),
            QueryAnswer::KeyChanges(changes) => Self::KeyChanges { changes },
            QueryAnswer::Page(page) => Self::Page(page),
            QueryAnswer::NetPositions { height, positions } => Self::NetPositions {
                height,
                positions: positions
                    .iter()
                    .map(|position| position.as_ref().map(i128::to_string))
                    .collect(),
            },
        }
    }
}
