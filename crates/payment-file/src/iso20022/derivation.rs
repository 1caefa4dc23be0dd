//! The references that a return without `RtrId`, or a recall, can derive from its message's id.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Result;
use wulan_types::{AccountId, BankId, ContentTag, EntryPosition, Operation, Reference, hash_value};

use super::content::compute_content_tag;
use super::kind::MessageKind;
use super::record::Record;
use super::references::{
    derive_reference, find_id, find_uetr_or_id, is_uetr, normalize_id, parse_reference,
};
use super::{Document, Original};
use crate::payment::{Derivation, SharedReference, create_claim_reference};

/// The elements that name an original.
pub(super) const NAME_PATHS: [&str; 3] = ["OrgnlUETR", "OrgnlTxId", "OrgnlClrSysRef"];

/// What a message contributes to a [`Derivation`].
#[derive(Debug, Clone)]
pub struct DerivationInput {
    kind: MessageKind,
    message_id: String,
    own_reference: Reference,
    has_position: bool,
    placeholder: Option<Reference>,
    /// Equal for the transactions that differ only in [`NAME_PATHS`].
    content_tag: ContentTag,
    /// The tag of the whole return, and the equal returns of its message.
    equal_returns: Option<(ContentTag, Arc<EqualReturns>)>,
}

#[derive(Debug, PartialEq, Eq, Hash)]
enum CreditName {
    Position(EntryPosition),
    Reference(Reference),
}

/// The tags of the returns that differ only in [`NAME_PATHS`], by what selects their credits.
type EqualReturns = HashMap<CreditName, Vec<ContentTag>>;

/// What shows the result of a return without `RtrId`, whichever banks its agents are by now.
#[derive(Debug, Clone)]
pub struct DerivedReturn {
    pub input: DerivationInput,
    /// It has no banks.
    pub original: Original,
    /// The bank whose credits are searched first, if a malformed return names one.
    pub payer_bank: Option<BankId>,
}

impl DerivationInput {
    /// Returns `None` for a return with an `RtrId`.
    pub(super) fn parse_record(
        kind: MessageKind,
        header: &Record,
        record: &Record,
    ) -> Result<Option<Self>> {
        if kind == MessageKind::Return && find_id(record, "RtrId")?.is_some() {
            return Ok(None);
        }
        let mut unnamed = record.clone();
        unnamed.fields.retain(|(path, ..)| !NAME_PATHS.contains(&&record.arena[path.clone()]));
        let (message_id, position) =
            (header.require_text(kind.get_layout().message_id)?, record.get_id("OrgnlClrSysRef")?);
        let has_position = position.parse::<EntryPosition>().is_ok();
        let own_reference = if has_position || kind == MessageKind::Return {
            parse_reference(kind, header, record)?
        } else {
            // `parse_reference` omits `OrgnlTxId` beside any text with a colon. No release has sent a recall under that.
            derive_reference(
                message_id,
                find_uetr_or_id(record, "OrgnlUETR", "OrgnlTxId")?.as_ref(),
                position,
            )
        };
        Ok(Some(Self {
            kind,
            message_id: message_id.into(),
            own_reference,
            has_position,
            placeholder: record.get_id("RtrId")?.try_into().ok(),
            content_tag: compute_content_tag(header, &unnamed),
            equal_returns: None,
        }))
    }

    /// Makes all that a recall carries part of its claim's content.
    pub(super) fn add_untagged_parts(&mut self, document: &Document) {
        self.content_tag.digest = hash_value(
            "claimed-recall",
            &(self.content_tag.digest, document.hash_untagged_parts()),
        );
    }

    /// Lists the own reference, and then those of the other names of the original.
    fn list_references(
        &self,
        name: Option<&Reference>,
        positions: &[EntryPosition],
    ) -> Vec<Reference> {
        let mut spellings = Vec::from_iter(name.map(|_| (name, String::new())));
        for position in positions {
            spellings.push((None, position.to_string()));
            // Beside a position, a reference derives from a UETR, but not from a `TxId`.
            let uetr = name.filter(|own| is_uetr(own.as_str()));
            spellings.extend(uetr.map(|_| (uetr, position.to_string())));
        }
        let others =
            spellings.iter().map(|(name, text)| derive_reference(&self.message_id, *name, text));
        let others = others.filter(|other| *other != self.own_reference);
        [self.own_reference.clone()].into_iter().chain(others).collect()
    }

