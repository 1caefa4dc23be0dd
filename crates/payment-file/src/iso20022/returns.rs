//! pacs.004: returns. Their accounts come from the receipts of the original credits.

use std::collections::{BTreeMap, HashMap};
use std::io::{Read, Seek};

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::StringRecord;
use tokio::time::{Instant, sleep_until};
pub use wulan_client::MAX_STALENESS;
use wulan_client::{Client, ClientError};
use wulan_types::{
    BankId, Committee, ContentTag, CreditReturn, EntryPosition, Page, PageScope, PaymentDate,
    PaymentStatus, PaymentTerms, Receipt, Reference, ReferencedTransfer, Refusal, ReturnOrder,
};

use super::agents::{Agent, INSTRUCTION_AGENTS, find_agent, find_agent_account};
use super::content::format_remittance;
use super::derivation::separate_equal_returns;
use super::fault::{Fault, UNKNOWN_AGENT, WithCode};
use super::feed_scan::scan_feed;
use super::group_header::{Transaction, read_transactions};
use super::record::{Attributes, Record};
use super::references::find_original_reference;
use super::terms::convert_return_terms;
use super::xml_reader::MessageReader;
use super::{
    AccountMap, DerivationInput, DerivedReturn, InvalidTransaction, MessageRules, Original,
    fill_cells, lacks_transaction_id,
};
use crate::list::{ListBuilder, MessageIdentity, Payment, PaymentList, Row, Source, check_row};
use crate::payment::RECEIPT_CHUNK_LENGTH;
use crate::{ClusterLedger, Ledger, RunError};

/// They stand in for absent [`INSTRUCTION_AGENTS`].
const ORIGINAL_AGENTS: [&str; 2] = ["OrgnlTxRef/CdtrAgt", "OrgnlTxRef/DbtrAgt"];
/// Each return holds the proof of its credit in memory.
const MAX_RETURN_COUNT: usize = 100_000;

/// One return, whose credit is not looked up yet.
pub struct ReturnInstruction {
    line: u64,
    original: Original,
    payer_bank: BankId,
    payee_bank: BankId,
    /// The stated position, or else those at which the feed has the name.
    positions: Vec<EntryPosition>,
    /// `None` if the return has an `RtrId`.
    derivation_input: Option<DerivationInput>,
    order: ReturnOrder,
    terms: PaymentTerms,
    rejection_date: Option<PaymentDate>,
    remittance: String,
    document: Option<Box<str>>,
    attributes: Option<Box<Attributes>>,
    end_to_end_id: String,
}

/// Returns the bank that a return names as the payer of its credit, without validating the return.
pub(super) fn find_payer_bank(
    header: &Record,
    record: &Record,
    account_map: &AccountMap,
) -> Option<BankId> {
    let paths = [INSTRUCTION_AGENTS[1], ORIGINAL_AGENTS[1]];
    let account =
        [record, header].into_iter().find_map(|own| find_agent_account(own, &paths, account_map));
    account.map(|own| own.bank)
}

