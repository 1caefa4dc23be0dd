//! pacs.004: returns. Their accounts come from the receipts of the original credits.

use std::collections::{BTreeMap, HashMap};
use std::io::{Read, Seek};

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::StringRecord;
use wulan_client::{Client, ClientError};
use wulan_types::{
    BankId, Committee, CreditReturn, EntryPosition, Operation, Page, PageScope, PaymentTerms,
    Receipt, Reference, ReferencedTransfer, Refusal, ReturnOrder,
};

use super::agents::{Agent, INSTRUCTION_AGENTS, find_agent};
use super::content::format_remittance;
use super::fault::{MISSING_ELEMENT, UNKNOWN_AGENT, WithCode};
use super::feed_scan::scan_feed;
use super::group_header::{Transaction, read_transactions};
use super::references::{CreditName, find_original_reference};
use super::xml_reader::MessageReader;
use super::{AccountMap, MessageRules, fill_cells};
use crate::list::{ListBuilder, MessageIdentity, Payment, PaymentList, Row, Source, check_row};
use crate::payment::RECEIPT_CHUNK_LENGTH;
use crate::{ClusterLedger, RunError};

/// They stand in for absent [`INSTRUCTION_AGENTS`].
const ORIGINAL_AGENTS: [&str; 2] = ["OrgnlTxRef/CdtrAgt", "OrgnlTxRef/DbtrAgt"];
const ORIGINAL_AMOUNT_PATHS: [&str; 2] = ["OrgnlIntrBkSttlmAmt", "OrgnlTxRef/IntrBkSttlmAmt"];
/// Each return holds the proof of its credit in memory.
const MAX_RETURN_COUNT: usize = 100_000;

/// Identifies a credit. A reference is unique only among those of the paying bank.
#[derive(Clone, PartialEq, Eq, Hash)]
struct CreditKey {
    payer_bank: BankId,
    payee_bank: BankId,
    uetr: Option<Reference>,
}

impl CreditKey {
    fn from_operation(operation: &Operation) -> Option<Self> {
        let (from, to, _) =
            operation.get_transfer().filter(|_| operation.get_return().is_none())?;
        Some(Self {
            payer_bank: from.bank,
            payee_bank: to.bank,
            uetr: operation.get_reference().cloned(),
        })
    }
}

/// One return, whose credit is not looked up yet.
pub struct ReturnInstruction {
    line: u64,
    credit_key: CreditKey,
    /// The stated position, or else those at which the feed has `credit_key`.
    positions: Vec<EntryPosition>,
    /// Those of [`ORIGINAL_AMOUNT_PATHS`].
    original_amounts: [Option<u64>; 2],
    order: ReturnOrder,
    terms: PaymentTerms,
    remittance: String,
    document: Option<Box<str>>,
    end_to_end_id: String,
}

impl ReturnInstruction {
    pub(super) fn parse_transaction(
        transaction: &Transaction,
        rules: &MessageRules,
        account_map: &AccountMap,
    ) -> Result<Self> {
        let (&Transaction { kind, record, amount, terms, .. }, currency) =
            (transaction, rules.currency);
        let [payee_bank, payer_bank] = transaction.with_agents(account_map, |agents| {
            let [payee_bank, payer_bank] = [0, 1].map(|side| {
                let original = find_agent(record, ORIGINAL_AGENTS[side], account_map);
                let agent = agents[side].cloned().map_or(original, |agent| Ok(Some(agent)))?;
                let name = INSTRUCTION_AGENTS[side];
                (agent.as_ref().and_then(Agent::get_bank))
                    .with_context(|| format!("{name}/FinInstnId/BICFI is missing, or neither in the directory nor in the account map"))
                    .with_code(UNKNOWN_AGENT)
            });
            Ok([payee_bank?, payer_bank?])
        })?;
        let uetr = find_original_reference(record)?;
        let position = record
            .find_text("OrgnlClrSysRef")?
            .map(|text| text.parse().with_context(|| format!("OrgnlClrSysRef is {text:?}")));
        if uetr.is_none() && position.is_none() {
            return Err(anyhow!("it has none of OrgnlUETR, OrgnlTxId and OrgnlClrSysRef"))
                .with_code(MISSING_ELEMENT);
        }
        let [stated_amount, copied_amount] =
            ORIGINAL_AMOUNT_PATHS.map(|path| record.find_amount(path, currency));
        Ok(Self {
            line: record.line,
            credit_key: CreditKey { payee_bank, payer_bank, uetr },
            positions: Vec::from_iter(position.transpose()?),
            original_amounts: [stated_amount?, copied_amount?],
            order: ReturnOrder {
                amount: Some(amount),
                reason: record.require_text("RtrRsnInf/Rsn/Cd")?.parse()?,
                reference: transaction.reference.clone(),
            },
            terms,
            remittance: format_remittance(kind, record),
            document: transaction.create_document(),
            end_to_end_id: record.get_id("OrgnlEndToEndId")?.into(),
        })
    }

    pub(super) fn get_returning_bank(&self) -> BankId {
        self.credit_key.payee_bank
    }

    /// Returns the position that the message states for the credit, or else how it names that.
    pub fn locate_credit(&self) -> Result<EntryPosition, CreditName> {
        let CreditKey { payer_bank, uetr, .. } = &self.credit_key;
        self.positions.first().copied().ok_or_else(|| CreditName {
            payer_bank: *payer_bank,
            reference: uetr.clone().expect("an instruction without a position has a reference"),
        })
    }

    /// Returns the row that records this return as rejected.
    pub fn create_unpayable_row(&self) -> Row {
        Row::create_unpayable(self.credit_key.payee_bank, self.order.reference.clone(), self.terms)
    }

