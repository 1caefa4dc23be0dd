//! The messages about an earlier payment that move no money: pacs.028, pacs.002, camt.056 and camt.029.

use anyhow::{Context, Result, bail};
use jiff::Timestamp;
use wulan_types::{
    AccountId, BankId, ContentTag, DAY, MAX_REMITTANCE_BYTES, Micros, RecallKind, ReturnReason,
};

use super::agents::{
    Agent, find_agent, find_agent_account, find_identifiers, find_unresolved_agent,
};
use super::content::compute_content_tag;
use super::derivation::NAME_PATHS;
use super::document::{DocumentBuilder, GROUP_NAMES};
use super::fault::{
    FORBIDDEN_ELEMENT, FORBIDDEN_TRANSACTION, Fault, INVALID_FORMAT, MISSING_ELEMENT,
    UNKNOWN_AGENT, WithCode,
};
use super::kind::MessageKind;
use super::original_groups::OriginalGroups;
use super::record::Record;
use super::terms::find_acceptance_time;
use super::{AccountMap, DerivationInput, Document, MessageRules, Original};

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
    header: Record,
    groups: OriginalGroups,
    has_transaction: bool,
    /// The name and the container of the latest group, until a transaction has carried it.
    unsent_group: Option<(String, usize)>,
    /// The name of a record that no transaction carries.
    dropped_name: Option<String>,
}

fn has_expired_date(original: &Original, rules: &MessageRules) -> bool {
    let now = Timestamp::now().as_microsecond().unsigned_abs();
    original.date.is_some_and(|date| {
        rules.time_zone.get_day_start(date).saturating_add(MIN_RECALL_AGE) < now
    })
}

fn has_wrapped_name(record: &Record) -> bool {
    let mut names = NAME_PATHS.into_iter().flat_map(|path| record.list_texts(path));
    names.any(|text| text.trim().contains(char::is_whitespace))
}

impl<'a> FollowupReader<'a> {
    pub fn new(
        rules: &'a MessageRules,
        account_map: &'a AccountMap,
        bank: BankId,
        kind: MessageKind,
        definition: &str,
    ) -> Self {
        let (header, groups, has_transaction, unsent_group, dropped_name) = Default::default();
        let documents = DocumentBuilder::new(kind, definition);
        Self {
            rules,
            account_map,
            bank,
            kind,
            documents,
            header,
            groups,
            has_transaction,
            unsent_group,
            dropped_name,
        }
    }

    /// Takes each record from the header on, and returns what a transaction asks for.
    pub fn read_record(&mut self, record: &Record) -> Result<Option<Followup>> {
        if record.name != self.kind.get_layout().transaction {
            self.add_other_record(record);
            return Ok(None);
        }
        self.has_transaction = true;
        self.unsent_group
            .take_if(|(_, container_count)| *container_count == record.container_count);

        match self.kind {
            MessageKind::StatusRequest => self.parse_status_request(record),
            MessageKind::Status => self.parse_answer(record),
            _ => match self.parse_recall(record) {
                Ok(message) => Ok(Followup::Recall(message.into())),
                // A copy without that white space may have been delivered.
                Err(error) if has_wrapped_name(record) => {
                    Err(Fault::from_ambiguity(format_args!("{error:#}")).into())
                }
                Err(error) => Err(error),
            },
        }
        .map(Some)
    }

    fn add_other_record(&mut self, record: &Record) {
        let is_group = GROUP_NAMES.contains(&&*record.name);
        let is_added = (is_group || !self.has_transaction) && self.documents.add_record(record);
        let dropped_name = match is_added {
            true if is_group => self
                .unsent_group
                .replace((record.name.clone(), record.container_count))
                .map(|own| own.0),
            // `CtrlData` has only the totals.
            _ => (!is_added && record.name != "CtrlData").then(|| record.name.clone()),
        };
        self.dropped_name = self.dropped_name.take().or(dropped_name);
        if self.header.name.is_empty() {
            self.header = record.clone();
        } else if !self.has_transaction
            && matches!(self.kind, MessageKind::Status | MessageKind::StatusRequest)
            && (is_group || record.name == "OrgnlGrpInf")
        {
            self.groups.add_group(record);
        }
    }