impl ReturnInstruction {
    pub(super) fn parse_transaction(
        header: &Record,
        transaction: &Transaction,
        rules: &MessageRules,
        account_map: &AccountMap,
    ) -> Result<Self> {
        let (&Transaction { kind, record, amount, terms, .. }, currency) =
            (transaction, rules.currency);
        let [payee_bank, payer_bank] = transaction.with_agents(account_map, |agents| {
            let [payee_bank, payer_bank] = [0, 1].map(|side| {
                let original = find_agent(record, ORIGINAL_AGENTS[side], account_map);
                let name = INSTRUCTION_AGENTS[side];
                if let (Some(Agent::Mapped(own)), Ok(Some(Agent::Mapped(other)))) = (agents[side], &original)
                    && own.bank != other.bank
                {
                    let message = format!("{name} is bank {}, but {} is bank {}", own.bank, ORIGINAL_AGENTS[side], other.bank);
                    bail!(Fault::new(UNKNOWN_AGENT, message));
                }
                let agent = agents[side].cloned().map_or(original, |agent| Ok(Some(agent)))?;
                (agent.as_ref().and_then(Agent::get_bank))
                    .with_context(|| format!("{name}/FinInstnId/BICFI is missing, or neither in the directory nor in the account map"))
                    .with_code(UNKNOWN_AGENT)
            });
            Ok([payee_bank?, payer_bank?])
        })?;
        // Unlike other messages, a return has no value that may be ignored.
        find_original_reference(record)?;
        Original::check_amounts(record, currency)?;
        if let Some(text) = record.find_text("OrgnlClrSysRef")? {
            text.parse::<EntryPosition>().with_context(|| format!("OrgnlClrSysRef is {text:?}"))?;
        }
        let mut original = Original::parse_record(record, "OrgnlClrSysRef", currency)?;
        (original.payer_bank, original.payee_bank) = (Some(payer_bank), Some(payee_bank));
        original.set_origin(None, &transaction.original_message_ids, &rules.time_zone);
        Ok(Self {
            line: record.line,
            positions: Vec::from_iter(original.position),
            original,
            payer_bank,
            payee_bank,
            derivation_input: DerivationInput::parse_record(kind, header, record)?,
            order: ReturnOrder {
                amount: Some(amount),
                reason: record.require_text("RtrRsnInf/Rsn/Cd")?.parse()?,
                reference: transaction.reference.clone(),
            },
            terms,
            rejection_date: convert_return_terms(terms, &rules.time_zone).date,
            remittance: format_remittance(kind, record),
            document: transaction.create_document(),
            attributes: transaction.find_attributes(),
            end_to_end_id: record.get_id("OrgnlEndToEndId")?.into(),
        })
    }

    pub(super) fn get_returning_bank(&self) -> BankId {
        self.payee_bank
    }

    pub fn get_original(&self) -> &Original {
        &self.original
    }

    /// Returns the input, the original and the content tag of a return without `RtrId`.
    pub(super) fn get_derivation_parts(
        &mut self,
    ) -> Option<(&mut DerivationInput, &Original, ContentTag)> {
        Some((self.derivation_input.as_mut()?, &self.original, self.terms.content_tag?))
    }

    pub fn create_derived_return(&self) -> Option<Box<DerivedReturn>> {
        let (input, mut original) = (self.derivation_input.clone()?, self.original.clone());
        (original.payer_bank, original.payee_bank) = (None, None);
        Some(DerivedReturn { input, original, payer_bank: None }.into())
    }

    /// Returns the row that records this return as rejected.
    pub fn create_unpayable_row(&self) -> Row {
        let terms = PaymentTerms { date: self.rejection_date, ..self.terms };
        let row = Row::create_unpayable(self.payee_bank, self.order.reference.clone(), terms);
        Row { attributes: self.attributes.clone(), ..row }
    }

    /// Creates the rejection for a `fault` that another delivery of this return may not have.
    pub fn create_rejection(&self, fault: Fault) -> InvalidTransaction {
        InvalidTransaction {
            fault,
            rows: vec![self.create_unpayable_row()],
            needs_record: true,
            has_derived_reference: self.derivation_input.is_some(),
            derived_return: self.create_derived_return(),
        }
    }

    fn get_position(&self) -> Result<EntryPosition> {
        let Self { payer_bank, payee_bank, .. } = self;
        match self.positions[..] {
            [position] => Ok(position),
            _ => bail!(
                "line {}: the retained feed of bank {payee_bank} has {} credits from bank {payer_bank} with OrgnlUETR {}, expected 1; check it, or name the credit in OrgnlClrSysRef",
                self.line,
                self.positions.len(),
                self.format_name()
            ),
        }
    }

    fn format_name(&self) -> String {
        self.original.list_references().first().map(Reference::to_string).unwrap_or_default()
    }

    /// Fails unless the verified `credit` can be returned. The caller compares it with the original.
    pub fn create_row(&self, credit: &Receipt, committee: &Committee) -> Result<Row> {
        let (operation, position) = (&credit.proof.entry.operation, credit.get_position());
        let credit_return = CreditReturn::new(
            committee,
            credit,
            self.order.clone(),
            self.document.as_deref().unwrap_or(&self.remittance).as_bytes(),
        )?;
        let ReferencedTransfer { from, to, amount, .. } = credit_return.transfer;
        let row = Row {
            line: self.line,
            payment: Payment { from, to, amount, remittance: self.remittance.clone() },
            reference: self.order.reference.clone(),
            terms: self.terms,
            credit_return: Some(credit_return.into()),
            document: self.document.clone(),
            attributes: self.attributes.clone(),
            derivation: (self.derivation_input.as_ref()).map(|input| {
                input
                    .create_derivation(from, to.bank, &self.original, Some((operation, position)))
                    .into()
            }),
        };
        check_row(&row).map(|()| row)
    }