    fn get_position(&self) -> Result<EntryPosition> {
        let CreditKey { payer_bank, payee_bank, .. } = self.credit_key;
        match self.positions[..] {
            [position] => Ok(position),
            _ => bail!(
                "line {}: the retained feed of bank {payee_bank} has {} credits from bank {payer_bank} with OrgnlUETR {}, expected 1; check it, or name the credit in OrgnlClrSysRef",
                self.line,
                self.positions.len(),
                self.get_uetr()
            ),
        }
    }

    fn get_uetr(&self) -> &str {
        self.credit_key.uetr.as_ref().map_or("", Reference::as_str)
    }

    /// The feed is unverified, so this compares the instruction with the verified `credit`.
    pub fn create_row(&self, credit: &Receipt, committee: &Committee) -> Result<Row> {
        let credit_return = CreditReturn::new(
            committee,
            credit,
            self.order.clone(),
            self.document.as_deref().unwrap_or(&self.remittance).as_bytes(),
        )?;
        let actual_key = CreditKey::from_operation(&credit.proof.entry.operation)
            .map(|key| CreditKey { uetr: self.credit_key.uetr.as_ref().and(key.uetr), ..key });
        ensure!(
            actual_key.as_ref() == Some(&self.credit_key),
            "it does not match OrgnlUETR, InstgAgt or InstdAgt"
        );
        let credited_amount = credit_return.get_original_amount();
        for (path, amount) in ORIGINAL_AMOUNT_PATHS.iter().zip(self.original_amounts) {
            if let Some(amount) = amount.filter(|&amount| amount != credited_amount) {
                bail!("it has {credited_amount} minor units, but {path} has {amount}");
            }
        }
        let ReferencedTransfer { from, to, amount, .. } = credit_return.transfer;
        let row = Row {
            line: self.line,
            payment: Payment { from, to, amount, remittance: self.remittance.clone() },
            reference: self.order.reference.clone(),
            terms: self.terms,
            credit_return: Some(credit_return.into()),
            document: self.document.clone(),
        };
        check_row(&row).map(|()| row)
    }

    fn add_row(
        &self,
        credit: &Receipt,
        committee: &Committee,
        builder: &mut ListBuilder,
    ) -> Result<()> {
        let (row, mut cells) = (self.create_row(credit, committee)?, StringRecord::new());
        let ids = ["", &self.end_to_end_id, self.order.reference.as_str(), self.get_uetr()];
        fill_cells(&mut cells, &row.payment, ids);
        builder.add_row(row, &cells)
    }
}

/// Scans the feed once for all instructions without a position. Unlike a query for each, it covers archives.
async fn locate_credits(
    client: &Client,
    instructions: &mut [ReturnInstruction],
) -> Result<(), ClientError> {
    let mut indexes = HashMap::<_, Vec<_>>::new();
    for (index, instruction) in instructions.iter().enumerate() {
        if instruction.positions.is_empty() {
            indexes.entry(instruction.credit_key.clone()).or_default().push(index);
        }
    }
    let Some(key) = indexes.keys().next() else { return Ok(()) };
    let scope = PageScope::Bank(key.payee_bank);
    let read_page = |start, row_limit| async move {
        match client.search_page(scope, start, row_limit).await {
            Err(ClientError::Refused(Refusal::TooOld)) => Ok(None),
            result => result.map(Some),
        }
    };
    let oldest = client.search_page(scope, EntryPosition::OLDEST_RETAINED, 1).await?.next;
    let visit_page = |page: &Page| {
        for row in &page.rows {
            let key = CreditKey::from_operation(&row.entry.operation);
            for &index in key.and_then(|key| indexes.get(&key)).into_iter().flatten() {
                instructions[index].positions.push(row.position);
            }
        }
        instructions.iter().all(|instruction| !instruction.positions.is_empty())
    };
    scan_feed(oldest, read_page, visit_page).await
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
    let identity = read_transactions(reader, rules, |_, transaction| {
        ensure!(instructions.len() < MAX_RETURN_COUNT, "the limit is {MAX_RETURN_COUNT} returns");
        let instruction = ReturnInstruction::parse_transaction(&transaction?, rules, account_map)?;
        let bank = instruction.credit_key.payee_bank;
        instructions.push(instruction);
        let first_bank = instructions[0].credit_key.payee_bank;
        ensure!(
            bank == first_bank,
            "InstgAgt is bank {bank}, but bank {first_bank} in transaction 1"
        );
        Ok(())
    })?;
    Ok(ReturnMessage { identity, instructions, builder: rules.create_builder() })
}

/// Creates the returns from the receipts of their credits.
pub async fn resolve_returns(
    ClusterLedger { client, cluster }: &ClusterLedger,
    ReturnMessage { identity, mut instructions, mut builder }: ReturnMessage,
) -> Result<PaymentList, RunError> {
    locate_credits(client, &mut instructions).await?;
    let positions =
        instructions.iter().map(ReturnInstruction::get_position).collect::<Result<Vec<_>>>()?;
    for (instructions, positions) in
        instructions.chunks(RECEIPT_CHUNK_LENGTH).zip(positions.chunks(RECEIPT_CHUNK_LENGTH))
    {
        let mut receipts = fetch_credits(client, positions.to_vec()).await?;
        for (instruction, position) in instructions.iter().zip(positions) {
            // Another position beyond the latest block may have failed its query.
            if !receipts.contains_key(position) {
                receipts.extend(fetch_credits(client, vec![*position]).await?);
            }
            let result = match receipts.get(position) {
                // The fetch may have brought the key change whose new key signed the credit.
                Some(credit) => instruction.add_row(credit, &cluster.get_committee(), &mut builder),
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