    /// Returns the fault of a whole recall message that has a part which no transaction carries.
    pub fn find_fault(self) -> Option<Fault> {
        let name = self.dropped_name.or(self.unsent_group.map(|own| own.0))?;
        let message = format!("it has {name}, which cannot be passed on with one transaction");
        Some(Fault::new(FORBIDDEN_ELEMENT, message))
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
        if matches!(self.kind, MessageKind::Status | MessageKind::StatusRequest) {
            Original::check_amounts(record, self.rules.currency)?;
        }
        original.payer_bank = match self.kind {
            // The original of a camt.056 is this bank's.
            MessageKind::Recall => Some(self.bank),
            // A position identifies the payment even if its agent has left the directory.
            _ if original.position.is_some() => {
                self.find_account(&[(record, PAYER_PATH)]).map(|own| own.bank)
            }
            _ => self.find_original_bank(record, PAYER_PATH)?,
        };
        // Without another agent, the receiver of a camt.056 is the payee's bank.
        let mut payee_paths = vec![(record, PAYEE_PATH)];
        if self.kind == MessageKind::Recall && !record.has_path_prefix(PAYEE_PATH) {
            payee_paths = vec![(record, "Assgne"), (&self.header, "Assgne/Agt")];
        }
        original.payee_bank = self.find_account(&payee_paths).map(|own| own.bank);
        // In a pacs.002, that time may be the payee's own.
        let accepted_at =
            find_acceptance_time(record).filter(|_| self.kind == MessageKind::StatusRequest);
        // A camt.029 goes to the payer's bank, whichever of its payments it concerns.
        if self.kind != MessageKind::RecallAnswer {
            original.set_origin(
                accepted_at,
                &self.groups.get_message_ids(record),
                &self.rules.time_zone,
            );
        }
        let payer_agent = find_unresolved_agent(record, PAYER_PATH);
        original.agents = [
            payer_agent.filter(|_| self.kind != MessageKind::Recall),
            payee_paths.iter().find_map(|(record, path)| find_unresolved_agent(record, path)),
        ];
        if self.kind == MessageKind::StatusRequest {
            original.unknown_agents =
                [PAYER_PATH, PAYEE_PATH].map(|path| self.find_unknown_agent(record, path));
        }
        Ok(original)
    }

    /// Returns the agent at `path` if it has an identifier, but no account.
    fn find_unknown_agent(&self, record: &Record, path: &str) -> Option<Agent> {
        let has_identifier = !matches!(find_identifiers(record, path), Ok((None, None)));
        (has_identifier && self.find_account(&[(record, path)]).is_none())
            // No message has a malformed one.
            .then(|| find_unresolved_agent(record, path).unwrap_or(Agent::WithoutBic(Vec::new())))
    }

    /// Reads an original that this bank has received.
    fn parse_credit(&self, record: &Record) -> Result<Original> {
        let mut original = self.parse_original(record)?;
        if original.position.is_none() {
            original.payer_bank = Some(self.require_payer_bank(&self.header, record)?);
        }
        // A pacs.002 moves money, so the payment's message must confirm an agent of another bank.
        if self.kind != MessageKind::Status
            || original.payee_bank.is_none_or(|own| own == self.bank)
        {
            (original.payee_bank, original.agents[1]) = (Some(self.bank), None);
        }
        Ok(original)
    }

