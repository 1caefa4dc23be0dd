//! The messages about an earlier payment that move no money: pacs.028, pacs.002, camt.056 and camt.029.

use anyhow::{Context, Result, bail, ensure};
use jiff::Timestamp;
use wulan_types::{
    AccountId, BankId, ContentTag, DAY, MAX_REMITTANCE_BYTES, Micros, RecallKind, ReturnReason,
};

use super::agents::{Agent, find_agent, find_agent_account};
use super::content::compute_content_tag;
use super::document::DocumentBuilder;
use super::fault::{
    FORBIDDEN_ELEMENT, FORBIDDEN_TRANSACTION, Fault, MISSING_ELEMENT, UNKNOWN_AGENT, WithCode,
};
use super::kind::MessageKind;
use super::record::Record;

use super::terms::parse_date;
use super::{AccountMap, DerivationInput, MessageRules, Original};

const PAYER_PATH: &str = "OrgnlTxRef/DbtrAgt";
const PAYEE_PATH: &str = "OrgnlTxRef/CdtrAgt";
/// An instant payment's record and its block may both be gone the day after its date.
const MIN_RECALL_AGE: Micros = DAY;
/// The statuses by which schemes let a payee accept.
const ACCEPTANCE_CODES: [&str; 6] = ["ACCP", "ACTC", "ACWP", "ACSP", "ACSC", "ACCC"];

/// A camt.056 or a camt.029 of one transaction.
pub struct RecallMessage {
    pub kind: RecallKind,
    pub derivation_input: DerivationInput,
    pub content_tag: ContentTag,
    pub document: String,
    /// For a request, the payer is this bank.
    pub original: Original,
    /// Those of the sender and the receiver, for an original that the replicas no longer have.
    pub accounts: Option<(AccountId, AccountId)>,
    /// Whether the original's date is so old that the ledger may have forgotten it.
    pub is_original_expired: bool,
    /// Why it is not to be delivered. An earlier release may have delivered it.
    pub fault: Option<Fault>,
}

pub enum Followup {
    /// Asks for a payment's status. `kind` is that of its message, if the enquiry states it.
    Enquiry {
        original: Original,
        kind: Option<MessageKind>,
    },
    /// Accepts a credit, or declines it with a reason.
    Answer {
        original: Original,
        reason: Option<ReturnReason>,
    },
    Recall(Box<RecallMessage>),
}

pub(super) struct FollowupReader<'a> {
    rules: &'a MessageRules,
    account_map: &'a AccountMap,
    bank: BankId,
    kind: MessageKind,
    documents: DocumentBuilder,
}

/// Returns the record whose status applies to `record` unless that has its own.
fn find_group_status<'a>(preamble: &'a [Record], record: &Record) -> Option<&'a Record> {
    let message_id = record.list_texts("OrgnlGrpInf/OrgnlMsgId").next().map(str::trim_ascii);
    let mut groups = preamble.iter().filter(|own| {
        own.name == "OrgnlGrpInfAndSts"
            && message_id.is_none_or(|id| own.get_id("OrgnlMsgId").ok() == Some(id))
    });
    groups.next().filter(|_| groups.next().is_none())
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
            MessageKind::Status => self.parse_answer(preamble, record),
            _ => self.parse_recall(preamble, record).map(|own| Followup::Recall(own.into())),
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

    /// Reads the original with the agents of `OrgnlTxRef`.
    fn parse_original(&self, record: &Record) -> Result<Original> {
        let position_path =
            if self.kind == MessageKind::Status { "ClrSysRef" } else { "OrgnlClrSysRef" };
        let mut original = Original::parse_record(record, position_path, self.rules.currency)?;
        original.payer_bank = match self.kind {
            // The original of a camt.056 is this bank's.
            MessageKind::Recall => Some(self.bank),
            // A position identifies the payment even if its agent has left the directory.
            _ if original.position.is_some() => {
                self.find_account(&[(record, PAYER_PATH)]).map(|own| own.bank)
            }
            _ => self.find_original_bank(record, PAYER_PATH)?,
        };
        original.payee_bank = self.find_account(&[(record, PAYEE_PATH)]).map(|own| own.bank);
        Ok(original)
    }

    /// Reads an original that this bank has received.
    fn parse_credit(&self, header: &Record, record: &Record) -> Result<Original> {
        let mut original = self.parse_original(record)?;
        if original.position.is_none() {
            original.payer_bank = Some(self.require_payer_bank(header, record)?);
        }
        original.payee_bank = Some(self.bank);
        Ok(original)
    }

    /// A bank may forward a credit under its UETR, so only the agents tell which of the two is meant.
    fn parse_status_request(&self, preamble: &[Record], record: &Record) -> Result<Followup> {
        let definitions = preamble.iter().flat_map(|own| own.list_texts("OrgnlMsgNmId"));
        let definition = record.list_texts("OrgnlGrpInf/OrgnlMsgNmId").chain(definitions).next();
        let kind = match definition.and_then(|text| text.trim_ascii().get(.."pacs.000".len())) {
            Some("pacs.004") => Some(MessageKind::Return),
            Some("pacs.008") => Some(MessageKind::CustomerTransfer),
            Some("pacs.009") => Some(MessageKind::BankTransfer),
            _ => None,
        };
        let mut original = self.parse_original(record)?;
        if kind == Some(MessageKind::Return) {
            if original.position.is_none() && original.get_transaction_id().is_none() {
                bail!(Fault::new(
                    MISSING_ELEMENT,
                    "OrgnlTxId is missing; it names a return's RtrId"
                ));
            }
        } else if (original.payer_bank, original.payee_bank) == (None, Some(self.bank)) {
            original = self.parse_credit(&preamble[0], record)?;
        }
        Ok(Followup::Enquiry { original, kind })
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

    fn parse_answer(&self, preamble: &[Record], record: &Record) -> Result<Followup> {
        let group = find_group_status(preamble, record);
        let status = match (record.find_text("TxSts")?, group) {
            (None, Some(group)) if group.has_path_prefix("GrpSts") => {
                group.require_text("GrpSts")?
            }
            _ => record.require_text("TxSts")?,
        };
        let reason = match status {
            "RJCT" => {
                let mut codes = [record]
                    .into_iter()
                    .chain(group)
                    .flat_map(|own| own.list_texts("StsRsnInf/Rsn/Cd"));
                Some(codes.next().map_or("MS03", str::trim_ascii).parse()?)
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
        Ok(Followup::Answer { original: self.parse_credit(&preamble[0], record)?, reason })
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
        let original = match kind {
            RecallKind::Request => self.parse_original(record)?,
            RecallKind::Answer => self.parse_credit(header, record)?,
        };
        let senders = [(record, own_path), (record, "Assgnr"), (header, "Assgnr/Agt")];
        let fault = senders.into_iter().find_map(|(record, path)| {
            let bank = self.find_account(&[(record, path)])?.bank;
            let message =
                format!("{path} is bank {bank}, but this is the gateway of bank {own_bank}");
            (bank != own_bank).then(|| Fault::new(FORBIDDEN_TRANSACTION, message))
        });
        let derivation_input = DerivationInput::parse_record(self.kind, header, record)?;
        Ok(RecallMessage {
            kind,
            derivation_input: derivation_input.context("a recall has a derived reference")?,
            content_tag: compute_content_tag(header, record),
            document,
            original,
            accounts: sender.filter(|own| own.bank == own_bank).zip(receiver),
            is_original_expired: has_expired_date(record, self.rules),
            fault,
        })
    }
}