    fn check_credit(&self, credit: &Receipt) -> Result<()> {
        let operation = &credit.proof.entry.operation;
        // `check_own_id` has found no other credit with that id.
        let unnamed = self.original.without_own_id().filter(|_| lacks_transaction_id(operation));
        let original = unnamed.as_ref().unwrap_or(&self.original);
        original.check_transfer(operation, credit.get_position())?;
        original.check_remittance(operation, Some(credit)).map(drop)
    }

    async fn add_row(
        &self,
        ledger: &ClusterLedger,
        credit: &Receipt,
        builder: &mut ListBuilder,
    ) -> Result<()> {
        // The fetch may have brought the key change whose new key signed the credit.
        let row = self.create_row(credit, &ledger.cluster.get_committee())?;
        if let Err(error) = self.check_credit(credit) {
            // An earlier release compared fewer values, and a file that it began must be finished.
            let statuses = ledger.read_statuses([row.create_subject()].into_iter(), 0).await;
            if !matches!(statuses.as_deref(), Ok([PaymentStatus::Settled(_)])) {
                return Err(error);
            }
        }
        let mut cells = StringRecord::new();
        let ids = ["", &self.end_to_end_id, self.order.reference.as_str(), &self.format_name()];
        fill_cells(&mut cells, &row.payment, ids);
        builder.add_row(row, &cells)
    }
}

/// Fails if `credit` has no `TxId`, and another credit has the `OrgnlTxId` of `instruction`.
async fn check_own_id(
    client: &Client,
    instruction: &ReturnInstruction,
    credit: &Receipt,
    started_at: Instant,
) -> Result<(), RunError> {
    let ReturnInstruction { line, original, payer_bank, .. } = instruction;
    if !lacks_transaction_id(&credit.proof.entry.operation) || original.without_own_id().is_none() {
        return Ok(());
    }
    sleep_until(started_at + MAX_STALENESS).await;
    for reference in original.list_references() {
        if let Some(other) = client.find_credit(*payer_bank, reference).await? {
            let position = other.get_position();
            Err(anyhow!(
                "line {line}: OrgnlTxId names the credit at {position}, which does not match OrgnlClrSysRef"
            ))?;
        }
    }
    Ok(())
}

/// Scans the feed once for all instructions without a position. Unlike a query for each, it covers archives.
async fn locate_credits(
    client: &Client,
    instructions: &mut [ReturnInstruction],
) -> Result<(), RunError> {
    let mut indexes = HashMap::<_, Vec<_>>::new();
    for (index, instruction) in instructions.iter().enumerate() {
        for reference in instruction.original.list_references() {
            if instruction.positions.is_empty() {
                indexes.entry((instruction.payer_bank, reference)).or_default().push(index);
            }
        }
    }
    if indexes.is_empty() {
        return Ok(());
    }
    let payee_bank = instructions[0].payee_bank;
    let scope = PageScope::Bank(payee_bank);
    let read_page = |start, row_limit| async move {
        match client.search_page(scope, start, row_limit).await {
            Err(ClientError::Refused(Refusal::TooOld)) => Ok(None),
            result => result.map(Some),
        }
    };
    let oldest = client.search_page(scope, EntryPosition::OLDEST_RETAINED, 1).await?.next;
    let visit_page = |page: &Page| {
        for row in &page.rows {
            let operation = &row.entry.operation;
            let key = (operation.get_referenced_transfer())
                .filter(|own| own.to.bank == payee_bank && operation.get_return().is_none())
                .map(|own| (own.from.bank, own.reference.clone()));
            for &index in key.and_then(|key| indexes.get(&key)).into_iter().flatten() {
                instructions[index].positions.push(row.position);
            }
        }
        instructions.iter().all(|instruction| !instruction.positions.is_empty())
    };
    let skipped_height = scan_feed(oldest, read_page, visit_page).await?;
    for ReturnInstruction { line, original, positions, .. } in instructions {
        if let [position] = positions[..]
            && original.has_reusable_name()
            && position.height < skipped_height
        {
            Err(anyhow!(
                "line {line}: no replica has block {skipped_height}, which may have a later credit with that OrgnlTxId than the one at {position}; name the credit in OrgnlClrSysRef"
            ))?;
        }
    }
    Ok(())
}