    /// A bank may forward a credit under its UETR, so only the agents tell which of the two is meant.
    fn parse_status_request(&self, record: &Record) -> Result<Followup> {
        let kind = match self.groups.list_kinds(record)[..] {
            [] => None,
            ref kinds @ [first, ..] if kinds.iter().all(|own| own.is_transfer()) => Some(first),
            [MessageKind::Return] => Some(MessageKind::Return),
            ref kinds
                if kinds.iter().any(|&own| own.is_transfer() || own == MessageKind::Return) =>
            {
                None
            }
            _ => bail!(Fault::new(
                FORBIDDEN_ELEMENT,
                "OrgnlMsgNmId names no payment; deliver that message again for its status"
            )),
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
            original = self.parse_credit(record)?;
        }
        original.may_name_return = kind.is_none();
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
        // A later directory may have an agent that this one lacks.
        let has_agent = others.iter().any(|(record, path)| record.has_path_prefix(path));
        (self
            .find_original_bank(record, PAYER_PATH)?
            .or_else(|| Some(self.find_account(&others)?.bank)))
        .with_context(|| {
            format!("{PAYER_PATH} is missing, and no other agent of the payer's bank is in the directory")
        })
        .with_code(if has_agent { UNKNOWN_AGENT } else { MISSING_ELEMENT })
    }

    fn parse_answer(&self, record: &Record) -> Result<Followup> {
        let status = record.find_text("TxSts")?;
        let group =
            self.groups.find_group(record).or_else(|error| status.map(|_| None).ok_or(error))?;
        let status = match (status, group) {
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
            status if self.groups.is_rejected(record) => bail!(Fault::new(
                FORBIDDEN_ELEMENT,
                format_args!("TxSts is {status:?}, but GrpSts is RJCT")
            )),
            status if ACCEPTANCE_CODES.contains(&status) => None,
            status => bail!(Fault::new(
                FORBIDDEN_ELEMENT,
                format_args!(
                    "TxSts is {status:?}, expected RJCT or one of {}",
                    ACCEPTANCE_CODES.join(", ")
                )
            )),
        };
        let (mut original, kinds) = (self.parse_credit(record)?, self.groups.list_kinds(record));
        if reason.is_none() {
            original.set_origin(None, &self.groups.get_accepted_ids(record), &self.rules.time_zone);
        }
        // A hub may also report on a return or a recall, whose id a reservation can have.
        if kinds.iter().any(|own| !own.is_transfer())
            && (original.has_reusable_name() || !kinds.iter().any(|own| own.is_transfer()))
        {
            let message = "OrgnlMsgNmId names a return or a recall, expected pacs.008 or pacs.009; only a reservation takes an answer";
            bail!(Fault::new(FORBIDDEN_ELEMENT, message));
        }
        Ok(Followup::Answer { original, reason })
    }

    fn parse_recall(&self, record: &Record) -> Result<RecallMessage> {
        let header = &self.header;
        let (own_bank, mut document) = (self.bank, self.documents.create_document(record));
        let parsed_document = Document::parse_remittance(&document);
        let size_fault = (document.len() > MAX_REMITTANCE_BYTES).then(|| {
            let length = std::mem::take(&mut document).len();
            Fault::new(
                INVALID_FORMAT,
                format_args!("it has {length} bytes, the limit is {MAX_REMITTANCE_BYTES}"),
            )
        });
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
            RecallKind::Answer => self.parse_credit(record)?,
        };
        let senders = [(record, own_path), (record, "Assgnr"), (header, "Assgnr/Agt")];
        let fault = senders.into_iter().find_map(|(record, path)| {
            let bank = self.find_account(&[(record, path)])?.bank;
            let message =
                format!("{path} is bank {bank}, but this is the gateway of bank {own_bank}");
            (bank != own_bank).then(|| Fault::new(FORBIDDEN_TRANSACTION, message))
        });
        let mut derivation_input = DerivationInput::parse_record(self.kind, header, record)?
            .context("a recall has a derived reference")?;
        if let Ok(document) = parsed_document {
            derivation_input.add_untagged_parts(&document);
        }
        Ok(RecallMessage {
            kind,
            derivation_input,
            content_tag: compute_content_tag(header, record),
            document,
            is_original_expired: has_expired_date(&original, self.rules),
            original: original.without_amounts(),
            accounts: sender.filter(|own| own.bank == own_bank).zip(receiver),
            fault: fault.or(size_fault),
        })
    }
}
