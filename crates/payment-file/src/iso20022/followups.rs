//! The messages about an earlier payment that move no money: pacs.028, pacs.002, camt.056 and camt.029.

use anyhow::{Context, Result, bail, ensure};
use jiff::Timestamp;
use wulan_types::{
    AccountId, BankId, ContentTag, DAY, EntryPosition, MAX_REMITTANCE_BYTES, Micros, RecallKind,
    Reference, ReturnReason,
};

use super::agents::{Agent, find_agent, find_agent_account};
use super::content::compute_content_tag;
use super::document::DocumentBuilder;
use super::fault::{FORBIDDEN_ELEMENT, Fault, MISSING_ELEMENT, UNKNOWN_AGENT, WithCode};
use super::kind::MessageKind;
use super::record::Record;
use super::references::{CreditName, find_id, find_original_reference, parse_reference};
use super::terms::parse_date;
use super::{AccountMap, MessageRules};

const PAYER_PATH: &str = "OrgnlTxRef/DbtrAgt";
const PAYEE_PATH: &str = "OrgnlTxRef/CdtrAgt";
/// An instant payment's record and its block may both be gone the day after its date.
const MIN_RECALL_AGE: Micros = DAY;
/// The statuses by which schemes let a payee accept.
const ACCEPTANCE_CODES: [&str; 6] = ["ACCP", "ACTC", "ACWP", "ACSP", "ACSC", "ACCC"];

/// How an answer names its credit.
pub enum AnsweredCredit {
    Name(CreditName),
    /// The entry at that position must have that reference.
    Position(EntryPosition, Reference),
}

/// A camt.056 or a camt.029 of one transaction.
pub struct RecallMessage {
    pub kind: RecallKind,
    pub reference: Reference,
    pub content_tag: ContentTag,
    pub document: String,
    /// For a request, the payer is this bank.
    pub original: CreditName,
    /// Those of the sender and the receiver, for an original that the replicas no longer have.
    pub accounts: Option<(AccountId, AccountId)>,
    /// Whether the original's date is so old that the ledger may have forgotten it.
    pub is_original_expired: bool,
}

pub enum Followup {
    /// Asks for the status of this bank's payment with that reference.
    DebitStatus(Reference),
    CreditStatus(CreditName),
    /// Accepts a credit, or declines it with a reason.
    Answer {
        credit: AnsweredCredit,
        reason: Option<ReturnReason>,
    },
    Recall(RecallMessage),
}

pub(super) struct FollowupReader<'a> {
    rules: &'a MessageRules,
    account_map: &'a AccountMap,
    bank: BankId,
    kind: MessageKind,
    documents: DocumentBuilder,
}

fn require_original(reference: Option<Reference>) -> Result<Reference> {
    reference.context("OrgnlUETR is missing, and so is OrgnlTxId").with_code(MISSING_ELEMENT)
}

fn has_expired_date(record: &Record, rules: &MessageRules) -> bool {
    let now = Timestamp::now().as_microsecond().unsigned_abs();
    let texts = ["OrgnlIntrBkSttlmDt", "OrgnlTxRef/IntrBkSttlmDt"]
        .into_iter()
        .flat_map(|path| record.list_texts(path));
    let mut dates = texts.flat_map(|text| parse_date(text.trim_ascii()));
    dates.any(|date| rules.time_zone.get_day_start(date).saturating_add(MIN_RECALL_AGE) < now)
}

impl<'a> FollowupReader<'a> {
    pub fn new(
        rules: &'a MessageRules,
        account_map: &'a AccountMap,
        bank: BankId,
        kind: MessageKind,
        definition: &str,
    ) -> Self {
        Self { rules, account_map, bank, kind, documents: DocumentBuilder::new(kind, definition) }
    }

    /// `preamble` starts with the header.
    pub fn parse_transaction(&mut self, preamble: &[Record], record: &Record) -> Result<Followup> {
        match self.kind {
            MessageKind::StatusRequest => self.parse_status_request(preamble, record),
            MessageKind::Status => self.parse_answer(&preamble[0], record),
            _ => self.parse_recall(preamble, record).map(Followup::Recall),
        }
    }

    fn find_account(&self, candidates: &[(&Record, &str)]) -> Option<AccountId> {
        candidates
            .iter()
            .find_map(|&(record, path)| find_agent_account(record, &[path], self.account_map))
    }

    /// Fails if the original's agent at `path` is unknown, since ignoring it could select another payment.
    fn find_original_bank(&self, record: &Record, path: &str) -> Result<Option<BankId>> {
        let agent = find_agent(record, path, self.account_map)?;
        let get_bank = |agent: Agent| {
            agent.get_bank().with_context(|| format!("{path} is not in the directory"))
        };
        agent.map(get_bank).transpose().with_code(UNKNOWN_AGENT)
    }