/// A valid pacs.004 whose credits are not looked up yet.
pub struct ReturnMessage {
    identity: MessageIdentity,
    instructions: Vec<ReturnInstruction>,
    builder: ListBuilder,
}

pub fn parse_returns(
    reader: MessageReader<impl Read + Seek>,
    rules: &MessageRules,
    account_map: &AccountMap,
) -> Result<ReturnMessage> {
    let mut instructions = Vec::new();
    let identity = read_transactions(reader, rules, |[header, _], transaction| {
        ensure!(instructions.len() < MAX_RETURN_COUNT, "the limit is {MAX_RETURN_COUNT} returns");
        let instruction =
            ReturnInstruction::parse_transaction(header, &transaction?, rules, account_map)?;
        let bank = instruction.payee_bank;
        instructions.push(instruction);
        let first_bank = instructions[0].payee_bank;
        ensure!(
            bank == first_bank,
            "InstgAgt is bank {bank}, but bank {first_bank} in transaction 1"
        );
        Ok(())
    })?;
    separate_equal_returns(
        instructions.iter_mut().filter_map(ReturnInstruction::get_derivation_parts),
    );
    Ok(ReturnMessage { identity, instructions, builder: rules.create_builder() })
}

/// Creates the returns from the receipts of their credits.
pub async fn resolve_returns(
    ledger @ ClusterLedger { client, .. }: &ClusterLedger,
    ReturnMessage { identity, mut instructions, mut builder }: ReturnMessage,
) -> Result<PaymentList, RunError> {
    let started_at = Instant::now();
    // The replicas may lack a new credit with the same `TxId`.
    if instructions.iter().any(|own| own.original.has_reusable_name()) {
        sleep_until(started_at + MAX_STALENESS).await;
    }
    locate_credits(client, &mut instructions).await?;
    let positions =
        instructions.iter().map(ReturnInstruction::get_position).collect::<Result<Vec<_>>>()?;
    for (instructions, positions) in
        instructions.chunks(RECEIPT_CHUNK_LENGTH).zip(positions.chunks(RECEIPT_CHUNK_LENGTH))
    {
        let receipts = fetch_credits(client, positions.to_vec()).await?;
        for (instruction, position) in instructions.iter().zip(positions) {
            let receipt = match receipts.get(position) {
                Some(receipt) if receipt.get_reservation_position().is_none() => {
                    Some(receipt.clone())
                }
                _ => fetch_credit(ledger, *position).await?,
            };
            if let Some(credit) = &receipt {
                check_own_id(client, instruction, credit, started_at).await?;
            }
            let result = match &receipt {
                Some(credit) => instruction.add_row(ledger, credit, &mut builder).await,
                None => Err(anyhow!(
                    "no replica supplies its receipt to this key; `wulan return --original-receipt` takes a stored one"
                )),
            };
            result
                .with_context(|| format!("line {}, the credit at {position}", instruction.line))?;
        }
    }
    Ok(builder.build_list(Source::Message(identity))?)
}

/// A message may name a position beyond the latest block. The caller's error then names its line.
async fn fetch_credits(
    client: &Client,
    positions: Vec<EntryPosition>,
) -> Result<BTreeMap<EntryPosition, Receipt>, ClientError> {
    match client.fetch_stored_receipts(positions).await {
        Err(ClientError::Refused(Refusal::Undecided)) => Ok(BTreeMap::new()),
        result => result,
    }
}

/// Fetches a credit that [`fetch_credits`] has not supplied: its query has failed for another position,
/// its remittance is pruned, or `position` is that of its reservation.
async fn fetch_credit(
    ledger: &ClusterLedger,
    position: EntryPosition,
) -> Result<Option<Receipt>, ClientError> {
    let fetch_receipt = async {
        let position = ledger.fetch_latest_row(position).await?.get_position();
        ledger.client.fetch_receipt(position).await
    };
    match fetch_receipt.await {
        Err(ClientError::Refused(
            Refusal::Undecided | Refusal::TooOld | Refusal::NotAuthorized,
        )) => Ok(None),
        result => result.map(Some),
    }
}