    /// Returns whether a transaction about the payment `operation` at `position` can be sent under `reference`.
    pub(super) fn has_reference(
        &self,
        reference: &Reference,
        operation: &Operation,
        position: EntryPosition,
    ) -> bool {
        self.list_references(operation.get_reference(), &list_positions(operation, position))
            .contains(reference)
    }

    /// Returns the content of the claim. It includes the name of the credit if an equal return of the
    /// message has another name of it, so that the two are not taken for copies of each other.
    fn select_content_tag(
        &self,
        name: Option<&Reference>,
        positions: &[EntryPosition],
    ) -> ContentTag {
        let Some((own_tag, returns)) = &self.equal_returns else { return self.content_tag };
        let names = (positions.iter().copied().map(CreditName::Position))
            .chain(name.cloned().map(CreditName::Reference));
        let mut tags = names.flat_map(|own| returns.get(&own)).flatten();
        if tags.any(|tag| tag != own_tag) { *own_tag } else { self.content_tag }
    }

    /// `payment` is the original's operation and position, unless that is not found. `account` is the sender's.
    pub fn create_derivation(
        &self,
        account: AccountId,
        payer_bank: BankId,
        original: &Original,
        payment: Option<(&Operation, EntryPosition)>,
    ) -> Derivation {
        let (name, positions) = match payment {
            Some((operation, position)) => {
                (operation.get_reference().cloned(), list_positions(operation, position))
            }
            None => {
                (original.list_references().into_iter().next(), Vec::from_iter(original.position))
            }
        };
        let kind_name = self.kind.get_layout().root;
        // A recall can be repeated after its original is pruned, so its claim prefers the name.
        let identity = match (&name, positions.first()) {
            (Some(name), _) if self.kind != MessageKind::Return => (Some(name), None),
            (_, position) => (None, position),
        };
        let claimed = (kind_name, normalize_id(&self.message_id), payer_bank, identity);
        let is_shared = !self.has_position && self.kind != MessageKind::Recall;
        let shared = is_shared.then(|| SharedReference {
            fallback: (positions.first())
                .map(|position| derive_reference(&self.message_id, None, &position.to_string())),
        });
        let references = self.list_references(name.as_ref(), &positions);
        let create_bank_claim =
            |reference| create_claim_reference(hash_value("bank-claim", &(kind_name, reference)));
        let credit_claim = (is_shared && self.kind == MessageKind::Return)
            .then(|| hash_value("credit-claim", &(&claimed.1, payer_bank, &name)));
        Derivation {
            account,
            credit_claim: credit_claim.map(create_claim_reference),
            bank_claims: references.iter().map(create_bank_claim).collect(),
            references,
            payer_bank,
            claim: create_claim_reference(hash_value("spelling-claim", &claimed)),
            content_tag: self.select_content_tag(name.as_ref(), &positions),
            shared,
            placeholder: self.placeholder.clone(),
        }
    }
}

/// Lists the position of a payment, and then that of its reservation.
fn list_positions(operation: &Operation, position: EntryPosition) -> Vec<EntryPosition> {
    [position].into_iter().chain(operation.get_resolution().map(|own| own.reservation)).collect()
}

/// Makes the equal returns of one message known to each other. Each item has a return's input, original
/// and content tag.
pub(super) fn separate_equal_returns<'a>(
    returns: impl Iterator<Item = (&'a mut DerivationInput, &'a Original, ContentTag)>,
) {
    let mut groups = HashMap::<_, Vec<_>>::new();
    for item in returns {
        groups.entry(item.0.content_tag.digest).or_default().push(item);
    }
    for group in groups.into_values().filter(|own| own.len() > 1) {
        let mut returns = EqualReturns::new();
        for (_, original, tag) in &group {
            let names = match original.position {
                Some(position) => vec![CreditName::Position(position)],
                None => original.list_references().into_iter().map(CreditName::Reference).collect(),
            };
            names.into_iter().for_each(|name| returns.entry(name).or_default().push(*tag));
        }
        let returns = Arc::new(returns);
        for (input, _, tag) in group {
            input.equal_returns = Some((tag, returns.clone()));
        }
    }
}