    /// A bank may forward a credit under its UETR, so only the agents tell which of the two is meant.
    fn parse_status_request(&self, preamble: &[Record], record: &Record) -> Result<Followup> {
        let definitions = preamble.iter().flat_map(|own| own.list_texts("OrgnlMsgNmId"));
        let definition = record.list_texts("OrgnlGrpInf/OrgnlMsgNmId").chain(definitions).next();
        if definition.is_some_and(|text| text.trim_ascii().starts_with("pacs.004")) {
            let reference = find_id(record, "OrgnlTxId")?
                .context("OrgnlTxId is missing; it names a return's RtrId");
            return reference.with_code(MISSING_ELEMENT).map(Followup::DebitStatus);
        }
        let (reference, own_bank) =
            (require_original(find_original_reference(record)?)?, self.bank);
        let payer_bank = self.find_original_bank(record, PAYER_PATH)?;
        let is_payee =
            || self.find_account(&[(record, PAYEE_PATH)]).is_some_and(|own| own.bank == own_bank);
        if !payer_bank.map_or_else(is_payee, |bank| bank != own_bank) {
            return Ok(Followup::DebitStatus(reference));
        }
        let payer_bank = self.require_payer_bank(&preamble[0], record)?;
        Ok(Followup::CreditStatus(CreditName { payer_bank, reference }))
    }

    /// Any bank can pay under another's reference, so a credit is never selected without its payer.
    fn require_payer_bank(&self, header: &Record, record: &Record) -> Result<BankId> {
        let others = [
            (record, "InstdAgt"),
            (header, "InstdAgt"),
            (record, "Assgne"),
            (header, "Assgne/Agt"),
        ];
        (self
            .find_original_bank(record, PAYER_PATH)?
            .or_else(|| Some(self.find_account(&others)?.bank)))
        .with_context(|| {
            format!("{PAYER_PATH} is missing, and nothing else names the payer's bank")
        })
        .with_code(MISSING_ELEMENT)
    }

    fn parse_answer(&self, header: &Record, record: &Record) -> Result<Followup> {
        let reason = match record.require_text("TxSts")? {
            "RJCT" => {
                let code =
                    record.list_texts("StsRsnInf/Rsn/Cd").next().map_or("MS03", str::trim_ascii);
                Some(code.parse()?)
            }
            status if ACCEPTANCE_CODES.contains(&status) => None,
            status => bail!(Fault::new(
                FORBIDDEN_ELEMENT,
                format_args!(
                    "TxSts is {status:?}, expected RJCT or one of {}",
                    ACCEPTANCE_CODES.join(", ")
                )
            )),
        };
        let reference = require_original(find_original_reference(record)?)?;
        let credit = match record.find_text("ClrSysRef")?.and_then(|text| text.parse().ok()) {
            Some(position) => AnsweredCredit::Position(position, reference),
            None => AnsweredCredit::Name(CreditName {
                payer_bank: self.require_payer_bank(header, record)?,
                reference,
            }),
        };
        Ok(Followup::Answer { credit, reason })
    }

    fn parse_recall(&mut self, preamble: &[Record], record: &Record) -> Result<RecallMessage> {
        let (header, own_bank) = (&preamble[0], self.bank);
        preamble.iter().for_each(|own| self.documents.add_record(own));
        let document = self.documents.create_document(record);
        ensure!(
            document.len() <= MAX_REMITTANCE_BYTES,
            "it has {} bytes, the limit is {MAX_REMITTANCE_BYTES}",
            document.len()
        );
        let (kind, own_path, other_path) = match self.kind {
            MessageKind::Recall => (RecallKind::Request, PAYER_PATH, PAYEE_PATH),
            _ => (RecallKind::Answer, PAYEE_PATH, PAYER_PATH),
        };
        let sender =
            self.find_account(&[(record, own_path), (record, "Assgnr"), (header, "Assgnr/Agt")]);
        let receiver =
            self.find_account(&[(record, other_path), (record, "Assgne"), (header, "Assgne/Agt")]);
        let payer_bank = if kind == RecallKind::Request {
            own_bank
        } else {
            self.require_payer_bank(header, record)?
        };
        Ok(RecallMessage {
            kind,
            reference: parse_reference(self.kind, header, record)?,
            content_tag: compute_content_tag(header, record),
            document,
            original: CreditName {
                payer_bank,
                reference: require_original(find_original_reference(record)?)?,
            },
            accounts: sender.filter(|own| own.bank == own_bank).zip(receiver),
            is_original_expired: has_expired_date(record, self.rules),
        })
    }
}
